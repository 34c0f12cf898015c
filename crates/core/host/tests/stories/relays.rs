//! What a follower gives an edge that does not hear the leader.

use crate::cell::{Cell, create_call};
use crate::ms;
use ironfield_core_host::{Call, Reply};
use ironfield_protocol::format::{Format, Needs};
use ironfield_protocol::upstream::RELAY_LEASE;
use ironfield_protocol::{MatchId, MatchSpec, NodeId, Time};

fn bytes(turns: &[(Time, Vec<u8>)]) -> Vec<&[u8]> {
    turns.iter().map(|(_, bytes)| &bytes[..]).collect()
}

#[test]
fn a_follower_relays_the_leaders_bytes_once_each_until_the_lease_ends() {
    let mut cell = Cell::new(3);
    let (room, [_, follower, _]) = cell.play();
    let (from, asked_at) = (cell.turns.len() - 3, cell.now);
    cell.ask_for_relay(follower, room, from);
    cell.run_ms(1000);
    cell.ask_for_relay(follower, room, from);
    let lease_end = cell.now + RELAY_LEASE;
    cell.run_ms(4000);

    let originals = &cell.turns[from..from + cell.relayed.len()];
    assert_eq!(bytes(&cell.relayed), bytes(originals));
    for ((relayed_at, _), &(saved_at, _)) in cell.relayed.iter().zip(originals) {
        assert!(*relayed_at - saved_at.max(asked_at) <= ms(120));
    }
    let (last_at, _) = cell.relayed.last().unwrap();
    assert!((lease_end - ms(110)..lease_end).contains(last_at));
}

#[test]
fn a_follower_keeps_back_a_turn_that_it_does_not_know_to_be_saved() {
    let mut cell = Cell::new(3);
    let (room, [leader, follower, other]) = cell.play();
    cell.cut_off.extend([leader, other]);
    cell.run_ms(5);
    // The newest turn is in its log, but no append has come since to say that it is saved.
    let saved = cell.turns.len();
    cell.ask_for_relay(follower, room, 0);
    cell.run_ms(1000);
    assert_eq!(bytes(&cell.relayed), bytes(&cell.turns[..saved - 1]));
}

#[test]
fn a_follower_relays_nothing_to_a_feed_of_another_era() {
    let mut cell = Cell::new(3);
    let (room, [_, follower, _]) = cell.play();
    cell.ask_for_relay_since(follower, room, 0, 1);
    cell.run_ms(500);
    assert_eq!(cell.relayed.len(), 0);
}

#[test]
fn a_recovering_replica_relays_nothing() {
    let mut cell = Cell::new(3);
    let (room, [_, follower, _]) = cell.play();
    cell.cut_off.insert(follower);
    cell.start(follower);
    for _ in 0..10 {
        cell.ask_for_relay(follower, room, cell.turns.len().min(5));
        cell.run_ms(100);
    }
    assert_eq!(cell.relayed, []);

    cell.cut_off.clear();
    cell.run_ms(3000);
    cell.ask_for_relay(follower, room, cell.turns.len() - 3);
    cell.run_ms(100);
    assert_ne!(cell.relayed, [], "once it has recovered");
}

#[test]
fn a_follower_that_is_behind_relays_only_what_was_asked_for() {
    let mut cell = Cell::new(3);
    let (room, [_, _, follower]) = cell.play();
    cell.cut_off.insert(follower);
    cell.run_ms(1000);
    cell.cut_off.clear();
    let from = cell.turns.len();
    cell.ask_for_relay(follower, room, from);
    cell.run_ms(1000);
    assert_eq!(cell.relayed[0].1, cell.turns[from].1);
}

#[test]
fn turns_that_have_left_memory_are_not_relayed() {
    let mut cell = Cell::new(3);
    let (room, [_, follower, _]) = cell.play();
    cell.run_ms(10_000);
    cell.ask_for_relay(follower, room, 0);
    cell.run_ms(1000);
    assert_eq!(cell.relayed, []);
}

#[test]
fn a_lease_does_not_pass_to_the_next_room_in_its_slot() {
    let mut cell = Cell::new(3);
    let (room, [leader, follower, _]) = cell.play();
    cell.call(leader, Call::End(room)).unwrap();
    while cell.call(leader, Call::Inspect(room)).is_ok() {
        cell.ask_for_relay(follower, room, 0);
        cell.ask_for_relay(follower, room, cell.turns.len());
        cell.run_ms(100);
    }
    cell.relayed.clear();
    start_fast_match(&mut cell, leader, room);
    cell.run_ms(2000);
    assert_eq!(cell.relayed, []);
}

/// Starts a match with a high turn rate, which soon has as many turns as the ended match `after`.
fn start_fast_match(cell: &mut Cell, leader: NodeId, after: MatchId) {
    let Ok(Reply::Id(id)) = cell.call(leader, Call::Allocate) else { panic!("no id") };
    assert_eq!(id.group(), after.group());
    let spec = MatchSpec { turn_hz: 60, start_timeout_s: 0, ..MatchSpec::default() };
    cell.call(leader, create_call(id, spec)).unwrap();
}

/// A known issue. The leader notes when it sent each turn, and is never told what a follower relayed.
#[test]
#[should_panic(expected = "turns were relayed during the room's stall")]
fn a_timeline_shows_no_stall_of_a_room_whose_turns_a_follower_relayed() {
    let mut cell = Cell::new(3);
    let (room, [leader, follower, _]) = cell.play();
    cell.slow_segments.insert(leader);
    let has_stalled = (0..600).any(|_| {
        cell.ask_for_relay(follower, room, cell.turns.len() - 1);
        cell.run_ms(100);
        cell.longest_gap_since(cell.turns.len()) > ms(350)
    });
    assert!(has_stalled);
    cell.write_segments();
    cell.run_ms(1000);

    let call = Call::Timeline(Needs::met_by(Format::NEWEST).unwrap(), room);
    let Ok(Reply::Timeline(_, copy)) = cell.call(leader, call) else { panic!("no timeline") };
    let unix_ms = |time: Time| 1000 * cell.unix_s + (time - Time::ZERO).as_millis() as u64;
    for stall in &copy.timeline.stalls {
        let during = stall.from_ms + 1..stall.until_ms;
        let relayed = cell.relayed.iter().filter(|it| during.contains(&unix_ms(it.0))).count();
        assert!(relayed <= 1, "{relayed} turns were relayed during the room's stall");
    }
}
