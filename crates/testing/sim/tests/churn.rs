//! Groups that move across a large cell, while the hosts that once held them come back.

mod script;

use ironfield_sim::{Fault, Scenario, Tally, Target, repeat_command, run};
use script::*;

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

/// The drawn seeds hardly ever line a partition up with the moment at which the first process wakes.
#[test]
fn a_superseded_process_makes_no_majority_with_the_host_that_its_successor_left_behind() {
    cov_mark::check!(message_from_a_superseded_incarnation_dropped);
    sweep(3, 12, |cell, step| {
        let [a, b, c] = [0, 1, 2].map(|it| Target::Machine((it + step as usize) % 3));
        cell.edges = vec![3];
        // C's second process goes on with B alone. The first wakes at 7 s, and finds only A.
        cell.faults = vec![
            fault(3000, Fault::Twin, c, 8000),
            fault(5000, Fault::IsolateFromServers, a, 2000),
            fault(7000, Fault::IsolateFromServers, b, 4000),
        ];
    });
}

/// A few matches never fill a tablet of the real size.
#[test]
fn seeds_whose_every_key_moves_into_a_tablet_keep_every_promise() {
    cov_mark::check!(rows_moved_into_a_tablet);
    for seed in 0..30 {
        for mut scenario in [Scenario::from_seed(seed), Scenario::with_churn(seed)] {
            scenario.config.tablet_rows_min = 1;
            if let Err(violation) = run(&scenario) {
                panic!("seed {seed}: {violation}");
            }
        }
    }
}
