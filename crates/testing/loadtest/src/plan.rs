//! Who plays, watches and misbehaves: all drawn from the workload's seed, so that every shard
//! works out the same evening without a word to the others.

use crate::inputs::Source;
use crate::workload::{Audience, Vice, Workload};
use fastrand::Rng;
use ironfield_protocol::limits::SEATS_MIN;
use ironfield_protocol::{MatchSpec, Seat, TurnNumber};
use serde::{Deserialize, Serialize};
use std::ops::Range;

/// A replacement starts this soon even if a seat's shard has died.
const REPLACEMENT_START_TIMEOUT_S: u32 = 5;

/// A slot holds one match at a time. When that ends, its next generation is created.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct MatchKey {
    pub slot: u32,
    pub generation: u32,
}

pub struct Plan {
    pub workload: Workload,
    /// For each population. Within one, a lower slot is a more watched match.
    pub slots: Vec<Range<u32>>,
    pub sources: Vec<Source>,
    /// How long a first match waits for its players, who may have hours of turns to replay.
    start_timeout_s: u32,
}

#[derive(Clone, Debug)]
pub struct MatchPlan {
    pub key: MatchKey,
    pub population: usize,
    pub spec: MatchSpec,
    pub age: TurnNumber,
    pub length: TurnNumber,
    pub vices: Vec<(Seat, Spell<Vice>)>,
    /// How many times faster its players send.
    pub surges: Vec<Spell<f64>>,
}

/// Something that holds for part of the measured time.
#[derive(Clone, Copy, Debug)]
pub struct Spell<T> {
    pub from_s: f64,
    pub until_s: f64,
    pub what: T,
}

#[derive(Clone, Copy, Debug)]
pub struct Viewer {
    pub slot: u32,
    /// It is this one, counting from 0, of the `audience` of its slot.
    pub number: u32,
    pub audience: u32,
    pub join_s: f64,
    pub stay_s: f64,
}

/// Keeps the random streams of different decisions apart.
#[derive(Clone, Copy)]
pub enum Draw {
    Match,
    Size,
    Viewers,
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

    pub fn rng(&self, draw: Draw, a: u32, b: u32) -> Rng {
        let mix = |seed: u64, part: u64| Rng::with_seed(seed ^ part).u64(..);
        Rng::with_seed(
            [draw as u64, a.into(), b.into()].into_iter().fold(mix(self.workload.seed, 0), mix),
        )
    }

    pub fn slot_count(&self) -> u32 {
        self.slots.last().map_or(0, |range| range.end)
    }

    pub fn population_of(&self, slot: u32) -> usize {
        self.slots.partition_point(|range| range.end <= slot)
    }

    pub fn slots_named(&self, name: &str) -> Range<u32> {
        let index = self.workload.matches.iter().position(|population| population.name == name);
        index.map_or(0..0, |index| self.slots[index].clone())
    }

    /// A slot keeps its size, so whoever sees a match end has a seat in the next.
    pub fn seats(&self, slot: u32) -> u8 {
        let weights = &self.workload.matches[self.population_of(slot)].players;
        let point = self.rng(Draw::Size, slot, 0).f64() * weights.values().sum::<f64>();
        let sums = weights.values().copied().scan(0.0, running_sum);
        let size = weights.keys().zip(sums).find(|(_, sum)| point < *sum);
        size.and_then(|(size, _)| size.parse().ok()).unwrap_or(SEATS_MIN)
    }

    pub fn game(&self, key: MatchKey) -> MatchPlan {
        let index = self.population_of(key.slot);
        let population = &self.workload.matches[index];
        let rng = &mut self.rng(Draw::Match, key.slot, key.generation);
        let seats = self.seats(key.slot);
        let [youngest, oldest] = if key.generation == 0 { population.age_turns } else { [0, 0] };
        let [shortest, longest] = population.length_turns;
        let age = rng.u32(youngest..=oldest.min(longest - 1));
        let length = rng.u32(shortest.max(age + 1)..=longest);
        let state_bytes = rng.u32(population.snapshot_bytes[0]..=population.snapshot_bytes[1]);
        let defaults = MatchSpec::default();
        let spec = MatchSpec {
            seats,
            turn_hz: population.turn_hz,
            // 53 bits, which a JSON reader in any language keeps.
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
        let (vices, surges) = (self.vices(key.slot, seats), self.surges(key.slot));
        MatchPlan { key, population: index, spec, age, length, vices, surges }
    }

    /// The `share` of a population's slots that are watched most.
    pub fn most_watched(&self, name: &str, share: f64) -> Range<u32> {
        let slots = self.slots_named(name);
        // Less a hair, or 0.07 of 100 would round up to 8.
        slots.start..slots.start + (slots.len() as f64 * share - 1e-9).ceil() as u32
    }

    fn vices(&self, slot: u32, seats: u8) -> Vec<(Seat, Spell<Vice>)> {
        let mut free_seats = (0..seats).rev().map(Seat).cycle();
        let mut vices = Vec::new();
        for it in &self.workload.misbehave {
            if self.most_watched(&it.matches, it.share).contains(&slot) {
                let spell = Spell { from_s: it.at_s, until_s: it.at_s + it.for_s, what: it.kind };
                let chosen = free_seats.by_ref().take(it.players.min(seats).into());
                vices.extend(chosen.map(|seat| (seat, spell)));
            }
        }
        vices
    }

    fn surges(&self, slot: u32) -> Vec<Spell<f64>> {
        let surges = self.workload.surge.iter().zip(0..).filter(|(it, index)| {
            // A run of slots from a random one, so that the share is exact.
            let (slots, chosen) =
                (self.slots_named(&it.matches), self.most_watched(&it.matches, it.share));
            let shift = self.rng(Draw::Surge, *index, 0).u32(..1 << 30);
            slots.contains(&slot) && (slot + shift) % (slots.len() as u32) < chosen.len() as u32
        });
        surges
            .map(|(it, _)| Spell { from_s: it.at_s, until_s: it.at_s + it.for_s, what: it.times })
            .collect()
    }

    /// Everyone who asks to watch within the measured time, earliest first.
    pub fn viewers(&self) -> Vec<Viewer> {
        let blocks = self.workload.spectators.iter().zip(0..);
        let mut viewers: Vec<_> = blocks.flat_map(|(it, index)| self.audience(it, index)).collect();
        viewers.retain(|viewer| viewer.join_s < self.workload.duration_s);
        viewers.sort_by(|a, b| a.join_s.total_cmp(&b.join_s));
        let mut counts = vec![0; self.slot_count() as usize];
        for viewer in &mut viewers {
            viewer.number = counts[viewer.slot as usize];
            counts[viewer.slot as usize] += 1;
        }
        viewers.iter_mut().for_each(|viewer| viewer.audience = counts[viewer.slot as usize]);
        viewers
    }

    fn audience(&self, audience: &Audience, index: u32) -> Vec<Viewer> {
        let slots = self.slots_named(&audience.matches);
        let weights = (1..=slots.len()).map(|rank| (rank as f64).powf(-audience.zipf));
        let sums: Vec<f64> = weights.scan(0.0, running_sum).collect();
        let total = sums.last().copied().unwrap_or(0.0);
        let mut rng = self.rng(Draw::Viewers, index, 0);
        let mut between = |[low, high]: [f64; 2]| low + rng.f64() * (high - low);
        let viewer = |_| {
            let point = between([0.0, total]);
            let rank = sums.partition_point(|&sum| sum < point).min(sums.len() - 1);
            let (join_s, stay_s) = (between(audience.join_s), between(audience.stay_s));
            Viewer { slot: slots.start + rank as u32, number: 0, audience: 0, join_s, stay_s }
        };
        (0..if slots.is_empty() { 0 } else { audience.count }).map(viewer).collect()
    }
}

/// The slots that are watched, most watched first.
pub fn by_audience(viewers: &[Viewer]) -> Vec<u32> {
    let mut firsts: Vec<_> = viewers.iter().filter(|viewer| viewer.number == 0).collect();
    firsts.sort_by_key(|viewer| (std::cmp::Reverse(viewer.audience), viewer.slot));
    firsts.iter().map(|viewer| viewer.slot).collect()
}

fn running_sum(sum: &mut f64, weight: f64) -> Option<f64> {
    *sum += weight;
    Some(*sum)
}

impl MatchPlan {
    pub fn seats(&self) -> impl Iterator<Item = Seat> + use<> {
        (0..self.spec.seats).map(Seat)
    }

    pub fn vices_of(&self, seat: Seat) -> impl Iterator<Item = Spell<Vice>> {
        self.vices.iter().filter(move |(it, _)| *it == seat).map(|(_, spell)| *spell)
    }

    fn seats_with(&self, vices: &[Vice]) -> usize {
        let has = |&seat: &Seat| self.vices_of(seat).any(|spell| vices.contains(&spell.what));
        self.seats().filter(has).count()
    }

    /// Whether some seat reports wrong hashes, so that a divergence flag is no surprise.
    pub fn has_liars(&self) -> bool {
        self.seats_with(&[Vice::Desync, Vice::ForgedSnapshot]) > 0
    }

    /// Whether some seat reports true hashes on time. Without one, no divergence can show.
    pub fn has_prompt_reporter(&self) -> bool {
        use Vice::*;
        self.seats_with(&[Desync, ForgedSnapshot, Silent, Slow, Deaf]) < self.spec.seats.into()
    }

    /// Whether liars can outvote the rest. Nothing is promised about such a match's snapshots.
    pub fn liars_can_win(&self) -> bool {
        use Vice::*;
        let liars = self.seats_with(&[Desync, ForgedSnapshot]);
        let unreliable = self.seats_with(&[Desync, ForgedSnapshot, Silent, Slow, Deaf, Restart]);
        liars >= 2 && liars > usize::from(self.spec.seats) - unreliable
    }

    /// The seat whose view of the match every other client's is compared with.
    pub fn witness(&self) -> Seat {
        self.seats().find(|&seat| self.vices_of(seat).next().is_none()).unwrap_or_default()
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
        let games: Vec<_> = (0..100).map(|slot| plan.game(MatchKey::first(slot))).collect();
        assert_eq!(games.iter().filter(|game| !game.surges.is_empty()).count(), 7);
        assert_eq!(games.iter().rposition(|game| !game.vices.is_empty()), Some(6));
        let seats = |slot: usize| games[slot].vices.iter().map(|it| it.0.0).collect::<Vec<_>>();
        assert_eq!((seats(0), seats(1)), (vec![2, 1, 0, 2], vec![2, 1]));
    }

    #[test]
    fn a_match_is_younger_than_its_length_and_its_replacement_is_new() {
        let plan = plan("matches = [{ name = 'a', length_turns = [5, 50], age_turns = [9, 99] }]");
        for key in (0..100).map(MatchKey::first) {
            let game = plan.game(key);
            assert!(9 <= game.age && game.age < game.length && game.length <= 50);
            assert_eq!(plan.game(key.next()).age, 0);
        }
    }

    #[test]
    fn viewers_follow_zipf() {
        let plan =
            plan("matches = [{ name = 'ladder' }]\nspectators = [{ count = 9000, zipf = 1 }]");
        let viewers = plan.viewers();
        let of = |slot| viewers.iter().filter(|viewer| viewer.slot == slot).count() as f64;
        assert_eq!(viewers.len(), 9000);
        assert!((1.8..2.2).contains(&(of(0) / of(1))));
        assert_eq!(by_audience(&viewers)[..2], [0, 1]);
    }
}
