//! Decides whom this node talks to. Both ends of every peer connection and of every call between
//! nodes go through here, with or without TLS.
//!
//! A caller sends its own [`Entry`], and the [`Identity`] that it means to reach. It gets either
//! the other node's entry or a [`Rejection`], and counts a rejection as no answer.

use crate::{Entry, Membership, View, lock};
use ironfield_protocol::{Identity, NodeId};
use serde::{Deserialize, Serialize};
use std::time::{Duration, Instant};

/// How long a clash is reported after the rejected process last tried. It tries several times a
/// second.
const CLASH_LASTS: Duration = Duration::from_secs(3);

/// Why one node will not talk to another.
#[derive(Clone, Debug, Serialize, Deserialize, thiserror::Error)]
#[error("{why}")]
pub struct Rejection {
    pub(crate) why: String,
    pub(crate) by: Entry,
    /// The process that holds the rejected one's id, if that is the reason.
    pub(crate) holder: Option<Entry>,
    /// Whether the rejecting node has a peer connection with that process.
    pub(crate) hears_holder: bool,
}

/// The latest rejection of a process that claims to be a node of this cell.
pub(crate) struct Clash {
    claimant: Entry,
    at: Instant,
}

impl View {
    /// Checks that the process `other` is one of this cluster, of the cell that has its cell's
    /// number, and the holder of its id.
    pub fn check(&self, other: &Entry) -> Result<(), Box<Rejection>> {
        let (id, cell) = (other.info.id, other.info.cell);
        if let Err(mismatch) = other.identity().check(self.identity_of(cell, None)) {
            return Err(self.reject(format!("node {id} at {} is in {mismatch}", other.place())));
        }
        if self.is_retired(cell) {
            return Err(self.reject(format!("cell {cell} has been retired")));
        }
        let holder = self.entry(id).filter(|_| cell == self.me().info.cell);
        let is_taken = |holder: &&Entry| {
            holder.run != other.run && (id == self.me().info.id || holder.outranks(other))
        };
        let Some(holder) = holder.filter(is_taken) else { return Ok(()) };
        let (first, second) = (holder.place(), other.place());
        let why = if first == second {
            format!(
                "id {id} is held by another process at the same address, {first}, as it is for a \
                 moment after a restart"
            )
        } else {
            format!("id {id} is held by a process at {first}, and not by the one at {second}")
        };
        Err(Box::new(Rejection {
            why,
            by: self.me().clone(),
            holder: Some(holder.clone()),
            hears_holder: self.is_connected(id),
        }))
    }

    /// A rejection that is not about the holder of an id.
    pub fn reject(&self, why: String) -> Box<Rejection> {
        Box::new(Rejection { why, by: self.me().clone(), holder: None, hears_holder: false })
    }
}

impl Membership {
    /// Accepts or rejects the process `caller`, which means to reach `meant`.
    pub fn admit_caller(&self, caller: &Entry, meant: Identity) -> Result<(), Box<Rejection>> {
        let view = self.view();
        let reached = view.check_reached(view.me(), meant);
        // A call for somebody else comes from an old address book, and is no claim to belong here.
        if meant.cluster != view.me().cluster || meant.cell != self.me().cell {
            return reached;
        }
        self.admit(&view, caller).and(reached)
    }

    /// Accepts or rejects the process `callee`, which has accepted this one's call for `meant`.
    pub fn admit_callee(&self, callee: &Entry, meant: Identity) -> Result<(), Box<Rejection>> {
        let view = self.view();
        view.check_reached(callee, meant)?;
        self.admit(&view, callee)?;
        self.on_accepted_by(callee);
        Ok(())
    }

    fn admit(&self, view: &View, other: &Entry) -> Result<(), Box<Rejection>> {
        if other.info.id == NodeId(0) {
            return Err(view.reject("no node has the id 0".into()));
        }
        let verdict = view.check(other);
        if other.info.cell != self.me().cell {
            return verdict;
        }
        if verdict.is_err() {
            let mut clashes = lock(&self.0.clashes);
            clashes.retain(|_, clash| clash.at.elapsed() < CLASH_LASTS);
            clashes.insert(other.info.id, Clash { claimant: other.clone(), at: Instant::now() });
        }
        if view.entry(other.info.id).is_none_or(|known| other.outranks(known)) {
            self.update(|view| view.merge(other.clone()));
        }
        verdict
    }

    /// Describes each process that is claiming a place in this cell which is not its own.
    pub fn clashes(&self) -> Vec<String> {
        let (view, clashes) = (self.view(), lock(&self.0.clashes));
        let recent = clashes.values().filter(|clash| clash.at.elapsed() < CLASH_LASTS);
        let standing = recent.filter_map(|clash| view.check(&clash.claimant).err());
        standing.map(|rejection| rejection.why).chain(view.registry_conflict.clone()).collect()
    }
}

impl View {
    fn check_reached(&self, reached: &Entry, meant: Identity) -> Result<(), Box<Rejection>> {
        let wrong = |mismatch| self.reject(format!("{} leads to {mismatch}", reached.place()));
        reached.identity().check(meant).map_err(wrong)
    }
}
