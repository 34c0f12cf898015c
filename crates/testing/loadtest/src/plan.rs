//! Expands a workload into a plan of who plays, watches and misbehaves. Every choice is drawn from
//! the workload's seed, so all shards work out the same plan without communicating.

use crate::inputs::Source;
use crate::workload::{Audience, Misbehaviour, Workload};
use fastrand::Rng;
use ironfield_protocol::limits::SEATS_MIN;
use ironfield_protocol::{MatchSpec, Seat, TurnNumber};
use serde::{Deserialize, Serialize};
use std::ops::Range;

/// How long a replacement match waits for its players. It is short because a seat's shard may have
/// died.
const REPLACEMENT_START_TIMEOUT_S: u32 = 5;

/// Names a match within a run. Each *slot* holds one match at a time, and when that match ends the
/// slot's next *generation* replaces it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct MatchKey {
    pub slot: u32,
    pub generation: u32,
}

pub struct Plan {
    pub workload: Workload,
    /// The slots of each population. Within a population, a lower slot has more spectators.
    pub slots: Vec<Range<u32>>,
    pub sources: Vec<Source>,
    /// How long a first match waits for its players, who may have hours of turns to replay.
    start_timeout_s: u32,
}

/// The plan of one match. It is created with `age` turns already played, and ended at `length`
/// turns.
#[derive(Clone, Debug)]
pub struct MatchPlan {
    pub key: MatchKey,
    pub population: usize,
    pub spec: MatchSpec,
    pub age: TurnNumber,
    pub length: TurnNumber,
    pub misbehaviours: Vec<(Seat, Interval<Misbehaviour>)>,
    /// The match's surges, each with the factor by which it speeds up the players' inputs.
    pub surges: Vec<Interval<f64>>,
}

/// A value that applies during part of the measured time.
#[derive(Clone, Copy, Debug)]
pub struct Interval<T> {
    pub from_s: f64,
    pub until_s: f64,
    pub what: T,
}

#[derive(Clone, Copy, Debug)]
pub struct Spectator {
    pub slot: u32,
    /// Its position, from 0 and in order of joining, among the `audience` spectators of its slot.
    pub number: u32,
    pub audience: u32,
    pub join_s: f64,
    pub stay_s: f64,
}

/// Names an independent stream of random numbers, so that one kind of decision does not disturb
/// another.
#[derive(Clone, Copy)]
pub enum RandomStream {
    Match,
    Size,
    Spectators,
    Surge,
    Sample,
    Placement,
    Ramp,
    Faults,
}

impl MatchKey {
    pub fn first(slot: u32) -> MatchKey {
        MatchKey { slot, generation: 0 }
    }

    pub fn next(self) -> MatchKey {
        MatchKey { generation: self.generation + 1, ..self }
    }
}

impl std::fmt::Display for MatchKey {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(f, "{}.{}", self.slot, self.generation)
    }
}

impl Plan {
    pub fn new(workload: Workload, start_timeout_s: u32) -> anyhow::Result<Plan> {
        let mut next = 0;
        let slots = workload.matches.iter().map(|population| {
            next += population.count;
            next - population.count..next
        });
        let sources = workload.matches.iter().map(|population| Source::new(&population.inputs));
        let (slots, sources) = (slots.collect(), sources.collect::<Result<_, _>>()?);
        Ok(Plan { workload, slots, sources, start_timeout_s })
    }

    pub fn rng(&self, stream: RandomStream, a: u32, b: u32) -> Rng {
        let mix = |seed: u64, part: u64| Rng::with_seed(seed ^ part).u64(..);
        Rng::with_seed(
            [stream as u64, a.into(), b.into()].into_iter().fold(mix(self.workload.seed, 0), mix),
        )
    }

    pub fn slot_count(&self) -> u32 {
        self.slots.last().map_or(0, |range| range.end)
    }

    pub fn population_of(&self, slot: u32) -> usize {
        self.slots.partition_point(|range| range.end <= slot)
    }

    /// Returns how far into the ramp-up, or into its population's `arrive_s`, a slot gets its first match.
    pub fn arrival_share(&self, slot: u32) -> f64 {
        self.rng(RandomStream::Ramp, slot, 0).f64()
    }

    /// Returns when in the measured time that is, if it is not beforehand.
    pub fn arrives_s(&self, slot: u32) -> Option<f64> {
        let [first, last] = self.workload.matches[self.population_of(slot)].arrive_s?;
        Some(first + (last - first) * self.arrival_share(slot))
    }

    /// Returns the time from which the slot's match is not replaced.
    pub fn leaves_s(&self, slot: u32) -> Option<f64> {
        let stay_s = self.workload.matches[self.population_of(slot)].stay_s?;
        Some(self.arrives_s(slot).unwrap_or(0.0) + stay_s)
    }

    pub fn slots_named(&self, name: &str) -> Range<u32> {
        let index = self.workload.matches.iter().position(|population| population.name == name);
        index.map_or(0..0, |index| self.slots[index].clone())
    }

    /// Returns the number of seats in the slot's matches. It is the same in every generation, so a
    /// shard that sees a match end has a seat in its replacement.
    pub fn seats(&self, slot: u32) -> u8 {
        let weights = &self.workload.matches[self.population_of(slot)].players;
        let point = self.rng(RandomStream::Size, slot, 0).f64() * weights.values().sum::<f64>();
        let sums = weights.values().copied().scan(0.0, running_sum);
        let size = weights.keys().zip(sums).find(|(_, sum)| point < *sum);
        size.and_then(|(size, _)| size.parse().ok()).unwrap_or(SEATS_MIN)
    }

    pub fn match_plan(&self, key: MatchKey) -> MatchPlan {
        let index = self.population_of(key.slot);
        let population = &self.workload.matches[index];
        let rng = &mut self.rng(RandomStream::Match, key.slot, key.generation);
        let seats = self.seats(key.slot);
        let [youngest, oldest] = if key.generation == 0 { population.age_turns } else { [0, 0] };
        let [shortest, longest] = population.length_turns;
        let age = rng.u32(youngest..=oldest.min(longest - 1));
        let length = rng.u32(shortest.max(age + 1)..=longest);
        let state_bytes = rng.u32(population.snapshot_bytes[0]..=population.snapshot_bytes[1]);
        let defaults = MatchSpec::with_seats(seats);
        let spec = MatchSpec {
            turn_hz: population.turn_hz,
            // The seed has 53 bits, so that a JSON reader in any language keeps it exactly.
            seed: rng.u64(..1 << 53),
            setup: ironfield_demo_game::setup(state_bytes),
            spectator_delay_turns: population.spectator_delay_turns,
            snapshot_bytes_max: defaults.snapshot_bytes_max.max(state_bytes),
            start_timeout_s: match key.generation {
                0 => self.start_timeout_s,
                _ => REPLACEMENT_START_TIMEOUT_S,
            },
            ..defaults
        };
        let (misbehaviours, surges) = (self.misbehaviours(key.slot, seats), self.surges(key.slot));
        MatchPlan { key, population: index, spec, age, length, misbehaviours, surges }
    }

    /// Returns the most watched `share` of a population's slots, rounded up.
    pub fn most_watched(&self, name: &str, share: f64) -> Range<u32> {
        let slots = self.slots_named(name);
        // Subtracting a tiny amount keeps floating-point error from rounding 0.07 of 100 up to 8.
        slots.start..slots.start + (slots.len() as f64 * share - 1e-9).ceil() as u32
    }

    fn misbehaviours(&self, slot: u32, seats: u8) -> Vec<(Seat, Interval<Misbehaviour>)> {
        let mut free_seats = (0..seats).rev().map(Seat).cycle();
        let mut misbehaviours = Vec::new();
        for it in &self.workload.misbehave {
            if self.most_watched(&it.matches, it.share).contains(&slot) {
                let interval =
                    Interval { from_s: it.at_s, until_s: it.at_s + it.for_s, what: it.kind };
                let chosen = free_seats.by_ref().take(it.players.min(seats).into());
                misbehaviours.extend(chosen.map(|seat| (seat, interval)));
            }
        }
        misbehaviours
    }

    fn surges(&self, slot: u32) -> Vec<Interval<f64>> {
        let surges = self.workload.surge.iter().zip(0..).filter(|(it, index)| {
            // Take consecutive slots from a random start, so that the share is exact.
            let (slots, chosen) =
                (self.slots_named(&it.matches), self.most_watched(&it.matches, it.share));
            let shift = self.rng(RandomStream::Surge, *index, 0).u32(..1 << 30);
            slots.contains(&slot) && (slot + shift) % (slots.len() as u32) < chosen.len() as u32
        });
        surges
            .map(|(it, _)| Interval {
                from_s: it.at_s,
                until_s: it.at_s + it.for_s,
                what: it.times,
            })
            .collect()
    }

    /// Returns every spectator who asks to watch within the measured time, earliest first.
    pub fn spectators(&self) -> Vec<Spectator> {
        let blocks = self.workload.spectators.iter().zip(0..);
        let mut spectators: Vec<_> =
            blocks.flat_map(|(it, index)| self.audience(it, index)).collect();
        spectators.retain(|spectator| spectator.join_s < self.workload.duration_s);
        spectators.sort_by(|a, b| a.join_s.total_cmp(&b.join_s));
        let mut counts = vec![0; self.slot_count() as usize];
        for spectator in &mut spectators {
            spectator.number = counts[spectator.slot as usize];
            counts[spectator.slot as usize] += 1;
        }
        spectators
            .iter_mut()
            .for_each(|spectator| spectator.audience = counts[spectator.slot as usize]);
        spectators
    }

    fn audience(&self, audience: &Audience, index: u32) -> Vec<Spectator> {
        let slots = self.slots_named(&audience.matches);
        let weights = (1..=slots.len()).map(|rank| (rank as f64).powf(-audience.zipf));
        let sums: Vec<f64> = weights.scan(0.0, running_sum).collect();
        let total = sums.last().copied().unwrap_or(0.0);
        let mut rng = self.rng(RandomStream::Spectators, index, 0);
        let mut between = |[low, high]: [f64; 2]| low + rng.f64() * (high - low);
        let spectator = |_| {
            let point = between([0.0, total]);
            let rank = sums.partition_point(|&sum| sum < point).min(sums.len() - 1);
            let (join_s, stay_s) = (between(audience.join_s), between(audience.stay_s));
            Spectator { slot: slots.start + rank as u32, number: 0, audience: 0, join_s, stay_s }
        };
        (0..if slots.is_empty() { 0 } else { audience.count }).map(spectator).collect()
    }
}

/// Returns the slots that have spectators, with the most watched first.
pub fn by_audience(spectators: &[Spectator]) -> Vec<u32> {
    let mut firsts: Vec<_> = spectators.iter().filter(|spectator| spectator.number == 0).collect();
    firsts.sort_by_key(|spectator| (std::cmp::Reverse(spectator.audience), spectator.slot));
    firsts.iter().map(|spectator| spectator.slot).collect()
}

fn running_sum(sum: &mut f64, weight: f64) -> Option<f64> {
    *sum += weight;
    Some(*sum)
}

impl MatchPlan {
    pub fn seats(&self) -> impl Iterator<Item = Seat> + use<> {
        (0..self.spec.seats).map(Seat)
    }

    pub fn misbehaviours_of(&self, seat: Seat) -> impl Iterator<Item = Interval<Misbehaviour>> {
        self.misbehaviours.iter().filter(move |(it, _)| *it == seat).map(|(_, interval)| *interval)
    }

    fn seats_with(&self, misbehaviours: &[Misbehaviour]) -> usize {
        let has = |&seat: &Seat| {
            self.misbehaviours_of(seat).any(|interval| misbehaviours.contains(&interval.what))
        };
        self.seats().filter(has).count()
    }

    /// Whether some seat reports wrong hashes, so that a divergence flag is no surprise.
    pub fn has_liars(&self) -> bool {
        self.seats_with(&[Misbehaviour::Desync, Misbehaviour::ForgedSnapshot]) > 0
    }

    /// Whether some seat reports true hashes on time. Without one, no divergence can show.
    pub fn has_prompt_reporter(&self) -> bool {
        use Misbehaviour::*;
        self.seats_with(&[Desync, ForgedSnapshot, Silent, Slow, Deaf]) < self.spec.seats.into()
    }

    /// Returns whether the seats that report wrong hashes can outvote the rest. Nothing is promised
    /// about such a match's snapshots.
    pub fn liars_can_win(&self) -> bool {
        use Misbehaviour::*;
        let liars = self.seats_with(&[Desync, ForgedSnapshot]);
        let unreliable = self.seats_with(&[Desync, ForgedSnapshot, Silent, Slow, Deaf, Restart]);
        liars >= 2 && liars > usize::from(self.spec.seats) - unreliable
    }

    /// Returns the reference seat, with whose view of the match every other client's is compared.
    pub fn reference_seat(&self) -> Seat {
        self.seats().find(|&seat| self.misbehaviours_of(seat).next().is_none()).unwrap_or_default()
    }
}

#[cfg(test)]
pub mod tests {
    use super::*;

    pub fn plan(text: &str) -> Plan {
        Plan::new(Workload::parse(text, &[]).unwrap(), 60).unwrap()
    }

    #[test]
    fn shares_are_exact_and_blocks_take_other_seats() {
        let plan = plan(
            "matches = [{ name = 'ladder', players = { 3 = 1.0 } }]
             surge = [{ share = 0.07 }]
             misbehave = [{ share = 0.07, players = 2 }, { share = 0.001, players = 2 }]",
        );
        let match_plans: Vec<_> =
            (0..100).map(|slot| plan.match_plan(MatchKey::first(slot))).collect();
        assert_eq!(
            match_plans.iter().filter(|match_plan| !match_plan.surges.is_empty()).count(),
            7
        );
        assert_eq!(
            match_plans.iter().rposition(|match_plan| !match_plan.misbehaviours.is_empty()),
            Some(6)
        );
        let seats = |slot: usize| {
            match_plans[slot].misbehaviours.iter().map(|it| it.0.0).collect::<Vec<_>>()
        };
        assert_eq!((seats(0), seats(1)), (vec![2, 1, 0, 2], vec![2, 1]));
    }

    #[test]
    fn a_match_is_younger_than_its_length_and_its_replacement_is_new() {
        let plan = plan("matches = [{ name = 'a', length_turns = [5, 50], age_turns = [9, 99] }]");
        for key in (0..100).map(MatchKey::first) {
            let match_plan = plan.match_plan(key);
            assert!(
                9 <= match_plan.age
                    && match_plan.age < match_plan.length
                    && match_plan.length <= 50
            );
            assert_eq!(plan.match_plan(key.next()).age, 0);
        }
    }

    #[test]
    fn spectators_follow_zipf() {
        let plan =
            plan("matches = [{ name = 'ladder' }]\nspectators = [{ count = 9000, zipf = 1 }]");
        let spectators = plan.spectators();
        let of = |slot| spectators.iter().filter(|spectator| spectator.slot == slot).count() as f64;
        assert_eq!(spectators.len(), 9000);
        assert!((1.8..2.2).contains(&(of(0) / of(1))));
        assert_eq!(by_audience(&spectators)[..2], [0, 1]);
    }
}
