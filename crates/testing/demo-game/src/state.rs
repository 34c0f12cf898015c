//! Encodes, decodes and hashes a world. The encoding is little-endian 32-bit words, followed by
//! padding.
//!
//! The padding stands in for the bulk of a real game's state. It is derived from the seed, so it is
//! generated only when the bytes are needed, and decoding verifies it instead of hashing it.

use crate::map::{MINES, Point};
use crate::mix::{Mix, scramble};
use crate::unit::{Job, NO_FOE, Unit};
use crate::world::{LEVEL_MAX, Player, Standing, World};
use ironfield_protocol::StateHash;

/// The padding alternates between this many random bytes and this many zeros, so half of it
/// compresses away.
const RUN_BYTES: usize = 512;

/// A unit's foe has one byte of its own. The high byte of `foe + 1` is here in the word of the unit's
/// place, and is 0 in a match of up to 42 seats.
const FOE_SHIFT: u32 = 26;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("these bytes are not a state of the reference game")]
pub struct BadState;

impl World {
    pub fn hash(&self) -> StateHash {
        let mut mix = Mix::START;
        self.each_word(|word| mix.absorb(word));
        finish(mix)
    }

    /// The hashes of the world's parts, which show where two worlds differ.
    pub fn parts(&self) -> [(&'static str, StateHash); 4] {
        let (mut mixes, mut at) = ([Mix::START; 4], 0);
        let ends = [4, 6, 6 + 3 * self.seats];
        self.each_word(|word| {
            mixes[ends.partition_point(|&end| end <= at)].absorb(word);
            at += 1;
        });
        let [clock, history, players, units] = mixes.map(finish);
        [("clock", clock), ("players", players), ("units", units), ("history", history)]
    }

    pub fn encode(&self) -> Vec<u8> {
        let mut out = Vec::with_capacity(self.state_bytes as usize);
        self.each_word(|word| out.extend_from_slice(&word.to_le_bytes()));
        let padding_at = out.len();
        out.resize(padding_at.max(self.state_bytes as usize), 0);

        let mut counter = self.seed;
        for run in out[padding_at..].chunks_mut(RUN_BYTES).step_by(2) {
            let mut noise = [[0; 4]; RUN_BYTES / 4];
            for word in &mut noise {
                counter = counter.wrapping_add(1);
                *word = scramble(counter).to_le_bytes();
            }
            run.copy_from_slice(&noise.as_flattened()[..run.len()]);
        }
        out
    }

    /// Decodes a world. It accepts only the exact bytes that `encode` gives for that world.
    pub fn decode(bytes: &[u8]) -> Result<World, BadState> {
        let mut words = bytes.as_chunks().0.iter().map(|word| u32::from_le_bytes(*word));
        let world = read_world(&mut || words.next()).ok_or(BadState)?;
        let plausible = world.state_bytes as usize <= bytes.len();
        if plausible && world.encode() == bytes { Ok(world) } else { Err(BadState) }
    }

    fn each_word(&self, mut put: impl FnMut(u32)) {
        let Mix(low, high) = self.history;
        for word in [self.seats as u32, self.state_bytes, self.seed, self.turns, low, high] {
            put(word);
        }
        for player in self.players() {
            put(player.gold);
            put(player.kills);
            put(u32::from_le_bytes([player.standing as u8, player.level, 0, 0]));
        }
        for unit in self.units() {
            put(point_word(unit.at) | u32::from(unit.foe.wrapping_add(1) >> 8) << FOE_SHIFT);
            put(point_word(unit.goal));
            let task = (unit.job as u8) << 4 | unit.mine;
            put(u32::from_le_bytes([unit.health, task, unit.foe as u8, unit.timer]));
        }
    }
}

fn finish(Mix(high, low): Mix) -> StateHash {
    (u64::from(scramble(high)) << 32 | u64::from(scramble(low))).into()
}

fn point_word(point: Point) -> u32 {
    (point.y as u32) << 16 | point.x as u32
}

fn read_world(next: &mut impl FnMut() -> Option<u32>) -> Option<World> {
    let mut world = World::empty(next()? as usize, next()?, next()?);
    world.turns = next()?;
    world.history = Mix(next()?, next()?);
    for seat in 0..world.seats {
        world.players[seat] = read_player(next)?;
    }
    let count = world.units().len();
    for index in 0..count {
        world.units[index] = read_unit(next, count)?;
    }
    Some(world)
}

fn read_player(next: &mut impl FnMut() -> Option<u32>) -> Option<Player> {
    let (gold, kills, [standing, level, ..]) = (next()?, next()?, next()?.to_le_bytes());
    let standings = [Standing::Expected, Standing::Present, Standing::Dropped, Standing::Left];
    let standing = *standings.get(usize::from(standing))?;
    (level <= LEVEL_MAX).then_some(Player { gold, kills, standing, level })
}

fn read_unit(next: &mut impl FnMut() -> Option<u32>, count: usize) -> Option<Unit> {
    let (first, point) = (next()?, |word| Point { x: word as i16, y: (word >> 16) as i16 });
    let [at, goal] = [first % (1 << FOE_SHIFT), next()?].map(point);
    let [health, task, foe, timer] = next()?.to_le_bytes();
    let foe = u16::from_le_bytes([foe.wrapping_add(1), (first >> FOE_SHIFT) as u8]).wrapping_sub(1);
    let job = *[Job::March, Job::Gather, Job::Carry].get(usize::from(task >> 4))?;
    let mine = task & 0xf;
    let valid = at.is_on_map()
        && goal.is_on_map()
        && usize::from(mine) < MINES.len()
        && (foe == NO_FOE || usize::from(foe) < count);
    valid.then_some(Unit { at, goal, health, job, mine, foe, timer })
}
