//! A host returns after its loss was accepted, while the others' new era has yet to elect a leader.

use crate::cell::{Cell, Disk};
use ironfield_core_host::inspect::TERMS_PER_ERA;
use ironfield_core_host::{Call, Input, Role, SegmentId};
use ironfield_protocol::{MatchId, NodeId};

/// The host's term, once its replica has recovered.
fn term(cell: &mut Cell, host: NodeId, id: MatchId) -> Option<u64> {
    let view = cell.overview(host).groups.into_iter().find(|view| view.id == id.group())?;
    (view.role != Role::Recovering).then_some(view.term)
}

fn run_until(cell: &mut Cell, is_done: impl Fn(&mut Cell) -> bool) {
    assert!((0..5000).any(|_| is_done(cell)), "it never happened");
}

/// The two go on without the `lost` hosts, and are kept apart as soon as they are in one new era.
fn begin_an_era(cell: &mut Cell, id: MatchId, [one, other]: [NodeId; 2], lost: &[NodeId]) {
    cell.cut_off.clear();
    cell.run_ms(1000);
    lost.iter().for_each(|&host| drop(cell.call(one, Call::AcceptLoss(host)).unwrap()));
    run_until(cell, |cell| term(cell, one, id).is_some_and(|it| Some(it) == term(cell, other, id)));
    cell.cut_links.push([one, other]);
    assert_eq!(cell.raft_leaders(id), []);
}

#[test]
fn a_longer_log_does_not_join_an_era_that_began_from_a_shorter_one() {
    cov_mark::check!(better_log_began_an_era_of_its_own);
    let mut cell = Cell::new(3);
    let (id, [a, b, c]) = cell.play();
    cell.stop_watching();
    cell.cut_off.insert(c);
    cell.run_ms(5000);
    cell.stop(a);
    cell.disks.insert(b, Disk::default());
    cell.start(b);
    begin_an_era(&mut cell, id, [b, c], &[a]);

    cell.start(a);
    run_until(&mut cell, |cell| term(cell, a, id).is_some());
    let eras = [a, c].map(|host| term(&mut cell, host, id).map(|term| term / TERMS_PER_ERA));
    assert_ne!(eras[0], eras[1], "one era has two logs");
    cell.cut_off.insert(a);
    cell.cut_links.clear();
    cell.run_ms(1000);
    assert_eq!(cell.raft_leaders(id).len(), 1);
    cell.cut_off.clear();
    cell.run_ms(15_000);
    assert_eq!(cell.raft_leaders(id).len(), 1);
    assert!(cell.disks[&a].segments == cell.disks[&c].segments, "the replicas differ");
}

#[test]
fn a_longer_log_with_other_voters_does_not_overtake_an_era_that_is_about_to_play() {
    cov_mark::check!(better_log_waited_for_a_new_eras_election);
    let mut cell = Cell::new(4);
    let (id, [a, b, c]) = cell.play();
    let d = (1..=4).map(NodeId).find(|host| ![a, b, c].contains(host)).unwrap();
    cell.stop_watching();
    let backup = cell.disks[&b].clone();
    cell.cut_off.insert(c);
    cell.run_ms(35_000);
    assert_eq!(cell.possible_members(a, id), [a, b, d]);
    [a, d].into_iter().for_each(|host| cell.stop(host));
    cell.disks.insert(b, backup);
    cell.start(b);
    begin_an_era(&mut cell, id, [b, c], &[a, d]);

    [a, d].into_iter().for_each(|host| cell.start(host));
    (0..500).any(|_| [a, d].into_iter().all(|host| term(&mut cell, host, id).is_some()));
    cell.cut_links = vec![[a, b], [a, c], [d, b], [d, c]];
    cell.run_ms(5000);
    assert_eq!(cell.raft_leaders(id).len(), 1, "both sides play");
    let played = cell.disks[&c].segments.clone();
    cell.cut_links.clear();
    cell.run_ms(15_000);
    let [leader] = cell.raft_leaders(id)[..] else { panic!("the group has no single leader") };
    assert!(played.iter().all(|(id, blocks)| cell.disks[&leader].segments.get(id) == Some(blocks)));
}

/// A deposed leader's last entries are all that is left, and one of them closes a segment. The second host is
/// down, and has a segment of that count from the turns that were given up.
fn close_a_segment_again(has_lost_its_log: bool) -> (Cell, MatchId, [NodeId; 3]) {
    let mut cell = Cell::new(3);
    let (id, [a, b, c]) = cell.play();
    cell.stop_watching();
    run_until(&mut cell, |cell| {
        cell.run_ms(1);
        !cell.disks[&a].segments.is_empty()
    });
    cell.run_ms(1850);
    cell.cut_off.insert(a);
    cell.run_ms(5000);
    cell.stop(b);
    cell.disks.insert(c, Disk::default());
    cell.start(c);
    begin_an_era(&mut cell, id, [a, c], &[b]);
    cell.cut_links.clear();
    cell.run_ms(5000);
    disputed_segment(&cell, a, b);
    if has_lost_its_log {
        cell.disks.get_mut(&b).unwrap().batches.clear();
    }
    (cell, id, [a, b, c])
}

/// The segment on one host that has other turns than the other host's segment of the same count.
fn disputed_segment(cell: &Cell, one: NodeId, other: NodeId) -> SegmentId {
    let is_disputed = |(id, blocks): &(&SegmentId, _)| {
        let mut theirs = cell.disks[&other].segments.iter();
        theirs.any(|it| it.0.number.count == id.number.count && it.1 != *blocks)
    };
    *cell.disks[&one].segments.iter().find(is_disputed).expect("no count is used twice").0
}

fn differ(cell: &Cell, one: NodeId, other: NodeId) -> bool {
    let mut theirs = cell.disks[&other].segments.iter();
    theirs.any(|(id, blocks)| cell.disks[&one].segments.get(id) != Some(blocks))
}

#[test]
fn a_host_that_returns_keeps_no_segment_of_the_lost_history_under_a_number_in_use() {
    for has_lost_its_log in [false, true] {
        let (mut cell, id, [a, b, _]) = close_a_segment_again(has_lost_its_log);
        cell.start(b);
        cell.run_ms(10_000);
        assert!(term(&mut cell, b, id).is_some() && !differ(&cell, a, b), "the replicas differ");
    }
}

/// The third host lacks its segments, and asks the second before that has taken up the new log.
#[test]
fn a_host_that_returns_gives_no_peer_a_segment_of_the_lost_history() {
    for has_lost_its_log in [false, true] {
        let (mut cell, id, [a, b, c]) = close_a_segment_again(has_lost_its_log);
        cell.cut_links.push([a, b]);
        cell.start(b);
        cell.disks.get_mut(&c).unwrap().segments.clear();
        cell.restart(c);
        cell.run_ms(3000);
        cell.cut_links.clear();
        cell.run_ms(10_000);
        for host in [b, c] {
            assert!(term(&mut cell, host, id).is_some(), "it has not recovered");
            assert!(!differ(&cell, a, host), "the replicas differ");
        }
    }
}

#[test]
fn a_segment_that_no_log_names_is_used_if_it_is_the_last_copy() {
    let (mut cell, id, hosts @ [a, b, c]) = close_a_segment_again(false);
    cell.start(b);
    cell.run_ms(10_000);
    let before = cell.disks[&a].segments.clone();
    [a, c].into_iter().for_each(|host| cell.disks.get_mut(&host).unwrap().segments.clear());
    cell.disks.get_mut(&b).unwrap().batches.clear();
    hosts.into_iter().for_each(|host| cell.start(host));
    cell.run_ms(15_000);
    assert_eq!(cell.raft_leaders(id).len(), 1);
    assert!(before.iter().all(|(id, blocks)| cell.disks[&a].segments.get(id) == Some(blocks)));
}

/// The second host returns without its log, and the others' copies of the segment are damaged in one place.
#[test]
fn a_segment_of_the_lost_history_does_not_prevail_over_damaged_copies_of_the_right_one() {
    for (is_leaders_damaged, is_asked_first) in [(false, false), (true, false), (true, true)] {
        let (mut cell, id, hosts @ [a, b, c]) = close_a_segment_again(true);
        let right = cell.disks[&a].segments.clone();
        let twice = disputed_segment(&cell, a, b);
        for host in [c].into_iter().chain(is_leaders_damaged.then_some(a)) {
            cell.disks.get_mut(&host).unwrap().unreadable.insert(twice, 1);
        }
        if is_asked_first {
            // The third host looks for the segment while the second cannot get the log.
            cell.cut_links.push([a, b]);
            cell.start(b);
            cell.give(c, Input::SegmentDamaged(twice));
            cell.run_ms(5000);
            cell.cut_links.clear();
        } else {
            cell.start(b);
        }
        cell.run_ms(30_000);
        assert!(term(&mut cell, b, id).is_some(), "it has not recovered");
        for host in hosts {
            assert!(cell.disks[&host].segments[&twice] == right[&twice], "the turns have changed");
        }
    }
}

#[test]
fn a_segment_of_the_lost_history_is_not_used_though_it_is_the_last_of_its_number() {
    let (mut cell, id, hosts @ [a, b, c]) = close_a_segment_again(true);
    let (right, twice) = (cell.disks[&a].segments.clone(), disputed_segment(&cell, a, b));
    [a, c]
        .into_iter()
        .for_each(|host| _ = cell.disks.get_mut(&host).unwrap().segments.remove(&twice));
    hosts.into_iter().for_each(|host| cell.start(host));
    cell.run_ms(15_000);
    let is_right = |(id, blocks)| cell.disks[&a].segments.get(id).is_none_or(|it| it == blocks);
    assert!(right.iter().all(is_right), "the turns have changed");
    let [leader] = cell.raft_leaders(id)[..] else { panic!("the group has no single leader") };
    assert!(cell.overview(leader).groups.iter().any(|view| view.turns_lost.contains(&id)));
}
