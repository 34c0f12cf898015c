//! A create from a replay is interrupted, and is tried again just as its leader gives the match up.

use crate::cell::{Cell, create_call};
use ironfield_core_host::{Call, Input, Refusal, Reply};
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

/// No retry may make the match again, even after a compaction and another hold.
#[track_caller]
fn assert_stays_cut_off(cell: &mut Cell, id: MatchId, create: Call) {
    for _ in 0..3 {
        // A new leader asks the archive first.
        let leader = cell.raft_leaders(id)[0];
        assert!(cell.call(leader, create.clone()).is_err(), "the match is made again");
        cell.run_ms(100);
        let answer = cell.call(leader, create.clone());
        assert!(
            matches!(&answer, Err(Refusal::NoEffect(why)) if why.contains("cut off")),
            "{answer:?}"
        );
        cell.idle_s(100);
        (1..=3).for_each(|host| cell.start(NodeId(host)));
        cell.run_ms(3000);
    }
}

#[test]
fn the_players_of_a_match_whose_loading_backups_have_undone_are_told_that_it_is_cut_off() {
    let (mut cell, id, [create, first, last]) = interrupted();
    cell.call(LEADER, first).unwrap();
    // Another match keeps the group from being disbanded.
    cell.play();
    cell.stop_watching();
    let backups = cell.disks.clone();
    cell.call(LEADER, last.clone()).unwrap();
    cell.disks = backups;
    (1..=3).for_each(|host| cell.start(NodeId(host)));
    knock(&mut cell, id, 30);
    assert_eq!(cell.cut_offs, [0], "the players are still turned away");
    assert_eq!(cell.call(cell.raft_leaders(id)[0], last), Err(Refusal::LoadingInterrupted));
    assert_stays_cut_off(&mut cell, id, create);
}

#[test]
fn a_match_that_backups_lack_is_not_made_again_once_a_player_has_heard_that_it_is_cut_off() {
    let mut cell = Cell::new(3);
    cell.play();
    cell.stop_watching();
    let Ok(Reply::Id(id)) = cell.call(LEADER, Call::Allocate) else { panic!("no id") };
    let (backups, create) = (cell.disks.clone(), create_call(id, MatchSpec::default()));
    cell.call(LEADER, create.clone()).unwrap();
    cell.disks = backups;
    (1..=3).for_each(|host| cell.start(NodeId(host)));
    knock(&mut cell, id, 30);
    assert_eq!(cell.cut_offs, [0]);
    assert_stays_cut_off(&mut cell, id, create);
}

#[test]
fn a_loading_outlasts_a_power_cut_and_a_player_who_comes_while_it_goes_on() {
    let (mut cell, id, [_, first, last]) = interrupted();
    knock(&mut cell, id, 30);
    (1..=3).for_each(|host| cell.start(NodeId(host)));
    cell.run_ms(30_000);
    for piece in [first.clone(), first] {
        cell.call(cell.raft_leaders(id)[0], piece).unwrap();
        knock(&mut cell, id, 8);
    }
    cell.call(cell.raft_leaders(id)[0], last).unwrap();
    assert!(cell.cut_offs.is_empty());
}

#[test]
fn a_loading_waits_while_any_disk_that_it_would_fill_is_within_its_reserve() {
    for host in [LEADER, NodeId(3)] {
        let (mut cell, _, [_, first, last]) = interrupted();
        cell.call(LEADER, first).unwrap();
        let leader_after = |cell: &mut Cell, is_nearly_full| {
            cell.give(host, Input::DiskFailing(is_nearly_full));
            cell.run_ms(1000);
            let Call::Preload { id, .. } = last else { unreachable!() };
            cell.raft_leaders(id)[0]
        };
        let leader = leader_after(&mut cell, true);
        assert_eq!(cell.call(leader, last.clone()).err(), Some(Refusal::Full));
        let leader = leader_after(&mut cell, false);
        cell.call(leader, last.clone()).unwrap();
        // A late copy of a piece adds nothing to the match.
        let leader = leader_after(&mut cell, true);
        cell.call(leader, last.clone()).unwrap();
    }
}
