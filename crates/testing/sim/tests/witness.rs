//! Cells whose bucket records how far each disk has come. The oracle then excuses no backup that a record exposes.

mod script;

use ironfield_sim::{Behaviour, Fault, FaultMode, Harm, Planned, Scenario, Tally};
use script::*;

const STOPPED: &str = "groups that stopped for accept-damage";
const ROLLED_BACK: &str = "groups that went on from unnoticed backups";
const RESUMED: &str = "matches resumed under a new id";

#[test]
fn backups_of_every_disk_go_unnoticed_only_if_the_store_goes_back_too() {
    for is_separate in [false, true] {
        let tally = sweep(3, 8, |cell, step| {
            (cell.harm, cell.has_a_separate_store) = (Harm::Anything, is_separate);
            let restore = Fault::RestoreAll { spares_gateways: false };
            cell.faults = vec![
                fault(5000, Fault::BackUpAll, LEADER, 0),
                fault(9500 + 170 * step, restore, LEADER, 300),
            ];
        });
        let (stopped, rolled_back) = (tally.get(STOPPED) >= 8, tally.get(ROLLED_BACK) > 0);
        assert_eq!((stopped, rolled_back), (is_separate, !is_separate), "{tally}");
        assert_eq!(tally.get(RESUMED), 8, "{tally}");
    }
}

#[test]
fn a_true_power_cut_costs_no_match_with_slow_disks_or_a_bucket_that_is_down() {
    let tally = sweep(3, 16, |cell, step| {
        cell.has_a_separate_store = true;
        cell.matches[0].players[1] = Behaviour::Deserting;
        let slow = |rank| fault(3000, Fault::SlowSync(ms(60 * step)), replica(rank), 5000);
        cell.faults = (0..3).map(slow).collect();
        cell.faults.push(fault(5000 + 190 * step, Fault::PowerCutOfAll, LEADER, 500));
        if step % 2 == 1 {
            cell.faults.push(fault(4900, Fault::ArchiveDown, LEADER, 9000));
        }
    });
    assert!(tally.get("holds") >= 16 && tally.get(STOPPED) + tally.get(RESUMED) == 0, "{tally}");
}

#[test]
fn a_bucket_amid_backups_and_other_faults_keeps_every_promise() {
    let mut total = Tally::default();
    for mix in ["plain,backups,witness", "restarts,witness", "plain,backups,outage"] {
        for seed in 0..20 {
            let outcome = ironfield_sim::run(&Scenario::mixed(seed, mix).unwrap());
            total.merge(&outcome.unwrap_or_else(|it| panic!("seed {seed} of {mix}: {it}")));
        }
    }
    assert!(total.get(STOPPED) > 0, "{total}");
}

#[test]
fn long_into_an_outage_backups_are_sealed_and_a_true_power_cut_plays_on_after_one_order() {
    for are_backups in [false, true] {
        let tally = sweep(3, 8, |cell, step| {
            (cell.harm, cell.has_a_separate_store) = (Harm::Anything, true);
            cell.config.record_due_within = ms(4000);
            let restore = Fault::RestoreAll { spares_gateways: false };
            let cut = if are_backups { restore } else { Fault::PowerCutOfAll };
            cell.faults = vec![
                fault(3000, Fault::ArchiveDown, LEADER, 9500),
                fault(9000, Fault::BackUpAll, LEADER, 0),
                fault(10_000 + 170 * step, cut, LEADER, 300),
            ];
        });
        let was_accepted = tally.get("overdue records accepted") >= 8;
        assert_eq!(
            (was_accepted, tally.get(RESUMED) == 0),
            (!are_backups, !are_backups),
            "{tally}"
        );
        assert_eq!(tally.get(ROLLED_BACK), 0, "{tally}");
    }
}

/// One machine fails at a time, so the promises about time are checked too.
#[test]
fn no_turn_failover_or_reboot_waits_for_a_store_that_is_down() {
    let scenarios = (0..).map(Scenario::from_seed);
    for mut cell in scenarios.filter(|it| it.fault_mode == FaultMode::OneAtATime).take(12) {
        let outage = fault(3000, Fault::ArchiveDown, LEADER, 0);
        cell.faults.push(Planned { lasts: cell.heal_at - outage.at, ..outage });
        let tally =
            ironfield_sim::run(&cell).unwrap_or_else(|it| panic!("seed {}: {it}", cell.seed));
        assert_eq!(tally.get("holds"), 0);
    }
}
