//! Notices that this host keeps being kept from running, as it is under a crowded hypervisor.
//!
//! Such a host is too seldom silent to be suspected, yet it makes every turn that it leads late. So it
//! avoids leading for a while. It stays a replica, since a majority does not need it.
//! `journal/starved-hosts.md` has the measurements.

use ironfield_protocol::Time;
use std::time::Duration;

/// A longer stall counts as this long. One stall says little about the next, however long it was.
const STALL_COUNTED_MAX: Duration = Duration::from_millis(100);

/// Stalls may take one part in this many of a host's time.
const TOLERATED_ONE_IN: u32 = 20;

/// A host is starved once its stalls have taken this much more than is tolerated.
const EXCESS_MAX: Duration = Duration::from_millis(300);

/// A host that leads nothing needs less time, and may seem well. This keeps it from taking its groups
/// straight back.
const STARVED_FOR: Duration = Duration::from_secs(30);

#[derive(Default)]
pub struct Starvation {
    excess: Duration,
    until: Option<Time>,
}

impl Starvation {
    /// Notes that `elapsed` has passed since the last call, and that the host stood still for `stalled` of it.
    pub fn note(&mut self, now: Time, elapsed: Duration, stalled: Duration) {
        let tolerated = (elapsed - stalled) / TOLERATED_ONE_IN;
        self.excess = (self.excess + stalled.min(STALL_COUNTED_MAX)).saturating_sub(tolerated);
        self.until = self.until.filter(|&until| now < until);
        if self.excess > EXCESS_MAX {
            self.excess = EXCESS_MAX;
            if self.until.replace(now + STARVED_FOR).is_none() {
                tracing::warn!("this host is short of processor time, so it avoids leading");
            }
        }
    }

    pub fn is_starved(&self) -> bool {
        self.until.is_some()
    }
}
