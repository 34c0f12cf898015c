//! Matches on their way into the archive. The oracle checks that none is released before it is
//! safe.

mod script;

use ironfield_sim::{Fault, MatchPlan};
use script::*;

#[test]
fn a_match_waits_on_its_replicas_for_writes_that_fail() {
    cov_mark::check!(a_replay_or_a_status_was_not_stored);
    cov_mark::check!(a_batch_of_the_feed_was_not_stored);
    sweep(3, 24, |scenario, _| {
        scenario.config.linger = ms(2000);
        scenario.matches = vec![MatchPlan { end_at: Some(ms(2000)), ..duel(10) }; 3];
        scenario.matches[0].end_at = None;
        scenario.heal_at = ms(5000);
    });
}

#[test]
fn a_leader_dies_while_it_archives_with_a_follower_down() {
    sweep(3, 24, |scenario, step| {
        scenario.config.linger = ms(4000);
        scenario.matches[0].end_at = Some(ms(3000));
        scenario.faults = vec![
            fault(2500, Fault::Kill, FOLLOWER, 2000),
            fault(3100 + 40 * step, Fault::Kill, LEADER, 1000),
        ];
        scenario.heal_at = ms(8000);
    });
    // The same, with the follower down for long enough that a second attempt finds it missing too.
    sweep(3, 8, |scenario, step| {
        scenario.matches[0].end_at = Some(ms(3000));
        scenario.faults = vec![
            fault(2500, Fault::Kill, FOLLOWER, 11_000),
            fault(9000 + 400 * step, Fault::Kill, LEADER, 1000),
        ];
    });
}
