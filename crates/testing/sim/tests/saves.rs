//! Matches are suspended, rewound and forked, amid faults and cheats.

mod script;

use ironfield_sim::{Fault, Scenario, Tally, Target, repeat_command, run};
use script::*;

#[test]
fn suspensions_and_forks_amid_faults_and_cheats_break_no_promise() {
    let mut total = Tally::default();
    for (mix, seeds) in [("plain,saves", 24), ("plain,snapshots,saves", 18)] {
        for seed in 0..seeds {
            let tally = run(&Scenario::mixed(seed, mix).unwrap());
            total.merge(
                &tally.unwrap_or_else(|it| panic!("{it}\n{} --mix {mix}", repeat_command(seed))),
            );
        }
    }
    for what in ["matches suspended", "forks with a snapshot", "snapshots read from the archive"] {
        assert!(total.get(what) > 0, "no seed reached \"{what}\":\n{total}");
    }
}

#[test]
fn a_suspension_keeps_its_last_snapshot_whenever_its_leader_dies() {
    let tally = sweep(3, 24, |cell, step| {
        cell.forks_at = vec![ms(8000)];
        let leader = Target::Replica { room: 0, rank: 0 };
        cell.faults = vec![fault(8000 + 60 * step, Fault::PowerLoss, leader, 1000)];
    });
    let suspended = tally.get("matches suspended");
    assert!(
        suspended > 8 && tally.get("forks with their last turn's snapshot") >= suspended,
        "{tally}"
    );
}
