//! States of the smallest, a usual and the largest size, and how long a session keeps them.

use crate::rig::{Rig, SEAT};
use crate::snapshots::serve;
use ironfield_client::{Effect, Request, SavedState};
use ironfield_protocol::client::{Action, ClientMessage, ServerMessage};
use ironfield_protocol::limits::{INPUT_BYTES_MAX, WINDOW_BYTES, WINDOW_REPORTS};
use ironfield_protocol::turn::Event;
use ironfield_protocol::{StateHash, frame};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

const STATE_BYTES_MAX: usize = 64 << 20;
/// The longest WebSocket message that an edge accepts.
const MESSAGE_BYTES_MAX: usize = 128 << 10;

fn rig(is_player: bool) -> Rig {
    let mut rig = Rig::new(is_player.then_some(SEAT));
    rig.spec.snapshot_bytes_max = STATE_BYTES_MAX as u32;
    rig
}

/// All that the session sends once it has received these messages in one piece.
fn answer(rig: &mut Rig, messages: &[ServerMessage]) -> Vec<u8> {
    let (mut said, mut sent) = (Vec::new(), Vec::new());
    messages.iter().for_each(|message| frame::put(&mut said, message));
    rig.session.received(rig.now, rig.conns[rig.newest()].id, &said);
    while let Some(effect) = rig.session.next_effect() {
        let Effect::Send { bytes, .. } = effect else { panic!("{effect:?}") };
        assert!(bytes.len() <= MESSAGE_BYTES_MAX, "a write has {} bytes", bytes.len());
        sent.extend(bytes);
    }
    sent
}

/// Plays an edge that answers all the chunks of a window at once.
fn upload(state: Vec<u8>) -> Vec<u8> {
    let mut rig = rig(true);
    rig.welcome(0);
    rig.session.save(rig.now, 0, StateHash::default(), state);
    rig.settle();
    let (mut packed, mut messages) = (Vec::new(), vec![ServerMessage::UploadWanted { turn: 0 }]);
    while !messages.is_empty() {
        let sent = answer(&mut rig, &std::mem::take(&mut messages));
        for body in frame::each(&sent) {
            match frame::decode(body.unwrap()).unwrap() {
                ClientMessage::Act(Action::Upload { bytes, .. }) => packed.extend_from_slice(bytes),
                ClientMessage::Ping { token } => messages.push(ServerMessage::Pong { token }),
                other => panic!("{other:?}"),
            }
        }
    }
    packed
}

#[test]
fn states_of_every_size_go_up_in_writes_that_an_edge_accepts_and_come_down_whole() {
    for len in [0, 1 << 20, STATE_BYTES_MAX] {
        let mut state = vec![0; len];
        fastrand::Rng::with_seed(1).fill(&mut state);
        assert!(lz4_flex::block::decompress(&upload(state.clone()), len).unwrap() == state);
        let mut rig = rig(false);
        rig.playing = false;
        rig.close(&[], &[]);
        serve(&mut rig, 0, StateHash::default(), &state, &state);
        assert!(rig.session.next_request(rig.now) == Some(Request::Restore { turn: 0, state }));
    }
}

#[test]
fn full_windows_of_reports_and_inputs_are_sent_in_writes_that_an_edge_accepts() {
    let mut rig = rig(true);
    rig.welcome(0);
    // A report is longest if its turn does not follow the last one's.
    for turn in (0..WINDOW_REPORTS as u32).rev() {
        rig.session.report(
            rig.now,
            u32::MAX - 1 - (WINDOW_REPORTS as u32 - turn),
            StateHash::default(),
        );
    }
    for _ in 0..WINDOW_BYTES / INPUT_BYTES_MAX {
        rig.session.send(rig.now, &[0; INPUT_BYTES_MAX]).unwrap();
    }
    assert!(answer(&mut rig, &[]).len() > MESSAGE_BYTES_MAX);
}

#[test]
fn a_lazy_state_whose_function_has_failed_is_not_uploaded() {
    let (mut rig, has_run) = (Rig::playing(1), AtomicBool::new(false));
    let once = move || if has_run.swap(true, Relaxed) { vec![] } else { vec![1] };
    rig.session.save(rig.now, 0, StateHash::default(), SavedState::lazy(once));
    rig.say(0, ServerMessage::UploadWanted { turn: 0 });
    assert_eq!(rig.conns[0].actions().last(), Some(&Action::CannotUpload { turn: 0 }));
}

#[test]
fn a_session_that_has_ended_or_been_closed_keeps_no_state_and_no_turn() {
    for is_closed in [false, true] {
        let (mut rig, world) = (Rig::playing(1), Arc::new(vec![1]));
        let kept = world.clone();
        rig.session.save(rig.now, 0, StateHash::default(), SavedState::lazy(move || kept.to_vec()));
        assert_eq!(Arc::strong_count(&world), 2);
        rig.playing = !is_closed;
        rig.turn(0, &[], &[Event::Ended { hashes: vec![] }]);
        if is_closed {
            rig.session.close();
        }
        assert_eq!((Arc::strong_count(&world), rig.session.stats().turns_waiting), (1, 0));
    }
}
