//! Outcomes that reach the room after `Ending`. The turns that follow it have no inputs, so an outcome
//! that may rest on them must confirm nothing, and one that cannot must count.

use crate::table::{TRUE, Table, spec};
use ironfield_protocol::api::Phase;
use ironfield_protocol::client::Action;
use ironfield_protocol::turn::Event;
use ironfield_protocol::{Agreement, Seat, TurnNumber};

const OUTCOME: &[u8] = b"0 won";

/// Runs until the turn that holds `Ending` is saved, and returns its number.
fn run_to_ending(table: &mut Table) -> TurnNumber {
    while table.room.phase() != Phase::Ending {
        table.run(1);
    }
    table.when(|event| matches!(event, Event::Ending { .. }))[0]
}

fn agreement(table: &mut Table) -> Agreement {
    table.run(30);
    table.room.result().agreement.unwrap()
}

#[test]
fn a_game_that_the_backends_end_decides_is_agreed() {
    // The outcomes come before any turn follows `Ending`, or else ahead of the final hashes.
    for turns_later in [0, 3] {
        let mut table = Table::playing(spec(2));
        table.sequencer.request_end();
        let last = run_to_ending(&mut table);
        table.run(turns_later);
        for seat in [0, 1] {
            if turns_later == 0 {
                table.report(seat, last, TRUE);
            }
            table.finish_with(seat, OUTCOME);
            table.report(seat, last, TRUE);
        }
        assert_eq!(agreement(&mut table), Agreement::Agreed, "{turns_later} turns later");
    }
}

#[test]
fn the_late_outcome_of_a_seat_that_was_out_completes_an_agreement() {
    let mut table = Table::playing(spec(3));
    table.act(2, Action::Finish);
    [0, 1].into_iter().for_each(|seat| table.finish_with(seat, OUTCOME));
    let last = run_to_ending(&mut table);
    table.fail_over();
    table.seat_everyone();
    table.report(2, last, TRUE);
    table.run(2);
    table.finish_with(2, OUTCOME);
    assert_eq!(agreement(&mut table), Agreement::Agreed);
}

#[test]
fn two_seats_that_end_a_match_get_no_agreement_from_rivals_who_lose_it_afterwards() {
    let mut table = Table::playing(spec(4));
    [0, 1].into_iter().for_each(|seat| table.finish_with(seat, OUTCOME));
    let last = run_to_ending(&mut table);
    for seat in [2, 3] {
        table.report(seat, last, TRUE);
        table.act(seat, Action::Finish);
    }
    table.run(5);
    [2, 3].into_iter().for_each(|seat| table.finish_with(seat, OUTCOME));
    assert_eq!(agreement(&mut table), Agreement::Unconfirmed);
}

#[test]
fn a_seat_that_had_finished_does_not_confirm_the_word_of_a_single_other() {
    let mut table = Table::playing(spec(2));
    table.act(1, Action::Finish);
    table.finish_with(0, OUTCOME);
    let last = run_to_ending(&mut table);
    table.report(1, last, TRUE);
    table.run(5);
    table.finish_with(1, OUTCOME);
    assert_eq!(agreement(&mut table), Agreement::Unconfirmed);
}

#[derive(Clone, Copy, Debug)]
enum Word {
    Report(TurnNumber),
    Outcome,
}

/// The words of a client that plays `until` turns of a game which turn `decided` decides. It holds
/// each report back for `delay` turns, but not its final hash.
fn words(last: TurnNumber, decided: TurnNumber, delay: TurnNumber, until: TurnNumber) -> Vec<Word> {
    let mut words = Vec::new();
    for turn in 0..until {
        words.extend((turn == decided).then_some(Word::Outcome));
        let due = turn.checked_sub(delay).filter(|due| due.is_multiple_of(10));
        words.extend(due.into_iter().chain((turn == last).then_some(last)).map(Word::Report));
    }
    words
}

/// Seat 0 gives its outcome early and keeps its final hash back. Seat 1 is honest, and its words are
/// held up until well after `Ending`, which comes `phase` turns into a hash interval. The game is decided
/// `after` turns after that. If it `repeats`, a new leader is sent the reports that came before the outcome.
fn held_up(is_requested: bool, phase: u32, after: i32, delay: u32, repeats: bool) -> Agreement {
    let mut table = Table::playing(spec(2));
    table.run(50 + phase);
    table.say_outcome(0, OUTCOME);
    if is_requested {
        table.sequencer.request_end();
    }
    let last = run_to_ending(&mut table);
    table.run(15);
    let words = words(last, last.strict_add_signed(after), delay, table.room.turns());
    for (at, &word) in words.iter().enumerate() {
        match word {
            Word::Report(turn) => table.report(1, turn, TRUE),
            Word::Outcome => table.finish_with(1, OUTCOME),
        }
        if repeats && matches!(word, Word::Outcome) {
            table.save_notes();
            table.fail_over();
            table.seat_everyone();
            for &word in &words[..at] {
                let Word::Report(turn) = word else { unreachable!() };
                table.report(1, turn, TRUE);
            }
        }
    }
    agreement(&mut table)
}

#[test]
fn a_late_outcome_confirms_a_game_that_was_decided_in_play_and_no_other() {
    for (is_requested, repeats) in [(false, false), (false, true), (true, false), (true, true)] {
        for (phase, delay) in (0..10).flat_map(|phase| [0, 3, 8].map(|delay| (phase, delay))) {
            for after in -30..=15 {
                let agreement = held_up(is_requested, phase, after, delay, repeats);
                let story = format!("{:?}", (is_requested, phase, after, delay, repeats));
                // A player can bring about any other `Ending`, which a game may take for its whistle.
                if after > 0 || (after == 0 && !is_requested) {
                    assert_eq!(agreement, Agreement::Unconfirmed, "{story}");
                } else if is_requested || after <= -18 {
                    assert_eq!(agreement, Agreement::Agreed, "{story}");
                }
            }
        }
    }
}

/// Seat 1's outcome comes behind its final hash, and is dated `after` turns after those before `Ending`.
fn dated(after: i32) -> Agreement {
    let mut table = Table::playing(spec(2));
    table.finish_with(0, OUTCOME);
    let last = run_to_ending(&mut table);
    table.run(5);
    table.report(1, last, TRUE);
    let played = Some(last.strict_add_signed(after));
    table.sequencer.report_outcome(Seat(1), OUTCOME, false, played);
    table.save_notes();
    table.fail_over();
    agreement(&mut table)
}

#[test]
fn an_honest_outcome_that_arrives_behind_its_final_hash_confirms_the_result() {
    assert_eq!([-100, -1, 0].map(dated), [Agreement::Agreed; 3]);
}

#[test]
fn an_outcome_that_is_dated_after_ending_confirms_nothing() {
    assert_eq!([1, 2, 1000].map(dated), [Agreement::Unconfirmed; 3]);
}
