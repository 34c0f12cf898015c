//! The units and the epoch of the simulation's time.

use std::time::Duration;

pub const UNIX_S: u64 = 1_800_000_000;

pub const fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}
