use crate::rig::*;
use ironfield_protocol::format::Format;

fn playing() -> (Rig, usize) {
    let mut rig = Rig::new();
    let player = rig.player(0, 0);
    rig.wait_ms(20);
    rig.play(3);
    (rig, player)
}

/// Has `host` say that it has saved so many reports of the first player.
fn give_receipt(rig: &mut Rig, host: usize, reports: u64) {
    let feed = rig.hosts[host].feed.unwrap();
    rig.host_says(
        host,
        &ToEdge::Receipt { feed, seat: Seat(0), conn: 0, reports, departure: None },
    );
}

#[test]
fn the_next_leader_gets_the_epoch_and_all_that_no_turn_has_shown() {
    let (mut rig, player) = playing();
    let report = |turn| Action::Report { turn, hash: 9.into() };
    rig.acts(player, Action::Ready);
    rig.acts(player, report(1));
    rig.play(20);
    give_receipt(&mut rig, 0, 1);
    (1..=2).for_each(|seq| rig.acts(player, input(seq)));
    rig.acts(player, report(20));
    rig.save_input(0, 1);
    rig.hosts[0].silent = true;
    rig.acts(player, input(3));
    rig.says_dated(player, &ClientMessage::Act(Action::Leave));
    rig.wait_ms(600);
    rig.elect(1);
    rig.wait_ms(20);

    let resent = [Action::Ready, report(20), input(2), input(3)];
    assert_eq!(rig.hosts[1].actions(), resent);
    let received = rig.hosts[1].received();
    let last =
        received.iter().rfind(|it| matches!(it, ToHost::Act { .. } | ToHost::DatedLeave { .. }));
    assert!(matches!(last, Some(ToHost::DatedLeave { .. })));
    let first = Some(Epoch { term: 1, count: 0 });
    let has_first = |m: &ToHost| matches!(m, ToHost::Attach { epoch, .. } if *epoch == first);
    assert_eq!(rig.hosts[1].count(has_first), 1);
}

#[test]
fn a_player_that_is_displaced_before_its_welcome_has_left_is_sent_only_the_bye() {
    let (mut rig, _) = playing();
    rig.hosts[0].silent = true;
    let player = rig.player(1, 0);
    rig.wait_ms(5);
    let (feed, seat, conn) = (rig.hosts[0].feed.unwrap(), Seat(1), 1);
    let epoch = Epoch { term: 1, count: 1 };
    rig.host_says(0, &ToEdge::Attached { feed, seat, conn, epoch, first_seq: 0 });
    rig.host_says(0, &ToEdge::Displaced { feed, seat, conn });
    rig.wait_ms(5);
    let bye = ServerMessage::Bye { why: CloseReason::Displaced, detail: "" };
    assert_eq!(rig.clients[player].messages(), [bye]);
}

#[test]
fn one_hello_asks_for_its_seat_only_once() {
    let (mut rig, _) = playing();
    rig.hosts[0].ignores = Some(|message| matches!(message, ToHost::Attach { .. }));
    let unanswered = rig.player(1, 3);
    rig.wait_ms(20);
    rig.elect(1);
    rig.wait_ms(20);
    assert_eq!(rig.hosts[1].count(|it| matches!(it, ToHost::Attach { epoch: None, .. })), 0);
    assert_eq!(rig.clients[unanswered].bye(), Some(CloseReason::Unreachable));
}

#[test]
fn a_report_is_kept_until_its_receipt_which_reaches_only_a_player_that_asked() {
    for has_asked in [false, true] {
        let (mut rig, player) = playing();
        if has_asked {
            rig.says(player, &ClientMessage::WantReceipts);
        }
        let reports = [0, 1, 2].map(|turn| Action::Report { turn, hash: 9.into() });
        reports.into_iter().for_each(|report| rig.acts(player, report));
        rig.play(100);
        give_receipt(&mut rig, 0, 1);
        rig.elect(1);
        rig.wait_ms(20);
        assert_eq!(rig.hosts[1].actions(), reports[1..]);
        give_receipt(&mut rig, 1, 2);
        rig.play(1);
        let receipts = rig.clients[player].pick(|message| match message {
            ServerMessage::Receipt { reports } => Some(reports),
            _ => None,
        });
        assert_eq!(receipts, if has_asked { vec![1, 3] } else { vec![] });
    }
}

#[test]
fn a_departure_is_told_once_and_only_to_a_player_that_asks() {
    let (mut rig, player) = playing();
    let (feed, departure) = (rig.hosts[0].feed.unwrap(), Some(7));
    rig.host_says(0, &ToEdge::Receipt { feed, seat: Seat(0), conn: 0, reports: 0, departure });
    for expected in [0, 1] {
        rig.play(3);
        let told = rig.clients[player]
            .pick(|message| (message == ServerMessage::Departure { turn: 7 }).then_some(()));
        assert_eq!(told.len(), expected);
        rig.says(player, &ClientMessage::WantDeparture);
    }
}

#[test]
fn a_player_with_a_full_window_of_reports_is_left_unread_and_is_not_timed_out() {
    let (mut rig, player) = playing();
    (0..limits::WINDOW_REPORTS as u32)
        .for_each(|turn| rig.acts(player, Action::Report { turn, hash: 9.into() }));
    rig.play(200);
    assert!(!rig.is_read(player) && rig.clients[player].bye().is_none());
    give_receipt(&mut rig, 0, 100);
    rig.wait_ms(5);
    assert_eq!(rig.clients[player].reads, [rig.now]);
}

#[test]
fn the_next_leader_gets_every_report_of_a_long_catch_up() {
    let (mut rig, player) = playing();
    let reports = || (0..1000).map(|turn| Action::Report { turn, hash: 9.into() });
    reports().for_each(|report| rig.acts(player, report));
    rig.elect(1);
    rig.wait_ms(20);
    assert!(rig.hosts[1].actions().into_iter().eq(reports()));
}

#[test]
fn a_crowd_of_catch_ups_does_not_flood_the_next_leader() {
    const MATCHES: u64 = 120;
    let mut rig = Rig::new();
    rig.has_every_match = true;
    let home = match_id();
    for serial in 0..MATCHES {
        let id = MatchId::new(home.cell(), home.group(), serial);
        let player = rig.hello(id, Grant::Seat(Seat(0)), Start::Turn(0));
        (0..4500).for_each(|turn| rig.acts(player, Action::Report { turn, hash: 9.into() }));
    }
    rig.wait_ms(20);
    rig.elect(1);
    rig.wait_ms(20);
    let resent = rig.hosts[1].actions().len();
    assert!((4500 * 40..4500 * 80).contains(&resent), "{resent} reports were resent");
    rig.wait_ms(500);
    assert_eq!(rig.hosts[1].actions().len(), 4500 * MATCHES as usize, "the rest follow");
}

#[test]
fn a_burst_of_more_than_a_window_loses_no_report_at_a_change_of_leader() {
    let (mut rig, player) = playing();
    let reports = || (0..9000).map(|turn| Action::Report { turn, hash: 9.into() });
    reports().for_each(|report| rig.acts(player, report));
    rig.elect(1);
    rig.wait_ms(20);
    assert!(rig.hosts[1].actions().into_iter().eq(reports()));
}

#[test]
fn a_client_sits_out_an_election_and_misses_no_turn() {
    let (mut rig, player) = playing();
    rig.hosts[0].silent = true;
    rig.save_empty(2);
    rig.wait_ms(900);
    rig.elect(1);
    rig.wait_ms(20);
    rig.play(20);

    let client = &rig.clients[player];
    assert_eq!((client.turns(), client.bye()), (run(0..25), None));
    let ServerMessage::Welcome(welcome) = &client.messages()[0] else { panic!("no Welcome") };
    let longest = client.writes.windows(2).map(|pair| pair[1] - pair[0]).max().unwrap();
    assert!(longest.as_millis() + 100 <= welcome.silence_ms.into(), "silent for {longest:?}");
}

#[test]
fn a_pause_that_was_granted_is_not_requested_again() {
    let (mut rig, player) = playing();
    rig.acts(player, Action::WantPause(true));
    rig.elect(1);
    rig.wait_ms(20);
    assert_eq!(rig.hosts[1].actions(), [Action::WantPause(true)]);

    rig.save(|turn| turn.event(Event::Paused));
    rig.elect(1);
    rig.wait_ms(20);
    assert_eq!(rig.hosts[1].actions().len(), 1);
}

#[test]
fn a_pause_that_was_granted_in_turns_that_the_feed_skipped_is_not_requested_again() {
    let (mut rig, player) = playing();
    rig.acts(player, Action::WantPause(true));
    rig.hosts[0].feed = None;
    rig.save(|turn| turn.event(Event::Paused));
    rig.save(|turn| turn.event(Event::Resumed));
    rig.elect(0);
    rig.wait_ms(100);
    rig.play(3);
    assert_eq!(rig.clients[player].turns().len(), rig.log.len());
    rig.elect(1);
    rig.wait_ms(20);
    assert_eq!(rig.hosts[1].actions(), []);
}

#[test]
fn a_request_to_resume_that_crossed_the_pause_goes_to_the_next_leader() {
    let (mut rig, player) = playing();
    rig.acts(player, Action::WantPause(true));
    rig.acts(player, Action::WantPause(false));
    rig.save(|turn| turn.event(Event::Paused));
    rig.elect(1);
    rig.wait_ms(20);
    assert_eq!(rig.hosts[1].actions(), [Action::WantPause(false)]);
}

#[test]
fn a_client_that_joins_after_a_hold_gets_no_turn_that_was_lost() {
    let mut rig = Rig::new();
    (1..=30).for_each(|seq| rig.save_input(0, seq));
    // The edge has the first of these turns in pages, and the rest in its ring.
    rig.spectator(Start::Turn(0));
    rig.wait_ms(500);
    (31..=40).for_each(|seq| rig.save_input(0, seq));
    rig.hosts[0].feed = None;
    rig.log.truncate(10);
    rig.save_empty(25);
    rig.hold = 1;
    rig.elect(1);
    rig.wait_ms(20);
    let newcomer = rig.spectator(Start::Turn(0));
    rig.play(10);
    rig.wait_ms(500);
    let turns = rig.clients[newcomer].pick(|message| match message {
        ServerMessage::Turn(bytes) => Some(bytes.to_vec()),
        _ => None,
    });
    assert!(turns == rig.log, "it got turns from before the hold");
}

#[test]
fn a_deposed_leader_is_not_believed() {
    let (mut rig, player) = playing();
    let old_feed = rig.hosts[0].feed.unwrap();
    rig.elect(1);
    rig.wait_ms(20);
    rig.host_says(0, &ToEdge::Leads { group: GROUP, term: 1 });
    rig.host_says(0, &ToEdge::Displaced { feed: old_feed, seat: Seat(0), conn: 0 });
    rig.acts(player, input(1));
    rig.wait_ms(20);
    assert_eq!((rig.hosts[0].actions().len(), rig.hosts[1].actions().len()), (0, 1));
    assert_eq!(rig.clients[player].bye(), None);
}

#[test]
fn a_reopened_upstream_gets_its_feeds_back_in_the_same_term() {
    let (mut rig, player) = playing();
    rig.edge.upstream_closed(rig.now, node(0));
    rig.acts(player, input(1));
    rig.edge.upstream_opened(rig.now, node(0), CellId(0), Format::NEWEST);
    rig.host_says(0, &ToEdge::Leads { group: GROUP, term: 1 });
    rig.wait_ms(20);
    assert_eq!(rig.hosts[0].actions(), [input(1)]);
}

#[test]
fn a_leader_that_said_no_is_asked_again() {
    let (mut rig, player) = playing();
    let feed = rig.hosts[0].feed.take().unwrap();
    rig.host_says(0, &ToEdge::Closed { feed, why: FeedCloseReason::NotLeader { hint: None } });
    rig.play(15);
    assert_eq!(rig.clients[player].turns(), run(0..18));
}

#[test]
fn clients_are_sent_elsewhere_when_no_leader_comes() {
    let (mut rig, player) = playing();
    rig.hosts[0].silent = true;
    rig.wait_ms(1400);
    assert_eq!(rig.clients[player].bye(), Some(CloseReason::Unreachable));
}

/// The client has probably waited at another edge already. If it comes back, none was better.
#[test]
fn an_edge_that_has_long_been_cut_off_from_a_leader_turns_a_newcomer_away_at_once_but_only_once() {
    // The connection to the leader is given up after 3 s.
    for (cut_off_ms, is_turned_away) in [(800, false), (1200, true), (10_000, true)] {
        let mut rig = Rig::new();
        rig.wait_ms(200);
        rig.hosts[0].silent = true;
        rig.wait_ms(cut_off_ms);
        let first = rig.player(0, 0);
        rig.wait_ms(5);
        let bye = rig.clients[first].bye();
        assert_eq!(bye, is_turned_away.then_some(CloseReason::Unreachable), "{cut_off_ms} ms");
        let again = rig.player(0, 0);
        rig.wait_ms(1000);
        rig.elect(1);
        let other = rig.player(1, 0);
        rig.wait_ms(20);
        rig.play(3);
        assert_eq!([again, other].map(|it| rig.clients[it].turns()), [run(0..3), run(0..3)]);
    }
}

#[test]
fn hearing_of_a_leader_that_cannot_hear_the_edge_buys_no_time() {
    let (mut rig, player) = playing();
    rig.hosts[0].silent = true;
    rig.wait_ms(1000);
    rig.elect(0);
    rig.wait_ms(400);
    assert_eq!(rig.clients[player].bye(), Some(CloseReason::Unreachable));
}

#[test]
fn an_edge_cut_off_with_its_host_says_so_sooner_and_admits_nobody() {
    let (mut rig, player) = playing();
    (rig.hosts[0].cut_off, rig.hosts[1].silent) = (true, true);
    rig.wait_ms(750);
    let late = rig.player(1, 0);
    rig.wait_ms(5);
    assert_eq!(rig.clients[player].bye(), Some(CloseReason::Unreachable));
    assert_eq!(rig.clients[late].bye(), Some(CloseReason::Unreachable));
}

#[test]
fn an_edge_that_was_itself_frozen_blames_nobody() {
    let (mut rig, player) = playing();
    rig.now += std::time::Duration::from_secs(5);
    rig.play(20);
    assert_eq!((rig.clients[player].turns(), rig.clients[player].bye()), (run(0..23), None));
}

#[test]
fn a_players_first_outcome_goes_to_every_leader_ahead_of_its_finish() {
    let mut rig = Rig::new();
    let client = rig.player(0, 0);
    rig.says_dated(client, &ClientMessage::Outcome(b"0 won"));
    rig.says_dated(client, &ClientMessage::Outcome(b"1 won"));
    rig.acts(client, Action::Finish);
    rig.play(30);
    rig.elect(1);
    rig.wait_ms(20);
    for host in &rig.hosts {
        let said = host.received().into_iter().filter_map(|message| match message {
            ToHost::Outcome { outcome, .. } => Some(outcome),
            ToHost::Act { action: Action::Finish, .. } => Some(&b"finish"[..]),
            _ => None,
        });
        assert_eq!(said.collect::<Vec<_>>(), [&b"0 won"[..], b"finish"]);
    }
}

#[test]
fn an_outcome_follows_the_inputs_before_it_to_a_new_leader() {
    let mut rig = Rig::new();
    let client = rig.player(0, 0);
    rig.acts(client, Action::Input { seq: 1, payload: b"input", not_before: 0 });
    rig.says_dated(client, &ClientMessage::Outcome(b"0 won"));
    rig.play(30);
    rig.elect(1);
    rig.wait_ms(20);
    let said = rig.hosts[1].received().into_iter().filter_map(|message| match message {
        ToHost::Outcome { outcome, .. } => Some(outcome),
        ToHost::Act { action: Action::Input { payload, .. }, .. } => Some(payload),
        _ => None,
    });
    assert_eq!(said.collect::<Vec<_>>(), [b"input", b"0 won"]);
}

#[test]
fn an_outcome_is_early_at_every_leader_until_the_player_has_repeated_it() {
    let mut rig = Rig::new();
    let client = rig.player(0, 0);
    rig.play(1);
    rig.says_dated(client, &ClientMessage::EarlyOutcome(b"0 won"));
    rig.play(30);
    rig.elect(1);
    rig.wait_ms(20);
    (0..2).for_each(|_| rig.says_dated(client, &ClientMessage::Outcome(b"0 won")));
    rig.wait_ms(20);
    let said = |host: usize| {
        Vec::from_iter(rig.hosts[host].received().into_iter().filter_map(|message| match message {
            ToHost::Outcome { is_early, .. } => Some(is_early),
            _ => None,
        }))
    };
    assert_eq!([0, 1].map(said), [vec![true], vec![true, false]]);
}

/// An edge of cell 9 with a spectator of the usual match, which is in cell 0.
fn foreign_edge() -> (Rig, usize) {
    let mut rig = Rig::with(Settings { cell: CellId(9), ..Settings::default() });
    let spectator = rig.spectator(Start::Turn(0));
    rig.wait_ms(100);
    (rig, spectator)
}

#[test]
fn a_foreign_host_without_a_feed_is_pinged_rarely_and_can_take_over_at_once() {
    let (mut rig, spectator) = foreign_edge();
    let pings_in_7_s = |rig: &mut Rig| {
        let pings = |rig: &Rig, host: usize| rig.hosts[host].count(|it| matches!(it, ToHost::Ping));
        rig.play(10);
        let before = [0, 1].map(|host| pings(rig, host));
        rig.play(70);
        [0, 1].map(|host| pings(rig, host) - before[host])
    };
    assert!(matches!(pings_in_7_s(&mut rig), [46 | 47, 10]));

    rig.hosts[0].silent = true;
    rig.elect(1);
    rig.wait_ms(5);
    assert!(rig.hosts[1].feed.is_some());
    assert!(matches!(pings_in_7_s(&mut rig), [0, 46 | 47]));
    assert_eq!(rig.clients[spectator].bye(), None);
}

#[test]
fn a_foreign_host_is_sent_heartbeats_only_while_it_leads_a_match_that_has_a_player_here() {
    let (mut rig, _) = foreign_edge();
    let beats_in_1_s = |rig: &mut Rig| {
        let beats = |rig: &Rig, host: usize| rig.hosts[host].count(|it| *it == ToHost::Heartbeat);
        rig.play(10);
        let before = [0, 1].map(|host| beats(rig, host));
        rig.play(10);
        [0, 1].map(|host| beats(rig, host) - before[host])
    };
    assert_eq!(beats_in_1_s(&mut rig), [0, 0]);
    rig.player(0, 0);
    assert_eq!(beats_in_1_s(&mut rig), [40, 0]);
    rig.elect(1);
    assert_eq!(beats_in_1_s(&mut rig), [0, 40]);
}

#[test]
fn a_foreign_cell_is_awaited_only_while_a_feed_lacks_its_leader() {
    let (mut rig, _) = foreign_edge();
    let is_awaited = |rig: &mut Rig| {
        rig.edge.take_awaited_cells();
        rig.wait_ms(100);
        rig.edge.take_awaited_cells().contains(&CellId(0))
    };
    assert!(!is_awaited(&mut rig));
    rig.hosts[0].silent = true;
    rig.wait_ms(650);
    assert!(is_awaited(&mut rig));
    rig.elect(1);
    assert!(!is_awaited(&mut rig));
    rig.edge.upstream_closed(rig.now, node(1));
    assert!(is_awaited(&mut rig));
}

#[test]
fn clients_are_told_of_new_edges_at_a_measured_pace_once_few_that_they_know_are_left() {
    let mut rig = Rig::new();
    let list = |rig: &mut Rig, members: &[u32], down: &[u32], seconds| {
        let edge = |node: &u32| OtherEdge {
            address: EdgeAddress {
                node: NodeId(*node),
                tcp: Some(node.to_string()),
                ..EdgeAddress::default()
            },
            is_serving: !down.contains(node),
            is_gateway: *node == 6,
            ..OtherEdge::default()
        };
        for _ in 0..seconds {
            rig.edge.set_other_edges(rig.now, members.iter().map(edge).collect());
            rig.play(10);
        }
    };
    let moves = |rig: &Rig| -> Vec<Vec<u32>> {
        let nodes = |message| match message {
            ServerMessage::Move { edges } => Some(edges.iter().map(|edge| edge.node.0).collect()),
            _ => None,
        };
        rig.clients.iter().flat_map(|client| client.pick(nodes)).collect()
    };
    // The edge has had no client when the cell grows, but those that come later may have old passes.
    list(&mut rig, &[2, 3], &[], 1);
    list(&mut rig, &[2, 3, 4], &[], 1);
    (0..300).for_each(|_| _ = rig.spectator(Start::Turn(0)));
    for down in [&[2, 3][..], &[], &[4], &[2]] {
        list(&mut rig, &[2, 3, 4], down, 10);
    }
    assert_eq!(moves(&rig).len(), 0, "outages and restarts move nobody");
    list(&mut rig, &[3, 4], &[], 1);
    assert!((1..=200).contains(&moves(&rig).len()));
    list(&mut rig, &[3, 4], &[], 7);
    let first_at = |rig: &Rig, node| moves(rig).iter().filter(|it| it[0] == node).count();
    assert_eq!((moves(&rig).len(), first_at(&rig, 3), first_at(&rig, 4)), (300, 150, 150));
    // A node that nobody removes has gone after a minute.
    list(&mut rig, &[3, 4, 6], &[3], 65);
    assert_eq!((moves(&rig).len(), first_at(&rig, 6)), (600, 300));
}

#[test]
fn clients_are_told_of_an_edge_that_is_back_at_another_address() {
    // The hosts take no clients, or only those of another transport.
    for (hosts, was_seen_serving) in [(0, true), (0, false), (12, true)] {
        let mut rig = Rig::new();
        let list = |rig: &mut Rig, tcp: &str, is_serving| {
            let address = |node| EdgeAddress { node: NodeId(node), ..EdgeAddress::default() };
            let host = |node| OtherEdge {
                address: EdgeAddress { udp: Some(format!("host-{node}")), ..address(node) },
                is_serving: true,
                is_gateway: false,
                ..OtherEdge::default()
            };
            let address = EdgeAddress { tcp: Some(tcp.into()), ..address(22) };
            let gateway =
                OtherEdge { address, is_serving, is_gateway: true, ..OtherEdge::default() };
            rig.edge.set_other_edges(rig.now, (1..=hosts).map(host).chain([gateway]).collect());
            rig.play(10);
        };
        let client = rig.spectator(Start::Turn(0));
        let told = |rig: &Rig| {
            rig.clients[client].pick(|message| match message {
                ServerMessage::Move { edges } => edges[0].tcp.clone(),
                _ => None,
            })
        };
        list(&mut rig, "old", was_seen_serving);
        list(&mut rig, "old", false);
        list(&mut rig, "new", false);
        assert!(told(&rig).is_empty(), "it does not serve yet");
        (0..3).for_each(|_| list(&mut rig, "new", true));
        assert_eq!(told(&rig), ["new"]);
    }
}

/// A gateway that is stopped leaves the cell, so it returns as a stranger.
#[test]
fn clients_are_told_once_of_each_gateway_that_takes_the_place_of_their_only_other() {
    for (hosts, id_step) in [(0, 0), (3, 0), (0, 2), (3, 2)] {
        let mut rig = Rig::new();
        let client = rig.spectator(Start::Turn(0));
        let address = |node| EdgeAddress { node: NodeId(node), ..EdgeAddress::default() };
        let edge = |address, is_gateway| OtherEdge {
            address,
            is_serving: true,
            is_gateway,
            ..OtherEdge::default()
        };
        for (round, tcp) in (0..).zip(["a", "b", "b", "c", "a"]) {
            let node = 22 + id_step * [0, 1, 1, 2, 3][round];
            let gateway = edge(EdgeAddress { tcp: Some(tcp.into()), ..address(node) }, true);
            for is_member in [true, true, true, false, false] {
                let host =
                    |it| edge(EdgeAddress { udp: Some("host".into()), ..address(it) }, false);
                let edges = (1..=hosts).map(host).chain(is_member.then(|| gateway.clone()));
                rig.edge.set_other_edges(rig.now, edges.collect());
                rig.play(10);
            }
        }
        let told = rig.clients[client].pick(|message| match message {
            ServerMessage::Move { edges } => Some(edges[0].tcp.clone().unwrap_or_default()),
            _ => None,
        });
        assert_eq!(told, ["b", "c", "a"], "{hosts} hosts, ids {id_step} apart");
    }
}

#[test]
fn a_move_lists_edges_of_every_transport_however_many_gateways_lack_one() {
    let mut rig = Rig::new();
    let client = rig.spectator(Start::Turn(0));
    let edge = |node| {
        let (tcp, udp) = ((node > 20).then(String::new), (node < 20).then(String::new));
        let address = EdgeAddress { node: NodeId(node), tcp, udp, ..EdgeAddress::default() };
        OtherEdge { address, is_serving: true, is_gateway: node > 20, ..OtherEdge::default() }
    };
    for hosts in [2..=3, 4..=5] {
        rig.edge.set_other_edges(rig.now, hosts.chain(21..=40).map(edge).collect());
        rig.play(10);
    }
    let told = rig.clients[client].pick(|message| match message {
        ServerMessage::Move { edges } => {
            Some((edges.len(), edges.iter().filter(|it| it.udp.is_some()).count()))
        }
        _ => None,
    });
    assert_eq!(told, [(18, 2)]);
}

#[test]
fn a_refusal_in_one_outage_does_not_use_up_that_of_the_next() {
    let mut rig = Rig::new();
    rig.wait_ms(200);
    for outage in 0..2 {
        rig.hosts[0].silent = true;
        rig.wait_ms(1200);
        let newcomer = rig.player(0, 0);
        rig.wait_ms(5);
        assert_eq!(rig.clients[newcomer].bye(), Some(CloseReason::Unreachable), "{outage}");
        rig.hosts[0].silent = false;
        rig.host_says(0, &ToEdge::Pong { connected: true });
        rig.wait_ms(500);
    }
}

/// A claim that went down the stalled path could not be made a second time.
#[test]
fn a_player_who_comes_while_the_path_to_the_leader_is_stalled_is_seated_when_that_ends() {
    for is_replaced in [true, false] {
        let (mut rig, _) = playing();
        rig.hosts[0].silent = true;
        rig.wait_ms(700);
        let from = rig.log.len() as TurnNumber;
        let newcomer = rig.player(1, from);
        rig.wait_ms(100);
        if is_replaced {
            rig.elect(1);
        } else {
            rig.hosts[0].silent = false;
            rig.host_says(0, &ToEdge::Pong { connected: true });
        }
        rig.wait_ms(100);
        rig.play(2);
        let got = (rig.clients[newcomer].turns(), rig.clients[newcomer].bye());
        assert_eq!(got, (run(from..from + 2), None), "{is_replaced}");
    }
}

#[test]
fn a_sealed_replica_that_is_dropped_gives_way_to_one_that_knows_less() {
    let (mut rig, _) = playing();
    let (group, rank) = (match_id().group(), ironfield_protocol::upstream::SEALED_TERM);
    rig.host_says(1, &ToEdge::Leads { group, term: rank + 9 });
    rig.wait_ms(20);
    let (feed, why) = (rig.hosts[1].feed.unwrap(), FeedCloseReason::NotLeader { hint: None });
    rig.host_says(1, &ToEdge::Closed { feed, why });
    rig.wait_ms(1000);
    assert!(rig.hosts[0].count(|it| matches!(it, ToHost::CheckGroup { .. })) > 0);
    rig.hosts[0].feed = None;
    rig.host_says(0, &ToEdge::Leads { group, term: rank + 5 });
    rig.wait_ms(20);
    assert!(rig.hosts[0].feed.is_some());
}

/// Its paths lose most packets, so it hears of each new leader, and then nothing from it.
#[test]
fn a_player_does_not_wait_afresh_for_each_leader_that_its_edge_cannot_reach() {
    let (mut rig, player) = playing();
    rig.play(1);
    rig.hosts[0].silent = true;
    rig.wait_ms(950);
    (rig.hosts[0].silent, rig.hosts[1].silent) = (false, true);
    rig.host_says(0, &ToEdge::Pong { connected: true });
    rig.elect(1);
    rig.wait_ms(200);
    assert_eq!(rig.clients[player].bye(), None);
    rig.wait_ms(400);
    assert_eq!(rig.clients[player].bye(), Some(CloseReason::Unreachable));
}
