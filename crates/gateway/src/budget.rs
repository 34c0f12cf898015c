//! How long each kind of work that can wait may hold a thread before live turns are looked at again.
//!
//! The budgets add up to 10 ms, or 13 with UDP, which is thus the most that any crowd can add to a turn. A thread
//! with work left over does not sleep, so they limit nobody's throughput.

use ironfield_edge::Lane;
use ironfield_net::clock;
use ironfield_protocol::Time;
use std::time::Duration;

#[derive(Clone, Copy)]
pub enum Work {
    Writing(Lane),
    Accepting,
    /// TLS and WebSocket handshakes, and `Hello`.
    Greeting,
    /// Datagram handshakes, and after them every packet but each client's first.
    Datagrams,
}

pub struct Budget {
    until: Time,
}

impl Budget {
    pub fn start(work: Work, enforced: bool) -> Budget {
        let micros = match work {
            _ if !enforced => return Budget { until: Time::NEVER },
            Work::Writing(Lane::Live) => return Budget { until: Time::NEVER },
            Work::Writing(Lane::Resuming) => 2000,
            Work::Accepting => 1000,
            Work::Greeting => 3000,
            Work::Datagrams => 1500,
            Work::Writing(Lane::Watching) => 2500,
            Work::Writing(Lane::Joining) => 1500,
        };
        Budget { until: clock::now() + Duration::from_micros(micros) }
    }

    pub fn is_spent(&self) -> bool {
        self.until != Time::NEVER && clock::now() >= self.until
    }
}
