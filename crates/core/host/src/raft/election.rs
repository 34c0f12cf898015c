//! When a follower stands for election.
//!
//! Raft's own timers are random, and their tail is over the 2 s that a failover may take. Ours are
//! fixed and staggered by each replica's place in the line of succession, so the first try wins.
//!
//! The constants are for healthy hosts on a local network. Wherever a replica waits for others to
//! answer, it also allows a multiple of their measured *response time*: a round trip and a sync. So
//! no disk or link is too slow for an election to finish, whatever values the constants have.

use fastrand::Rng;
use ironfield_protocol::Time;
use std::ops::Range;
use std::time::Duration;

/// A leader that has had nothing to append for this long sends a heartbeat. It is just over a
/// period at the usual rate, so a busy group needs none.
pub const HEARTBEAT_EVERY: Duration = Duration::from_millis(120);

/// The first in line stands after three missed messages.
const TIMEOUT: Duration = Duration::from_millis(370);
const STAGGER: Duration = Duration::from_millis(100);

/// A replica that has heard from its leader this recently helps nobody to unseat it.
const LEADER_STICKINESS: Duration = Duration::from_millis(250);

/// A leader that no majority has answered for this long, and a few response times, steps down.
pub const QUORUM_TIMEOUT: Duration = Duration::from_millis(600);
pub const QUORUM_RESPONSES: u32 = 3;

/// An election is given this many response times, in percent. It takes a sync at the candidate and
/// one at a voter, each perhaps behind another. The spread breaks ties between slow candidates.
const ELECTION_RESPONSES_PERCENT: Range<u32> = 400..650;

const BACKOFF_MAX: Duration = Duration::from_secs(3);

pub struct ElectionTimer {
    sticky_until: Time,
    /// When the first in line should stand.
    due: Time,
    /// Real elections in a row that brought no leader.
    failures: u32,
    /// While a real election is under way, the response times that it is given, in percent.
    responses_percent: Option<u32>,
}

impl ElectionTimer {
    pub fn new(now: Time) -> ElectionTimer {
        ElectionTimer {
            sticky_until: now,
            due: now + TIMEOUT,
            failures: 0,
            responses_percent: None,
        }
    }

    /// `place` is how many replicas should get their chance before this one.
    pub fn due(&self, place: u32, response_time: impl FnOnce() -> Duration) -> Time {
        let allowance = self.responses_percent.map(|percent| response_time() * percent / 100);
        self.due + STAGGER * place + allowance.unwrap_or_default()
    }

    pub fn is_voting(&self) -> bool {
        self.responses_percent.is_some()
    }

    /// Whether an election is still under way after the time that healthy hosts would need.
    pub fn is_in_overtime(&self, now: Time) -> bool {
        self.is_voting() && now > self.due + TIMEOUT
    }

    pub fn sticks_to_leader(&self, now: Time) -> bool {
        now < self.sticky_until
    }

    pub fn heard_leader(&mut self, now: Time) {
        *self = ElectionTimer { sticky_until: now + LEADER_STICKINESS, ..ElectionTimer::new(now) };
    }

    /// There is no leader to wait for.
    pub fn expire(&mut self, now: Time) {
        self.sticky_until = now;
        self.due = self.due.min(now);
    }

    /// A pre-vote disturbs nobody, so it can be repeated quickly.
    pub fn asked_around(&mut self, now: Time, rng: &mut Rng) {
        self.due = now + STAGGER + Duration::from_millis(rng.u64(..50));
        self.responses_percent = None;
    }

    /// A real election is under way, here or elsewhere.
    pub fn voting(&mut self, now: Time, rng: &mut Rng) {
        let wait = (TIMEOUT * (1 << self.failures.min(4))).min(BACKOFF_MAX);
        self.due = now + wait + Duration::from_millis(rng.u64(..100));
        self.responses_percent = Some(rng.u32(ELECTION_RESPONSES_PERCENT));
        self.failures += 1;
    }
}
