//! Remembers how many clients a node's network can carry.
//!
//! A node learns that only by running short of packets, and its pacers forget it within seconds. Without a memory, a cell
//! would stay at the load that fills all of its links, with nothing left for a failover.

use ironfield_protocol::Time;
use std::collections::VecDeque;
use std::time::Duration;

/// A node is short of packets if this many thousandths of its edge threads are.
const SHORT_FROM: u64 = 500;

/// The losses of fewer clients may be their own.
const BELIEVED_FROM_CLIENTS: u64 = 1000;

/// Each second of shortage is remembered for this long, so a false one is soon forgotten.
const REMEMBERED_FOR: Duration = Duration::from_secs(30);
const REMEMBERED_FOR_MAX: Duration = Duration::from_secs(3600);

/// The first ten seconds draw no limit, since the burst of a failover can be as long.
const IGNORED: Duration = REMEMBERED_FOR.saturating_mul(10);

/// A node that has filled its own link sends nearly as much as ever. One whose link is flooded goes on losing packets
/// however few it sends, so its pacers cut back to a third. This share of its best rate tells the two apart.
const OWN_FROM_PERCENT: u64 = 60;

/// A rate counts as kept up once it has lasted for this many seconds.
const KEPT_UP_FOR_S: usize = 5;

#[derive(Default)]
pub struct LinkMemory {
    /// The most clients that the node has served with no shortage. Its limit is never taken to be lower.
    served: u64,
    /// The packets a second that it has sent in each of the last seconds, and the most that it has kept up with no shortage.
    sending: VecDeque<u64>,
    best_rate: u64,
    /// The fewest and the most clients with which it has been short since it last remembered nothing.
    short_with: (u64, u64),
    until: Time,
}

impl LinkMemory {
    /// Takes the share of the edge threads that were short in one second, and the packets that they sent.
    pub fn note(&mut self, now: Time, link: u64, clients: u64, packets: u64) {
        if self.sending.len() == KEPT_UP_FOR_S {
            self.sending.pop_front();
        }
        self.sending.push_back(packets);
        let is_own = 100 * packets >= OWN_FROM_PERCENT * self.best_rate;
        if link >= SHORT_FROM && clients >= BELIEVED_FROM_CLIENTS && is_own {
            let (fewest, most) =
                if now < self.until { self.short_with } else { (clients, clients) };
            self.short_with = (fewest.min(clients), most.max(clients));
            self.until = (self.until.max(now) + REMEMBERED_FOR).min(now + REMEMBERED_FOR_MAX);
        }
    }

    /// Notes that no thread has been short for some seconds, in which the node had this many players.
    /// If it has never had more, then they were not what filled its link.
    pub fn note_served(&mut self, players: u64) {
        self.served = self.served.max(players);
        self.best_rate = self.best_rate.max(self.sending.iter().copied().min().unwrap_or(0));
        if players >= self.served.max(self.short_with.1) {
            self.until = Time::ZERO;
        }
    }

    /// The thousandths of the link that these players take, or 0 if its limit is not known.
    pub fn share_of(&self, now: Time, players: u64) -> u64 {
        if now + IGNORED < self.until {
            1000 * players / self.served.max(self.short_with.0)
        } else {
            0
        }
    }
}
