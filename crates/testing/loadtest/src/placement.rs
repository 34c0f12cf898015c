//! Decides which shard creates each match and runs each bot, and which matches are sampled for the
//! history. Like the plan, it is deterministic, so every shard works out the same answers.

use crate::plan::{self, MatchKey, Plan, RandomStream, Spectator};
use ironfield_protocol::limits::SMALL_MATCH_SEATS;
use ironfield_protocol::{CellId, NodeId, Seat};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::ops::Range;

const SPECTATORS_RECORDED_MAX: u32 = 20;
/// This many of a match's spectators run on shards of the match's own cell. The rest of a large
/// audience is spread over all shards.
const SPECTATORS_IN_CELL_MAX: u32 = 100;
/// The most cells from which matches are sampled, so that a large run's history comes from a few
/// dozen machines and not from all.
const CELLS_SAMPLED_MAX: usize = 5;

/// The turns that all the players of a full small match are sent in a second, at the usual rate.
const SMALL_MATCH_TURNS_PER_S: usize = 80;

/// How a run's shards are arranged.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Layout {
    pub shards: u32,
    /// The number of cells. The list of shards and the list of hosts are each split into this many
    /// equal, consecutive parts.
    pub cells: u32,
    /// Whether a match's players are on different shards.
    pub scattered: bool,
    /// The shards whose machines will be made to fail. No recorded bot runs on them, since its
    /// history would be lost.
    pub failing: Vec<u32>,
    /// How many matches are recorded in the history.
    pub sample: usize,
    /// The share of the players that *roam*: they dial their leader's machine and keep a standby,
    /// even if the others use only their own machine's edge.
    pub roaming_percent: u32,
    /// Whether the cluster chooses each match's cell, and bots follow their passes.
    pub anywhere: bool,
    /// A cell that will be lost. Its matches are played, but not judged.
    pub lost_cell: Option<CellId>,
}

pub struct Placement {
    pub layout: Layout,
    /// Every shard, in round-robin order over the cells, so that the most watched matches fall in
    /// different cells.
    homes: Vec<u32>,
    sampled: BTreeSet<u32>,
    generations_sampled: u32,
    roaming: BTreeSet<u32>,
}

/// Returns the id of a machine's host.
pub fn host_of(machine: u32) -> NodeId {
    NodeId(machine + 1)
}

pub fn machine_of(host: NodeId) -> u32 {
    host.0.saturating_sub(1)
}

impl Layout {
    pub fn cell_of(&self, shard: u32) -> u32 {
        ((shard + 1) * self.cells - 1) / self.shards
    }

    /// Returns the part of a list of `len` shards, or hosts, that belongs to `cell`.
    pub fn members(&self, cell: u32, len: u32) -> Range<u32> {
        cell * len / self.cells..(cell + 1) * len / self.cells
    }

    fn neighbours(&self, shard: u32) -> Range<u32> {
        self.members(self.cell_of(shard), self.shards)
    }

    /// Returns the shard's position among the shards of its cell.
    pub fn rank(&self, shard: u32) -> u32 {
        shard - self.neighbours(shard).start
    }

    fn step(&self, shard: u32, by: u32) -> u32 {
        let cell = self.neighbours(shard);
        cell.start + (self.rank(shard) + by) % cell.len() as u32
    }
}

impl Placement {
    pub fn new(layout: Layout, plan: &Plan, spectators: &[Spectator]) -> Placement {
        let mut homes: Vec<_> = (0..layout.shards).collect();
        homes.sort_by_key(|&shard| layout.rank(shard));
        // In a small run the sample has room for replacement matches too. Only a match's home shard
        // knows when a replacement should be running, so this needs all its players to be on that
        // shard.
        let spare = if layout.scattered { 0 } else { layout.sample as u32 / plan.slot_count() };
        let generations_sampled = if layout.anywhere { u32::MAX } else { spare.max(1) };
        let mut placement = Placement {
            layout,
            homes,
            sampled: BTreeSet::new(),
            generations_sampled,
            roaming: BTreeSet::new(),
        };
        placement.sampled = placement.choose_sample(plan, spectators);
        placement.roaming = placement.choose_roaming(plan);
        placement
    }

    /// Returns the slot's home shard, which creates its matches and plays seat 0.
    pub fn home(&self, slot: u32) -> u32 {
        self.homes[slot as usize % self.homes.len()]
    }

    pub fn of_seat(&self, plan: &Plan, slot: u32, seat: Seat) -> u32 {
        let home = self.home(slot);
        let others = self.layout.neighbours(home).len() as u32 - 1;
        if !self.layout.scattered || seat.0 == 0 || others == 0 {
            return home;
        }
        let turned = plan.rng(RandomStream::Placement, slot, 0).u32(..others);
        self.layout.step(home, 1 + (turned + u32::from(seat.0)) % others)
    }

    pub fn of_spectator(&self, spectator: &Spectator) -> u32 {
        let home = self.home(spectator.slot);
        if spectator.number < SPECTATORS_IN_CELL_MAX || self.would_record(spectator) {
            self.layout.step(home, spectator.number)
        } else {
            (spectator.slot.wrapping_mul(7919).wrapping_add(spectator.number)) % self.layout.shards
        }
    }

    pub fn is_sampled(&self, key: MatchKey) -> bool {
        key.generation < self.generations_sampled && self.sampled.contains(&key.slot)
    }

    /// Returns whether the slot's players roam. They do so together, as real players would.
    pub fn roams(&self, slot: u32) -> bool {
        self.roaming.contains(&slot)
    }

    pub fn sampled_slots(&self) -> impl Iterator<Item = u32> {
        self.sampled.iter().copied()
    }

    /// Returns whether this spectator is recorded, provided that the match that it joins is.
    pub fn records(&self, spectator: &Spectator) -> bool {
        self.would_record(spectator) && !self.layout.failing.contains(&self.of_spectator(spectator))
    }

    /// Picks the recorded spectators of a sampled match evenly, from the first to join to the last.
    fn would_record(&self, spectator: &Spectator) -> bool {
        self.sampled.contains(&spectator.slot)
            && spectator.number.is_multiple_of(spectator.audience.div_ceil(SPECTATORS_RECORDED_MAX))
    }

    /// Returns the shard of each seat in the slot, in order of seat.
    pub fn players_of(&self, plan: &Plan, slot: u32) -> impl Iterator<Item = u32> {
        (0..plan.seats(slot)).map(move |seat| self.of_seat(plan, slot, Seat(seat)))
    }

    /// Takes every other sampled slot, and then just enough of each home shard's slots to reach the
    /// share of its seats.
    fn choose_roaming(&self, plan: &Plan) -> BTreeSet<u32> {
        let percent = i64::from(self.layout.roaming_percent);
        let mut roaming: BTreeSet<_> =
            self.sampled_slots().step_by(2).filter(|_| percent > 0).collect();
        let mut owed = vec![0; self.homes.len()];
        for slot in 0..plan.slot_count() {
            let (owed, seats) = (&mut owed[self.home(slot) as usize], i64::from(plan.seats(slot)));
            *owed += percent * seats;
            if roaming.contains(&slot) || (*owed > 0 && !self.sampled.contains(&slot)) {
                roaming.insert(slot);
                *owed -= 100 * seats;
            }
        }
        roaming
    }

    fn choose_sample(&self, plan: &Plan, spectators: &[Spectator]) -> BTreeSet<u32> {
        let (layout, mut cells) = (&self.layout, Vec::new());
        for cell in layout.failing.iter().map(|&shard| layout.cell_of(shard)).chain(0..layout.cells)
        {
            if cells.len() < CELLS_SAMPLED_MAX && !cells.contains(&cell) {
                cells.push(cell);
            }
        }
        let fit = |&slot: &u32| {
            cells.contains(&layout.cell_of(self.home(slot)))
                && self.players_of(plan, slot).all(|shard| !layout.failing.contains(&shard))
        };
        let mut shuffled: Vec<_> = (0..plan.slot_count()).filter(fit).collect();
        plan.rng(RandomStream::Sample, 0, 0).shuffle(&mut shuffled);
        let misbehaviours =
            plan.workload.misbehave.iter().map(|it| plan.most_watched(&it.matches, it.share));
        let kinds: Vec<_> = plan.slots.iter().cloned().chain(misbehaviours).collect();
        let most_watched = kinds.iter().filter_map(|slots| slots.clone().find(fit));
        let any = kinds.iter().filter_map(|slots| shuffled.iter().find(|it| slots.contains(it)));
        let surging = |slot: &&u32| !plan.match_plan(MatchKey::first(**slot)).surges.is_empty();
        let candidates = most_watched
            .chain(plan::by_audience(spectators).into_iter().filter(fit).take(layout.sample / 5))
            .chain(any.chain(shuffled.iter().take(1000).find(surging)).copied())
            .chain(shuffled.iter().copied());
        // A population's large matches are recorded only until they have as many lines as a whole
        // sample of full small ones would.
        let (mut sample, mut turns_per_s) = (BTreeSet::new(), vec![0; plan.slots.len()]);
        for slot in candidates {
            let (seats, population) = (plan.seats(slot), plan.population_of(slot));
            let is_large = seats > SMALL_MATCH_SEATS;
            let has_room =
                !is_large || turns_per_s[population] < layout.sample * SMALL_MATCH_TURNS_PER_S;
            if sample.len() < layout.sample && has_room && sample.insert(slot) && is_large {
                let turn_hz = plan.workload.matches[population].turn_hz;
                turns_per_s[population] += usize::from(seats) * usize::from(turn_hz);
            }
        }
        sample
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::plan::tests::plan;

    #[test]
    fn a_match_is_spread_over_its_cell_and_no_record_is_kept_on_a_failing_machine() {
        let plan = plan(
            "matches = [{ name = 'ladder', count = 5000, players = { 5 = 1 } }, { name = 'few' }]
             spectators = [{ count = 5000 }]",
        );
        let layout = Layout {
            shards: 53,
            cells: 5,
            scattered: true,
            failing: vec![44],
            sample: 40,
            roaming_percent: 0,
            anywhere: false,
            lost_cell: None,
        };
        let spectators = plan.spectators();
        let placement = Placement::new(layout.clone(), &plan, &spectators);
        for slot in 0..5000 {
            let cell = layout.members(layout.cell_of(placement.home(slot)), 53);
            let shards: BTreeSet<_> = placement.players_of(&plan, slot).collect();
            assert!(shards.len() == 5 && shards.iter().all(|shard| cell.contains(shard)));
            assert!(!(shards.contains(&44) && placement.is_sampled(MatchKey::first(slot))));
        }
        assert_eq!(placement.sampled.len(), 40);
        assert!(placement.sampled_slots().any(|slot| slot >= 5000));
        assert!(placement.sampled_slots().any(|slot| layout.cell_of(placement.home(slot)) == 4));
        let recorded = spectators.iter().filter(|it| it.slot == 0 && placement.records(it)).count();
        assert!((15..=20).contains(&recorded));
        assert!(placement.roaming.is_empty());
    }

    #[test]
    fn just_over_a_tenth_of_the_players_roam_with_some_on_every_shard_and_in_the_sample() {
        let plan = plan("matches = [{ name = 'a', count = 30000, players = { 2 = 1, 8 = 1 } }]");
        let layout = Layout {
            shards: 100,
            cells: 20,
            scattered: true,
            failing: vec![44],
            sample: 16,
            roaming_percent: 10,
            anywhere: false,
            lost_cell: None,
        };
        let placement = Placement::new(layout, &plan, &[]);
        let (mut players, mut roaming) = (0, [0; 100]);
        for slot in 0..30_000 {
            for shard in placement.players_of(&plan, slot) {
                players += 1;
                roaming[shard as usize] += u32::from(placement.roams(slot));
            }
        }
        let per_mille = 1000 * roaming.iter().sum::<u32>() / players;
        assert!((100..105).contains(&per_mille), "{per_mille}");
        assert!(roaming.iter().all(|count| (120..190).contains(count)), "{roaming:?}");
        assert_eq!(placement.sampled_slots().filter(|&slot| placement.roams(slot)).count(), 8);
    }
}
