//! Which hosts led and held each replica group, as the shards' monitors saw it.

use super::results::RunResults;
use crate::tally::GroupObservation;
use ironfield_protocol::{GroupId, NodeId};
use rustc_hash::{FxHashMap, FxHashSet};

/// The observed leaders and replicas of each group, oldest first.
pub struct Groups(FxHashMap<GroupId, Vec<GroupObservation>>);

impl Groups {
    pub fn new(results: &RunResults) -> Groups {
        let mut groups: FxHashMap<_, Vec<_>> = FxHashMap::default();
        for observation in results.shards.iter().flat_map(|shard| &shard.tally.servers.groups) {
            groups.entry(observation.group).or_default().push(observation.clone());
        }
        for past in groups.values_mut() {
            past.sort_by_key(|it| (it.at_ms, it.term));
            // A monitor that was cut off may have reported a deposed leader.
            past.dedup_by(|later, earlier| later.term < earlier.term);
        }
        Groups(groups)
    }

    pub fn at(&self, group: GroupId, at_ms: f64) -> Option<&GroupObservation> {
        let past = self.0.get(&group)?;
        past.iter().rfind(|it| f64::from(it.at_ms) <= at_ms).or(past.first())
    }

    pub fn replicas_ever(&self, group: GroupId) -> impl Iterator<Item = NodeId> {
        self.0.get(&group).into_iter().flatten().flat_map(|it| it.replicas.iter().copied())
    }

    pub fn all_at(&self, at_ms: f64) -> impl Iterator<Item = &GroupObservation> {
        self.0.keys().filter_map(move |&group| self.at(group, at_ms))
    }

    /// The hosts that share a group with any of `nodes`.
    pub fn neighbours(&self, nodes: &[NodeId]) -> FxHashSet<NodeId> {
        let sharing =
            self.0.values().flatten().filter(|it| it.replicas.iter().any(|id| nodes.contains(id)));
        sharing.flat_map(|it| it.replicas.iter().copied()).collect()
    }
}
