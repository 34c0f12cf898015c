//! Remembers how many clients a node's network can carry.
//!
//! A node learns that only by running short of packets, and its pacers forget it within seconds. Without a memory, a cell
//! would stay at the load that fills all of its links, with nothing left for a failover.

use ironfield_protocol::Time;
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

#[derive(Default)]
pub struct LinkMemory {
    /// The most clients that the node has served with no shortage. Its limit is never taken to be lower.
    served: u64,
    /// The fewest with which it has been short since it last remembered nothing.
    short_with: u64,
    until: Time,
}

impl LinkMemory {
    /// Takes the share of the edge threads that were short in one second. If the link has carried as many players with
    /// ease, then something else has filled it, such as a flood.
    pub fn note(&mut self, now: Time, link: u64, players: u64, spectators: u64) {
        let clients = players + spectators;
        if link >= SHORT_FROM && clients >= BELIEVED_FROM_CLIENTS && players > self.served {
            self.short_with = if now < self.until { self.short_with.min(clients) } else { clients };
            self.until = (self.until.max(now) + REMEMBERED_FOR).min(now + REMEMBERED_FOR_MAX);
        }
    }

    /// Notes that no thread has been short for some seconds, in which the node had this many players.
    pub fn note_served(&mut self, players: u64) {
        self.served = self.served.max(players);
    }

    /// The thousandths of the link that these players take, or 0 if its limit is not known.
    pub fn share_of(&self, now: Time, players: u64) -> u64 {
        if now + IGNORED < self.until {
            1000 * players / self.served.max(self.short_with)
        } else {
            0
        }
    }
}
