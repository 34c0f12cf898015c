//! An operator's decisions outlast restarts, and a cell outlasts its directory.
//!
//! These hosts keep no restart marker, so every start here is like one after a power cut.

use crate::cell::{Cell, Disk};
use ironfield_core_host::{Call, Health, Overview, Reply};
use ironfield_protocol::{Digest, NodeId};

fn overview(cell: &mut Cell, host: NodeId) -> Overview {
    let Ok(Reply::Overview(overview)) = cell.call(host, Call::Overview) else { panic!() };
    overview
}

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
            assert_eq!(overview(&mut cell, viewer).hosts[3].health, health);
        }
    }
}

#[test]
fn a_sole_survivor_delivers_nothing_until_it_has_a_second_host() {
    let mut cell = Cell::new(3);
    let (_, [a, b, c]) = cell.play();
    cell.stop(b);
    cell.stop(c);
    cell.run_ms(1000);
    [b, c].into_iter().for_each(|host| drop(cell.call(a, Call::AcceptLoss(host)).unwrap()));
    let before = cell.turns.len();
    cell.run_ms(5000);
    assert_eq!(cell.turns.len(), before);

    cell.disks.insert(NodeId(4), Disk::default());
    cell.start(NodeId(4));
    cell.start(a);
    assert_turns_flow(&mut cell);
}

#[test]
fn a_key_group_is_founded_again_only_when_no_host_can_still_have_it() {
    cov_mark::check!(key_group_was_lost);
    let mut cell = Cell::new(5);
    let old = overview(&mut cell, NodeId(1)).groups.remove(0);
    let [a, b, c] = old.replicas[..] else { panic!("{old:?}") };
    cell.stop(a);
    for host in [b, c] {
        cell.disks.insert(host, Disk::default());
        cell.start(host);
    }
    cell.run_ms(20_000);
    let hosts: Vec<_> = (1..=5).map(NodeId).filter(|&host| host != a).collect();
    assert!(hosts.iter().all(|&host| overview(&mut cell, host).groups.is_empty()));

    cell.call(b, Call::AcceptLoss(a)).unwrap();
    cell.run_ms(8000);
    assert!(hosts.iter().all(|&host| overview(&mut cell, host).ready));
    let Ok(Reply::Id(candidate)) = cell.call(hosts[0], Call::Allocate) else { panic!() };
    let claim = Call::Claim { key: Digest::of(b"key"), request: Digest::of(b""), candidate };
    assert_eq!(cell.call(hosts[0], claim), Ok(Reply::Id(candidate)));

    // The host that was taken for lost drops the old directory, and does not revive it.
    cell.start(a);
    cell.run_ms(3000);
    assert!(overview(&mut cell, a).groups.iter().all(|group| group.id != old.id));
}
