//! The fixed set of seeds. `cargo run --profile sim -p ironfield-sim` runs any others.

use ironfield_sim::{Scenario, Tally, Transport, repeat_command, run};

const SEEDS: u64 = 300;
const STALL_SEEDS: u64 = 100;

/// If the seeds stopped reaching one of these, the checks that go with it would pass for nothing.
const MUST_REACH: [&str; 30] = [
    "calls for an operator",
    "creates retried after success",
    "datagrams lost",
    "dials over UDP",
    "divergences flagged in time",
    "elections",
    "faults that never heal",
    "faults: P19's experiment",
    "faults: corruption",
    "faults: machine destroyed",
    "faults: power cut of all",
    "faults: rollback",
    "faults: skipped time",
    "faults: slow link",
    "faults: undiallable host",
    "faults: wipe",
    "handovers",
    "ms late at most, in a drain",
    "ms late at most, in a failover",
    "ms to join at most",
    "pieces deleted",
    "replays checked",
    "replicas replaced",
    "rescues short",
    "rescues whole",
    "segments repaired",
    "snapshots served",
    "snapshots that colluders vouched for",
    "transmit jobs",
    "uploads rejected",
];

/// Plays a seed, and plays it over streams as well if its bots use UDP.
fn play(scenario: Scenario, flag: &str, total: &mut Tally) {
    let over_streams = (scenario.transport != Transport::Stream)
        .then(|| Scenario { transport: Transport::Stream, ..scenario.clone() });
    for scenario in over_streams.into_iter().chain([scenario]) {
        let Scenario { seed, transport, .. } = scenario;
        total.merge(&run(&scenario).unwrap_or_else(|violation| {
            panic!("seed {seed} over {transport:?}: {violation}\n{}{flag}", repeat_command(seed))
        }));
    }
}

#[test]
fn the_fixed_seeds_keep_every_promise() {
    let mut total = Tally::default();
    (0..SEEDS).for_each(|seed| play(Scenario::from_seed(seed), "", &mut total));
    for what in MUST_REACH {
        assert!(total.get(what) > 0, "no seed reached \"{what}\":\n{total}");
    }
}

#[test]
fn a_stalled_path_makes_no_turn_late() {
    let mut total = Tally::default();
    (0..STALL_SEEDS).for_each(|seed| play(Scenario::with_stalls(seed), " --stalls", &mut total));
    assert!(total.get("turns relayed") > 0, "no stall kept a turn from an edge:\n{total}");
}

#[test]
fn a_seed_always_plays_out_the_same_way() {
    for scenario in (0..10).map(Scenario::from_seed) {
        assert_eq!(run(&scenario), run(&scenario));
    }
}
