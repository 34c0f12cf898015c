//! What an edge tells a held room, and what it tells the clients of a match that is cut off.

use crate::rig::{Rig, keys, match_id, run};
use ironfield_core_edge::ConnId;
use ironfield_protocol::client::{
    Aside, ClientMessage, CloseReason, ServerMessage, Start, VERSION, turns_kept,
};
use ironfield_protocol::ticket::{Grant, Ticket};
use ironfield_protocol::turn::Turn;
use ironfield_protocol::upstream::{SEALED_TERM, ToEdge, ToHost};
use ironfield_protocol::{Link, Seat, TurnNumber, frame};

fn claims(rig: &Rig, host: usize) -> Vec<Option<TurnNumber>> {
    let claim = |message| match message {
        ToHost::Attach { next_turn, .. } => Some(next_turn),
        _ => None,
    };
    rig.hosts[host].received().into_iter().filter_map(claim).collect()
}

fn cut_off(rig: &mut Rig, host: usize, turns: TurnNumber) {
    let feed = rig.hosts[host].feed.unwrap();
    rig.host_says(host, &ToEdge::CutOff { feed, turns });
}

fn is_welcomed(rig: &Rig, client: usize) -> bool {
    rig.clients[client].messages().iter().any(|it| matches!(it, ServerMessage::Welcome(_)))
}

fn told(rig: &Rig, client: usize) -> Option<TurnNumber> {
    match rig.clients[client].messages().last() {
        Some(ServerMessage::Bye { why: CloseReason::Ended, detail }) => turns_kept(detail),
        _ => None,
    }
}

#[test]
fn a_new_leader_hears_how_far_each_player_and_the_edge_itself_have_got() {
    let mut rig = Rig::new();
    rig.save_empty(10);
    rig.player(0, 7);
    rig.hello(match_id(), Grant::Seat(Seat(1)), Start::Snapshot { before: TurnNumber::MAX });
    rig.spectator(Start::Turn(9999));
    rig.play(5);
    assert_eq!(claims(&rig, 0), [Some(7), None]);
    rig.elect(1);
    rig.wait_ms(20);
    assert_eq!(claims(&rig, 1), [Some(15), Some(15)]);
    assert_eq!(rig.hosts[1].count(|it| matches!(it, ToHost::Had { turns: 15, .. })), 1);
}

#[test]
fn a_claim_has_the_link_that_the_player_gave_or_else_that_of_its_last_turn() {
    let links = |rig: &Rig, host: usize| {
        let link = |message| match message {
            ToHost::Attach { link, .. } => Some(link),
            _ => None,
        };
        Vec::from_iter(rig.hosts[host].received().into_iter().filter_map(link))
    };
    let mut rig = Rig::new();
    rig.save_empty(10);
    let (grant, generation) = (Grant::Seat(Seat(0)), Default::default());
    let ticket = Ticket { match_id: match_id(), grant, expires_unix_s: 1000, generation };
    let (ticket, start, mut bytes) = (&keys().sign(&ticket), Start::Turn(7), Vec::new());
    frame::put(&mut bytes, &ClientMessage::Hello { version: VERSION, ticket, start });
    Aside::Link(Link([7; 8])).put(&mut bytes);
    let player = rig.connect();
    rig.edge.receive(rig.now, ConnId(player), bytes.len(), &bytes);
    rig.wait_ms(20);
    assert_eq!(links(&rig, 0), [Some(Link([7; 8]))]);
    rig.play(5);
    rig.elect(1);
    rig.wait_ms(20);
    assert_eq!(links(&rig, 1), [Some(Turn::parse(&rig.log[14]).unwrap().link())]);
}

#[test]
fn a_connected_players_claim_has_its_link_though_the_leader_changes_during_a_hold() {
    let mut rig = Rig::new();
    rig.player(0, 0);
    rig.wait_ms(20);
    rig.play(15);
    // A held match does not serve a turn that is in doubt.
    let link = Some(Turn::parse(&rig.log.pop().unwrap()).unwrap().link());
    (rig.hosts[0].feed, rig.hold) = (None, 1);
    for host in [1, 0] {
        rig.elect(host);
        rig.wait_ms(20);
        let has_it =
            |it: &ToHost| matches!(it, ToHost::Attach { link: given, .. } if *given == link);
        assert!(rig.hosts[host].received().iter().any(has_it), "host {host} got no link");
    }
}

#[test]
fn everyone_gets_the_turns_that_were_kept_and_is_then_told_of_the_cut_off() {
    let mut rig = Rig::new();
    rig.spec.spectator_delay_turns = 30;
    let (player, delayed) = (rig.player(0, 0), rig.spectator(Start::Turn(0)));
    rig.wait_ms(20);
    rig.play(40);
    cut_off(&mut rig, 0, 25);
    let late = [rig.player(1, 0), rig.spectator(Start::Turn(0))];
    rig.wait_ms(500);
    assert_eq!((rig.clients[player].turns(), told(&rig, player)), (run(0..40), Some(25)));
    for client in late.into_iter().chain([delayed]) {
        assert_eq!((rig.clients[client].turns(), told(&rig, client)), (run(0..25), Some(25)));
    }
}

#[test]
fn a_sealed_match_welcomes_nobody() {
    let mut rig = Rig::new();
    let early = rig.player(0, 0);
    rig.wait_ms(20);
    rig.play(20);
    rig.save_empty(5);
    rig.hosts[1].sealed_at = Some(25);
    rig.elect(1);
    let waiting = [rig.player(1, 0), rig.spectator(Start::Turn(0))];
    rig.wait_ms(20);
    cut_off(&mut rig, 1, 25);
    let late = [rig.player(1, 0), rig.spectator(Start::Turn(0))];
    rig.wait_ms(500);
    assert_eq!((rig.clients[early].turns(), told(&rig, early)), (run(0..25), Some(25)));
    for client in waiting.into_iter().chain(late) {
        assert!(!is_welcomed(&rig, client) && rig.clients[client].turns().is_empty());
    }
    assert_eq!([waiting[1], late[0], late[1]].map(|it| told(&rig, it)), [Some(25); 3]);
}

#[test]
fn a_seal_is_forgotten_if_the_feed_moves_to_a_replica_that_has_the_result() {
    let mut rig = Rig::new();
    rig.player(0, 0);
    rig.wait_ms(20);
    rig.hosts[1].sealed_at = Some(0);
    for (host, is_sealed) in [(1, true), (0, false)] {
        rig.elect(host);
        let late = rig.player(1, 0);
        rig.wait_ms(20);
        assert_eq!(is_welcomed(&rig, late), !is_sealed);
    }
}

#[test]
fn the_clients_of_a_match_that_the_hosts_have_lost_whole_are_told_of_a_cut_off() {
    let mut rig = Rig::new();
    let early = rig.player(0, 0);
    rig.wait_ms(20);
    rig.play(5);
    rig.hosts[1].ignores = Some(|it| matches!(it, ToHost::Open { .. } | ToHost::Attach { .. }));
    rig.elect(1);
    let late = rig.player(1, 5);
    rig.wait_ms(20);
    rig.hosts[1].feed = rig.hosts[1].received().into_iter().find_map(|message| match message {
        ToHost::Open { feed, .. } => Some(feed),
        _ => None,
    });
    cut_off(&mut rig, 1, 0);
    rig.wait_ms(100);
    assert_eq!([early, late].map(|client| told(&rig, client)), [Some(0); 2]);
}

#[test]
fn a_player_hears_of_its_cut_off_from_a_sealed_replica_that_is_far_away() {
    for round_trip_ms in [100, 1200, 2000, 2800] {
        let mut rig = Rig::new();
        rig.save_empty(150);
        rig.hosts[1].round_trip = std::time::Duration::from_millis(round_trip_ms);
        rig.host_says(1, &ToEdge::Leads { group: match_id().group(), term: SEALED_TERM + 1 });
        let mut player = rig.player(0, 10);
        for _ in 0..1500 {
            rig.wait_ms(20);
            if rig.hosts[1].feed.is_some() {
                cut_off(&mut rig, 1, 150);
                rig.hosts[1].feed = None;
            }
            if rig.clients[player].bye() == Some(CloseReason::Unreachable) {
                player = rig.player(0, 10);
            }
        }
        assert_eq!(told(&rig, player), Some(150), "at {round_trip_ms} ms");
        assert_eq!(rig.clients[player].turns(), run(10..150));
        assert!(rig.clients.len() <= 2, "{} dials at {round_trip_ms} ms", rig.clients.len());
    }
}

#[test]
fn a_player_whose_link_leads_to_no_old_turn_is_reported_and_sent_away() {
    let mut rig = Rig::new();
    rig.hold = 1;
    rig.save_empty(500);
    let [_, other] = [(0, Link::default()), (1, Link([7; 8]))].map(|(seat, link)| {
        let (grant, generation) = (Grant::Seat(Seat(seat)), Default::default());
        let ticket = Ticket { match_id: match_id(), grant, expires_unix_s: 1000, generation };
        let (ticket, start, mut bytes) = (&keys().sign(&ticket), Start::Turn(7), Vec::new());
        frame::put(&mut bytes, &ClientMessage::Hello { version: VERSION, ticket, start });
        Aside::Link(link).put(&mut bytes);
        let player = rig.connect();
        rig.edge.receive(rig.now, ConnId(player), bytes.len(), &bytes);
        player
    });
    rig.wait_ms(500);
    let reports = rig.hosts[0].received().into_iter().filter_map(|message| match message {
        ToHost::OtherHistory { feed, seat } => Some((feed, seat)),
        _ => None,
    });
    let [(feed, seat @ Seat(1))] = Vec::from_iter(reports)[..] else { panic!("not one report") };
    let conn = rig.hosts[0].received().into_iter().find_map(|message| match message {
        ToHost::Attach { seat: Seat(1), conn, .. } => Some(conn),
        _ => None,
    });
    rig.host_says(0, &ToEdge::OtherHistory { feed, seat, conn: conn.unwrap() });
    rig.wait_ms(20);
    assert_eq!((rig.clients[other].bye(), told(&rig, other)), (Some(CloseReason::Ended), None));
}
