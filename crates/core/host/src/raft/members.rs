//! Which hosts hold a group.

use ironfield_protocol::NodeId;
use raft::eraftpb::{ConfChange, ConfChangeType, ConfState};
use serde::{Deserialize, Serialize};

/// The number of voters that a group normally has.
pub const REPLICAS: usize = 3;

/// The hosts that hold replicas of one group.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Members {
    /// The voters, in order of succession: the first leads whenever it can.
    pub voters: Vec<NodeId>,
    /// The replacements that are still catching up, and have no vote yet.
    pub learners: Vec<NodeId>,
}

/// One step in changing a group's members.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Change {
    AddLearner(NodeId),
    Promote(NodeId),
    Remove(NodeId),
}

impl Members {
    pub fn all(&self) -> impl Iterator<Item = NodeId> + '_ {
        self.voters.iter().chain(&self.learners).copied()
    }

    pub fn contains(&self, host: NodeId) -> bool {
        self.all().any(|member| member == host)
    }

    /// The group's home: the host that leads it whenever it can.
    pub fn home(&self) -> Option<NodeId> {
        self.voters.first().copied()
    }

    pub fn majority(&self) -> usize {
        self.voters.len() / 2 + 1
    }

    pub fn apply(&mut self, change: Change) {
        let (Change::AddLearner(host) | Change::Promote(host) | Change::Remove(host)) = change;
        self.voters.retain(|&voter| voter != host);
        self.learners.retain(|&learner| learner != host);
        match change {
            Change::AddLearner(_) => self.learners.push(host),
            Change::Promote(_) => self.voters.push(host),
            Change::Remove(_) => {}
        }
    }

    pub fn to_raft(&self) -> ConfState {
        let ids = |hosts: &[NodeId]| hosts.iter().map(|host| host.0.into()).collect::<Vec<u64>>();
        ConfState::from((ids(&self.voters), ids(&self.learners)))
    }
}

impl Change {
    pub fn to_raft(self) -> ConfChange {
        let (change_type, host) = match self {
            Change::AddLearner(host) => (ConfChangeType::AddLearnerNode, host),
            Change::Promote(host) => (ConfChangeType::AddNode, host),
            Change::Remove(host) => (ConfChangeType::RemoveNode, host),
        };
        ConfChange { change_type, node_id: host.0.into(), ..Default::default() }
    }
}
