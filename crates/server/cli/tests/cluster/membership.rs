//! A match outlives every host that it began on.

use crate::harness::{Bot, COMPACT_OFTEN, Cell, until};
use ironfield_loadtest::cluster::disk;

#[test]
fn every_replica_is_replaced_one_at_a_time() {
    let cell = Cell::start(6, &[COMPACT_OFTEN, "--replace-after-s=2"]);
    let mut game = cell.play();
    let founders = game.status().replicas;

    for &founder in &founders {
        cell.cluster.kill(founder);
        disk::wipe(&cell.data(founder)).unwrap();
        until("it is replaced", || !game.status().replicas.contains(&founder));
        cell.await_health();
        game.advance();
    }

    game.bots.push(Bot::join_from_seed(game.spectator_pass()));
    game.advance();
    game.finish();
}

#[test]
fn a_rolling_restart_hands_leadership_over_and_ends_no_match() {
    let cell = Cell::start(3, &[COMPACT_OFTEN]);
    let game = cell.play();
    let mut waiting = cell.hosts();

    while !waiting.is_empty() {
        // The leader whenever it has yet to go, so that there is something to hand over.
        let (leader, followers) = game.replicas();
        let host = waiting.remove(waiting.iter().position(|&host| host == leader).unwrap_or(0));
        let handovers = || -> f64 {
            followers.iter().map(|&host| cell.metric(host, "ironfield_handovers_total")).sum()
        };
        let before = handovers();
        cell.cluster.signal(host, libc::SIGTERM);
        until("it has stopped", || !cell.cluster.is_running(host));
        assert_eq!(cell.cluster.crash(host), None);
        assert!(host != leader || handovers() > before, "it left without handing over");
        cell.restart(&[host]);
        cell.await_health();
        game.advance();
    }

    assert_eq!(game.status().room.end_reason, None);
    game.finish();
}
