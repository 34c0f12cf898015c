//! Who belongs to a group, and which process speaks for a host, is recorded. So no old replica, old
//! directory or second process can pass for the real one.
//!
//! The cell compares every turn that reaches its edge with the first copy, so a split fails the story
//! by itself.

use crate::cell::{Cell, Disk};
use ironfield_core_host::{Call, Input, Reply, Role};
use ironfield_protocol::{MatchId, NodeId};

fn assert_turns_flow(cell: &mut Cell) {
    let before = cell.turns.len();
    cell.run_ms(5000);
    assert!(cell.turns.len() > before + 10);
}

fn role(cell: &mut Cell, host: NodeId, id: MatchId) -> Option<Role> {
    cell.overview(host).groups.iter().find(|group| group.id == id.group()).map(|group| group.role)
}

/// A cell of six whose match has left its first three hosts, and those three. The first was switched
/// off, and still has its replica.
fn moved_match() -> (Cell, MatchId, [NodeId; 3]) {
    let mut cell = Cell::new(6);
    let (id, [leader, b, c]) = cell.play();
    cell.stop(b);
    for host in [b, c, leader] {
        cell.call(leader, Call::GiveUp { host, given_up: true }).unwrap();
        cell.run_ms(6000);
    }
    assert!([c, leader].iter().all(|&host| role(&mut cell, host, id).is_none()));
    (cell, id, [b, c, leader])
}

#[test]
fn the_hosts_that_once_held_a_group_do_not_bring_it_back_by_booting_first() {
    for are_wiped in [false, true] {
        let (mut cell, id, former @ [stale, ..]) = moved_match();
        (1..=6).for_each(|host| cell.stop(NodeId(host)));
        if are_wiped {
            cell.disks.extend(former[1..].iter().map(|&host| (host, Disk::default())));
        }
        former.into_iter().for_each(|host| cell.start(host));
        cell.run_ms(15_000);
        assert_eq!(
            former.map(|host| role(&mut cell, host, id)),
            [Some(Role::Recovering), None, None]
        );

        (1..=6).map(NodeId).filter(|host| !former.contains(host)).for_each(|host| cell.start(host));
        assert_turns_flow(&mut cell);
        assert_eq!(role(&mut cell, stale, id), None);
    }
}

/// Without the tombstones, the three would take themselves for the whole cell.
#[test]
fn a_group_that_has_moved_on_is_reported_lost_even_if_its_new_hosts_are_removed() {
    let (mut cell, id, former @ [stale, ..]) = moved_match();
    (1..=6).for_each(|host| cell.stop(NodeId(host)));
    cell.disks.retain(|host, _| former.contains(host));
    for host in former {
        cell.start(host);
        let others = (1..=6).map(NodeId).filter(|host| !former.contains(host));
        cell.give(host, Input::Removed(others.collect()));
    }
    cell.run_ms(15_000);
    let groups = cell.overview(stale).groups;
    assert!(groups.iter().any(|group| group.id == id.group() && group.log_lost), "{groups:?}");

    crate::sealing::seal(&mut cell, &[stale], id);
}

#[test]
fn two_processes_with_one_id_make_no_two_majorities() {
    cov_mark::check!(message_from_a_superseded_incarnation_dropped);
    let mut cell = Cell::new(3);
    let (_, [a, b, c]) = cell.play();
    let old = cell.set_aside(c);
    cell.disks.insert(c, Disk::default());
    cell.start(c);
    cell.run_ms(3000);

    // The new process goes on with B. Then the old one wakes, on A's side of the partition.
    cell.cut_links = vec![[a, b], [a, c]];
    assert_turns_flow(&mut cell);
    cell.wake(c, old);
    cell.cut_links = vec![[a, b], [b, c]];
    cell.run_ms(5000);
    assert_eq!([a, c].map(|host| cell.stats(host).rooms_led), [0, 0]);

    cell.cut_links.clear();
    assert_turns_flow(&mut cell);
}

/// The model checker found this. A replica that is still running makes no survey when it is invited
/// again, so only its promotion can tell it of a process that was superseded meanwhile.
#[test]
fn a_host_that_is_invited_again_makes_no_majority_with_a_superseded_process() {
    let mut cell = Cell::new(4);
    let (id, hosts @ [a, b, c]) = cell.play();
    let d = (1..=4).map(NodeId).find(|host| !hosts.contains(host)).unwrap();
    let give_up = |cell: &mut Cell, host, given_up| {
        cell.call(a, Call::GiveUp { host, given_up }).unwrap();
        cell.run_ms(6000);
    };
    // D takes C's place and gives it back, but does not hear that it has been removed.
    give_up(&mut cell, c, true);
    give_up(&mut cell, c, false);
    cell.loses_notices = true;
    give_up(&mut cell, d, true);
    give_up(&mut cell, d, false);

    // B gets a second process, which D does not hear, and then D takes C's place again.
    cell.cut_links = vec![[d, b]];
    let old = cell.set_aside(b);
    cell.start(b);
    cell.run_ms(3000);
    give_up(&mut cell, c, true);
    let Ok(Reply::Status(status)) = cell.call(a, Call::Inspect(id)) else { panic!() };
    assert_eq!(status.replicas, [a, b, d]);

    cell.cut_off.extend([c, d]);
    assert_turns_flow(&mut cell);
    cell.wake(b, old);
    cell.cut_off = [a, c].into();
    cell.cut_links.clear();
    cell.run_ms(5000);
    assert_eq!([b, d].map(|host| cell.stats(host).rooms_led), [0, 0]);
}

/// The model checker found this. The removed voter could be elected by a superseded process that it
/// had never been told of.
#[test]
fn a_new_incarnation_waits_for_a_removed_voter_that_could_still_be_elected() {
    let mut cell = Cell::new(4);
    let (id, hosts @ [a, b, c]) = cell.play();
    let d = (1..=4).map(NodeId).find(|host| !hosts.contains(host)).unwrap();
    let replicas = |cell: &mut Cell| match cell.call(a, Call::Inspect(id)) {
        Ok(Reply::Status(status)) => status.replicas,
        other => panic!("{other:?}"),
    };
    cell.call(a, Call::GiveUp { host: c, given_up: true }).unwrap();
    while replicas(&mut cell) != [a, b, c, d] {
        cell.run_ms(1);
    }
    // C's removal reaches C first, and is committed once C can hear no more.
    cell.stalled.extend([b, d]);
    cell.run_ms(20);
    cell.cut_off.insert(c);
    cell.release();
    cell.cut_links = vec![[b, d]];
    cell.start(a);
    cell.run_ms(5000);
    assert_eq!(role(&mut cell, a, id), Some(Role::Recovering));

    // B and D can end the wait without C.
    cell.cut_links.clear();
    assert_turns_flow(&mut cell);
    assert_ne!(role(&mut cell, a, id), Some(Role::Recovering));
}

#[test]
fn a_host_that_cannot_save_a_new_incarnation_does_not_help_it_to_recover() {
    cov_mark::check!(answer_withheld_until_the_incarnation_is_saved);
    let mut cell = Cell::new(3);
    let (id, [a, b, c]) = cell.play();
    cell.full_disks.insert(c);
    let left_behind = cell.disks[&b].clone();
    cell.start(b);
    cell.run_ms(5000);
    assert_eq!(role(&mut cell, b, id), Some(Role::Recovering));

    // B goes back to its old directory, whose marker still matches, and C has forgotten the move.
    cell.stop(a);
    cell.full_disks.clear();
    cell.disks.insert(b, left_behind);
    [b, c].into_iter().for_each(|host| cell.restart(host));
    assert_turns_flow(&mut cell);
}

#[test]
fn a_directory_of_another_cell_is_not_listened_to() {
    cov_mark::check!(message_from_another_cell_dropped);
    let mut staging = Cell::configured(3, |config| config.seed += 1000);
    let (foreign, _) = staging.play();
    let mut cell = Cell::new(3);
    let (_, [a, b, _]) = cell.play();
    let groups = cell.overview(a).groups.len();
    cell.disks.insert(b, staging.disks[&b].clone());
    cell.start(b);
    assert_turns_flow(&mut cell);
    assert_eq!((cell.overview(a).groups.len(), role(&mut cell, a, foreign)), (groups, None));
    assert!(!cell.overview(b).ready);
}

#[test]
fn a_wiped_host_does_not_join_the_cell_of_a_foreign_directory_that_speaks_first() {
    let mut staging = Cell::configured(5, |config| config.seed += 1000);
    staging.play();
    let (mut cell, [wiped, foreign]) = (Cell::new(5), [4, 5].map(NodeId));
    cell.play();
    cell.cut_off.extend([1, 2, 3].map(NodeId));
    cell.disks.insert(foreign, staging.disks[&foreign].clone());
    cell.disks.insert(wiped, Disk::default());
    cell.start(wiped);
    cell.start(foreign);
    cell.run_ms(1500);
    cell.cut_off.clear();
    cell.run_ms(5000);
    let heard = cell.overview(NodeId(1)).hosts.into_iter().filter(|it| it.heard).map(|it| it.id.0);
    assert_eq!(Vec::from_iter(heard), [1, 2, 3, 4]);
}

#[test]
fn a_group_with_two_copies_goes_on_with_its_third_host_when_its_leader_dies() {
    let (mut cell, absent) = (Cell::new(3), NodeId(3));
    cell.cut_off.insert(absent);
    cell.run_ms(1000);
    let (_, [leader, ..]) = cell.play();
    cell.stop(leader);
    cell.restart(absent);
    cell.cut_off.clear();
    assert_turns_flow(&mut cell);
}

#[test]
fn two_hosts_that_kept_their_markers_go_on_after_all_three_were_stopped() {
    let mut cell = Cell::new(3);
    let (_, hosts) = cell.play();
    for host in hosts {
        cell.call(host, Call::Drain(true)).unwrap();
        cell.run_ms(1000);
        cell.stop(host);
    }
    hosts[..2].iter().for_each(|&host| cell.restart(host));
    assert_turns_flow(&mut cell);
}

#[test]
fn a_replacement_that_reboots_is_invited_again_and_does_not_wait_for_the_dead_host() {
    cov_mark::check!(learner_lost_its_invitation);
    let mut cell = Cell::new(4);
    let (id, hosts @ [leader, dead, _]) = cell.play();
    let spare = (1..=4).map(NodeId).find(|host| !hosts.contains(host)).unwrap();
    cell.stop(dead);
    cell.call(leader, Call::GiveUp { host: dead, given_up: true }).unwrap();
    while role(&mut cell, spare, id).is_none() {
        cell.run_ms(1);
    }
    cell.start(spare);
    cell.run_ms(5000);
    let Ok(Reply::Status(status)) = cell.call(leader, Call::Inspect(id)) else { panic!() };
    assert!(status.replicas.contains(&spare) && !status.replicas.contains(&dead), "{status:?}");
}

#[test]
fn a_learner_that_dies_just_after_its_invitation_does_not_hold_up_voters_that_reboot() {
    let mut cell = Cell::new(4);
    let (id, voters @ [leader, _, leaves]) = cell.play();
    let learner = (1..=4).map(NodeId).find(|host| !voters.contains(host)).unwrap();
    cell.call(leader, Call::GiveUp { host: leaves, given_up: true }).unwrap();
    while !cell.possible_members(leader, id).contains(&learner) {
        cell.run_ms(1);
    }
    cell.stop(learner);
    cell.run_ms(100);
    assert!(voters.iter().all(|&voter| cell.possible_members(voter, id).contains(&learner)));
    // The newest turns have just gone into a segment, from which this cell's edge cannot fetch.
    cell.stop_watching();
    voters.into_iter().for_each(|voter| cell.start(voter));
    cell.run_ms(3000);
    cell.answer_hold(id);
    cell.run_ms(1950);
    let Ok(Reply::Status(status)) = cell.call(leader, Call::Inspect(id)) else { panic!() };
    assert!(status.room.turns as usize > cell.turns.len() + 10);
}

/// The marker of its first start matches the old disk, which must still not count as current.
#[test]
fn an_old_disk_does_not_become_current_by_a_restart_while_it_recovers() {
    let mut cell = Cell::new(3);
    let (id, [a, b, c]) = cell.play();
    let old = cell.disks[&b].clone();
    cell.cut_off.insert(c);
    assert_turns_flow(&mut cell);
    cell.stop(a);
    cell.cut_off.clear();
    cell.disks.insert(b, old);
    cell.start(b);
    cell.run_ms(1000);
    cell.restart(b);
    cell.run_ms(3000);
    assert_eq!(role(&mut cell, b, id), Some(Role::Recovering));
}

#[test]
fn a_marker_passes_no_more_once_its_disk_has_been_started_without_it() {
    let mut cell = Cell::new(3);
    let (_, [_, b, _]) = cell.play();
    let marker = cell.disks[&b].marker.clone();
    cell.start(b);
    // Soon the batch that the marker names would be trimmed.
    cell.run_ms(1);
    cell.disks.get_mut(&b).unwrap().marker = marker;
    cov_mark::check_count!(disk_was_proven_current, 0);
    cell.restart(b);
}
