//! Edges that are offered more than they can carry, and must recover by themselves.

mod script;

use ironfield_sim::{Fault, Scenario, Tally, Target, Transport, repeat_command, run};
use script::{fault, ms};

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

/// One of three gateways dies with about 100 clients, while all have half the time that they need.
/// By then every player has a standby. A stream has no flag to say that its edge is congested.
#[test]
fn the_clients_of_slow_edges_do_not_take_them_for_dead() {
    let is_over_streams = |it: &Scenario| it.transport == Transport::Stream;
    for scenario in (0..).map(Scenario::with_overload).filter(is_over_streams).take(3) {
        let mut scenario = Scenario { hosts: 3, edges: vec![3, 4, 5], standbys: true, ..scenario };
        scenario.matches.iter_mut().for_each(|plan| plan.spectators_at.clear());
        scenario.faults = vec![fault(13_000, Fault::PowerLoss, Target::Machine(3), 6000)];
        scenario.heal_at = ms(23_000);
        let overload = scenario.load.overload.as_mut().unwrap();
        (overload.during, overload.peak, overload.usual) = (ms(13_000)..ms(19_000), 2.0, 0.6);
        let tally = run(&scenario).unwrap_or_else(|violation| panic!("{violation}"));
        assert!(tally.get("fetches from standbys") < 800, "{tally}");
        assert!(tally.get("reconnections") < 200, "{tally}");
    }
}
