//! Clients whose games are behind, and which have stopped reading for a while.

use crate::rig::*;

fn times_told(rig: &Rig, host: usize) -> usize {
    rig.hosts[host].count(|it| matches!(it, ToHost::SlowReader { .. }))
}

/// A spectator whose socket has just taken the last turn and the `Bye`.
fn told_of_the_end() -> (Rig, ConnId) {
    let mut rig = Rig::new();
    let viewer = rig.spectator(Start::Turn(0));
    rig.play(3);
    rig.save(|turn| turn.event(Event::Ended { hashes: vec![] }));
    rig.wait_ms(200);
    assert_eq!(rig.clients[viewer].bye(), Some(CloseReason::Ended));
    (rig, ConnId(viewer))
}

#[test]
fn the_leader_is_told_of_a_client_that_has_not_read_the_end_of_its_match() {
    let (mut rig, viewer) = told_of_the_end();
    rig.wait_ms(4000);
    assert_eq!(times_told(&rig, 0), 0);
    rig.wait_ms(2000);
    assert_eq!(times_told(&rig, 0), 1);
    rig.elect(1);
    rig.wait_ms(6000);
    assert_eq!(times_told(&rig, 1), 1);
    rig.wait_ms(6000);
    assert!(rig.clients[viewer.0].is_closed);
    assert_eq!(rig.edge.stats().feeds, 0);
}

#[test]
fn a_client_that_hangs_up_at_the_end_is_not_waited_for() {
    let (mut rig, viewer) = told_of_the_end();
    assert!(!rig.edge.hung_up(rig.now, viewer));
    rig.wait_ms(10_000);
    assert_eq!((times_told(&rig, 0), rig.edge.stats().feeds), (0, 0));
}

/// A player whose socket is full, its feed, and the number by which the leader knows it.
fn blocked_player() -> (Rig, usize, FeedId, u64) {
    let mut rig = Rig::new();
    let player = rig.player(0, 0);
    rig.says(player, &ClientMessage::Ping { token: SPEAKS_VERSION_2 });
    rig.says(player, &ClientMessage::WantReceipts);
    rig.play(1);
    rig.edge.blocked(rig.now, ConnId(player));
    let serial = |it| if let ToHost::Attach { conn, .. } = it { Some(conn) } else { None };
    let serial = rig.hosts[0].received().into_iter().find_map(serial).unwrap();
    let feed = rig.hosts[0].feed.unwrap();
    (rig, player, feed, serial)
}

#[test]
fn signals_do_not_stop_the_inputs_of_a_player_who_is_not_reading() {
    let (mut rig, player, feed, serial) = blocked_player();

    for _ in 0..200 {
        let to = vec![(Seat(0), serial)];
        rig.host_says(0, &ToEdge::Signal { feed, from: Seat(1), to, payload: &[0; 256] });
    }
    assert!(rig.is_read(player));
}

#[test]
fn receipts_do_not_stop_the_inputs_of_a_player_who_is_not_reading() {
    let (mut rig, player, feed, conn) = blocked_player();
    for turn in 0..8000 {
        rig.acts(player, Action::Report { turn, hash: 0.into() });
        rig.wait_ms(5);
        let reports = u64::from(turn) + 1;
        rig.host_says(0, &ToEdge::Receipt { feed, seat: Seat(0), conn, reports, departure: None });
        assert!(turn % 100 > 0 || rig.is_read(player), "unread after {turn} receipts");
    }
    rig.edge.unblocked(rig.now, ConnId(player));
    rig.wait_ms(100);
    assert!(rig.clients[player].messages().contains(&ServerMessage::Receipt { reports: 8000 }));
}

#[test]
fn a_player_whose_socket_is_full_keeps_its_seat_for_as_long_as_it_is_heard() {
    let (mut rig, player, ..) = blocked_player();
    let viewer = rig.spectator(Start::Turn(0));
    rig.edge.blocked(rig.now, ConnId(viewer));
    for _ in 0..20 {
        rig.says(player, &ClientMessage::Ping { token: 0 });
        rig.play(50);
    }
    let byes = |rig: &Rig| [player, viewer].map(|it| rig.clients[it].bye());
    assert_eq!(byes(&rig), [None, Some(CloseReason::TimedOut)]);
    rig.play(120);
    assert_eq!(byes(&rig), [Some(CloseReason::TimedOut); 2]);
}
