//! A final answer, such as "there is no such match", must be true whatever has failed.

mod script;

use ironfield_sim::{Fault, Target};
use script::*;

/// Found as seed 940029261. The leader's messages never reach one host, which gives the leader up
/// and never hears of its group. The matchmaker asks every host in turn about the match.
#[test]
fn a_host_that_never_heard_of_a_live_group_does_not_deny_its_matches() {
    cov_mark::check!(lookup_found_a_group_through_a_peer);
    sweep(5, 40, |scenario, step| {
        scenario.config.replace_after = ms(2000);
        scenario.matches[0].created_at = ms(1000);
        let machine = Target::Machine(step as usize % 5);
        scenario.faults = vec![fault(500, Fault::CutOneLink, machine, 13_000)];
    });
}
