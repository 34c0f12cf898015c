//! How long each kind of work may hold a thread before it looks at its trunks and sockets again.
//!
//! The budgets of work that can wait add up to 5.5 ms, or 10 once a crowd has been kept waiting, and 3
//! more with UDP. That is the most that it can add to a turn on a thread that is keeping up. A thread with
//! work left over does not sleep, so those who reconnect get all the time that live turns leave.
//!
//! Live turns have a budget too. On a thread that is behind, a player then gets its newest turns in one
//! packet when its place in the lane comes up, and those who reconnect keep a share of the time: a
//! fifth at first, and half once they have been kept waiting.

use ironfield_edge::Lane;
use ironfield_net::clock;
use ironfield_protocol::Time;
use std::time::Duration;

/// With the half second that it takes to notice a dead edge, this leaves over half of P8's 2 s.
const PATIENCE: Duration = Duration::from_millis(300);

/// A thread that has any time to spare clears the backlog of a stall sooner than this.
const BEHIND_FOR_MAX: Duration = Duration::from_millis(200);
const SHORT_OF_TIME_FOR: Duration = Duration::from_millis(400);
/// Or until a crowd of callers is in. One that outlasts any failover may be a flood, and earns nothing.
const CROWD_LASTS_MAX: Duration = Duration::from_secs(3);

#[derive(Clone, Copy)]
pub enum Work {
    Writing(Lane),
    Accepting,
    /// TLS and WebSocket handshakes, and `Hello`.
    Greeting,
    /// Datagram handshakes, and after them every packet but each client's first.
    Datagrams,
}

pub struct Budgets {
    enforced: bool,
    /// Since when every pass has left some who reconnect waiting.
    crowded_since: Time,
    /// Since when every pass has left live turns waiting.
    behind_since: Time,
    short_until: Time,
    /// How far callers can put `short_until` off.
    crowd_until: Time,
}

pub struct Budget {
    until: Time,
}

impl Budgets {
    pub fn new(enforced: bool) -> Budgets {
        Budgets {
            enforced,
            crowded_since: Time::NEVER,
            behind_since: Time::NEVER,
            short_until: Time::ZERO,
            crowd_until: Time::ZERO,
        }
    }

    pub fn note_live(&mut self, now: Time, left_waiting: bool) {
        self.behind_since = if left_waiting { self.behind_since.min(now) } else { Time::NEVER };
        if now - self.behind_since >= BEHIND_FOR_MAX {
            (self.short_until, self.crowd_until) = (now + SHORT_OF_TIME_FOR, now + CROWD_LASTS_MAX);
        } else if self.is_short_of_time(now) && self.crowded_since != Time::NEVER {
            self.short_until = self.crowd_until.min(now + SHORT_OF_TIME_FOR);
        }
    }

    /// Whether the thread has more live turns than it can send one at a time.
    pub fn is_short_of_time(&self, now: Time) -> bool {
        self.enforced && now < self.short_until
    }

    pub fn note_newcomers(&mut self, now: Time, left_waiting: bool) {
        self.crowded_since = if left_waiting { self.crowded_since.min(now) } else { Time::NEVER };
    }

    pub fn start(&self, work: Work) -> Budget {
        let now = clock::now();
        Budget { until: if self.enforced { now + self.allowance(now, work) } else { Time::NEVER } }
    }

    fn allowance(&self, now: Time, work: Work) -> Duration {
        let haste = if now - self.crowded_since >= PATIENCE { 4 } else { 1 };
        Duration::from_micros(match work {
            Work::Writing(Lane::Live) => 6000,
            Work::Writing(Lane::Resuming) => 500 * haste,
            Work::Accepting => 250 * haste,
            Work::Greeting => 750 * haste,
            Work::Datagrams => 1500,
            Work::Writing(Lane::Watching) => 2500,
            Work::Writing(Lane::Joining) if self.behind_since != Time::NEVER => 250,
            Work::Writing(Lane::Joining) => 1500,
        })
    }
}

impl Budget {
    pub fn is_spent(&self) -> bool {
        self.until != Time::NEVER && clock::now() >= self.until
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(ms: u64) -> Time {
        Time::ZERO + Duration::from_millis(ms)
    }

    #[test]
    fn only_those_who_reconnect_get_more_time_and_only_after_an_unbroken_wait() {
        let mut budgets = Budgets::new(true);
        let mut after_pass = |ms, left_waiting| {
            budgets.note_newcomers(at(ms), left_waiting);
            [Work::Greeting, Work::Writing(Lane::Joining)]
                .map(|work| budgets.allowance(at(ms), work).as_micros())
        };
        for (ms, left_waiting) in [(0, true), (200, false), (250, true), (500, true)] {
            assert_eq!(after_pass(ms, left_waiting), [750, 1500]);
        }
        assert_eq!(after_pass(550, true), [3000, 1500]);
        assert_eq!(after_pass(560, false), [750, 1500]);
    }

    #[test]
    fn only_a_lasting_backlog_of_turns_makes_a_thread_short_of_time() {
        let mut budgets = Budgets::new(true);
        let mut after_pass = |ms, behind| {
            budgets.note_live(at(ms), behind);
            budgets.is_short_of_time(at(ms))
        };
        let passes = [(0, true), (150, false), (160, true), (350, true)];
        assert_eq!(passes.map(|(ms, behind)| after_pass(ms, behind)), [false; 4]);
        let passes = [(360, true), (750, false), (760, false)];
        assert_eq!(passes.map(|(ms, behind)| after_pass(ms, behind)), [true, true, false]);
    }

    #[test]
    fn callers_keep_a_thread_short_of_time_for_as_long_as_a_failover_and_no_longer() {
        let mut budgets = Budgets::new(true);
        let short = (0..10_000).step_by(100).filter(|&ms| {
            budgets.note_newcomers(at(ms), ms % 1000 != 0);
            budgets.note_live(at(ms), ms <= 200);
            budgets.is_short_of_time(at(ms))
        });
        assert!(short.eq((200..3200).step_by(100)));
    }
}
