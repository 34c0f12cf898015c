//! Runs a whole cell's control plane in simulated time: the real routes, RPCs, gossip, archive and host cores.
//!
//! The store is in memory, and the network delays, drops and repeats calls. A seed picks the faults, and what
//! a backend and an operator ask meanwhile. `clients` checks every answer against what they were told before.
//! No player connects, and there is one cell, with no etcd.
//!
//! `IRONFIELD_SEEDS=100..200` plays other seeds. With a single one, the servers' log is printed too.

mod clients;
mod host;
mod network;
mod store;
mod world;

use std::ops::Range;

fn seeds() -> Range<u64> {
    let Ok(text) = std::env::var("IRONFIELD_SEEDS") else { return 0..8 };
    let (first, end) = text.split_once("..").expect("IRONFIELD_SEEDS is FIRST..END");
    first.parse().unwrap()..end.parse().unwrap()
}

fn play(seed: u64) -> world::Outcome {
    fastrand::seed(seed);
    ironfield_server_archive::allow_blocking();
    let mut runtime = tokio::runtime::Builder::new_current_thread();
    runtime.enable_time().start_paused(true).build().unwrap().block_on(world::play())
}

#[test]
fn no_seed_gets_a_wrong_answer_or_an_unsafe_removal() {
    if seeds().count() == 1 {
        tracing_subscriber::fmt().without_time().with_test_writer().init();
    }
    let (mut failures, mut tally) = (Vec::new(), world::Tally::new());
    for seed in seeds() {
        let outcome = play(seed);
        println!("seed {seed}: {:?}", outcome.tally);
        outcome
            .tally
            .into_iter()
            .for_each(|(what, count)| *tally.entry(what).or_default() += count);
        failures.extend(outcome.violation.map(|what| format!("seed {seed}: {what}")));
    }
    println!("in all: {tally:#?}");
    assert!(failures.is_empty(), "{failures:#?}");
    if seeds().count() >= 8 {
        for what in [
            "archived statuses",
            "calls repeated",
            "hosts removed",
            "removals refused",
            "health passed",
        ] {
            assert!(tally.contains_key(what), "no seed had any {what}");
        }
    }
}
