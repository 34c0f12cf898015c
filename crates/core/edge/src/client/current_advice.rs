//! What this edge has to tell the clients that ask for advice. `advice` keeps it up to date.

use ironfield_protocol::client::ServerMessage;
use ironfield_protocol::{NodeId, Time, frame};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Default)]
pub struct Advice {
    pub(super) is_congested: bool,
    pub(super) down: BTreeSet<NodeId>,
    /// How often those have changed. A new connection has heard of no change.
    pub(super) changes: u32,
    pub(super) congested_until: Time,
    pub(super) suspected_at: BTreeMap<NodeId, Time>,
}

impl Advice {
    pub fn note_suspect(&mut self, now: Time, node: NodeId) {
        self.suspected_at.insert(node, now);
    }

    pub fn is_short_of_time(&self, now: Time) -> bool {
        now < self.congested_until
    }

    pub fn changes(&self) -> u32 {
        self.changes
    }

    /// Appends the advice to `out`, unless the client has `heard` of its last change.
    pub fn put_if_new(&self, heard: &mut u32, out: &mut Vec<u8>) {
        if std::mem::replace(heard, self.changes) != self.changes {
            let down = self.down.iter().copied().collect();
            frame::put(out, &ServerMessage::Advice { is_congested: self.is_congested, down });
        }
    }
}
