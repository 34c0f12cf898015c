//! Which edges send players to which.
//!
//! Each edge thread reports how many live turns it has written to players. A node is compared only with its own kind, since
//! passes send players to gateways first, and to hosts that avoid leading last. Its fair share is in proportion to its threads.

use crate::ids::EdgeId;
use ironfield_protocol::{NodeId, Time};
use std::collections::BTreeMap;
use std::time::Duration;

/// Players stay where they are for this long after any trouble or any move of theirs. By then those that are going home
/// by themselves have arrived, and the groups have usually moved.
const WAIT: Duration = Duration::from_secs(60);

/// The last part of that wait, over which the load is measured.
const MEASURED_FOR: Duration = Duration::from_secs(10);

/// A thread reports every 150 ms, so one that has not for this long is gone or in trouble.
const FRESH_FOR: Duration = Duration::from_secs(2);

/// Players move if two nodes' threads differ by this share of the mean, in percent.
const UNEVEN_FROM_PERCENT: u64 = 20;

/// For each thread that has too much, the turns a second whose players it should send to each other node.
pub type Orders = BTreeMap<EdgeId, Vec<(NodeId, u32)>>;

#[derive(Default)]
pub struct PlayerBalance {
    /// Each thread's node, its count of turns, and when it reported that.
    reports: BTreeMap<EdgeId, (NodeId, u64, Time)>,
    /// The counts at the start of the measurement, and when they were taken. They are taken anew until the wait is over.
    counts: BTreeMap<EdgeId, u64>,
    counted_at: Time,
    waits_until: Time,
}

impl PlayerBalance {
    pub fn on_report(&mut self, now: Time, edge: EdgeId, node: NodeId, player_turns: u64) {
        self.reports.insert(edge, (node, player_turns, now));
    }

    pub fn wait(&mut self, now: Time) {
        self.reports.retain(|_, &mut (.., at)| now - at < FRESH_FOR);
        self.waits_until = now + (WAIT - MEASURED_FOR);
    }

    /// Call this about once a second while the cell is calm. Fewer than `least` turns a second are not worth moving.
    /// Players go only to a node that `has_room`.
    pub fn review<K: Ord>(
        &mut self,
        now: Time,
        kind: impl Fn(NodeId) -> K,
        has_room: impl Fn(NodeId) -> bool,
        least: u64,
    ) -> Orders {
        let is_steady = self.reports.keys().eq(self.counts.keys())
            && self.reports.values().all(|&(.., at)| now - at < FRESH_FOR);
        let (mut orders, span) = (Orders::new(), now - self.counted_at);
        if !is_steady {
            self.wait(now);
        } else if now > self.waits_until && span >= MEASURED_FOR {
            let mut kinds = BTreeMap::<_, BTreeMap<_, Vec<_>>>::new();
            for (&edge, &(node, count, _)) in &self.reports {
                let turns = count.saturating_sub(self.counts[&edge]).min(u32::MAX.into());
                let rate = 1000 * turns / span.as_millis() as u64;
                kinds.entry(kind(node)).or_default().entry(node).or_default().push((edge, rate));
            }
            kinds.values().for_each(|nodes| orders.extend(even_out(nodes, &has_room, least)));
            self.waits_until = now;
            if !orders.is_empty() {
                self.wait(now);
            }
        }
        if now <= self.waits_until {
            self.counted_at = now;
            self.counts = self.reports.iter().map(|(&edge, it)| (edge, it.1)).collect();
        }
        orders
    }
}

/// Takes the turns a second of each node's threads.
fn even_out(
    nodes: &BTreeMap<NodeId, Vec<(EdgeId, u64)>>,
    has_room: impl Fn(NodeId) -> bool,
    least: u64,
) -> Orders {
    let sum = |threads: &[(EdgeId, u64)]| threads.iter().map(|it| it.1).sum::<u64>();
    let each = |threads: &Vec<_>| sum(threads) / threads.len() as u64;
    let mean = each(&nodes.values().flatten().copied().collect());
    let emptiest = nodes.iter().filter(|it| has_room(*it.0)).map(|it| each(it.1)).min();
    let gap = nodes.values().map(each).max().zip(emptiest).map_or(0, |(most, least)| most - least);
    let fair = |threads: &Vec<_>| mean * threads.len() as u64;
    let lacks = nodes.iter().map(|(&node, it)| (node, fair(it).saturating_sub(sum(it))));
    let mut lacks = Vec::from_iter(lacks.filter(|it| it.1 > 0));
    let lacking = lacks.iter().map(|it| it.1).sum::<u64>();
    lacks.retain(|it| has_room(it.0));
    let mut orders = Orders::new();
    if 100 * gap <= UNEVEN_FROM_PERCENT * mean
        || lacks.iter().map(|it| it.1).sum::<u64>() < least.max(1)
    {
        return orders;
    }
    for threads in nodes.values().filter(|it| sum(it) > fair(it)) {
        for &(edge, rate) in threads {
            let excess = (sum(threads) - fair(threads)) * rate / sum(threads);
            let shares = lacks.iter().map(|&(to, lack)| (to, (excess * lack / lacking) as u32));
            orders.insert(edge, shares.collect());
        }
    }
    orders
}
