//! How long players wait when a leader's machine dies or stalls, with a short failure timeout and
//! with the longest. The players are on a gateway, so only the hosts' share of the wait is counted.

mod script;

use ironfield_core_host::FAILURE_TIMEOUT_MAX;
use ironfield_sim::{Fault, FaultMode, MatchPlan, Planned, Scenario, Tally, Target, run};
use script::*;
use std::time::Duration;

/// By now the cell uses the newest format, and so sends heartbeats between its hosts.
const FAULT_AT_MS: u64 = 5000;

const SHORT: Duration = Duration::from_millis(100);

/// What a failover may take beyond the timeout: the election and the first turn, which are four
/// round trips and four syncs of a small cell, and a host that wakes 12 ms late.
const WORK_MS: u64 = 35;

fn cell_behind_a_gateway(seed: u64, failure_timeout: Duration, faults: Vec<Planned>) -> Scenario {
    let mut cell = small_cell(3, seed);
    cell.config.failure_timeout = failure_timeout;
    Scenario {
        fault_mode: FaultMode::OneAtATime,
        edges: vec![3],
        faults,
        heal_at: ms(8000),
        ..cell
    }
}

fn play(scenario: &Scenario) -> Tally {
    run(scenario).unwrap_or_else(|violation| panic!("{:?}: {violation}", scenario.faults))
}

/// Duels at these rates. Each has its own seed, since the oracle knows a turn by its bytes.
fn duels(rates: impl IntoIterator<Item = u8>) -> Vec<MatchPlan> {
    let mut plans: Vec<_> = rates.into_iter().map(duel).collect();
    plans.iter_mut().zip(0..).for_each(|(plan, seed)| plan.spec.seed = seed);
    plans
}

/// The longest wait for a turn beyond one period, or 0 if none was over 50 ms.
fn ms_late(tally: &Tally) -> u64 {
    let peaks = ["ms late at most, in a failover", "ms late at most, in a failover and a return"];
    peaks.map(|peak| tally.get(peak)).into_iter().max().unwrap_or(0)
}

/// The worst lateness when the leader meets `fault_of_leader` at each of `phases` points of a
/// period.
fn worst_ms_late(
    phases: u64,
    timeout: Duration,
    fault_of_leader: Fault,
    lasts: u64,
    adjust: impl Fn(&mut Scenario),
) -> u64 {
    let late_at = |phase| {
        let faults =
            vec![fault(FAULT_AT_MS + phase * 100 / phases, fault_of_leader, LEADER, lasts)];
        let mut cell = cell_behind_a_gateway(phase, timeout, faults);
        adjust(&mut cell);
        ms_late(&play(&cell))
    };
    (0..phases).map(late_at).max().unwrap_or(0)
}

#[test]
fn a_silent_death_at_any_point_of_the_period_costs_the_timeout_and_little_more() {
    cov_mark::check!(host_suspected);
    for (timeout, limit) in [(ms(60), 60), (SHORT, 100), (ms(150), 150), (FAILURE_TIMEOUT_MAX, 370)]
    {
        for death in [Fault::PowerLoss, Fault::Isolate] {
            let late = worst_ms_late(25, timeout, death, 2500, |_| ());
            assert!(
                (limit * 2 / 3..=limit + WORK_MS).contains(&late),
                "{late} ms with {timeout:?}"
            );
        }
    }
}

#[test]
fn thirty_groups_fail_over_as_quickly_as_one() {
    let late = worst_ms_late(3, SHORT, Fault::PowerLoss, 2500, |cell| {
        (cell.config.rooms_per_group, cell.matches) = (1, duels([10; 90]));
    });
    assert!(late <= 100 + WORK_MS, "{late} ms");
}

/// The leader's path to the first in line stalls, so that only the second has the last entry.
#[test]
fn the_second_in_line_does_not_wait_for_a_first_that_cannot_win() {
    cov_mark::check!(stood_for_a_rival_with_a_shorter_log);
    let late = worst_ms_late(25, SHORT, Fault::PowerLoss, 2500, |cell| {
        let before = cell.faults[0].at.as_millis() as u64 - 15;
        cell.faults.insert(0, fault(before, Fault::StallPathTo(1), LEADER, 2000));
    });
    assert!(late <= 100 + WORK_MS, "{late} ms");
}

/// A stall just over the timeout is the worst case, since the election comes too late to help.
#[test]
fn a_stalled_leader_costs_little_more_than_its_stall_and_never_more_than_a_death() {
    cov_mark::check!(candidate_overtaken_by_the_old_leader);
    for stall in (70..140).step_by(5).chain([200, 300, 500]) {
        let [short, long] = [SHORT, FAILURE_TIMEOUT_MAX]
            .map(|timeout| worst_ms_late(20, timeout, Fault::Freeze, stall, |_| ()));
        assert!(short <= (long + WORK_MS).min(100 + WORK_MS), "{short} ms for a stall of {stall}");
    }
}

#[test]
fn hosts_that_stall_together_blame_nobody() {
    cov_mark::check!(own_stall_not_held_against_a_peer);
    cov_mark::check_count!(host_suspected, 0);
    for stall in (20..600).step_by(10) {
        let freeze = |host| fault(FAULT_AT_MS + stall, Fault::Freeze, Target::Machine(host), stall);
        let tally = play(&cell_behind_a_gateway(stall, SHORT, (0..3).map(freeze).collect()));
        assert_eq!(tally.get("elections"), 0, "a stall of {stall} ms");
    }
}

/// With this seed the other follower leads no group at all, so any election would be its doing.
#[test]
fn a_stalled_follower_unseats_nobody() {
    for stall in (20..600).step_by(10) {
        let faults = vec![fault(FAULT_AT_MS + stall, Fault::Freeze, OTHER_FOLLOWER, stall)];
        let tally = play(&cell_behind_a_gateway(20, SHORT, faults));
        assert_eq!((tally.get("elections"), ms_late(&tally)), (0, 0), "a stall of {stall} ms");
    }
}

/// It loses its groups at the first stall, and gets them back only once it has been well for a
/// while.
#[test]
fn a_host_that_stalls_again_and_again_causes_one_election() {
    for stall in [120, 200, 300] {
        let freeze = |n: u64| fault(FAULT_AT_MS + 2000 * n, Fault::Freeze, FOUNDER, stall);
        let mut cell = cell_behind_a_gateway(stall, SHORT, (0..15).map(freeze).collect());
        cell.heal_at = ms(FAULT_AT_MS + 30_000);
        let terms = play(&cell).get("highest term");
        assert!(terms <= 5, "{terms} terms with stalls of {stall} ms");
    }
}

/// A handover is three syncs and as many round trips, where a drain allows 200 ms.
#[test]
fn a_drain_on_slow_disks_and_links_leaves_time_to_spare() {
    cov_mark::check!(successor_led_before_its_first_entry_was_saved);
    for step in 0..20 {
        let drain = fault(FAULT_AT_MS + 5 * step, Fault::Drain, Target::Machine(1), 500);
        let mut cell = cell_behind_a_gateway(step, SHORT, vec![drain]);
        (cell.upstream_delay, cell.sync_time) = (ms(8), ms(15));
        (cell.config.rooms_per_group, cell.matches) = (1, duels([60, 60, 60, 20, 10, 10]));
        let late = play(&cell).get("ms late at most, in a drain");
        assert!(late <= 170, "{late} ms at step {step}");
    }
}

/// Returns how many drains were allowed and refused. One that was allowed must not make a turn late.
fn ask_to_drain_the_leader(hosts: usize, earlier: Planned, at: u64) -> (u64, u64) {
    let total = sweep(hosts, 4, |cell, _| {
        (cell.fault_mode, cell.edges) = (FaultMode::OneAtATime, vec![hosts]);
        cell.config.replace_after = ms(4000);
        cell.faults = vec![earlier, fault(at, Fault::AskToDrain, LEADER, 500)];
        cell.heal_at = ms(at + 4000);
    });
    (total.get("drains allowed"), total.get("drains refused"))
}

#[test]
fn a_drain_is_refused_beside_a_dead_host_until_that_is_back_or_replaced() {
    let killed_for = |lasts| fault(4000, Fault::Kill, FOLLOWER, lasts);
    assert_eq!(ask_to_drain_the_leader(3, killed_for(60_000), 12_000), (0, 4));
    assert_eq!(ask_to_drain_the_leader(3, killed_for(3000), 12_000), (4, 0));
    assert_eq!(ask_to_drain_the_leader(4, killed_for(60_000), 7000), (0, 4));
    assert_eq!(ask_to_drain_the_leader(4, killed_for(60_000), 16_000), (4, 0));
}

#[test]
fn a_drain_is_refused_while_another_host_drains() {
    assert_eq!(ask_to_drain_the_leader(3, fault(5000, Fault::Drain, FOLLOWER, 500), 5100), (0, 4));
}
