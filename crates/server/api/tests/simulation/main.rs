//! Runs a whole cell's control plane in simulated time: the real routes, RPCs, gossip, archive and host cores.
//!
//! The store is in memory, and the network delays, drops and repeats calls. A seed picks the faults, and what
//! a backend and an operator ask meanwhile. `clients` checks every answer against what they were told before.
//! `ledger` checks every change of the store as it is made, and `world` every force-close.
//! No player connects, and there is no etcd. A second cell shares only the store with the first.
//!
//! `IRONFIELD_SEEDS=100..200` plays other seeds. With a single one, the servers' log is printed too.

mod apart;
mod clients;
mod frozen_clocks;
mod host;
mod ledger;
mod lost_cell;
mod machines;
mod network;
mod rescues;
mod rushes;
mod store;
mod store_faults;
mod strangers;
mod world;

use clients::{ask, passes_health};
use ironfield_protocol::api::Created;
use serde_json::json;
use std::cell::Cell;
use std::ops::Range;
use std::sync::Once;

fn seeds() -> Range<u64> {
    seeds_or(0..8)
}

fn seeds_or(usual: Range<u64>) -> Range<u64> {
    let Ok(text) = std::env::var("IRONFIELD_SEEDS") else { return usual };
    let (first, end) = text.split_once("..").expect("IRONFIELD_SEEDS is FIRST..END");
    first.parse().unwrap()..end.parse().unwrap()
}

fn simulate<T>(seed: u64, story: impl Future<Output = T>) -> T {
    fastrand::seed(seed);
    ironfield_server_archive::allow_blocking();
    let mut runtime = tokio::runtime::Builder::new_current_thread();
    watch_for_panics();
    let outcome = runtime.enable_time().start_paused(true).build().unwrap().block_on(story);
    assert!(!HAS_PANICKED.take(), "a task has panicked in seed {seed}");
    outcome
}

thread_local!(static HAS_PANICKED: Cell<bool> = const { Cell::new(false) });

/// The runtime swallows the panic of a task that nobody waits for.
fn watch_for_panics() {
    static ONCE: Once = Once::new();
    ONCE.call_once(|| {
        let print = std::panic::take_hook();
        std::panic::set_hook(Box::new(move |panic| {
            HAS_PANICKED.set(true);
            print(panic);
        }));
    });
}

/// Plays each seed, and checks that together they have met with all of the `expected`.
fn sweep(play: impl AsyncFn() -> world::Outcome, expected: &[&str]) {
    if seeds().count() == 1 {
        tracing_subscriber::fmt().without_time().with_test_writer().init();
    }
    let (mut failures, mut tally) = (Vec::new(), world::Tally::new());
    for seed in seeds() {
        let outcome = simulate(seed, play());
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
        for what in expected {
            assert!(tally.contains_key(what), "no seed had any {what}");
        }
    }
}

#[test]
fn no_seed_gets_a_wrong_answer_or_an_unsafe_removal() {
    sweep(
        world::play,
        &[
            "archived statuses",
            "calls repeated",
            "hosts removed",
            "removals refused",
            "health passed",
        ],
    );
}

#[test]
fn a_lost_cells_matches_reach_the_feed_once_whatever_befalls_its_heir() {
    for seed in seeds_or(0..4) {
        println!("seed {seed}");
        simulate(seed, lost_cell::play(seed % 2 == 0, seed % 4 >= 2));
    }
}

#[test]
fn a_background_thread_that_never_runs_holds_up_no_order_and_no_health_check() {
    let starved = tokio::runtime::Builder::new_current_thread().build().unwrap();
    simulate(0, async {
        let (world, _keys) = world::start_cell(starved.handle().clone()).await;
        let spec = json!({ "spec": { "start_timeout_s": 0 } });
        let Created { status, .. } =
            ask(&world, "POST /v1/matches", None, spec).await.json().unwrap();
        // The same key asks for far more than it may have in progress at the five hosts.
        let (path, mut crowd) =
            (format!("POST /v1/matches/{}", status.id), tokio::task::JoinSet::new());
        for line in [format!("{path}/passes"), "GET /v1/search".into()].iter().cycle().take(4000) {
            let (world, line) = (world.clone(), line.clone());
            crowd.spawn(async move {
                ask(&world, &line, None, json!({ "spectators": 1 })).await.status
            });
        }
        tokio::time::sleep(world::ms(10_000)).await;
        let answered =
            Vec::from_iter(std::iter::from_fn(|| crowd.try_join_next()).map(Result::unwrap));
        assert_eq!(answered, [503; 4000 - 5 * 512]);

        assert!(passes_health(&world).await);
        for verb in ["pause", "resume", "end"] {
            assert_eq!(ask(&world, &format!("{path}/{verb}"), None, json!({})).await.status, 200);
        }
    });
}
