//! A copy of a log takes longer to arrive than any timeout.

use crate::cell::Cell;
use ironfield_core_host::{Call, Role};
use ironfield_protocol::{MatchId, NodeId};
use std::time::Duration;

const SLOW: Duration = Duration::from_secs(12);

/// A cell that writes no segments, so that only logs are copied.
fn uncompacted() -> (Cell, MatchId, [NodeId; 3]) {
    let mut cell = Cell::configured(3, |config| config.compact_every = Duration::from_secs(3600));
    let (id, hosts) = cell.play();
    (cell, id, hosts)
}

#[test]
fn a_log_that_is_slow_to_copy_is_taken_when_it_comes_even_if_its_group_plays_on() {
    for is_third_dead in [true, false] {
        let (mut cell, _, [_, b, c]) = uncompacted();
        cell.stop(b);
        cell.run_ms(1000);
        if is_third_dead {
            cell.stop(c);
        }
        cell.bulk_delay = SLOW;
        cell.restart(b);
        let before = cell.turns.len();
        cell.run_ms(15_000);
        assert_eq!(cell.stats(b).groups_recovering, 0);
        assert!(cell.turns.len() > before + 10);
    }
}

#[test]
fn pieces_that_are_slow_to_gather_are_put_together_when_they_come() {
    let (mut cell, _, hosts) = uncompacted();
    for (host, age) in hosts.into_iter().zip([3, 5, 7]) {
        crate::damage::lose(&mut cell, host, age);
        cell.start(host);
    }
    cell.bulk_delay = SLOW;
    let before = cell.turns.len();
    cell.run_ms(30_000);
    assert!(cell.turns.len() > before + 10);
}

#[test]
fn a_replica_that_fell_behind_does_not_wait_for_the_log_of_a_leader_that_has_left() {
    let mut cell = Cell::configured(4, |config| config.compact_every = Duration::from_millis(700));
    let (id, [leader, _, laggard]) = cell.play();
    let role = |cell: &mut Cell, host| {
        cell.overview(host).groups.into_iter().find(|it| it.id == id.group()).map(|it| it.role)
    };
    cell.cut_off.insert(laggard);
    cell.run_ms(12_000);
    // The first copies never arrive, so the request that is under way has four seconds.
    cell.bulk_delay = Duration::from_secs(3600);
    cell.cut_off.clear();
    cell.run_ms(4500);
    assert_eq!(role(&mut cell, laggard), Some(Role::Recovering));

    cell.bulk_delay = Duration::ZERO;
    cell.call(laggard, Call::GiveUp { host: leader, given_up: true }).unwrap();
    cell.call(leader, Call::Drain(true)).unwrap();
    cell.run_ms(2000);

    assert_ne!(role(&mut cell, leader), Some(Role::Leader));
    assert_ne!(role(&mut cell, laggard).unwrap(), Role::Recovering, "it waits for the old leader");
}
