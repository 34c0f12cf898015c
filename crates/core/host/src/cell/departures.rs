//! Which hosts are being decommissioned, and which have been removed. This is a part of the cell's register.

use crate::cell::ages::{Age, Ages};
use crate::cell::decisions::{Decisions, Verdict};
use crate::cell::incarnation::Incarnation;
use ironfield_protocol::NodeId;
use ironfield_protocol::format::OptionalSince;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Departures {
    /// The version of the verdict under which each host was to be decommissioned, and whether that is over.
    requests: BTreeMap<NodeId, (u64, bool)>,
    /// The latest removal of each id.
    removals: BTreeMap<NodeId, Removal>,
    /// The first host had no group with the second, which had saved this much. That holds until it saves more.
    partings: BTreeMap<(NodeId, NodeId), (Incarnation, Age)>,
    /// Whether each host has a divergence's evidence that the archive may lack. Only that host raises the version.
    #[serde(default, with = "OptionalSince::<3>")]
    evidence: BTreeMap<NodeId, ((Incarnation, u64), bool)>,
    /// The names that the evidence will have in the archive, as of that version. There are none if they are too many.
    #[serde(default, with = "OptionalSince::<4>")]
    evidence_names: BTreeMap<NodeId, ((Incarnation, u64), Vec<String>)>,
    /// The version of the verdict that accepted each host's loss because its machine is destroyed.
    #[serde(default, with = "OptionalSince::<4>")]
    destroyed: BTreeMap<NodeId, u64>,
}

/// The end of one disk's membership. The greater of two is the newer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Removal {
    /// The version of the verdict on the host at that time.
    pub version: u64,
    /// Whether a host has joined under the id since.
    pub is_reused: bool,
    /// The version of the latest removal that showed the host to have the last copy of nothing. That is this one,
    /// unless its loss had been accepted.
    pub last_proven: Option<u64>,
    /// This comes after every incarnation that the host had as a member.
    pub fence: Incarnation,
}

impl Departures {
    pub fn request(&mut self, host: NodeId, version: u64) {
        keep_newer(&mut self.requests, [(host, (version, false))]);
    }

    /// The hosts that the cell is to remove as soon as it can do without them.
    pub fn requested(&self) -> impl Iterator<Item = NodeId> {
        self.requests.iter().filter(|(_, (_, is_over))| !is_over).map(|(&host, _)| host)
    }

    pub fn note_destroyed(&mut self, host: NodeId, version: u64) {
        keep_newer(&mut self.destroyed, [(host, version)]);
    }

    /// The hosts whose machines are destroyed. Any later verdict ends that, such as the one that follows when the id is heard.
    pub fn destroyed(&self, decisions: &Decisions) -> impl Iterator<Item = NodeId> {
        let stands = |&(&host, &version): &(&NodeId, &u64)| {
            (decisions.version(host), decisions.verdict(host)) == (version, Verdict::Lost)
        };
        self.destroyed.iter().filter(move |it| stands(it)).map(|(&host, _)| host)
    }

    pub fn removal(&self, host: NodeId) -> Option<Removal> {
        self.removals.get(&host).copied()
    }

    pub fn note_removal(&mut self, host: NodeId, removal: Removal) {
        keep_newer(&mut self.removals, [(host, removal)]);
        keep_newer(&mut self.requests, [(host, (removal.version, true))]);
    }

    pub fn is_removed(&self, host: NodeId) -> bool {
        self.removal(host).is_some_and(|it| !it.is_reused)
    }

    pub fn removed(&self) -> impl Iterator<Item = NodeId> {
        self.removals.keys().copied().filter(|&host| self.is_removed(host))
    }

    /// Whether that host is removed, and no group counted on it by then.
    pub fn has_left_nothing(&self, host: NodeId) -> bool {
        self.removal(host).is_some_and(|it| !it.is_reused && it.last_proven == Some(it.version))
    }

    /// Notes that `host` holds no replica of a group of which `other` is a member.
    pub fn note_parting(&mut self, host: NodeId, other: NodeId, ages: &Ages) {
        keep_newer(&mut self.partings, [((host, other), ages.of(other).latest())]);
    }

    pub fn parting_count(&self) -> usize {
        self.partings.len()
    }

    /// Whether either of the two has shown that no group is on both.
    pub fn have_parted(&self, one: NodeId, other: NodeId, ages: &Ages) -> bool {
        let holds = |pair: (NodeId, NodeId)| {
            self.partings.get(&pair).is_some_and(|&saved| saved >= ages.of(pair.1).latest())
        };
        holds((one, other)) || holds((other, one))
    }

    /// Takes a host's own word, in its `incarnation`.
    pub fn declare_evidence(
        &mut self,
        host: NodeId,
        incarnation: Incarnation,
        has_some: bool,
        names: &[String],
    ) {
        let ((latest, count), known) = self.evidence.get(&host).copied().unwrap_or_default();
        if has_some != known || names != self.names_of_evidence(host) {
            let version = (latest.max(incarnation), count + 1);
            self.evidence.insert(host, (version, has_some));
            self.evidence_names.insert(host, (version, names.into()));
        }
    }

    /// The names of all the evidence that `host` last declared, or none if they are not known.
    pub fn names_of_evidence(&self, host: NodeId) -> &[String] {
        let version = self.evidence.get(&host).map(|it| it.0);
        self.evidence_names.get(&host).filter(|it| Some(it.0) == version).map_or(&[], |it| &it.1)
    }

    pub fn holders_of_evidence(&self) -> impl Iterator<Item = NodeId> {
        self.evidence.iter().filter(|(_, (_, has_some))| *has_some).map(|(&host, _)| host)
    }

    pub fn merge(&mut self, other: Departures) {
        keep_newer(&mut self.evidence, other.evidence);
        keep_newer(&mut self.evidence_names, other.evidence_names);
        keep_newer(&mut self.destroyed, other.destroyed);
        keep_newer(&mut self.requests, other.requests);
        keep_newer(&mut self.removals, other.removals);
        keep_newer(&mut self.partings, other.partings);
    }

    /// Ends the requests for hosts that have been taken back, and drops the partings that show nothing any more.
    pub fn tidy(&mut self, decisions: &Decisions, ages: &Ages) {
        for (&host, (version, is_over)) in &mut self.requests {
            *is_over |= decisions.verdict(host) == Verdict::InService
                && decisions.version(host) >= *version;
        }
        let mut partings = std::mem::take(&mut self.partings);
        partings.retain(|&(host, other), saved| {
            *saved >= ages.of(other).latest()
                && !self.has_left_nothing(host)
                && !self.has_left_nothing(other)
        });
        self.partings = partings;
    }
}

fn keep_newer<K: Ord, V: Ord>(ours: &mut BTreeMap<K, V>, theirs: impl IntoIterator<Item = (K, V)>) {
    for (key, value) in theirs {
        if ours.get(&key) < Some(&value) {
            ours.insert(key, value);
        }
    }
}
