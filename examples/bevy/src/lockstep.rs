//! Connects a Bevy app to an Ironfield match.
//!
//! Bevy's `Update` runs once a frame, at a rate that differs between machines, so nothing in it may
//! change the simulated world. That happens only in the [`Simulate`] schedule, which runs exactly
//! once for each turn.

use crate::game;
use bevy::ecs::schedule::ScheduleLabel;
use bevy::platform::cell::SyncCell;
use bevy::prelude::*;
use ironfield_client::{Client, Request, SavedTurn};

/// The schedule that advances the world by one turn. Its systems must be deterministic.
#[derive(ScheduleLabel, Clone, Debug, PartialEq, Eq, Hash)]
pub struct Simulate;

/// The turn that [`Simulate`] is playing.
#[derive(Resource)]
pub struct CurrentTurn(pub SavedTurn);

/// The client. A resource must be `Sync`, and the cell makes it so by lending it out only mutably.
#[derive(Resource)]
pub struct Connection(pub SyncCell<Client>);

/// Carries out every request that is due. A frame may play no turn, or many while catching up.
pub fn perform_requests(world: &mut World) {
    world.resource_scope(|world, mut connection: Mut<Connection>| {
        let client = connection.0.get();
        while let Some(request) = client.next_request() {
            match request {
                Request::Begin { spec } => game::begin(world, &spec),
                Request::Restore { turn, state } => {
                    println!("restored {turn}");
                    let loaded = game::load(world, &state);
                    client.restored(loaded.map(|()| game::hash(world)));
                }
                Request::Play(turn) => {
                    world.insert_resource(CurrentTurn(turn));
                    world.run_schedule(Simulate);
                }
                Request::Hash { turn } => client.report(turn, game::hash(world)),
                Request::Save { turn } => client.save(turn, game::hash(world), game::save(world)),
            }
        }
    });
}
