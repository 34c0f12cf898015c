use crate::rig::{FIRST_SEQ, Rig, SEAT};
use ironfield_client::{Notice, SendError};
use ironfield_protocol::client::{Action, ClientMessage, Refusal, ServerMessage};
use ironfield_protocol::limits::{WINDOW_BYTES, WINDOW_INPUTS};
use ironfield_protocol::turn::Event;

#[test]
fn an_input_is_acknowledged_only_by_its_own_bytes() {
    let mut rig = Rig::playing(1);
    let [skipped, replaced, saved, late] =
        [b"a", b"b", b"c", b"d"].map(|payload| rig.send(payload));
    assert_eq!(skipped, FIRST_SEQ);
    rig.notices.clear();
    rig.turn(0, &[(replaced, b"another process's"), (saved, b"c")], &[]);
    rig.turn(0, &[], &[Event::Ended { hashes: vec![] }]);
    let lost = |seq| Notice::InputLost { seq };
    let expected = [
        lost(skipped),
        lost(replaced),
        Notice::InputSaved { seq: saved },
        lost(late),
        Notice::Ended,
    ];
    assert_eq!(rig.notices, expected);
}

#[test]
fn a_flood_keeps_within_the_window_and_then_gets_an_error() {
    for (len, window) in [(1, WINDOW_INPUTS), (1024, WINDOW_BYTES / 1024)] {
        let (mut rig, payload) = (Rig::playing(1), vec![7; len]);
        (0..4 * window).for_each(|_| _ = rig.send(&payload));
        assert_eq!(rig.session.send(rig.now, &payload), Err(SendError::Backlog));
        rig.session.leave(rig.now);
        rig.turn(0, &[(FIRST_SEQ, &payload), (FIRST_SEQ + 1, &payload)], &[]);
        assert_eq!(rig.conns[0].input_seqs(), (FIRST_SEQ..).take(window + 2).collect::<Vec<_>>());
        assert!(!rig.conns[0].actions().contains(&Action::Leave));
    }
}

#[test]
fn inputs_that_cannot_be_sent_say_why() {
    let send = |mut rig: Rig, len| rig.session.send(rig.now, &vec![0; len]);
    assert_eq!(send(Rig::new(Some(SEAT)), 1), Err(SendError::NotJoined));
    assert_eq!(send(Rig::new(None), 1), Err(SendError::Spectator));
    assert_eq!(send(Rig::playing(1), 1025), Err(SendError::TooLarge));
}

#[test]
fn refused_inputs_go_again_unless_a_later_one_was_taken() {
    let mut rig = Rig::playing(1);
    let [a, b, c, d] = [b"a", b"b", b"c", b"d"].map(|payload| rig.send(payload));
    for seq in [a, c, d] {
        rig.say(0, ServerMessage::Refused { seq, why: Refusal::WindowFull });
    }
    let e = rig.send(b"e");
    rig.live(0, 3);
    assert_eq!(rig.conns[0].input_seqs(), [a, b, c, d, c, d, e]);
}

#[test]
fn no_input_leaves_while_a_snapshot_could_still_skip_its_turn() {
    let mut rig = Rig::new(Some(SEAT));
    rig.close(&[], &[]);
    rig.welcome(0);
    let seq = rig.send(b"a");
    assert_eq!(rig.conns[0].input_seqs(), [0u32; 0]);
    rig.deliver(0, 0);
    assert_eq!(rig.conns[0].input_seqs(), [seq]);
}

#[test]
fn leaving_ends_when_a_turn_says_so() {
    let mut rig = Rig::playing(1);
    rig.session.leave(rig.now);
    rig.live(0, 1);
    assert!(rig.conns[0].actions().contains(&Action::Leave) && !rig.session.is_over());
    rig.turn(0, &[], &[Event::Left { seat: SEAT }]);
    assert!(rig.session.is_over() && !rig.conns[0].open);
}

#[test]
fn a_seat_that_has_left_before_watches_and_then_leaves_at_once() {
    let mut rig = Rig::playing(1);
    let seq = rig.send(b"a");
    rig.turn(0, &[], &[Event::Left { seat: SEAT }]);
    rig.live(0, 2);
    assert_eq!(rig.session.send(rig.now, b"b"), Err(SendError::Over));
    assert_eq!(rig.session.finish_with(rig.now, b"won"), Err(SendError::Over));
    rig.session.leave(rig.now);
    rig.settle();
    assert!(rig.notices.ends_with(&[Notice::InputLost { seq }, Notice::Ended]));
    assert_eq!(rig.played.len(), 4);
}

#[test]
fn leaving_ends_with_no_left_once_the_turns_before_its_departure_have_come() {
    let mut rig = Rig::playing(1);
    let seq = rig.send(b"a");
    rig.session.leave(rig.now);
    rig.hang_up(0);
    rig.welcome(1);
    rig.say(1, ServerMessage::Departure { turn: 2 });
    rig.turn(1, &[(seq, b"a")], &[Event::Paused]);
    assert!(rig.notices.ends_with(&[Notice::InputSaved { seq }, Notice::Ended]));
}

#[test]
fn an_outcome_is_refused_after_leave_unless_it_only_repeats_one() {
    for has_one in [false, true] {
        let mut rig = Rig::playing(1);
        if has_one {
            rig.session.finish_with(rig.now, b"won").unwrap();
        }
        rig.session.leave(rig.now);
        let expected = if has_one { Ok(()) } else { Err(SendError::Over) };
        assert_eq!(rig.session.finish_with(rig.now, b"won"), expected);
    }
}

#[test]
fn an_outcome_is_early_until_the_inputs_before_it_have_been_sent() {
    let mut rig = Rig::playing(1);
    (0..=WINDOW_INPUTS).for_each(|_| _ = rig.send(b"a"));
    rig.session.finish_with(rig.now, b"won").unwrap();
    rig.send(b"later");
    let said = |rig: &Rig, it| rig.conns[0].messages().iter().filter(|&&said| said == it).count();
    let both = [ClientMessage::EarlyOutcome(b"won"), ClientMessage::Outcome(b"won")];
    assert_eq!(both.map(|it| said(&rig, it)), [1, 0]);
    rig.turn(0, &[(FIRST_SEQ, b"a")], &[]);
    assert_eq!(both.map(|it| said(&rig, it)), [1, 1]);
    assert_eq!(rig.conns[0].messages().last(), Some(&both[1]));
}
