//! Finds the moments at which a core or the disk stood still.

use super::entry::{Entry, STALL};
use super::log::Log;
use rustix::thread::{CpuSet, sched_setaffinity};
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::thread::sleep;
use std::time::{Duration, Instant};

/// A stall is measured from the tick that it delayed, so it is understated by up to this much.
const TICK: Duration = Duration::from_millis(10);
const SYNC_EVERY: Duration = Duration::from_millis(200);
const SLOW_SYNC: Duration = Duration::from_millis(100);

/// Watches one core, because a hypervisor can take one and leave the others running.
pub fn watch_core(core: usize, log: &Log) {
    let mut only = CpuSet::new();
    only.set(core);
    if let Err(error) = sched_setaffinity(None, &only) {
        eprintln!("warning: cannot stay on core {core}: {error}");
    }
    let mut woke = Instant::now();
    loop {
        let due = woke + TICK;
        sleep(TICK);
        woke = Instant::now();
        if woke > due + STALL {
            log.add(Entry::Stall { from: log.ms(due), until: log.ms(woke) });
        }
    }
}

pub fn watch_disk(probe: &File, log: &Log) {
    loop {
        let began = Instant::now();
        if let Err(error) = probe.write_all_at(&[1; 4096], 0).and_then(|()| probe.sync_data()) {
            return eprintln!("warning: the disk is no longer watched: {error}");
        }
        if began.elapsed() > SLOW_SYNC {
            log.add(Entry::Sync { from: log.ms(began), until: log.ms(Instant::now()) });
        }
        sleep(SYNC_EVERY);
    }
}
