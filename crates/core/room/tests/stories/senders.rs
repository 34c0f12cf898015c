//! Which player a flagged hash is put down to, when seats change hands.

use crate::table::{TRUE, Table, seats, spec};
use ironfield_core_room::Order;
use ironfield_protocol::registration::Policy;
use ironfield_protocol::{PassGeneration, Seat, SeatSet, TurnNumber};

/// Three seats have played to turn 175. Seat 1 has yet to report anything.
fn playing() -> Table {
    let mut table = Table::registered(spec(3), Policy::default());
    table.seat_everyone();
    table.reporting = seats(&[0, 2]);
    table.run(176);
    table
}

fn substitute(table: &mut Table, player: &str) {
    let (seat, player) = (Seat(1), Some(player.into()));
    let generation = PassGeneration(table.room.pass_generation(seat).0 + 1);
    table.order(Order::Reissue { seat, generation, player, token: generation.0.into() }).unwrap();
    table.join(1);
}

/// The sender of each seat's hash, from a checkpoint.
fn senders(table: &mut Table, turn: TurnNumber) -> Vec<String> {
    table.run(15);
    table.fail_over();
    let kept = table.room.status().flag_senders.into_iter().find(|it| it.turn == turn).unwrap();
    kept.of(SeatSet::all(3), &table.room.result()).into_iter().flat_map(|it| it.player).collect()
}

#[test]
fn a_hash_is_put_down_to_whoever_sent_it_and_not_to_whoever_had_the_seat() {
    // Turn 170 is in the leader's memory, and turn 10 is only in the log.
    for turn in [170, 10] {
        for sender in ["player 1", "max", "zoe"] {
            let mut table = playing();
            for player in ["player 1", "max", "zoe"] {
                if player != "player 1" {
                    substitute(&mut table, player);
                }
                // It is still queued when the seat changes hands.
                if player == sender {
                    table.report(1, turn, 666);
                }
            }
            assert_eq!(senders(&mut table, turn), ["player 0", sender, "player 2"], "turn {turn}");
        }
    }
}

#[test]
fn a_substitutes_hash_stays_its_own_though_it_is_flagged_much_later_by_another_leader() {
    let mut table = playing();
    substitute(&mut table, "max");
    table.report(1, 170, TRUE);
    table.run(1000);
    substitute(&mut table, "zoe");
    table.fail_over();
    table.seat_everyone();
    table.report(2, 170, 666);
    assert_eq!(senders(&mut table, 170), ["player 0", "max", "player 2"]);
}

#[test]
fn a_substitute_that_gives_a_second_hash_does_not_take_over_its_forerunners_first() {
    let mut table = playing();
    table.report(1, 10, TRUE);
    table.run(1000);
    substitute(&mut table, "max");
    table.report(1, 10, 666);
    assert_eq!(senders(&mut table, 10), ["player 0", "player 1", "player 2"]);
}
