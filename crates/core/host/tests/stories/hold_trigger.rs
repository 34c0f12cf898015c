//! When a group must hold, and when it must not.

use crate::cell::{Cell, Disk};
use ironfield_core_host::Overview;
use ironfield_protocol::{MatchId, NodeId};

/// Whether any active replica knows of a hold.
fn has_held(cell: &Cell, id: MatchId) -> bool {
    cell.disks.keys().any(|&host| cell.hold_from(host, id) > Some(0))
}

fn assert_plays_without_a_hold(cell: &mut Cell, id: MatchId) {
    let before = cell.turns.len();
    cell.run_ms(3000);
    assert!(cell.turns.len() > before + 10 && !has_held(cell, id));
}

fn wait_until_ready(cell: &mut Cell, host: NodeId) {
    let is_ready = |overview: Overview| overview.ready && !overview.is_in_doubt;
    assert!((0..20_000).any(|_| is_ready(cell.overview(host))), "host {host} is not ready");
}

#[test]
fn a_rolling_reboot_causes_no_hold() {
    for hosts in [3, 5] {
        let mut cell = Cell::new(hosts);
        let (id, _) = cell.play();
        for host in (1..=hosts).chain((1..=hosts).rev()).map(NodeId) {
            cell.start(host);
            wait_until_ready(&mut cell, host);
        }
        assert_plays_without_a_hold(&mut cell, id);
    }
}

#[test]
fn a_restart_of_every_process_causes_no_hold() {
    let mut cell = Cell::new(3);
    let (id, hosts) = cell.play();
    hosts.into_iter().for_each(|host| cell.restart(host));
    assert_plays_without_a_hold(&mut cell, id);
}

#[test]
fn replacing_every_replica_in_turn_causes_no_hold() {
    let mut cell = Cell::new(6);
    let (id, hosts) = cell.play();
    for host in hosts {
        cell.stop(host);
        cell.run_ms(40_000);
    }
    assert_plays_without_a_hold(&mut cell, id);
    hosts.into_iter().for_each(|host| cell.start(host));
    assert_plays_without_a_hold(&mut cell, id);
}

#[test]
fn a_wiped_disk_causes_no_hold() {
    let mut cell = Cell::new(3);
    let (id, hosts) = cell.play();
    for host in hosts {
        cell.disks.insert(host, Disk::default());
        cell.start(host);
        wait_until_ready(&mut cell, host);
    }
    assert_plays_without_a_hold(&mut cell, id);
}

#[test]
fn the_outage_of_a_zone_causes_no_hold() {
    for (zone, lasts_ms) in (0..3).flat_map(|zone| [(zone, 100), (zone, 5000), (zone, 40_000)]) {
        let (mut cell, hosts) = (Cell::default(), (1..=6).map(NodeId));
        cell.zones.extend(hosts.clone().map(|host| (host, (host.0 % 3).to_string())));
        cell.disks.extend(hosts.clone().map(|host| (host, Disk::default())));
        hosts.clone().for_each(|host| cell.start(host));
        cell.run_ms(1000);
        let (id, _) = cell.play();
        let in_zone = hosts.filter(|host| host.0 % 3 == zone);
        in_zone.clone().for_each(|host| cell.stop(host));
        cell.run_ms(lasts_ms);
        in_zone.for_each(|host| cell.start(host));
        assert_plays_without_a_hold(&mut cell, id);
    }
}

#[test]
fn a_power_cut_calls_for_a_hold_that_no_restart_forgets() {
    let mut cell = Cell::new(3);
    let (id, hosts) = cell.play();
    hosts.into_iter().for_each(|host| cell.start(host));
    cell.run_ms(10_000);
    let due = hosts.map(|host| cell.hold_from(host, id));
    assert!(due.iter().all(|&term| term > Some(0)));
    hosts.into_iter().for_each(|host| cell.restart(host));
    cell.run_ms(2000);
    assert!(hosts.iter().zip(due).all(|(&host, due)| cell.hold_from(host, id) >= due));
}

/// The leader has run all along, so it makes no survey of its own.
#[test]
fn a_leader_whose_followers_have_both_rebooted_is_deposed_and_its_successor_knows_of_the_hold() {
    let mut cell = Cell::new(3);
    let (id, [leader, b, c]) = cell.play();
    let before = cell.overview(leader);
    let term = before.groups.iter().find(|view| view.id == id.group()).unwrap().term;
    [b, c].into_iter().for_each(|host| cell.start(host));
    cell.run_ms(5000);
    let [successor] = cell.raft_leaders(id)[..] else { panic!("no single leader") };
    assert!(cell.hold_from(successor, id) > Some(term));
}
