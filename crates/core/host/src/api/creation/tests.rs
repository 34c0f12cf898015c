//! A simulation of creates across several cells, each reduced to its keys and matches, while cells are
//! added, closed, moved to other regions, killed and retired.

use super::*;
use crate::api::keys::CellState;
use crate::group::idempotency::Keys;
use ironfield_protocol::GroupId;
use ironfield_protocol::format::Format;
use std::collections::BTreeSet;

/// What a node knows of each cell.
type List = BTreeMap<CellId, (Vec<String>, CellState)>;

#[derive(Default)]
struct Cluster {
    list: List,
    keys: BTreeMap<CellId, Keys>,
    full: BTreeSet<CellId>,
    dead: BTreeSet<CellId>,
    in_format_1: BTreeSet<CellId>,
    /// The matches that have been created, by label.
    matches: BTreeMap<String, BTreeSet<MatchId>>,
    now_s: u32,
    ids_given: u64,
    /// How often a cell has been asked for a key whose home is another, and in how many steps.
    searches: u32,
    search_steps: u32,
}

struct Try {
    creation: Creation,
    step: Step,
}

fn known(list: &List) -> Vec<KnownCell<'_>> {
    list.iter().map(|(&id, (regions, state))| KnownCell { id, regions, state: *state }).collect()
}

fn digest(key: u32) -> Digest {
    Digest::of(&key.to_le_bytes())
}

fn wanted(key: u32) -> NewMatch {
    NewMatch {
        spec: MatchSpec::default(),
        label: key.to_string(),
        recorded: false,
        registration: Default::default(),
        key: Some((digest(key), digest(key))),
        cell: None,
        region: None,
    }
}

fn begin(wanted: NewMatch, list: &List, near: &str) -> Try {
    let mut rng = Rng::with_seed(wanted.label.parse().unwrap());
    let (creation, step) = Creation::begin(wanted, &known(list), near, Time::ZERO, &mut rng);
    Try { creation, step }
}

impl Cluster {
    fn of(cells: usize) -> Cluster {
        let mut cluster = Cluster::default();
        (0..cells).for_each(|_| cluster.add(""));
        cluster
    }

    fn add(&mut self, region: &str) {
        let id = CellId(self.list.len() as u16);
        let regions = Vec::from_iter((!region.is_empty()).then(|| region.into()));
        self.list.insert(id, (regions, CellState::Open));
        self.keys.insert(id, Keys::default());
    }

    fn set(&mut self, cell: u16, state: CellState) {
        self.list.get_mut(&CellId(cell)).unwrap().1 = state;
        if state == CellState::Retired {
            self.keys.remove(&CellId(cell));
        }
    }

    fn running(&self) -> Vec<CellId> {
        self.keys.keys().copied().collect()
    }

    /// The key's order of the cells that run.
    fn order(&self, key: u32) -> Vec<CellId> {
        let mut cells = self.running();
        cells.sort_by_key(|&cell| idempotency::rank(digest(key), cell));
        cells
    }

    fn introduce(&mut self, asking: &KeyRequest, other: CellId) {
        let answer = self.answer(other, &Call::FindKey(asking.clone()));
        if let Ok(Reply::NoKey(OtherKeys::HasNone, _)) = answer {
            self.answer(asking.home, &Call::Clear(asking.clone(), [other].into())).ok();
        }
    }

    fn introduce_all(&mut self) {
        for home in self.running() {
            let asking = KeyRequest::introducing(home, &known(&self.list), None);
            self.running().into_iter().for_each(|other| self.introduce(&asking, other));
        }
        self.searches = 0;
    }

    /// Carries out one step, and returns false once there are no more.
    fn advance(&mut self, it: &mut Try, now: Time) -> bool {
        let Some((cells, call)) = calls(&it.step) else { return false };
        let searches = self.searches;
        let answers = cells.iter().map(|&cell| self.answer(cell, call)).collect();
        self.search_steps += u32::from(self.searches > searches);
        it.step = it.creation.on_answers(answers, now);
        true
    }

    fn answer(&mut self, cell: CellId, call: &Call) -> Answer {
        let keys = self.keys.get_mut(&cell).filter(|_| !self.dead.contains(&cell));
        let (keys, now_s) = (keys.ok_or(Refusal::Unavailable)?, self.now_s);
        let format = if self.in_format_1.contains(&cell) { Format::FIRST } else { Format::NEWEST };
        match call {
            Call::Place if self.full.contains(&cell) || self.list[&cell].1 == CellState::Closed => {
                Err(Refusal::Full)
            }
            Call::Place => Ok(Reply::Host(NodeId(1))),
            Call::Allocate => {
                self.ids_given += 1;
                Ok(Reply::Id(MatchId::new(cell, GroupId([0; 6]), self.ids_given)))
            }
            &Call::Claim { key, request, candidate } => {
                keys.claim(key, request, candidate, now_s, format)
            }
            Call::ClaimAtHome { asking, candidate, asked } => {
                keys.claim_in_order(asking, *candidate, asked, now_s, format)
            }
            Call::FindKey(asking) => {
                self.searches += u32::from(cell != asking.home);
                keys.search(asking, now_s, format)
            }
            Call::Clear(asking, cells) => Ok(keys.clear(asking, cells, now_s, format)),
            Call::Create { id, label, .. } => {
                self.matches.entry(label.clone()).or_default().insert(*id);
                // This answer names the match too, and needs no status to be made up.
                Err(Refusal::Archived)
            }
            _ => panic!("{call:?} is no part of a creation"),
        }
    }

    fn run(&mut self, wanted: NewMatch, near: &str) -> Option<MatchId> {
        let (mut it, mut now) = (begin(wanted, &self.list, near), Time::ZERO);
        while self.advance(&mut it, now) {
            now += RETRY_AFTER;
        }
        if let Step::Archived(id) = it.step { Some(id) } else { None }
    }

    fn create(&mut self, keys: std::ops::Range<u32>) -> Vec<MatchId> {
        keys.map(|key| self.run(wanted(key), "").expect("a create failed")).collect()
    }

    /// Checks that just those creates fail for which `needed` gives a dead cell, from the key's order.
    fn assert_creates_need(&mut self, needed: impl Fn(&[CellId]) -> &[CellId]) {
        for key in 1000..1300 {
            let must_fail = needed(&self.order(key)).iter().any(|it| self.dead.contains(it));
            assert_eq!(self.run(wanted(key), "").is_none(), must_fail, "key {key}");
        }
    }
}

fn calls(step: &Step) -> Option<(&[CellId], &Call)> {
    match step {
        Step::Ask { cell, call, .. } => Some((std::slice::from_ref(cell), call)),
        Step::AskEach { cells, call } => Some((cells, call)),
        _ => None,
    }
}

#[test]
fn a_key_finds_its_match_after_cells_are_added_and_the_search_ends_after_an_hour() {
    let mut cluster = Cluster::of(2);
    let ids = cluster.create(0..100);
    assert_eq!(cluster.searches, 2, "cells that began together ask each other once");
    (2..6).for_each(|_| cluster.add(""));
    assert_eq!(cluster.create(0..100), ids);

    cluster.now_s = 4000;
    cluster.introduce_all();
    cluster.create(200..300);
    assert_eq!(cluster.searches, 0);
}

#[test]
fn a_new_cell_asks_only_a_keys_former_home() {
    let mut cluster = Cluster::of(8);
    cluster.introduce_all();
    cluster.create(0..100);
    cluster.dead.insert(CellId(3));
    cluster.add("");
    cluster.introduce_all();
    cluster.assert_creates_need(|order| &order[..if order[0] == CellId(8) { 2 } else { 1 }]);
    let moved = (1000..1300).filter(|&key| cluster.order(key)[0] == CellId(8));
    let answered = moved.filter(|&key| cluster.order(key)[1] != CellId(3));
    assert_eq!(cluster.searches as usize, answered.count());
}

#[test]
fn after_a_retirement_a_create_needs_only_its_keys_home() {
    let mut cluster = Cluster::of(8);
    cluster.introduce_all();
    cluster.set(0, CellState::Closed);
    cluster.create(0..300);
    cluster.dead.insert(CellId(3));
    cluster.set(0, CellState::Retired);
    cluster.assert_creates_need(|order| &order[..1]);
    assert_eq!(cluster.searches, 0);
}

#[test]
fn the_first_create_among_200_cells_that_have_not_met_searches_them_in_four_steps() {
    let mut cluster = Cluster::of(200);
    cluster.create(0..1);
    assert_eq!((cluster.searches, cluster.search_steps), (199, 4));
}

#[test]
fn creates_share_a_new_clusters_first_search() {
    let mut cluster = Cluster::of(50);
    cluster.create(0..500);
    assert!(cluster.searches < 50 * 49, "{}", cluster.searches);
}

#[test]
fn a_burst_of_creates_shares_a_slow_first_search() {
    let mut cluster = Cluster::of(50);
    let mut tries = Vec::from_iter((0..500).map(|key| begin(wanted(key), &cluster.list, "")));
    for call in 1..=110 {
        tries.retain_mut(|it| cluster.advance(it, Time::ZERO + Duration::from_millis(300 * call)));
    }
    assert_eq!(cluster.matches.len(), 500);
    assert!(cluster.searches < 3 * 50 * 49, "the creates have not shared their search");
}

#[test]
fn a_burst_of_retries_finds_its_matches_among_new_cells_though_some_reports_are_lost() {
    let mut cluster = Cluster::of(2);
    cluster.create(0..250);
    let made = cluster.matches.clone();
    (2..50).for_each(|_| cluster.add(""));
    let mut tries = Vec::from_iter((0..500).map(|key| begin(wanted(key), &cluster.list, "")));
    let (mut rng, mut lost) = (Rng::with_seed(1), 0);
    while let Some(at) = rng.choice(0..tries.len()) {
        let it = &mut tries[at];
        if matches!(calls(&it.step), Some((_, Call::Clear(..)))) && rng.bool() {
            it.step = it.creation.on_answer(Err(Refusal::Unavailable), Time::ZERO);
            lost += 1;
        } else if !cluster.advance(it, Time::ZERO) {
            assert!(matches!(tries.swap_remove(at).step, Step::Archived(_)));
        }
    }
    assert!(lost > 0);
    assert!(made.iter().all(|(key, ids)| cluster.matches[key] == *ids), "a second match");
}

#[test]
fn keys_that_named_their_cell_do_not_prolong_the_first_search() {
    let mut cluster = Cluster::of(4);
    for cell in cluster.running() {
        let (key, candidate) = (Digest::of(b"named"), MatchId::new(cell, GroupId([0; 6]), 0));
        cluster.answer(cell, &Call::Claim { key, request: key, candidate }).unwrap();
    }
    cluster.create(0..100);
    assert!(cluster.searches <= 4 * 3, "every create asks every cell");
}

#[test]
fn a_key_outlives_its_home_if_its_match_is_elsewhere() {
    let mut cluster = Cluster::of(5);
    cluster.introduce_all();
    cluster.full.extend([0, 1, 2].map(CellId));
    let ids = cluster.create(0..100);
    cluster.full.clear();
    for cell in [0, 1] {
        cluster.set(cell, CellState::Retired);
    }
    assert_eq!(cluster.create(0..100), ids);
}

#[test]
fn a_retry_gets_its_match_though_every_cell_has_filled_since() {
    let mut cluster = Cluster::of(2);
    let id = cluster.create(0..1);
    cluster.full.extend(cluster.running());
    assert_eq!(cluster.create(0..1), id);
}

#[test]
fn closed_cells_fail_no_create_and_a_dead_one_none_that_has_no_key() {
    let mut cluster = Cluster::of(40);
    (2..40).for_each(|cell| cluster.set(cell, CellState::Closed));
    assert!(cluster.create(0..100).iter().all(|id| id.cell().0 < 2));
    cluster.dead.insert(CellId(0));
    for label in 0..100 {
        let mut it = begin(NewMatch { key: None, ..wanted(label) }, &cluster.list, "");
        (0..6).for_each(|_| _ = cluster.advance(&mut it, Time::ZERO));
        assert!(matches!(it.step, Step::Archived(id) if id.cell() == CellId(1)));
    }
}

#[test]
fn a_match_stays_in_the_region_that_is_named_or_else_asked_and_a_retry_finds_it_from_any() {
    let mut cluster = Cluster::default();
    ["eu", "eu", "us", "us", "us"].into_iter().for_each(|region| cluster.add(region));
    let named = |key| NewMatch { region: Some("eu".into()), ..wanted(key) };
    for (wanted, near) in (0..100).flat_map(|key| [(wanted(key), "eu"), (named(100 + key), "us")]) {
        let id = cluster.run(wanted.clone(), near).unwrap();
        assert!(id.cell().0 < 2);
        assert_eq!(["eu", "us"].map(|near| cluster.run(wanted.clone(), near)), [Some(id); 2]);
    }
    cluster.full.extend([0, 1].map(CellId));
    assert!((200..300).all(|key| cluster.run(wanted(key), "eu").is_none()));
    (cluster.full, cluster.dead) = Default::default();
    cluster.dead.extend([2, 3, 4].map(CellId));
    assert!((300..400).all(|key| cluster.run(named(key), "eu").is_some()));
}

/// Tries overlap, call by call, are abandoned half-way, and start from lists of cells that are out of date.
#[test]
fn no_key_has_two_matches_however_tries_and_changes_interleave() {
    const REGIONS: [&str; 2] = ["eu", "us"];
    let seeds = 2000;
    let mut made = 0;
    for seed in 0..seeds {
        let (mut cluster, mut rng) = (Cluster::default(), Rng::with_seed(seed));
        (0..rng.usize(1..5)).for_each(|_| cluster.add(REGIONS[rng.usize(..2)]));
        // Regions are named only after an upgrade.
        let is_upgrading = rng.u32(..4) == 0;
        cluster.in_format_1.extend(cluster.running().into_iter().filter(|_| is_upgrading));
        let (mut lists, mut tries) = (vec![cluster.list.clone()], Vec::<(Try, Vec<_>)>::new());
        for step in 0..800 {
            let now = Time::ZERO + Duration::from_millis(50 * step);
            let (running, region) = (cluster.running(), REGIONS[rng.usize(..2)]);
            let [cell, other] = [(); 2].map(|()| running[rng.usize(..running.len())]);
            let list = &lists[lists.len().saturating_sub(rng.usize(1..=4))];
            let draw = rng.u32(..300);
            match draw {
                0..3 => cluster.add(region),
                3..5 if running.len() > 1 => cluster.set(cell.0, CellState::Retired),
                5 => cluster.set(cell.0, [CellState::Open, CellState::Closed][rng.usize(..2)]),
                6 => cluster.list.get_mut(&cell).unwrap().0.push(region.into()),
                7..9 => _ = cluster.in_format_1.remove(&cell),
                9..16 => cluster.full = running.into_iter().filter(|_| rng.bool()).collect(),
                16..20 => cluster.dead = running.into_iter().filter(|_| rng.u8(..8) == 0).collect(),
                20..40 => {
                    let named = list.get(&cell).and_then(|it| it.0.last());
                    let named = named.filter(|_| !is_upgrading && rng.bool());
                    let asking = KeyRequest::introducing(cell, &known(list), named);
                    if asking.cells.contains(&cell) && asking.cells.contains(&other) {
                        cluster.introduce(&asking, other);
                    }
                }
                40..70 => {
                    // New keys keep coming, so that some are first tried just as the cells change.
                    let key = seed as u32 * 100 + step as u32 / 50 + rng.u32(..3);
                    let named = (!is_upgrading && key.is_multiple_of(3)).then(|| "eu".into());
                    let wanted = NewMatch { region: named, ..wanted(key) };
                    tries.push((begin(wanted, list, region), Vec::new()));
                }
                _ if tries.is_empty() => {}
                _ => {
                    let at = rng.usize(..tries.len());
                    let (it, answers) = &mut tries[at];
                    let Some((cells, call)) = calls(&it.step).filter(|_| draw > 73) else {
                        tries.swap_remove(at);
                        continue;
                    };
                    answers.resize(cells.len(), None);
                    let due = Vec::from_iter((0..cells.len()).filter(|&at| answers[at].is_none()));
                    let next = due[rng.usize(..due.len())];
                    answers[next] = Some(cluster.answer(cells[next], call));
                    if due.len() == 1 {
                        it.step =
                            it.creation.on_answers(answers.drain(..).flatten().collect(), now);
                    }
                }
            }
            if draw < 7 {
                lists.push(cluster.list.clone());
            }
        }
        for (key, ids) in &cluster.matches {
            let existing = ids.iter().filter(|id| cluster.keys.contains_key(&id.cell()));
            assert!(existing.count() <= 1, "seed {seed}: key {key} has made {ids:?}");
        }
        made += cluster.matches.len() as u64;
    }
    assert!(made > 5 * seeds, "only {made} keys made a match");
}
