use crate::rig::*;

fn standby(rig: &mut Rig, grant: Grant) -> usize {
    standby_for(rig, match_id(), grant)
}

fn standby_for(rig: &mut Rig, match_id: MatchId, grant: Grant) -> usize {
    open(rig, match_id, grant, |ticket| ClientMessage::Standby { version: VERSION, ticket })
}

fn returning(rig: &mut Rig, grant: Grant) -> usize {
    open(rig, match_id(), grant, |ticket| ClientMessage::Return { version: VERSION, ticket })
}

fn open(rig: &mut Rig, match_id: MatchId, grant: Grant, first: fn(&str) -> ClientMessage) -> usize {
    let ticket = keys().sign(&Ticket {
        match_id,
        grant,
        expires_unix_s: 1000,
        generation: Default::default(),
    });
    let client = rig.connect();
    rig.says(client, &first(&ticket));
    rig.wait_ms(5);
    client
}

fn seat(seat: u8) -> Grant {
    Grant::Seat(Seat(seat))
}

fn is_about_a_room(message: &ToHost) -> bool {
    !matches!(message, ToHost::Ping)
}

#[test]
fn an_idle_standby_is_sent_nothing_and_costs_the_hosts_nothing() {
    let mut rig = Rig::new();
    let client = standby(&mut rig, seat(0));
    rig.play(30);
    assert_eq!(rig.clients[client].messages(), [ServerMessage::Alive]);
    assert_eq!(rig.hosts[0].count(is_about_a_room), 0);
}

#[test]
fn a_fetch_gets_only_the_turns_that_it_asks_for_and_each_of_them_once() {
    let mut rig = Rig::new();
    let client = standby(&mut rig, seat(0));
    for _ in 0..3 {
        rig.says(client, &ClientMessage::Fetch { from: 0, until: 2 });
        rig.wait_ms(5);
        rig.play(2);
    }
    assert_eq!(rig.clients[client].turns(), [0, 1]);
    assert_eq!(rig.hosts[0].count(|it| matches!(it, ToHost::Attach { .. })), 0);
    rig.play(25);
    assert_eq!(rig.edge.stats().feeds, 0);
}

#[test]
fn a_suspicion_pushes_turns_for_a_second_to_the_standbys_that_watch_that_node() {
    let mut rig = Rig::new();
    rig.player(7, 0);
    rig.play(20);
    let [hit, elsewhere, older] = [0, 1, 2].map(|at| standby(&mut rig, seat(at)));
    rig.says(hit, &ClientMessage::Watch { primary: NodeId(8) });
    rig.says(elsewhere, &ClientMessage::Watch { primary: NodeId(9) });
    // A node that keeps falling silent is only busy, so the later suspicions cost nothing.
    for _ in 0..3 {
        rig.host_says(1, &ToEdge::Suspects { node: NodeId(8) });
        rig.wait_ms(5);
        rig.play(20);
    }
    let pushed = rig.clients[hit].turns();
    assert!(pushed == run(15..30) || pushed == run(15..31), "{pushed:?}");
    assert_eq!([elsewhere, older].map(|it| rig.clients[it].messages().len()), [1, 1]);
}

#[test]
fn old_turns_are_pushed_together_with_a_new_one_that_is_about_to_come() {
    for (due_in_ms, writes) in [(0, 1), (80, 2)] {
        let mut rig = Rig::new();
        rig.due_in_ms = Some(due_in_ms);
        rig.save_empty(20);
        let client = standby(&mut rig, seat(0));
        rig.says(client, &ClientMessage::Watch { primary: NodeId(8) });
        rig.clients[client].writes.clear();
        rig.backlog = 2;
        rig.host_says(1, &ToEdge::Suspects { node: NodeId(8) });
        rig.wait_ms(20);
        rig.play(1);
        assert_eq!(rig.clients[client].turns(), run(18..21));
        assert_eq!(rig.clients[client].writes.len(), writes);
    }
}

/// Returns a player on a thread whose queue has just been this many slices long.
fn behind_by(slices: u8) -> (Rig, usize) {
    let mut rig = Rig::new();
    let player = rig.player(7, 0);
    let others = Vec::from_iter((0..slices).map(|at| standby(&mut rig, seat(at))));
    rig.play(3);
    rig.save_empty(1);
    others.iter().for_each(|&it| rig.edge.readable(rig.now, ConnId(it)));
    for _ in 0..slices {
        rig.edge.next_task(rig.now, &mut Vec::new());
        rig.now += std::time::Duration::from_millis(6);
        assert_eq!(rig.edge.next_task(rig.now, &mut Vec::new()), None);
    }
    (rig, player)
}

#[test]
fn a_thread_that_is_a_little_behind_holds_only_empty_turns() {
    let held = |slices, has_input| {
        let (mut rig, player) = behind_by(slices);
        let is_held = |seq| {
            if has_input {
                rig.save_input(7, seq)
            } else {
                rig.save_empty(1)
            }
            rig.wait_ms(100);
            rig.clients[player].turns().last() != Some(&(rig.log.len() as TurnNumber - 1))
        };
        [1, 2].map(is_held).contains(&true)
    };
    assert_eq!([held(6, false), held(6, true)], [false, false]);
    assert_eq!([held(14, false), held(14, true)], [true, false]);
    assert_eq!([held(22, false), held(22, true)], [true, true]);
}

/// A standby whose player's first connection is at host 1, which the leader comes to suspect after `before`.
fn suspecting_host_1(before: impl FnOnce(&mut Host)) -> (Rig, usize) {
    let mut rig = Rig::new();
    rig.player(7, 0);
    let client = standby(&mut rig, seat(0));
    rig.says(client, &ClientMessage::Watch { primary: node(1) });
    rig.play(20);
    before(&mut rig.hosts[1]);
    rig.play(2);
    rig.host_says(0, &ToEdge::Suspects { node: node(1) });
    rig.wait_ms(20);
    (rig, client)
}

#[test]
fn a_push_ends_once_the_suspected_host_answers_and_the_player_can_still_fetch() {
    let (mut rig, client) = suspecting_host_1(|_| {});
    rig.play(9);
    let pushed = rig.clients[client].turns();
    assert!(!pushed.is_empty() && pushed.iter().all(|&turn| turn < 22), "{pushed:?}");
    rig.says(client, &ClientMessage::Fetch { from: 12, until: 40 });
    rig.wait_ms(5);
    assert!(rig.clients[client].turns().ends_with(&run(12..31)));
}

#[test]
fn a_push_goes_on_after_a_dead_hosts_last_answer_and_those_of_one_that_is_cut_off() {
    let (mut dead, client) = suspecting_host_1(|host| host.silent = true);
    dead.host_says(1, &ToEdge::Pong { connected: true });
    for (mut rig, client) in [(dead, client), suspecting_host_1(|host| host.cut_off = true)] {
        rig.play(8);
        assert!(rig.clients[client].turns().ends_with(&run(22..30)));
    }
}

#[test]
fn a_player_can_fetch_the_turns_that_a_push_left_out() {
    let mut rig = Rig::new();
    rig.player(7, 0);
    rig.play(20);
    let client = standby(&mut rig, seat(0));
    rig.says(client, &ClientMessage::Watch { primary: NodeId(8) });
    rig.host_says(1, &ToEdge::Suspects { node: NodeId(8) });
    rig.wait_ms(5);
    rig.says(client, &ClientMessage::Fetch { from: 10, until: 30 });
    rig.wait_ms(5);
    assert!(rig.clients[client].turns().ends_with(&run(10..20)));
}

#[test]
fn an_edge_that_is_not_keeping_up_stops_sending_every_turn_to_a_standby() {
    let mut rig = Rig::new();
    let client = standby(&mut rig, seat(0));
    // The player keeps the match's feed open, and its turns are those that become overdue.
    let player = rig.player(1, 0);
    rig.wait_ms(5);
    let turns_sent = |rig: &mut Rig, busy_ms| {
        let before = rig.clients[client].turns().len();
        for _ in 0..20 {
            rig.says(client, &ClientMessage::Fetch { from: 0, until: TurnNumber::MAX });
            rig.says(player, &ClientMessage::Ping { token: 0 });
            rig.save_empty(1);
            rig.now += std::time::Duration::from_millis(busy_ms);
            rig.wait_ms(if busy_ms > 0 { 5 } else { 100 });
        }
        rig.clients[client].turns().len() - before
    };
    assert!(turns_sent(&mut rig, 0) >= 19);
    (0..3).for_each(|_| _ = turns_sent(&mut rig, 150));
    assert_eq!((turns_sent(&mut rig, 150), rig.clients[client].bye()), (0, None));
}

#[test]
fn a_standbys_inputs_and_reports_are_forwarded_again_to_the_next_leader() {
    let mut rig = Rig::new();
    let client = standby(&mut rig, seat(0));
    rig.says(client, &ClientMessage::Fetch { from: 0, until: 1 });
    let report = Action::Report { turn: 0, hash: Default::default() };
    rig.acts(client, report);
    rig.acts(client, input(7));
    rig.wait_ms(20);
    rig.elect(1);
    rig.wait_ms(20);
    for host in &rig.hosts {
        for sent in [report, input(7)] {
            let is_copy =
                |it: &ToHost| matches!(*it, ToHost::Forward { action, .. } if action == sent);
            assert_eq!(host.count(is_copy), 1);
        }
        assert_eq!(host.actions(), []);
    }
}

#[test]
fn hello_makes_a_standby_an_ordinary_connection() {
    let mut rig = Rig::new();
    let client = standby(&mut rig, seat(0));
    rig.says(client, &ClientMessage::Fetch { from: 0, until: 1 });
    let ticket = keys().sign(&Ticket {
        match_id: match_id(),
        grant: seat(0),
        expires_unix_s: 1000,
        generation: Default::default(),
    });
    rig.says(
        client,
        &ClientMessage::Hello { version: VERSION, ticket: &ticket, start: Start::Turn(0) },
    );
    rig.wait_ms(5);
    rig.play(3);
    assert_eq!(rig.clients[client].turns(), [0, 1, 2]);
    assert_eq!((rig.edge.stats().players, rig.edge.stats().standbys), (1, 0));
}

#[test]
fn a_spectators_standby_cannot_fetch_its_way_past_the_delay() {
    let mut rig = Rig::new();
    let client = standby(&mut rig, Grant::View { serial: 1 });
    rig.says(client, &ClientMessage::Fetch { from: 0, until: 9 });
    rig.play(2);
    assert_eq!(
        (rig.clients[client].turns(), rig.clients[client].bye()),
        (vec![], Some(CloseReason::Malformed))
    );
}

/// Spectators' tickets are easy to come by, so they must not buy a player's share of the edge.
#[test]
fn a_spectators_standby_may_send_no_more_than_a_spectator() {
    let mut rig = Rig::new();
    let clients = [standby(&mut rig, Grant::View { serial: 1 }), standby(&mut rig, seat(0))];
    for client in clients {
        (0..100).for_each(|token| rig.says(client, &ClientMessage::Ping { token }));
    }
    assert_eq!(clients.map(|it| rig.is_read(it)), [false, true]);
}

#[test]
fn a_spectators_standby_is_read_after_the_players() {
    let mut rig = Rig::new();
    let spectator = standby(&mut rig, Grant::View { serial: 1 });
    let player = standby(&mut rig, seat(0));
    [spectator, player].into_iter().for_each(|it| rig.edge.readable(rig.now, ConnId(it)));
    assert_eq!(rig.edge.next_task(rig.now, &mut Vec::new()), Some(Task::Read(ConnId(player))));
}

#[test]
fn a_ticket_is_good_for_one_standby_at_a_time() {
    let mut rig = Rig::new();
    let clients = [standby(&mut rig, seat(0)), standby(&mut rig, seat(0))];
    assert_eq!(clients.map(|it| rig.clients[it].bye()), [Some(CloseReason::Displaced), None]);
}

#[test]
fn a_standby_at_an_edge_that_is_cut_off_or_draining_is_closed() {
    let cut_off = |rig: &mut Rig| rig.hosts.iter_mut().for_each(|host| host.cut_off = true);
    let drain = |rig: &mut Rig| rig.edge.drain(rig.now, Vec::new());
    for fail in [cut_off, drain] {
        let mut rig = Rig::new();
        let client = standby(&mut rig, seat(0));
        fail(&mut rig);
        rig.wait_ms(300);
        assert_eq!(rig.clients[client].bye(), Some(CloseReason::Unreachable));
    }
}

#[test]
fn standbys_make_way_for_spectators_and_both_for_players() {
    let mut rig = Rig::with(Settings { clients_max: 4, ..Settings::default() });
    let standbys = [0, 1, 2, 3].map(|at| standby(&mut rig, seat(at)));
    let is_in = |rig: &mut Rig, clients: &[usize]| {
        rig.wait_ms(50);
        clients.iter().filter(|&&it| rig.clients[it].bye().is_none()).count()
    };
    assert_eq!(is_in(&mut rig, &standbys), 3);
    let viewers = [(); 2].map(|()| rig.spectator(Start::Turn(0)));
    assert_eq!((is_in(&mut rig, &standbys), is_in(&mut rig, &viewers)), (2, 2));
    let players = [4, 5, 6].map(|at| rig.player(at, 0));
    let counts = [&standbys[..], &viewers, &players].map(|clients| is_in(&mut rig, clients));
    assert_eq!(counts, [0, 1, 3]);
}

#[test]
fn standbys_borrow_the_sockets_that_are_kept_free_until_callers_need_them() {
    let mut rig =
        Rig::with(Settings { socket_clients_max: 7, sockets_max: 8, ..Settings::default() });
    let standbys = [0, 1, 2, 3, 4, 5, 6].map(|at| standby(&mut rig, seat(at)));
    let kept =
        |rig: &Rig| standbys.iter().filter(|&&it| rig.edge.pass_use(ConnId(it)).is_some()).count();
    let after_each_caller = [(); 6].map(|()| {
        rig.connect();
        kept(&rig)
    });
    assert_eq!(after_each_caller, [7, 6, 5, 5, 5, 5]);
}

#[test]
fn udp_clients_are_not_limited_by_descriptors() {
    let mut rig =
        Rig::with(Settings { socket_clients_max: 2, sockets_max: 3, ..Settings::default() });
    let over_tcp = [0, 1, 2].map(|at| rig.player(at, 0));
    rig.carrier = SocketKind::Shared;
    let over_udp = [3, 4, 5, 6, 7].map(|at| rig.player(at, 0));
    rig.wait_ms(50);
    assert_eq!(
        over_tcp.map(|it| rig.clients[it].bye()),
        [None, None, Some(CloseReason::Overloaded)]
    );
    assert_eq!(over_udp.map(|it| rig.clients[it].bye()), [None; 5]);
}

#[test]
fn a_players_standby_takes_the_place_of_a_spectators() {
    let mut rig = Rig::with(Settings { clients_max: 4, ..Settings::default() });
    let viewers = [0, 1, 2].map(|serial| standby(&mut rig, Grant::View { serial }));
    let player = standby(&mut rig, seat(0));
    assert_eq!(rig.clients[player].messages(), [ServerMessage::Alive]);
    let full = Some(CloseReason::Overloaded);
    assert_eq!(viewers.map(|it| rig.clients[it].bye()), [None, None, full]);
}

#[test]
fn an_idle_standby_is_closed_within_a_minute_if_its_match_is_gone_or_its_pass_is_revoked() {
    let mut rig = Rig::new();
    rig.hosts[0].revoked = Some(Seat(1));
    let archived = MatchId::new(CellId(0), GROUP, 2);
    let clients = [
        standby(&mut rig, seat(0)),
        standby(&mut rig, seat(1)),
        standby_for(&mut rig, archived, seat(0)),
        standby_for(&mut rig, archived, Grant::View { serial: 1 }),
    ];
    for token in 0..13 {
        clients.into_iter().for_each(|it| rig.says(it, &ClientMessage::Ping { token }));
        rig.play(50);
    }
    use CloseReason::*;
    let byes = [None, Some(BadTicket), Some(NoSuchMatch), Some(NoSuchMatch)];
    assert_eq!(clients.map(|it| rig.clients[it].bye()), byes);
    assert_eq!((rig.clients[clients[0]].turns(), rig.edge.stats().feeds), (vec![], 0));
}

/// Plays turns on a thread that gets to each of its writes 200 ms late.
fn fall_behind(rig: &mut Rig, turns: usize) {
    for _ in 0..turns {
        rig.save_empty(1);
        rig.now += std::time::Duration::from_millis(200);
        rig.wait_ms(5);
    }
}

#[test]
fn an_edge_whose_turns_stay_overdue_turns_returning_clients_away_until_it_has_recovered() {
    let mut rig = Rig::new();
    rig.player(0, 0);
    let recent = returning(&mut rig, seat(2));
    fall_behind(&mut rig, 4);
    assert_eq!(rig.clients[recent].bye(), None, "a failover is a short overload");

    fall_behind(&mut rig, 12);
    let new = returning(&mut rig, seat(3));
    assert_eq!([recent, new].map(|it| rig.clients[it].bye()), [Some(CloseReason::Overloaded); 2]);

    rig.play(40);
    let later = returning(&mut rig, seat(3));
    assert_eq!(rig.clients[later].messages(), [ServerMessage::Alive]);
}

#[test]
fn an_edge_whose_turns_stay_overdue_gives_no_other_standby_a_reason_to_dial_again() {
    let mut rig = Rig::new();
    rig.player(0, 0);
    let recent = standby(&mut rig, seat(2));
    fall_behind(&mut rig, 16);
    let (new, returning) = (standby(&mut rig, seat(3)), returning(&mut rig, seat(1)));
    let byes = [recent, new, returning].map(|it| rig.clients[it].bye());
    assert_eq!(byes, [None, None, Some(CloseReason::Overloaded)]);
}

/// Lets time pass while the leader takes this long to answer each ping.
fn ping_slowly(rig: &mut Rig, ms: u64, pings: usize) {
    rig.hosts[0].ignores = Some(|message| matches!(message, ToHost::Ping));
    rig.wait_ms(150);
    for _ in 0..pings {
        rig.host_says(0, &ToEdge::Pong { connected: true });
        rig.wait_ms(ms);
    }
}

#[test]
fn an_edge_far_from_a_matchs_leader_turns_returning_clients_away_until_the_leader_is_near() {
    let mut rig = Rig::new();
    let (recent, other) = (returning(&mut rig, seat(1)), standby(&mut rig, seat(2)));
    ping_slowly(&mut rig, 200, 15);
    ping_slowly(&mut rig, 1000, 1);
    assert_eq!(rig.clients[recent].bye(), None, "a player needs its standby in a failover");

    ping_slowly(&mut rig, 400, 6);
    rig.host_says(0, &ToEdge::Pong { connected: true });
    let new = returning(&mut rig, Grant::View { serial: 1 });
    rig.elect(1);
    let later = returning(&mut rig, seat(3));
    let refused = Some(CloseReason::Overloaded);
    let byes = [recent, new, other, later].map(|it| rig.clients[it].bye());
    assert_eq!(byes, [refused, refused, None, None]);
}

#[test]
fn an_edge_that_hears_from_no_leader_of_a_match_takes_no_returning_clients() {
    let mut rig = Rig::new();
    rig.edge.upstream_closed(rig.now, node(0));
    let client = returning(&mut rig, seat(1));
    assert_eq!(rig.clients[client].bye(), Some(CloseReason::Overloaded));
}

#[test]
fn an_edge_that_has_just_found_its_cell_again_takes_players_but_no_returning_clients() {
    let mut rig = Rig::new();
    rig.wait_ms(100);
    rig.hosts.iter_mut().for_each(|host| host.cut_off = true);
    rig.wait_ms(10_000);
    rig.hosts.iter_mut().for_each(|host| host.cut_off = false);
    rig.wait_ms(1000);
    let (player, early) = (rig.player(0, 0), returning(&mut rig, seat(1)));
    rig.wait_ms(3000);
    let later = returning(&mut rig, seat(1));
    let byes = [player, early, later].map(|it| rig.clients[it].bye());
    assert_eq!(byes, [None, Some(CloseReason::Overloaded), None]);
}

#[test]
fn an_older_standby_gets_no_turn_that_it_cannot_read() {
    let mut rig = Rig::new();
    let clients = [0, 1].map(|it| standby(&mut rig, seat(it)));
    rig.says(clients[1], &ClientMessage::Ping { token: SPEAKS_VERSION_2 });
    clients.iter().for_each(|&it| rig.says(it, &ClientMessage::Fetch { from: 0, until: 9 }));
    rig.wait_ms(20);

    rig.host_says(0, &ToEdge::NeedsVersion2 { feed: rig.hosts[0].feed.unwrap() });
    rig.save_empty(1);
    rig.save(|turn| turn.event(Event::BackendInput { payload: vec![1] }));
    rig.play(1);
    assert_eq!(clients.map(|it| rig.clients[it].turns()), [run(0..1), run(0..3)]);
}

/// The standbys' writes are queued first, and each takes a millisecond.
#[test]
fn a_dead_machines_players_do_not_wait_for_turns_that_came_later() {
    let mut rig = Rig::with(Settings { seats_per_task: 1, ..Settings::default() });
    (0..2).for_each(|seat| _ = rig.player(seat, 0));
    rig.play(20);
    for at in 2..8 {
        let guest = standby(&mut rig, seat(at));
        rig.says(guest, &ClientMessage::Watch { primary: NodeId(8) });
    }
    rig.host_says(1, &ToEdge::Suspects { node: NodeId(8) });
    for _ in 0..6 {
        rig.save_empty(1);
        let task = rig.edge.next_task(rig.now, &mut Vec::new());
        assert!(matches!(task, Some(Task::Write { .. })), "{task:?}");
        rig.now += std::time::Duration::from_millis(1);
    }
}
