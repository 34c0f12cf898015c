//! A player's edge dies, while the only other edge is too busy to take callers.

use crate::cell::{Cell, EDGE, create_call};
use crate::rejoining::join;
use ironfield_core_host::{Call, EdgeId, Input, Reply};
use ironfield_protocol::api::Presence;
use ironfield_protocol::beat::Beats;
use ironfield_protocol::format::{Format, Needs};
use ironfield_protocol::upstream::ToHost;
use ironfield_protocol::{MatchId, MatchSpec, NodeId, Seat};

const LEADER: NodeId = NodeId(1);
const FULL_EDGE: EdgeId = EdgeId(2);
const DROP_AFTER_S: u32 = 5;

/// Lets time pass, in which the full edge says that it is full. Returns whether seat 1 was dropped meanwhile.
fn is_dropped_within(cell: &mut Cell, id: MatchId, seconds: u32) -> bool {
    let (needs, beats) = (Needs::met_by(Format::NEWEST).unwrap(), Beats { lateness: 0, busy: 100 });
    (0..seconds * 40).any(|_| {
        cell.tell_from(FULL_EDGE, LEADER, &ToHost::Heartbeat);
        for host in (1..=3).map(NodeId) {
            cell.tell_from(FULL_EDGE, host, &ToHost::Ping);
            cell.tell_from(FULL_EDGE, host, &ToHost::Beats { needs, beats, player_turns: 0 });
        }
        cell.run_ms(24);
        let Ok(Reply::Status(status)) = cell.call(LEADER, Call::Inspect(id)) else { panic!() };
        status.room.seats[1].presence == Presence::Dropped
    })
}

fn is_dropped_if_let_in_after(seconds: u32) -> bool {
    let mut cell = Cell::new(3);
    for host in (1..=3).map(NodeId) {
        let (edge, node, format) = (FULL_EDGE, NodeId(98), Format::NEWEST);
        cell.give(host, Input::EdgeOpened { edge, node, format, foreign: false });
    }
    let Ok(Reply::Id(id)) = cell.call(LEADER, Call::Allocate) else { panic!("no id") };
    let spec = MatchSpec { seats: 2, drop_after_s: DROP_AFTER_S, ..Default::default() };
    cell.call(LEADER, create_call(id, spec)).unwrap();
    join(&mut cell, FULL_EDGE, 1000, id, Seat(0));
    join(&mut cell, EDGE, 1001, id, Seat(1));
    assert!(!is_dropped_within(&mut cell, id, 10));

    (1..=3).for_each(|host| cell.give(NodeId(host), Input::EdgeClosed(EDGE)));
    is_dropped_within(&mut cell, id, seconds) || {
        join(&mut cell, FULL_EDGE, 1002, id, Seat(1));
        is_dropped_within(&mut cell, id, 10)
    }
}

#[test]
#[should_panic(expected = "a player whom no edge let in is dropped")]
fn a_player_whose_edge_dies_is_not_dropped_while_every_other_edge_is_full() {
    assert!(!is_dropped_if_let_in_after(2));
    let is_dropped = is_dropped_if_let_in_after(2 * DROP_AFTER_S);
    assert!(!is_dropped, "a player whom no edge let in is dropped");
}
