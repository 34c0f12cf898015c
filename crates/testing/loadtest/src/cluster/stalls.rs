//! Measures when this machine stood still, apart from any server. A test on real processes can
//! hold them to a time limit only outside those moments.
//!
//! Unlike a stall monitor, it runs at the ordinary priority, so it also sees the stalls that other work
//! on a shared machine causes.

use super::cores::Cores;
use crate::clock;
use ironfield_protocol::Time;
use rustix::thread::{CpuSet, sched_setaffinity};
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{JoinHandle, sleep, spawn};
use std::time::Duration;

/// A core or a sync that is later than this has stalled. P10 (keeps the rate) leaves 90 ms for
/// everything outside the servers.
const STALL: Duration = Duration::from_millis(80);
const TICK: Duration = Duration::from_millis(10);

/// Threads that watch every core and one disk.
pub struct StallWatch {
    is_over: Arc<AtomicBool>,
    probes: Vec<JoinHandle<Vec<Range<Time>>>>,
}

impl StallWatch {
    /// Begins to watch the cores, and the disk that `folder` is on.
    pub fn begin(folder: &Path) -> io::Result<StallWatch> {
        let mut watch = StallWatch { is_over: Arc::default(), probes: Vec::new() };
        for core in Cores::allowed()?.0 {
            let mut only = CpuSet::new();
            only.set(core);
            watch.probe(move || sched_setaffinity(None, &only).unwrap_or_default());
        }
        let file = tempfile::tempfile_in(folder)?;
        watch.probe(move || drop(file.write_all_at(&[1], 0).and_then(|()| file.sync_data())));
        Ok(watch)
    }

    /// Repeats `step` on a thread of its own, and notes whenever that takes too long.
    fn probe(&mut self, step: impl Fn() + Send + 'static) {
        let is_over = self.is_over.clone();
        self.probes.push(spawn(move || {
            let (mut stalls, mut began) = (Vec::new(), clock::now());
            while !is_over.load(Ordering::Relaxed) {
                step();
                sleep(TICK);
                let ended = clock::now();
                if ended - began > TICK + STALL {
                    stalls.push(began..ended);
                }
                began = ended;
            }
            stalls
        }));
    }

    /// Returns the stalls on the monotonic clock, in order, with those that overlap joined.
    pub fn end(mut self) -> Vec<Range<Time>> {
        self.is_over.store(true, Ordering::Relaxed);
        let seen = self.probes.drain(..).flat_map(|it| it.join().expect("a probe cannot panic"));
        let mut seen: Vec<_> = seen.collect();
        seen.sort_by_key(|stall| stall.start);
        seen.dedup_by(|next, last| {
            let overlaps = next.start <= last.end;
            if overlaps {
                last.end = last.end.max(next.end);
            }
            overlaps
        });
        seen
    }
}

impl Drop for StallWatch {
    fn drop(&mut self) {
        self.is_over.store(true, Ordering::Relaxed);
    }
}
