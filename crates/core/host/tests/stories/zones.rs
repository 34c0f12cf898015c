//! One zone's disks cannot take a group with them unnoticed, and those of two zones can.

use crate::cell::{Cell, Disk, create_call};
use ironfield_core_host::{Call, Reply};
use ironfield_protocol::NodeId;
use std::collections::BTreeSet;

/// Host `n` is in zone `n % 3`.
fn three_zones(hosts: u32) -> Cell {
    let mut cell = Cell::default();
    cell.configure = Some(|config| config.rooms_per_group = 1);
    cell.zones = (1..=hosts).map(|id| (NodeId(id), (id % 3).to_string())).collect();
    cell.disks = (1..=hosts).map(|id| (NodeId(id), Disk::default())).collect();
    (1..=hosts).for_each(|id| cell.start(NodeId(id)));
    cell.run_ms(8000);
    cell
}

fn is_untraced_after_wiping(mut cell: Cell, wiped: [u32; 2]) -> bool {
    wiped.into_iter().for_each(|id| _ = cell.disks.insert(NodeId(id), Disk::default()));
    wiped.into_iter().for_each(|id| cell.start(NodeId(id)));
    cell.run_ms(8000);
    for host in cell.disks.keys().copied().collect::<Vec<_>>() {
        for view in cell.overview(host).groups {
            _ = cell.call(host, Call::AcceptDamage(view.id));
        }
    }
    cell.run_ms(20_000);
    assert!(wiped.iter().all(|&id| !cell.overview(NodeId(id)).is_in_doubt));
    cell.overview(NodeId(3)).untraced != 0
}

#[test]
fn only_disks_of_different_zones_can_lose_a_group_without_a_trace() {
    assert!(!is_untraced_after_wiping(three_zones(6), [1, 4]));
    assert!(is_untraced_after_wiping(three_zones(6), [1, 5]));
}

#[test]
fn a_blank_disk_counts_in_the_zone_in_which_it_was_lost() {
    let mut cell = three_zones(6);
    cell.zones.insert(NodeId(5), cell.zones[&NodeId(1)].clone());
    assert!(is_untraced_after_wiping(cell, [1, 5]));
}

#[test]
fn one_zone_can_lose_a_group_once_another_is_given_up() {
    let mut cell = three_zones(6);
    for host in [2, 5].map(NodeId) {
        cell.call(NodeId(3), Call::GiveUp { host, given_up: true }).unwrap();
    }
    cell.run_ms(8000);
    assert!(is_untraced_after_wiping(cell, [1, 4]));
}

#[test]
fn a_zone_that_is_cut_off_founds_no_group() {
    let mut cell = three_zones(9);
    let (inside, outside): (Vec<_>, Vec<_>) = (1..=9).map(NodeId).partition(|it| it.0 % 3 == 1);
    cell.cut_links = inside.iter().flat_map(|&a| outside.iter().map(move |&b| [a, b])).collect();
    for wait_ms in [0, 1000, 40_000] {
        cell.run_ms(wait_ms);
        assert!(cell.call(inside[0], Call::Allocate).is_err());
        let Ok(Reply::Id(id)) = cell.call(outside[0], Call::Allocate) else { panic!("no id") };
        cell.call(outside[0], create_call(id, Default::default())).unwrap();
    }
}

#[test]
fn no_group_moves_wholly_into_one_zone() {
    let mut cell = three_zones(9);
    let (id, [leader, ..]) = cell.play();
    for zone in (0..3).filter(|&it| it != leader.0 % 3) {
        (1..=9).filter(|it| it % 3 == zone).for_each(|it| cell.stop(NodeId(it)));
        cell.run_ms(45_000);
    }
    let members = cell.possible_members(leader, id);
    assert!(BTreeSet::from_iter(members.iter().map(|it| it.0 % 3)).len() > 1, "{members:?}");
}
