use crate::rig::{Rig, SEAT, SILENCE_MS, edge, pass};
use ironfield_client::{Failure, Notice, Trace};
use ironfield_protocol::client::{Action, ClientMessage, CloseReason, ServerMessage, Start};
use ironfield_protocol::turn::Event;
use ironfield_protocol::{EdgeAddress, NodeId, Pass};

#[test]
fn a_silent_edge_is_replaced_and_all_that_was_unsaved_is_sent_again() {
    let mut rig = Rig::playing(100);
    rig.say(0, ServerMessage::Receipt { reports: 7 });
    let seqs = [b"a", b"b", b"c"].map(|payload| rig.send(payload));
    rig.turn(0, &[(seqs[0], b"a")], &[]);
    rig.session.want_pause(rig.now, true);
    let died_ms = rig.now_ms();
    rig.wait(600);

    assert_eq!((rig.conns.len(), rig.conns[1].node), (2, 2));
    assert!((SILENCE_MS.into()..500).contains(&(rig.conns[1].dialed_ms - died_ms)));
    assert_eq!(rig.conns[1].start(), Start::Turn(101));
    assert!(rig.conns[0].open && rig.notices.contains(&Notice::Interrupted));

    rig.welcome(1);
    assert!(!rig.conns[0].open);
    assert_eq!(rig.conns[1].input_seqs(), seqs[1..]);
    assert_eq!(rig.conns[1].reported_turns(), [70, 80, 90, 100]);
    assert!(matches!(rig.conns[1].actions()[0], Action::Report { .. }), "no input overtakes one");
    assert!(rig.conns[1].actions().ends_with(&[Action::Ready, Action::WantPause(true)]));
}

#[test]
fn every_report_of_a_long_catch_up_is_sent_again_until_its_receipt() {
    let mut rig = Rig::playing(1);
    for _ in 0..3000 {
        rig.close(&[], &[]);
    }
    let earlier = rig.send(b"a");
    rig.deliver(0, 1);
    rig.turn(0, &[(earlier, b"a")], &[]);
    rig.hang_up(0);
    rig.welcome(1);
    assert!(rig.conns[1].reported_turns().into_iter().eq((0..=3000).step_by(10)));

    rig.live(1, 50);
    rig.say(1, ServerMessage::Receipt { reports: 45 });
    rig.hang_up(1);
    rig.welcome(2);
    assert!(rig.conns[2].reported_turns().into_iter().eq((450..=3050).step_by(10)));
}

#[test]
fn reports_beyond_the_window_wait_for_a_receipt_and_no_input_overtakes_them() {
    let mut rig = Rig::playing(0);
    (0..9000).for_each(|turn| rig.session.report(rig.now, turn, 7.into()));
    let seq = rig.send(b"a");
    rig.wait(300);
    assert_eq!(rig.conns[0].input_seqs(), [0u32; 0]);
    for _ in 0..5 {
        rig.say(0, ServerMessage::Alive);
        rig.wait(100);
    }
    assert_eq!(rig.conns[0].reported_turns().len(), 8192);
    rig.say(0, ServerMessage::Receipt { reports: 1000 });
    assert!(rig.conns[0].reported_turns().into_iter().eq(0..9000));
    assert_eq!(
        rig.conns[0].actions().last(),
        Some(&Action::Input { seq, payload: b"a", not_before: 0 })
    );
}

#[test]
fn an_outcome_that_may_have_died_with_its_connection_is_sent_again() {
    let mut rig = Rig::playing(5);
    rig.session.finish_with(rig.now, b"won").unwrap();
    rig.wait(600);
    rig.welcome(1);
    for conn in &rig.conns[..2] {
        assert!(conn.messages().contains(&ClientMessage::Outcome(b"won")));
        assert!(conn.actions().contains(&Action::Finish));
    }
}

#[test]
fn a_false_alarm_costs_no_turn_and_plays_none_twice() {
    let mut rig = Rig::playing(5);
    rig.wait(500);
    rig.live(0, 3);
    assert_eq!((rig.conns.len(), rig.played.len()), (2, 8));
    rig.bye(0, CloseReason::Displaced);
    rig.welcome(1);
    rig.deliver(1, 5);
    rig.live(1, 2);
    assert_eq!(rig.played, (0..10).collect::<Vec<_>>());
    let repeats =
        rig.traces.iter().filter(|trace| matches!(trace, Trace::Turn { repeat: true, .. }));
    assert_eq!(repeats.count(), 3);
}

#[test]
fn a_frozen_edge_is_raced_and_its_late_hello_is_not_fatal() {
    let mut rig = Rig::playing(400);
    rig.hang_up(0);
    rig.session.connected(rig.now, rig.conns[1].id);
    rig.wait(1510);
    assert_eq!(rig.conns[2].dialed_ms - rig.conns[1].dialed_ms, 1500);
    rig.welcome(2);
    assert!(!rig.conns[1].open);

    rig.live(2, 200);
    rig.bye(2, CloseReason::Displaced);
    rig.welcome(3);
    rig.live(3, 5);
    assert_eq!(rig.played.len(), 605);

    // No abandoned attempt is left to blame, so this is a real rival.
    rig.bye(3, CloseReason::Displaced);
    assert_eq!(rig.notices.last(), Some(&Notice::Failed(Failure::Closed(CloseReason::Displaced))));
    rig.wait(5000);
    assert_eq!(rig.conns.len(), 4);
}

#[test]
fn a_client_that_keeps_displacing_itself_stops_racing() {
    let mut rig = Rig::playing(5);
    rig.hang_up(0);
    for displacements in 0..2 {
        rig.session.connected(rig.now, rig.conns[rig.newest()].id);
        rig.wait(1510);
        rig.welcome(rig.newest());
        rig.live(rig.newest(), 10);
        // The turn is late by now, which would otherwise let the next race begin soon.
        for _ in 0..displacements * 5 {
            rig.wait(200);
            rig.say(rig.newest(), ServerMessage::Alive);
        }
        rig.bye(rig.newest(), CloseReason::Displaced);
    }
    let alone = rig.newest();
    assert_eq!(rig.conns[alone].node, rig.conns[alone - 1].node);
    rig.session.connected(rig.now, rig.conns[alone].id);
    rig.wait(1490);
    assert_eq!(rig.newest(), alone);
}

/// A busy edge looks just like these two, so they are given as long as P8 (failover within 2 s) allows.
#[test]
fn frozen_edges_are_raced_only_at_the_last_moment() {
    for (round_trip_ms, race_ms) in [(0, 1500), (200, 1000)] {
        let mut rig = Rig::new(Some(SEAT));
        rig.wait(round_trip_ms);
        rig.welcome(0);
        rig.live(0, 5);
        let died_ms = rig.now_ms();
        rig.wait(800);
        rig.session.connected(rig.now, rig.conns[1].id);
        rig.wait(race_ms - 500);
        let raced = rig.conns[2..].iter().map(|conn| (conn.node, conn.dialed_ms - died_ms));
        assert_eq!(raced.collect::<Vec<_>>(), [(3, race_ms), (1, race_ms + 250)]);
    }
}

/// A delayed spectator is not sent `Paused`, and a player may get it only as it catches up.
#[test]
fn a_pause_is_not_taken_for_an_outage_though_the_client_has_not_seen_it_begin() {
    for (is_seen, alives) in [(true, 50), (true, 5), (false, 50), (false, 9)] {
        let mut rig = Rig::playing(5);
        if is_seen {
            rig.turn(0, &[], &[Event::Paused]);
        }
        for _ in 0..alives {
            rig.wait(200);
            rig.say(0, ServerMessage::Alive);
        }
        let died_ms = rig.now_ms();
        rig.wait(500);
        rig.session.connected(rig.now, rig.conns[1].id);
        rig.wait(1000);
        let expected_ms = if alives == 9 { 700 } else { 1400 };
        assert_eq!(rig.conns[2].dialed_ms - died_ms, expected_ms);
    }
}

#[test]
fn an_edge_that_has_answered_the_handshake_is_given_another_second() {
    let mut rig = Rig::playing(5);
    rig.hang_up(0);
    rig.wait(800);
    rig.session.answered(rig.now, rig.conns[1].id);
    rig.wait(1020);
    assert_eq!(rig.conns[2].dialed_ms - rig.conns[1].dialed_ms, 1800);
}

#[test]
fn an_attempt_that_connects_runs_alone_for_longer_only_in_an_outage() {
    let mut rig = Rig::playing(5);
    rig.hang_up(0);
    for (conn, wait_ms) in [(1, 0), (2, 1700), (3, 450)] {
        rig.wait(wait_ms);
        rig.session.connected(rig.now, rig.conns[conn].id);
    }
    assert_eq!(rig.conns[3].dialed_ms - rig.conns[2].dialed_ms, 250);
    rig.hang_up(1);
    rig.wait(1990);
    assert_eq!(rig.conns.len(), 4);
    rig.wait(20);
    assert_eq!(rig.conns.len(), 5);
}

#[test]
fn an_edge_that_is_waiting_out_an_election_is_raced_only_once_it_falls_silent() {
    let mut rig = Rig::playing(5);
    rig.hang_up(0);
    for _ in 0..8 {
        rig.wait(200);
        rig.say(1, ServerMessage::Alive);
    }
    rig.wait(1010);
    assert_eq!(rig.conns[2].dialed_ms - rig.conns[1].dialed_ms, 2600);
}

#[test]
fn through_a_long_outage_every_edge_is_tried_each_second_and_not_much_more() {
    let mut rig = Rig::playing(5);
    for _ in 0..6000 {
        while let Some(open) = rig.conns.iter().position(|conn| conn.open) {
            rig.hang_up(open);
        }
        rig.wait(10);
    }
    for node in 1..=3 {
        let dials: Vec<_> = rig.conns[1..].iter().filter(|conn| conn.node == node).collect();
        assert!((60..150).contains(&dials.len()), "{} dials", dials.len());
        assert!(dials.windows(2).all(|pair| pair[1].dialed_ms - pair[0].dialed_ms <= 1000));
    }
    assert!(!rig.session.is_over());
}

#[test]
fn a_move_is_made_with_no_interruption() {
    let mut rig = Rig::playing(5);
    rig.say(0, ServerMessage::Move { edges: vec![edge(9)] });
    assert_eq!(rig.conns[1].node, 9);
    rig.live(0, 2);
    rig.welcome(1);
    rig.deliver(1, 5);
    rig.live(1, 20);
    assert_eq!((rig.conns.len(), rig.conns[0].open, rig.played.len()), (2, false, 27));
    assert!(!rig.notices.contains(&Notice::Interrupted));
}

#[test]
fn a_ticket_is_given_up_only_when_every_edge_refuses_it() {
    let mut rig = Rig::new(Some(SEAT));
    for conn in 0..3 {
        assert!(!rig.session.is_over());
        rig.bye(conn, CloseReason::ExpiredTicket);
    }
    assert_eq!(rig.notices, [Notice::Failed(Failure::Closed(CloseReason::ExpiredTicket))]);

    rig.session.renew(rig.now, pass(Some(SEAT))).unwrap();
    rig.settle();
    rig.welcome(3);
    rig.live(3, 1);
    assert_eq!(rig.played, [0]);
}

#[test]
fn a_pause_that_was_granted_is_not_asked_for_again() {
    let mut rig = Rig::playing(5);
    rig.session.want_pause(rig.now, true);
    rig.turn(0, &[], &[Event::Paused]);
    rig.turn(0, &[], &[Event::Resumed]);
    rig.hang_up(0);
    rig.welcome(1);
    assert!(rig.conns[0].actions().contains(&Action::WantPause(true)));
    assert!(!rig.conns[1].actions().contains(&Action::WantPause(true)));
}

#[test]
fn a_client_that_is_not_reading_does_not_blame_the_edge_and_pings_when_silent() {
    let mut rig = Rig::playing(0);
    let before = rig.conns[0].messages().len();
    rig.session.hold_reading(rig.now, true);
    rig.wait(11_000);
    rig.session.hold_reading(rig.now, false);
    rig.wait(300);
    assert_eq!((rig.conns.len(), rig.conns[0].messages().len() - before), (1, 2));
}

#[test]
fn inputs_that_waited_out_an_outage_get_time_to_be_acknowledged() {
    let mut rig = Rig::playing(5);
    rig.wait(1200);
    rig.session.set_unheard_from(rig.now);
    rig.say(0, ServerMessage::Alive);
    rig.hang_up(1);
    let before = rig.conns.len();
    rig.live(0, 24);
    assert_eq!(rig.conns.len(), before);
    rig.live(0, 2);
    assert_eq!(rig.conns.len(), before + 1);
}

#[test]
fn a_move_that_no_edge_accepts_is_given_up_while_the_old_one_serves() {
    let mut rig = Rig::playing(5);
    rig.say(0, ServerMessage::Move { edges: vec![edge(2), edge(3)] });
    for _ in 0..600 {
        rig.live(0, 1);
        for conn in 1..rig.conns.len() {
            if rig.conns[conn].open {
                rig.hang_up(conn);
            }
        }
    }
    assert!(rig.conns[0].open && rig.conns.len() < 50, "{} dials", rig.conns.len());
}

#[test]
fn a_client_without_a_standby_goes_to_its_new_home_at_once_and_keeps_its_connection_meanwhile() {
    let mut rig = Rig::playing(5);
    rig.say(0, ServerMessage::Home { edges: vec![edge(9), edge(2)] });
    assert_eq!((rig.conns.len(), rig.conns[1].node, rig.conns[0].open), (2, 9, true));
}

#[test]
fn an_edge_that_advises_that_it_is_congested_is_given_longer_until_it_takes_that_back() {
    let mut rig = Rig::playing(3);
    for (is_congested, silent_ms, conns) in [(true, 900, 1), (false, 800, 2)] {
        rig.live(0, 1);
        rig.say(0, ServerMessage::Advice { is_congested, down: Vec::new() });
        rig.wait(silent_ms);
        assert_eq!(rig.conns.len(), conns);
    }
}

#[test]
fn a_client_whose_edge_was_congested_backs_off_once_its_failover_is_late() {
    let dials = |is_congested| {
        let mut rig = Rig::playing(3);
        rig.say(0, ServerMessage::Advice { is_congested, down: Vec::new() });
        rig.wait(2000);
        let in_time = rig.conns.len() - 1;
        rig.wait(18_000);
        (in_time, rig.conns.len() - 1 - in_time)
    };
    let (usual, congested) = (dials(false), dials(true));
    assert!(congested.0 >= 3, "{congested:?}");
    assert!((5..=21).contains(&congested.1) && usual.1 > 21, "{congested:?} {usual:?}");
}

#[test]
fn edges_that_are_said_to_be_down_come_last_but_for_the_first_attempt() {
    let mut rig = Rig::playing(3);
    rig.session
        .renew(rig.now, Pass { edges: (2..=6).map(edge).collect(), ..pass(Some(SEAT)) })
        .unwrap();
    rig.say(0, ServerMessage::Advice { is_congested: false, down: (2..=5).map(NodeId).collect() });
    let nodes = |rig: &Rig| Vec::from_iter(rig.conns.iter().map(|conn| conn.node));
    rig.wait(1450);
    assert_eq!(nodes(&rig), [1, 2, 6]);
    rig.wait(4000);
    assert!((2..=5).all(|node| nodes(&rig).contains(&node)));
}

#[test]
fn a_pause_vote_is_sent_again_only_if_the_missed_turns_have_not_granted_it() {
    for is_granted in [true, false] {
        let mut rig = Rig::playing(5);
        rig.session.want_pause(rig.now, true);
        rig.settle();
        if is_granted {
            rig.close(&[], &[Event::Paused]);
        }
        rig.close(&[], &[Event::Resumed][..usize::from(is_granted)]);
        rig.hang_up(0);
        rig.welcome(1);
        for turn in rig.log.clone().split_off(5) {
            rig.say(1, ServerMessage::Turn(&turn));
        }
        assert_eq!(rig.conns[1].actions().contains(&Action::WantPause(true)), !is_granted);
    }
}

#[test]
fn a_vote_to_pause_that_was_made_in_a_pause_is_not_sent_again_after_it() {
    let mut rig = Rig::playing(5);
    rig.turn(0, &[], &[Event::Paused]);
    rig.session.want_pause(rig.now, true);
    rig.settle();
    rig.turn(0, &[], &[Event::Resumed]);
    rig.hang_up(0);
    rig.welcome(1);
    assert!(!rig.conns[1].actions().contains(&Action::WantPause(true)));
}

#[test]
fn an_edge_is_tried_however_many_before_it_lack_its_transport() {
    let mut rig = Rig::new(Some(SEAT));
    let gateway = |node| EdgeAddress { websocket: Some(String::new()), ..edge(node) };
    let host = EdgeAddress { tls: Some(String::new()), ..edge(4) };
    let edges = (21..=40).map(gateway).chain([host]).collect();
    rig.session.renew(rig.now, Pass { edges, ..pass(Some(SEAT)) }).unwrap();
    (0..21).for_each(|_| rig.hang_up(rig.newest()));
    assert!(rig.conns.iter().any(|conn| conn.node == 4));
}
