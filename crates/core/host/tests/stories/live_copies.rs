//! What the store has of live matches, in case their cell is lost.

use crate::cell::{Cell, create_call};
use ironfield_core_archive::{Listed, Piece, Rescue};
use ironfield_core_host::{Call, Input, Reply};
use ironfield_protocol::api::{MatchStatus, Phase};
use ironfield_protocol::format::Format;
use ironfield_protocol::{MatchId, MatchSpec, NodeId};
use std::time::Duration;

/// A cell that compacts as seldom as a real one.
fn real_cell() -> Cell {
    Cell::configured(3, |it| it.compact_every = Duration::from_secs(30))
}

/// What a rescue would make of the watched match now. Its turns are checked against those that its players got.
fn rescued(cell: &Cell, id: MatchId) -> Option<MatchStatus> {
    let stored = cell.pieces.get(&id.group())?;
    let mut list = stored.values().next_back()?.list.clone();
    list.retain(|it| it.status.id == id);
    let mut rescue = Rescue::rounds(list).pop()?;
    let names = Vec::from_iter(stored.keys().copied());
    rescue.wanted(&names).iter().for_each(|name| rescue.add(&stored[name]));
    let (status, replay) = rescue.finish().next()?;
    for turn in replay.iter().flat_map(|it| it.turns()) {
        assert_eq!(turn.bytes(), cell.turns[turn.number() as usize].1);
    }
    Some(status)
}

/// Plays for that long, and returns the most seconds of turns that a rescue would have lost meanwhile.
fn most_lost_s(cell: &mut Cell, id: MatchId, seconds: u32) -> usize {
    let lost = |_| {
        cell.run_ms(1000);
        cell.turns.len() - rescued(cell, id).map_or(0, |it| it.room.turns as usize)
    };
    (0..seconds).map(lost).max().unwrap().div_ceil(10)
}

fn pieces(cell: &Cell) -> usize {
    cell.pieces.values().map(|it| it.len()).sum()
}

fn create(cell: &mut Cell, host: NodeId, start_timeout_s: u32) -> MatchId {
    let Ok(Reply::Id(id)) = cell.call(host, Call::Allocate) else { panic!() };
    let spec = MatchSpec { start_timeout_s, abandon_after_s: 3600, ..Default::default() };
    cell.call(host, create_call(id, spec)).unwrap();
    id
}

#[test]
fn a_group_makes_one_request_for_each_segment_and_leaves_nothing_behind() {
    let mut cell = real_cell();
    let (id, [leader, ..]) = cell.play();
    let others = Vec::from_iter((0..20).map(|_| create(&mut cell, leader, 0)));
    assert!(others.iter().all(|it| it.group() == id.group()));
    cell.run_ms(35_000);
    let before = cell.copy_requests;
    assert!(most_lost_s(&mut cell, id, 120) <= 31);
    assert_eq!(cell.copy_requests - before, 4);
    assert_eq!(rescued(&cell, id).unwrap().room.phase, Phase::CutOff);

    others.into_iter().chain([id]).for_each(|it| drop(cell.call(leader, Call::End(it))));
    cell.run_ms(95_000);
    assert_eq!(pieces(&cell), 0);
    let before = cell.copy_requests;
    cell.run_ms(60_000);
    assert_eq!(cell.copy_requests, before, "an idle cell makes no request");
}

/// The known issue `turns-ahead-of-the-delay`. Whoever has the store's key can read what a rescue can.
#[test]
#[should_panic(expected = "the store has turns that spectators may not see yet")]
fn the_store_shows_no_turn_ahead_of_the_spectators_delay() {
    let mut cell = Cell::new(3);
    let Ok(Reply::Id(id)) = cell.call(NodeId(1), Call::Allocate) else { panic!() };
    let spec = MatchSpec { start_timeout_s: 0, spectator_delay_turns: 600, ..Default::default() };
    cell.call(NodeId(1), create_call(id, spec)).unwrap();
    cell.watch(id, NodeId(1));
    cell.run_ms(10_000);
    let shown = rescued(&cell, id).unwrap().room.turns;
    assert!(shown == 0, "the store has turns that spectators may not see yet");
}

#[test]
fn a_match_in_its_lobby_is_listed_once() {
    let mut cell = real_cell();
    let id = create(&mut cell, NodeId(1), 3600);
    cell.run_ms(3000);
    assert_eq!(rescued(&cell, id).unwrap().cut_off.unwrap().turns, 0);
    let before = cell.copy_requests;
    cell.run_ms(100_000);
    assert_eq!(cell.copy_requests, before);
}

#[test]
fn changes_of_leader_neither_delay_the_copy_nor_repeat_it() {
    let mut cell = real_cell();
    let (id, _) = cell.play();
    // No leader lasts long enough to be sure of a compaction.
    for _ in 0..12 {
        let leader = cell.raft_leaders(id)[0];
        cell.stop(leader);
        cell.run_ms(1000);
        cell.restart(leader);
        assert!(most_lost_s(&mut cell, id, 12) <= 33);
    }
    let mut segments = cell.segments_copied.clone();
    segments.dedup();
    assert!(segments.len() > 1 && segments == cell.segments_copied, "{:?}", cell.segments_copied);
}

#[test]
fn an_outage_of_the_store_costs_no_turn_and_few_requests_and_is_made_up_for() {
    let mut cell = Cell::new(3);
    let (id, [leader, ..]) = cell.play();
    cell.run_ms(5000);
    let (turn, requests) = (cell.turns.len(), cell.copy_requests);
    cell.archive_is_down = true;
    cell.run_ms(60_000);
    assert!(cell.copy_requests - requests <= 31);
    assert!(cell.stats(leader).oldest_live_copy_wait_seconds >= 57);
    cell.archive_is_down = false;
    cell.run_ms(8000);
    assert!(most_lost_s(&mut cell, id, 10) <= 3);
    assert!(cell.longest_gap_since(turn) < Duration::from_millis(110));
    assert_eq!(cell.stats(leader).oldest_live_copy_wait_seconds, 0);
}

#[test]
fn a_rescue_takes_from_an_older_list_what_a_missing_segment_would_have_had() {
    let mut cell = real_cell();
    let older = create(&mut cell, NodeId(1), 0);
    cell.archive_is_down = true;
    cell.run_ms(100_000);
    let (id, _) = cell.play();
    assert_eq!(id.group(), older.group());
    // Each list goes with a segment from before the match began, and the second names one that is missing.
    let mut store_a_piece = || {
        let stored = cell.segments_copied.len();
        cell.archive_is_down = false;
        while cell.segments_copied.len() == stored {
            cell.run_ms(1);
        }
        cell.archive_is_down = true;
        cell.run_ms(40_000);
        rescued(&cell, id).unwrap().room.turns
    };
    let [first, second] = [store_a_piece(), store_a_piece()];
    assert!(first > 0 && second == first, "{first} turns, and then {second}");

    let stored = &cell.pieces[&id.group()];
    let turns_from = |pieces: Vec<Piece>| {
        let mut list = stored.values().next_back().unwrap().list.clone();
        list.retain(|it| it.status.id == id);
        let mut rescue = Rescue::rounds(list).remove(0);
        pieces.iter().for_each(|it| rescue.add(it));
        rescue.finish().next().unwrap().0.room.turns
    };
    let changed = |change: fn(&mut Listed)| {
        let mut pieces = Vec::from_iter(stored.values().cloned());
        pieces.iter_mut().flat_map(|it| &mut it.list).for_each(change);
        pieces
    };
    // A match that is paused across a compaction is listed again with as many turns, and no tail.
    assert_eq!(turns_from([changed(|_| {}), changed(|it| it.tail.clear())].concat()), first);
    let of_another_history = |it: &mut Listed| it.segments.push((99, 1));
    assert_eq!(turns_from(changed(of_another_history)), 0);

    cell.archive_is_down = false;
    cell.run_ms(5000);
    assert!(most_lost_s(&mut cell, id, 5) <= 31);
    let lists_alone = cell.pieces[&id.group()].keys().filter(|it| it.segment.is_none());
    assert!(lists_alone.count() <= 1);
}

#[test]
fn a_silent_store_gets_four_requests_from_a_host_and_delays_no_result() {
    let mut cell = Cell::configured(3, |it| it.rooms_per_group = 1);
    cell.swallows_copies = true;
    let ids = Vec::from_iter((0..8).map(|_| create(&mut cell, NodeId(1), 0)));
    cell.run_ms(20_000);
    assert_eq!(cell.copy_requests, 4);
    cell.call(NodeId(1), Call::End(ids[0])).unwrap();
    cell.run_ms(1000);
    assert!(cell.archived.contains(&ids[0]));
}

#[test]
fn a_store_that_has_been_replaced_gets_the_whole_copy_again() {
    let mut cell = Cell::new(3);
    let (id, [leader, ..]) = cell.play();
    cell.run_ms(10_000);
    cell.pieces.clear();
    cell.store_mark = 7;
    cell.give(leader, Input::StoreMark(Some(7)));
    cell.run_ms(5000);
    assert!(most_lost_s(&mut cell, id, 5) <= 3);
}

#[test]
fn a_match_that_has_ended_keeps_its_result_even_if_its_turns_are_missing() {
    let mut cell = Cell::new(3);
    let (id, [leader, ..]) = cell.play();
    cell.run_ms(5000);
    // The result is never stored.
    cell.archive_jobs = Some(Vec::new());
    let Ok(Reply::Status(ended)) = cell.call(leader, Call::End(id)) else { panic!() };
    cell.run_ms(3000);
    let status = rescued(&cell, id).unwrap();
    assert_eq!((&status.result, &status.cut_off, status.turns_lost), (&ended.result, &None, false));

    let stored = cell.pieces.get_mut(&id.group()).unwrap();
    let first = *stored.keys().find(|it| it.segment.is_some()).unwrap();
    stored.remove(&first);
    let status = rescued(&cell, id).unwrap();
    assert_eq!((status.result, status.cut_off, status.turns_lost), (ended.result, None, true));
}

#[test]
fn a_cell_of_format_3_copies_nothing() {
    let mut cell = Cell::configured(3, |it| it.format_max = Format(3));
    create(&mut cell, NodeId(1), 0);
    cell.run_ms(10_000);
    assert_eq!(cell.copy_requests, 0);
}
