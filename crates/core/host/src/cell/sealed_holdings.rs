//! What each host has of each sealed group, and which of those logs are archived. This is a part of the cell's register.
//!
//! No leader replaces a sealed replica, and no other host reports it. So only this can show that a stopped host
//! has something which the archive lacks.

use crate::cell::incarnation::Incarnation;
use crate::raft::position::Position;
use ironfield_protocol::{GroupId, NodeId};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// How much of its group's history a sealed replica archives.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Prefix {
    pub last: Position,
    pub commit: u64,
    /// Its host, if players have confirmed turns there that are beyond `commit`.
    pub witnessed_at: Option<NodeId>,
}

impl Prefix {
    fn covers(self, other: Prefix) -> bool {
        let has_committed_all = other.last <= self.last && other.last.index <= self.commit;
        let has_its_entries = other.last <= self.last && other.last.term == self.last.term;
        let has_its_witnesses =
            other.witnessed_at.is_none() || other.witnessed_at == self.witnessed_at;
        has_committed_all || has_its_entries && other.commit <= self.commit && has_its_witnesses
    }
}

/// What one host has of one sealed group.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum SealedHolding {
    #[default]
    Nothing,
    /// Segments, which are of use only to a host that has a log.
    Files,
    Log(Prefix),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SealedHoldings {
    /// Only the host itself raises the version.
    held: BTreeMap<(GroupId, NodeId), ((Incarnation, u64), SealedHolding)>,
    /// The logs whose matches have all been archived with their turns.
    archived: BTreeMap<GroupId, BTreeSet<Prefix>>,
}

impl SealedHoldings {
    /// Takes a host's own word, in its `incarnation`.
    pub fn declare(
        &mut self,
        group: GroupId,
        host: NodeId,
        incarnation: Incarnation,
        holding: SealedHolding,
    ) {
        let ((latest, count), known) = self.held.get(&(group, host)).copied().unwrap_or_default();
        if holding != known {
            self.held.insert((group, host), ((latest.max(incarnation), count + 1), holding));
        }
    }

    /// Notes what a host had before the seal, of which it may never hear. Its own word replaces that.
    pub fn presume(&mut self, group: GroupId, host: NodeId, holding: SealedHolding) {
        self.held.entry((group, host)).or_insert((Default::default(), holding));
    }

    /// The log that each host has of this group.
    pub fn logs(&self, group: GroupId) -> impl Iterator<Item = (NodeId, Prefix)> {
        let held = self.held.range((group, NodeId(0))..=(group, NodeId(u32::MAX)));
        held.filter_map(|(&(_, host), &(_, holding))| match holding {
            SealedHolding::Log(prefix) => Some((host, prefix)),
            _ => None,
        })
    }

    pub fn note_archived(&mut self, group: GroupId, prefix: Prefix) {
        if !self.is_archived(group, prefix) {
            self.archived.entry(group).or_default().insert(prefix);
        }
    }

    pub fn is_archived(&self, group: GroupId, prefix: Prefix) -> bool {
        self.archived.get(&group).is_some_and(|all| all.iter().any(|it| it.covers(prefix)))
    }

    /// Each host that may have something which the archive lacks, with one such group. Only the hosts that `count` do.
    pub fn needed(&self, count: impl Fn(NodeId) -> bool) -> BTreeMap<NodeId, GroupId> {
        let held = self.held.iter().map(|(&(group, host), &(_, it))| (group, host, it));
        let held = held.filter(|&(_, host, _)| count(host));
        let is_owed =
            |group, it| matches!(it, SealedHolding::Log(it) if !self.is_archived(group, it));
        let unfinished = held.clone().filter(|&(group, _, it)| is_owed(group, it));
        let unfinished = BTreeSet::from_iter(unfinished.map(|(group, ..)| group));
        let needed = held.filter(|&(group, _, it)| {
            is_owed(group, it) || it == SealedHolding::Files && unfinished.contains(&group)
        });
        needed.map(|(group, host, _)| (host, group)).collect()
    }

    pub fn merge(&mut self, other: SealedHoldings) {
        for (key, theirs) in other.held {
            let ours = self.held.entry(key).or_default();
            *ours = theirs.max(*ours);
        }
        for (group, prefixes) in other.archived {
            self.archived.entry(group).or_default().extend(prefixes);
        }
    }
}
