//! The input of a report: every shard's tally, and the faults that were injected.

use crate::history::Clock;
use crate::lag::Lag;
use crate::placement::host_of;
use crate::plan::MatchKey;
use crate::tally::{ClientLog, Tally, Violations};
use crate::witness::record::Span;
use crate::workload::Workload;
use ironfield_protocol::NodeId;
use serde::Serialize;
use std::collections::{BTreeMap, BTreeSet};

/// How long after a machine fails or returns P8 (failover in 2 s) allows a match to be disturbed.
pub const FAILOVER_MS: f64 = 2000.0;
/// The most by which a witness's times can be wrong.
pub const WITNESS_ERR_MS: f64 = 50.0;

/// Everything that was measured in a run, and the faults that were injected.
pub struct RunResults {
    pub workload: Workload,
    pub shards: Vec<Shard>,
    pub injected_faults: Vec<InjectedFault>,
    /// The violations that no shard knows of, such as a server's crash.
    pub violations: Violations,
    /// The clock by which the faults were timed.
    pub clock: Clock,
    /// When the measured time starts on that clock, in milliseconds.
    pub start_t: f64,
    pub history_files: u32,
    /// A summary of the machines, or `None` if the run was on one machine.
    pub machines: Option<Machines>,
    /// For each shard, the seconds in which its bots' times are set aside, because their own machine was starved.
    pub starved: BTreeMap<u32, BTreeSet<u32>>,
}

pub struct Shard {
    pub index: u32,
    pub tally: Tally,
    /// Whether the shard's own machine was made to fail and never came back, in which case its times
    /// say nothing about the servers.
    pub is_lost: bool,
}

#[derive(Clone, Debug, Default, Serialize)]
pub struct Machines {
    pub count: u32,
    pub failed: Vec<u32>,
    /// The failed machines that came back, and whose bots count from then on.
    pub returned: Vec<u32>,
    /// The number of bots on failed machines. No timing metric includes them until they are back.
    pub bots_left_out: u64,
    /// The number of sampled matches that had a client on a failed machine, and so have no complete
    /// history.
    pub samples_left_out: u64,
}

/// A fault as it was really injected. Its times are milliseconds into the measured time.
#[derive(Clone, Debug)]
pub struct InjectedFault {
    pub kind: String,
    pub target: String,
    /// The hosts and gateways that it hit. The list is empty for a fault of etcd or of the archive.
    pub nodes: Vec<NodeId>,
    /// How many machines failed at that moment, through this fault or another.
    pub machines: usize,
    pub from_ms: f64,
    /// When it was undone, or `None` if it never was.
    pub until_ms: Option<f64>,
    /// The span in which its hosts certainly could not help to save a turn.
    pub certain_ms: Option<(f64, f64)>,
    /// Whether its hosts count as down when deciding if a group kept its majority.
    pub counts_as_down: bool,
    pub source: Source,
}

/// How a fault and its times are known.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Source {
    Injector,
    /// The injector noted it at `injected_ms`, and the witnesses of the machine's peers timed it.
    Peers {
        injected_ms: f64,
    },
    /// Nobody injected it. It is a *witnessed* fault: a stall or a silence that the rule counts.
    Rule,
}

impl Shard {
    pub fn clients(&self) -> impl Iterator<Item = Placed<'_>> {
        self.tally.clients.iter().map(|log| Placed { beside: host_of(self.index), log })
    }
}

impl RunResults {
    pub fn population_of(&self, key: MatchKey) -> usize {
        let mut end = 0;
        let holds = |it: &crate::workload::Population| {
            end += it.count;
            key.slot < end
        };
        self.workload.matches.iter().position(holds).unwrap_or(0)
    }

    pub fn lag(&self) -> Lag {
        let mut lag = Lag::default();
        self.shards.iter().filter(|it| !it.is_lost).for_each(|it| lag.add(&it.tally.lag));
        lag
    }

    pub fn period_ms(&self, key: MatchKey) -> f64 {
        1e3 / f64::from(self.workload.matches[self.population_of(key)].turn_hz)
    }
}

impl InjectedFault {
    pub fn title(&self) -> String {
        let nodes: Vec<_> = self.nodes.iter().map(NodeId::to_string).collect();
        match nodes.len() {
            0 => format!("{} of {}", self.kind, self.target),
            1 => format!("{} of {} (node {})", self.kind, self.target, nodes[0]),
            _ => format!("{} of {} (nodes {})", self.kind, self.target, nodes.join(", ")),
        }
    }

    pub fn is_witnessed(&self) -> bool {
        self.source == Source::Rule
    }

    /// Returns the most by which its times can be wrong.
    pub fn err_ms(&self, injector_err_ms: f64) -> f64 {
        if self.source == Source::Injector { injector_err_ms } else { WITNESS_ERR_MS }
    }

    /// Returns the spans that P8 excuses: one from the failure, and one from the return.
    pub fn excused(&self, injector_err_ms: f64) -> impl Iterator<Item = Span> {
        let err = self.err_ms(injector_err_ms);
        let edges = [self.from_ms].into_iter().chain(self.until_ms);
        edges.map(move |edge| edge - err..edge + FAILOVER_MS + err)
    }

    pub fn is_in_force(&self, at_ms: f64) -> bool {
        self.from_ms <= at_ms && self.until_ms.is_none_or(|until| at_ms < until)
    }
}

/// A client, and the host that shares its machine.
#[derive(Clone, Copy)]
pub struct Placed<'a> {
    pub beside: NodeId,
    pub log: &'a ClientLog,
}
