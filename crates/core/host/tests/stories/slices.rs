//! No tick does so much for one group after another that live turns would wait. Each millisecond here is one tick.

use crate::cell::{Cell, create_call};
use crate::ms;
use ironfield_core_host::inspect::{ActiveReplica, Body};
use ironfield_core_host::{Call, Reply};
use ironfield_protocol::{GroupId, MatchId, MatchSpec, NodeId};
use std::collections::BTreeMap;
use std::time::Duration;

const LEADER: NodeId = NodeId(1);
const FOLLOWERS: [NodeId; 2] = [NodeId(2), NodeId(3)];

/// Three hosts, of which the first leads this many groups of a hundred matches. Returns one match too.
fn busy_cell(groups: usize) -> (Cell, MatchId) {
    let mut cell = Cell::configured(3, |config| {
        (config.compact_every, config.balance_from) = (Duration::from_secs(30), None);
    });
    let create = |_| {
        let Ok(Reply::Id(id)) = cell.call(LEADER, Call::Allocate) else { panic!("no id") };
        let spec = MatchSpec { start_timeout_s: 0, abandon_after_s: 86_400, ..Default::default() };
        cell.call(LEADER, create_call(id, spec)).unwrap();
        id
    };
    let ids = Vec::from_iter((0..100 * groups).map(create));
    cell.run_ms(1000);
    (cell, ids[0])
}

/// Runs one tick, and returns how many bytes of entries each follower has applied in it.
fn bytes_applied_in_a_tick(cell: &mut Cell) -> [usize; 2] {
    let applied = |host| BTreeMap::from_iter(cell.replicas(host).map(|it| (it.group, it.applied)));
    let before: [BTreeMap<GroupId, u64>; 2] = FOLLOWERS.map(applied);
    cell.run_ms(1);
    [0, 1].map(|at| {
        let bytes = |it: ActiveReplica| -> usize {
            let size = |index| match &it.log.get(index).unwrap().body {
                Body::Command(command) => command.len(),
                _ => 0,
            };
            (before[at][&it.group] + 1..=it.applied).map(size).sum()
        };
        cell.replicas(FOLLOWERS[at]).map(bytes).sum()
    })
}

#[test]
fn the_survivors_of_a_dead_host_take_over_one_full_group_in_each_tick_and_lose_no_time() {
    let (mut cell, _) = busy_cell(8);
    cell.stop(LEADER);
    let (failed_at, mut first_at) = (cell.now, None);
    let elections = |cell: &Cell| FOLLOWERS.map(|host| cell.stats(host).elections);
    while elections(&cell).iter().sum::<u64>() < 8 {
        let before = elections(&cell);
        cell.run_ms(1);
        let after = elections(&cell);
        // One may be the key group, which has no rooms.
        assert!((0..2).all(|at| after[at] - before[at] <= 2), "{before:?} became {after:?}");
        first_at = first_at.or((after != before).then_some(cell.now));
        assert!(cell.now - failed_at < ms(150));
    }
    assert!(cell.now - first_at.unwrap() < ms(8));
}

#[test]
fn the_followers_of_a_silent_host_catch_up_in_slices_and_before_the_election() {
    let (mut cell, _) = busy_cell(24);
    cell.stop(LEADER);
    let ticks = Vec::from_iter((0..70).flat_map(|_| bytes_applied_in_a_tick(&mut cell)));
    assert!(ticks.iter().sum::<usize>() > 150_000, "little was put off: {ticks:?}");
    assert!(ticks.iter().all(|&bytes| bytes < 48_000), "{ticks:?}");
    for replica in FOLLOWERS.into_iter().flat_map(|host| cell.replicas(host)) {
        assert_eq!(replica.applied, replica.log.hard_state.commit);
    }
}

#[test]
fn a_follower_hands_an_entry_to_its_disk_before_it_applies_those_that_it_had_put_off() {
    let (mut cell, _) = busy_cell(1);
    let mut long_ticks = 0;
    for _ in 0..5000 {
        let batches = FOLLOWERS.map(|host| cell.disks[&host].summaries.len());
        let applied = bytes_applied_in_a_tick(&mut cell);
        for at in (0..2).filter(|&at| applied[at] > 5000) {
            long_ticks += 1;
            assert_eq!(cell.disks[&FOLLOWERS[at]].summaries.len(), batches[at]);
        }
    }
    assert!(long_ticks >= 10);
}

#[test]
fn a_leader_sends_the_turns_of_a_compactions_commit_before_it_compacts() {
    let (mut cell, id) = busy_cell(1);
    cell.watch(id, LEADER);
    let mut turns_before_a_compaction = 0;
    for _ in 0..70_000 {
        let (turns, segments) = (cell.turns.len(), cell.disks[&LEADER].segments.len());
        cell.run_ms(1);
        if cell.disks[&LEADER].segments.len() > segments {
            assert_eq!(cell.turns.len(), turns);
            turns_before_a_compaction += u32::from(cell.now - cell.turns[turns - 1].0 == ms(1));
        }
    }
    assert!(turns_before_a_compaction > 0, "no compaction was committed along with a turn");
}
