//! When to call one host again. Soon, since a failover may be waiting on the link, and never
//! slower than four times a second, which a dead address can well afford.

use super::LinkId;
use crate::Lookup;
use ironfield_protocol::Time;
use mio::net::TcpStream;
use std::io;
use std::time::Duration;

const PAUSE_MIN: Duration = Duration::from_millis(20);
const PAUSE_MAX: Duration = Duration::from_millis(250);
const LOOKUP_POLL: Duration = Duration::from_millis(5);

pub(super) struct Dialer {
    pub address: String,
    /// The attempt under way, or the link that it became.
    pub link: Option<LinkId>,
    lookup: Option<Lookup>,
    due: Time,
    /// Since the link was last up.
    failures: u32,
    complaint: String,
}

impl Dialer {
    pub fn new(address: String) -> Dialer {
        let complaint = String::new();
        Dialer { address, link: None, lookup: None, due: Time::ZERO, failures: 0, complaint }
    }

    pub fn deadline(&self) -> Time {
        if self.link.is_some() { Time::NEVER } else { self.due }
    }

    /// Starts a connection if one is due and the address is known.
    pub fn poll(&mut self, now: Time) -> Option<io::Result<TcpStream>> {
        if now < self.deadline() {
            return None;
        }
        // The name is looked up afresh each time: a replaced host keeps it, but not its address.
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
        self.complaint.clear();
    }

    pub fn failed(&mut self, now: Time, error: &io::Error) {
        let complaint = error.to_string();
        if complaint != self.complaint {
            tracing::warn!(address = self.address, %error, "no trunk to this host; dialing on");
            self.complaint = complaint;
        }
        self.link = None;
        self.due = now + (PAUSE_MIN * (1 << self.failures.min(8))).min(PAUSE_MAX);
        self.failures = self.failures.wrapping_add(1);
    }
}
