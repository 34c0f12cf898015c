//! Faults that never heal, and time that passes: what the cell must do with no operator.

mod script;

use ironfield_sim::{Damage, Fault};
use script::*;
use std::time::Duration;

#[test]
fn a_leader_behind_a_slow_network_hands_its_matches_over() {
    for slowest in [240, 300, 360] {
        let tally = sweep(3, 2, |cell, _| {
            cell.matches = vec![duel(1), duel(20)];
            cell.edges = vec![3];
            // The network slows down by degrees, since a sudden delay looks like a dead leader.
            let lags = (1..=slowest / 30).map(|step| (4000 + 500 * step, ms(30 * step)));
            let slow = |(at, lag)| lasting(at, Fault::SlowLink(lag), FOUNDER);
            cell.faults = lags.map(slow).collect();
        });
        assert!(tally.get("handovers") >= 2 && tally.get("elections") == 0, "{tally}");
    }
}

#[test]
fn a_cell_gets_well_around_a_leader_whose_network_turns_slow_at_once() {
    cov_mark::check!(host_found_its_network_slow);
    sweep(3, 6, |cell, step| {
        cell.matches = vec![duel(1), duel(20)];
        cell.edges = vec![3];
        cell.faults = vec![lasting(5000, Fault::SlowLink(ms(220 + 50 * step)), LEADER)];
    });
}

#[test]
fn segments_of_a_group_that_a_host_has_lost_track_of_are_swept_up_in_time() {
    sweep(4, 12, |cell, _| {
        (cell.config.compact_every, cell.config.replace_after) = (ms(700), ms(2000));
        cell.faults = vec![fault(5000, Fault::Damage(Damage::Corruption), FOLLOWER, 7000)];
        cell.skip = Duration::from_secs(11 * 60);
    });
    // That damage leaves an orphan only by luck. Here the host is replaced once, and loses its log.
    cov_mark::check!(orphaned_segments_swept);
    sweep(4, 12, |cell, _| {
        (cell.config.compact_every, cell.config.replace_after) = (ms(700), ms(3_600_000));
        cell.faults = vec![
            fault(4999, Fault::GiveUp, FOLLOWER, 7000),
            fault(5000, Fault::Damage(Damage::LostLog), FOLLOWER, 7000),
        ];
        cell.skip = Duration::from_secs(11 * 60);
    });
}

/// A `Hello` that the player has given up on takes its seat when it at last reaches the leader.
#[test]
fn a_slow_edge_does_not_displace_a_player_again_and_again() {
    cov_mark::check!(displaced_client_returns_to_its_edge);
    let tally = sweep(3, 24, |cell, step| {
        cell.matches = vec![duel(30); 3];
        cell.matches.iter_mut().for_each(|plan| plan.created_at = ms(6000));
        cell.edges = vec![3, 0];
        cell.faults = vec![lasting(3000, Fault::SlowLink(ms(300 + 30 * step)), FOUNDER)];
    });
    let connections = tally.get("connections of one client at most");
    assert!(connections <= 3, "a player connected {connections} times");
}

#[test]
fn a_leader_that_the_only_edge_cannot_reach_hands_its_matches_over() {
    cov_mark::check!(host_found_that_no_edge_reaches_it);
    let tally = sweep(3, 6, |cell, step| {
        cell.edges = vec![3];
        cell.faults = vec![lasting(5000 + 30 * step, Fault::StallPathTo(3), LEADER)];
    });
    assert!(tally.get("handovers") >= 6 && tally.get("elections") == 0, "{tally}");
}
