//! Which format the cell uses, and how it moves to a newer one.
//!
//! It moves in two steps, so that no host can be left unable to read what another has written:
//!
//! 1. A host that hears every node speak a newer format *adopts* it: it notes on its disk that no
//!    older build may start there again. Until then it can be rolled back.
//! 2. A host that hears that every host has adopted a format *uses* it. The others follow as soon
//!    as they get a message in it.
//!
//! So a host always uses a format at least as new as anything that it holds.

#[cfg(test)]
mod tests;

use crate::cell::register::Register;
use crate::cell::status::Support;
use crate::cell::{Cell, SILENT_AFTER};
use crate::ids::{BatchNumber, EdgeId};
use crate::outbox::Outbox;
use crate::raft::members::REPLICAS;
use crate::storage::restored::Restored;
use crate::storage::wal::Wal;
use ironfield_protocol::format::Format;
use ironfield_protocol::{NodeId, Time};
use std::collections::BTreeMap;
use std::time::Duration;

/// How long every node must have spoken a format before it is adopted. It is time for gateways to
/// connect, and for a build that fails at once to do so while it can still be rolled back.
const ADOPT_AFTER: Duration = Duration::from_secs(3);

pub struct Formats {
    /// The newest format that this host speaks.
    pub newest: Format,
    pub in_use: Format,
    /// The newest format that this host has adopted, and the batch of the log that records it.
    adopting: (Format, BatchNumber),
    adopted: Format,
    peers: BTreeMap<NodeId, (Support, Time)>,
    edges: BTreeMap<EdgeId, Format>,
    /// A newer format that every node speaks, and since when.
    unanimous: Option<(Format, Time)>,
}

impl Formats {
    pub fn new(newest: Format) -> Formats {
        Formats {
            newest,
            in_use: Format::FLOOR,
            adopting: (Format::FLOOR, 0),
            adopted: Format::FLOOR,
            peers: BTreeMap::new(),
            edges: BTreeMap::new(),
            unanimous: None,
        }
    }

    /// Restores the formats that this host had adopted and used before it restarted. On a disk from before
    /// the floor it goes on in the floor, since no other host can be running an older format.
    pub fn resume(&mut self, restored: &Restored, wal: &mut Wal, out: &mut Outbox) {
        self.start_using(restored.in_use, wal, out);
        self.adopt(restored.adopted, wal);
    }

    /// The oldest format that a build must speak to start on this host's disk.
    pub fn required(&self) -> Format {
        self.adopting.0
    }

    pub fn support(&self) -> Support {
        let speaks = self.edges.values().copied().fold(self.newest, Format::min);
        Support { speaks, adopted: self.adopted }
    }

    pub fn on_support(&mut self, now: Time, from: NodeId, support: Support) {
        self.peers.insert(from, (support, now));
    }

    /// Notes the format of an edge of this cell. The cell adopts no newer one while that edge is
    /// connected.
    pub fn on_edge_opened(&mut self, edge: EdgeId, format: Format) {
        self.edges.insert(edge, format);
    }

    pub fn on_edge_closed(&mut self, edge: EdgeId) {
        self.edges.remove(&edge);
    }

    /// Starts to use `format`, if it is newer. The caller must know that every host has adopted it.
    pub fn advance_to(&mut self, format: Format, wal: &mut Wal, out: &mut Outbox) {
        if format > self.in_use {
            tracing::info!(%format, "the cell now uses a newer format");
            self.start_using(format, wal, out);
            self.adopt(format, wal);
        }
    }

    fn start_using(&mut self, format: Format, wal: &mut Wal, out: &mut Outbox) {
        (self.in_use, wal.format, out.format) = (format, format, format);
    }

    fn adopt(&mut self, format: Format, wal: &mut Wal) {
        let format = format.max(self.adopting.0);
        self.adopting = (format, wal.adopt(format));
    }

    /// Adopts or starts to use a newer format, if the time has come.
    pub fn review(&mut self, now: Time, cell: &Cell, wal: &mut Wal, out: &mut Outbox) {
        if self.in_use == self.newest && self.adopted == self.newest {
            return;
        }
        if wal.is_logged(self.adopting.1) {
            self.adopted = self.adopting.0;
        }
        let Some(Support { speaks, adopted }) = self.shared_support(now, cell) else {
            self.unanimous = None;
            return;
        };
        self.advance_to(adopted, wal, out);
        let earlier = self.unanimous.take().filter(|&(format, _)| format == speaks);
        if speaks <= self.required() {
            return;
        }
        let (_, since) = *self.unanimous.insert(earlier.unwrap_or((speaks, now)));
        // A new cell has nothing to roll back to, and neither has one in which a host has adopted it.
        let is_settled = cell.register.key_group.is_none()
            || self.peers.values().any(|(support, _)| support.adopted >= speaks);
        if is_settled || now - since >= ADOPT_AFTER {
            tracing::info!(format = %speaks, "every node speaks a newer format; adopting it");
            cov_mark::hit!(format_adopted);
            self.adopt(speaks, wal);
        }
    }

    /// The newest format that this host, its edges and every host that it has heard all speak.
    pub fn within_reach(&self, cell: &Cell) -> Format {
        let heard = awaited(cell).filter_map(|it| self.peers.get(&it));
        heard.map(|(support, _)| support.speaks).fold(self.support().speaks, Format::min)
    }

    /// The formats that all hosts support. The result is `None` if a host is silent, since it may
    /// come back as an older build. It is also `None` if this host knows too few others to make a
    /// cell.
    fn shared_support(&self, now: Time, cell: &Cell) -> Option<Support> {
        let mut shared = self.support();
        for host in awaited(cell) {
            let (support, _) = self.peers.get(&host).filter(|(_, at)| now - *at <= SILENT_AFTER)?;
            shared.speaks = shared.speaks.min(support.speaks);
            shared.adopted = shared.adopted.min(support.adopted);
        }
        (cell.others().count() + 1 >= REPLICAS).then_some(shared)
    }
}

/// The other hosts that must speak a format before it is used. One that is lost, or that has never run
/// in a founded cell, has no disk that counts.
fn awaited(cell: &Cell) -> impl Iterator<Item = NodeId> {
    let Register { key_group, incarnations, .. } = &cell.register;
    cell.others()
        .filter(move |&it| !cell.is_lost(it) && (key_group.is_none() || incarnations.has(it)))
}
