//! Cells whose bucket records how far each disk has come. The oracle then excuses no backup that a record exposes.

mod script;

use ironfield_sim::{Behaviour, Fault, Harm, Scenario, Tally};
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
    for mix in ["plain,backups,witness", "restarts,witness"] {
        for seed in 0..20 {
            let outcome = ironfield_sim::run(&Scenario::mixed(seed, mix).unwrap());
            total.merge(&outcome.unwrap_or_else(|it| panic!("seed {seed} of {mix}: {it}")));
        }
    }
    assert!(total.get(STOPPED) > 0, "{total}");
}
