//! Scenarios in which a disk hangs: its calls neither fail nor return, as is usual for a network disk.

use crate::clock::ms;
use crate::disk::Hang;
use crate::fault::{Fault, Planned};
use crate::scenario::{FIRST_FAULT, FaultMode, GAP_BETWEEN_FAULTS, Scenario, pick};
use fastrand::Rng;
use std::time::Duration;

impl Scenario {
    /// Returns the seed's cluster and matches, with disks that hang as the only faults. In half of
    /// the seeds, the last to hang does so for good.
    pub fn with_hangs(seed: u64) -> Scenario {
        let mut cell = Scenario { faults: Vec::new(), ..Scenario::from_seed(seed) };
        let rng = &mut Rng::with_seed(!seed).fork();
        let one_at_a_time = cell.fault_mode == FaultMode::OneAtATime;
        let mut at = if one_at_a_time { FIRST_FAULT } else { Duration::ZERO };
        let longest_ms = pick(rng, &[1000, 5000, 15_000]);
        loop {
            at += ms(rng.u64(..5000));
            if at >= cell.heal_at {
                break;
            }
            let (lasts, target) = (ms(rng.u64(..longest_ms)), cell.draw_host(rng));
            let fault = Fault::HangDisk(pick(rng, &[Hang::Everything, Hang::SegmentWrites]));
            cell.faults.push(Planned { at, lasts, target, fault });
            if one_at_a_time {
                at += lasts + GAP_BETWEEN_FAULTS;
            }
        }
        if let Some(last) = cell.faults.last_mut().filter(|_| rng.bool()) {
            last.lasts = Planned::FOR_EVER;
        }
        cell
    }
}
