//! Machines that lose their time in short pieces, and cells in which no machine should be taken for one.

mod script;

use ironfield_protocol::MatchSpec;
use ironfield_protocol::format::Format;
use ironfield_sim::{
    Behaviour, Fault, FaultMode, MatchPlan, Planned, Scenario, Tally, Target, Transport, run,
};
use script::*;
use std::time::Duration;

const VERDICTS: &str = "verdicts that one host saw at most";
const NOTICEABLE: &str = "turns that were over 30 ms late, outside failovers";
const LATEST: &str = "ms late at most, whatever the faults";
const AWAY: &str = "clients away from their first edge at the end";

/// Every player has a standby by then.
const ONSET: u64 = 14_000;

/// Each host has an edge with 48 players, which is about `busy` percent of its time awake.
fn cell(hosts: usize, busy: u64, seed: u64) -> Scenario {
    let ladder = |index: u64| MatchPlan {
        spec: MatchSpec { seats: 6, snapshot_every_turns: 0, ..MatchSpec::default() },
        created_at: ms(500 + index * 40),
        players: vec![Behaviour::Honest; 6],
        ..duel(10)
    };
    let mut cell = small_cell(hosts, seed);
    (cell.fault_mode, cell.edges, cell.standbys) =
        (FaultMode::OneAtATime, (0..hosts).collect(), true);
    (cell.config.rooms_per_group, cell.heal_at) = (4, ms(ONSET + 10_000));
    cell.matches = (0..8 * hosts as u64).map(ladder).collect();
    cell.load.costs.write = Duration::from_micros(14 * busy);
    cell.load.costs.read = Duration::from_micros(7 * busy);
    if seed % 2 == 1 {
        cell.transport = Transport::Udp { loss: 0.0 };
    }
    cell
}

fn starve(at: u64, percent: u8, machine: usize, lasts: u64) -> Planned {
    fault(at, Fault::Starve(percent), Target::Machine(machine), lasts)
}

#[track_caller]
fn play(cell: &Scenario) -> Tally {
    run(cell).unwrap_or_else(|violation| panic!("seed {}: {violation}", cell.seed))
}

/// The oracle holds every client to P8 (failover within 2 s) at the start, and then to P10 (keeps the rate).
#[test]
fn a_starved_machine_costs_its_players_one_short_gap() {
    for (seed, percent) in [(0, 33), (1, 45), (2, 70), (3, 85)] {
        let mut cell = cell(4, 35, seed);
        cell.faults = vec![starve(ONSET, percent, 1, 10_000)];
        let tally = play(&cell);
        assert_eq!(tally.get(VERDICTS), 1);
        assert!(tally.get(LATEST) <= 250 && tally.get(NOTICEABLE) <= 30, "{percent}%: {tally}");
        assert!((30..60).contains(&tally.get(AWAY)), "{percent}%: {tally}");
    }
}

#[test]
fn followers_take_the_groups_that_a_starved_leader_is_too_slow_to_hand_over() {
    cov_mark::check!(shunned_leader_ousted);
    for seed in 0..3 {
        let mut cell = cell(4, 20, seed);
        (cell.config.rooms_per_group, cell.heal_at) = (1, ms(ONSET + 4000));
        cell.faults = vec![starve(ONSET, 90, 1, 4000)];
        assert_eq!(play(&cell).get(VERDICTS), 1);
    }
}

#[test]
fn a_cell_in_format_3_shuns_nobody_and_its_players_stay_late() {
    let mut cell = cell(4, 35, 0);
    (cell.config.format_max, cell.faults) = (Format::FLOOR, vec![starve(ONSET, 45, 1, 10_000)]);
    let tally = play(&cell);
    assert!(tally.get(VERDICTS) == 0 && tally.get(NOTICEABLE) > 60, "{tally}");
}

#[test]
fn two_starved_machines_of_eight_are_both_left() {
    let mut cell = cell(8, 35, 1);
    cell.faults = vec![starve(ONSET, 45, 1, 10_000), starve(ONSET, 45, 2, 10_000)];
    let tally = play(&cell);
    assert_eq!(tally.get(VERDICTS), 2);
    assert!(tally.get(LATEST) <= 250 && tally.get(NOTICEABLE) <= 100, "{tally}");
}

/// Each edge begins with 48 players.
#[test]
fn after_one_verdict_only_lasting_starvation_moves_another_edges_clients() {
    let away = |lasts| {
        let mut cell = cell(5, 20, 0);
        cell.heal_at = ms(ONSET + 17_000);
        cell.faults = vec![starve(ONSET, 45, 1, 2000), starve(ONSET + 8000, 45, 2, lasts)];
        let tally = play(&cell);
        assert_eq!(tally.get(VERDICTS), 2);
        tally.get(AWAY)
    };
    let (brief, lasting) = (away(2000), away(8000));
    assert!(brief < 60 && lasting > 70, "{brief} and {lasting}");
}

#[test]
fn a_starved_gateway_loses_its_clients_and_no_host_its_groups() {
    let mut cell = Scenario { edges: vec![3, 4, 5], ..cell(3, 35, 0) };
    cell.faults = vec![starve(ONSET, 70, 4, 10_000)];
    let tally = play(&cell);
    assert_eq!([VERDICTS, "handovers", "elections"].map(|key| tally.get(key)), [1, 0, 0]);
    assert!(tally.get(AWAY) >= 30 && tally.get(NOTICEABLE) <= 30, "{tally}");
}

#[test]
fn a_starved_host_without_an_edge_loses_its_groups_and_gets_them_back() {
    let mut cell = small_cell(3, 0);
    (cell.edges, cell.heal_at) = (vec![3, 4], ms(30_000));
    cell.faults = vec![fault(4000, Fault::Starve(70), LEADER, 4000)];
    let tally = play(&cell);
    assert_eq!(tally.get(VERDICTS), 1);
    assert!(tally.get("handovers") >= 2, "{tally}");
}

/// The first verdict lasts 10 s after the starvation, and the second 20 s.
#[test]
fn a_machine_that_relapses_stays_shunned_for_longer() {
    let verdicts = |onsets: &[u64]| {
        let mut cell = small_cell(3, 0);
        (cell.edges, cell.heal_at) = (vec![0, 1, 2], ms(80_000));
        cell.faults = onsets.iter().map(|&at| starve(at, 70, 1, 2000)).collect();
        play(&cell).get(VERDICTS)
    };
    assert_eq!(verdicts(&[4000, 12_000]), 1);
    assert_eq!(verdicts(&[4000, 24_000, 44_000]), 2);
    assert_eq!(verdicts(&[4000, 24_000, 55_000]), 3);
}

#[test]
fn an_evenly_overloaded_cell_shuns_nobody() {
    cov_mark::check_count!(node_shunned, 0);
    for seed in 0..2 {
        let mut cell = Scenario { fault_mode: FaultMode::Overlapping, ..cell(4, 130, seed) };
        cell.heal_at = ms(10_000);
        assert!(play(&cell).get("turns overdue at an edge") > 0);
    }
}

#[test]
fn an_evenly_starved_cell_shuns_nobody() {
    cov_mark::check_count!(node_shunned, 0);
    sweep(4, 12, |cell, step| {
        cell.edges = vec![0, 1, 2, 3, 4];
        let percent = [10, 20, 45, 70][step as usize % 4];
        cell.faults = (0..5).map(|machine| starve(4000, percent, machine, 9000)).collect();
    });
}

#[test]
fn neither_the_burst_after_a_death_nor_the_return_gets_anybody_shunned() {
    cov_mark::check_count!(node_shunned, 0);
    for (seed, hosts) in [(0, 4), (1, 4), (2, 6)] {
        let mut cell = Scenario { fault_mode: FaultMode::Overlapping, ..cell(hosts, 70, seed) };
        (cell.load.costs.handshake, cell.standbys) = (ms(7), seed == 1);
        cell.faults = vec![fault(ONSET, Fault::PowerLoss, Target::Machine(1), 5000)];
        assert!(play(&cell).get("elections") > 0);
    }
}

/// Every simulated clock also drifts, by up to a thousandth.
#[test]
fn bad_links_between_zones_and_steps_of_a_clock_get_nobody_shunned() {
    cov_mark::check_count!(node_shunned, 0);
    sweep(6, 12, |cell, step| {
        (cell.edges, cell.zones) = ((0..7).collect(), 3);
        // All the links between zones are bad, or only those of one zone.
        let near = (0..7).filter(|machine| step < 6 || machine % 3 == 0);
        for (machine, other) in near.flat_map(|it| (0..7).map(move |other| (it, other))) {
            let (at, percent) = (Target::Machine(machine), [1, 5, 20][step as usize % 3]);
            let stall = |round: u64| {
                let from =
                    3000 + 190 * round + (31 * (machine + 3 * other) as u64 + round * round) % 90;
                fault(from, Fault::StallPathTo(other), at, 10 + 7 * (round % 6))
            };
            match step % 2 {
                _ if machine % 3 == other % 3 => {}
                0 => cell.faults.push(fault(3000, Fault::LossyPathTo(other, percent), at, 10_000)),
                _ => cell.faults.extend((0..50).map(stall)),
            }
        }
        // To its own clock, a machine that stands still is one whose clock steps ahead.
        for at in (3000..13_000).step_by(1000) {
            cell.faults.push(fault(at, Fault::Freeze, Target::Machine(1), 80));
            cell.faults.push(fault(at + 300, Fault::ClockJump, Target::Machine(2), 0));
        }
        cell.faults.push(fault(9500, Fault::SkipTime(ms(2000)), FOUNDER, 0));
    });
}

#[test]
fn verdicts_among_other_faults_break_no_promise() {
    cov_mark::check!(client_moved_off_a_shunned_node);
    for mix in ["plain,starved", "upgrade,starved,officials", "churn,starved,gray"] {
        for seed in 0..12 {
            play(&Scenario::mixed(seed, mix).unwrap());
        }
    }
}

/// The known issue `late-turns-on-starved-machines`.
#[test]
#[should_panic(expected = "turns stayed late")]
fn a_second_starved_host_of_four_keeps_no_player_late() {
    let mut cell = Scenario { fault_mode: FaultMode::Overlapping, ..cell(4, 35, 0) };
    cell.faults = vec![starve(ONSET, 45, 1, 10_000), starve(ONSET, 45, 2, 10_000)];
    let tally = play(&cell);
    assert_eq!(tally.get(VERDICTS), 1);
    assert!(tally.get(NOTICEABLE) <= 30, "turns stayed late");
}

#[test]
fn a_much_slower_host_takes_the_place_of_a_shunned_one() {
    let verdicts = |first, second| {
        let mut cell = Scenario { edges: vec![0, 1, 2, 3], ..small_cell(4, 0) };
        cell.faults = vec![starve(3000, first, 1, 11_000), starve(7000, second, 2, 7000)];
        play(&cell).get(VERDICTS)
    };
    assert_eq!([verdicts(25, 85), verdicts(60, 70)], [2, 1]);
}

#[test]
fn a_death_beside_a_shunned_host_is_an_ordinary_failover() {
    for (seed, hosts) in [(0, 3), (1, 4), (2, 6)] {
        let mut cell = cell(hosts, 20, seed);
        let death = fault(ONSET + 4000, Fault::PowerLoss, Target::Machine(0), 5000);
        (cell.fault_mode, cell.faults) =
            (FaultMode::Overlapping, vec![starve(ONSET, 45, 1, 10_000), death]);
        let tally = play(&cell);
        assert!(tally.get(VERDICTS) >= 1 && tally.get(LATEST) <= 2000, "{tally}");
    }
}

/// Three hosts of five are slow together for a while, and later another is starved. Its edge begins with 48 players.
#[test]
fn only_lasting_starvation_moves_clients_to_machines_that_have_lately_been_slow_too() {
    let away = |lasts| {
        let mut cell = Scenario { fault_mode: FaultMode::Overlapping, ..cell(5, 20, 0) };
        cell.heal_at = ms(28_000 + lasts);
        cell.faults = (1..4).map(|machine| starve(4000, 45, machine, 6000)).collect();
        cell.faults.push(starve(28_000, 45, 4, lasts));
        let tally = play(&cell);
        assert!(tally.get(VERDICTS) >= 1 && tally.get("handovers") > 0, "{tally}");
        tally.get(AWAY)
    };
    let (passing, lasting) = (away(10_000), away(52_000));
    assert!(passing < 10 && lasting > 30, "{passing} and {lasting}");
}

#[test]
fn a_slow_link_moves_no_client_to_machines_that_have_lately_been_slow() {
    cov_mark::check_count!(client_moved_off_a_slow_path, 0);
    let mut cell = Scenario { edges: vec![3, 4, 5], heal_at: ms(60_000), ..small_cell(3, 0) };
    cell.matches[0].players = vec![Behaviour::Honest; 8];
    cell.matches[0].spec.seats = 8;
    cell.faults = vec![starve(3000, 70, 4, 3000), starve(3000, 70, 5, 3000)];
    let swing = |at| fault(at, Fault::SlowLink(ms(380)), Target::Machine(3), 2000);
    cell.faults.extend((30_000..60_000).step_by(3000).map(swing));
    play(&cell);
}

/// Three of five hosts have edges, which are all overloaded. The other two are never late.
#[test]
fn hosts_without_edges_do_not_make_overloaded_edges_seem_slow() {
    play(&Scenario::with_overload(51_002_505));
    assert_eq!(play(&Scenario::with_overload(51_003_286)).get(VERDICTS), 0);
}

/// A host returns empty beside a host and a gateway that are both overloaded. The host is shunned.
#[test]
fn an_overloaded_hosts_clients_do_not_flee_to_an_overloaded_gateway() {
    play(&Scenario::with_overload(73_012_434));
}
