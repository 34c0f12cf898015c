use crate::rig::*;

fn byes<const N: usize>(rig: &mut Rig, clients: [usize; N]) -> [Option<CloseReason>; N] {
    rig.wait_ms(100);
    clients.map(|client| rig.clients[client].bye())
}

#[test]
fn each_bad_hello_is_told_why() {
    let mut rig = Rig::new();
    let [forged, future, rude, huge] = [(); 4].map(|()| rig.connect());
    let hello = |version| ClientMessage::Hello { version, ticket: "AAAA", start: Start::Turn(0) };
    rig.says(forged, &hello(VERSION));
    rig.says(future, &hello(VERSION + 3));
    rig.acts(rude, input(1));
    rig.edge.receive(rig.now, ConnId(huge), 2, &[0xff, 0x10]);
    let lost = rig.hello(MatchId::new(CellId(0), GROUP, 2), Grant::Seat(Seat(0)), Start::Turn(0));
    let unseated = rig.player(250, 0);
    rig.edge.set_unix_s(1000);
    let expired = rig.player(0, 0);

    use CloseReason::*;
    assert_eq!(
        byes(&mut rig, [forged, future, rude, huge, lost, unseated, expired]),
        [BadTicket, BadVersion, Malformed, Malformed, NoSuchMatch, BadTicket, ExpiredTicket]
            .map(Some)
    );
}

#[test]
fn a_spectator_cannot_act() {
    let mut rig = Rig::new();
    let viewer = rig.spectator(Start::Turn(0));
    rig.acts(viewer, Action::Report { turn: 0, hash: 1.into() });
    assert_eq!(byes(&mut rig, [viewer]), [Some(CloseReason::Malformed)]);
    assert_eq!(rig.hosts[0].actions(), []);
}

#[test]
fn a_ticket_is_good_for_one_connection_at_a_time() {
    let mut rig = Rig::new();
    let view = |rig: &mut Rig| rig.hello(match_id(), Grant::View { serial: 1 }, Start::Turn(0));
    let clients = [rig.player(0, 0), rig.player(0, 0), view(&mut rig), view(&mut rig)];
    rig.acts(clients[0], input(1));
    let displaced = Some(CloseReason::Displaced);
    assert_eq!(byes(&mut rig, clients), [displaced, None, displaced, None]);
    assert_eq!(rig.hosts[0].actions(), []);
}

#[test]
fn unauthenticated_connections_are_limited_in_number_and_time() {
    let mut rig = Rig::with(Settings { unauthenticated_max: 2, ..Settings::default() });
    let callers = [(); 3].map(|()| rig.connect());
    assert_eq!(byes(&mut rig, callers), [Some(CloseReason::Overloaded), None, None]);
    rig.wait_ms(5000);
    assert_eq!(byes(&mut rig, callers)[1..], [Some(CloseReason::TimedOut); 2]);
}

#[test]
fn forged_addresses_push_no_verified_caller_out_of_the_gate() {
    let mut rig = Rig::with(Settings { unauthenticated_max: 8, ..Settings::default() });
    let honest =
        [[1, 0, 0, 1], [200, 0, 0, 1], [200, 0, 0, 1]].map(|ip| rig.connect_from(ip.into()));
    for last in 0..100 {
        rig.call_from(Source { ip: [100, 0, 0, last].into(), is_verified: false });
    }
    assert_eq!(honest.map(|it| rig.clients[it].is_closed), [false; 3]);
}

#[test]
fn a_verified_flood_pushes_no_first_packet_out_of_the_gate() {
    let mut rig = Rig::with(Settings { unauthenticated_max: 8, ..Settings::default() });
    let honest = rig.call_from(Source { ip: [200, 0, 0, 1].into(), is_verified: false });
    for last in 0..100 {
        rig.connect_from([100, 0, 0, last].into());
    }
    assert!(!rig.clients[honest].is_closed);
}

#[test]
fn rejected_connections_that_never_close_are_limited_in_number_and_go_before_a_players() {
    let mut rig = Rig::new();
    rig.carrier = SocketKind::Shared;
    let displaced = rig.player(0, 0);
    rig.player(0, 0);
    for _ in 0..60 {
        for _ in 0..100 {
            let rude = rig.connect();
            rig.acts(rude, input(1));
        }
        rig.wait_ms(5);
    }
    assert!(rig.clients.iter().filter(|it| !it.is_closed).count() < 1200);
    assert!(!rig.clients[displaced].is_closed);
}

#[test]
fn a_silent_player_is_timed_out_but_a_spectator_is_not() {
    let mut rig = Rig::new();
    let clients = [rig.player(0, 0), rig.player(1, 0), rig.spectator(Start::Turn(0))];
    for token in 0..4 {
        rig.play(50);
        rig.says(clients[1], &ClientMessage::Ping { token });
    }
    assert_eq!(byes(&mut rig, clients), [Some(CloseReason::TimedOut), None, None]);
}

#[test]
fn a_full_edge_turns_spectators_away_first_and_then_out() {
    let mut rig = Rig::with(Settings { clients_max: 4, ..Settings::default() });
    let viewers = [(); 4].map(|()| rig.spectator(Start::Turn(0)));
    let full = Some(CloseReason::Overloaded);
    assert_eq!(byes(&mut rig, viewers), [None, None, None, full]);
    let players = [0, 1].map(|seat| rig.player(seat, 0));
    assert_eq!(byes(&mut rig, viewers), [None, None, full, full]);
    let more = [2, 3, 4].map(|seat| rig.player(seat, 0));
    assert_eq!((byes(&mut rig, players), byes(&mut rig, more)), ([None; 2], [None, None, full]));
}

#[test]
fn a_draining_edge_asks_clients_to_move_and_serves_them_meanwhile() {
    let mut rig = Rig::new();
    let player = rig.player(0, 0);
    rig.wait_ms(20);
    rig.edge.drain(rig.now, Vec::new());
    rig.play(2);
    let late = rig.player(1, 0);
    assert_eq!(byes(&mut rig, [player, late]), [None, Some(CloseReason::Unreachable)]);
    assert!(rig.clients[player].messages().contains(&ServerMessage::Move { edges: Vec::new() }));
    assert_eq!(rig.clients[player].turns(), [0, 1]);
}

#[test]
fn another_cell_is_wanted_only_while_its_matches_are() {
    let mut rig = Rig::new();
    rig.hello(MatchId::new(CellId(5), GROUP, 1), Grant::View { serial: 0 }, Start::Turn(0));
    rig.wait_ms(100);
    assert_eq!(rig.edge.cells().collect::<Vec<_>>(), [CellId(0), CellId(5)]);
    // A group of this cell with the same name is no leader of that match.
    assert_eq!(rig.hosts[0].count(|message| matches!(message, ToHost::Open { .. })), 0);
    rig.wait_ms(40_000);
    assert_eq!(rig.edge.cells().count(), 1);
}

#[test]
fn a_crowd_that_keeps_trying_does_not_keep_a_leaders_refusal_alive() {
    let mut rig = Rig::new();
    rig.spectator(Start::Turn(0));
    rig.wait_ms(100);
    let feed = rig.hosts[0].feed.unwrap();
    let why = ironfield_protocol::upstream::FeedCloseReason::Overloaded;
    rig.host_says(0, &ToEdge::Closed { feed, why });
    for _ in 0..100 {
        rig.spectator(Start::Turn(0));
        rig.wait_ms(5);
    }
    let player = rig.player(0, 0);
    assert_eq!(byes(&mut rig, [player]), [None]);
}

#[test]
fn a_player_gets_in_when_spectators_have_used_up_the_rooms_feeds() {
    for follows_a_spectator in [false, true] {
        let mut rig = Rig::new();
        rig.hosts[0].full = true;
        if follows_a_spectator {
            rig.spectator(Start::Turn(0));
        }
        let player = rig.player(0, 0);
        rig.wait_ms(400);
        let is_welcome = |message| matches!(message, ServerMessage::Welcome(_));
        assert!(rig.clients[player].messages().into_iter().any(is_welcome));
        assert_eq!(rig.clients[player].bye(), None);
    }
    let mut rig = Rig::new();
    rig.hosts[0].full = true;
    let spectator = rig.spectator(Start::Turn(0));
    rig.wait_ms(400);
    assert_eq!(rig.clients[spectator].bye(), Some(CloseReason::Overloaded));
}

#[test]
fn a_caller_on_a_long_path_has_longer_to_show_a_ticket_up_to_a_limit() {
    for (round_trip_ms, limit_ms) in [(300, 5000), (2800, 15_000), (60_000, 19_800)] {
        let mut rig = Rig::new();
        let caller = rig.connect();
        rig.edge.note_round_trip(ConnId(caller), std::time::Duration::from_millis(round_trip_ms));
        rig.wait_ms(limit_ms - 100);
        assert_eq!(rig.clients[caller].bye(), None);
        rig.wait_ms(200);
        assert_eq!(rig.clients[caller].bye(), Some(CloseReason::TimedOut));
    }
}
