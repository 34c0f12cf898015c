//! What a standby connection hides from a player.

mod script;

use ironfield_sim::{Behaviour, Fault, FaultMode, Scenario, Target};
use script::*;

const LATE_IN_A_FAILOVER: &str = "ms late at most, in a failover";

/// Six players, spread over two gateways, who have had the time to open their standbys.
fn two_gateways(cell: &mut Scenario) {
    (cell.fault_mode, cell.standbys, cell.edges) = (FaultMode::OneAtATime, true, vec![3, 4]);
    cell.matches[0].spec.seats = 6;
    cell.matches[0].players = vec![Behaviour::Honest; 6];
}

#[test]
fn a_silent_edge_makes_one_turn_a_round_trip_late_and_holds_up_no_input() {
    cov_mark::check!(edge_suspected);
    cov_mark::check!(hedged_input_taken);
    let silent_edge = |standbys| {
        sweep(3, 20, |cell, step| {
            two_gateways(cell);
            (cell.standbys, cell.heal_at) = (standbys, ms(19_000));
            cell.faults =
                vec![fault(13_000 + 5 * step, Fault::PowerLoss, Target::Machine(3), 4000)];
        })
    };
    // A bot's round trip is up to 75 ms.
    assert!(silent_edge(true).get(LATE_IN_A_FAILOVER) < 150);
    assert!(silent_edge(false).get(LATE_IN_A_FAILOVER) > 450);
}

#[test]
fn an_edge_that_only_stalls_is_suspected_and_keeps_its_players() {
    cov_mark::check!(edge_suspected);
    let tally = sweep(3, 10, |cell, step| {
        two_gateways(cell);
        cell.faults = vec![fault(13_000 + 10 * step, Fault::Freeze, Target::Machine(3), 250)];
        cell.heal_at = ms(16_000);
    });
    assert_eq!(tally.get("connections of one client at most"), 1);
    assert!(tally.get(LATE_IN_A_FAILOVER) < 150);
}

#[test]
fn clients_return_within_a_minute_to_an_edge_that_is_back_and_no_turn_is_late() {
    cov_mark::check!(client_returns_home);
    let tally = sweep(3, 5, |cell, _| {
        two_gateways(cell);
        cell.faults = vec![fault(8000, Fault::PowerLoss, Target::Machine(3), 40_000)];
        cell.heal_at = ms(48_000 + 60_000);
    });
    assert_eq!(tally.get("clients away from their first edge at the end"), 0);
    assert!(tally.get("ms late at most, with no fault") < 100);
}

#[test]
fn a_player_that_has_just_returned_home_has_a_standby_again() {
    let tally = sweep(3, 8, |cell, step| {
        two_gateways(cell);
        let (again, edge) = (42_000 + 3000 * step, Target::Machine(3));
        cell.faults = [13_000, again].map(|at| fault(at, Fault::PowerLoss, edge, 3000)).into();
        cell.heal_at = ms(again + 4000);
    });
    assert!(tally.get(LATE_IN_A_FAILOVER) < 150, "{} ms", tally.get(LATE_IN_A_FAILOVER));
}
