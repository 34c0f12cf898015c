//! Which game holds a seat, and how it says goodbye.

use crate::rig::{FIRST_SEQ, Rig, SEAT, pass};
use ironfield_client::{Failure, Notice, SendError, SignalError, WrongPass};
use ironfield_protocol::client::{
    Action, Aside, ClientMessage, CloseReason, SUPERSEDED, ServerMessage,
};
use ironfield_protocol::turn::{Event, Turn};
use ironfield_protocol::{MatchId, Pass, Seat, SeatSet};

const LOGIN: Aside = Aside::Login(FIRST_SEQ);

/// The aside that came just ahead of each copy of `message` on a connection.
fn dates<'a>(rig: &'a Rig, conn: usize, message: ClientMessage) -> Vec<Option<Aside<'a>>> {
    let said = rig.conns[conn].all_messages();
    said.windows(2).filter(|pair| pair[1] == message).map(|pair| Aside::of(pair[0])).collect()
}

#[test]
fn a_game_that_is_superseded_fails_and_takes_its_seat_back_only_when_renewed() {
    let mut rig = Rig::playing(1);
    assert_eq!(rig.conns[0].asides(), [LOGIN]);
    rig.hang_up(0);
    let link = Aside::Link(Turn::parse(&rig.log[0]).unwrap().link());
    assert_eq!(rig.conns[1].asides(), [LOGIN, link]);
    rig.say(1, ServerMessage::Bye { why: CloseReason::Displaced, detail: SUPERSEDED });
    assert_eq!(rig.notices.last(), Some(&Notice::Failed(Failure::Closed(CloseReason::Displaced))));
    rig.wait(5000);
    assert_eq!(rig.conns.len(), 2);
    rig.session.renew(rig.now, pass(Some(SEAT))).unwrap();
    rig.settle();
    assert_eq!(rig.conns[2].asides(), [link]);
    rig.welcome(2);
    assert_eq!(rig.conns[2].asides(), [link, LOGIN]);
}

#[test]
fn a_new_pass_alone_is_no_new_login_and_a_spectator_has_none() {
    for (seat, asides) in [(Some(SEAT), &[LOGIN][..]), (None, &[])] {
        let mut rig = Rig::new(seat);
        rig.welcome(0);
        rig.session.renew(rig.now, pass(seat)).unwrap();
        rig.hang_up(0);
        assert_eq!(rig.conns[1].asides(), asides);
    }
}

#[test]
fn a_pass_for_another_match_or_seat_is_refused_and_changes_nothing() {
    let mut rig = Rig::playing(1);
    let elsewhere = Pass { match_id: MatchId([2; 16]), ..pass(Some(SEAT)) };
    for other in [elsewhere, pass(Some(Seat(0))), pass(None)] {
        let other = Pass { ticket: "other".into(), ..other };
        assert_eq!(rig.session.renew(rig.now, other), Err(WrongPass));
    }
    rig.hang_up(0);
    assert!(matches!(rig.conns[1].messages()[0], ClientMessage::Hello { ticket: "ticket", .. }));
}

#[test]
fn an_outcome_keeps_its_first_date_on_every_connection() {
    let mut rig = Rig::playing(5);
    for conn in 0..2 {
        rig.session.finish_with(rig.now, b"won").unwrap();
        rig.live(conn, 3);
        assert_eq!(dates(&rig, conn, ClientMessage::Outcome(b"won")), [Some(Aside::Played(5))]);
        rig.hang_up(conn);
        rig.welcome(conn + 1);
    }
}

#[test]
fn a_game_whose_leave_is_refused_plays_on_and_may_leave_again() {
    let mut rig = Rig::playing(5);
    rig.session.leave(rig.now);
    rig.live(0, 2);
    rig.session.leave(rig.now);
    rig.say(0, ServerMessage::LeaveRefused);
    assert_eq!(rig.notices.last(), Some(&Notice::LeaveRefused));
    rig.hang_up(0);
    rig.welcome(1);
    let seq = rig.send(b"a");
    assert_eq!(rig.conns[1].input_seqs(), [seq]);
    rig.session.leave(rig.now);
    rig.settle();
    let leaves = [0, 1].map(|conn| dates(&rig, conn, ClientMessage::Act(Action::Leave)));
    assert_eq!(leaves, [[Some(Aside::Played(5))], [Some(Aside::Played(7))]]);
}

#[test]
fn a_player_whose_seat_was_assigned_takes_an_old_left_for_its_own_only_if_the_edge_says_so() {
    let mut rig = Rig::new(Some(SEAT));
    rig.say(0, ServerMessage::Bye { why: CloseReason::Displaced, detail: SUPERSEDED });
    rig.session.renew(rig.now, Pass { ticket: "2.ticket".into(), ..pass(Some(SEAT)) }).unwrap();
    rig.settle();
    let (left, assigned) =
        (Event::Left { seat: SEAT }, Event::Assigned { seat: SEAT, data: vec![] });
    rig.close(&[], std::slice::from_ref(&left));
    rig.welcome(1);
    rig.deliver(1, 0);
    rig.turn(1, &[], &[assigned.clone(), left, assigned]);
    rig.send(b"build");
    rig.say(1, ServerMessage::Departure { turn: 2 });
    assert_eq!(rig.session.send(rig.now, b"build"), Err(SendError::Over));
}

#[test]
fn a_signal_that_cannot_be_sent_says_why_and_none_is_sent_again() {
    let signal = |rig: &mut Rig, len| rig.session.signal(rig.now, SeatSet::all(2), &vec![0; len]);
    let mut rig = Rig::playing(1);
    assert_eq!(signal(&mut rig, 257), Err(SignalError::TooLarge));
    (0..20).for_each(|_| signal(&mut rig, 256).unwrap());
    assert_eq!(signal(&mut rig, 0), Err(SignalError::TooOften));
    rig.settle();
    rig.hang_up(0);
    assert_eq!(signal(&mut rig, 0), Err(SignalError::NotConnected));
    rig.welcome(1);
    let sent = |conn: usize| {
        rig.conns[conn].asides().iter().filter(|it| matches!(it, Aside::Signal { .. })).count()
    };
    assert_eq!([sent(0), sent(1)], [20, 0]);
}
