//! Faults that never heal, and time that passes: what the cell must do with no operator.

mod script;

use ironfield_sim::{Damage, Fault};
use script::*;
use std::time::Duration;

#[test]
fn a_leader_behind_a_slow_network_hands_its_matches_over() {
    cov_mark::check!(host_found_its_network_slow);
    sweep(3, 6, |cell, step| {
        cell.matches = vec![duel(1), duel(20)];
        cell.edges = vec![3];
        cell.faults = vec![lasting(5000, Fault::SlowLink(ms(220 + 50 * step)), LEADER)];
    });
}

#[test]
fn segments_of_a_group_that_a_host_has_lost_track_of_are_swept_up_in_time() {
    cov_mark::check!(orphaned_segments_swept);
    sweep(4, 12, |cell, _| {
        (cell.config.compact_every, cell.config.replace_after) = (ms(700), ms(2000));
        cell.faults = vec![fault(5000, Fault::Damage(Damage::Corruption), FOLLOWER, 7000)];
        cell.skip = Duration::from_secs(11 * 60);
    });
}
