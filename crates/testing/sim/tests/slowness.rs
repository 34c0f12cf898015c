//! A slow disk or link may cost time, but no degree of slowness may cause elections without end.

mod script;

use ironfield_sim::{Damage, Fault, Planned, Scenario, Tally, Target, run};
use script::*;
use std::time::Duration;

/// From unnoticeable to several times every timer, in steps too small to jump over a narrow band.
fn degrees() -> impl Iterator<Item = Duration> {
    let steps = std::iter::successors(Some(ms(20)), |&degree| Some(degree * 5 / 4));
    steps.take_while(|&degree| degree < ms(4000))
}

/// The slowness begins now, once the cell has formed and its match is under way.
const SLOW_FROM_MS: u64 = 3000;

/// Each is slow for long enough that a loop would go round many times.
fn slow_for_ms(degree: Duration) -> u64 {
    20_000 + 20 * degree.as_millis() as u64
}

/// Plays the faults for every degree, and counts the terms that the cell's two groups went through.
fn assert_leaders_last(faults: impl Fn(Duration, u64) -> Vec<Planned>) {
    let too_many = degrees().filter_map(|degree| {
        let lasts = slow_for_ms(degree);
        let tally = play(|cell| {
            cell.faults = faults(degree, lasts);
            cell.heal_at = ms(SLOW_FROM_MS + lasts);
        });
        let terms = tally.get("highest term");
        (terms > TERMS_MAX).then(|| format!("{terms} terms at {degree:?}"))
    });
    assert_eq!(too_many.collect::<Vec<_>>(), Vec::<String>::new());
}

/// Two terms found a group. A fault, a tied vote or two, and going home take a few more.
const TERMS_MAX: u64 = 8;

fn play(script: impl Fn(&mut Scenario)) -> Tally {
    let mut scenario = small_cell(3, 0);
    script(&mut scenario);
    run(&scenario).unwrap_or_else(|violation| panic!("{:?}: {violation}", scenario.faults))
}

fn on_every_host(fault_of_each: Fault, lasts: u64) -> Vec<Planned> {
    (0..3).map(|host| fault(SLOW_FROM_MS, fault_of_each, Target::Machine(host), lasts)).collect()
}

#[test]
fn a_restarted_home_host_with_a_slow_disk_causes_no_loop() {
    cov_mark::check!(home_is_too_slow_to_lead);
    assert_leaders_last(|degree, lasts| {
        let slow = fault(SLOW_FROM_MS, Fault::SlowSync(degree), LEADER, lasts);
        vec![slow, fault(SLOW_FROM_MS, Fault::Kill, LEADER, 500)]
    });
}

#[test]
fn a_restarted_home_host_on_a_slow_link_causes_no_loop() {
    cov_mark::check!(home_is_too_slow_to_lead);
    assert_leaders_last(|degree, lasts| {
        let slow = fault(SLOW_FROM_MS, Fault::SlowLink(degree), LEADER, lasts);
        vec![slow, fault(SLOW_FROM_MS, Fault::Kill, LEADER, 500)]
    });
}

#[test]
fn slow_disks_on_every_host_cause_no_loop() {
    cov_mark::check!(election_outlasted_its_fixed_time);
    assert_leaders_last(|degree, lasts| {
        let mut faults = on_every_host(Fault::SlowSync(degree), lasts);
        faults.push(fault(SLOW_FROM_MS + 1000, Fault::Kill, LEADER, 500));
        faults
    });
}

#[test]
fn slow_links_between_all_hosts_cause_no_loop() {
    cov_mark::check!(leader_waited_for_slow_followers);
    cov_mark::check!(pre_candidate_gave_way);
    assert_leaders_last(|degree, lasts| {
        // Each end of a link adds its own share.
        let mut faults = on_every_host(Fault::SlowLink(degree / 2), lasts);
        faults.push(fault(SLOW_FROM_MS + 1000, Fault::Kill, LEADER, 500));
        faults
    });
}

#[test]
fn a_slow_disk_that_is_needed_for_a_majority_causes_no_loop() {
    cov_mark::check!(election_outlasted_its_fixed_time);
    assert_leaders_last(|degree, lasts| {
        let slow = fault(SLOW_FROM_MS, Fault::SlowSync(degree), FOLLOWER, lasts);
        vec![slow, fault(SLOW_FROM_MS, Fault::PowerLoss, LEADER, lasts)]
    });
}

/// With the third host dead, every turn waits for the home host, so it seems no slower than a quorum.
/// But it marks itself degraded now and then, and would hand the group back.
#[test]
fn a_home_host_whose_disk_is_nearly_degraded_is_not_given_its_group_back() {
    let tally = sweep(4, 12, |cell, step| {
        (cell.config.compact_every, cell.config.replace_after) = (ms(2100), ms(3_600_000));
        (cell.matches, cell.edges, cell.heal_at) = (vec![duel(1)], vec![4], ms(120_000));
        cell.faults = vec![
            fault(SLOW_FROM_MS, Fault::PowerLoss, FOLLOWER, 120_000),
            fault(SLOW_FROM_MS, Fault::SlowSync(ms(145 + 3 * step)), LEADER, 120_000),
        ];
    });
    assert!(tally.get("highest term") <= TERMS_MAX, "{tally}");
}

/// Between its stalls the disk looks well, so no measurement keeps the group from going home.
#[test]
fn a_disk_that_stalls_again_and_again_gets_its_group_back_ever_more_rarely() {
    cov_mark::check!(handover_backed_off);
    let tally = play(|cell| {
        let stall = |at: u64| fault(SLOW_FROM_MS + 6000 * at, Fault::SlowDisk, FOUNDER, 1000);
        (cell.faults, cell.heal_at) = ((0..30).map(stall).collect(), ms(185_000));
    });
    assert!(tally.get("highest term") < 25, "{tally}");
}

/// Each turn closes as the last is saved, so exactly one is always waiting.
#[test]
fn a_leader_on_a_link_slower_than_its_period_still_finds_a_moment_to_hand_over() {
    cov_mark::check!(host_found_its_network_slow);
    sweep(3, 24, |cell, step| {
        (cell.matches, cell.edges) = (vec![duel(1)], vec![3]);
        // Only the leader has the newest turns, so it is elected again though it is slow.
        cell.faults = vec![
            fault(SLOW_FROM_MS, Fault::StaleMajority(Damage::Wipe), LEADER, 3000),
            lasting(SLOW_FROM_MS, Fault::SlowLink(ms(505 + 5 * step)), LEADER),
        ];
    });
}

/// Stalls in quick succession inflate every measured round trip, and then the slow host looks no
/// worse than the others.
#[test]
fn a_handover_that_began_during_stalls_is_abandoned_soon_after_them() {
    sweep(3, 24, |cell, step| {
        cell.matches[0].spec.abandon_after_s = 86_400;
        cell.faults = vec![lasting(SLOW_FROM_MS, Fault::SlowLink(ms(400 + 5 * step)), FOUNDER)];
        (cell.sync_time, cell.skip) = (ms(15), Duration::from_secs(4200));
    });
}

#[test]
fn a_handover_to_a_host_whose_disk_stops_at_that_moment_is_abandoned() {
    sweep(3, 60, |cell, step| {
        cell.sync_time = ms(15);
        // The group goes home about 3 s after its first leader is back.
        cell.faults = vec![
            fault(4000, Fault::IsolateFromServers, FOUNDER, 500),
            lasting(7450 + 5 * step, Fault::DiskFull, FOUNDER),
        ];
    });
}
