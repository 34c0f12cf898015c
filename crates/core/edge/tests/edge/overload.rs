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
