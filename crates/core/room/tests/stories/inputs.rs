use crate::table::{Table, spec};
use ironfield_protocol::client::Action;
use ironfield_protocol::limits::{INPUT_BYTES_MAX, TURN_BYTES_MAX, WINDOW_INPUTS};
use ironfield_protocol::{MatchSpec, PassGeneration, Seat};

fn send(table: &mut Table, seat: u8, seq: u32, len: usize) {
    table.act(seat, Action::Input { seq, payload: &vec![seq as u8; len], not_before: 0 });
}

fn numbers(table: &Table) -> Vec<u32> {
    table.inputs().iter().map(|input| input.2).collect()
}

#[test]
fn numbers_may_skip_but_never_repeat_or_fall() {
    let mut table = Table::playing(spec(2));
    for seq in [0, 1, 1, 5, 3, 6] {
        send(&mut table, 0, seq, 8);
    }
    table.run(1);
    assert_eq!(numbers(&table), [0, 1, 5, 6]);
}

#[test]
fn an_invalid_input_is_left_out_and_blocks_nothing() {
    let mut table = Table::playing(spec(2));
    table.vanish(1);
    send(&mut table, 1, 1, 8);
    send(&mut table, 200, 1, 8);
    send(&mut table, 0, 1, INPUT_BYTES_MAX + 1);
    send(&mut table, 0, 2, INPUT_BYTES_MAX);
    table.run(1);
    assert_eq!(table.inputs(), [(1, 0, 2)]);
}

#[test]
fn a_resend_to_a_new_leader_lands_once() {
    let mut table = Table::playing(spec(2));
    send(&mut table, 0, 1, 8);
    table.run(1);
    send(&mut table, 0, 2, 8);
    table.fail_over();
    table.join(0);
    (1..=2).for_each(|seq| send(&mut table, 0, seq, 8));
    table.run(1);
    assert_eq!(table.inputs(), [(1, 0, 1), (2, 0, 2)]);
}

#[test]
fn a_burst_waits_in_order_and_holds_up_no_other_seat() {
    let mut table = Table::playing(MatchSpec { seat_bytes_per_s: 1000, ..spec(2) });
    (1..=40).for_each(|seq| send(&mut table, 0, seq, 96));
    send(&mut table, 1, 99, 96);
    table.run(30);
    let turns_of = |seat| table.inputs().into_iter().filter(move |i| i.1 == seat).map(|i| i.0);
    // Two seconds of the rate at once, and then one input a turn.
    assert!(turns_of(0).eq([1; 20].into_iter().chain(2..=21)));
    assert!(turns_of(1).eq([1]));
}

#[test]
fn the_largest_input_passes_at_the_lowest_rate() {
    let mut table = Table::playing(MatchSpec { seat_bytes_per_s: 256, turn_hz: 60, ..spec(2) });
    (1..=2).for_each(|seq| send(&mut table, 0, seq, INPUT_BYTES_MAX));
    table.run(250);
    assert_eq!(numbers(&table), [1, 2]);
}

#[test]
fn an_input_that_did_not_fit_is_never_skipped() {
    let mut table = Table::playing(spec(2));
    (1..=600).for_each(|seq| send(&mut table, 0, seq, 1));
    table.run(5);
    send(&mut table, 0, 601, 1);
    table.run(1);
    assert!(numbers(&table).into_iter().eq(1..=512));
    (500..=601).for_each(|seq| send(&mut table, 0, seq, 1));
    table.run(1);
    assert!(numbers(&table).into_iter().eq(1..=601));
}

#[test]
fn eight_flooding_seats_fit_in_a_turn() {
    let mut table = Table::playing(MatchSpec { seat_bytes_per_s: 256 << 10, ..spec(8) });
    for (seat, seq) in (0..8).flat_map(|seat| (0..512).map(move |seq| (seat, seq))) {
        send(&mut table, seat, PassGeneration(0).last_input() - 512 + seq, 128);
    }
    table.run(2);
    assert_eq!(table.inputs().len(), 8 * 512);
    assert!(table.turns.iter().all(|turn| turn.len() <= TURN_BYTES_MAX));
}

#[test]
fn a_player_with_no_memory_numbers_clear_of_its_earlier_selves() {
    let mut table = Table::playing(spec(2));
    send(&mut table, 0, 9, 8);
    table.run(1);
    table.fail_over();
    let second = table.sequencer.attach(table.now, Seat(0));
    let third = table.sequencer.attach(table.now, Seat(0));
    assert!(second > 9 + WINDOW_INPUTS as u32 && third > second + WINDOW_INPUTS as u32);
}

#[test]
fn a_displaced_games_standby_cannot_take_the_new_games_numbers() {
    let mut table = Table::playing(spec(2));
    table.reporting = [Seat(0), Seat(1)].into_iter().collect();
    table.run(300);
    let first = table.sequencer.attach(table.now, Seat(0));
    table.sequencer.log_in(Seat(0), first);
    send(&mut table, 0, first, 8);
    for (turns, expected) in [(1, &[first][..]), (150, &[first, first + 1])] {
        table.run(turns);
        table.sequencer.act_by_standby(
            Seat(0),
            Action::Input { seq: first + 1, payload: b"copy", not_before: 0 },
        );
        table.run(1);
        assert_eq!(numbers(&table), expected);
    }
}

#[test]
fn the_standby_of_a_displaced_game_that_was_far_behind_cannot_take_the_new_games_numbers() {
    let mut table = Table::playing(spec(2));
    table.run(1);
    table.report(0, 0, 1);
    table.run(200);
    let first = table.sequencer.attach(table.now, Seat(0));
    table.sequencer.log_in(Seat(0), first);
    send(&mut table, 0, first, 8);
    table
        .sequencer
        .act_by_standby(Seat(0), Action::Input { seq: first + 1, payload: b"copy", not_before: 0 });
    table.run(1);
    assert!(!numbers(&table).contains(&(first + 1)), "the old game's copy has landed");
}

#[test]
fn a_displaced_game_takes_no_number_from_a_new_leader_nor_while_it_stays_unaware() {
    for turns in [1, 400] {
        let mut table = Table::playing(spec(2));

        table.reporting = [Seat(0), Seat(1)].into_iter().collect();
        let [_, first] = [200, turns].map(|turns| {
            let first = table.sequencer.attach(table.now, Seat(0));
            table.sequencer.log_in(Seat(0), first);
            table.run(turns);
            first
        });
        send(&mut table, 0, first, 8);
        table.run(1);
        table.fail_over();
        table.join(0);
        let report = Action::Report { turn: 0, hash: crate::table::TRUE.into() };
        for copy in [report, Action::Input { seq: first + 1, payload: b"copy", not_before: 0 }] {
            table.sequencer.act_by_standby(Seat(0), copy);
        }
        table.run(20);
        assert_eq!(numbers(&table), [first], " after {turns} turns");
    }
}

fn aim(table: &mut Table, seat: u8, seq: u32, not_before: u32) {
    table.act(seat, Action::Input { seq, payload: b"aimed", not_before });
}

#[test]
fn an_aimed_input_waits_for_its_turn_and_holds_up_only_its_own_seats_later_ones() {
    let mut table = Table::playing(spec(2));
    aim(&mut table, 0, 1, 4);
    aim(&mut table, 0, 2, 2);
    send(&mut table, 0, 3, 8);
    send(&mut table, 1, 1, 8);
    table.run(5);
    aim(&mut table, 0, 4, 3);
    table.run(1);
    assert_eq!(table.inputs(), [(1, 1, 1), (4, 0, 1), (4, 0, 2), (4, 0, 3), (6, 0, 4)]);
}

#[test]
fn an_aimed_input_waits_a_second_at_most() {
    let mut table = Table::playing(spec(2));
    aim(&mut table, 0, 1, u32::MAX);
    table.run(20);
    assert_eq!(table.inputs(), [(11, 0, 1)]);
}

#[test]
fn an_aimed_input_that_a_leader_held_lands_once_in_its_turn_at_the_next() {
    let mut table = Table::playing(spec(2));
    aim(&mut table, 0, 1, 5);
    table.run(2);
    table.fail_over();
    table.join(0);
    aim(&mut table, 0, 1, 5);
    table.run(8);
    assert_eq!(table.inputs(), [(5, 0, 1)]);
}
