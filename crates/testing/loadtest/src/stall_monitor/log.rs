//! The channel through which a stall monitor's threads pass on what they see.

use super::entry::Entry;
use crossbeam_channel::Sender;
use std::time::{Instant, SystemTime};

/// Takes entries from any thread, and gives them their times.
#[derive(Clone)]
pub struct Log {
    pub began: Instant,
    pub entries: Sender<Entry>,
}

impl Log {
    pub fn ms(&self, moment: Instant) -> i64 {
        (moment - self.began).as_millis() as i64
    }

    pub fn add(&self, entry: Entry) {
        // Sending fails only while the process is ending.
        let _ = self.entries.send(entry);
    }
}

pub fn unix_us() -> i64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as i64
}
