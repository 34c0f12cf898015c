//! Edges that are offered more than they can carry, and must recover by themselves.

use ironfield_sim::{Scenario, Tally, Transport, repeat_command, run};

const SEEDS: u64 = 24;

#[test]
fn a_cell_recovers_within_ten_seconds_of_an_overload() {
    let mut total = Tally::default();
    let scenarios = (0..SEEDS).map(Scenario::with_overload);
    for scenario in scenarios.filter(|it| it.transport == Transport::Stream) {
        let seed = scenario.seed;
        total.merge(&run(&scenario).unwrap_or_else(|violation| {
            panic!("seed {seed}: {violation}\n{} --overload", repeat_command(seed))
        }));
    }
    assert!(total.get("turns overdue at an edge") > 0, "no edge was ever full:\n{total}");
}
