//! A replica that fell behind is asked for a segment that its own log does not reach.

use crate::cell::{Cell, Disk};
use ironfield_core_host::{Call, Input, Reply, SegmentId};
use ironfield_protocol::{MatchId, NodeId};
use std::time::Duration;

fn first_lacked(cell: &Cell, holder: NodeId, lagging: NodeId) -> SegmentId {
    let mut held = cell.disks[&holder].segments.keys().copied();
    held.find(|it| !cell.disks[&lagging].segments.contains_key(it)).unwrap()
}

#[test]
fn a_lagging_replica_does_not_hold_its_group_up_over_a_segment_that_is_lost() {
    for is_wiped in [false, true] {
        cov_mark::check!(lagging_replica_was_awaited_for_a_segment);
        let mut cell = Cell::new(3);
        let (_, [a, b, lagging]) = cell.play();
        cell.cut_off.insert(lagging);
        cell.run_ms(25_000);
        let segment = first_lacked(&cell, a, lagging);
        for host in [a, b] {
            cell.stop(host);
            cell.disks.get_mut(&host).unwrap().segments.remove(&segment).unwrap();
        }
        if is_wiped {
            cell.disks.insert(a, Disk::default());
        }
        let turns = cell.turns.len();
        cell.cut_off.clear();
        [a, b].into_iter().for_each(|host| cell.start(host));
        cell.run_ms(10_000);
        assert!(cell.turns.len() > turns + 10, "the match stands still");
    }
}

#[test]
fn a_lagging_replica_does_not_hold_up_voters_that_it_has_never_heard_of() {
    for knows_a_learner in [false, true] {
        let mut cell = Cell::new(3);
        let (id, [a, b, lagging]) = cell.play();
        let [wiped, damaged] = [4, 5].map(NodeId);
        cell.disks.insert(damaged, Disk::default());
        cell.start(damaged);
        cell.run_ms(5000);
        if !knows_a_learner {
            cell.cut_off.insert(lagging);
        }
        cell.call(a, Call::GiveUp { host: b, given_up: true }).unwrap();
        while !cell
            .possible_members(if knows_a_learner { lagging } else { a }, id)
            .contains(&damaged)
        {
            cell.run_ms(1);
        }
        cell.cut_off.insert(lagging);
        cell.run_ms(5000);
        cell.disks.insert(wiped, Disk::default());
        cell.start(wiped);
        cell.run_ms(3000);
        cell.call(a, Call::GiveUp { host: a, given_up: true }).unwrap();
        cell.run_ms(12_000);
        let mut members = cell.possible_members(damaged, id);
        members.sort();
        assert_eq!(members, [lagging, wiped, damaged]);

        let segment = first_lacked(&cell, damaged, lagging);
        [wiped, damaged].into_iter().for_each(|host| cell.stop(host));
        cell.disks.insert(wiped, Disk::default());
        cell.disks.get_mut(&damaged).unwrap().segments.remove(&segment).unwrap();
        [wiped, damaged].into_iter().for_each(|host| cell.start(host));
        cell.cut_off.clear();
        let turns = cell.turns.len();
        cell.run_ms(10_000);
        assert_ne!(cell.raft_leaders(id), [], "the group elects no leader");
        assert!(cell.turns.len() > turns + 10, "the match stands still");
    }
}

#[test]
fn a_lagging_replica_votes_for_an_active_peer_that_wants_a_segment() {
    let mut cell = Cell::new(3);
    let (_, [a, b, lagging]) = cell.play();
    cell.cut_links.push([a, lagging]);
    cell.run_ms(2500);
    let segment = first_lacked(&cell, b, lagging);
    cell.stop(a);
    cell.disks.get_mut(&b).unwrap().unreadable.insert(segment, 1);
    cell.give(b, Input::SegmentDamaged(segment));
    let turns = cell.turns.len();
    cell.run_ms(5000);
    assert!(cell.longest_gap_since(turns) < Duration::from_secs(2));
}

/// How the lagging replica comes to copy a later log.
#[derive(Clone, Copy, PartialEq)]
enum Copies {
    ForTwoThatRebooted,
    AfterItsOwnReboot,
    FromARunningLeader,
}

/// It is cut off when it has all the entries of the segment, but does not know them to be committed.
fn cut_off_at_a_compaction(changes_leader: bool, early_ms: u32) -> (Cell, MatchId, [NodeId; 3]) {
    let mut rehearsal = Cell::new(3);
    let (_, [a, ..]) = rehearsal.play();
    let (had, mut compacts_at_ms) = (rehearsal.disks[&a].segments.len(), 0);
    while rehearsal.disks[&a].segments.len() == had {
        rehearsal.run_ms(1);
        compacts_at_ms += 1;
    }
    let mut cell = Cell::new(3);
    let (id, [a, b, lagging]) = cell.play();
    cell.run_ms(compacts_at_ms - early_ms);
    cell.cut_off.insert(lagging);
    if changes_leader {
        cell.run_ms(1000);
        cell.cut_links.push([a, b]);
        cell.run_ms(3000);
        cell.cut_links.clear();
        cell.run_ms(3000);
        cell.open(cell.raft_leaders(id)[0]);
    }
    cell.run_ms(25_000);
    (cell, id, [a, b, lagging])
}

fn lose_a_segment_that_only_a_lagging_replica_can_make(
    changes_leader: bool,
    early_ms: u32,
    copies: Copies,
) {
    let (mut cell, _, [a, b, lagging]) = cut_off_at_a_compaction(changes_leader, early_ms);
    let segment = first_lacked(&cell, a, lagging);
    let blocks = cell.disks[&a].segments[&segment].clone();
    for host in [a, b] {
        cell.disks.get_mut(&host).unwrap().segments.remove(&segment).unwrap();
    }
    cell.cut_off.clear();
    match copies {
        Copies::ForTwoThatRebooted => [a, b].into_iter().for_each(|host| cell.start(host)),
        Copies::AfterItsOwnReboot => cell.start(lagging),
        Copies::FromARunningLeader => {}
    }
    cell.run_ms(5000);
    if copies != Copies::ForTwoThatRebooted {
        [a, b].into_iter().for_each(|host| cell.give(host, Input::SegmentDamaged(segment)));
    }
    cell.run_ms(15_000);
    assert!(
        cell.disks.values().all(|disk| disk.segments.get(&segment) == Some(&blocks)),
        "the segment is lost"
    );
}

#[test]
fn a_lagging_replica_makes_a_lost_segment_from_its_entries_before_it_gives_them_up() {
    lose_a_segment_that_only_a_lagging_replica_can_make(false, 0, Copies::ForTwoThatRebooted);
}

#[test]
fn a_lagging_replica_makes_a_lost_segment_from_its_entries_though_the_leader_has_changed() {
    lose_a_segment_that_only_a_lagging_replica_can_make(true, 0, Copies::ForTwoThatRebooted);
}

#[test]
fn a_replica_makes_a_lost_segment_from_its_entries_whyever_it_copies_a_later_log() {
    for copies in [Copies::AfterItsOwnReboot, Copies::FromARunningLeader] {
        lose_a_segment_that_only_a_lagging_replica_can_make(true, 0, copies);
    }
}

#[test]
fn a_replica_makes_a_lost_segment_though_it_never_had_the_entry_that_ordered_it() {
    lose_a_segment_that_only_a_lagging_replica_can_make(true, 3, Copies::ForTwoThatRebooted);
}

#[test]
fn a_segment_is_not_called_lost_while_a_replica_is_writing_it_from_its_entries() {
    let (mut cell, id, [a, b, lagging]) = cut_off_at_a_compaction(true, 0);
    let segment = first_lacked(&cell, a, lagging);
    cell.slow_segments.insert(lagging);
    for host in [a, b] {
        cell.disks.get_mut(&host).unwrap().segments.remove(&segment).unwrap();
        cell.give(host, Input::SegmentDamaged(segment));
    }
    cell.cut_off.clear();
    cell.run_ms(15_000);
    let leader = cell.raft_leaders(id)[0];
    let Ok(Reply::Status(status)) = cell.call(leader, Call::Inspect(id)) else { panic!() };
    assert!(!status.turns_lost);
    cell.write_segments();
    cell.run_ms(5000);
    assert!(cell.disks.values().all(|disk| disk.segments.contains_key(&segment)));
}
