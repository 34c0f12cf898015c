//! A report about a turn that is only on disk differs, and the leader cannot read just now.

use crate::cell::Cell;
use ironfield_core_host::Input;
use ironfield_protocol::client::Action;
use ironfield_protocol::turn::{Event, Turn};
use ironfield_protocol::upstream::{FeedId, ToHost};
use ironfield_protocol::{NodeId, Seat};
use std::time::Duration;

const LEADER: NodeId = NodeId(1);

fn report(cell: &mut Cell, seat: u8, turn: u32, hash: u64) {
    let (feed, seat, generation) = (FeedId(1), Seat(seat), Default::default());
    let attach = ToHost::Attach {
        feed,
        seat,
        conn: seat.0.into(),
        epoch: None,
        generation,
        next_turn: None,
        login: None,
        link: None,
    };
    cell.tell(LEADER, &attach);
    let action = Action::Report { turn, hash: hash.into() };
    cell.tell(LEADER, &ToHost::Act { feed, seat, action });
}

/// A cell that has just had a late report with this hash, where the first had 7, and its match's length then.
fn reported_late(hash: u64, afflict: fn(&mut Cell)) -> (Cell, usize) {
    let mut cell = Cell::new(3);
    cell.play();
    report(&mut cell, 0, 0, 7);
    cell.run_ms(60_000);
    afflict(&mut cell);
    report(&mut cell, 1, 0, hash);
    let turns = cell.turns.len();
    (cell, turns)
}

fn assert_flagged_in_time(cell: &Cell, reported_at: usize) {
    let is_flag = |event| matches!(event, Event::Diverged(_));
    let mut in_time = cell.turns[reported_at..].iter().take(40);
    let is_flagged = in_time.any(|(_, turn)| Turn::parse(turn).unwrap().events().any(is_flag));
    assert!(is_flagged, "the flag is overdue");
}

#[test]
fn followers_answer_for_a_leader_that_is_out_of_descriptors() {
    let (mut cell, reported_at) = reported_late(8, |cell| _ = cell.short_scans.insert(LEADER));
    cell.run_ms(3900);
    assert_flagged_in_time(&cell, reported_at);
    assert!(cell.longest_gap_since(reported_at) < Duration::from_millis(150));
}

#[test]
fn a_match_waits_for_its_flag_while_every_replica_is_out_of_descriptors() {
    let (mut cell, reported_at) =
        reported_late(8, |cell| cell.short_scans.extend((1..=3).map(NodeId)));
    cell.run_ms(12_000);
    assert_eq!(cell.stats(LEADER).segments_missing, 0);
    cell.short_scans.clear();
    cell.run_ms(1000);
    assert_flagged_in_time(&cell, reported_at);
}

#[test]
fn followers_answer_for_a_leader_whose_scan_hangs_in_a_read() {
    let (mut cell, reported_at) = reported_late(8, |cell| _ = cell.slow_scans.insert(LEADER));
    cell.run_ms(200);
    cell.give(LEADER, Input::ScansStalled(true));
    cell.run_ms(1000);
    assert_flagged_in_time(&cell, reported_at);

    // The first scan still has the leader's thread.
    cell.run_ms(200_000);
    let reported_again_at = cell.turns.len();
    [(0, 7), (1, 8)].into_iter().for_each(|(seat, hash)| report(&mut cell, seat, 1500, hash));
    cell.run_ms(3900);
    assert_flagged_in_time(&cell, reported_again_at);
    assert!(cell.longest_gap_since(reported_at) < Duration::from_millis(150));
}

/// P11 (a slow player stalls nobody): a player can make scans slow with true reports.
#[test]
fn a_scan_that_is_merely_slow_holds_no_turn_back() {
    let (mut cell, reported_at) =
        reported_late(7, |cell| cell.slow_scans.extend((1..=3).map(NodeId)));
    cell.run_ms(8000);
    assert!(cell.longest_gap_since(reported_at) < Duration::from_millis(150));
}

#[test]
fn a_match_waits_for_its_flag_while_a_read_hangs_on_every_replica() {
    let (mut cell, reported_at) =
        reported_late(8, |cell| cell.slow_scans.extend((1..=3).map(NodeId)));
    cell.run_ms(200);
    cell.give(LEADER, Input::ScansStalled(true));
    cell.run_ms(9000);
    assert!((29..35).contains(&(cell.turns.len() - reported_at)), "no time is left for the flag");
    cell.give(LEADER, Input::ScansStalled(false));
    cell.run_ms(1000);
    assert!(cell.turns.len() - reported_at > 35, "a scan that is only slow holds turns back");
}

#[test]
fn a_scan_reads_no_more_segments_in_an_old_match_than_in_a_young_one() {
    let [young, old] = [5, 10].map(|minutes| {
        let mut cell = Cell::new(3);
        cell.play();
        // The first hash is far from its turn's own segment, among other late ones.
        for minute in 0..minutes {
            cell.run_ms(60_000);
            report(&mut cell, 0, if minute == 3 { 5 } else { 2000 + minute }, 7);
        }
        cell.run_ms(60_000);
        cell.segments_scanned = 0;
        report(&mut cell, 1, 5, 8);
        let reported_at = cell.turns.len();
        cell.run_ms(4000);
        assert_flagged_in_time(&cell, reported_at);
        cell.segments_scanned
    });
    assert!(young > 0 && old == young, "{young} segments, and then {old}");
}
