//! A create from a replay is interrupted, and is tried again just as its leader gives the match up.

use crate::cell::Cell;
use ironfield_core_host::{Call, Refusal, Reply};
use ironfield_protocol::upstream::{FeedId, ToHost, Urgency};
use ironfield_protocol::{MatchId, MatchSpec, NodeId, frame};
use std::time::Duration;

const LEADER: NodeId = NodeId(1);

/// A cell with a match that is still to be loaded, and the calls that create it and load two turns.
fn interrupted() -> (Cell, MatchId, [Call; 3]) {
    let mut original = Cell::new(3);
    original.play();
    let mut cell = Cell::new(3);
    let Ok(Reply::Id(id)) = cell.call(LEADER, Call::Allocate) else { panic!("no id") };
    let spec = MatchSpec { start_timeout_s: 0, abandon_after_s: 86_400, ..Default::default() };
    let (label, registration) = Default::default();
    let create = Call::Create { id, spec, label, recorded: true, registration };
    cell.call(LEADER, create.clone()).unwrap();
    let preload = |turn: usize| {
        let mut turns = Vec::new();
        frame::put_bytes(&mut turns, &original.turns[turn].1);
        Call::Preload { id, turns: turns.into(), last: turn == 1 }
    };
    (cell, id, [create, preload(0), preload(1)])
}

#[test]
fn a_match_whose_last_piece_comes_as_its_time_runs_out_is_kept() {
    let (mut cell, id, [_, first, last]) = interrupted();
    cell.call(LEADER, first).unwrap();
    cell.idle_s(599);
    cell.run_ms(900);
    // The piece is still being saved when the leader next reviews its rooms.
    cell.sync_time = Duration::from_millis(700);
    cell.call(LEADER, last).unwrap();
    cell.sync_time = Duration::ZERO;
    cell.run_ms(5000);
    let status = cell.call(LEADER, Call::Inspect(id));
    assert!(matches!(status, Ok(Reply::Status(it)) if it.room.turns > 2), "the match is gone");
}

#[test]
fn an_end_that_comes_while_its_match_is_loading_is_too_early_and_not_invalid() {
    let (mut cell, id, [_, first, last]) = interrupted();
    assert!(matches!(cell.call(LEADER, Call::End(id)), Err(Refusal::NoEffect(_))));
    [first, last].into_iter().for_each(|piece| _ = cell.call(LEADER, piece).unwrap());
    assert!(cell.call(LEADER, Call::End(id)).is_ok());
}

#[test]
fn a_piece_of_a_match_that_was_given_up_meanwhile_may_be_tried_again() {
    let (mut cell, _, [create, first, last]) = interrupted();
    cell.call(LEADER, first.clone()).unwrap();
    // Another match keeps the group from being disbanded.
    cell.play();
    cell.stop_watching();
    cell.idle_s(601);
    assert_eq!(cell.call(LEADER, last.clone()).err(), Some(Refusal::LoadingInterrupted));
    cell.call(LEADER, create).unwrap();
    assert_eq!(cell.call(LEADER, last.clone()).err(), Some(Refusal::LoadingInterrupted));
    [first, last].into_iter().for_each(|piece| _ = cell.call(LEADER, piece).unwrap());
}

/// Has a player ask every host for the match once a second, until it is told of a cut-off.
fn knock(cell: &mut Cell, match_id: MatchId, seconds: u64) {
    for second in 0..seconds {
        let (feed, from, urgency) = (FeedId(1000 + second), Some(5), Urgency::Player);
        if cell.cut_offs.is_empty() {
            (1..=3).for_each(|it| {
                cell.tell(NodeId(it), &ToHost::Open { feed, match_id, from, urgency })
            });
            cell.run_ms(1000);
        }
    }
}

#[test]
#[should_panic(expected = "the players are still turned away")]
fn the_players_of_a_match_whose_loading_backups_have_undone_are_told_that_it_is_cut_off() {
    let (mut cell, id, [_, first, last]) = interrupted();
    cell.call(LEADER, first).unwrap();
    let backups = cell.disks.clone();
    cell.call(LEADER, last).unwrap();
    cell.disks = backups;
    (1..=3).for_each(|host| cell.start(NodeId(host)));
    knock(&mut cell, id, 30);
    assert_eq!(cell.cut_offs, [0], "the players are still turned away");
}
