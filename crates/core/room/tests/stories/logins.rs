//! Two games want one seat.

use crate::table::{Table, spec};
use ironfield_core_room::Order;
use ironfield_protocol::{InputSeq, PassGeneration, Seat};

const SEAT: Seat = Seat(0);

fn start_a_game(table: &mut Table) -> InputSeq {
    let login = table.sequencer.attach(table.now, SEAT);
    table.sequencer.log_in(SEAT, login);
    table.run(1);
    login
}

#[test]
fn the_game_that_was_started_last_keeps_the_seat_under_any_leader() {
    let mut table = Table::waiting(spec(2));

    let logins = [(); 2].map(|()| start_a_game(&mut table));
    assert_eq!(logins.map(|it| table.sequencer.is_superseded(SEAT, it)), [true, false]);
    table.fail_over();
    assert_eq!(logins.map(|it| table.sequencer.is_superseded(SEAT, it)), [true, false]);
}

#[test]
fn a_hello_that_nobody_follows_up_and_a_made_up_login_lock_nobody_out() {
    let mut table = Table::playing(spec(2));
    let login = start_a_game(&mut table);
    table.sequencer.attach(table.now, SEAT);
    table.sequencer.log_in(SEAT, InputSeq::MAX);
    assert!(!table.sequencer.is_superseded(SEAT, login));
}

#[test]
fn a_reissue_gives_the_seat_back_to_a_game_that_a_thief_had_superseded() {
    let mut table = Table::playing(spec(2));
    let [owner, _thief] = [(); 2].map(|()| start_a_game(&mut table));
    let generation = PassGeneration(1);
    table.order(Order::Reissue { seat: SEAT, generation, player: None, token: 0 }).unwrap();
    assert!(!table.sequencer.is_superseded(SEAT, owner));
    table.fail_over();
    assert!(!table.sequencer.is_superseded(SEAT, owner));
}
