//! Works out what each injected fault did to the replica groups, and writes the faults into the
//! history.

use super::groups::Groups;
use super::reach;
use super::results::{FAILOVER_MS, InjectedFault, RunResults, Source, WITNESS_ERR_MS};
use crate::history::{Clock, History, Line};
use crate::tally::{ClientLog, GroupObservation};
use ironfield_protocol::{GroupId, NodeId};
use rustc_hash::FxHashMap;
use std::path::Path;

fn lacks_majority(group: &GroupObservation, down: &[NodeId]) -> bool {
    2 * group.replicas.iter().filter(|id| !down.contains(id)).count() <= group.replicas.len()
}

impl InjectedFault {
    /// Whether every group keeps a majority, with the faults that are still in force. A witnessed
    /// fault is always judged as if they did, so that it never earns the 30 s of a lost majority.
    pub fn leaves_majority(&self, results: &RunResults, groups: &Groups) -> bool {
        if self.is_witnessed() {
            return true;
        }
        let others = results.injected_faults.iter().filter(|it| it.is_in_force(self.from_ms));
        let down = others.chain([self]).filter(|it| it.counts_as_down).flat_map(|it| &it.nodes);
        let down: Vec<_> = down.copied().collect();
        !groups.all_at(self.from_ms).any(|group| lacks_majority(group, &down))
    }

    /// Whether the client was connected to these machines while the fault was in force.
    fn holds_edge_of(&self, client: &ClientLog) -> bool {
        let during = client.edges.iter().filter(|it| self.is_in_force(it.0.into()));
        let mut edges = during.map(|it| it.1).chain(client.edge_at(self.from_ms as u32));
        edges.any(|edge| self.nodes.contains(&edge))
    }

    /// Whether the group had a replica on these machines while they failed or came back.
    fn holds_replica_of(&self, group: GroupId, groups: &Groups) -> bool {
        let moments =
            [self.from_ms].into_iter().chain(self.until_ms).flat_map(|it| [it, it + FAILOVER_MS]);
        let mut observations = moments.map(|at_ms| groups.at(group, at_ms));
        let has = |it: &GroupObservation| it.replicas.iter().any(|id| self.nodes.contains(id));
        !self.nodes.is_empty() && observations.any(|it| it.is_none_or(has))
    }
}

/// Writes the history's `fault` and `outage` lines into `folder`. The faults that witnesses timed go
/// into a file of their own, so that the injector's error does not widen what they excuse.
pub fn record(results: &RunResults, groups: &Groups, folder: &Path) -> std::io::Result<()> {
    let (noted, seen): (Vec<_>, Vec<_>) =
        results.injected_faults.iter().partition(|it| it.source == Source::Injector);
    let files = results.history_files + u32::from(!seen.is_empty());
    let rooms: Vec<_> = results.shards.iter().flat_map(|shard| &shard.tally.rooms).collect();
    let mut sampled: FxHashMap<_, _> = rooms.iter().map(|(key, _)| (*key, Vec::new())).collect();
    for client in results.shards.iter().flat_map(|shard| shard.clients()) {
        sampled.entry(client.log.key).and_modify(|clients| clients.push(client));
    }
    let write = |history: &History, fault: &InjectedFault| {
        let touched = rooms.iter().filter(|(key, group)| match &sampled[key] {
            clients if fault.is_witnessed() => reach::touches(fault, clients, groups),
            clients => {
                clients.iter().any(|it| fault.holds_edge_of(it.log))
                    || fault.holds_replica_of(*group, groups)
            }
        });
        history.write(&Line::Fault {
            t: results.start_t + fault.from_ms,
            until: results.start_t + fault.until_ms.unwrap_or(fault.from_ms),
            machines: fault.machines,
            majority: fault.leaves_majority(results, groups),
            rooms: touched.map(|(key, _)| key.to_string()).collect(),
            kind: &fault.kind,
        });
    };
    if !seen.is_empty() {
        let clock = Clock { name: "witnesses".into(), err_ms: WITNESS_ERR_MS, origin_ns: 0 };
        let (history, writer) = History::create(&folder.join("witnesses.jsonl"), &clock, files)?;
        seen.into_iter().for_each(|fault| write(&history, fault));
        writer.finish()?;
    }
    let (history, writer) = History::create(&folder.join("faults.jsonl"), &results.clock, files)?;
    noted.into_iter().for_each(|fault| write(&history, fault));
    for (shard, seconds) in &results.starved {
        let seconds = Vec::from_iter(seconds.iter().map(|&it| f64::from(it)));
        for run in seconds.chunk_by(|a, b| a + 1.0 == *b) {
            let t = results.start_t + run[0] * 1e3;
            let (until, only) = (t + run.len() as f64 * 1e3, format!("shard-{shard}"));
            history.write(&Line::Starved { t, until, machines: 1, majority: true, only });
        }
    }
    for (from_ms, until_ms, down) in certainly_down(results) {
        let lost = |group| groups.at(group, from_ms).is_some_and(|it| lacks_majority(it, &down));
        for (key, _) in rooms.iter().filter(|(_, group)| lost(*group)) {
            let (t, until) = (results.start_t + from_ms, results.start_t + until_ms);
            history.write(&Line::Outage { t, until, room: &key.to_string() });
        }
    }
    writer.finish()
}

/// Returns the spans in which some hosts were certainly unable to save a turn, each with those
/// hosts.
fn certainly_down(results: &RunResults) -> Vec<(f64, f64, Vec<NodeId>)> {
    let end_ms = results.workload.duration_s * 1e3;
    let spans =
        || results.injected_faults.iter().filter_map(|it| Some((it.certain_ms?, &it.nodes)));
    let mut edges: Vec<_> =
        spans().flat_map(|((from, until), _)| [from, until.min(end_ms)]).collect();
    edges.sort_by(f64::total_cmp);
    let between = edges.windows(2).filter(|pair| pair[0] < pair[1]).map(|pair| {
        let covering = spans().filter(|((from, until), _)| *from <= pair[0] && pair[1] <= *until);
        (pair[0], pair[1], covering.flat_map(|(_, nodes)| nodes.iter().copied()).collect())
    });
    between.collect()
}
