//! An operator's decisions outlast restarts, and a cell outlasts its key group.
//!
//! Every start here is like one after a power cut.

use crate::cell::{Cell, Disk};
use crate::sealing::seal;
use ironfield_core_host::{Call, Health, Refusal, Reply};
use ironfield_protocol::{Digest, NodeId};

fn assert_turns_flow(cell: &mut Cell) {
    let before = cell.turns.len();
    cell.run_ms(5000);
    assert!(cell.turns.len() > before + 10);
}

#[test]
fn an_accepted_loss_outlasts_a_power_cut_of_all_the_survivors() {
    let mut cell = Cell::new(3);
    let (_, [a, b, c]) = cell.play();
    cell.stop(a);
    cell.run_ms(1000);
    cell.call(b, Call::AcceptLoss(a)).unwrap();
    for _ in 0..2 {
        cell.start(b);
        cell.start(c);
        assert_turns_flow(&mut cell);
        // Long enough for the log to be trimmed of the batch that first held the decision.
        cell.run_ms(20_000);
    }
}

#[test]
fn an_old_disk_does_not_bring_back_a_loss_after_the_host_has_returned() {
    let mut cell = Cell::new(3);
    let (_, [a, b, c]) = cell.play();
    cell.stop(a);
    cell.run_ms(1000);
    cell.call(b, Call::AcceptLoss(a)).unwrap();
    let old = cell.disks[&b].clone();
    cell.start(a);
    cell.run_ms(3000);
    cell.cut_off.insert(c);
    assert_turns_flow(&mut cell);

    cell.stop(a);
    cell.disks.insert(b, old);
    cell.start(b);
    cell.cut_off.clear();
    cell.run_ms(5000);
    assert_eq!([b, c].map(|host| cell.stats(host).rooms_led), [0, 0]);
}

#[test]
fn a_host_stays_given_up_through_restarts_and_a_wiped_disk_until_that_is_undone() {
    let mut cell = Cell::new(4);
    let (hosts, host) = ([1, 2, 3, 4].map(NodeId), NodeId(4));
    for (given_up, health) in [(true, Health::GivenUp), (false, Health::Up)] {
        cell.call(NodeId(1), Call::GiveUp { host, given_up }).unwrap();
        cell.disks.insert(NodeId(2), Disk::default());
        hosts.into_iter().for_each(|host| cell.start(host));
        cell.run_ms(3000);
        for viewer in hosts {
            assert_eq!(cell.overview(viewer).hosts[3].health, health);
        }
    }
}

#[test]
fn a_key_group_is_founded_again_only_when_no_host_can_still_have_it() {
    cov_mark::check!(key_group_was_lost);
    let mut cell = Cell::new(5);
    let old = cell.overview(NodeId(1)).groups.remove(0);
    let [a, b, c] = old.replicas[..] else { panic!("{old:?}") };
    cell.stop(a);
    for host in [b, c] {
        cell.disks.insert(host, Disk::default());
        cell.start(host);
    }
    cell.run_ms(20_000);
    let hosts: Vec<_> = (1..=5).map(NodeId).filter(|&host| host != a).collect();
    assert!(hosts.iter().all(|&host| cell.overview(host).groups.is_empty()));

    assert!(hosts.iter().all(|&host| cell.call(host, Call::Init).is_err()));
    cell.call(b, Call::AcceptLoss(a)).unwrap();
    cell.run_ms(8000);
    // That order did not cover the two wiped disks.
    assert_eq!(cell.call(hosts[0], Call::Init), Ok(Reply::Done));
    cell.run_ms(2000);
    assert!(hosts.iter().all(|&host| cell.overview(host).ready));
    let Ok(Reply::Id(candidate)) = cell.call(hosts[0], Call::Allocate) else { panic!() };
    let claim = Call::Claim { key: Digest::of(b"key"), request: Digest::of(b""), candidate };
    assert_eq!(cell.call(hosts[0], claim), Ok(Reply::Id(candidate)));

    // The host that was taken for lost drops the old key group, and does not revive it.
    cell.start(a);
    cell.run_ms(3000);
    assert!(cell.overview(a).groups.iter().all(|group| group.id != old.id));
}

/// The hosts that boot first are a majority of the cell, and none of them has saved a word of its
/// directory.
#[test]
fn no_second_directory_is_founded_when_its_hosts_are_the_last_to_boot() {
    let mut cell = Cell::new(7);
    let holders = cell.overview(NodeId(1)).groups.remove(0).replicas;
    let hosts: Vec<_> = (1..=7).map(NodeId).collect();
    let early: Vec<_> = hosts.iter().copied().filter(|host| !holders.contains(host)).collect();
    hosts.iter().for_each(|&host| cell.stop(host));
    early.iter().for_each(|&host| cell.start(host));
    cell.run_ms(10_000);
    assert!(early.iter().all(|&host| cell.overview(host).groups.is_empty()));

    for &host in &holders {
        cell.call(early[0], Call::AcceptLoss(host)).unwrap();
    }
    cell.run_ms(8000);
    assert_eq!(cell.call(early[0], Call::Init), Ok(Reply::Done));
    cell.run_ms(1000);
    assert!(early.iter().all(|&host| cell.overview(host).ready));
}

#[test]
fn a_new_cell_is_ready_after_init_though_two_of_five_hosts_never_came_up() {
    let mut cell = Cell::default();
    cell.disks.extend((1..=5).map(|id| (NodeId(id), Disk::default())));
    (1..=3).for_each(|id| cell.start(NodeId(id)));
    cell.run_ms(1000);
    cell.call(NodeId(1), Call::Init).unwrap();
    cell.run_ms(1000);
    assert!(cell.overview(NodeId(1)).ready);
}

/// Its next bulletin would withdraw the loss, so the order would be answered and then come to
/// nothing.
#[test]
fn the_loss_of_a_host_that_runs_but_cannot_be_dialled_is_refused() {
    let mut cell = Cell::new(4);
    cell.stalled.insert(NodeId(4));
    cell.run_ms(3000);
    assert!(cell.call(NodeId(1), Call::AcceptLoss(NodeId(4))).is_err());
}

#[test]
fn two_old_disks_that_take_a_running_host_for_lost_still_ask_it() {
    let mut cell = Cell::new(3);
    let (id, [a, b, c]) = cell.play();
    cell.stop(a);
    cell.run_ms(1000);
    cell.call(b, Call::AcceptLoss(a)).unwrap();
    cell.run_ms(100);
    let old = [b, c].map(|host| (host, cell.disks[&host].clone()));
    cell.start(a);
    cell.run_ms(3000);
    assert_turns_flow(&mut cell);

    // The two reach each other a moment before they reach the third.
    cell.disks.extend(old);
    cell.cut_off.insert(a);
    [b, c].into_iter().for_each(|host| cell.start(host));
    cell.run_ms(200);
    cell.cut_off.clear();
    cell.run_ms(3000);
    // They have asked it, and so know that they are old. It has every turn, but cannot prove that.
    let delivered = cell.turns.len() as u32;
    assert!(seal(&mut cell, &[b], id) + 1 >= delivered);
}

#[test]
fn a_host_that_missed_the_withdrawal_of_a_loss_does_not_act_on_that_loss() {
    let mut cell = Cell::new(3);
    let (_, [a, b, c]) = cell.play();
    cell.stop(c);
    cell.run_ms(1000);
    cell.call(a, Call::AcceptLoss(c)).unwrap();
    cell.run_ms(1000);
    cell.stop(b);
    cell.restart(c);
    cell.run_ms(5000);

    // If `a` and `c` have saved turns, they are now on the disk of `c` alone.
    cell.stop(c);
    cell.disks.insert(a, Disk::default());
    cell.start(a);
    cell.restart(b);
    let before = cell.turns.len();
    cell.run_ms(5000);
    assert_eq!(cell.turns.len(), before);
    cell.restart(c);
    cell.run_ms(5000);
    assert_turns_flow(&mut cell);
}

/// The order as the API gives it, with the version that it has just read.
fn as_of_now(cell: &mut Cell, host: NodeId, order: Call) -> Call {
    let known = cell.overview(NodeId(1)).versions.into_iter().find(|known| known.0 == host);
    Call::AsOf(known.map_or(0, |known| known.1), Box::new(order))
}

#[test]
fn a_late_copy_of_an_order_does_not_undo_a_later_one() {
    let (first, second, host) = (NodeId(1), NodeId(2), NodeId(4));
    for order in [Call::GiveUp { host, given_up: true }, Call::AcceptLoss(host)] {
        for has_arrived_before in [true, false] {
            cov_mark::check!(late_order_refused);
            let mut cell = Cell::new(4);
            cell.stop(host);
            cell.run_ms(1000);
            let order = as_of_now(&mut cell, host, order.clone());
            if has_arrived_before {
                assert_eq!(cell.call(first, order.clone()), Ok(Reply::Done));
            }
            let undo = as_of_now(&mut cell, host, Call::GiveUp { host, given_up: false });
            assert_eq!(cell.call(first, undo).is_ok(), has_arrived_before);
            cell.run_ms(10);
            assert!(matches!(cell.call(second, order), Err(Refusal::Invalid(_))));
            assert_eq!(cell.overview(second).hosts[3].health, Health::Silent);
        }
    }
}

/// The known issue `undo-outranks-a-later-loss`. Both orders get the same version, and a tie never accepts a loss.
#[test]
#[should_panic(expected = "the earlier order has undone the later")]
fn a_loss_that_a_lone_host_accepts_outranks_an_earlier_undo_that_it_has_missed() {
    let stays_given_up = |has_missed_it: bool| {
        let (mut cell, others, lone, host) =
            (Cell::new(4), [1, 2].map(NodeId), NodeId(3), NodeId(4));
        cell.stop(host);
        if has_missed_it {
            cell.stop(lone);
        }
        let undo = as_of_now(&mut cell, host, Call::GiveUp { host, given_up: false });
        assert!(matches!(cell.call(others[0], undo), Err(Refusal::NoEffect(_))));
        cell.run_ms(1000);
        others.into_iter().for_each(|it| cell.stop(it));
        cell.restart(lone);
        cell.run_ms(3000);
        cell.call(lone, Call::AcceptLoss(host)).unwrap();
        others.into_iter().for_each(|it| cell.restart(it));
        cell.run_ms(3000);
        cell.call(lone, Call::GiveUp { host, given_up: false }).is_ok()
    };
    assert!(stays_given_up(false));
    assert!(stays_given_up(true), "the earlier order has undone the later");
}
