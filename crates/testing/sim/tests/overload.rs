//! Edges that are offered more than they can carry, and must recover by themselves.

mod script;

use ironfield_sim::{
    Fault, Overload, Resource, Scenario, Tally, Target, Transport, repeat_command, run,
};
use script::{fault, ms};
use std::ops::Range;
use std::time::Duration;

const SEEDS: u64 = 24;
/// A stream stands for TLS and for WebSocket.
const TRANSPORTS: [Transport; 2] = [Transport::Udp { loss: 0.0 }, Transport::Stream];
const A_MINUTE: Range<Duration> = Duration::from_secs(10)..Duration::from_secs(70);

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

/// Three gateways whose players keep standbys, and which need `peak` times their processors `during` this time.
fn short_of_time(transport: Transport, during: Range<Duration>, peak: f64, usual: f64) -> Scenario {
    let is_fit = |it: &Scenario| {
        let is_processor = |it: &Overload| it.resource == Resource::Processor;
        it.transport == transport && it.load.overload.as_ref().is_some_and(is_processor)
    };
    let scenario = (0..).map(Scenario::with_overload).find(is_fit).unwrap();
    let (faults, heal_at) = (Vec::new(), during.end + ms(14_000));
    let mut scenario =
        Scenario { hosts: 3, edges: vec![3, 4, 5], standbys: true, faults, heal_at, ..scenario };
    scenario.matches.iter_mut().for_each(|plan| plan.spectators_at.clear());
    scenario.load.overload = Some(Overload { resource: Resource::Processor, during, peak, usual });
    scenario
}

/// The longest that a player waited for a turn. The run itself checks that nobody is dropped, and that all recover in time.
fn longest_wait_ms(scenario: &Scenario) -> u64 {
    let tally = run(scenario).unwrap_or_else(|violation| panic!("{violation}"));
    assert!(tally.get("turns overdue at an edge") > 0, "no edge was ever full:\n{tally}");
    assert!(tally.get("ms late at most, whatever the faults") < 2000, "{tally}");
    tally.get("ms between turns at most, in an overload too")
}

#[test]
fn every_player_goes_on_getting_turns_through_a_minute_with_half_of_the_time_that_it_needs() {
    for transport in TRANSPORTS {
        let wait_ms = longest_wait_ms(&short_of_time(transport, A_MINUTE, 2.0, 0.6));
        assert!(wait_ms < 3000, "{wait_ms} ms, over {transport:?}");
    }
}

#[test]
fn nobody_is_dropped_though_an_edge_dies_in_that_minute() {
    for transport in TRANSPORTS {
        let faults = vec![fault(15_000, Fault::PowerLoss, Target::Machine(3), 55_000)];
        let wait_ms =
            longest_wait_ms(&Scenario { faults, ..short_of_time(transport, A_MINUTE, 2.0, 0.6) });
        assert!(wait_ms < 20_000, "{wait_ms} ms, over {transport:?}");
    }
}

#[test]
fn a_cell_that_is_95_percent_busy_recovers_from_a_freeze_of_three_seconds() {
    for transport in TRANSPORTS {
        let freeze = |machine| fault(14_000, Fault::Freeze, Target::Machine(machine), 3000);
        let scenario = short_of_time(transport, ms(14_000)..ms(17_000), 0.95, 0.95);
        let wait_ms =
            longest_wait_ms(&Scenario { faults: (0..6).map(freeze).collect(), ..scenario });
        assert!(wait_ms < 3000 + 3000, "{wait_ms} ms, over {transport:?}");
    }
}

/// One of three gateways dies with about 100 clients, while all have half or less of the time that they need.
fn assert_few_leave_slow_edges(from_ms: u64) {
    let is_over_streams = |it: &Scenario| it.transport == Transport::Stream;
    for scenario in (0..).map(Scenario::with_overload).filter(is_over_streams).take(3) {
        let mut scenario = Scenario { hosts: 3, edges: vec![3, 4, 5], standbys: true, ..scenario };
        scenario.matches.iter_mut().for_each(|plan| plan.spectators_at.clear());
        scenario.faults = vec![fault(from_ms, Fault::PowerLoss, Target::Machine(3), 6000)];
        scenario.heal_at = ms(from_ms + 10_000);
        let mut play = |peak| {
            let overload = scenario.load.overload.as_mut().unwrap();
            (overload.during, overload.peak, overload.usual) =
                (ms(from_ms)..ms(from_ms + 6000), peak, 0.6);
            run(&scenario).unwrap_or_else(|violation| panic!("{violation}"))
        };
        let (tally, worse) = (play(2.0), play(2.5));
        assert!(tally.get("fetches from standbys") < 800, "{tally}");
        assert!(tally.get("reconnections") < 200, "too many moves:\n{tally}");
        assert!(worse.get("reconnections") < 300, "{worse}");
    }
}

#[test]
fn players_with_standbys_do_not_take_slow_edges_for_dead() {
    assert_few_leave_slow_edges(13_000);
}

/// Some players have no standby yet.
#[test]
fn the_clients_of_slow_edges_do_not_take_them_for_dead() {
    assert_few_leave_slow_edges(10_000);
}

#[test]
fn spectators_and_players_with_no_standbys_do_not_take_slow_edges_for_dead() {
    let is_over_streams = |it: &Scenario| it.transport == Transport::Stream;
    for scenario in (0..).map(Scenario::with_overload).filter(is_over_streams).take(2) {
        let mut scenario = Scenario { hosts: 3, edges: vec![3, 4, 5], standbys: false, ..scenario };
        scenario.matches.iter_mut().for_each(|plan| plan.spectators_at = vec![ms(6000)]);
        scenario.faults = vec![fault(10_000, Fault::PowerLoss, Target::Machine(3), 6000)];
        scenario.heal_at = ms(20_000);
        for (peak, moves_max) in [(2.0, 200), (2.5, 450)] {
            let overload = scenario.load.overload.as_mut().unwrap();
            (overload.during, overload.peak, overload.usual) = (ms(10_000)..ms(16_000), peak, 0.6);
            let tally = run(&scenario).unwrap_or_else(|violation| panic!("{violation}"));
            assert!(tally.get("reconnections") < moves_max, "too many moves:\n{tally}");
        }
    }
}
