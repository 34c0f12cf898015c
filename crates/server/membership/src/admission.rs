//! Decides whom this node talks to. Both ends of every peer connection and of every call between
//! nodes go through here, with or without TLS.
//!
//! A caller sends its own [`Entry`], and the [`Identity`] that it means to reach. It gets either
//! the other node's entry or a [`Rejection`], and counts a rejection as no answer.

use crate::{Entry, Membership, Rejection, View, lock};
use ironfield_protocol::{Identity, NodeId};
use std::time::Duration;
use tokio::time::Instant;

/// How long a clash is reported after the rejected process last tried. It tries several times a
/// second.
const CLASH_LASTS: Duration = Duration::from_secs(3);

/// The latest rejection of a process that claims to be a node of this cell.
pub(crate) struct Clash {
    claimant: Entry,
    at: Instant,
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
