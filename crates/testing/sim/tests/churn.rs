//! Groups that move across a large cell, while the hosts that once held them come back.

use ironfield_sim::{Scenario, Tally, repeat_command, run};

const MUST_REACH: [&str; 6] = [
    "faults: foreign directory",
    "faults: old directory",
    "faults: rollback",
    "faults: second process",
    "faults: staggered outage",
    "replicas replaced",
];

#[test]
fn the_fixed_seeds_full_of_churn_keep_every_promise() {
    cov_mark::check!(replaced_replica_dropped);
    cov_mark::check!(incarnation_was_superseded);
    let mut total = Tally::default();
    for seed in 0..60 {
        match run(&Scenario::with_churn(seed)) {
            Ok(tally) => total.merge(&tally),
            Err(violation) => panic!("{violation}\n{} --churn", repeat_command(seed)),
        }
    }
    assert!(MUST_REACH.iter().all(|what| total.get(what) > 0), "{total}");
}
