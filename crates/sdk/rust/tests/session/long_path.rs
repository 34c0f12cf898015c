//! A path whose round trip is longer than the usual waits allow for.

use crate::rig::{Rig, SEAT};
use ironfield_client::Notice;
use ironfield_protocol::client::{ClientMessage, CloseReason, ServerMessage};

/// Takes an attempt that has just been dialled through the handshakes of TLS and WebSocket. Any edge
/// that is dialled meanwhile is as far.
fn connect(rig: &mut Rig, conn: usize, round_trip_ms: u64) {
    rig.wait(round_trip_ms);
    rig.session.connected(rig.now, rig.conns[conn].id);
    rig.wait(round_trip_ms);
    rig.session.answered(rig.now, rig.conns[conn].id);
    rig.wait(0);
    let raced = rig.conns.len();
    assert!(rig.conns[conn + 1..].iter().all(|it| !it.open), "another `Hello` may still go out");
    rig.wait(2 * round_trip_ms);
    assert!(rig.conns[conn].open && rig.conns.len() == raced, "at {round_trip_ms} ms");
    rig.welcome(conn);
}

#[test]
fn a_far_player_joins_at_its_first_attempt_sits_out_a_lost_packet_and_fails_over_in_one() {
    for round_trip_ms in [700, 1400, 2800] {
        let mut rig = Rig::new(Some(SEAT));
        connect(&mut rig, 0, round_trip_ms);
        rig.live(0, 5);
        rig.notices.clear();
        rig.wait(round_trip_ms + 200);
        rig.live(0, 5);
        assert!(!rig.notices.contains(&Notice::Interrupted), "at {round_trip_ms} ms");
        rig.hang_up(0);
        let next = rig.newest();
        connect(&mut rig, next, round_trip_ms);
        assert_eq!(rig.newest(), next);
    }
}

#[test]
fn a_far_player_gets_a_standby() {
    let mut rig = Rig::with(Some(SEAT), true);
    connect(&mut rig, 0, 1400);
    let standby = rig.conns.len();
    while rig.conns.len() == standby {
        rig.live(0, 1);
    }
    rig.live(0, 4 * 14);
    rig.say(standby, ServerMessage::Alive);
    assert!(rig.session.stats().has_standby);
}

#[test]
fn a_slow_handshake_on_a_short_path_does_not_slow_the_next_failover() {
    let mut rig = Rig::new(Some(SEAT));
    connect(&mut rig, 0, 1000);
    let token = |it| if let ClientMessage::Ping { token } = it { Some(token) } else { None };
    let token = rig.conns[0].messages().into_iter().find_map(token).expect("it measures again");
    rig.say(0, ServerMessage::Pong { token });
    rig.live(0, 5);
    let (died_ms, first) = (rig.now_ms(), rig.conns.len());
    rig.wait(500);
    // Nor does an edge that is slow to answer, and then turns the client away.
    rig.wait(600);
    rig.session.connected(rig.now, rig.conns[first].id);
    rig.bye(first, CloseReason::Overloaded);
    rig.wait(500);
    let dialed = Vec::from_iter(rig.conns[first..].iter().map(|it| it.dialed_ms - died_ms));
    assert_eq!(dialed, [450, 1100, 1500]);
}

#[test]
fn a_joining_spectator_soon_dials_other_edges_and_never_runs_out_of_edges_to_dial() {
    let mut rig = Rig::new(None);
    rig.wait(2000);
    assert_eq!(Vec::from_iter(rig.conns.iter().map(|it| it.dialed_ms)), [0, 250, 500, 1150, 1400]);
    rig.welcome(0);
    assert!(rig.conns[0].open && rig.conns[1..].iter().all(|it| !it.open));
}

#[test]
fn a_joining_player_waits_for_its_first_edge_and_so_does_a_spectator_that_has_reached_it() {
    let (mut player, mut spectator) = (Rig::new(Some(SEAT)), Rig::new(None));
    spectator.wait(20);
    spectator.session.connected(spectator.now, spectator.conns[0].id);
    for rig in [&mut player, &mut spectator] {
        rig.wait(1000);
        assert_eq!(Vec::from_iter(rig.conns.iter().map(|it| it.dialed_ms)), [0, 900]);
    }
}

/// The edge answers the handshake, and then says nothing.
#[test]
fn a_joiner_tries_another_edge_within_ten_seconds_of_a_slow_handshake() {
    let tries_another = |handshake_ms| {
        let mut rig = Rig::new(None);
        rig.wait(handshake_ms);
        assert!(rig.conns[0].open);
        rig.session.connected(rig.now, rig.conns[0].id);
        rig.session.answered(rig.now, rig.conns[0].id);
        let dialed = rig.conns.len();
        rig.wait(10_000 - handshake_ms);
        rig.conns.len() > dialed
    };
    assert!(tries_another(100));
    assert!(tries_another(2900) && tries_another(3900), "the joiner stays with a silent edge");
}
