//! What a host knows about time besides `now`: the wall clock, and whether it has just stood still.

use ironfield_protocol::Time;
use std::time::Duration;

/// A gap this long between two ticks means that this process was not running, since the periodic
/// tasks wake it every 100 ms.
const STALL: Duration = Duration::from_millis(200);

/// After this process has stalled, how long its peers get to be heard before their silence counts
/// against them.
const AFTER_STALL: Duration = Duration::from_millis(150);

/// The last reading of the wall clock, which dates matches. It may jump either way.
#[derive(Default)]
pub struct WallClock {
    unix_s: u64,
    /// What it would have read at the start of the monotonic clock.
    unix_at_zero: Duration,
}

impl WallClock {
    /// A clock that reads `unix` at `now`.
    pub fn new(now: Time, unix: Duration) -> WallClock {
        WallClock { unix_s: unix.as_secs(), unix_at_zero: unix.saturating_sub(now - Time::ZERO) }
    }

    pub fn unix_s(&self) -> u64 {
        self.unix_s
    }

    pub fn unix_ms_at(&self, time: Time) -> u64 {
        (self.unix_at_zero + (time - Time::ZERO)).as_millis() as u64
    }
}

/// Finds the stalls of this process in the gaps between its ticks, which never go back in time.
pub struct OwnStalls {
    last_tick: Time,
    unsure_until: Time,
}

impl OwnStalls {
    pub fn new(now: Time) -> OwnStalls {
        OwnStalls { last_tick: now, unsure_until: now }
    }

    pub fn on_tick(&mut self, now: Time) {
        debug_assert!(now >= self.last_tick, "the monotonic clock has gone back");
        if now - std::mem::replace(&mut self.last_tick, now) > STALL {
            self.unsure_until = now + AFTER_STALL;
        }
    }

    pub fn last_tick(&self) -> Time {
        self.last_tick
    }

    /// Until this time, the silence of other hosts proves nothing, because this process has just
    /// stalled and may not have read their messages yet.
    pub fn unsure_until(&self) -> Time {
        self.unsure_until
    }
}
