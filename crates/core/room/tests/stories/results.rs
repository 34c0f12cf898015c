use crate::table::{EPOCH_S, TRUE, Table, seats, spec};
use ironfield_protocol::api::Phase;
use ironfield_protocol::client::Action;
use ironfield_protocol::limits::OUTCOME_BYTES_MAX;
use ironfield_protocol::registration::Policy;
use ironfield_protocol::turn::{EndReason, Event};
use ironfield_protocol::{Agreement, MatchSpec, Outcome, Seat};

fn agreement_at_the_end(table: &mut Table) -> Agreement {
    assert_eq!(table.room.result().agreement, None);
    table.sequencer.request_end();
    table.run(30);
    table.room.result().agreement.unwrap()
}

fn no_shows(table: &Table) -> Vec<bool> {
    table.room.result().seats.iter().map(|seat| seat.no_show).collect()
}

#[test]
fn a_result_has_the_players_the_times_and_each_seats_first_outcome_through_a_failover() {
    let mut table = Table::registered(spec(2), Policy::default());
    table.run(20);
    table.seat_everyone();
    table.run(30);
    table.finish_with(0, b"0 won");
    table.run(1);
    table.fail_over();
    table.seat_everyone();
    table.finish_with(0, b"1 won");
    table.finish_with(1, b"0 won");
    table.run(30);

    let result = table.room.result();
    let times = [result.created_unix_s, result.started_unix_s, result.ended_unix_s];
    assert_eq!(times, [0, 2, 5].map(|after_s| Some(EPOCH_S + after_s)));
    assert_eq!(result.agreement, Some(Agreement::Agreed));
    for (index, seat) in result.seats.into_iter().enumerate() {
        assert_eq!(seat.player, Some(format!("player {index}")));
        assert_eq!(seat.outcome, Some(Outcome(b"0 won".into())));
    }
}

#[test]
fn seats_agree_only_if_all_in_play_give_the_same_outcome() {
    let too_long = [0; OUTCOME_BYTES_MAX + 1];
    let cases: [(&[&[u8]], _); 4] = [
        (&[b"a", b"a", b"a"], Agreement::Agreed),
        (&[b"a", b"a", b"b"], Agreement::Disagreed),
        (&[b"a", b"a"], Agreement::Unconfirmed),
        (&[b"a", b"a", &too_long], Agreement::Unconfirmed),
    ];
    for (outcomes, expected) in cases {
        let mut table = Table::playing(spec(3));
        (0..).zip(outcomes).for_each(|(seat, outcome)| table.finish_with(seat, outcome));
        assert_eq!(agreement_at_the_end(&mut table), expected, "{outcomes:?}");
    }
}

#[test]
fn equal_outcomes_with_different_final_hashes_are_a_disagreement() {
    let mut table = Table::playing(spec(2));
    [0, 1].into_iter().for_each(|seat| table.finish_with(seat, b"0 won"));
    table.run(1);
    table.report(0, 1, TRUE);
    table.report(1, 1, TRUE + 1);
    table.run(1);
    assert_eq!(table.room.result().agreement, Some(Agreement::Disagreed));
}

#[test]
fn a_player_who_concedes_and_leaves_confirms_the_result() {
    let mut table = Table::playing(spec(2));
    table.say_outcome(1, b"0 won");
    table.act(1, Action::Leave);
    table.run(5);
    table.finish_with(0, b"0 won");
    table.run(30);
    assert_eq!(table.room.result().agreement, Some(Agreement::Agreed));
}

#[test]
fn a_seat_that_has_left_can_neither_finish_nor_give_an_outcome() {
    let mut table = Table::playing(spec(2));
    table.act(1, Action::Leave);
    table.run(1);
    table.finish_with(1, b"1 won");
    table.run(1);
    let seat = &table.room.result().seats[1];
    assert_eq!((seat.finished, &seat.outcome), (false, &None));
}

#[test]
fn a_loser_who_never_finishes_cannot_hold_the_match_open_even_once_the_winner_has_left() {
    let mut table = Table::playing(spec(2));
    table.finish_with(0, b"0 won");
    table.act(0, Action::Leave);
    table.run(99);
    assert_eq!(table.room.phase(), Phase::Playing);
    assert!(table.room.result().seats[0].finished);
    table.run(30);
    assert_eq!(table.room.status().end_reason, Some(EndReason::Finished));
    assert_eq!(table.room.result().agreement, Some(Agreement::Unconfirmed));
}

#[test]
fn neither_a_minority_nor_a_finish_without_an_outcome_ends_a_match() {
    let mut of_three = Table::playing(spec(3));
    of_three.finish_with(0, b"0 won");
    let mut duel = Table::playing(spec(2));
    duel.act(0, Action::Finish);
    for mut table in [of_three, duel] {
        table.run(600);
        assert_eq!(table.room.phase(), Phase::Playing);
    }
}

#[test]
fn one_loser_holds_open_neither_a_duel_that_the_winner_left_nor_a_match_that_the_rest_finished() {
    let mut duel = Table::playing(spec(2));
    duel.say_outcome(0, b"0 won");
    duel.act(0, Action::Leave);
    let mut of_three = Table::playing(spec(3));
    of_three.act(2, Action::Finish);
    of_three.finish_with(0, b"0 won");
    for mut table in [duel, of_three] {
        table.run(130);
        assert_eq!(table.room.status().end_reason, Some(EndReason::Finished));
    }
}

#[test]
fn the_word_of_one_seat_of_four_ends_the_match_only_against_a_single_opponent() {
    let mut table = Table::playing(spec(4));
    table.finish_with(0, b"0 won");
    [0, 3].into_iter().for_each(|seat| table.act(seat, Action::Leave));
    table.run(3000);
    assert_eq!(table.room.phase(), Phase::Playing);
    table.act(2, Action::Leave);
    table.run(130);
    assert_eq!(table.room.status().end_reason, Some(EndReason::Finished));
}

/// Plays a duel whose seats send this much in each turn, until it has been ended for its size.
fn outgrow(payloads: [usize; 2]) -> Table {
    const BYTES_MAX: u64 = 100_000;
    let mut table = Table::playing(spec(2));
    let mut bytes = 0;
    for seq in 1.. {
        for (seat, len) in (0..).zip(payloads) {
            table.act(seat, Action::Input { seq, payload: &vec![0; len], not_before: 0 });
        }
        table.run(1);
        bytes += table.turns.last().unwrap().len() as u64;
        if bytes > BYTES_MAX {
            table.sequencer.limit_size(bytes, BYTES_MAX);
        }
        if table.room.is_ended() {
            break;
        }
    }
    assert!(bytes < BYTES_MAX * 3 / 2 + 4000, "{bytes}");
    table
}

#[test]
fn a_seat_that_fills_a_match_is_out_and_padding_short_of_that_brings_the_end_no_nearer() {
    let has_left = |table: &Table| table.when(|event| matches!(event, Event::Left { .. }));
    let (honest, padded, filled) = (outgrow([100, 100]), outgrow([100, 190]), outgrow([100, 1000]));
    assert!(has_left(&honest).is_empty() && has_left(&padded).is_empty());
    assert!(padded.room.turns() >= honest.room.turns());
    let left = filled.when(|event| *event == Event::Left { seat: Seat(1) });
    assert!(left.len() == 1 && left[0] + 100 < filled.room.turns(), "{left:?}");
}

#[test]
fn nothing_that_a_no_show_sends_spares_it_the_forfeit() {
    let leaves: fn(&mut Table) = |table| table.act(1, Action::Leave);
    let reports_a_false_hash: fn(&mut Table) = |table| table.report(1, 0, TRUE + 1);
    for escape in [leaves, reports_a_false_hash] {
        let policy = Policy { end_on_no_show: true, ..Policy::default() };
        let mut table = Table::registered(MatchSpec { start_timeout_s: 1, ..spec(2) }, policy);
        table.join(0);
        table.reporting = seats(&[0]);
        table.sequencer.attach(table.now, Seat(1));
        escape(&mut table);
        table.run(50);
        assert_eq!(no_shows(&table), [false, true]);
        assert_eq!(table.room.result().agreement, Some(Agreement::NoShow));
    }
}

#[test]
fn a_seat_is_a_no_show_from_the_start_until_it_comes() {
    let mut table = Table::waiting(MatchSpec { start_timeout_s: 1, ..spec(3) });
    table.join(0);
    table.run(5);
    assert_eq!(no_shows(&table), [false; 3]);
    table.run(10);
    assert_eq!(no_shows(&table), [false, true, true]);
    table.join(1);
    table.run(10);
    table.vanish(1);
    table.run(400);
    assert_eq!(no_shows(&table), [false, false, true]);
    assert_eq!(agreement_at_the_end(&mut table), Agreement::NoShow);
}

#[test]
fn a_match_can_end_at_once_on_a_no_show_and_a_seat_that_is_reconnecting_is_not_one() {
    let policy = Policy { end_on_no_show: true, ..Policy::default() };
    let mut table = Table::registered(MatchSpec { start_timeout_s: 1, ..spec(3) }, policy);
    table.join(0);
    table.sequencer.attach(table.now, Seat(1));
    table.run(9);
    table.vanish(0);
    table.run(30);
    let started = Event::Started { present: seats(&[0]) };
    let ending = Event::Ending { reason: EndReason::Abandoned };
    assert_eq!(table.events()[..2], [(0, started), (0, ending)]);
    assert_eq!(no_shows(&table), [false, true, true]);
    assert_eq!(table.room.result().agreement, Some(Agreement::NoShow));
}

/// The second seat's game may have been decided by `Ending`, or by turns in which it could send nothing.
#[test]
fn an_outcome_that_is_given_after_turns_without_inputs_confirms_nothing() {
    for turns_after_ending in [0, 1] {
        let mut table = Table::playing(spec(2));
        table.say_outcome(1, b"1 won");
        while table.room.phase() != Phase::Ending {
            table.run(1);
        }
        table.run(turns_after_ending);
        table.finish_with(0, b"1 won");
        assert_eq!(agreement_at_the_end(&mut table), Agreement::Unconfirmed);
    }
}
