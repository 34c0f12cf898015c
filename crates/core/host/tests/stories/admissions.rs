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
    let member = |id| Member { id: NodeId(id), machine: id.to_string(), zone: String::new() };
    (1..=3).for_each(|host| cell.give(NodeId(host), Input::Roster((1..=5).map(member).collect())));
    cell.run_ms(1000);
    cell
}

fn create(cell: &mut Cell, host: u32) -> Option<MatchId> {
    let Ok(Reply::Id(id)) = cell.call(NodeId(host), Call::Allocate) else { return None };
    cell.call(NodeId(host), create_call(id, Default::default())).ok().map(|_| id)
}

#[test]
fn no_match_is_denied_after_the_only_host_that_saw_the_cell_grow_is_wiped() {
    for home in [3, 4] {
        let mut cell = grow_without(&[1, 2]);
        let Some(id) = create(&mut cell, home) else { continue };
        for host in [3, 4, 5].map(NodeId) {
            cell.stop(host);
            cell.disks.remove(&host);
        }
        cell.disks.insert(NodeId(3), Disk::default());
        (1..=3).for_each(|host| cell.start(NodeId(host)));
        cell.run_ms(15_000);
        assert_ne!(cell.call(NodeId(1), Call::Inspect(id)), Err(Refusal::NoSuchMatch));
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
