//! A follower lets a few entries gather before it applies them, but never at the cost of a failover.

use crate::cell::Cell;
use ironfield_protocol::{MatchId, NodeId};

/// Plays until the follower has put off three entries, and has long to go before it applies them.
fn with_a_backlog() -> (Cell, MatchId, [NodeId; 3]) {
    let mut cell = Cell::new(3);
    let (id, hosts @ [_, follower, _]) = cell.play();
    let has_one = (0..1000).any(|_| {
        cell.run_ms(1);
        cell.unapplied(follower, id) == 3
    });
    assert!(has_one, "it applies each entry at once");
    (cell, id, hosts)
}

#[test]
fn a_follower_applies_turns_in_runs_of_under_a_second() {
    let (mut cell, id, [leader, follower, _]) = with_a_backlog();
    let (from, mut most) = (cell.turns.len(), 0);
    for _ in 0..3000 {
        cell.run_ms(1);
        most = most.max(cell.unapplied(follower, id));
        assert_eq!(cell.unapplied(leader, id), 0);
    }
    let turns_per_s = (cell.turns.len() - from) as u64 / 3;
    assert!((turns_per_s / 2..turns_per_s).contains(&most), "{most} entries waited");
}

#[test]
fn a_follower_has_caught_up_before_it_suspects_its_leader() {
    let (mut cell, id, [leader, follower, _]) = with_a_backlog();
    cell.cut_off.insert(leader);
    while cell.unapplied(follower, id) > 0 {
        cell.run_ms(1);
        assert_eq!(cell.stats(follower).suspicions, 0);
    }
}

#[test]
fn a_follower_puts_nothing_off_while_it_relays() {
    let (mut cell, id, [_, follower, _]) = with_a_backlog();
    cell.ask_for_relay(follower, id, cell.turns.len() - 2);
    for _ in 0..500 {
        assert_eq!(cell.unapplied(follower, id), 0);
        cell.run_ms(1);
        assert!(!cell.relayed.is_empty());
    }
}
