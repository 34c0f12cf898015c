//! The settings of a host's threads.

use std::time::Duration;

/// The driver's settings that an operator may tune.
#[derive(Clone, Debug)]
pub struct Tuning {
    /// The least time from the start of one sync of the log to the start of the next.
    pub sync_batch: Duration,
    /// With less free disk space than this, the host takes no new matches, and keeps the rest for
    /// those that it has.
    pub disk_reserve_bytes: u64,
    /// Whether background jobs run at a lower priority and rate than live turns. Turn it off only
    /// to measure the difference.
    pub budgets: bool,
    /// How many threads share the work on rooms, counting the replica thread.
    pub room_threads: usize,
}

impl Default for Tuning {
    fn default() -> Tuning {
        Tuning {
            sync_batch: Duration::from_millis(2),
            disk_reserve_bytes: 256 << 20,
            budgets: true,
            room_threads: 1,
        }
    }
}
