//! The gate and the meter, as a driver sees them. The simulator's `load` tests show their effect.

use crate::rig::*;
use ironfield_protocol::format::Format;
use std::net::IpAddr;
use std::time::Duration;

const FLOODER: IpAddr = IpAddr::V4(std::net::Ipv4Addr::new(198, 51, 100, 7));

/// Connects from `ip`, and has a handshake waiting to be read.
fn call(rig: &mut Rig, ip: IpAddr) -> usize {
    let client = rig.connect_from(ip);
    rig.edge.readable(rig.now, ConnId(client));
    client
}

/// Takes tasks without letting time pass, and returns the clients that they were for.
fn served(rig: &mut Rig, count: usize) -> Vec<usize> {
    let mut clients = Vec::new();
    for _ in 0..count {
        match rig.edge.next_task(rig.now, &mut Vec::new()) {
            Some(Task::Read(conn) | Task::Write { conn, .. } | Task::Close(conn)) => {
                clients.push(conn.0)
            }
            Some(Task::WriteEach) => clients.extend(rig.seat_writes().iter().map(|it| it.conn.0)),
            Some(Task::Job(job)) => panic!("nobody asked for {job:?}"),
            None => break,
        }
    }
    clients
}

#[test]
fn addresses_take_turns_however_many_callers_each_has() {
    let mut rig = Rig::new();
    (0..500).for_each(|_| _ = call(&mut rig, FLOODER));
    let honest = call(&mut rig, [192, 0, 2, 1].into());
    assert_eq!(served(&mut rig, 3), [0, honest, 1]);
}

#[test]
fn a_subscribers_ipv6_addresses_count_as_one() {
    let mut rig = Rig::new();
    (0..500).for_each(|host| _ = call(&mut rig, [0x2001, 0xdb8, 0, 1, 0, 0, 0, host].into()));
    let honest = call(&mut rig, [0x2001, 0xdb8, 0, 2, 0, 0, 0, 1].into());
    assert_eq!(served(&mut rig, 2), [0, honest]);
}

#[test]
fn an_address_with_too_many_waiting_is_refused_and_others_are_not() {
    let mut rig = Rig::new();
    let flood: Vec<_> = (0..1100).map(|_| call(&mut rig, FLOODER)).collect();
    let honest = call(&mut rig, [192, 0, 2, 1].into());
    let refused: Vec<_> = flood.into_iter().filter(|&it| rig.clients[it].is_closed).collect();
    assert_eq!(refused, Vec::from_iter(1024..1100));
    assert!(!rig.clients[honest].is_closed);
}

#[test]
fn a_full_gate_takes_its_room_from_the_address_that_holds_the_most() {
    let mut rig = Rig::with(Settings { unauthenticated_max: 10, ..Settings::default() });
    let slow = rig.connect();
    let flood: Vec<_> = (0..100).map(|_| rig.connect_from(FLOODER)).collect();
    assert!(!rig.clients[slow].is_closed);
    assert_eq!(flood.iter().filter(|&&it| !rig.clients[it].is_closed).count(), 9);
}

#[test]
fn an_address_that_never_shows_a_ticket_waits_behind_spectators_until_it_does() {
    let mut rig = Rig::new();
    let viewer = rig.spectator(Start::Turn(0));
    rig.wait_ms(50);
    let goes_first = |rig: &mut Rig| {
        let caller = call(rig, [192, 0, 2, 1].into());
        rig.save_empty(1);
        let order = served(rig, 3);
        rig.edge.closed(rig.now, ConnId(caller));
        assert!(order.contains(&viewer));
        order[0] == caller
    };
    assert!((0..3000).all(|_| goes_first(&mut rig)));
    assert!((0..100).map(|_| goes_first(&mut rig)).last() == Some(false));
    rig.player(0, 0);
    assert!(goes_first(&mut rig));
}

#[test]
fn raw_bytes_are_charged_even_if_they_carry_nothing() {
    let mut rig = Rig::new();
    let (caller, player) = (rig.connect(), rig.player(0, 0));
    for (client, raw_len) in [(caller, 20_000), (player, 600_000)] {
        assert!(rig.is_read(client));
        rig.edge.receive(rig.now, ConnId(client), raw_len, &[]);
        assert!(!rig.is_read(client));
        // It is read again once it has paid, without another word from the driver.
        rig.wait_ms(300);
        assert_eq!(rig.clients[client].reads.len(), 2);
    }
}

#[test]
fn a_client_whose_reads_are_dear_gets_a_fiftieth_of_the_thread() {
    let mut rig = Rig::new();
    let player = ConnId(rig.player(0, 0));
    let mut spent_ms = 0;
    for _ in 0..10_000 {
        rig.edge.readable(rig.now, player);
        let task = rig.edge.next_task(rig.now, &mut Vec::new());
        spent_ms += u32::from(task == Some(Task::Read(player)));
        rig.now += Duration::from_millis(1);
    }
    assert!((200..=225).contains(&spent_ms), "{spent_ms} ms of 10 s");
}

#[test]
fn a_client_that_does_not_close_after_its_bye_is_closed_in_time_or_when_its_socket_is_needed() {
    let mut rig = Rig::with(Settings { sockets_max: 3, ..Settings::default() });
    let displaced = [rig.player(0, 0), rig.player(0, 0)];
    rig.player(0, 0);
    rig.wait_ms(100);
    assert_eq!(displaced.map(|it| rig.clients[it].is_closed), [false, false]);
    rig.player(1, 0);
    assert_eq!(displaced.map(|it| rig.clients[it].is_closed), [true, false]);
    rig.wait_ms(15_100);
    assert!(rig.clients[displaced[1]].is_closed);
}

#[test]
fn a_caller_that_hangs_up_is_never_read_but_a_player_that_does_is() {
    let mut rig = Rig::new();
    let player = rig.player(0, 0);
    rig.wait_ms(50);
    let caller = call(&mut rig, FLOODER);
    for client in [caller, player] {
        if !rig.edge.hung_up(rig.now, ConnId(client)) {
            rig.edge.readable(rig.now, ConnId(client));
        }
    }
    assert_eq!(served(&mut rig, 2), [player]);
}

#[test]
fn only_a_few_pages_are_asked_of_a_host_before_it_answers() {
    let mut rig = Rig::new();
    rig.save_empty(5000);
    rig.player(0, 5000);
    rig.wait_ms(50);
    let viewers = Vec::from_iter((0..40).map(|page| rig.spectator(Start::Turn(page * 100))));
    served(&mut rig, 1000);
    let (mut out, mut pages_asked) = (Vec::new(), 0);
    while rig.edge.poll_upstream(rig.now, &mut out).is_some() {
        let messages = frame::each(&out).map(|body| Format::NEWEST.decode(body.unwrap()).unwrap());
        pages_asked += messages.filter(|message| matches!(message, ToHost::Fetch { .. })).count();
    }
    assert_eq!(pages_asked, 6);
    // Those six are never answered. They are given up in time, and everybody is served.
    rig.play(40);
    assert!(viewers.iter().all(|&viewer| rig.clients[viewer].turns().contains(&5000)));
}

/// Closing a socket costs more than writing a turn, and thousands may close at once.
#[test]
fn clients_that_have_hung_up_are_read_after_the_turns_of_the_others() {
    let mut rig = Rig::new();
    let (leaver, stayer) = (rig.player(0, 0), rig.player(1, 0));
    rig.wait_ms(50);
    assert!(!rig.edge.hung_up(rig.now, ConnId(leaver)));
    rig.edge.readable(rig.now, ConnId(leaver));
    rig.save_empty(1);
    // A write to the leaver would fail, and its socket would be closed with its last words unread.
    assert_eq!(served(&mut rig, 4), [stayer, leaver]);
    assert_eq!(rig.clients[leaver].turns(), [0u32; 0]);
}

/// An edge that needs a task for each player, so that a slice of one task leaves turns unwritten.
fn slow_rig() -> Rig {
    Rig::with(Settings { seats_per_task: 1, ..Settings::default() })
}

/// Has turns wait at the end of every time slice for over a second, as on a thread that is short of time.
fn fall_behind(rig: &mut Rig) {
    (0..2).for_each(|player| rig.says(player, &ClientMessage::Ping { token: 0 }));
    rig.wait_ms(5);
    stay_full(rig, 170);
}

/// Leaves a turn unwritten at the end of each of these slices, though none waits for long.
fn stay_full(rig: &mut Rig, slices: usize) {
    for _ in 0..slices {
        rig.save_empty(1);
        rig.edge.next_task(rig.now, &mut Vec::new());
        rig.now += Duration::from_millis(6);
        rig.edge.tick(rig.now);
        assert_eq!(rig.edge.next_task(rig.now, &mut Vec::new()), None);
    }
    rig.wait_ms(50);
}

/// Plays for three seconds, and returns how many of a player's turns shared a write with the next.
fn turns_held(rig: &mut Rig, player: usize) -> usize {
    let client = &mut rig.clients[player];
    (client.writes, client.received) = Default::default();
    rig.play(30);
    assert!(rig.clients[player].turns().len() >= 30);
    30 - rig.clients[player].writes.len()
}

#[test]
fn a_thread_that_has_fallen_behind_writes_turns_in_pairs_for_a_while() {
    let mut rig = slow_rig();
    let players = [0, 1].map(|seat| rig.player(seat, 0));
    rig.wait_ms(50);
    let held = |rig: &mut Rig, relapses| {
        fall_behind(rig);
        for _ in 0..relapses {
            rig.play(11);
            fall_behind(rig);
        }
        let held = turns_held(rig, players[0]);
        assert_eq!(turns_held(rig, players[0]), 0);
        held
    };
    let held = [0, 3, 0].map(|relapses| held(&mut rig, relapses));
    assert!(matches!(held, [1, 9..=10, 1]), "{held:?}");
}

#[test]
fn a_thread_that_is_full_for_a_moment_writes_pairs_only_if_that_keeps_a_crowd_waiting() {
    for (callers, is_a_crowd) in [(0, false), (99, false), (100, true)] {
        let mut rig = slow_rig();
        let players = [0, 1].map(|seat| rig.player(seat, 0));
        rig.wait_ms(50);
        for _ in 0..callers {
            let caller = rig.connect();
            rig.edge.readable(rig.now, ConnId(caller));
        }
        stay_full(&mut rig, 26);
        assert_eq!(turns_held(&mut rig, players[0]) > 0, is_a_crowd);
    }
}

#[test]
fn a_thread_that_was_only_stopped_for_a_while_writes_no_pairs() {
    let mut rig = slow_rig();
    let players = [0, 1].map(|seat| rig.player(seat, 0));
    rig.wait_ms(50);
    for _ in 0..3 {
        rig.save_empty(1);
        rig.edge.next_task(rig.now, &mut Vec::new());
        rig.now += Duration::from_millis(110);
        rig.edge.tick(rig.now);
        assert_eq!(rig.edge.next_task(rig.now, &mut Vec::new()), None);
    }
    rig.wait_ms(50);
    rig.clients[players[0]].writes.clear();
    rig.play(10);
    assert_eq!(rig.clients[players[0]].writes.len(), 10);
}

#[test]
fn a_turn_that_is_held_for_the_next_goes_in_time_if_none_comes() {
    let mut rig = slow_rig();
    let players = [0, 1].map(|seat| rig.player(seat, 0));
    rig.wait_ms(50);
    for _ in 0..2 {
        fall_behind(&mut rig);
        rig.save_empty(1);
        rig.wait_ms(160);
        let newest = rig.log.len() as TurnNumber - 1;
        assert!(players.iter().all(|&it| rig.clients[it].turns().last() == Some(&newest)));
    }
}

/// The hosts would otherwise move players away from it for good, because one has once joined a long match.
#[test]
fn a_thread_does_not_report_a_joiners_old_turns_as_its_load() {
    let mut rig = Rig::new();
    rig.save_empty(5000);
    let player = rig.player(0, 0);
    rig.play(100);
    rig.wait_ms(500);
    assert_eq!(rig.clients[player].turns(), run(0..5100));
    let reports = rig.hosts[0].all_received().filter_map(|message| match message {
        ToHost::Beats { player_turns, .. } => Some(player_turns),
        _ => None,
    });
    let reported = reports.last().unwrap();
    assert!((100..=120).contains(&reported), "{reported}");
}

/// The hosts shun no node if its peers say that they are full.
#[test]
fn an_idle_thread_reports_itself_full_while_it_is_short_of_packets() {
    let mut rig = Rig::new();
    let is_full = [false, true, false].map(|is_short| {
        rig.edge.set_short_of_packets(is_short);
        for _ in 0..200 {
            rig.edge.sleep(rig.now, rig.now + Duration::from_millis(5));
            rig.wait_ms(5);
        }
        let reports = rig.hosts[0].all_received().filter_map(|message| match message {
            ToHost::Beats { beats, .. } => Some(beats.busy),
            _ => None,
        });
        reports.last().unwrap() >= ironfield_protocol::beat::Beats::FULL
    });
    assert_eq!(is_full, [false, true, false]);
}
