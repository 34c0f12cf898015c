//! Tests of creation across several cells, each reduced to its keys and matches, while cells are
//! added and retired.

use super::*;
use crate::group::idempotency::Keys;
use ironfield_protocol::GroupId;

#[derive(Default)]
struct Cluster {
    cells: BTreeMap<CellId, Keys>,
    full: BTreeSet<CellId>,
    /// The matches that have been created, by label.
    matches: BTreeMap<String, BTreeSet<MatchId>>,
    now_s: u32,
    ids_given: u64,
    key_searches: u32,
}

struct Try {
    creation: Creation,
    step: Step,
}

impl Cluster {
    fn of(cells: u16) -> Cluster {
        let cells = (0..cells).map(|cell| (CellId(cell), Keys::default())).collect();
        Cluster { cells, ..Cluster::default() }
    }

    fn list(&self) -> Vec<CellId> {
        self.cells.keys().copied().collect()
    }

    fn begin(&self, key: u32, cells: Vec<CellId>) -> Try {
        let (label, digest) = (key.to_string(), Digest::of(&key.to_le_bytes()));
        let (spec, key) = (MatchSpec::default(), Some((digest, digest)));
        let wanted = NewMatch {
            spec,
            label,
            recorded: false,
            registration: Default::default(),
            key,
            cell: None,
        };
        let (creation, step) = Creation::begin(wanted, cells, Time::ZERO, &mut Rng::with_seed(0));
        Try { creation, step }
    }

    /// Carries out one step, and returns false once there are no more.
    fn advance(&mut self, it: &mut Try, now: Time) -> bool {
        it.step = match &it.step {
            Step::Ask { cell, call, .. } => it.creation.on_answer(self.answer(*cell, call), now),
            Step::ConfirmRetired(cell) => {
                it.creation.on_registry_answer(!self.cells.contains_key(cell))
            }
            _ => return false,
        };
        true
    }

    fn answer(&mut self, cell: CellId, call: &Call) -> Result<Reply, Refusal> {
        let keys = self.cells.get_mut(&cell).ok_or(Refusal::Unavailable)?;
        match call {
            Call::Place if self.full.contains(&cell) => Err(Refusal::Full),
            Call::Place => Ok(Reply::Host(NodeId(1))),
            Call::Allocate => {
                self.ids_given += 1;
                Ok(Reply::Id(MatchId::new(cell, GroupId([0; 6]), self.ids_given)))
            }
            &Call::Claim { key, request, candidate } => {
                keys.claim(key, request, candidate, self.now_s)
            }
            Call::ClaimAtHome { asking, candidate, asked } => {
                keys.claim_at_home(asking, *candidate, asked, self.now_s)
            }
            Call::FindKey(asking) => {
                self.key_searches += u32::from(cell != asking.home);
                keys.find_for_home(asking, self.now_s)
            }
            Call::Create { id, label, .. } => {
                self.matches.entry(label.clone()).or_default().insert(*id);
                // This answer names the match too, and needs no status to be made up.
                Err(Refusal::Archived)
            }
            _ => panic!("{call:?} is no part of a creation"),
        }
    }

    #[track_caller]
    fn create(&mut self, key: u32) -> MatchId {
        let mut it = self.begin(key, self.list());
        while self.advance(&mut it, Time::ZERO) {}
        let Step::Archived(id) = it.step else { panic!("{:?}", it.step) };
        id
    }
}

#[test]
fn a_key_finds_its_match_after_cells_are_added_and_the_search_ends_after_an_hour() {
    let mut cluster = Cluster::of(2);
    let ids: Vec<_> = (0..100).map(|key| cluster.create(key)).collect();
    assert_eq!(cluster.key_searches, 2, "cells that began together ask each other once");
    cluster.cells.extend((2..6).map(|cell| (CellId(cell), Keys::default())));
    assert_eq!((0..100).map(|key| cluster.create(key)).collect::<Vec<_>>(), ids);

    cluster.now_s = 4000;
    (100..200).for_each(|key| _ = cluster.create(key));
    cluster.key_searches = 0;
    (200..300).for_each(|key| _ = cluster.create(key));
    assert_eq!(cluster.key_searches, 0);
}

/// Each call takes 300 ms, and the caller gives a try up after 3 s.
#[test]
fn abandoned_tries_add_up_to_a_new_clusters_first_search() {
    let mut cluster = Cluster::of(200);
    for _ in 0..100 {
        let mut it = cluster.begin(1, cluster.list());
        for call in 1..=10 {
            cluster.advance(&mut it, Time::ZERO + Duration::from_millis(300 * call));
        }
    }
    assert_eq!(cluster.matches.get("1").map(BTreeSet::len), Some(1));
}

#[test]
fn tries_with_one_home_share_a_slow_first_search() {
    let mut cluster = Cluster::of(50);
    let mut tries: Vec<_> = (0..500).map(|key| cluster.begin(key, cluster.list())).collect();
    for call in 1..=110 {
        tries.retain_mut(|it| cluster.advance(it, Time::ZERO + Duration::from_millis(300 * call)));
    }
    assert_eq!(cluster.matches.len(), 500);
    assert!(cluster.key_searches < 3 * 50 * 49, "{}", cluster.key_searches);
}

#[test]
#[should_panic(expected = "every create asks every cell")]
fn keys_that_named_their_cell_do_not_prolong_the_first_search() {
    let mut cluster = Cluster::of(4);
    for cell in cluster.list() {
        let (key, candidate) = (Digest::of(b"named"), MatchId::new(cell, GroupId([0; 6]), 0));
        cluster.answer(cell, &Call::Claim { key, request: key, candidate }).unwrap();
    }
    (0..100).for_each(|key| _ = cluster.create(key));
    assert_eq!(cluster.key_searches, 4 * 3, "every create asks every cell");
}

#[test]
fn a_key_outlives_its_home_if_its_match_is_elsewhere() {
    let mut cluster = Cluster::of(4);
    cluster.full.extend([CellId(0), CellId(1)]);
    let ids: Vec<_> = (0..100).map(|key| cluster.create(key)).collect();
    cluster.full.clear();
    cluster.cells.remove(&CellId(0));
    assert_eq!((0..100).map(|key| cluster.create(key)).collect::<Vec<_>>(), ids);
}

#[test]
fn a_retry_gets_its_match_though_every_cell_has_filled_since() {
    let mut cluster = Cluster::of(2);
    let id = cluster.create(1);
    cluster.full.extend(cluster.list());
    assert_eq!(cluster.create(1), id);
}

/// Tries overlap, are abandoned half-way, and start from lists of cells that are out of date.
#[test]
fn no_key_has_two_matches_however_tries_and_changes_interleave() {
    for seed in 0..2000 {
        let (mut cluster, mut rng) = (Cluster::of(2), Rng::with_seed(seed));
        let (mut lists, mut tries, mut next_cell) = (vec![cluster.list()], Vec::<Try>::new(), 2);
        for step in 0..600 {
            let now = Time::ZERO + Duration::from_millis(50 * step);
            match rng.u32(..200) {
                0 | 1 => {
                    cluster.cells.insert(CellId(next_cell), Keys::default());
                    next_cell += 1;
                    lists.push(cluster.list());
                }
                2 if cluster.cells.len() > 1 => {
                    cluster.cells.remove(&rng.choice(cluster.list()).unwrap());
                    lists.push(cluster.list());
                }
                3..8 => cluster.full = cluster.list().into_iter().filter(|_| rng.bool()).collect(),
                8..35 => {
                    let list = &lists[lists.len().saturating_sub(rng.usize(1..=3))];
                    tries.push(cluster.begin(rng.u32(..12), list.clone()));
                }
                _ if tries.is_empty() => {}
                draw => {
                    let at = rng.usize(..tries.len());
                    if draw < 38 || !cluster.advance(&mut tries[at], now) {
                        tries.swap_remove(at);
                    }
                }
            }
        }
        for (key, ids) in &cluster.matches {
            let existing = ids.iter().filter(|id| cluster.cells.contains_key(&id.cell()));
            assert!(existing.count() <= 1, "seed {seed}: key {key} has made {ids:?}");
        }
    }
}
