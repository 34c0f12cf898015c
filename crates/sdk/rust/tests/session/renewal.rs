//! What `renew` keeps of the time before it.

use crate::rig::{FIRST_SEQ, Rig, SEAT, SILENCE_MS, pass};
use ironfield_client::{Notice, SendError};
use ironfield_protocol::Pass;
use ironfield_protocol::client::{
    Action, Aside, ClientMessage, CloseReason, SUPERSEDED, ServerMessage, Welcome,
};
use ironfield_protocol::turn::Event;

const LATER_SEQ: u32 = 9000;
const LEFT: Event = Event::Left { seat: SEAT };
const ASSIGNED: Event = Event::Assigned { seat: SEAT, data: vec![] };

fn renew(rig: &mut Rig, ticket: &str) {
    rig.session.renew(rig.now, Pass { ticket: ticket.into(), ..pass(Some(SEAT)) }).unwrap();
    rig.settle();
}

fn welcome(rig: &mut Rig) {
    let (spec, seat, head) = (rig.spec.clone(), Some(SEAT), rig.log.len() as u32);
    let welcome = Welcome { spec, seat, head, first_seq: LATER_SEQ, silence_ms: SILENCE_MS };
    rig.say(rig.newest(), ServerMessage::Welcome(welcome));
}

fn take_back(rig: &mut Rig) {
    rig.say(0, ServerMessage::Bye { why: CloseReason::Displaced, detail: SUPERSEDED });
    renew(rig, "ticket");
}

#[test]
fn a_game_that_takes_its_seat_back_numbers_its_inputs_clear_of_the_other_games() {
    let mut rig = Rig::playing(1);
    take_back(&mut rig);
    rig.close(&[(FIRST_SEQ, b"a")], &[]);
    let too_soon = rig.session.send(rig.now, b"a");
    welcome(&mut rig);
    assert_eq!((rig.send(b"a"), too_soon), (LATER_SEQ, Err(SendError::NotJoined)));
    rig.deliver(1, 1);
    assert_eq!(rig.session.stats().inputs_waiting, 1);
    assert_eq!(rig.conns[1].input_seqs(), [LATER_SEQ]);
}

#[test]
fn no_input_is_saved_by_a_turn_that_closed_before_it_was_sent() {
    let mut rig = Rig::playing(1);
    renew(&mut rig, "reissued");
    rig.hang_up(0);
    let seq = rig.send(b"a");
    rig.close(&[(seq, b"a")], &[]);
    welcome(&mut rig);
    rig.deliver(1, 1);
    assert_eq!(rig.notices.last(), Some(&Notice::InputLost { seq }));
}

#[test]
fn a_game_that_takes_its_seat_back_outlasts_the_other_games_one_return() {
    let mut rig = Rig::playing(310);
    take_back(&mut rig);
    for is_over in [false, true] {
        welcome(&mut rig);
        rig.bye(rig.newest(), CloseReason::Displaced);
        assert_eq!(rig.session.is_over(), is_over);
    }
}

#[test]
fn a_game_that_is_renewed_before_it_fails_does_not_take_a_substitutes_left_for_its_own() {
    let mut rig = Rig::playing(1);
    renew(&mut rig, "2.assigned");
    rig.hang_up(0);
    for event in [LEFT, ASSIGNED, LEFT, ASSIGNED] {
        rig.close(&[], &[event]);
    }
    welcome(&mut rig);
    rig.deliver(1, 1);
    let seq = rig.send(b"a");
    assert_eq!(rig.conns[1].input_seqs(), [seq]);
}

#[test]
fn inputs_and_goodbyes_go_again_under_a_new_pass_only_in_the_same_occupancy() {
    for events in [&[][..], &[LEFT, ASSIGNED]] {
        let (mut rig, is_same) = (Rig::playing(1), events.is_empty());
        let seq = rig.send(b"a");
        rig.session.finish_with(rig.now, b"won").unwrap();
        rig.session.leave(rig.now);
        let (ticket, occupancy) = ("2.new".into(), Some(u32::from(!is_same)));
        rig.session.renew(rig.now, Pass { ticket, occupancy, ..pass(Some(SEAT)) }).unwrap();
        rig.hang_up(0);
        rig.close(&[], events);
        welcome(&mut rig);
        rig.deliver(1, 1);
        let acts =
            [Action::Input { seq, payload: b"a", not_before: 0 }, Action::Finish, Action::Leave];
        for it in acts.map(ClientMessage::Act).into_iter().chain([ClientMessage::Outcome(b"won")]) {
            assert_eq!(
                rig.conns[1].messages().contains(&it),
                is_same,
                "{it:?} after {} events",
                events.len()
            );
        }
        assert_eq!(rig.notices.contains(&Notice::InputLost { seq }), !is_same);
        assert_eq!(rig.session.send(rig.now, b"b").is_ok(), !is_same);
    }
}

#[test]
fn an_assignment_whose_pass_named_no_occupancy_is_not_taken_for_a_new_one_later() {
    let mut rig = Rig::playing(1);
    let seq = rig.send(b"a");
    for (ticket, occupancy) in [("a", Some(0)), ("b", None), ("c", Some(1))] {
        let pass = Pass { ticket: ticket.into(), occupancy, ..pass(Some(SEAT)) };
        rig.session.renew(rig.now, pass).unwrap();
    }
    rig.hang_up(0);
    welcome(&mut rig);
    assert_eq!(rig.conns[rig.newest()].input_seqs(), [seq]);
}

#[test]
fn a_game_that_has_failed_for_any_reason_is_renewed_with_a_new_login() {
    let mut rig = Rig::playing(1);
    while !rig.session.is_over() {
        rig.bye(rig.newest(), CloseReason::BadTicket);
    }
    renew(&mut rig, "reissued");
    welcome(&mut rig);
    let mut logins = rig.conns[rig.newest()].asides();
    logins.retain(|it| matches!(it, Aside::Login(_)));
    assert_eq!(logins, [Aside::Login(LATER_SEQ)]);
}

/// The room keeps the next game's numbers clear only of those that follow a `first_seq`.
#[test]
fn a_new_occupancy_joins_again_if_its_old_backlog_has_outrun_the_rooms_numbers() {
    let mut rig = Rig::playing(1);
    (0..1000).for_each(|_| _ = rig.send(b"a"));
    let assigned = Pass { ticket: "2.new".into(), occupancy: Some(1), ..pass(Some(SEAT)) };
    rig.session.renew(rig.now, assigned).unwrap();
    rig.settle();
    rig.welcome(1);
    assert_eq!(rig.session.send(rig.now, b"a"), Err(SendError::NotJoined));
    welcome(&mut rig);
    assert_eq!(rig.send(b"a"), LATER_SEQ);
}
