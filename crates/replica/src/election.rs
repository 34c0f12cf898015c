//! When a follower stands for election.
//!
//! Raft's own timers are random, and their tail is over the 2 s that a failover may take. Ours are
//! fixed and staggered by each replica's place in the line of succession, so the first try wins.

use fastrand::Rng;
use ironfield_protocol::Time;
use std::time::Duration;

/// A leader that has had nothing to append for this long sends a heartbeat. It is just over a
/// period at the usual rate, so a busy group needs none.
pub const HEARTBEAT_EVERY: Duration = Duration::from_millis(120);

/// The first in line stands after three missed messages.
const TIMEOUT: Duration = Duration::from_millis(370);
const STAGGER: Duration = Duration::from_millis(100);

/// A replica that has heard from its leader this recently helps nobody to unseat it.
const LOYALTY: Duration = Duration::from_millis(250);

/// A leader that no majority has answered for this long steps down.
pub const QUORUM_TIMEOUT: Duration = Duration::from_millis(600);

const BACKOFF_MAX: Duration = Duration::from_secs(3);

pub struct ElectionTimer {
    loyal_until: Time,
    /// When the first in line should stand.
    due: Time,
    /// Real elections in a row that brought no leader.
    failures: u32,
}

impl ElectionTimer {
    pub fn new(now: Time) -> ElectionTimer {
        ElectionTimer { loyal_until: now, due: now + TIMEOUT, failures: 0 }
    }

    /// `place` is how many replicas should get their chance before this one.
    pub fn due(&self, place: u32) -> Time {
        self.due + STAGGER * place
    }

    pub fn is_loyal(&self, now: Time) -> bool {
        now < self.loyal_until
    }

    pub fn heard_leader(&mut self, now: Time) {
        *self = ElectionTimer { loyal_until: now + LOYALTY, ..ElectionTimer::new(now) };
    }

    /// There is no leader to wait for.
    pub fn expire(&mut self, now: Time) {
        self.loyal_until = now;
        self.due = self.due.min(now);
    }

    /// A pre-vote disturbs nobody, so it can be repeated quickly.
    pub fn asked_around(&mut self, now: Time, rng: &mut Rng) {
        self.due = now + STAGGER + Duration::from_millis(rng.u64(..50));
    }

    /// A real election is under way, here or elsewhere. On slow links or disks it needs longer.
    pub fn voting(&mut self, now: Time, rng: &mut Rng) {
        let wait = (TIMEOUT * (1 << self.failures.min(4))).min(BACKOFF_MAX);
        self.due = now + wait + Duration::from_millis(rng.u64(..100));
        self.failures += 1;
    }
}
