//! Saved before seen (P1), and the same for all (P2).

use crate::harness::{Bot, Cell, Gate, recorded_log, spec, until};
use ironfield_loadtest::cluster::disk;
use ironfield_protocol::NodeId;
use std::collections::BTreeSet;

#[test]
fn turn_41200_is_the_same_for_those_who_had_it_before_the_leader_died_and_those_who_did_not() {
    let cell = Cell::start(3, &[]);
    let mut game = cell.create_from(&recorded_log(&spec(4), 41_170));
    let gate = Gate::stopping_at(41_200);
    game.seat_bots(2);
    game.bots.extend(game.passes[2..].iter().map(|pass| Bot::join(gate.guard(pass.clone()))));
    let (leader, _) = game.replicas();
    let (early, late) = game.bots.split_at(2);

    until("two players have turn 41,200", || early.iter().all(|bot| bot.head() > 41_200));
    cell.cluster.kill(leader);
    assert!(late.iter().all(|bot| bot.head() <= 41_200));
    gate.open();

    game.advance();
    assert_ne!(game.replicas().0, leader);
    game.finish();
    let copy = |bot: &Bot| bot.seen().turns.iter().find(|turn| turn.0 == 41_200).unwrap().1.clone();
    assert_eq!(game.bots.iter().map(copy).collect::<BTreeSet<_>>().len(), 1);
}

#[test]
fn nothing_is_delivered_while_the_followers_cannot_save() {
    only_the_leader_holds_a_turn("disk_full");
}

#[test]
fn nothing_is_delivered_while_the_followers_cannot_be_reached() {
    only_the_leader_holds_a_turn("isolate_peers");
}

fn only_the_leader_holds_a_turn(fault: &str) {
    let cell = Cell::start(3, &[]);
    let game = cell.play();
    let (leader, followers) = game.replicas();

    cell.switch(&followers, &format!("{fault} on"));
    let unsaved = game.assert_stalled();
    assert!(log_holds_any(&cell, leader, &unsaved), "the leader never closed a turn alone");
    assert!(!followers.iter().any(|&follower| log_holds_any(&cell, follower, &unsaved)));

    cell.switch(&followers, &format!("{fault} off"));
    game.advance();
    game.finish();
}

fn log_holds_any(cell: &Cell, host: NodeId, payloads: &[Vec<u8>]) -> bool {
    let wanted: BTreeSet<_> = payloads.iter().map(Vec::as_slice).collect();
    disk::files(&cell.data(host).join("wal")).iter().any(|file| {
        std::fs::read(file).unwrap().windows(payloads[0].len()).any(|bytes| wanted.contains(bytes))
    })
}

#[test]
fn a_group_for_each_room_fails_over_too() {
    let cell = Cell::start(3, &["--rooms-per-group=1"]);
    let mut games: Vec<_> = (0..5).map(|_| cell.create(&spec(2))).collect();
    games.iter_mut().for_each(|game| game.seat_bots(2));
    assert_eq!(games.iter().map(|game| game.id.group()).collect::<BTreeSet<_>>().len(), 5);
    games[0].advance();

    cell.cluster.kill(games[0].replicas().0);

    for game in &games {
        game.advance();
        game.finish();
    }
}
