use crate::rig::*;
use ironfield_client::Notice;
use ironfield_protocol::client::{Action, ClientMessage, CloseReason, ServerMessage, Start};
use ironfield_protocol::limits::WINDOW_INPUTS;
use ironfield_protocol::turn::Event;
use ironfield_protocol::{EdgeAddress, NodeId, Pass, Seat};
use std::time::Duration;

const PRIMARY: usize = 0;
const STANDBY: usize = 1;

/// Plays on `primary` until another connection is dialled, and returns that connection's node.
fn next_dial(rig: &mut Rig, primary: usize) -> u32 {
    let before = rig.conns.len();
    for _ in 0..600 {
        rig.live(primary, 1);
        if rig.conns.len() > before {
            return rig.conns[before].node;
        }
    }
    panic!("nothing was dialled in a minute");
}

/// A player at edge 1 whose standby at edge 2 has been accepted.
fn with_standby() -> Rig {
    opening_a_standby(Rig::with(Some(SEAT), true))
}

fn opening_a_standby(mut rig: Rig) -> Rig {
    rig.welcome(PRIMARY);
    assert_eq!(next_dial(&mut rig, PRIMARY), 2);
    assert!(matches!(
        rig.conns[STANDBY].messages()[..],
        [ClientMessage::Standby { .. }, ClientMessage::Watch { primary: NodeId(1) }]
    ));
    rig.live(PRIMARY, 1);
    rig.say(STANDBY, ServerMessage::Alive);
    rig.notices.clear();
    rig
}

#[test]
fn a_player_goes_to_its_new_home_by_way_of_a_standby_and_does_not_come_back() {
    let mut rig = with_standby();
    rig.say(PRIMARY, ServerMessage::Home { edges: vec![edge(9), edge(3)] });
    assert_eq!(rig.conns[2].node, 9);
    assert!(matches!(rig.conns[2].messages()[0], ClientMessage::Return { .. }));
    let says_hello = |it: &ClientMessage| matches!(it, ClientMessage::Hello { .. });
    for _ in 0..200 {
        if !rig.conns[2].messages().iter().any(says_hello) {
            rig.say(2, ServerMessage::Alive);
            rig.live(PRIMARY, 1);
        }
    }
    assert!(rig.conns[2].messages().iter().any(says_hello) && rig.conns[PRIMARY].open);
    rig.welcome(2);
    assert_eq!(rig.conns[3].node, 3, "the standby follows the new list");
    assert!(!rig.notices.contains(&Notice::Interrupted));
}

/// The turns that each `Fetch` has asked for, counted from `first`.
fn fetches(rig: &Rig, first: usize) -> Vec<(usize, usize)> {
    let range = |message| match message {
        ClientMessage::Fetch { from, until } => {
            Some((from as usize - first, until as usize - first))
        }
        _ => None,
    };
    rig.conns[STANDBY].messages().into_iter().filter_map(range).collect()
}

/// Holds one turn up on the first connection until the next has closed, and then plays `calm` more.
fn stall(rig: &mut Rig, calm: u32) {
    let first = rig.close(&[], &[]);
    rig.close(&[], &[]);
    rig.wait(230);
    rig.deliver(PRIMARY, first);
    for _ in 0..calm {
        rig.live(PRIMARY, 1);
        rig.say(STANDBY, ServerMessage::Alive);
    }
}

#[test]
fn a_false_alarm_costs_one_message_and_keeps_the_seat() {
    let mut rig = with_standby();
    rig.live(PRIMARY, 10);
    let late = rig.close(&[], &[]);
    rig.wait(250);
    rig.deliver(PRIMARY, late);
    rig.deliver(STANDBY, late);
    rig.live(PRIMARY, 10);
    assert_eq!(fetches(&rig, late), [(0, 3)]);
    assert_eq!(rig.played, Vec::from_iter(0..rig.log.len() as u32));
    assert_eq!((rig.session.edge(), &rig.notices[..]), (Some(NodeId(1)), &[][..]));
}

#[test]
fn an_edge_that_has_just_named_a_dead_node_is_given_longer_before_the_standby_is_asked() {
    let mut rig = with_standby();
    rig.live(PRIMARY, 10);
    rig.say(PRIMARY, ServerMessage::Advice { is_congested: false, down: vec![NodeId(7)] });
    let mut fetches_after_a_late_turn = |calm| {
        rig.live(PRIMARY, calm);
        let late = rig.close(&[], &[]);
        rig.wait(280);
        rig.deliver(PRIMARY, late);
        fetches(&rig, 0).len()
    };
    assert_eq!([1, 20].map(&mut fetches_after_a_late_turn), [0, 1]);
}

#[test]
fn a_congested_edge_is_given_longer_before_the_standby_is_asked_or_takes_the_seat() {
    let mut rig = with_standby();
    rig.live(PRIMARY, 10);
    rig.session.set_congested(true);
    let said = rig.conns[STANDBY].messages().len();
    rig.wait(700);
    assert_eq!(rig.conns[STANDBY].messages().len(), said);
    rig.wait(600);
    let is_hello = |message: &ClientMessage| matches!(message, ClientMessage::Hello { .. });
    assert!(rig.conns[STANDBY].messages().iter().any(is_hello));
}

#[test]
fn an_edge_that_has_just_been_slow_is_given_longer_before_the_standby_takes_the_seat() {
    for (calm, is_patient) in [(10, true), (110, false)] {
        let mut rig = with_standby();
        rig.wait(130);
        stall(&mut rig, calm);
        let is_hello = |message: &ClientMessage| matches!(message, ClientMessage::Hello { .. });
        let has_moved = |rig: &Rig| rig.conns[STANDBY].messages().iter().any(is_hello);
        rig.wait(950);
        assert_eq!(has_moved(&rig), !is_patient);
        rig.wait(400);
        assert!(has_moved(&rig));
    }
}

#[test]
fn a_standby_that_is_crowded_out_is_not_replaced_for_four_times_the_usual_wait() {
    let waits = (0..20).map(|seed| {
        let mut rig = opening_a_standby(Rig::seeded(Some(SEAT), true, seed));
        rig.bye(STANDBY, CloseReason::Overloaded);
        let before = rig.log.len();
        next_dial(&mut rig, PRIMARY);
        rig.log.len() - before
    });
    let periods = Vec::from_iter(waits);
    assert!(periods.iter().all(|it| (40..=401).contains(it)), "{periods:?}");
}

#[test]
fn the_standby_carries_turns_and_inputs_and_then_takes_the_seat_with_no_interruption() {
    let mut rig = with_standby();
    let (first, seq) = (rig.log.len(), rig.send(b"move"));
    rig.wait(150);
    rig.live(STANDBY, 2);
    assert_eq!(fetches(&rig, first), [(0, 3), (1, 11)]);
    assert_eq!(rig.conns[STANDBY].input_seqs(), [seq]);

    rig.turn(STANDBY, &[(seq, b"move")], &[]);
    let is_hello =
        |it: &ClientMessage| matches!(it, ClientMessage::Hello { start: Start::Turn(_), .. });
    assert!((0..14).any(|_| {
        rig.live(STANDBY, 1);
        rig.conns[STANDBY].messages().iter().any(is_hello)
    }));
    rig.welcome(STANDBY);
    assert_eq!(
        rig.notices,
        [Notice::InputSaved { seq }, Notice::Connected { node: NodeId(2), again: true }]
    );
    assert_eq!(rig.played, Vec::from_iter(0..rig.log.len() as u32));
    assert_eq!((rig.conns.len(), rig.conns[PRIMARY].open), (2, false));
}

#[test]
fn a_standby_that_is_slow_to_welcome_is_kept_while_other_edges_are_tried() {
    let mut rig = with_standby();
    rig.wait(1200);
    assert_eq!((rig.conns.len(), &rig.notices[..]), (2, &[][..]));
    rig.wait(300);
    assert_eq!((rig.conns[2].node, &rig.notices[..]), (3, &[Notice::Interrupted][..]));
    rig.wait(1700);
    assert!(rig.conns[STANDBY].open);
}

/// Only neighbours in a list of edges are kept in different zones.
#[test]
fn a_standby_at_a_new_home_is_not_waited_for_long_since_it_may_have_died_with_its_zone() {
    let mut rig = with_standby();
    rig.say(PRIMARY, ServerMessage::Home { edges: vec![edge(9), edge(3)] });
    rig.say(2, ServerMessage::Alive);
    rig.live(PRIMARY, 5);
    rig.wait(700);
    assert!(has_said_hello(&rig, 2) && rig.conns[2].open);
    assert_eq!(rig.conns.get(3).map(|it| it.node), Some(3));
}

#[test]
fn a_player_that_is_not_heard_tries_its_standby_and_soon_a_new_connection() {
    let mut rig = with_standby();
    rig.session.set_unheard_from(rig.now + Duration::from_millis(150));
    rig.live(PRIMARY, 2);
    assert!(matches!(rig.conns[STANDBY].messages().last(), Some(ClientMessage::Hello { .. })));
    rig.live(PRIMARY, 2);
    assert_eq!((rig.conns.len(), rig.conns[PRIMARY].open), (3, true));
}

#[test]
fn pushed_turns_need_no_fetch_and_inputs_follow_them() {
    let mut rig = with_standby();
    let seq = rig.send(b"move");
    rig.live(STANDBY, 4);
    assert_eq!((fetches(&rig, 0), rig.conns[STANDBY].input_seqs()), (vec![], vec![seq]));
    assert_eq!(rig.played, Vec::from_iter(0..rig.log.len() as u32));
}

/// The periods after the first pushed turn in which forty clients move, if that turn is so late.
fn periods_of_moves(drop_after_s: u32, late_ms: u64) -> std::collections::BTreeSet<u32> {
    let periods_until_it_moves = |seed| {
        let mut rig = Rig::seeded(Some(SEAT), true, seed);
        rig.spec.drop_after_s = drop_after_s;
        let mut rig = opening_a_standby(rig);
        rig.wait(late_ms);
        let is_hello = |it: &ClientMessage| matches!(it, ClientMessage::Hello { .. });
        (1..=20).find(|_| {
            rig.live(STANDBY, 1);
            rig.conns[STANDBY].messages().iter().any(is_hello)
        })
    };
    (0..40).map(|seed| periods_until_it_moves(seed).expect("it moves within 2 s")).collect()
}

#[test]
fn clients_that_are_pushed_turns_do_not_all_move_in_the_same_period() {
    let periods = periods_of_moves(30, 0);
    assert!(periods.len() >= 9 && periods.first() >= Some(&6), "{periods:?}");
}

#[test]
fn nor_do_those_whose_alarm_went_before_the_push() {
    let periods = periods_of_moves(30, 180);
    assert!(periods.len() >= 9 && periods.first() >= Some(&4), "{periods:?}");
}

#[test]
fn they_move_before_a_strict_match_would_drop_them() {
    let periods = periods_of_moves(1, 0);
    assert!(periods.len() >= 4 && periods.last() < Some(&10), "{periods:?}");
}

#[test]
fn a_client_whose_push_stops_moves_as_soon_as_any() {
    for seed in 0..20 {
        let mut rig = opening_a_standby(Rig::seeded(Some(SEAT), true, seed));
        rig.live(STANDBY, 1);
        rig.wait(400);
        let is_hello = |it: &ClientMessage| matches!(it, ClientMessage::Hello { .. });
        assert!(rig.conns[STANDBY].messages().iter().any(is_hello));
    }
}

#[test]
fn a_push_that_begins_too_far_ahead_is_ignored() {
    let mut rig = with_standby();
    let first = rig.close(&[], &[]);
    rig.live(STANDBY, 1);
    rig.deliver(STANDBY, first);
    assert_eq!(rig.played, Vec::from_iter(0..rig.log.len() as u32));
}

#[test]
fn turns_that_are_late_again_and_again_are_never_asked_for() {
    let mut rig = with_standby();
    // An overloaded edge sends turns in pairs.
    (0..45).for_each(|_| stall(&mut rig, 1));
    assert_eq!(fetches(&rig, 0), []);
}

#[test]
fn an_edge_that_is_overloaded_is_given_longer_before_the_standby_is_asked() {
    let mut rig = with_standby();
    (0..5).for_each(|_| stall(&mut rig, 1));
    for _ in 0..20 {
        rig.wait(150);
        stall(&mut rig, 1);
    }
    assert_eq!(fetches(&rig, 0), []);
    rig.wait(900);
    assert_eq!(fetches(&rig, 0).len(), 1);
}

#[test]
fn an_election_is_not_taken_for_a_lost_packet() {
    let mut rig = with_standby();
    rig.wait(130);
    rig.live(PRIMARY, 30);
    assert_eq!(fetches(&rig, 0), []);
}

#[test]
fn the_standby_carries_every_turn_of_a_lossy_path_until_that_mends_or_its_edge_is_overloaded() {
    for is_overloaded in [false, true] {
        let mut rig = with_standby();
        stall(&mut rig, 50);
        let asked = fetches(&rig, 0);
        assert!(asked.windows(2).all(|it| it[1].0 < it[0].1), "{asked:?}");
        assert!(asked.last().is_some_and(|&(_, until)| until > rig.log.len()));
        if is_overloaded {
            (0..4).for_each(|_| stall(&mut rig, 1));
        } else {
            for _ in 0..600 {
                rig.live(PRIMARY, 1);
                rig.say(STANDBY, ServerMessage::Alive);
            }
        }
        let before = fetches(&rig, 0);
        rig.live(PRIMARY, 20);
        assert_eq!(fetches(&rig, 0), before);
    }
}

#[test]
fn an_unanswered_fetch_is_not_repeated() {
    let mut rig = with_standby();
    let first = rig.log.len();
    for _ in 0..15 {
        rig.wait(100);
        rig.say(PRIMARY, ServerMessage::Alive);
    }
    assert_eq!(fetches(&rig, first), [(0, 3)]);
}

#[test]
fn an_input_that_no_turn_brings_goes_to_the_standby_too() {
    let mut rig = with_standby();
    let prompt = rig.send(b"move");
    rig.turn(PRIMARY, &[(prompt, b"move")], &[]);
    let stuck = rig.send(b"stop");
    rig.live(PRIMARY, 5);
    assert_eq!(rig.conns[STANDBY].input_seqs(), [stuck]);
}

#[test]
fn an_input_does_not_overtake_a_report_by_way_of_the_standby() {
    let mut rig = with_standby();
    rig.live(PRIMARY, 25);
    let reported = rig.conns[PRIMARY].reported_turns();
    let stuck = rig.send(b"stop");
    rig.live(PRIMARY, 5);
    let copies = rig.conns[STANDBY].actions();
    assert!(
        matches!(copies[..], [Action::Report { .. }, .., Action::Input { seq, .. }] if seq == stuck)
    );
    assert!(rig.conns[STANDBY].reported_turns().contains(reported.last().unwrap()));
}

#[test]
fn a_turn_that_only_the_standby_has_brought_frees_no_room_at_the_first_edge() {
    let mut rig = with_standby();
    let seqs: Vec<_> = (0..=WINDOW_INPUTS).map(|_| rig.send(b"move")).collect();
    rig.wait(40);
    rig.turn(STANDBY, &[(seqs[0], b"move")], &[]);
    assert_eq!(rig.conns[PRIMARY].input_seqs(), seqs[..WINDOW_INPUTS]);
    rig.deliver(PRIMARY, rig.log.len() - 1);
    assert_eq!(rig.conns[PRIMARY].input_seqs(), seqs);
}

#[test]
fn no_turn_is_late_during_a_pause() {
    let mut rig = with_standby();
    rig.turn(PRIMARY, &[], &[Event::Paused]);
    for _ in 0..10 {
        rig.wait(200);
        rig.say(PRIMARY, ServerMessage::Alive);
    }
    assert_eq!(fetches(&rig, 0), []);
}

#[test]
fn an_idle_standby_is_pinged_every_ten_seconds_and_one_at_home_every_five() {
    fn pings_in(rig: &mut Rig, primary: usize, standby: usize, turns: u32) -> usize {
        for _ in 0..turns {
            rig.say(standby, ServerMessage::Alive);
            rig.live(primary, 1);
        }
        let is_ping = |it: &&ClientMessage| matches!(it, ClientMessage::Ping { .. });
        rig.conns[standby].messages().iter().filter(is_ping).count()
    }
    assert_eq!(pings_in(&mut with_standby(), PRIMARY, STANDBY, 610), 6);

    let mut rig = Rig::with(Some(SEAT), true);
    rig.hang_up(0);
    rig.welcome(1);
    assert_eq!(next_dial(&mut rig, 1), 1);
    assert_eq!(pings_in(&mut rig, 1, 2, 51), 1);
}

#[test]
fn a_standby_that_is_refused_or_stops_answering_is_replaced() {
    let mut rig = with_standby();
    assert_eq!(next_dial(&mut rig, PRIMARY), 3);
    assert!(!rig.conns[STANDBY].open);
    // This is what a server that knows nothing of standbys says.
    rig.bye(2, CloseReason::Malformed);
    assert_eq!(next_dial(&mut rig, PRIMARY), 2);
    assert_eq!(rig.notices, []);
}

#[test]
fn an_edge_that_has_died_or_is_overloaded_is_left_alone_for_a_long_time() {
    let mut rig = with_standby();
    rig.hang_up(PRIMARY);
    rig.welcome(STANDBY);
    assert_eq!(next_dial(&mut rig, STANDBY), 3);
    rig.bye(2, CloseReason::Overloaded);
    rig.live(STANDBY, 1200);
    for node in [1, 3] {
        let dials = rig.conns.iter().filter(|it| it.node == node);
        let times: Vec<_> = dials.map(|it| it.dialed_ms).collect();
        assert!(times.len() > 2 && times.windows(2).all(|it| it[1] - it[0] >= 15_000), "{times:?}");
    }
}

#[test]
fn a_cell_that_accepts_no_standby_is_asked_less_and_less_often() {
    let mut rig = Rig::with(Some(SEAT), true);
    let edges = (1..=12).map(edge).collect();
    rig.session.renew(rig.now, Pass { edges, ..pass(Some(SEAT)) }).unwrap();
    rig.welcome(PRIMARY);
    rig.live(PRIMARY, 6000);
    // A steady wait of 1 to 10 s, after 3 s without an answer, would make about 70 dials.
    assert!((15..35).contains(&rig.conns.len()), "{} dials", rig.conns.len());
}

#[test]
fn a_client_returns_to_its_first_edge_once_that_works_again() {
    for seat in [Some(Seat(0)), None] {
        let mut rig = Rig::with(seat, true);
        rig.hang_up(0);
        rig.welcome(1);
        assert_eq!(next_dial(&mut rig, 1), 1);
        assert!(matches!(rig.conns[2].messages()[0], ClientMessage::Return { .. }));
        let began = rig.now_ms();
        while !matches!(rig.conns[2].messages().last(), Some(ClientMessage::Hello { .. })) {
            rig.say(2, ServerMessage::Alive);
            rig.live(1, 1);
            assert!(rig.now_ms() - began < 21_000);
        }
        rig.notices.clear();
        rig.bye(1, CloseReason::Displaced);
        rig.welcome(2);
        assert_eq!(rig.notices, [Notice::Connected { node: NodeId(1), again: true }]);
    }
}

#[test]
fn a_start_ends_the_pause_in_which_a_recorded_log_stopped() {
    let mut rig = with_standby();
    rig.turn(0, &[], &[Event::Paused]);
    rig.turn(0, &[], &[Event::Started { present: ironfield_protocol::SeatSet::all(3) }]);
    rig.wait(300);
    assert_eq!(fetches(&rig, rig.log.len()), [(0, 3)]);
}

#[test]
fn a_standby_is_sought_however_many_edges_lack_the_transport() {
    let mut rig = Rig::with(Some(SEAT), true);
    let gateway = |node| EdgeAddress { websocket: Some(String::new()), ..edge(node) };
    let host = |node| EdgeAddress { tls: Some(String::new()), ..edge(node) };
    for edges in [(21..=40).map(gateway).collect(), vec![host(4), host(5)]] {
        rig.session.renew(rig.now, Pass { edges, ..pass(Some(SEAT)) }).unwrap();
    }
    rig.hang_up(0);
    rig.welcome(1);
    rig.live(1, 300);
    assert!(rig.conns.iter().any(|conn| conn.node == 5));
}

#[test]
fn a_game_whose_standby_brings_another_games_input_sends_nothing_until_it_is_welcomed_again() {
    let mut rig = with_standby();
    rig.wait(250);
    let number = rig.close(&[(9000, b"a")], &[]);
    rig.deliver(STANDBY, number);
    let seq = rig.send(b"a");
    assert!(rig.conns.iter().all(|conn| conn.input_seqs().is_empty()));
    rig.welcome(rig.newest());
    assert_eq!(rig.conns[rig.newest()].input_seqs(), [seq]);
}

/// The standby's turns keep this from being an outage, so the advice is heeded and only a dead edge is dialled.
#[test]
fn a_standby_that_is_accepted_during_an_attempt_takes_the_seat_when_that_fails() {
    let mut rig = Rig::with(Some(SEAT), true);
    rig.welcome(PRIMARY);
    assert_eq!(next_dial(&mut rig, PRIMARY), 2);
    let down = vec![NodeId(2), NodeId(3)];
    rig.say(PRIMARY, ServerMessage::Advice { is_congested: false, down });
    rig.hang_up(PRIMARY);
    rig.say(STANDBY, ServerMessage::Alive);
    rig.live(STANDBY, 15);
    let is_hello = |it: &ClientMessage| matches!(it, ClientMessage::Hello { .. });
    assert!(rig.conns[STANDBY].messages().iter().any(is_hello));
}

#[test]
fn a_congested_edge_may_be_silent_for_twice_as_long_as_it_has_lately_been() {
    let is_hello = |message: &ClientMessage| matches!(message, ClientMessage::Hello { .. });
    let has_moved = |rig: &Rig| rig.conns[STANDBY].messages().iter().any(is_hello);
    let mut rig = with_standby();
    rig.say(PRIMARY, ServerMessage::Advice { is_congested: true, down: Vec::new() });
    for silent_ms in [800, 1400, 2500, 4500] {
        rig.say(STANDBY, ServerMessage::Alive);
        rig.wait(silent_ms / 2);
        rig.say(STANDBY, ServerMessage::Alive);
        rig.wait(silent_ms / 2);
        assert!(!has_moved(&rig), "it fled from a silence of {silent_ms} ms");
        rig.say(PRIMARY, ServerMessage::Alive);
    }
    for _ in 0..61 {
        rig.say(STANDBY, ServerMessage::Alive);
        rig.wait(100);
    }
    assert!(has_moved(&rig));
}

#[test]
fn no_standby_is_dialled_while_the_edge_is_congested_and_slow() {
    let mut rig = Rig::with(Some(SEAT), true);
    rig.welcome(PRIMARY);
    rig.live(PRIMARY, 1);
    rig.say(PRIMARY, ServerMessage::Advice { is_congested: true, down: Vec::new() });
    for _ in 0..50 {
        rig.wait(500);
        rig.live(PRIMARY, 1);
    }
    assert_eq!(rig.conns.len(), 1);
    rig.say(PRIMARY, ServerMessage::Advice { is_congested: false, down: Vec::new() });
    assert_eq!(next_dial(&mut rig, PRIMARY), 2);
}

fn advise(rig: &mut Rig, conn: usize, down: &[u32]) {
    let down = down.iter().copied().map(NodeId).collect();
    rig.say(conn, ServerMessage::Advice { is_congested: false, down });
}

fn has_said_hello(rig: &Rig, conn: usize) -> bool {
    rig.conns[conn].messages().iter().any(|it| matches!(it, ClientMessage::Hello { .. }))
}

/// Plays beside a standby that answers, and returns the nodes that were dialled meanwhile.
fn dials_beside(rig: &mut Rig, [primary, standby]: [usize; 2], turns: u32) -> Vec<u32> {
    let before = rig.conns.len();
    for _ in 0..turns {
        rig.live(primary, 1);
        rig.say(standby, ServerMessage::Alive);
    }
    rig.conns[before..].iter().map(|conn| conn.node).collect()
}

/// Edge 2 has stopped, and the standby has gone to edge 3 as connection 2.
fn with_a_displaced_standby() -> Rig {
    let mut rig = with_standby();
    rig.hang_up(STANDBY);
    advise(&mut rig, PRIMARY, &[2]);
    assert_eq!(next_dial(&mut rig, PRIMARY), 3);
    assert!(dials_beside(&mut rig, [PRIMARY, 2], 600).is_empty());
    rig
}

#[test]
fn a_standby_goes_back_to_its_own_edge_once_that_has_restarted() {
    let mut rig = with_a_displaced_standby();
    advise(&mut rig, PRIMARY, &[]);
    let dialled = (0..101).find_map(|_| dials_beside(&mut rig, [PRIMARY, 2], 1).pop());
    assert!(dialled == Some(2) && rig.conns[2].open);
    rig.say(3, ServerMessage::Alive);
    assert!(!rig.conns[2].open);
    assert!(dials_beside(&mut rig, [PRIMARY, 3], 600).is_empty());
}

#[test]
fn a_standby_that_works_tries_only_three_times_to_go_back() {
    let mut rig = with_a_displaced_standby();
    advise(&mut rig, PRIMARY, &[]);
    assert_eq!(dials_beside(&mut rig, [PRIMARY, 2], 3000), [2, 2, 2]);
    assert!(rig.conns[2].open);
}

#[test]
fn a_move_takes_the_standby_only_if_it_lists_its_edge() {
    for (listed, takes_it) in [(&[3, 2][..], true), (&[], true), (&[9], false)] {
        let mut rig = with_standby();
        rig.say(PRIMARY, ServerMessage::Move { edges: listed.iter().copied().map(edge).collect() });
        assert_eq!(has_said_hello(&rig, STANDBY), takes_it, "{listed:?}");
        assert_eq!(rig.conns[rig.newest()].node, if takes_it { 2 } else { 9 });
    }
}

#[test]
fn a_standby_that_a_move_left_out_takes_the_seat_once_the_old_edge_has_gone() {
    let mut rig = with_standby();
    rig.say(PRIMARY, ServerMessage::Move { edges: vec![edge(9)] });
    rig.hang_up(PRIMARY);
    rig.hang_up(2);
    assert!(has_said_hello(&rig, STANDBY));
}

#[test]
fn a_player_whose_new_home_is_its_present_edge_stays_and_learns_the_others() {
    let mut rig = Rig::playing(5);
    rig.say(PRIMARY, ServerMessage::Home { edges: vec![edge(1), edge(9)] });
    rig.live(PRIMARY, 300);
    assert_eq!(rig.conns.len(), 1);
    rig.hang_up(PRIMARY);
    assert_eq!(rig.conns[1].node, 9);
}
