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

/// The other follower is cut off when the leader dies, so only the one that can apply nothing can win.
#[test]
fn a_replica_that_wins_an_election_while_its_segments_hang_hands_over() {
    sweep(3, 3, |cell, step| {
        cell.config.compact_every = ms(500);
        cell.faults = vec![
            lasting(2000, Fault::HangDisk(Hang::SegmentWrites), FOLLOWER),
            fault(9000, Fault::IsolateFromServers, OTHER_FOLLOWER, 1000),
            fault(9500 + 30 * step, Fault::Kill, LEADER, 4000),
        ];
    });
}
