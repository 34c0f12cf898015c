use crate::table::{TRUE, Table, seats, spec};
use ironfield_protocol::api::{Phase, Presence};
use ironfield_protocol::client::Action;
use ironfield_protocol::turn::{EndReason, Event};
use ironfield_protocol::{MatchSpec, Seat};
use std::time::Duration;

fn prompt(spec: MatchSpec) -> Table {
    let mut table = Table::playing(spec);
    table.reporting = (0..table.room.spec().seats).map(Seat).collect();
    table
}

/// What happened after the start.
fn story(table: &Table) -> Vec<Event> {
    let events = table.events().into_iter().skip(1).map(|(_, event)| event);
    events.filter(|event| *event != Event::SnapshotDue).collect()
}

#[test]
fn a_match_starts_when_the_last_seat_is_ready() {
    let mut table = Table::waiting(spec(2));
    table.join(0);
    table.sequencer.attach(table.now, Seat(1));
    table.run(50);
    assert_eq!(table.room.turns(), 0);
    table.act(1, Action::Ready);
    table.run(1);
    assert_eq!(table.events(), [(0, Event::Started { present: seats(&[0, 1]) })]);
}

#[test]
fn the_start_timeout_runs_on_through_a_failover_and_a_latecomer_joins() {
    let mut table = Table::waiting(MatchSpec { start_timeout_s: 10, ..spec(2) });
    table.join(0);
    table.run(50);
    table.fail_over();
    table.sequencer.attach(table.now, Seat(0));
    table.run(49);
    assert_eq!(table.room.turns(), 0);
    table.run(1);
    table.join(1);
    table.run(11);
    let started = Event::Started { present: seats(&[0]) };
    assert_eq!(table.events(), [(0, started), (11, Event::Joined { seat: Seat(1) })]);
}

#[test]
fn an_absent_seat_lags_is_dropped_and_rejoins() {
    let mut table = prompt(MatchSpec { drop_after_s: 10, ..spec(2) });
    table.vanish(1);
    table.run(99);
    assert_eq!(table.room.status().seats[1].presence, Presence::Away);
    table.run(6);
    assert_eq!(table.room.status().seats[1].presence, Presence::Dropped);
    table.join(1);
    table.report(1, 100, TRUE);
    table.run(10);
    let (seat, lagging) = (Seat(1), |list| Event::Lagging { seats: seats(list) });
    let expected = [lagging(&[1]), Event::Dropped { seat }, lagging(&[]), Event::Joined { seat }];
    assert_eq!(story(&table), expected);
}

#[test]
fn a_client_that_starts_from_a_snapshot_learns_who_is_lagging() {
    let mut table = prompt(MatchSpec { snapshot_every_turns: 100, ..spec(3) });
    table.vanish(1);
    table.run(110);
    let (events, lagging) = (table.events(), Event::Lagging { seats: seats(&[1]) });
    assert_eq!(events[2..], [(100, Event::SnapshotDue), (101, lagging)]);
}

#[test]
fn a_dropped_seat_joins_only_once_its_new_connection_is_ready() {
    let mut table = prompt(MatchSpec { drop_after_s: 10, ..spec(2) });
    table.vanish(1);
    table.run(105);
    table.fail_over();
    table.join(0);
    table.sequencer.attach(table.now, Seat(1));
    table.run(50);
    let joined = Event::Joined { seat: Seat(1) };
    assert!(!story(&table).contains(&joined), "it is still loading");
    table.act(1, Action::Ready);
    table.run(1);
    assert!(story(&table).contains(&joined));
}

#[test]
fn neither_a_failover_nor_a_stall_lets_a_dropped_seat_in_ahead_of_its_rivals_answer() {
    let faults: [fn(&mut Table); 2] = [Table::fail_over, |table| table.stall(2)];
    for fault in faults {
        let mut table = prompt(MatchSpec { drop_after_s: 10, ..spec(2) });
        table.vanish(1);
        while table.room.status().seats[1].presence != Presence::Dropped {
            table.run(1);
        }
        fault(&mut table);
        table.join(1);
        table.run(20);
        table.join(0);
        table.act(0, Action::Leave);
        table.run(1);
        assert!(!story(&table).contains(&Event::Joined { seat: Seat(1) }));
        assert_eq!(table.room.status().end_reason, Some(EndReason::Finished));
    }
}

#[test]
fn a_dropped_seat_waits_out_its_rivals_failover_and_no_more_however_often_the_leader_stalls() {
    let mut table = back_after_a_drop();
    let dropped = table.room.turns() - 1;
    for _ in 0..10 {
        table.run(8);
        table.stall(2);
    }
    assert_eq!(table.when(|event| matches!(event, Event::Joined { .. })), [dropped + 31]);
}

/// A duel whose seat 1 has just been dropped, and is back.
fn back_after_a_drop() -> Table {
    let mut table = prompt(MatchSpec { drop_after_s: 10, ..spec(2) });
    table.vanish(1);
    while table.room.status().seats[1].presence != Presence::Dropped {
        table.run(1);
    }
    table.join(1);
    table
}

#[test]
fn the_input_of_a_seat_that_has_just_been_dropped_is_answered_within_two_seconds() {
    let mut table = back_after_a_drop();
    table.act(1, Action::Input { seq: 1, payload: b"", not_before: 0 });
    table.run(15);
    assert_eq!(table.inputs().len(), 1);
}

#[test]
fn a_dropped_seat_does_not_get_in_ahead_of_an_answer_that_meets_a_frozen_edge() {
    let mut table = back_after_a_drop();
    table.run(5);
    table.sequencer.note_edge(table.now, Seat(0), false);
    table.run(10);
    table.join(0);
    table.act(0, Action::Leave);
    table.run(1);
    assert!(!story(&table).contains(&Event::Joined { seat: Seat(1) }), "the quitter is back");
}

#[test]
fn a_dropped_seat_waits_longer_only_by_the_silence_of_its_rivals_edge_and_never_over_3_s() {
    for (silent_turns, waited) in [(0, 11), (2, 13), (100, 31)] {
        let mut table = back_after_a_drop();
        table.sequencer.note_edge(table.now, Seat(0), false);
        table.run(silent_turns);
        table.sequencer.note_edge(table.now, Seat(0), true);
        table.run(50);
        let dropped = table.when(|it| matches!(it, Event::Dropped { .. }))[0];
        assert_eq!(table.when(|it| matches!(it, Event::Joined { .. })), [dropped + waited]);
    }
}

#[test]
fn an_answer_to_a_drop_that_its_own_network_holds_up_makes_no_quitter_of_its_player() {
    for (held_up, fails_over, finishes) in
        [(15, false, false), (200, true, false), (15, false, true)]
    {
        let mut table = back_after_a_drop();
        let played = table.room.turns();
        table.run(held_up);
        if fails_over {
            table.fail_over();
            table.join(1);
        }
        if finishes {
            table.act(1, Action::Finish);
        }
        table.join(0);
        assert!(!table.leave_after(0, played));
        table.act(0, Action::Input { seq: 9000, payload: b"", not_before: 0 });
        table.run(20);
        assert_eq!((table.room.phase(), table.inputs().len()), (Phase::Playing, 1));
        assert!(!story(&table).contains(&Event::Left { seat: Seat(0) }), "she is the quitter");
    }
}

#[test]
fn a_leave_stands_if_it_comes_in_time_or_knows_of_the_return_or_follows_an_outcome() {
    for (held_up, knows, has_outcome) in [(5, 0, false), (15, 11, false), (15, 0, true)] {
        let mut table = back_after_a_drop();
        let played = table.room.turns() + knows;
        table.run(held_up);
        if has_outcome {
            table.finish_with(0, b"0 won");
        }
        assert!(table.leave_after(0, played), "{held_up} {knows}");
        table.run(1);
        assert!(story(&table).contains(&Event::Left { seat: Seat(0) }));
    }
}

#[test]
fn a_leave_stands_if_the_match_would_have_gone_on_anyway() {
    let mut table = Table::waiting(MatchSpec { start_timeout_s: 1, ..spec(3) });
    (0..2).for_each(|seat| table.join(seat));
    table.run(15);
    let played = table.room.turns();
    table.join(2);
    table.run(20);
    assert!(story(&table).contains(&Event::Joined { seat: Seat(2) }));
    assert!(table.leave_after(0, played));
    table.run(1);
    assert!(!table.leave_after(1, played));
}

#[test]
fn a_seat_is_away_from_when_it_was_last_heard_but_not_from_before_it_came() {
    for (connected_turns, dropped_after) in [(200, 140), (60, 240)] {
        let mut table = prompt(spec(2));
        table.run(300);
        table.join(1);
        table.run(connected_turns);
        let lost_at = table.room.turns() - 1;
        table.sequencer.detach(table.now - Duration::from_secs(16), Seat(1));
        table.run(300);
        let waited = table.when(|it| matches!(it, Event::Dropped { .. }))[0] - lost_at;
        // The timers are checked every five turns.
        assert!((dropped_after..dropped_after + 5).contains(&waited), "{waited}");
    }
}

#[test]
fn a_quitter_does_not_get_back_in_by_seconding_a_pause() {
    for answer in [Action::Leave, Action::Finish, Action::WantPause(false)] {
        let mut table = back_after_a_drop();
        (0..2).for_each(|seat| table.act(seat, Action::WantPause(true)));
        table.run(5);
        assert_eq!(table.room.phase(), Phase::Paused);
        table.act(1, Action::WantPause(false));
        table.act(0, answer);
        table.run(5);
        assert!(!story(&table).contains(&Event::Joined { seat: Seat(1) }), "{answer:?}");
    }
}

#[test]
fn a_seat_that_crashes_again_before_it_has_joined_must_be_ready_again() {
    let mut table = back_after_a_drop();
    table.run(5);
    table.sequencer.attach(table.now, Seat(1));
    table.run(50);
    assert!(!story(&table).contains(&Event::Joined { seat: Seat(1) }));
}

#[test]
fn a_match_ends_in_time_though_most_of_its_outcomes_owe_inputs() {
    let mut table = prompt(spec(3));
    table.finish_with(0, b"0 won");
    (1..3).for_each(|seat| table.sequencer.report_outcome(Seat(seat), b"0 won", true, None));
    table.run(102);
    assert_eq!(table.room.status().end_reason, Some(EndReason::Finished));
}

#[test]
fn a_seat_that_missed_the_start_joins_only_once_its_new_connection_is_ready() {
    let mut table = Table::waiting(MatchSpec { start_timeout_s: 5, ..spec(2) });
    table.seat_everyone();
    table.vanish(1);
    table.run(80);
    table.sequencer.attach(table.now, Seat(1));
    table.run(20);
    assert_eq!(table.when(|event| matches!(event, Event::Joined { .. })), [0u32; 0]);
}

#[test]
fn a_seat_that_owes_inputs_and_plays_on_shuts_nobody_out() {
    let mut table = prompt(MatchSpec { drop_after_s: 10, seat_bytes_per_s: 1024, ..spec(2) });
    table.vanish(0);
    table.run(130);
    (1..=8).for_each(|seq| table.act(1, Action::Input { seq, payload: &[0; 1000], not_before: 0 }));
    table.say_outcome(1, b"1 won");
    table.run(1);
    table.join(1);
    table.join(0);
    table.run(2);
    assert!(story(&table).contains(&Event::Joined { seat: Seat(0) }));
}

#[test]
fn a_failover_shows_in_no_turn() {
    let mut table = prompt(MatchSpec { drop_after_s: 1, abandon_after_s: 1, ..spec(3) });
    table.run(100);
    table.fail_over();
    table.run(20);
    table.seat_everyone();
    table.run(100);
    assert_eq!(story(&table), []);
}

#[test]
fn a_seat_that_falls_behind_lags_until_it_has_caught_up() {
    let mut table = prompt(spec(2));
    table.reporting = seats(&[0]);
    table.run_through(100);
    table.report(1, 70, TRUE);
    table.run(5);
    assert_eq!(story(&table), [Event::Lagging { seats: seats(&[1]) }]);
    table.report(1, 100, TRUE);
    table.run(5);
    assert!(!table.room.status().seats[1].lagging);
}

/// The departures that go with the receipts which are due.
fn departures(table: &mut Table) -> Vec<(u8, u32)> {
    let seats = Vec::from_iter(std::iter::from_fn(|| table.sequencer.next_receipt()));
    let departure = |(seat, _): (Seat, u64)| Some((seat.0, table.sequencer.departure(seat)?));
    seats.into_iter().filter_map(departure).collect()
}

#[test]
fn each_connection_of_a_seat_that_is_given_up_is_told_so_even_in_a_pause() {
    let mut table = Table::playing(spec(4));
    table.pause().unwrap();
    table.run(5);
    let paused_at = table.room.turns();
    table.act(1, Action::Input { seq: 0, payload: b"waits", not_before: 0 });
    (0..2).for_each(|seat| table.act(seat, Action::Leave));
    table.run(1);
    assert_eq!(departures(&mut table), [(0, paused_at)], "the other has an input to come");
    table.resume().unwrap();
    table.run(50);
    assert_eq!(departures(&mut table), [(1, table.room.turns())]);

    table.fail_over();
    for _ in 0..2 {
        table.join(0);
        table.run(1);
        assert_eq!(departures(&mut table), [(0, table.room.turns())]);
    }
}

#[test]
fn a_leaver_is_heard_out_and_cannot_come_back() {
    let mut table = prompt(spec(3));
    table.act(2, Action::Input { seq: 1, payload: b"gg", not_before: 0 });
    table.act(2, Action::Leave);
    table.run(2);
    table.join(2);
    table.act(2, Action::Input { seq: 2, payload: b"boo", not_before: 0 });
    table.run(10);
    assert_eq!(table.inputs(), [(1, 2, 1)]);
    assert_eq!(table.events()[1..], [(2, Event::Left { seat: Seat(2) })]);
}

#[test]
fn a_failover_does_not_keep_a_goodbye_and_lose_the_inputs_before_it() {
    let mut table = prompt(MatchSpec { seat_bytes_per_s: 256, ..spec(3) });
    for _ in 0..2 {
        (1..=2)
            .for_each(|seq| table.act(2, Action::Input { seq, payload: &[0; 600], not_before: 0 }));
        table.act(2, Action::Leave);
        table.run(1);
        table.fail_over();
        table.seat_everyone();
    }
    assert_eq!(table.inputs(), [(1, 2, 1), (2, 2, 2)]);
}

#[test]
fn neither_a_finish_nor_an_outcome_overtakes_the_inputs_before_it() {
    let plain: fn(&mut Table) = |table| table.act(1, Action::Finish);
    let with_outcome: fn(&mut Table) = |table| table.finish_with(1, b"0 won");
    for finish in [plain, with_outcome] {
        let mut table = prompt(MatchSpec { seat_bytes_per_s: 2048, ..spec(2) });
        table.act(0, Action::Finish);
        (1..=8).for_each(|seq| {
            table.act(1, Action::Input { seq, payload: &[0; 1000], not_before: 0 })
        });
        // The inputs that follow it do not hold it back.
        for seq in 9..40 {
            finish(&mut table);
            table.act(1, Action::Input { seq, payload: &[0; 400], not_before: 0 });
            table.run(1);
        }
        assert_eq!(table.room.status().end_reason, Some(EndReason::Finished));
        assert!(table.inputs().len() >= 8, "{:?}", table.inputs());
    }
}

#[test]
fn a_saved_outcome_waits_for_the_inputs_before_it_to_be_sent_again() {
    for (fails_over, resent) in [(true, 8), (false, 8), (true, 0)] {
        let mut table = prompt(MatchSpec { seat_bytes_per_s: 1024, ..spec(2) });
        let say = |table: &mut Table, inputs| {
            (1..=inputs).for_each(|seq| {
                table.act(1, Action::Input { seq, payload: &[0; 1000], not_before: 0 })
            });
            table.say_outcome(1, b"0 won");
        };
        table.finish_with(0, b"0 won");
        say(&mut table, 8);
        table.run(1);
        let saved = table.inputs().len();
        if fails_over {
            table.fail_over();
            table.run(10);
        }
        table.seat_everyone();
        table.run(1);
        // A player that has restarted has no inputs to send again.
        say(&mut table, resent);
        table.run(if resent == 0 { 2 } else { 80 });
        assert_eq!(table.room.status().end_reason, Some(EndReason::Finished));
        assert_eq!(table.inputs().len(), saved.max(resent as usize));
    }
}

#[test]
fn no_seat_shuts_its_rival_out_and_plays_on_by_taking_back_its_finish() {
    let mut table = prompt(spec(2));
    table.vanish(0);
    table.run(400);
    table.join(0);
    for seq in 1..10 {
        table.join(1);
        table.act(1, Action::Input { seq, payload: b"", not_before: 0 });
        table.act(1, Action::Finish);
        table.run(1);
    }
    assert_eq!(table.room.status().end_reason, Some(EndReason::Finished));
}

#[test]
fn a_paused_match_ends_once_every_seat_has_left_and_their_inputs_are_in() {
    let by_an_official: fn(&mut Table) = |table| table.pause().unwrap();
    let by_agreement: fn(&mut Table) =
        |table| (0..2).for_each(|seat| table.act(seat, Action::WantPause(true)));
    for (pause, inputs) in [(by_an_official, 0), (by_an_official, 8), (by_agreement, 8)] {
        let mut table = prompt(MatchSpec { seat_bytes_per_s: 2048, ..spec(2) });
        pause(&mut table);
        table.run(5);
        (1..=inputs).for_each(|seq| {
            table.act(1, Action::Input { seq, payload: &[0; 1000], not_before: 0 })
        });
        (0..2).for_each(|seat| table.act(seat, Action::Leave));
        // It reconnects, and sends everything again.
        table.join(1);
        (1..=inputs).for_each(|seq| {
            table.act(1, Action::Input { seq, payload: &[0; 1000], not_before: 0 })
        });
        table.act(1, Action::Leave);
        table.run(30);
        assert!(table.room.is_ended());
        assert_eq!(table.inputs().len(), inputs as usize);
        assert_eq!(table.when(|event| matches!(event, Event::Left { .. })).len(), 2);
    }
}

#[test]
fn a_stall_of_the_leader_counts_against_no_seat() {
    let mut waiting = Table::waiting(MatchSpec { start_timeout_s: 10, ..spec(2) });
    waiting.join(0);
    waiting.run(10);
    waiting.stall(15);
    waiting.run(80);
    waiting.join(1);
    waiting.run(1);
    assert_eq!(waiting.events(), [(0, Event::Started { present: seats(&[0, 1]) })]);

    let mut playing = prompt(MatchSpec { drop_after_s: 1, abandon_after_s: 1, ..spec(2) });
    (0..2).for_each(|seat| playing.vanish(seat));
    playing.stall(15);
    playing.run(20);
    playing.seat_everyone();
    playing.run(10);
    assert_eq!(story(&playing), []);
}

#[test]
fn a_pause_and_its_end_take_everyone() {
    let mut table = prompt(spec(3));
    (0..2).for_each(|seat| table.act(seat, Action::WantPause(true)));
    table.run(10);
    table.act(2, Action::WantPause(true));
    table.run(10);
    table.act(0, Action::Input { seq: 1, payload: b"later", not_before: 0 });
    (0..2).for_each(|seat| table.act(seat, Action::WantPause(false)));
    table.run(10);
    table.act(2, Action::WantPause(false));
    table.run(1);
    let asked = Event::PauseAsked { seats: seats(&[0, 1]) };
    assert_eq!(table.events()[1..], [(1, asked), (11, Event::Paused), (12, Event::Resumed)]);
    assert_eq!(table.inputs(), [(12, 0, 1)]);
}

#[test]
fn one_seat_cannot_pause_even_when_alone() {
    let mut table = prompt(spec(2));
    table.vanish(1);
    table.act(0, Action::WantPause(true));
    table.run(200);
    assert_eq!(table.room.turns(), 201);
}

#[test]
fn the_first_two_back_after_a_failover_are_not_everyone() {
    let mut table = prompt(spec(3));
    (0..2).for_each(|seat| table.act(seat, Action::WantPause(true)));
    table.run(1);
    table.fail_over();
    (0..2).for_each(|seat| table.join(seat));
    table.run(20);
    assert_eq!(table.room.phase(), Phase::Playing);
}

#[test]
fn the_pause_limit_holds_across_failovers_and_is_for_the_whole_match() {
    let mut table = prompt(MatchSpec { pause_limit_s: 10, ..spec(2) });
    (0..2).for_each(|seat| table.act(seat, Action::WantPause(true)));
    table.run(61);
    table.fail_over();
    table.seat_everyone();
    table.run(39);
    assert_eq!(table.room.phase(), Phase::Paused);
    table.run(1);
    (0..2).for_each(|seat| table.act(seat, Action::WantPause(true)));
    table.run(10);
    assert_eq!(story(&table), [Event::Paused, Event::Resumed]);
}

#[test]
fn the_last_turn_has_the_final_hashes_of_those_who_answered() {
    let mut table = prompt(spec(3));
    table.act(0, Action::Input { seq: 1, payload: b"in time", not_before: 0 });
    table.sequencer.request_end();
    table.run(1);
    table.act(0, Action::Input { seq: 2, payload: b"too late", not_before: 0 });
    table.report(1, 1, TRUE);
    table.run(1);
    table.fail_over();
    table.seat_everyone();
    table.report(0, 1, TRUE);
    table.run(100);
    let hashes = vec![(Seat(0), TRUE.into()), (Seat(1), TRUE.into())];
    let ending = Event::Ending { reason: EndReason::Requested };
    assert_eq!(table.events()[1..], [(1, ending), (22, Event::Ended { hashes })]);
    assert_eq!((table.inputs(), table.room.turns()), (vec![(1, 0, 1)], 23));
}

#[test]
fn a_match_ends_though_no_leader_lasts_as_long_as_the_wait_for_final_hashes() {
    let mut table = prompt(spec(2));
    table.sequencer.request_end();
    for _ in 0..6 {
        table.run(10);
        table.fail_over();
        table.seat_everyone();
    }
    assert_eq!(table.room.phase(), Phase::Ended);
}

#[test]
fn a_match_can_be_ended_before_it_starts_and_while_paused() {
    let mut paused = prompt(spec(2));
    (0..2).for_each(|seat| paused.act(seat, Action::WantPause(true)));
    for mut table in [Table::waiting(spec(2)), paused] {
        table.run(5);
        table.sequencer.request_end();
        table.run(25);
        assert!(table.room.is_ended());
    }
}

#[test]
fn the_game_is_over_when_every_seat_says_so() {
    let mut table = prompt(spec(2));
    table.act(0, Action::Finish);
    table.vanish(1);
    table.run(100);
    assert_eq!(table.room.phase(), Phase::Playing);
    table.join(1);
    table.act(1, Action::Finish);
    table.run(1);
    assert_eq!(table.room.status().end_reason, Some(EndReason::Finished));
}

#[test]
fn a_failover_puts_abandonment_off_though_everyone_had_been_away_for_a_while() {
    let mut table = prompt(MatchSpec { abandon_after_s: 10, ..spec(2) });
    (0..2).for_each(|seat| table.vanish(seat));
    table.run(45);
    table.fail_over();
    table.run(300);
    assert_eq!(table.room.phase(), Phase::Playing);
    table.run(110);
    assert_eq!(table.room.status().end_reason, Some(EndReason::Abandoned));
}

#[test]
fn an_abandoned_match_ends_by_itself_but_later_after_a_failover() {
    for (fails_over, ticks) in [(false, 50), (true, 300)] {
        let mut table = prompt(MatchSpec { abandon_after_s: 5, ..spec(2) });
        (0..2).for_each(|seat| table.vanish(seat));
        if fails_over {
            table.fail_over();
        }
        table.run(ticks - 1);
        assert_eq!(table.room.phase(), Phase::Playing);
        table.run(8);
        assert!(table.room.is_ended());
        assert_eq!(table.room.status().end_reason, Some(EndReason::Abandoned));
    }
}

#[test]
fn an_early_outcome_is_saved_at_once_but_its_seat_is_done_only_when_it_says_so_again() {
    for says_so_again in [true, false] {
        let mut table = prompt(spec(2));
        table.finish_with(0, b"0 won");
        for _ in 0..2 {
            table.sequencer.report_outcome(Seat(1), b"0 won", true, None);
            table.run(10);
            assert!(table.room.result().seats[1].outcome.is_some());
            table.fail_over();
            table.seat_everyone();
        }
        table.act(1, Action::Input { seq: 5000, payload: b"held back", not_before: 0 });
        if says_so_again {
            table.say_outcome(1, b"0 won");
        }
        table.run(if says_so_again { 3 } else { 110 });
        assert_eq!(table.room.status().end_reason, Some(EndReason::Finished));
        assert_eq!(table.inputs().len(), 1);
    }
}

#[test]
fn a_rival_that_is_back_overtakes_a_leave_even_with_a_leave_of_its_own() {
    for padding in [0, 30] {
        let mut table = back_after_a_drop();
        let played = table.room.turns();
        table.run(15);
        (1..=padding).for_each(|seq| {
            table.act(1, Action::Input { seq, payload: &[0; 1000], not_before: 0 })
        });
        table.act(1, Action::Leave);
        assert!(!table.leave_after(0, played), "she is the quitter, or he is none");
    }
}
