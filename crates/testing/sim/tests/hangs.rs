//! Disks whose calls neither fail nor return.

mod script;

use ironfield_sim::{Fault, FaultMode, Hang, Scenario, Tally, repeat_command, run};
use script::*;

#[test]
fn the_seeds_keep_every_promise_while_disks_hang() {
    let mut total = Tally::default();
    for seed in 0..30 {
        total.merge(&run(&Scenario::with_hangs(seed)).unwrap_or_else(|violation| {
            panic!("seed {seed}: {violation}\n{} --hangs", repeat_command(seed))
        }));
    }
    assert!(total.get("faults: hung disk") > 0 && total.get("faults that never heal") > 0);
}

#[test]
fn a_leader_whose_disk_hangs_for_good_hands_over_in_time_and_is_replaced() {
    for hang in [Hang::Everything, Hang::SegmentWrites] {
        let tally = sweep(4, 3, |cell, step| {
            cell.fault_mode = FaultMode::OneAtATime;
            (cell.config.compact_every, cell.config.replace_after) = (ms(2000), ms(2000));
            cell.faults = vec![lasting(5000 + 30 * step, Fault::HangDisk(hang), LEADER)];
        });
        assert!(tally.get("handovers") >= 3 && tally.get("replicas replaced") >= 3, "{tally}");
    }
}
