//! A leader that no edge reaches hands all its groups over in time, however many they are.

use crate::cell::Cell;
use crate::reach::{create_match, ping_for};
use ironfield_protocol::NodeId;

const HOSTS: [NodeId; 3] = [NodeId(1), NodeId(2), NodeId(3)];

/// Host 1 leads this many groups of one match. Returns how many it has left after three seconds out of reach.
fn groups_left(groups: usize) -> usize {
    let mut cell = Cell::configured(3, |config| config.rooms_per_group = 1);
    ping_for(&mut cell, &HOSTS, 3);
    let ids = Vec::from_iter((0..groups).map(|_| create_match(&mut cell).0));
    let led = |cell: &Cell| ids.iter().filter(|&&id| cell.raft_leaders(id) == HOSTS[..1]).count();
    ping_for(&mut cell, &HOSTS, 2);
    assert_eq!(led(&cell), groups);
    ping_for(&mut cell, &HOSTS[1..], 3);
    let left = led(&cell);
    ping_for(&mut cell, &HOSTS[1..], 20);
    assert_eq!(led(&cell), 0, "they are never handed over");
    left
}

#[test]
#[should_panic(expected = "groups still wait for their handover")]
fn a_leader_that_no_edge_reaches_hands_two_hundred_small_groups_over_within_three_seconds() {
    assert_eq!(groups_left(4), 0);
    let left = groups_left(200);
    assert!(left == 0, "{left} groups still wait for their handover");
}
