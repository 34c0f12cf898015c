//! Replicas that save changes of members long before they apply them.

use crate::cell::Cell;
use ironfield_core_host::{Call, Reply};
use ironfield_protocol::{MatchId, NodeId};

fn replicas(cell: &mut Cell, host: NodeId, id: MatchId) -> Vec<NodeId> {
    let Ok(Reply::Status(status)) = cell.call(host, Call::Inspect(id)) else { panic!() };
    status.replicas
}

/// `slow` saves its log but cannot write segments, so it applies nothing while `gone` is replaced.
/// Then it and `gone` are on one side of a partition, and the other two voters on the other.
fn split_beside_a_replica_that_does_not_apply() -> (Cell, MatchId, [NodeId; 4]) {
    let mut cell = Cell::new(4);
    let (id, hosts @ [leader, slow, gone]) = cell.play();
    let spare = (1..=4).map(NodeId).find(|host| !hosts.contains(host)).unwrap();
    cell.slow_segments.insert(slow);
    cell.run_ms(20_000);
    cell.cut_off.insert(gone);
    cell.run_ms(35_000);
    assert_eq!(replicas(&mut cell, leader, id), [leader, slow, spare]);

    cell.cut_off.clear();
    cell.cut_links = vec![[slow, leader], [slow, spare], [gone, leader], [gone, spare]];
    cell.run_ms(5000);
    (cell, id, [leader, slow, gone, spare])
}

#[test]
fn a_replica_that_is_slow_to_apply_is_not_elected_by_a_replaced_one() {
    let (cell, id, [leader, ..]) = split_beside_a_replica_that_does_not_apply();
    assert_eq!(cell.raft_leaders(id), [leader]);
}

/// The true leader saves and sends the match's end. Then all four hosts start again.
#[test]
fn a_replica_that_is_slow_to_apply_splits_nothing_after_a_power_cut() {
    let (mut cell, id, [leader, ..]) = split_beside_a_replica_that_does_not_apply();
    cell.call(leader, Call::End(id)).unwrap();
    cell.run_ms(3000);
    cell.cut_links.clear();
    cell.write_segments();
    (1..=4).for_each(|host| cell.start(NodeId(host)));
    cell.run_ms(20_000);
}

#[test]
fn a_leader_that_is_slow_to_apply_changes_one_member_at_a_time() {
    let mut cell = Cell::new(6);
    let (id, [leader, _, gone]) = cell.play();
    cell.slow_segments.insert(leader);
    cell.run_ms(20_000);
    cell.stop(gone);
    cell.call(leader, Call::GiveUp { host: gone, given_up: true }).unwrap();
    cell.run_ms(5000);
    let members = cell.possible_members(leader, id);
    assert!(members.len() <= 4, "{members:?}");
}
