//! Which hosts hold a group.

use crate::cell::incarnation::{Incarnation, Incarnations};
use crate::raft::position::Position;
use ironfield_protocol::NodeId;
use raft::eraftpb::{ConfChange, ConfChangeType, ConfState};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// The number of voters that a group normally has.
pub const REPLICAS: usize = 3;

/// How many of so many voters it takes to elect a leader, or to save an entry.
pub const fn majority_of(voters: usize) -> usize {
    voters / 2 + 1
}

/// The hosts that hold replicas of one group.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Members {
    /// The voters, in order of succession: the first leads whenever it can.
    pub voters: Vec<NodeId>,
    /// The replacements that are still catching up, and have no vote yet.
    pub learners: Vec<NodeId>,
    /// A voter that has just been removed. It may not know that, and could still be elected, so
    /// surveys go on asking it. The leader removes it a second time, with an entry that it is not
    /// sent. Once that is committed, its log is too short to win.
    pub leaving: Option<NodeId>,
    /// The invitation of each voter and learner.
    pub invitations: BTreeMap<NodeId, Invitation>,
    /// The incarnations that were invited, and those that the leader knew at each promotion. Every
    /// replica adds them to its host's register. So a new voter shuts out the processes that were
    /// superseded before it had a vote, although no survey asked it.
    pub incarnations: Incarnations,
}

/// The record, in a group's log, by which a host holds a replica.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Invitation {
    /// The replica's number, which is the position of the entry that admitted it. So no number is
    /// used twice, and a later replica has a higher one.
    pub number: Position,
    /// The host's latest incarnation, as far as the founder or the leader knew.
    pub incarnation: Incarnation,
}

/// One step in changing a group's members.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Change {
    AddLearner(NodeId, Incarnation),
    /// It carries all the incarnations that the leader knows.
    Promote(NodeId, Incarnations),
    Remove(NodeId),
}

impl Members {
    /// The members of a new group.
    pub fn founders(voters: impl IntoIterator<Item = (NodeId, Incarnation)>) -> Members {
        let mut members = Members::default();
        for (host, incarnation) in voters {
            members.apply(Position::FOUNDING, &Change::AddLearner(host, incarnation));
            members.apply(Position::FOUNDING, &Change::Promote(host, Incarnations::default()));
        }
        members
    }

    pub fn all(&self) -> impl Iterator<Item = NodeId> + '_ {
        self.voters.iter().chain(&self.learners).copied()
    }

    /// The hosts that could be elected, and so may come to count a member's promises.
    pub fn electable(&self) -> impl Iterator<Item = NodeId> + '_ {
        self.voters.iter().copied().chain(self.leaving)
    }

    pub fn contains(&self, host: NodeId) -> bool {
        self.all().any(|member| member == host)
    }

    /// The group's home: the host that leads it whenever it can.
    pub fn home(&self) -> Option<NodeId> {
        self.voters.first().copied()
    }

    pub fn majority(&self) -> usize {
        majority_of(self.voters.len())
    }

    /// Makes the change that the entry `at` holds.
    pub fn apply(&mut self, at: Position, change: &Change) {
        let (Change::AddLearner(host, _) | Change::Promote(host, _) | Change::Remove(host)) =
            *change;
        let removes_a_voter = matches!(change, Change::Remove(_)) && self.voters.contains(&host);
        self.leaving = removes_a_voter.then_some(host);
        self.voters.retain(|&voter| voter != host);
        self.learners.retain(|&learner| learner != host);
        match change {
            &Change::AddLearner(_, incarnation) => {
                self.incarnations.merge([(host, incarnation)]);
                self.learners.push(host);
                self.invitations.insert(host, Invitation { number: at, incarnation });
            }
            Change::Promote(_, known) => {
                self.incarnations.merge(known.iter());
                self.voters.push(host);
            }
            Change::Remove(_) => _ = self.invitations.remove(&host),
        }
    }

    pub fn to_raft(&self) -> ConfState {
        let ids = |hosts: &[NodeId]| hosts.iter().map(|host| host.0.into()).collect::<Vec<u64>>();
        ConfState::from((ids(&self.voters), ids(&self.learners)))
    }
}

impl Change {
    pub fn to_raft(&self) -> ConfChange {
        let (change_type, host) = match *self {
            Change::AddLearner(host, _) => (ConfChangeType::AddLearnerNode, host),
            Change::Promote(host, _) => (ConfChangeType::AddNode, host),
            Change::Remove(host) => (ConfChangeType::RemoveNode, host),
        };
        ConfChange { change_type, node_id: host.0.into(), ..Default::default() }
    }
}
