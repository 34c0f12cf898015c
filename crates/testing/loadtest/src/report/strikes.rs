//! The faults that were injected, what each did to the groups, and their lines in the history.

use super::Evening;
use crate::history::{History, Line};
use crate::tally::GroupSighting;
use ironfield_protocol::{GroupId, NodeId};
use rustc_hash::{FxHashMap, FxHashSet};
use std::path::Path;

/// How long the promises excuse a room after a machine fails or returns.
const FAILOVER_MS: f64 = 2000.0;

/// Times are milliseconds into the measured time.
#[derive(Clone, Debug)]
pub struct Strike {
    pub kind: String,
    pub target: String,
    /// The hosts and gateways that it hit: none, for the registry or the archive.
    pub nodes: Vec<NodeId>,
    pub machines: usize,
    pub from_ms: f64,
    /// `None` if it was never undone.
    pub until_ms: Option<f64>,
    /// When its hosts certainly could not help to save a turn.
    pub certain_ms: Option<(f64, f64)>,
    /// Whether its hosts are lost to a majority.
    pub counts_as_down: bool,
}

/// Each group's past, oldest first.
pub struct Groups(FxHashMap<GroupId, Vec<GroupSighting>>);

impl Groups {
    pub fn new(evening: &Evening) -> Groups {
        let mut groups: FxHashMap<_, Vec<_>> = FxHashMap::default();
        for sighting in evening.shards.iter().flat_map(|shard| &shard.tally.servers.groups) {
            groups.entry(sighting.group).or_default().push(sighting.clone());
        }
        for past in groups.values_mut() {
            past.sort_by_key(|it| (it.at_ms, it.term));
            // A watcher that was cut off may have reported a deposed leader.
            past.dedup_by(|later, earlier| later.term < earlier.term);
        }
        Groups(groups)
    }

    pub fn at(&self, group: GroupId, at_ms: f64) -> Option<&GroupSighting> {
        let past = self.0.get(&group)?;
        past.iter().rfind(|it| f64::from(it.at_ms) <= at_ms).or(past.first())
    }

    fn all_at(&self, at_ms: f64) -> impl Iterator<Item = &GroupSighting> {
        self.0.keys().filter_map(move |&group| self.at(group, at_ms))
    }

    /// The hosts that share a group with any of `nodes`.
    pub fn neighbours(&self, nodes: &[NodeId]) -> FxHashSet<NodeId> {
        let sharing =
            self.0.values().flatten().filter(|it| it.replicas.iter().any(|id| nodes.contains(id)));
        sharing.flat_map(|it| it.replicas.iter().copied()).collect()
    }
}

fn lacks_majority(group: &GroupSighting, down: &[NodeId]) -> bool {
    2 * group.replicas.iter().filter(|id| !down.contains(id)).count() <= group.replicas.len()
}

impl Strike {
    pub fn title(&self) -> String {
        let nodes: Vec<_> = self.nodes.iter().map(NodeId::to_string).collect();
        match nodes.len() {
            0 => format!("{} of {}", self.kind, self.target),
            1 => format!("{} of {} (node {})", self.kind, self.target, nodes[0]),
            _ => format!("{} of {} (nodes {})", self.kind, self.target, nodes.join(", ")),
        }
    }

    pub fn is_in_force(&self, at_ms: f64) -> bool {
        self.from_ms <= at_ms && self.until_ms.is_none_or(|until| at_ms < until)
    }

    /// Whether every group keeps a majority, with the faults that are still in force.
    pub fn leaves_majority(&self, evening: &Evening, groups: &Groups) -> bool {
        let others = evening.strikes.iter().filter(|it| it.is_in_force(self.from_ms));
        let down = others.chain([self]).filter(|it| it.counts_as_down).flat_map(|it| &it.nodes);
        let down: Vec<_> = down.copied().collect();
        !groups.all_at(self.from_ms).any(|group| lacks_majority(group, &down))
    }

    /// Whether the group had a replica on these machines while they failed or came back.
    fn holds_replica_of(&self, group: GroupId, groups: &Groups) -> bool {
        let moments =
            [self.from_ms].into_iter().chain(self.until_ms).flat_map(|it| [it, it + FAILOVER_MS]);
        let mut sightings = moments.map(|at_ms| groups.at(group, at_ms));
        let has = |it: &GroupSighting| it.replicas.iter().any(|id| self.nodes.contains(id));
        !self.nodes.is_empty() && sightings.any(|it| it.is_none_or(has))
    }
}

/// Writes the history's `fault` and `outage` lines.
pub fn record(evening: &Evening, groups: &Groups, file: &Path) -> std::io::Result<()> {
    let (history, writing) = History::create(file, &evening.clock, evening.history_files)?;
    let rooms: Vec<_> = evening.shards.iter().flat_map(|shard| &shard.tally.rooms).collect();
    let clients = evening.shards.iter().flat_map(|shard| &shard.tally.clients);
    let sampled: Vec<_> =
        clients.filter(|it| rooms.iter().any(|(key, _)| *key == it.key)).collect();
    for strike in &evening.strikes {
        let last_ms = strike.until_ms.unwrap_or(f64::INFINITY);
        let connected = sampled.iter().filter(|client| {
            let during =
                client.edges.iter().filter(|it| (strike.from_ms..last_ms).contains(&it.0.into()));
            let mut edges = during.map(|it| it.1).chain(client.edge_at(strike.from_ms as u32));
            edges.any(|edge| strike.nodes.contains(&edge))
        });
        let connected: FxHashSet<_> = connected.map(|client| client.key).collect();
        let touched = rooms.iter().filter(|(key, group)| {
            connected.contains(key) || strike.holds_replica_of(*group, groups)
        });
        history.write(&Line::Fault {
            t: evening.start_t + strike.from_ms,
            until: evening.start_t + strike.until_ms.unwrap_or(strike.from_ms),
            machines: strike.machines,
            majority: strike.leaves_majority(evening, groups),
            rooms: touched.map(|(key, _)| key.to_string()).collect(),
            kind: &strike.kind,
        });
    }
    for (from_ms, until_ms, down) in certainly_down(evening) {
        let lost = |group| groups.at(group, from_ms).is_some_and(|it| lacks_majority(it, &down));
        for (key, _) in rooms.iter().filter(|(_, group)| lost(*group)) {
            let (t, until) = (evening.start_t + from_ms, evening.start_t + until_ms);
            history.write(&Line::Outage { t, until, room: &key.to_string() });
        }
    }
    writing.finish()
}

/// The spans in which one set of hosts was certainly unable to save.
fn certainly_down(evening: &Evening) -> Vec<(f64, f64, Vec<NodeId>)> {
    let end_ms = evening.workload.duration_s * 1e3;
    let spans = || evening.strikes.iter().filter_map(|it| Some((it.certain_ms?, &it.nodes)));
    let mut edges: Vec<_> =
        spans().flat_map(|((from, until), _)| [from, until.min(end_ms)]).collect();
    edges.sort_by(f64::total_cmp);
    let between = edges.windows(2).filter(|pair| pair[0] < pair[1]).map(|pair| {
        let covering = spans().filter(|((from, until), _)| *from <= pair[0] && pair[1] <= *until);
        (pair[0], pair[1], covering.flat_map(|(_, nodes)| nodes.iter().copied()).collect())
    });
    between.collect()
}
