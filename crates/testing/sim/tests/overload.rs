//! Edges that are offered more than they can carry, and must recover by themselves.

use ironfield_sim::{Scenario, Tally, repeat_command, run};

const SEEDS: u64 = 24;

#[test]
fn a_cell_recovers_within_ten_seconds_of_an_overload() {
    let mut total = Tally::default();
    for seed in 0..SEEDS {
        total.merge(&run(&Scenario::with_overload(seed)).unwrap_or_else(|violation| {
            panic!("seed {seed}: {violation}\n{} --overload", repeat_command(seed))
        }));
    }
    assert!(total.get("turns overdue at an edge") > 0, "no edge was ever full:\n{total}");
    assert!(total.get("datagrams dropped by a full link") > 0, "no link was ever full:\n{total}");
}
