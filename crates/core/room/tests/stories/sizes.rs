//! Matches of one seat, and of very many.

use crate::table::*;
use ironfield_core_room::{Announcement, Order};
use ironfield_protocol::api::Phase;
use ironfield_protocol::client::Action;
use ironfield_protocol::limits::{INPUT_BYTES_MAX, SEATS_MAX, TURN_BYTES_MAX};
use ironfield_protocol::turn::Event;
use ironfield_protocol::{MatchSpec, Seat, SeatSet, TurnNumber};
use std::ops::Range;

fn input(table: &mut Table, seat: u8, seq: u32, len: usize) {
    table.act(seat, Action::Input { seq, payload: &vec![0; len], not_before: 0 });
}

fn want_pause(table: &mut Table, seats: Range<u8>, wants: bool) -> Phase {
    seats.for_each(|seat| table.act(seat, Action::WantPause(wants)));
    table.run(2);
    table.room.phase()
}

fn vouch(table: &mut Table, seats: Range<u8>, turn: TurnNumber, hash: u64, state: &[u8]) {
    seats.for_each(|seat| table.act(seat, Action::Vouch(claim(turn, hash, state))));
}

#[test]
fn a_large_match_starts_without_those_who_are_late_and_takes_them_in() {
    let mut table = Table::waiting(MatchSpec { start_timeout_s: 1, ..spec(SEATS_MAX) });
    (0..248).for_each(|seat| table.join(seat));
    table.run(30);
    table.fail_over();
    table.join(249);
    table.run(40);
    assert_eq!(table.events()[0], (0, Event::Started { present: SeatSet::all(248) }));
    assert_eq!(table.when(|event| *event == Event::Joined { seat: Seat(249) }).len(), 1);
    let no_shows = table.room.result().seats.iter().map(|it| it.no_show).collect::<Vec<_>>();
    assert_eq!(no_shows[247..], [false, true, false]);
}

#[test]
fn a_full_turn_is_shared_equally_and_a_modest_seat_waits_for_nobody() {
    let mut table = Table::playing(MatchSpec { seat_bytes_per_s: 256 << 10, ..spec(SEATS_MAX) });
    for seq in 1..=30 {
        (0..100).for_each(|seat| input(&mut table, seat, seq, INPUT_BYTES_MAX));
        (100..SEATS_MAX).for_each(|seat| input(&mut table, seat, seq, 4));
    }
    table.run(16);
    let inputs = table.inputs();
    let in_first = |seat| inputs.iter().filter(|it| (it.0, it.1) == (1, seat)).count();
    assert!((0..100).all(|seat| in_first(seat) == 2));
    assert!((100..SEATS_MAX).all(|seat| in_first(seat) == 30));
    assert!(table.turns.iter().all(|turn| turn.len() <= TURN_BYTES_MAX));
    let of = |seat| inputs.iter().filter(move |it| it.1 == seat).map(|it| it.2);
    assert!((0..SEATS_MAX).all(|seat| of(seat).eq(1..=30)));
}

#[test]
fn seats_take_turns_when_the_backend_leaves_each_less_than_one_input() {
    for long_winded in [1, SEATS_MAX] {
        let mut table =
            Table::playing(MatchSpec { seat_bytes_per_s: 256 << 10, ..spec(SEATS_MAX) });
        let mut keys = 0..;
        for round in 0..2 {
            for key in keys.by_ref().take(20) {
                let announcement = Announcement::Input(vec![7; 1024]);
                table.order(Order::Announce { key, announcement, vacancy: None }).unwrap();
            }
            for (seat, seq) in (0..SEATS_MAX).flat_map(|seat| (1..=12).map(move |seq| (seat, seq)))
            {
                let len = if seat < long_winded { INPUT_BYTES_MAX } else { 100 };
                input(&mut table, seat, 12 * round + seq, len);
            }
            table.run(1);
        }
        assert!(table.turns.iter().all(|turn| turn.len() < TURN_BYTES_MAX - 45_000));
        let inputs = table.inputs();
        assert_eq!((0..SEATS_MAX).find(|&seat| inputs.iter().all(|it| it.1 != seat)), None);
    }
}

#[test]
fn more_than_half_of_a_large_match_pause_and_resume_it() {
    let mut table = Table::playing(spec(160));
    assert_eq!(want_pause(&mut table, 80..160, true), Phase::Playing);
    assert_eq!(want_pause(&mut table, 70..80, true), Phase::Paused);
    assert_eq!(want_pause(&mut table, 70..80, false), Phase::Paused);
    assert_eq!(want_pause(&mut table, 80..81, false), Phase::Playing);
}

#[test]
fn a_lone_seat_pauses_has_snapshots_and_finishes() {
    let mut table = Table::playing(MatchSpec { snapshot_every_turns: 20, ..spec(1) });
    assert_eq!(want_pause(&mut table, 0..1, true), Phase::Paused);
    assert_eq!(want_pause(&mut table, 0..1, false), Phase::Playing);
    table.run_through(20);
    vouch(&mut table, 0..1, 20, TRUE, b"state");
    table.run(2);
    assert_eq!(table.room.status().snapshots, [20]);
    table.finish_with(0, b"won");
    table.run(30);
    assert!(table.room.is_ended());
}

#[test]
fn the_silent_and_the_lying_keep_no_snapshot_from_a_large_match_unless_they_are_half() {
    let mut table = Table::playing(MatchSpec { snapshot_every_turns: 50, ..spec(160) });
    for (turn, honest) in [(50, 79..160), (100, 80..160)] {
        table.run_through(turn);
        vouch(&mut table, honest, turn, TRUE, b"state");
        vouch(&mut table, 0..40, turn, 13, b"forgery");
    }
    table.run(35);
    assert_eq!(table.room.status().snapshots, [50]);
    let minorities = Vec::from_iter(table.flags().iter().map(|(_, it)| (it.turn, it.minority)));
    assert_eq!(minorities, [(50, SeatSet::all(40)), (100, SeatSet::EMPTY)]);
    table.find_snapshot(u32::MAX);
    assert!(matches!(table.asked[..], [(79.., 50)]));
}

#[test]
fn a_high_seats_old_lie_is_flagged_once_whatever_leaders_come_and_go() {
    let mut table = Table::playing(spec(160));
    table.reporting = SeatSet::all(159);
    table.run(2 * COMPACT_EVERY_TICKS);
    for _ in 0..2 {
        table.report(159, 10, 13);
        table.run(COMPACT_EVERY_TICKS);
        table.fail_over();
    }
    let [(_, flag)] = &table.flags()[..] else { panic!("{:?}", table.flagged()) };
    assert_eq!((flag.turn, flag.minority, flag.hashes.len()), (10, seats(&[159]), 160));
}

#[test]
fn many_liars_about_the_whole_past_overfill_no_turn_and_hold_up_no_honest_seat() {
    let mut table = Table::playing(MatchSpec { hash_every_turns: 1, ..spec(SEATS_MAX) });
    table.reporting = SeatSet::all(220);
    table.run(1500);
    // Each tells the truth between its lies, so that every lie begins a run of disagreement.
    for (liar, turn) in (220..SEATS_MAX).flat_map(|liar| (1..1400).map(move |turn| (liar, turn))) {
        table.sequencer.act(table.now, Seat(liar), lie_now_and_then(liar, turn));
    }
    for seq in 1..=150 {
        let turn = table.room.turns();
        input(&mut table, 219, seq, 4);
        table.run(1);
        assert!(table.inputs().ends_with(&[(turn, 219, seq)]), "input {seq} waited");
    }
    table.run(1000);
    assert!(table.turns.iter().all(|turn| turn.len() <= TURN_BYTES_MAX));
    let flagged = std::collections::BTreeSet::from_iter(table.flagged());
    assert!(flagged.into_iter().eq(1..1400));
}

fn lie_now_and_then(liar: u8, turn: TurnNumber) -> Action<'static> {
    let hash = if turn % 30 == u32::from(liar) % 30 { 13 } else { TRUE };
    Action::Report { turn, hash: hash.into() }
}

#[test]
fn two_liars_among_those_who_are_out_do_not_stop_the_last_duel() {
    let mut table = Table::playing(spec(160));
    (2..160).for_each(|seat| table.act(seat, Action::Finish));
    (2..4).for_each(|seat| table.say_outcome(seat, b"2 won"));
    table.run(600);
    assert_eq!(table.room.phase(), Phase::Playing);
    (4..82).for_each(|seat| table.say_outcome(seat, b"0 won"));
    table.run(150);
    assert!(table.room.is_ended());
}

#[test]
fn a_loser_does_not_hold_a_large_match_open_beside_seats_that_are_out() {
    for (size, gone) in [(8, 3..3), (9, 3..3), (160, 3..160)] {
        let mut table = Table::playing(spec(size));
        (2..size).for_each(|seat| table.act(seat, Action::Finish));
        gone.for_each(|seat| table.act(seat, Action::Leave));
        table.finish_with(0, b"0 won");
        table.run(150);
        assert!(table.room.is_ended(), "the loser holds a match of {size} open");
    }
}

#[test]
#[should_panic(expected = "two liars have ended the duel")]
fn two_liars_do_not_stop_the_last_duel_once_those_who_are_out_have_left() {
    let mut table = Table::playing(spec(160));
    (2..4).for_each(|seat| table.say_outcome(seat, b"2 won"));
    (2..160).for_each(|seat| table.act(seat, Action::Finish));
    (2..160).for_each(|seat| table.act(seat, Action::Leave));
    table.run(600);
    assert!(table.room.phase() == Phase::Playing, "two liars have ended the duel");
}

#[test]
fn liars_about_recent_turns_hold_up_no_flag_for_an_old_one() {
    let mut table = Table::playing(MatchSpec { hash_every_turns: 1, ..spec(SEATS_MAX) });
    table.reporting = SeatSet::all(SEATS_MAX);
    table.run(400);
    for tick in 0..200 {
        // They go back on their word one after another, so each turn needs a flag for each of them.
        // The first two take turns, so that each turn begins a run of disagreement.
        table.report(tick % 2, table.room.turns() - 1, 13);
        (2..26).for_each(|liar| table.report(liar, table.room.turns() - u32::from(liar), 13));
        if tick == 50 {
            table.report(200, 10, 13);
        }
        table.run(1);
    }
    let flagged_at = table.flags().iter().find(|(_, flag)| flag.turn == 10).map(|it| it.0);
    assert!(flagged_at.is_some_and(|turn| turn <= 451 + 40), "flagged at {flagged_at:?}");
}

#[test]
fn the_flags_of_two_dozen_liars_become_short_and_hide_no_other_seats() {
    let mut table = Table::playing(MatchSpec { hash_every_turns: 1, turn_hz: 60, ..spec(160) });
    table.reporting = SeatSet::all(160);
    table.run(30);
    let mut lie = |ticks| {
        for tick in 0..ticks {
            table.report((tick % 2) as u8, table.room.turns() - 1, 13);
            (2..24).for_each(|liar| table.report(liar, table.room.turns() - u32::from(liar), 13));
            table.run(1);
        }
        let flags = table.flags();
        (flags, std::mem::take(&mut table.turns).iter().map(Vec::len).sum::<usize>())
    };
    let [(_, at_first), (flags, later)] = [lie(1200u32), lie(300)];
    assert!(at_first < 40 << 20 && later < 90 * flags.len(), "they took {at_first} and {later}");
    assert!((300..=23 * 300).contains(&flags.len()));
    for (_, flag) in flags {
        let backers = flag.hashes.iter().filter(|it| !flag.minority.contains(it.0)).count();
        let shows_a_lie = flag.hashes.iter().any(|it| it.1 != TRUE.into());
        assert!(shows_a_lie && 2 * backers > flag.hashes.len(), "{flag:?} misleads a client");
    }
    table.run(30);
    let turn = table.room.turns() - 1;
    table.report(100, turn, 13);
    table.run(1);
    assert_eq!(table.flagged(), [turn]);
}

/// A match in which seats 0 to 25 have lied until its flags are short.
fn with_spent_liars() -> Table {
    let mut table = Table::playing(MatchSpec { hash_every_turns: 1, ..spec(SEATS_MAX) });
    table.reporting = SeatSet::all(SEATS_MAX);
    table.run(30);
    keep_lying(&mut table, 1200);
    table.turns.clear();
    table
}

fn keep_lying(table: &mut Table, ticks: u32) {
    for tick in 0..ticks {
        table.report((tick % 2) as u8, table.room.turns() - 1, 13);
        (2..26).for_each(|liar| table.report(liar, table.room.turns() - u32::from(liar), 13));
        table.run(1);
    }
}

#[test]
fn short_flags_hold_up_no_other() {
    let mut table = with_spent_liars();
    table.report(200, 1, 13);
    keep_lying(&mut table, 40);
    assert!(table.flagged().contains(&1));
}

/// The match has room for 256 KiB more. Its size is checked as it plays, as a host does.
#[test]
fn liars_do_not_end_a_match_by_filling_it_with_short_flags() {
    let after = |play: fn(&mut Table)| {
        let mut table = with_spent_liars();
        for _ in 0..60 {
            play(&mut table);
            let bytes = table.turns.iter().map(|turn| turn.len() as u64).sum();
            if bytes > 256 << 10 {
                table.sequencer.limit_size(bytes, 256 << 10);
            }
        }
        table.run(2);
        (table.room.phase(), table.sequencer.departed())
    };
    assert_eq!(after(|table| table.run(10)), (Phase::Playing, SeatSet::EMPTY));
    let liars = SeatSet::all(26);
    assert_eq!(
        after(|table| keep_lying(table, 10)),
        (Phase::Playing, liars),
        "liars have ended the match"
    );
}

/// Whether a spent liar's next divergence is flagged, once it has been in step for this many turns.
fn is_flagged_after(turns: u32) -> bool {
    let mut table = with_spent_liars();
    table.run(turns);
    let turn = table.room.turns() - 1;
    table.report(5, turn, 13);
    table.run(40);
    table.flagged().contains(&turn)
}

#[test]
fn a_seat_that_diverges_all_the_time_is_flagged_each_time() {
    assert!(is_flagged_after(50) && is_flagged_after(610), "the flag is withheld");
}

#[test]
fn a_burst_of_lies_is_flagged_within_40_turns_in_the_largest_match() {
    let mut table = Table::playing(MatchSpec { hash_every_turns: 1, ..spec(SEATS_MAX) });
    table.reporting = SeatSet::all(SEATS_MAX);
    table.run(2000);
    let lies = Vec::from_iter((1..2000).step_by(2));
    lies.iter().for_each(|&turn| table.report(200, turn, 13));
    table.run(40);
    assert_eq!(table.flagged().len(), lies.len());
}

/// How many turns an honest seat's input waits behind its reports of a 15 s outage, beside these liars.
fn wait_after_an_outage(size: u8, liars: Range<u8>) -> Option<TurnNumber> {
    let mut table = Table::playing(MatchSpec { hash_every_turns: 1, ..spec(size) });
    let honest = size - 1;
    table.reporting = SeatSet::all(size);
    table.run(7850);
    table.reporting.remove(Seat(honest));
    table.run(150);
    for (liar, turn) in liars.flat_map(|liar| (1..7800).step_by(2).map(move |turn| (liar, turn))) {
        table.sequencer.act(table.now, Seat(liar), Action::Report { turn, hash: 13.into() });
    }
    let back_at = table.room.turns();
    (back_at - 150..back_at).for_each(|turn| table.report(honest, turn, TRUE));
    table.reporting.insert(Seat(honest));
    input(&mut table, honest, 1, 4);
    table.run(150);
    table.inputs().first().map(|it| it.0 - back_at)
}

#[test]
fn a_liar_about_the_whole_past_does_not_keep_a_returning_seat_from_playing() {
    for size in [8, SEATS_MAX] {
        let waited = wait_after_an_outage(size, 0..1);
        assert!(waited.is_some_and(|turns| turns <= 30), "of {size} seats, it waited {waited:?}");
    }
}

#[test]
fn two_losers_do_not_hold_a_large_match_open_beside_seats_that_are_out() {
    for (size, timeouts) in [(9, 4), (160, 79)] {
        let mut table = Table::playing(spec(size));
        (4..size).for_each(|seat| table.act(seat, Action::Finish));
        (0..2).for_each(|seat| table.finish_with(seat, b"0 and 1 won"));
        table.run(100 * timeouts);
        assert_eq!(table.room.phase(), Phase::Playing);
        table.run(50);
        assert!(table.room.is_ended(), "two losers hold a match of {size} open");
    }
}
