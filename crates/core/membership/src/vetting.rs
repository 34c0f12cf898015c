//! Decides whom this node talks to. Both ends of every peer connection and of every call between
//! nodes go through here, with or without TLS.
//!
//! A caller sends its own [`Entry`], and the [`Identity`] that it means to reach. It gets either
//! the other node's entry or a [`Rejection`], and counts a rejection as no answer.

use crate::entry::Entry;
use crate::view::View;
use ironfield_protocol::{Identity, NodeId, Time};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::time::Duration;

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

/// What a node makes of the process at the other end of a connection or a call.
pub struct Verdict {
    pub outcome: Result<(), Box<Rejection>>,
    /// Whether it claims a place in this cell that is not its own. That is for [`Clashes::note`].
    pub is_clash: bool,
    /// Whether its entry is to be merged into the view.
    pub is_news: bool,
}

impl Verdict {
    fn only(outcome: Result<(), Box<Rejection>>) -> Verdict {
        Verdict { outcome, is_clash: false, is_news: false }
    }
}

/// For each id of this cell, the last process whose claim to it was rejected, and when.
#[derive(Default)]
pub struct Clashes(BTreeMap<NodeId, (Entry, Time)>);

impl Clashes {
    pub fn note(&mut self, now: Time, claimant: &Entry) {
        self.0.retain(|_, (_, at)| now - *at < CLASH_LASTS);
        self.0.insert(claimant.info.id, (claimant.clone(), now));
    }

    /// Describes each process that is claiming a place in this cell which is not its own.
    pub fn describe(&self, now: Time, view: &View) -> Vec<String> {
        let recent = self.0.values().filter(|(_, at)| now - *at < CLASH_LASTS);
        let standing = recent.filter_map(|(claimant, _)| view.check(claimant).err());
        standing.map(|rejection| rejection.why).chain(view.registry_conflict.clone()).collect()
    }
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

    /// Judges the process `caller`, which means to reach `meant`.
    pub fn vet_caller(&self, caller: &Entry, meant: Identity) -> Verdict {
        let reached = self.check_reached(self.me(), meant);
        // A call for somebody else comes from an old address book, and is no claim to belong here.
        if meant.cluster != self.me().cluster || meant.cell != self.me().info.cell {
            return Verdict::only(reached);
        }
        let verdict = self.vet(caller);
        Verdict { outcome: verdict.outcome.and(reached), ..verdict }
    }

    /// Judges the process `callee`, which has accepted this one's call for `meant`.
    pub fn vet_callee(&self, callee: &Entry, meant: Identity) -> Verdict {
        match self.check_reached(callee, meant) {
            Ok(()) => self.vet(callee),
            rejection => Verdict::only(rejection),
        }
    }

    fn vet(&self, other: &Entry) -> Verdict {
        if other.info.id == NodeId(0) {
            return Verdict::only(Err(self.reject("no node has the id 0".into())));
        }
        let outcome = self.check(other);
        if other.info.cell != self.me().info.cell {
            return Verdict::only(outcome);
        }
        let is_news = self.entry(other.info.id).is_none_or(|known| other.outranks(known));
        Verdict { is_clash: outcome.is_err(), outcome, is_news }
    }

    fn check_reached(&self, reached: &Entry, meant: Identity) -> Result<(), Box<Rejection>> {
        let wrong = |mismatch| self.reject(format!("{} leads to {mismatch}", reached.place()));
        reached.identity().check(meant).map_err(wrong)
    }
}
