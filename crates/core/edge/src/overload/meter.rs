//! The meter limits how much of an edge one connection can use by sending to it.
//!
//! It is a leaky bucket that is filled with time. A connection is charged for the raw bytes that it
//! sends, below TLS and WebSocket, so padding and empty frames cost as much as data. It is also
//! charged for each message, and for the processor time that its reads took, which covers any other
//! expensive work.
//!
//! A connection that is over its limit is left unread for a while, and is never closed for it.
//! Honest players send their biggest bursts just after a failover, when closing one by mistake
//! would do the most harm.

use ironfield_protocol::Time;
use std::time::Duration;

/// How far ahead of its rate a connection may get.
const BURST: Duration = Duration::from_secs(1);

/// A player that is no further ahead than this has sent a few dozen messages at once at most.
const NEARLY_PAID: Duration = Duration::from_millis(5);

/// Processor time is charged this many times over, so a connection gets at most 2% of a thread.
const TIME_MULTIPLIER: u32 = 50;

/// The most time that one read is charged for. A read that seems longer was probably interrupted by
/// another thread, which is not the client's fault.
const READ_TIME_MAX: Duration = Duration::from_millis(2);

/// What a player is charged for each `Hello`, `Standby` or `Return` that is accepted.
const GREETING_COST: Duration = Duration::from_millis(20);

/// What a connection is charged, which depends on who it has shown itself to be.
#[derive(Clone, Copy)]
pub struct Rates {
    per_byte: Duration,
    per_message: Duration,
}

impl Rates {
    /// A player may send 500 KB a second, which is twice the most that a match lets into its turns.
    /// It may send 5,000 messages a second, because it reports many hashes while it catches up.
    pub const PLAYER: Rates =
        Rates { per_byte: Duration::from_micros(2), per_message: Duration::from_micros(200) };

    /// Anybody else may send 16 KB and 20 messages a second. That is enough for the handshakes,
    /// after which a spectator sends only `Ping`.
    pub const OTHER: Rates =
        Rates { per_byte: Duration::from_micros(60), per_message: Duration::from_millis(50) };
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Meter {
    /// The time by which the charges so far will have drained from the bucket.
    paid_until: Time,
}

impl Meter {
    pub fn charge_bytes(&mut self, now: Time, rates: Rates, raw_bytes: usize) {
        self.charge(now, rates.per_byte * raw_bytes as u32);
    }

    pub fn charge_message(&mut self, now: Time, rates: Rates) {
        self.charge(now, rates.per_message);
    }

    pub fn charge_time(&mut self, now: Time, read_time: Duration) {
        self.charge(now, read_time.min(READ_TIME_MAX) * TIME_MULTIPLIER);
    }

    pub fn charge_greeting(&mut self, now: Time) {
        self.charge(now, GREETING_COST);
    }

    pub fn is_paid(&self, now: Time) -> bool {
        self.paid_until <= now
    }

    pub fn is_nearly_paid(&self, now: Time) -> bool {
        self.is_paid(now + NEARLY_PAID)
    }

    /// Takes back the charge for bytes that the edge had asked a player for.
    pub fn refund_bytes(&mut self, bytes: usize) {
        self.paid_until = self.paid_until - Rates::PLAYER.per_byte * bytes as u32;
    }

    pub fn is_over_limit(&self, now: Time) -> bool {
        self.paid_until > now + BURST
    }

    fn charge(&mut self, now: Time, cost: Duration) {
        self.paid_until = self.paid_until.max(now) + cost;
    }
}
