//! A browser whose WebSocket brings nothing while copies of its turns go on arriving.

use crate::rig::Rig;
use ironfield_protocol::client::{ClientMessage, ServerMessage};

/// Plays turns of 100 ms, each of which first comes as a copy. Returns how many pings the edge was sent.
fn play(rig: &mut Rig, turns: u32, is_websocket_alive: bool, edge_hears: bool) -> usize {
    let token = |message: ClientMessage| {
        if let ClientMessage::Ping { token } = message { Some(token) } else { None }
    };
    let pings = |rig: &Rig| Vec::from_iter(rig.conns[0].messages().into_iter().filter_map(token));
    let mut answered = 0;
    for _ in 0..turns {
        rig.turn(0, &[], &[]);
        rig.session.note_source(rig.now, rig.conns[0].id, true);
        if is_websocket_alive {
            rig.session.note_source(rig.now, rig.conns[0].id, false);
        }
        rig.settle();
        for token in pings(rig).into_iter().skip(answered).filter(|_| edge_hears) {
            rig.say(0, ServerMessage::Pong { token });
            answered += 1;
        }
    }
    pings(rig).len()
}

#[test]
fn an_outcome_that_a_dead_websocket_has_swallowed_goes_to_another_edge() {
    let mut rig = Rig::playing(5);
    rig.session.finish_with(rig.now, b"won").unwrap();
    play(&mut rig, 12, false, false);
    assert_eq!(rig.conns.len(), 2);
    rig.welcome(1);
    assert!(rig.conns[1].messages().contains(&ClientMessage::Outcome(b"won")));
    for _ in 0..30 {
        rig.turn(1, &[], &[]);
    }
    assert_eq!(rig.conns.len(), 2);
}

#[test]
fn a_player_stays_while_copies_carry_its_match_both_ways_and_asks_nothing_of_a_sound_edge() {
    for is_websocket_alive in [false, true] {
        let mut rig = Rig::playing(5);
        let pings = play(&mut rig, 40, is_websocket_alive, true);
        assert_eq!((rig.conns.len(), pings), (1, if is_websocket_alive { 0 } else { 10 }));
    }
}
