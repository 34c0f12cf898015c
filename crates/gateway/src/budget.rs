//! How long each kind of work that can wait may hold a thread before live turns are looked at again.
//!
//! The budgets add up to 10 ms, or 13 with UDP, which is thus the most that any crowd can add to a turn
//! on a thread that is keeping up. A thread with work left over does not sleep. One that is behind with
//! live turns makes few passes, so there the budgets of those who reconnect are stretched.

use ironfield_edge::Lane;
use ironfield_net::clock;
use ironfield_protocol::Time;
use std::time::Duration;

/// Budgets stretch by as many times as live turns took this long.
const STRETCH_PER: Duration = Duration::from_millis(10);
/// So resuming, accepting and greeting add at most 30 ms, to a pass that took 50 ms without them.
const STRETCH_MAX: u32 = 5;

#[derive(Clone, Copy)]
pub enum Work {
    Writing(Lane),
    Accepting,
    /// TLS and WebSocket handshakes, and `Hello`.
    Greeting,
    /// Datagram handshakes, and after them every packet but each client's first.
    Datagrams,
}

impl Work {
    fn allowance(self, live: Duration) -> Option<Duration> {
        let stretch = live.div_duration_f64(STRETCH_PER).clamp(1.0, STRETCH_MAX.into());
        let ms = match self {
            Work::Writing(Lane::Live) => return None,
            Work::Writing(Lane::Resuming) => 2.0 * stretch,
            Work::Accepting => 1.0 * stretch,
            Work::Greeting => 3.0 * stretch,
            Work::Datagrams => 1.5,
            Work::Writing(Lane::Watching) => 2.5,
            Work::Writing(Lane::Joining) => 1.5,
        };
        Some(Duration::from_secs_f64(ms / 1e3))
    }
}

pub struct Budget {
    until: Time,
}

impl Budget {
    /// `live` is how long this pass has spent on live turns and inputs.
    pub fn start(work: Work, enforced: bool, live: Duration) -> Budget {
        let allowance = work.allowance(live).filter(|_| enforced);
        Budget { until: allowance.map_or(Time::NEVER, |time| clock::now() + time) }
    }

    pub fn is_spent(&self) -> bool {
        self.until != Time::NEVER && clock::now() >= self.until
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_reconnecting_gets_more_time_on_a_thread_that_is_behind_and_only_so_much() {
        let ms = Duration::from_millis;
        let greeting = [0, 10, 20, 50, 5000].map(|live| Work::Greeting.allowance(ms(live)));
        assert_eq!(greeting, [3, 3, 6, 15, 15].map(|it| Some(ms(it))));
        let joining = Work::Writing(Lane::Joining);
        assert_eq!(joining.allowance(ms(5000)), joining.allowance(ms(0)));
    }
}
