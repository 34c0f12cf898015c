//! A thread that is short of time goes on serving its players, and finishes the callers that it has begun.

use crate::rig::*;
use std::net::Ipv4Addr;
use std::time::Duration;

fn source(address: u32, is_verified: bool) -> Source {
    Source { ip: Ipv4Addr::from_bits(address).into(), is_verified }
}

/// Offers the edge a first packet, as a driver would, and returns whether it was let in.
fn call(rig: &mut Rig, source: Source) -> bool {
    let is_let_in = rig.edge.lets_in(rig.now, source, !source.is_verified);
    if is_let_in {
        let caller = rig.call_from(source);
        rig.edge.readable(rig.now, ConnId(caller));
    }
    is_let_in
}

/// Takes tasks until it is time to poll, each of which takes a millisecond.
fn work(rig: &mut Rig) -> Vec<Task> {
    std::iter::from_fn(|| {
        let task = rig.edge.next_task(rig.now, &mut Vec::new());
        rig.now += Duration::from_millis(1);
        task
    })
    .collect()
}

/// Lets time pass, in which the thread never catches up and these players go on pinging.
fn stay_short(rig: &mut Rig, tenths_of_a_second: u32, players: &[usize]) {
    for token in 0..tenths_of_a_second {
        rig.edge.note_short_of_time(rig.now);
        players.iter().for_each(|&it| rig.says(it, &ClientMessage::Ping { token }));
        rig.play(1);
    }
}

#[test]
fn players_get_as_long_as_a_long_poll_took_and_their_packets_leave_together() {
    for (poll_ms, tasks) in [(5, 6), (100, 102), (3000, 504)] {
        let mut rig = Rig::new();
        rig.has_every_match = true;
        let join = |room| {
            let id = MatchId::new(CellId(0), GROUP, room);
            rig.hello(id, Grant::Seat(Seat(0)), Start::Turn(0))
        };
        let players = Vec::from_iter((0..600).map(join));
        rig.wait_ms(20);
        rig.now += Duration::from_millis(poll_ms);
        players.iter().for_each(|&it| rig.says(it, &ClientMessage::Ping { token: 9 }));
        assert!(rig.edge.next_task(rig.now, &mut Vec::new()).is_some());
        assert_eq!(rig.edge.holds_packets(), poll_ms > 5);
        assert_eq!(work(&mut rig).len(), tasks);
        assert!(!rig.edge.holds_packets());
    }
}

#[test]
fn a_full_thread_lets_few_callers_wait_and_all_who_have_echoed_a_cookie() {
    for (is_short, is_verified, let_in) in
        [(false, false, 900), (true, false, 16), (true, true, 900)]
    {
        let mut rig = Rig::new();
        if is_short {
            rig.edge.note_short_of_time(rig.now);
        }
        assert_eq!((0..900).filter(|&it| call(&mut rig, source(it, is_verified))).count(), let_in);
    }
}

#[test]
fn a_full_thread_that_answers_many_callers_lets_as_many_wait() {
    let mut rig = Rig::new();
    (0..500).for_each(|it| _ = call(&mut rig, source(it, false)));
    rig.wait_ms(5);
    rig.edge.note_short_of_time(rig.now);
    assert_eq!((1000..2000).filter(|&it| call(&mut rig, source(it, false))).count(), 500);
}

#[test]
fn a_crowd_is_thinned_out_for_as_long_as_it_calls_and_one_address_is_not() {
    for (addresses, is_thinned) in [(5000, true), (1, false)] {
        let mut rig = Rig::new();
        for round in 0..10 {
            rig.now += Duration::from_millis(100);
            rig.edge.note_short_of_time(rig.now);
            rig.edge.tick(rig.now);
            (0..500)
                .for_each(|it| _ = call(&mut rig, source((500 * round + it) % addresses, false)));
        }
        assert_eq!(rig.edge.thinning() > 1, is_thinned);
        assert_eq!(call(&mut rig, source(9999, false)), !is_thinned);
        stay_short(&mut rig, 25, &[]);
        assert_eq!(rig.edge.thinning(), 0);
    }
}

#[test]
fn the_hello_of_a_finished_handshake_is_read_ahead_of_other_callers() {
    let mut rig = Rig::new();
    (0..500).for_each(|it| _ = call(&mut rig, source(it, false)));
    let opened = ConnId(rig.call_from(source(9999, true)));
    rig.edge.note_handshake(rig.now, opened);
    rig.edge.readable(rig.now, opened);
    assert_eq!(work(&mut rig)[0], Task::Read(opened));
    assert_eq!(rig.edge.stats().sheddable_us, 6000, "a stranger is no cost of live matches");
}

#[test]
fn an_overloaded_edge_keeps_its_players_through_a_slow_failover_but_not_for_ever() {
    let mut rig = Rig::new();
    let (player, spectator) = (rig.player(0, 0), rig.spectator(Start::Turn(0)));
    stay_short(&mut rig, 40, &[player]);
    rig.hosts[0].silent = true;
    stay_short(&mut rig, 190, &[player]);
    let sent_away = Some(CloseReason::Unreachable);
    assert_eq!([player, spectator].map(|it| rig.clients[it].bye()), [None, sent_away]);
    stay_short(&mut rig, 20, &[player]);
    assert_eq!(rig.clients[player].bye(), sent_away);
}

#[test]
fn an_overloaded_edge_that_is_cut_off_lets_a_player_go_before_its_seat_is_dropped() {
    let mut rig = Rig::new();
    rig.spec.drop_after_s = 10;
    let player = rig.player(0, 0);
    stay_short(&mut rig, 40, &[player]);
    rig.hosts.iter_mut().for_each(|host| host.silent = true);
    stay_short(&mut rig, 80, &[player]);
    assert_eq!(rig.clients[player].bye(), Some(CloseReason::Unreachable));
}

#[test]
fn a_failovers_burst_does_not_keep_a_player_from_a_better_edge() {
    let mut rig = Rig::new();
    let player = rig.player(0, 0);
    rig.play(5);
    rig.hosts[0].silent = true;
    stay_short(&mut rig, 20, &[player]);
    assert_eq!(rig.clients[player].bye(), Some(CloseReason::Unreachable));
}

#[test]
fn an_overloaded_edge_waits_longer_for_its_hosts_answers_to_a_player() {
    let mut rig = Rig::new();
    stay_short(&mut rig, 40, &[]);
    rig.hosts[0].ignores = Some(|it| matches!(it, ToHost::Attach { .. }));
    let player = rig.player(0, 0);
    stay_short(&mut rig, 190, &[player]);
    assert_eq!(rig.clients[player].bye(), None);
    stay_short(&mut rig, 20, &[player]);
    assert_eq!(rig.clients[player].bye(), Some(CloseReason::Overloaded));
}

#[test]
fn a_quitter_is_reported_as_soon_at_an_overloaded_edge() {
    let mut rig = Rig::new();
    let quitter = rig.player(0, 0);
    stay_short(&mut rig, 162, &[]);
    assert_eq!(rig.clients[quitter].bye(), Some(CloseReason::TimedOut));
    let is_dated = |it: &ToHost| matches!(it, ToHost::Detach { silent_ms: 16_000.., .. });
    assert_eq!(rig.hosts[0].count(is_dated), 1);
}

#[test]
fn a_full_thread_keeps_its_standbys_while_every_host_seems_silent() {
    let mut rig = Rig::new();
    let (match_id, grant) = (match_id(), Grant::Seat(Seat(0)));
    let ticket = Ticket { match_id, grant, expires_unix_s: 1000, generation: Default::default() };
    let standby = rig.connect();
    rig.says(standby, &ClientMessage::Standby { version: VERSION, ticket: &keys().sign(&ticket) });
    rig.hosts.iter_mut().for_each(|host| host.silent = true);
    stay_short(&mut rig, 20, &[]);
    assert_eq!(rig.clients[standby].bye(), None);
    rig.wait_ms(2200);
    assert_eq!(rig.clients[standby].bye(), Some(CloseReason::Unreachable));
}

#[test]
fn turns_that_only_spectators_want_are_counted_apart() {
    let mut rig = Rig::new();
    rig.spectator(Start::Turn(0));
    rig.wait_ms(50);
    rig.play(3);
    rig.player(0, 0);
    rig.play(2);
    assert_eq!(rig.edge.turns_received(), (5, 3));
}

#[test]
fn an_edges_own_freeze_is_no_part_of_a_players_silence() {
    let mut rig = Rig::new();
    let (silent, broken) = (rig.player(0, 0), rig.player(1, 0));
    rig.play(10);
    rig.now += Duration::from_secs(20);
    rig.edge.closed(rig.now, ConnId(broken));
    rig.play(140);
    let is_undated = |it: &ToHost| matches!(it, ToHost::Detach { silent_ms: 0, .. });
    assert_eq!(rig.hosts[0].count(is_undated), 1, "the freeze counts against a line that broke");
    assert_eq!(rig.clients[silent].bye(), None, "the freeze counts against a silent line");
    rig.play(12);
    let is_dated = |it: &ToHost| matches!(it, ToHost::Detach { silent_ms: 16_000..16_200, .. });
    assert_eq!(rig.hosts[0].count(is_dated), 1);
}

/// An edge that has been short of time for long enough to count as overloaded.
fn overloaded() -> Rig {
    let mut rig = Rig::new();
    rig.has_every_match = true;
    stay_short(&mut rig, 40, &[]);
    rig
}

/// Gives the edge this many players, and has each ping.
fn pinging_players(rig: &mut Rig, rooms: std::ops::Range<u32>) -> Vec<usize> {
    let join = |room| {
        let id = MatchId::new(CellId(0), GROUP, room as _);
        rig.hello(id, Grant::Seat(Seat(0)), Start::Turn(0))
    };
    let players = Vec::from_iter(rooms.map(join));
    rig.wait_ms(20);
    players.iter().for_each(|&it| rig.says(it, &ClientMessage::Ping { token: 9 }));
    players
}

fn standby(rig: &mut Rig) -> (usize, String) {
    let (match_id, grant) = (match_id(), Grant::Seat(Seat(0)));
    let ticket = Ticket { match_id, grant, expires_unix_s: 1000, generation: Default::default() };
    let (standby, ticket) = (rig.connect(), keys().sign(&ticket));
    rig.says(standby, &ClientMessage::Standby { version: VERSION, ticket: &ticket });
    rig.wait_ms(5);
    (standby, ticket)
}

#[test]
fn an_overloaded_thread_takes_few_sockets_at_a_time_and_a_failovers_burst_takes_all() {
    for (mut rig, taken) in [(Rig::new(), 900), (overloaded(), 16)] {
        rig.edge.note_short_of_time(rig.now);
        let (now, edge) = (rig.now, &mut rig.edge);
        let takes =
            |&it: &u32| edge.takes_a_socket(now) && edge.lets_socket_in(now, now, source(it, true));
        assert_eq!((0..900).filter(takes).count(), taken);
        assert_eq!(rig.edge.wants_a_short_backlog(rig.now), taken < 900);
    }
}

#[test]
fn a_stale_socket_shortens_the_backlog_until_the_overload_ends_and_one_address_does_not() {
    let mut rig = overloaded();
    for _ in 0..900 {
        assert!(rig.edge.takes_a_socket(rig.now));
        if rig.edge.lets_socket_in(rig.now, rig.now, source(1, true)) {
            let caller = rig.call_from(source(1, true));
            rig.edge.readable(rig.now, ConnId(caller));
        }
    }
    assert_eq!(rig.edge.stats().unauthenticated, 16);
    assert!(!rig.edge.wants_a_short_backlog(rig.now));
    assert!(!rig.edge.lets_socket_in(rig.now, rig.now - Duration::from_secs(3), source(2, true)));
    assert!(rig.edge.wants_a_short_backlog(rig.now));
    rig.wait_ms(2000);
    assert!(!rig.edge.wants_a_short_backlog(rig.now));
}

#[test]
fn callers_get_a_third_of_an_overloaded_thread_whose_turns_never_end() {
    let mut rig = overloaded();
    pinging_players(&mut rig, 0..600);
    (0..300).for_each(|it| _ = call(&mut rig, source(it, true)));
    // The first pass makes up for this wait.
    rig.edge.next_task(rig.now, &mut Vec::new());
    rig.now += Duration::from_millis(200);
    let tasks = Vec::from_iter((0..60).flat_map(|_| work(&mut rig)));
    let reads = tasks.iter().filter(|it| matches!(it, Task::Read(_))).count();
    assert!((30..45).contains(&(100 * reads / tasks.len())), "{reads} of {}", tasks.len());
}

#[test]
fn an_overloaded_edge_welcomes_a_player_ahead_of_its_queue() {
    let mut rig = overloaded();
    let players = pinging_players(&mut rig, 1..100);
    rig.hosts[0].ignores = Some(|it| matches!(it, ToHost::Attach { .. }));
    let player = rig.player(0, 0);
    rig.wait_ms(20);
    players.iter().for_each(|&it| rig.says(it, &ClientMessage::Ping { token: 10 }));
    let attach = rig.hosts[0].received().into_iter().rev().find_map(|it| match it {
        ToHost::Attach { feed, seat, conn, .. } => Some((feed, seat, conn)),
        _ => None,
    });
    let (feed, seat, conn) = attach.unwrap();
    let epoch = ironfield_protocol::upstream::Epoch { term: 1, count: 1 };
    rig.host_says(0, &ToEdge::Attached { feed, seat, conn, epoch, first_seq: 0 });
    assert_eq!(work(&mut rig)[0], Task::Write { conn: ConnId(player), is_last: false });
}

#[test]
fn a_hello_that_is_read_after_its_standby_has_hung_up_takes_no_seat() {
    let mut rig = Rig::new();
    let (standby, ticket) = standby(&mut rig);
    assert!(!rig.edge.hung_up(rig.now, ConnId(standby)));
    rig.says(
        standby,
        &ClientMessage::Hello { version: VERSION, ticket: &ticket, start: Start::Turn(0) },
    );
    rig.wait_ms(50);
    assert_eq!(rig.hosts[0].count(|it| matches!(it, ToHost::Attach { .. })), 0);
}

#[test]
fn an_overloaded_edge_opens_no_feed_for_a_standby_while_its_own_turns_are_overdue() {
    for (wait_ms, feeds) in [(0, 2), (200, 1)] {
        let mut rig = overloaded();
        let (standby, _) = standby(&mut rig);
        pinging_players(&mut rig, 7777..7778);
        rig.now += Duration::from_millis(wait_ms);
        rig.says(standby, &ClientMessage::Fetch { from: 0, until: 2 });
        assert_eq!(rig.edge.stats().feeds, feeds);
    }
}

#[test]
fn an_edge_whose_inputs_wait_for_long_is_overloaded_at_once() {
    for (wait_ms, is_overloaded) in [(300, false), (700, true)] {
        let mut rig = Rig::new();
        let player = rig.player(0, 0);
        rig.play(50);
        rig.edge.readable(rig.now, ConnId(player));
        rig.now += Duration::from_millis(wait_ms);
        rig.edge.note_short_of_time(rig.now);
        let stale = rig.now - Duration::from_secs(3);
        assert_eq!(!rig.edge.lets_socket_in(rig.now, stale, source(1, true)), is_overloaded);
    }
}

#[test]
fn a_player_that_a_slow_edge_has_left_ten_seconds_behind_needs_no_page_from_the_host() {
    let mut rig = Rig::new();
    let player = rig.player(0, 0);
    stay_short(&mut rig, 60, &[player]);
    let pages = |rig: &Rig| rig.hosts[0].count(|it| matches!(it, ToHost::Fetch { .. }));
    let before = pages(&rig);
    rig.save_empty(100);
    rig.wait_ms(50);
    assert_eq!(rig.clients[player].turns(), run(0..160));
    assert_eq!(pages(&rig), before);
}

#[test]
fn a_thawed_edge_keeps_its_players_while_its_hosts_thaw_too() {
    let mut rig = Rig::new();
    let player = rig.player(0, 0);
    rig.play(50);
    rig.hosts.iter_mut().for_each(|host| host.silent = true);
    rig.now += Duration::from_secs(3);
    rig.wait_ms(1500);
    assert_eq!(rig.clients[player].bye(), None);
    rig.wait_ms(600);
    assert_eq!(rig.clients[player].bye(), Some(CloseReason::Unreachable));
}
