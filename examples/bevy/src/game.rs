//! The simulated world. Each seat has one unit, which walks to wherever its player last pointed.

use crate::lockstep::Inputs;
use bevy::prelude::*;
use ironfield_client::protocol::{MatchSpec, StateHash};

/// Positions are integers, because floating-point results can differ between platforms.
#[derive(Component, Clone, Copy)]
pub struct Unit {
    seat: u8,
    position: [u8; 2],
    target: [u8; 2],
}

pub fn apply_orders(inputs: Res<Inputs>, mut units: Query<&mut Unit>) {
    for (seat, payload) in &inputs.0 {
        // An input is whatever bytes a player chose to send, so check it.
        let Ok(target) = payload[..].try_into() else { continue };
        for mut unit in units.iter_mut().filter(|unit| unit.seat == *seat) {
            unit.target = target;
        }
    }
}

pub fn walk(mut units: Query<&mut Unit>) {
    for mut unit in &mut units {
        let Unit { position, target, .. } = &mut *unit;
        for (at, to) in position.iter_mut().zip(*target) {
            *at = to.clamp(at.saturating_sub(1), at.saturating_add(1));
        }
    }
}

pub fn begin(world: &mut World, spec: &MatchSpec) {
    let unit =
        |seat: u8| Unit { seat, position: [seat % 8 * 32, seat / 8 * 8], target: [128, 128] };
    replace_units(world, (0..spec.seats).map(unit).collect());
}

/// Units are sorted by seat, because entity ids and query order can differ between players.
pub fn save(world: &mut World) -> Vec<u8> {
    let mut units: Vec<Unit> = world.query::<&Unit>().iter(world).copied().collect();
    units.sort_by_key(|unit| unit.seat);
    let encode = |Unit { seat, position: [x, y], target: [to_x, to_y] }| [seat, x, y, to_x, to_y];
    units.into_iter().flat_map(encode).collect()
}

/// Returns `None` if `state` is not something that [`save`] returned.
pub fn load(world: &mut World, state: &[u8]) -> Option<()> {
    let (records, []) = state.as_chunks() else { return None };
    let decode =
        |[seat, x, y, to_x, to_y]: [u8; 5]| Unit { seat, position: [x, y], target: [to_x, to_y] };
    replace_units(world, records.iter().copied().map(decode).collect());
    Some(())
}

/// The FNV-1a hash of the saved world.
pub fn hash(world: &mut World) -> StateHash {
    let absorb = |hash: u64, byte| (hash ^ u64::from(byte)).wrapping_mul(0x100_0000_01b3);
    save(world).into_iter().fold(0xcbf2_9ce4_8422_2325, absorb).into()
}

fn replace_units(world: &mut World, units: Vec<Unit>) {
    let old: Vec<Entity> = world.query_filtered::<Entity, With<Unit>>().iter(world).collect();
    for entity in old {
        world.despawn(entity);
    }
    world.spawn_batch(units);
}
