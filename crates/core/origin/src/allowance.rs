//! A limit on bytes a second.

use ironfield_protocol::Time;
use std::time::Duration;

/// How far ahead of its rate the spending may run.
const BURST: Duration = Duration::from_millis(500);

pub struct Allowance {
    bytes_per_s: u32,
    spent_until: Time,
}

impl Allowance {
    pub fn new(bytes_per_s: u32) -> Allowance {
        Allowance { bytes_per_s, spent_until: Time::ZERO }
    }

    pub fn spend(&mut self, now: Time, bytes: usize) {
        self.spent_until =
            self.spent_until.max(now) + Duration::from_secs(bytes as u64) / self.bytes_per_s;
    }

    pub fn is_spent(&self, now: Time) -> bool {
        self.spent_until > now + BURST
    }
}
