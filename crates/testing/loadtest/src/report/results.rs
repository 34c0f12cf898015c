//! The input of a report: every shard's tally, and the faults that were injected.

use crate::history::Clock;
use crate::lag::Lag;
use crate::plan::MatchKey;
use crate::tally::{Tally, Violations};
use crate::workload::Workload;
use ironfield_protocol::NodeId;
use serde::Serialize;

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

    pub fn is_in_force(&self, at_ms: f64) -> bool {
        self.from_ms <= at_ms && self.until_ms.is_none_or(|until| at_ms < until)
    }
}
