//! How many spectators a cell's edges have the time for, and how many are still to come.

use crate::admission::blocks;
use crate::admission::costs::Costs;
use crate::admission::demand::{RequestId, Watched};
use crate::admission::supply::Supply;
use ironfield_core_membership::load::{Effort, NodeLimits, NodeLoad};
use ironfield_protocol::Time;
use ironfield_protocol::{MatchId, NodeId};
use std::collections::BTreeMap;
use std::time::Duration;

/// The thousandths of an edge thread that spectators may have. A host's machine also has turns to save.
const OF_A_HOSTS_THREAD: u64 = 150;
const OF_A_GATEWAYS_THREAD: u64 = 800;

/// For how long a pass counts if an older node asks for it, and so does not say when it expires.
const UNDATED_PASS_COUNTS_FOR: Duration = Duration::from_secs(30);

/// How long a match's passes go unused before somebody looks whether it is over, and then again.
const CHECK_AFTER: Duration = Duration::from_secs(5);

/// The packets a second that a cell can send to spectators with one machine or zone gone, beside its players' work.
pub fn packets_max(nodes: &[NodeLoad]) -> Option<u64> {
    let efforts = || nodes.iter().filter_map(|node| Some(node.load.as_ref()?.effort));
    let spare = |supply: Supply, used: fn(Effort) -> u64| {
        supply.usable().map(|usable| usable.saturating_sub(efforts().map(used).sum()))
    };
    let allowed = |limits: &NodeLimits| {
        limits.edge_threads
            * if limits.rooms > 0 { OF_A_HOSTS_THREAD } else { OF_A_GATEWAYS_THREAD }
    };
    let millicores = spare(Supply::of(nodes, allowed), |_| 0)?
        .min(spare(Supply::of(nodes, |it| 1000 * it.edge_threads), |it| it.edge)?)
        .min(spare(Supply::of_cores(nodes), Effort::total)?);
    Some(1_000_000 * millicores / Costs::of(nodes).edge)
}

struct Issued {
    count: u64,
    watched: Option<Watched>,
    request: RequestId,
    expires: Time,
    check_at: Time,
}

/// The spectators' passes that have been issued and not used, oldest first.
///
/// No edge says whose pass was used. So an arrival is set against the newest, and those that are never used grow old.
#[derive(Default)]
pub struct UnusedPasses {
    issued: Vec<Issued>,
    connected: u64,
    arrivals: BTreeMap<NodeId, u64>,
    /// The blocks that nodes are issuing passes from: the packets a second of each place, and when it lapses.
    blocks: BTreeMap<NodeId, (u32, Time)>,
    /// Spectators who have come before their passes were reported.
    early: u64,
}

impl UnusedPasses {
    pub fn add(&mut self, now: Time, count: u64, watched: Option<Watched>, request: RequestId) {
        let lifetime = watched.map(|it| Duration::from_secs(it.lifetime_s.into()));
        let expires = now + lifetime.unwrap_or(UNDATED_PASS_COUNTS_FOR);
        self.issued.push(Issued { count, watched, request, expires, check_at: now + CHECK_AFTER });
    }

    /// Counts a block for `node`, in place of any that it has.
    pub fn add_block(&mut self, now: Time, node: NodeId, packets_per_s: u32) {
        self.blocks.insert(node, (packets_per_s, now + blocks::COUNTED_FOR));
    }

    fn places_in_blocks(&self) -> u64 {
        self.blocks.len() as u64 * u64::from(blocks::PLACES)
    }

    pub fn release(&mut self, request: RequestId) {
        self.issued.retain(|it| it.request != request);
    }

    /// Takes how many spectators are `connected`, and how many have ever arrived at each node.
    pub fn settle(&mut self, now: Time, connected: u64, arrivals: &[(NodeId, u64)]) {
        let mut arrived = 0;
        for &(node, total) in arrivals {
            let before = self.arrivals.entry(node).or_insert(total);
            // A silent node's load is empty.
            if total > 0 {
                arrived += total.saturating_sub(std::mem::replace(before, total));
            }
        }
        // An older node reports no arrivals.
        let rise = connected.saturating_sub(std::mem::replace(&mut self.connected, connected));
        arrived = arrived.max(rise) + self.early;
        for issued in self.issued.iter_mut().rev() {
            let used = arrived.min(issued.count);
            (arrived, issued.count) = (arrived - used, issued.count - used);
        }
        self.issued.retain(|it| it.count > 0 && now < it.expires);
        self.blocks.retain(|_, &mut (_, until)| now < until);
        self.early = arrived.min(self.places_in_blocks());
    }

    pub fn count(&self) -> u64 {
        self.issued.iter().map(|it| it.count).sum::<u64>() + self.places_in_blocks()
    }

    pub fn packets_per_s(&self) -> u64 {
        let of = |it: &Issued| Some(it.count * u64::from(it.watched?.packets_per_s));
        let of_blocks = self.blocks.values().map(|it| u64::from(it.0) * u64::from(blocks::PLACES));
        self.issued.iter().filter_map(of).chain(of_blocks).sum()
    }

    /// Of the matches that are due to be checked for being over, the one with the most unused passes.
    pub fn next_to_check(&mut self, now: Time) -> Option<MatchId> {
        let mut counts = BTreeMap::<_, u64>::new();
        for it in self.issued.iter().filter(|it| now >= it.check_at) {
            it.watched.inspect(|watched| *counts.entry(watched.id).or_default() += it.count);
        }
        let (id, _) = counts.into_iter().max_by_key(|&(_, count)| count)?;
        let own = self.issued.iter_mut().filter(|it| it.is_for(id));
        own.for_each(|it| it.check_at = now + CHECK_AFTER);
        Some(id)
    }

    pub fn release_match(&mut self, id: MatchId) {
        self.issued.retain(|it| !it.is_for(id));
    }
}

impl Issued {
    fn is_for(&self, id: MatchId) -> bool {
        self.watched.is_some_and(|it| it.id == id)
    }
}
