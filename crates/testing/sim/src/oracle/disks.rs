//! Every batch that any host has written to its log, kept whatever becomes of that disk.
//!
//! A turn is saved as the very bytes that clients get, so searching for them shows when the turn
//! was closed and which disks had it, with no knowledge of the log's format.

use bytes::Bytes;
use ironfield_protocol::Time;
use memchr::memmem::Finder;
use std::time::Duration;

struct Write {
    at: Time,
    /// How much time had been skipped by then.
    skipped: Duration,
    machine: usize,
    batch: Bytes,
    synced: bool,
}

#[derive(Default)]
pub struct Disks {
    writes: Vec<Write>,
    /// How far the servers' clocks have leapt.
    pub skipped: Duration,
}

impl Disks {
    pub fn written(&mut self, at: Time, machine: usize, batch: Bytes) {
        self.writes.push(Write { at, skipped: self.skipped, machine, batch, synced: false });
    }

    pub fn synced(&mut self, batch: &Bytes) {
        let write = self.writes.iter_mut().rfind(|write| write.batch.as_ptr() == batch.as_ptr());
        write.expect("only what was written is synced").synced = true;
    }

    /// When this turn was first written, if it has been synced on two machines by now. The second
    /// time is the same moment with skipped time counted in, as the pace of turns counts it.
    pub fn saved_since(&self, turn: &[u8], not_before: Time) -> Option<(Time, Time)> {
        let finder = Finder::new(turn);
        let recent = &self.writes[self.writes.partition_point(|write| write.at < not_before)..];
        let mut holding =
            recent.iter().filter(|write| finder.find(&write.batch).is_some()).peekable();
        let first_written = holding.peek().map(|first| (first.at, first.at + first.skipped))?;
        let mut machines = holding.filter(|write| write.synced).map(|write| write.machine);
        let one = machines.next()?;
        machines.any(|other| other != one).then_some(first_written)
    }
}
