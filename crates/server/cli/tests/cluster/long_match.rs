//! Seed and log, or snapshot and log, give the live players' world (P14), however old the match.

use crate::harness::{Bot, COMPACT_OFTEN, Cell, recorded_log, spec, until};
use ironfield_protocol::MatchSpec;

#[test]
fn seed_and_snapshot_both_reach_the_live_hash_after_72000_turns() {
    let cell = Cell::start(3, &[COMPACT_OFTEN]);
    let setup = ironfield_demo_game::setup(100_000);
    let spec = MatchSpec { snapshot_every_turns: 60, setup, ..spec(3) };
    let mut game = cell.create_from(&recorded_log(&spec, 71_950));
    game.seat_bots(3);
    until("turn 72,000 is played", || game.head() > 72_000);
    until("the players agree on a snapshot", || !game.status().room.snapshots.is_empty());

    game.bots.push(Bot::join_from_seed(game.spectator_pass()));
    game.bots.push(Bot::join(game.spectator_pass()));
    game.advance();

    game.finish();
    assert_eq!(game.bots[3].seen().turns[0].0, 0);
    assert!(game.bots[4].seen().snapshot >= Some(71_950), "it did not start from a snapshot");
}
