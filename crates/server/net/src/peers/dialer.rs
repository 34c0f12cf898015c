//! Decides when to dial one host again. The first retry comes soon, since a failover may be waiting
//! for the connection. Retries slow down to four a second, which costs little even if the host is
//! dead.

use super::ConnectionId;
use crate::Lookup;
use ironfield_protocol::{Identity, Time};
use mio::net::TcpStream;
use std::io;
use std::time::Duration;

const PAUSE_MIN: Duration = Duration::from_millis(20);
const PAUSE_MAX: Duration = Duration::from_millis(250);
const LOOKUP_POLL: Duration = Duration::from_millis(5);

#[derive(Default)]
pub(super) struct Dialer {
    address: String,
    /// Who must answer there.
    pub meant: Identity,
    /// The connection that is being made, or that is up.
    pub connection: Option<ConnectionId>,
    lookup: Option<Lookup>,
    due: Time,
    /// How many attempts have failed since the connection was last up.
    failures: u32,
    /// The last error that was logged, so that a repeated error is logged once.
    last_error: String,
}

impl Dialer {
    /// Takes the latest news of the host, and dials at once if it is not connected. The news may
    /// be that one end has just taken over its id, so that the other will now accept it.
    pub fn aim(&mut self, address: String, meant: Identity) {
        (self.address, self.meant, self.due) = (address, meant, Time::ZERO);
    }

    pub fn deadline(&self) -> Time {
        if self.connection.is_some() { Time::NEVER } else { self.due }
    }

    /// Starts a connection if one is due and the address is known.
    pub fn poll(&mut self, now: Time) -> Option<io::Result<TcpStream>> {
        if now < self.deadline() {
            return None;
        }
        // The name is resolved afresh each time, because a replaced host keeps its name but not its
        // address.
        let Some(found) = self.lookup.get_or_insert_with(|| Lookup::start(&self.address)).poll()
        else {
            self.due = now + LOOKUP_POLL;
            return None;
        };
        self.lookup = None;
        Some(found.and_then(|all| TcpStream::connect(all[self.failures as usize % all.len()])))
    }

    pub fn succeeded(&mut self) {
        self.failures = 0;
        self.last_error.clear();
    }

    pub fn failed(&mut self, now: Time, error: &io::Error) {
        let last_error = error.to_string();
        if last_error != self.last_error {
            tracing::warn!(address = self.address, %error, "cannot connect to this host; still trying");
            self.last_error = last_error;
        }
        self.connection = None;
        self.due = now + (PAUSE_MIN * (1 << self.failures.min(8))).min(PAUSE_MAX);
        self.failures = self.failures.wrapping_add(1);
    }
}
