use crate::table::{COMPACT_EVERY_TICKS, TRUE, Table, seats, spec};
use ironfield_protocol::client::Action;
use ironfield_protocol::limits::WINDOW_REPORTS;
use ironfield_protocol::registration::Policy;
use ironfield_protocol::turn::{Divergence, Event};
use ironfield_protocol::{Agreement, MatchSpec, Seat, frame};

const WRONG: u64 = 666;

/// The last seat is left for the story to speak for.
fn all_but_the_last_report(count: u8) -> Table {
    let mut table = Table::playing(spec(count));
    table.reporting = (0..count - 1).map(Seat).collect();
    table
}

#[test]
fn a_flag_names_the_minority_as_soon_as_all_have_reported() {
    let mut table = all_but_the_last_report(3);
    table.run_through(10);
    table.report(2, 10, WRONG);
    table.run(1);
    let [(11, flag)] = &table.flags()[..] else { panic!("{:?}", table.flags()) };
    assert_eq!((flag.turn, flag.minority, flag.hashes.len()), (10, seats(&[2]), 3));
    assert_eq!(table.room.status().divergences, std::slice::from_ref(flag));
}

/// A client counts a flag's hashes. With no majority it is out of sync, or gives up its snapshot.
#[test]
fn a_liar_does_not_take_the_others_majority_away_by_lying_twice() {
    let mut table = all_but_the_last_report(3);
    table.run_through(10);
    [WRONG, WRONG + 1].into_iter().for_each(|hash| table.report(2, 10, hash));
    table.run(1);
    let [(_, flag)] = &table.flags()[..] else { panic!("{:?}", table.flags()) };
    let true_ones = flag.hashes.iter().filter(|(_, hash)| *hash == TRUE.into()).count();
    assert!(2 * true_ones > flag.hashes.len() && flag.minority == seats(&[2]), "{flag:?}");
}

#[test]
fn a_silent_seat_delays_a_flag_only_a_little() {
    let mut table = Table::playing(spec(3));
    table.report(0, 0, TRUE);
    table.report(1, 0, WRONG);
    table.run(20);
    let [(12, flag)] = &table.flags()[..] else { panic!("{:?}", table.flags()) };
    assert_eq!(flag.minority, seats(&[]));
}

/// Only a flag with a majority makes the odd seat reload.
#[test]
fn a_late_report_that_breaks_a_tie_is_flagged_once() {
    for (late_by, fails_over) in [(15, false), (15, true), (3000, false), (3000, true)] {
        let mut table = Table::playing(spec(5));
        table.report(0, 0, TRUE);
        table.report(1, 0, WRONG);
        for seat in 2..5 {
            table.run(late_by);
            if fails_over {
                table.fail_over();
                table.seat_everyone();
            }
            table.report(seat, 0, TRUE);
        }
        table.run(20);
        let minorities = Vec::from_iter(table.flags().iter().map(|(_, flag)| flag.minority));
        assert_eq!(minorities, [seats(&[]), seats(&[1])], "{late_by} {fails_over}");
    }
}

#[test]
fn each_run_of_disagreement_gets_one_flag_whatever_leaders_come_and_go() {
    let mut table = all_but_the_last_report(2);
    for turn in (10..=1000).step_by(10) {
        table.run_through(turn);
        table.report(1, turn, if turn == 20 || turn == 700 { TRUE } else { WRONG });
        table.run(1);
        if turn % 130 == 0 {
            table.fail_over();
            table.seat_everyone();
        }
    }
    assert_eq!((table.flagged(), table.scans), (vec![10, 30, 710], 0));
}

#[test]
fn a_report_outlives_its_leader_and_shows_in_no_turn() {
    let mut table = Table::playing(spec(2));
    table.report(0, 0, WRONG);
    table.run(1);
    assert_eq!(table.events().len(), 1);
    table.fail_over();
    table.seat_everyone();
    table.report(1, 0, TRUE);
    table.run(1);
    assert_eq!(table.flagged(), [0]);
}

#[test]
fn a_flag_that_the_last_leader_owed_is_raised_by_the_next() {
    let mut table = Table::playing(spec(3));
    table.report(0, 0, TRUE);
    table.report(1, 0, WRONG);
    table.run(1);
    table.fail_over();
    table.run(12);
    assert_eq!(table.flagged(), [0]);
}

#[test]
fn a_second_different_report_counts_an_hour_later() {
    let mut table = all_but_the_last_report(2);
    table.reporting.insert(Seat(1));
    table.run_through(36_000);
    table.report(1, 10, TRUE);
    table.report(1, 20, WRONG);
    table.run(2);
    assert_eq!(table.flagged(), [20]);
}

#[test]
fn a_late_report_is_compared_even_if_the_disk_and_then_the_leader_fail() {
    let mut table = all_but_the_last_report(2);
    table.run_through(1000);
    table.disk_answers = false;
    table.report(1, 10, WRONG);
    table.run(400);
    table.disk_answers = true;
    table.fail_over();
    table.run(2);
    assert_eq!(table.flagged(), [10]);
}

/// The turns that a leader closes without a majority count once they are saved.
#[test]
fn late_reports_are_flagged_in_time_while_nothing_can_be_saved() {
    let mut table = all_but_the_last_report(3);
    table.run_through(4000);
    table.is_majority_lost = true;
    // The detector has forgotten the second report by the time that the last contradicts it.
    for (seat, turn, hash) in [(2, 10, WRONG), (2, 35, TRUE), (2, 2000, TRUE), (1, 35, WRONG)] {
        table.report(seat, turn, hash);
        table.run(1);
    }
    table.run(50);
    table.is_majority_lost = false;
    table.run(2);
    let flags: Vec<_> = table.flags().iter().map(|(at, flag)| (flag.turn, *at)).collect();
    assert_eq!(flags, [(10, 4002), (35, 4005)]);
}

/// A host runs one job for a room at a time, and a follower may have answered before that job ends.
#[test]
fn a_scan_that_the_host_passed_over_is_asked_for_again_when_the_job_before_it_ends() {
    let mut table = all_but_the_last_report(2);
    table.run_through(4000);
    table.disk_answers = false;
    table.report(1, 10, TRUE);
    table.run(1);
    let first = table.unanswered.take().unwrap();
    table.answer(&first);
    table.report(1, 2000, WRONG);
    table.run(1);
    table.disk_answers = true;
    table.answer(&first);
    table.run(2);
    assert_eq!(table.flagged(), [2000]);
}

#[test]
fn turns_wait_for_a_scan_that_keeps_failing_but_not_for_ever() {
    for is_repaired in [true, false] {
        let mut table = all_but_the_last_report(2);
        table.run_through(1000);
        table.disk_answers = false;
        table.report(1, 10, WRONG);
        for _ in 0..4 {
            table.run(2);
            table.sequencer.scan_failed(table.now);
        }
        table.run(90);
        assert_eq!(table.room.turns(), 1009, "only the fourth failure holds turns back");
        if is_repaired {
            let request = table.unanswered.take().unwrap();
            table.answer(&request);
            table.run(2);
            assert_eq!(table.flagged(), [10]);
        } else {
            table.run(20);
            assert!(table.room.turns() > 1009);
        }
    }
}

#[test]
fn turns_wait_for_a_scan_that_neither_ends_nor_fails() {
    let mut table = all_but_the_last_report(2);
    table.run_through(1000);
    table.disk_answers = false;
    table.report(1, 10, WRONG);
    table.run(2);
    table.sequencer.scan_stalled(true);
    table.run(78);
    assert!(table.room.turns() <= 1041, "the flag is overdue");
    let request = table.unanswered.take().unwrap();
    table.answer(&request);
    table.run(2);
    assert!(matches!(table.flags()[..], [(..=1041, _)]), "{:?}", table.flags());
}

#[test]
fn a_half_speed_player_is_flagged_once_and_rarely_touches_the_disk() {
    let mut table = all_but_the_last_report(3);
    for turn in (10..=5000).step_by(10) {
        table.run_through(2 * turn);
        table.report(2, turn, if turn < 4000 { TRUE } else { WRONG });
    }
    assert!(matches!(table.flags()[..], [(8001..=8002, _)]), "{:?}", table.flags());
    assert!((1..=5).contains(&table.scans), "{} scans", table.scans);
}

#[test]
fn a_late_agreement_cuts_a_run_in_two() {
    let mut table = all_but_the_last_report(2);
    for turn in [10, 20] {
        table.run_through(turn);
        table.report(1, turn, WRONG);
    }
    table.run(1);
    (0..2).for_each(|seat| table.report(seat, 15, TRUE));
    table.run(1);
    assert_eq!(table.flagged(), [10, 20]);
}

#[test]
fn a_late_second_culprit_is_named_and_a_late_honest_seat_raises_nothing() {
    let mut table = Table::playing(spec(7));
    (0..4).for_each(|seat| table.report(seat, 0, TRUE));
    table.report(4, 0, WRONG);
    table.run(20);
    table.report(5, 0, TRUE);
    table.run(20);
    table.report(6, 0, WRONG + 1);
    table.run(20);
    let named: Vec<_> = table.flags().iter().map(|(_, flag)| flag.minority).collect();
    assert_eq!(named, [seats(&[4]), seats(&[4, 6])]);
}

#[test]
fn a_guess_about_the_near_future_is_held_against_its_seat() {
    let mut table = all_but_the_last_report(2);
    table.report(1, 30, WRONG);
    table.report(1, u32::MAX, WRONG);
    table.run_through(31);
    assert_eq!(table.flagged(), [30]);
}

#[test]
fn a_flag_still_owed_goes_into_the_last_turn() {
    let mut table = Table::playing(spec(3));
    table.vanish(2);
    table.run(40);
    table.sequencer.request_end();
    table.run(1);
    table.report(0, 41, TRUE);
    table.report(1, 41, WRONG);
    table.run(1);
    assert_eq!(table.when(|e| matches!(e, Event::Ended { .. } | Event::Diverged(_))), [42, 42]);
}

#[test]
fn a_flood_of_reports_neither_fills_the_disk_nor_hides_a_divergence() {
    let mut table = all_but_the_last_report(2);
    table.run_through(10 * COMPACT_EVERY_TICKS - 1);
    for tick in 0..COMPACT_EVERY_TICKS - 1 {
        (0..2000).for_each(|n| table.report(1, (tick * 7 + n) % 2500, (tick + n).into()));
        table.run(1);
    }
    assert!(table.room.uncompacted_reports().len() < 200_000);
    assert!(table.scans <= 20, "{} scans in 30 s", table.scans);
    table.run_through(3330);
    table.report(1, 3330, WRONG);
    table.run(1);
    assert!(table.flagged().contains(&3330));
}

#[test]
fn a_seat_that_resends_its_late_reports_at_every_reconnect_is_still_heard() {
    let mut table = all_but_the_last_report(2);
    table.run_through(10_000);
    for _ in 0..200 {
        (0..256).for_each(|n| table.report(1, 30 * n, TRUE));
        table.run(20);
    }
    (0..256).for_each(|n| table.report(1, 30 * n, TRUE));
    table.report(1, 10, WRONG);
    table.run(40);
    assert_eq!(table.flagged(), [10]);
}

#[test]
fn a_room_is_no_larger_after_two_hours_than_after_six_minutes() {
    let mut table = all_but_the_last_report(8);
    let mut size_at = |turn| {
        table.run_through(turn);
        let mut checkpoint = Vec::new();
        table.format.scope(|| frame::put_value(&mut checkpoint, &table.room));
        (checkpoint.len(), format!("{:?}", table.sequencer).len())
    };
    let (young, old) = (size_at(3599), size_at(71_999));
    assert!(old.0 < young.0 * 5 / 4 && old.1 < young.1 * 5 / 4, "{young:?} became {old:?}");
}

#[test]
fn a_seat_that_has_left_is_heard_only_about_the_turns_that_it_played() {
    let mut table = all_but_the_last_report(3);
    table.run_through(15);
    table.act(2, Action::Leave);
    table.run_through(40);
    table.fail_over();
    table.seat_everyone();
    table.report(2, 40, WRONG);
    table.report(2, 60, WRONG);
    table.run_through(80);
    assert_eq!(table.flagged(), [0u32; 0]);
    table.report(2, 10, WRONG);
    table.run(1);
    assert_eq!(table.flagged(), [10]);
}

#[test]
fn a_seat_that_leaves_takes_its_guesses_about_later_turns_with_it() {
    let mut table = all_but_the_last_report(3);
    table.run_through(15);
    table.report(2, 40, WRONG);
    table.act(2, Action::Leave);
    table.run_through(80);
    assert_eq!(table.flagged(), [0u32; 0]);
}

#[test]
fn late_reports_give_the_sequencer_no_more_to_do_in_an_old_match_than_in_a_young_one() {
    let answer_size = |age| {
        let mut table = all_but_the_last_report(3);
        table.run_through(age);
        (10..age - 2000).step_by(500).rev().for_each(|turn| table.report(2, turn, TRUE));
        table.report(2, 20, WRONG);
        table.run(2);
        assert_eq!(table.flagged(), [20]);
        table.answer_size_max
    };
    let (young, old) = (answer_size(3000), answer_size(72_000));
    assert!(old < young * 5 / 4, "{young} became {old}");
}

#[test]
fn reports_that_come_while_the_disk_is_read_are_compared_too() {
    let mut table = all_but_the_last_report(3);
    table.run_through(6000);
    table.disk_answers = false;
    table.report(2, 1000, WRONG);
    table.run(1);
    // One is within what is being read, one is older, and one is newer.
    [1200, 10, 4000].into_iter().for_each(|turn| table.report(2, turn, WRONG));
    table.report(1, 1000, WRONG + 1);
    table.run(1);
    table.disk_answers = true;
    let request = table.unanswered.take().unwrap();
    table.answer(&request);
    table.run(2);
    table.answer(&request);
    table.run(40);
    let mut flags: Vec<_> =
        table.flags().iter().map(|(_, it)| (it.turn, it.hashes.len())).collect();
    flags.sort();
    assert_eq!(flags, [(10, 3), (1000, 4), (1200, 3), (4000, 3)]);
}

#[test]
fn more_old_lies_than_one_scan_takes_are_all_flagged() {
    let mut table = all_but_the_last_report(2);
    table.run_through(40_000);
    table.disk_answers = false;
    (20..=39_000).step_by(20).for_each(|turn| table.report(1, turn, WRONG));
    table.run(5);
    table.disk_answers = true;
    table.fail_over();
    table.run(40);
    assert_eq!(table.flagged().len(), 1950);
}

#[test]
fn lies_that_pile_up_beyond_one_scan_while_the_disk_is_silent_are_all_flagged() {
    let mut table = Table::playing(MatchSpec { hash_every_turns: 1, ..spec(2) });
    table.reporting.insert(Seat(0));
    table.run_through(20_000);
    table.disk_answers = false;
    (1..19_000).step_by(2).for_each(|turn| table.report(1, turn, WRONG));
    table.run(30);
    table.disk_answers = true;
    table.fail_over();
    table.run(40);
    assert_eq!(table.flagged().len(), 9500);
}

/// The reports behind such bytes would never be compared, against P17 (divergence flagged).
#[test]
fn stored_reports_that_cannot_be_read_are_not_passed_over() {
    let mut table = all_but_the_last_report(3);
    table.run_through(6000);
    table.disk_answers = false;
    table.report(2, 1000, WRONG);
    table.run(1);
    assert!(table.unanswered.unwrap().run([[99]]).is_err());
}

#[test]
fn an_input_is_saved_only_once_every_report_before_it_is() {
    let mut table = all_but_the_last_report(2);
    table.run_through(30_000);
    for turn in (10..=30_000).step_by(10) {
        table.report(1, turn, if turn == 20_000 { WRONG } else { TRUE });
    }
    table.act(1, Action::Input { seq: 1, payload: b"zzzz", not_before: 0 });
    let is_saved = (0..20).any(|_| {
        table.run(1);
        table.turns.last().unwrap().windows(4).any(|it| it == b"zzzz")
    });
    assert!(is_saved);

    // The client has seen its input, so it resends none of those reports.
    table.fail_over();
    table.seat_everyone();
    table.run(200);
    assert_eq!(table.flags().len(), 1);
}

#[test]
fn a_full_window_of_reports_holds_an_input_back_for_a_second_at_most() {
    for turn_hz in [1, 2, 10, 60] {
        let mut table = Table::playing(MatchSpec { turn_hz, ..spec(2) });
        let window = WINDOW_REPORTS as u32;
        table.run_through(window);
        (0..window).for_each(|turn| table.report(1, turn, TRUE));
        table.act(1, Action::Input { seq: 1, payload: b"zzzz", not_before: 0 });
        table.run(turn_hz.into());
        let is_saved = table.turns.iter().any(|turn| turn.windows(4).any(|it| it == b"zzzz"));
        assert!(is_saved, "at {turn_hz} turns a second");
    }
}

#[test]
fn a_report_behind_more_than_a_window_of_others_is_compared() {
    let mut table = all_but_the_last_report(2);
    table.run_through(20);
    (0..WINDOW_REPORTS).for_each(|_| table.report(1, 20, TRUE));
    table.report(1, 10, WRONG);
    table.run(40);
    assert_eq!(table.flagged(), [10]);
}

/// Each lie begins a run of disagreement, and so needs a flag of its own.
#[test]
fn a_burst_of_lies_is_flagged_within_forty_turns_of_being_saved() {
    for (turn_hz, turns) in [(10, 7800), (1, 50_000)] {
        let mut table = Table::playing(MatchSpec { turn_hz, hash_every_turns: 1, ..spec(2) });
        table.reporting.insert(Seat(0));
        table.run_through(turns);
        // An input after each window of reports shows when those were saved.
        let mut saved_in = Vec::new();
        for (from, seq) in (0..turns).step_by(WINDOW_REPORTS).zip(1..) {
            for turn in from..turns.min(from + WINDOW_REPORTS as u32) {
                table.report(1, turn, if turn % 2 == 1 { WRONG } else { TRUE });
            }
            table.act(1, Action::Input { seq, payload: b"zzzz", not_before: 0 });
            table.run(1);
            while !table.turns.last().unwrap().windows(4).any(|it| it == b"zzzz") {
                table.run(1);
            }
            saved_in.push(table.room.turns() - 1);
        }
        table.run(40);
        let is_in_time = |(at, flag): &(u32, Divergence)| {
            *at <= saved_in[flag.turn as usize / WINDOW_REPORTS] + 40
        };
        assert_eq!(table.flags().into_iter().filter(is_in_time).count() as u32, turns / 2);
        assert!(table.turns.iter().all(|turn| turn.len() < 46_000));
    }
}

#[test]
fn a_burst_of_lies_in_a_pause_keeps_no_other_seats_report_from_being_saved() {
    let spec = MatchSpec { hash_every_turns: 1, ..spec(2) };
    let mut table =
        Table::registered(spec, Policy { disconnect_pause_s: 300, ..Policy::default() });
    table.seat_everyone();
    table.reporting = seats(&[0, 1]);
    table.run(18_000);
    table.vanish(0);
    while table.room.status().paused_by.is_none() {
        table.run(1);
    }
    (0..18_000).step_by(2).for_each(|turn| table.report(1, turn, WRONG));
    table.run(40);
    table.join(0);
    table.report(0, table.room.turns() - 1, TRUE);
    table.run(2);
    assert_eq!(table.room.status().paused_by, None);
}

/// Eight seats have played `turns` turns, and the match has paused for the first, which has gone.
fn paused_for_one_of_eight(turns: u32) -> Table {
    let spec = MatchSpec { hash_every_turns: 1, ..spec(8) };
    let mut table =
        Table::registered(spec, Policy { disconnect_pause_s: 300, ..Policy::default() });
    table.seat_everyone();
    table.reporting = seats(&[0, 1, 2, 3, 4, 5, 6, 7]);
    table.run(turns);
    table.vanish(0);
    while table.room.status().paused_by.is_none() {
        table.run(1);
    }
    table
}

#[test]
fn lies_that_many_seats_tell_in_a_pause_are_flagged_within_forty_turns_of_being_saved() {
    let mut table = paused_for_one_of_eight(45_000);
    // Each liar has turns of its own, and no more reports than an edge would pass on.
    for (turn, seat) in (0..45_000).step_by(2).zip((1..8).cycle()) {
        table.report(seat, turn, WRONG);
    }
    table.run(600);
    table.join(0);
    table.report(0, table.room.turns() - 1, TRUE);
    table.reporting.insert(Seat(0));
    // Only what has been saved outlasts its leader.
    table.run(1);
    table.fail_over();
    table.seat_everyone();
    let resumed = table.room.turns();
    table.run(200);
    let flags = table.flags();
    assert!(flags.len() >= 8192, "only {} flags", flags.len());
    let last = flags.last().unwrap().0 - resumed;
    assert!(last <= 40, "the last flag came after {last} turns");
}

#[test]
fn lies_in_a_pause_do_not_keep_a_seat_with_many_reports_from_ending_it() {
    let mut table = paused_for_one_of_eight(20_000);
    (0..20_000).step_by(2).for_each(|turn| table.report(1 + (turn % 3) as u8, turn, WRONG));
    table.run(40);
    table.join(0);
    let turns = table.room.turns();
    (turns - 5000..turns).for_each(|turn| table.report(0, turn, TRUE));
    table.run(20);
    assert_eq!(table.room.status().paused_by, None);
}

/// As the SDK and the edge do, it sends no more than a window of reports without a receipt.
#[test]
fn lies_in_a_pause_do_not_keep_a_seat_with_over_a_window_of_reports_from_ending_it() {
    let mut table = paused_for_one_of_eight(20_000);
    (0..20_000).step_by(2).for_each(|turn| table.report(1 + (turn % 3) as u8, turn, WRONG));
    table.run(40);
    table.join(0);
    let turns = table.room.turns();
    let (first, mut sent, mut receipted) = (turns - 18_000, 0, 0);
    for _ in 0..600 {
        while first + sent < turns && sent - receipted < WINDOW_REPORTS as u32 {
            table.report(0, first + sent, TRUE);
            sent += 1;
        }
        table.run(1);
        while let Some((seat, reports)) = table.sequencer.next_receipt() {
            receipted = if seat == Seat(0) { reports as u32 } else { receipted };
        }
        if table.room.status().paused_by.is_none() {
            return;
        }
    }
    panic!("it has sent {sent} reports, and has a receipt for {receipted}");
}

#[test]
fn a_late_report_that_comes_with_the_final_hash_is_flagged_before_the_match_ends() {
    // Earlier scans may have used up the allowance, and a new leader may be left with the comparison.
    for (earlier_scans, fails_over) in [(0, false), (6, false), (0, true)] {
        let mut table = all_but_the_last_report(2);
        table.run_through(20_000);
        for n in (1..=earlier_scans).rev() {
            table.report(1, n * 3000, TRUE);
            table.run(1);
        }
        table.sequencer.request_end();
        table.run(1);
        let last = table.room.turns() - 1;
        table.disk_answers = !fails_over;
        table.report(1, 20, WRONG);
        (0..2).for_each(|seat| table.report(seat, last, TRUE));
        table.run(1);
        if fails_over {
            table.fail_over();
            table.disk_answers = true;
        }
        table.run(3);
        assert_eq!((table.flagged(), table.room.is_ended()), (vec![20], true));
    }
}

#[test]
fn a_scan_that_never_ends_holds_the_last_turn_no_longer_than_a_missing_final_hash() {
    let mut table = all_but_the_last_report(2);
    table.run_through(200);
    table.disk_answers = false;
    table.report(1, 20, WRONG);
    table.sequencer.request_end();
    table.run(1);
    (0..2).for_each(|seat| table.report(seat, 201, TRUE));
    table.run(20);
    assert!(table.room.is_ended());
}

/// The agreement of a duel whose players give the same outcome, just after `doubt` has befallen it.
fn agreement_after(doubt: impl Fn(&mut Table)) -> Option<Agreement> {
    let mut table = all_but_the_last_report(2);
    table.run_through(1000);
    doubt(&mut table);
    (0..2).for_each(|seat| table.finish_with(seat, b"draw"));
    table.run(40);
    table.fail_over();
    table.room.result().agreement
}

#[test]
fn a_match_with_a_report_that_was_never_compared_is_not_agreed() {
    let unanswered = |table: &mut Table| {
        table.disk_answers = false;
        table.report(1, 10, WRONG);
        table.run(1);
    };
    let partly_answered = |table: &mut Table| {
        unanswered(table);
        let mut answer = table.unanswered.take().unwrap().run([[]; 0]).unwrap();
        answer.is_partial = true;
        table.sequencer.scan_finished(table.now, answer);
        table.run(1);
        table.fail_over();
        table.seat_everyone();
    };
    assert_eq!(agreement_after(|table| table.report(1, 10, TRUE)), Some(Agreement::Agreed));
    assert_eq!(agreement_after(unanswered), Some(Agreement::Unconfirmed));
    assert_eq!(agreement_after(partly_answered), Some(Agreement::Unconfirmed));
}

#[test]
fn a_match_with_a_report_that_was_dropped_is_not_agreed() {
    let mut table = all_but_the_last_report(2);
    table.run_through(20_000);
    // The seat's allowance is one late report for each turn, and a window more.
    table.disk_answers = false;
    for turn in 0..19_000 {
        [TRUE, WRONG].into_iter().for_each(|hash| table.report(1, turn, hash));
    }
    table.run(200);
    table.disk_answers = true;
    table.run(200);
    (0..2).for_each(|seat| table.finish_with(seat, b"draw"));
    table.run(40);
    assert_eq!(table.room.result().agreement, Some(Agreement::Unconfirmed));
}

fn minorities(table: &Table) -> Vec<ironfield_protocol::SeatSet> {
    table.flags().iter().map(|(_, flag)| flag.minority).collect()
}

#[test]
fn two_quick_liars_outvote_nobody() {
    for fails_over in [false, true] {
        let mut table = Table::playing(spec(8));
        (0..2).for_each(|seat| table.report(seat, 0, WRONG));
        for seat in 2..8 {
            table.report(seat, 0, TRUE);
            table.run(20);
            if fails_over {
                table.fail_over();
                table.seat_everyone();
            }
        }
        assert_eq!(table.flags()[0].0, 12, "the flag itself waits no longer");
        assert_eq!(minorities(&table), [seats(&[]), seats(&[0, 1])]);
    }
}

#[test]
fn a_seat_is_outvoted_once_those_that_could_have_backed_it_no_longer_will() {
    let changes: [fn(&mut Table); 2] =
        [|table| table.act(3, Action::Leave), |table| table.report(3, 10, TRUE)];
    for (change, late_by) in changes.into_iter().flat_map(|it| [(it, 20), (it, 700)]) {
        let mut table = Table::playing(spec(4));
        (0..).zip([TRUE, TRUE, WRONG]).for_each(|(seat, hash)| table.report(seat, 0, hash));
        table.run(late_by);
        table.fail_over();
        table.seat_everyone();
        table.run(20);
        change(&mut table);
        table.run(20);
        assert_eq!(minorities(&table), [seats(&[]), seats(&[2])]);
    }
}

#[test]
fn liars_who_differ_and_report_first_are_outvoted_once_the_others_report() {
    for fails_over in [false, true] {
        let mut table = Table::playing(spec(5));
        table.run_through(100);
        table.report(0, 100, 13);
        table.report(1, 100, 14);
        table.run(15);
        if fails_over {
            table.fail_over();
            table.seat_everyone();
        }
        (2..5).for_each(|seat| table.report(seat, 100, TRUE));
        table.run(10);
        let minorities = Vec::from_iter(table.flags().iter().map(|it| it.1.minority));
        assert_eq!(minorities, [seats(&[]), seats(&[0, 1])]);
    }
}

#[test]
fn liars_who_split_two_to_one_are_outvoted_though_their_flags_pile_up() {
    let mut table = Table::playing(spec(200));
    table.run_through(1000);
    [(0, 13), (1, 13), (2, 14)].into_iter().for_each(|(seat, lie)| table.report(seat, 1000, lie));
    table.run(15);
    for turn in 900..990 {
        table.report(0, turn, 13);
        table.report(1, turn, 13 + u64::from(turn % 2));
    }
    table.run(5);
    (3..200).for_each(|seat| table.report(seat, 1000, TRUE));
    table.run(10);
    let flags = table.flags();
    let last = flags.iter().rfind(|it| it.1.turn == 1000).unwrap();
    assert_eq!(last.1.minority, seats(&[0, 1, 2]));
}
