//! A path whose round trip is longer than the usual waits allow for.

use crate::rig::{Rig, SEAT};
use ironfield_client::Notice;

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
