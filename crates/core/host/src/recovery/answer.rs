//! What a host says of a group when a recovering replica asks.

use crate::cell::ages::Past;
use crate::cell::incarnation::{Incarnation, Incarnations};
use crate::raft::lineage::Lineage;
use crate::raft::members::Members;
use crate::raft::position::Position;
use crate::recovery::caveats::Caveats;
use crate::recovery::damage::Extent;
use ironfield_protocol::NodeId;
use ironfield_protocol::format::{OptionalSince, Since};
use serde::{Deserialize, Serialize};

/// All that one host knows of one group. A host that never heard of the group has only an
/// incarnation to give.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Answer {
    pub incarnation: Incarnation,
    pub holding: Option<Holding>,
    /// How far the log had come, if the host's disk has lost some of it.
    pub damage: Option<Extent>,
    pub tombstone: Option<Tombstone>,
    /// What the host knows that it has saved. A witness may know better.
    pub past: Past,
    /// The host knows that it has forgotten something from before this incarnation.
    pub owned_up: Incarnation,
    /// If the host is in doubt, its incarnations that began after its disk forgot.
    pub sound_since: Vec<Incarnation>,
    /// Only builds of format 1 fill this in.
    pub forgiven: Incarnations,
    #[serde(default, with = "Since::<2>")]
    pub caveats: Caveats,
}

impl Answer {
    /// Whether this is the answer of a `host` that has yet to rejoin, by the group's `caveats`.
    pub fn is_refused(&self, host: NodeId, caveats: &Caveats) -> bool {
        self.caveats.passed_over_in(host) < caveats.passed_over_in(host)
            && self.has_remains()
            && !self.holding.as_ref().is_some_and(|held| held.is_active)
    }

    /// Whether the host has anything of the group's log, if only a note of how far it had come.
    pub fn has_remains(&self) -> bool {
        self.holding.is_some() || self.damage.is_some_and(|extent| extent != Extent::UNKNOWN)
    }
}

/// A description of the intact part of a log.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Holding {
    pub term: u64,
    pub last: Position,
    pub members: Members,
    pub committed_voters: Vec<NodeId>,
    pub lineage: Lineage,
    /// Whether the replica has taken part under its host's present incarnation, and so has forgotten
    /// nothing.
    pub has_taken_part: bool,
    /// Whether it is taking part now, and is not in recovery.
    pub is_active: bool,
    /// Whether all of this log is on the host's disk.
    #[serde(default, with = "OptionalSince::<3>")]
    pub is_saved: bool,
    /// The last entry that the replica knows to be committed.
    #[serde(default, with = "OptionalSince::<3>")]
    pub committed: Position,
}

/// What a host keeps of a replica that it has dropped.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tombstone {
    /// A committed entry as of which the host was no member. Its invitations up to there are spent,
    /// and a log that ends before it is out of date. This is zero for a group that was abandoned
    /// before it had saved anything.
    pub at: Position,
    /// The last term in which the replica may have voted.
    pub term: u64,
}

impl Tombstone {
    pub fn merge(&mut self, other: Tombstone) {
        *self = Tombstone { at: self.at.max(other.at), term: self.term.max(other.term) };
    }
}
