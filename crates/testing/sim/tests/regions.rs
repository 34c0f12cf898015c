//! One cell over three regions, with a host in each. The leader's region loses power.

mod script;

use ironfield_sim::{Behaviour, Fault, FaultMode};
use script::*;

/// The longest gap between two turns. `round_trips` are those from the leader to its two successors, and between these.
fn longest_gap_ms(round_trips: [u64; 3]) -> u64 {
    let half_sum = ms(round_trips.iter().sum()) / 2;
    let tally = sweep(3, 10, |cell, step| {
        (cell.zones, cell.edges, cell.standbys) = (3, vec![0, 1, 2], true);
        (cell.fault_mode, cell.heal_at) = (FaultMode::OneAtATime, ms(18_000));
        cell.matches[0].spec.seats = 6;
        cell.matches[0].players = vec![Behaviour::Honest; 6];
        // Each end of a link adds its own share, each way.
        let lag = |rank: usize| Fault::SlowLink((half_sum - ms(round_trips[2 - rank])) / 2);
        cell.faults = (0..3).map(|rank| fault(2000, lag(rank), replica(rank), 16_000)).collect();
        cell.faults.push(fault(14_000 + 10 * step, Fault::PowerLoss, LEADER, 4000));
    });
    100 + tally.get("ms late at most, in a failover")
}

#[test]
fn regions_70_ms_apart_lose_the_leaders_in_under_700_ms() {
    let gap = longest_gap_ms([70; 3]);
    assert!(gap < 700, "{gap} ms");
}

/// Players reach their standbys before there is a new leader, and must not be sent away again.
#[test]
fn a_failover_grows_evenly_with_the_distance_between_regions() {
    let uneven = [[70, 70, 20], [20, 70, 70], [70, 20, 70], [50, 60, 100]];
    for round_trips in [12, 30, 50, 80, 100].map(|it| [it; 3]).into_iter().chain(uneven) {
        let (gap, longest) = (longest_gap_ms(round_trips), round_trips.into_iter().max().unwrap());
        assert!(gap <= 220 + 7 * longest, "{gap} ms with {round_trips:?}");
    }
}
