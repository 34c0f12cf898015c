//! What a session tells the servers of its stalls and its lag, and the pings that it gets in return.

use crate::rig::*;
use ironfield_client::{Config, SeatStats, Session};
use ironfield_protocol::client::{Aside, CloseReason, SUPERSEDED, SeatPing, ServerMessage, Stall};
use ironfield_protocol::turn::Event;
use ironfield_protocol::{Pass, Seat, SeatSet};
use std::time::Duration;

#[test]
fn a_stall_is_reported_with_the_next_message_and_a_pause_is_none() {
    let mut rig = Rig::playing(11);
    rig.turn(0, &[], &[Event::Paused]);
    for _ in 0..30 {
        rig.wait(100);
        rig.say(0, ServerMessage::Alive);
    }
    rig.turn(0, &[], &[Event::Resumed]);
    rig.wait(150);
    rig.live(0, 1);
    rig.wait(160);
    rig.live(0, 2);
    assert_eq!(rig.conns[0].asides()[1..], []);
    rig.send(b"move");
    assert_eq!(
        rig.conns[0].asides()[1..],
        [Aside::Stall(Stall { turn: 14, wait_ms: 260, ago_ms: 100 })]
    );
}

#[test]
fn the_wait_of_a_lost_connection_is_reported_on_the_next() {
    let mut rig = Rig::playing(11);
    rig.hang_up(0);
    rig.wait(200);
    let missed = rig.close(&[], &[]);
    let conn = rig.newest();
    rig.welcome(conn);
    rig.deliver(conn, missed);
    rig.send(b"move");
    assert_eq!(
        rig.conns[conn].asides().last(),
        Some(&Aside::Stall(Stall { turn: 11, wait_ms: 200, ago_ms: 0 }))
    );
}

#[test]
fn a_game_that_has_caught_up_before_its_next_message_still_tells_how_far_behind_it_was() {
    let mut rig = Rig::playing(9);
    rig.playing = false;
    rig.live(0, 30);
    rig.playing = true;
    rig.live(0, 40);
    let told = rig.conns[0].asides();
    assert!(told.iter().any(|it| matches!(it, Aside::Lag(30..))), "{told:?}");
}

#[test]
fn a_game_tells_when_it_is_behind_and_reads_every_seats_ping_and_lag() {
    let mut rig = Rig::playing(9);
    rig.playing = false;
    rig.live(0, 30);
    rig.send(b"move");
    assert_eq!(rig.conns[0].asides().last(), Some(&Aside::Lag(30)));
    rig.playing = true;
    rig.live(0, 40);
    assert_eq!(rig.conns[0].asides().last(), Some(&Aside::Lag(0)));

    let pings =
        [(300, 30), (0, 0)].map(|(round_trip_ms, lag_turns)| SeatPing { round_trip_ms, lag_turns });
    rig.say(0, ServerMessage::Pings(pings.into()));
    let slow = SeatStats { ping: Some(Duration::from_millis(300)), lag: Duration::from_secs(3) };
    assert_eq!(
        [0, 1, 99].map(|seat| rig.session.seat_stats(Seat(seat))),
        [slow, SeatStats::default(), SeatStats::default()]
    );
}

#[test]
fn the_time_in_which_the_seat_was_anothers_is_no_stall() {
    for is_assigned_anew in [false, true] {
        let mut rig = Rig::new(Some(SEAT));
        let pass = |occupancy| Pass {
            ticket: format!("ticket-{occupancy}"),
            occupancy: Some(occupancy),
            ..pass(Some(SEAT))
        };
        rig.session = Session::new(
            rig.now,
            pass(0),
            Config { standby: false, jitter_buffer: false, ..Config::default() },
        );
        rig.conns.clear();
        rig.settle();
        rig.welcome(0);
        rig.turn(0, &[], &[Event::Started { present: SeatSet::all(2) }]);
        rig.live(0, 3);
        if is_assigned_anew {
            rig.turn(0, &[], &[Event::Dropped { seat: SEAT }]);
        } else {
            rig.say(0, ServerMessage::Bye { why: CloseReason::Displaced, detail: SUPERSEDED });
            assert!(rig.session.is_over());
        }
        rig.now += Duration::from_secs(20);
        rig.session.renew(rig.now, pass(is_assigned_anew.into())).unwrap();
        rig.settle();
        let conn = rig.newest();
        rig.welcome(conn);
        if is_assigned_anew {
            let assigned = Event::Assigned { seat: SEAT, data: vec![] };
            rig.turn(conn, &[], &[Event::Left { seat: SEAT }, assigned]);
        }
        rig.live(conn, 3);
        rig.wait(160);
        rig.live(conn, 2);
        rig.send(b"move");
        let wait = |aside| if let Aside::Stall(it) = aside { Some(it.wait_ms) } else { None };
        assert_eq!(Vec::from_iter(rig.conns[conn].asides().into_iter().filter_map(wait)), [260]);
    }
}
