use crate::rig::*;
use ironfield_protocol::NodeId;
use ironfield_protocol::client::{ClientMessage, CloseReason, ServerMessage};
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
fn a_player_that_is_not_heard_tries_its_standby_and_soon_a_new_connection() {
    let mut rig = with_standby();
    rig.session.set_unheard_from(rig.now + Duration::from_millis(150));
    rig.live(PRIMARY, 2);
    assert!(matches!(rig.conns[STANDBY].messages().last(), Some(ClientMessage::Hello { .. })));
    rig.live(PRIMARY, 2);
    assert_eq!((rig.conns.len(), rig.conns[PRIMARY].open), (3, true));
}

#[test]
fn clients_that_are_pushed_turns_do_not_all_move_in_the_same_period() {
    let periods_until_it_moves = |seed| {
        let mut rig = opening_a_standby(Rig::seeded(Some(SEAT), true, seed));
        let is_hello = |it: &ClientMessage| matches!(it, ClientMessage::Hello { .. });
        (1..=11).find(|_| {
            rig.live(STANDBY, 1);
            rig.conns[STANDBY].messages().iter().any(is_hello)
        })
    };
    let periods: std::collections::BTreeSet<_> = (0..40).map(periods_until_it_moves).collect();
    assert!(periods.len() >= 6 && !periods.contains(&None), "{periods:?}");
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
