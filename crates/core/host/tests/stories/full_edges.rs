//! A player's edge dies, while the only other edge is too busy to take callers.

use crate::cell::{Cell, EDGE, create_call};
use crate::rejoining::join;
use ironfield_core_host::{Call, EdgeId, Input, Reply};
use ironfield_protocol::api::Presence;
use ironfield_protocol::beat::Beats;
use ironfield_protocol::format::{Format, Needs};
use ironfield_protocol::upstream::{FeedId, ToHost};
use ironfield_protocol::{MatchId, MatchSpec, NodeId, Seat};

const LEADER: NodeId = NodeId(1);
const FULL_EDGE: EdgeId = EdgeId(2);
const DROP_AFTER_S: u32 = 5;

/// Lets time pass, in which the full edge says that it is full. Returns whether seat 1 was dropped meanwhile.
fn is_dropped_within(cell: &mut Cell, id: MatchId, seconds: u32) -> bool {
    seconds_until_dropped(cell, id, 100, seconds).is_some()
}

/// The same, with that edge this `busy`. Returns when seat 1 was dropped, if that was within `seconds`.
fn seconds_until_dropped(cell: &mut Cell, id: MatchId, busy: u8, seconds: u32) -> Option<u32> {
    let (needs, beats) = (Needs::met_by(Format::NEWEST).unwrap(), Beats { lateness: 0, busy });
    let began = cell.now;
    while (cell.now - began).as_secs() < seconds.into() {
        for host in (1..=3).map(NodeId) {
            cell.tell_from(FULL_EDGE, host, &ToHost::Heartbeat);
            cell.tell_from(FULL_EDGE, host, &ToHost::Ping);
            cell.tell_from(FULL_EDGE, host, &ToHost::Beats { needs, beats, player_turns: 0 });
        }
        cell.run_ms(24);
        let is_dropped = cell.raft_leaders(id).into_iter().any(|leader| {
            matches!(cell.call(leader, Call::Inspect(id)),
                Ok(Reply::Status(it)) if it.room.seats[1].presence == Presence::Dropped)
        });
        if is_dropped {
            return Some((cell.now - began).as_secs() as u32);
        }
    }
    None
}

/// A duel whose seat 0 plays at the full edge, and seat 1 at the other.
fn duel() -> (Cell, MatchId) {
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
    (cell, id)
}

fn lose_the_edge(cell: &mut Cell) {
    (1..=3).for_each(|host| cell.give(NodeId(host), Input::EdgeClosed(EDGE)));
}

fn is_dropped_if_let_in_after(seconds: u32) -> bool {
    let (mut cell, id) = duel();
    lose_the_edge(&mut cell);
    is_dropped_within(&mut cell, id, seconds) || {
        join(&mut cell, FULL_EDGE, 1002, id, Seat(1));
        is_dropped_within(&mut cell, id, 10)
    }
}

#[test]
fn a_player_whose_edge_dies_is_not_dropped_while_every_other_edge_is_full() {
    assert!(!is_dropped_if_let_in_after(2));
    let is_dropped = is_dropped_if_let_in_after(2 * DROP_AFTER_S);
    assert!(!is_dropped, "a player whom no edge let in is dropped");
}

#[test]
fn an_absence_counts_on_once_the_edges_have_room_again() {
    let (mut cell, id) = duel();
    lose_the_edge(&mut cell);
    assert!(!is_dropped_within(&mut cell, id, 60));
    let seconds = seconds_until_dropped(&mut cell, id, 50, 20);
    assert!(matches!(seconds, Some(6..=7)), "{seconds:?}");
}

/// Seat 1 moves to the full edge, and hangs up after this long. Returns how much later it is dropped.
fn seconds_until_dropped_if_it_hangs_up_after(seconds: u32) -> Option<u32> {
    let (mut cell, id) = duel();
    join(&mut cell, FULL_EDGE, 1002, id, Seat(1));
    assert!(!is_dropped_within(&mut cell, id, seconds));
    let hang_up = ToHost::Detach { feed: FeedId(1002), seat: Seat(1), conn: 1002, silent_ms: 0 };
    cell.tell_from(FULL_EDGE, LEADER, &hang_up);
    seconds_until_dropped(&mut cell, id, 100, 20)
}

#[test]
fn a_flood_does_not_put_off_the_drop_of_a_player_who_quits() {
    let seconds = seconds_until_dropped_if_it_hangs_up_after(21);
    assert!(matches!(seconds, Some(4..=5)), "{seconds:?}");
}

#[test]
fn a_player_who_gives_up_waiting_for_a_full_edges_welcome_is_no_quitter() {
    assert_eq!(seconds_until_dropped_if_it_hangs_up_after(4), None);
}

#[test]
fn full_edges_excuse_two_minutes_at_most_however_often_the_leader_changes() {
    let (mut cell, id) = duel();
    lose_the_edge(&mut cell);
    for round in 0..4 {
        assert!(!is_dropped_within(&mut cell, id, 25), "round {round}");
        let leader = cell.raft_leaders(id)[0];
        cell.call(leader, Call::Drain(true)).unwrap();
        assert!(!is_dropped_within(&mut cell, id, 2));
        cell.call(leader, Call::Drain(false)).unwrap();
        assert_ne!(cell.raft_leaders(id), [leader]);
    }
    let seconds = seconds_until_dropped(&mut cell, id, 100, 60);
    assert!(matches!(seconds, Some(11..=14)), "{seconds:?}");
}
