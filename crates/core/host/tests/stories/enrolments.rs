//! A new host is given nothing while one wiped disk could make the cell forget it.

use crate::cell::{Cell, Disk, create_call};
use ironfield_core_host::{Call, Input, Member, Refusal, Reply};
use ironfield_protocol::{MatchId, NodeId};

/// Hosts 4 and 5 join a cell of three while these hosts are down.
fn grow_without(down: &[u32]) -> Cell {
    let mut cell = Cell::new(3);
    cell.run_ms(4000);
    down.iter().for_each(|&host| cell.stop(NodeId(host)));
    cell.disks.extend([4, 5].map(|host| (NodeId(host), Disk::default())));
    [4, 5].into_iter().for_each(|host| cell.start(NodeId(host)));
    (1..=3).for_each(|host| set_members(&mut cell, host, &[1, 2, 3, 4, 5], &[]));
    cell.run_ms(1000);
    cell
}

fn create(cell: &mut Cell, host: u32) -> Option<MatchId> {
    let Ok(Reply::Id(id)) = cell.call(NodeId(host), Call::Allocate) else { return None };
    cell.call(NodeId(host), create_call(id, Default::default())).ok().map(|_| id)
}

fn set_members(cell: &mut Cell, host: u32, listed: &[u32], removed: &[u32]) {
    let member =
        |&id: &u32| Member { id: NodeId(id), machine: id.to_string(), zone: String::new() };
    cell.give(NodeId(host), Input::Removed(removed.iter().copied().map(NodeId).collect()));
    cell.give(NodeId(host), Input::Roster(listed.iter().map(member).collect()));
}

#[derive(Clone, Copy)]
enum Exit {
    Removed,
    Lost,
}

/// Host 4 leaves a cell of four, as the `told` hosts hear. It returns with an empty disk while some are `down`.
fn take_back(exit: Exit, told: &[u32], down: &[u32]) -> Cell {
    let (mut cell, leaver) = (Cell::new(4), NodeId(4));
    cell.run_ms(4000);
    let untold = Vec::from_iter((1..=3).filter(|host| !told.contains(host)).map(NodeId));
    untold.iter().chain([&leaver]).for_each(|&host| cell.stop(host));
    cell.run_ms(1000);
    match exit {
        Exit::Removed => told.iter().for_each(|&it| set_members(&mut cell, it, &[1, 2, 3], &[4])),
        Exit::Lost => _ = cell.call(NodeId(1), Call::AcceptLoss(leaver)).unwrap(),
    }
    cell.run_ms(3000);
    down.iter().for_each(|&host| cell.stop(NodeId(host)));
    cell.disks.insert(leaver, Disk::default());
    untold.iter().chain([&leaver]).for_each(|&host| cell.start(host));
    (1..=3).for_each(|host| set_members(&mut cell, host, &[1, 2, 3, 4], &[]));
    cell.run_ms(1000);
    _ = cell.call(NodeId(3), Call::GiveUp { host: leaver, given_up: false });
    cell.run_ms(5000);
    cell
}

/// Makes a match as soon as hosts 2 and 1, which return one by one, allow it. Then host 3 is wiped, and
/// the `joined` ones are down. If no host has seen them return, the `removed` ones still count as such.
fn assert_nothing_is_denied(mut cell: Cell, home: u32, joined: &[u32], removed: &[u32]) {
    let mut absent = vec![1, 2];
    let id = loop {
        if let Some(id) = create(&mut cell, home) {
            break id;
        }
        cell.start(NodeId(absent.pop().expect("a whole cell makes matches")));
        cell.run_ms(5000);
    };
    (1..=3).for_each(|host| cell.stop(NodeId(host)));
    for &host in joined {
        cell.stop(NodeId(host));
        cell.disks.remove(&NodeId(host));
    }
    cell.disks.insert(NodeId(3), Disk::default());
    (1..=3).for_each(|host| cell.start(NodeId(host)));
    if absent.len() == 2 {
        (1..=3).for_each(|host| set_members(&mut cell, host, &[1, 2, 3], removed));
    }
    cell.run_ms(15_000);
    for host in (1..=3).map(NodeId) {
        let answer = cell.call(host, Call::Inspect(id));
        assert_ne!(answer, Err(Refusal::NoSuchMatch), "a live match is denied");
    }
}

#[test]
fn no_match_is_denied_after_the_only_host_that_saw_the_cell_grow_is_wiped() {
    for home in [3, 4] {
        assert_nothing_is_denied(grow_without(&[1, 2]), home, &[4, 5], &[]);
    }
}

#[test]
fn new_hosts_need_no_order_while_one_host_of_three_is_down() {
    let mut cell = grow_without(&[1]);
    assert!(create(&mut cell, 4).is_some() && create(&mut cell, 5).is_some());
}

#[test]
fn new_hosts_wait_until_a_second_earlier_host_is_back_or_all_others_are_lost() {
    for is_back in [true, false] {
        let mut cell = grow_without(&[1, 2]);
        assert_eq!(cell.overview(NodeId(4)).awaited_witnesses, [1, 2].map(NodeId));
        cell.call(NodeId(3), Call::AcceptLoss(NodeId(1))).unwrap();
        cell.run_ms(1000);
        assert_eq!(cell.overview(NodeId(4)).awaited_witnesses, [NodeId(2)]);
        assert_eq!(create(&mut cell, 4), None);
        match is_back {
            true => cell.start(NodeId(2)),
            false => _ = cell.call(NodeId(3), Call::AcceptLoss(NodeId(2))).unwrap(),
        }
        cell.run_ms(5000);
        assert_eq!(cell.overview(NodeId(4)).awaited_witnesses, []);
        assert!(create(&mut cell, 4).is_some());
    }
}

#[test]
fn no_match_is_denied_after_the_only_host_that_saw_a_removed_one_return_is_wiped() {
    assert_nothing_is_denied(take_back(Exit::Removed, &[1, 2, 3], &[1, 2]), 4, &[4], &[4]);
}

#[test]
fn no_match_is_denied_after_the_only_host_that_saw_a_lost_one_return_is_wiped() {
    assert_nothing_is_denied(take_back(Exit::Lost, &[1, 2, 3], &[1, 2]), 4, &[4], &[]);
}

/// Host 3 cannot tell this from a wiped disk, which must not have to wait for a witness.
#[test]
fn no_match_is_denied_after_a_lost_host_returns_to_one_that_missed_the_order() {
    assert_nothing_is_denied(take_back(Exit::Lost, &[1, 2], &[1, 2]), 4, &[4], &[]);
}

#[test]
fn a_host_that_returns_needs_no_order_while_one_host_of_three_is_down() {
    for exit in [Exit::Removed, Exit::Lost] {
        assert!(create(&mut take_back(exit, &[1, 2, 3], &[1]), 4).is_some());
    }
}

#[test]
fn two_lost_hosts_of_three_return_on_the_word_of_the_third() {
    for is_wiped in [true, false] {
        let mut cell = Cell::new(3);
        cell.run_ms(4000);
        let lost = [2, 3].map(NodeId);
        lost.into_iter().for_each(|host| cell.stop(host));
        cell.run_ms(1000);
        for host in lost {
            cell.call(NodeId(1), Call::AcceptLoss(host)).unwrap();
        }
        for host in lost {
            if is_wiped {
                cell.disks.insert(host, Disk::default());
            }
            cell.start(host);
            cell.run_ms(1000);
            cell.call(NodeId(1), Call::GiveUp { host, given_up: false }).unwrap();
            cell.run_ms(5000);
            for view in cell.overview(host).groups.into_iter().filter(|view| view.log_lost) {
                assert!(is_wiped);
                cell.call(host, Call::AcceptDamage(view.id)).unwrap();
                cell.run_ms(5000);
            }
            assert!(create(&mut cell, host.0).is_some());
        }
    }
}

/// The group is bootstrapped while host 2 still seems to be up, so that it never hears of it.
#[test]
fn a_waiting_host_makes_no_majority_as_the_third_voter_of_a_new_group() {
    for is_heard in [true, false] {
        let mut cell = Cell::new(3);
        cell.run_ms(4000);
        cell.stop(NodeId(3));
        cell.disks.remove(&NodeId(3));
        [1, 2].into_iter().for_each(|host| set_members(&mut cell, host, &[1, 2], &[3]));
        cell.run_ms(1000);
        cell.stop(NodeId(2));
        cell.disks.insert(NodeId(4), Disk::default());
        set_members(&mut cell, 1, &[1, 2, 4], &[3]);
        if is_heard {
            cell.start(NodeId(4));
            cell.run_ms(200);
        }
        let allocated = cell.call(NodeId(1), Call::Allocate);
        if !is_heard {
            cell.start(NodeId(4));
        }
        cell.run_ms(3000);
        assert!(allocated.is_err() && create(&mut cell, 1).is_none(), "host 4 has made a majority");
        cell.start(NodeId(2));
        set_members(&mut cell, 2, &[1, 2, 4], &[3]);
        cell.run_ms(5000);
        assert!(create(&mut cell, 1).is_some());
    }
}

/// The register spreads faster than the list of members does.
#[test]
fn hosts_that_have_yet_to_hear_of_a_removal_do_not_admit_the_removed_host_again() {
    let mut cell = Cell::new(4);
    cell.run_ms(4000);
    cell.stop(NodeId(4));
    cell.run_ms(1000);
    set_members(&mut cell, 1, &[1, 2, 3], &[4]);
    cell.run_ms(1000);
    for host in [1, 2] {
        cell.stop(NodeId(host));
        cell.run_ms(1000);
    }
    cell.disks.insert(NodeId(4), Disk::default());
    cell.start(NodeId(4));
    cell.run_ms(1000);
    assert_eq!(cell.overview(NodeId(4)).awaited_witnesses, [1, 2].map(NodeId));
}

/// Their disks still say that both are enrolled, and they cannot tell this from three dead hosts.
#[test]
fn no_match_is_denied_after_two_removed_hosts_have_run_alone_on_their_old_disks() {
    let (mut cell, kept, removed) = (Cell::new(5), [1, 2, 3].map(NodeId), [4, 5].map(NodeId));
    cell.run_ms(4000);
    removed.into_iter().for_each(|host| cell.stop(host));
    cell.run_ms(1000);
    for host in removed {
        cell.call(kept[0], Call::GiveUp { host, given_up: true }).unwrap();
    }
    cell.run_ms(10_000);
    (1..=3).for_each(|host| set_members(&mut cell, host, &[1, 2, 3], &[4, 5]));
    cell.run_ms(3000);
    kept.into_iter().for_each(|host| cell.stop(host));
    removed.into_iter().for_each(|host| cell.start(host));
    cell.run_ms(15_000);
    let Some(id) = create(&mut cell, 5) else { return };
    for host in removed {
        cell.stop(host);
        cell.disks.remove(&host);
    }
    kept.into_iter().for_each(|host| cell.start(host));
    (1..=3).for_each(|host| set_members(&mut cell, host, &[1, 2, 3], &[4, 5]));
    cell.run_ms(15_000);
    for host in kept {
        let answer = cell.call(host, Call::Inspect(id));
        assert_ne!(answer, Err(Refusal::NoSuchMatch), "a live match is denied");
    }
}
