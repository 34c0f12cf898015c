//! Whether the cell's edges are too busy to let callers in. A player who has lost its edge cannot come back meanwhile.

use ironfield_protocol::beat::Beats;
use ironfield_protocol::{NodeId, Time};
use std::collections::BTreeMap;
use std::time::Duration;

/// How long a report counts. A full thread may take seconds over one pass, and its callers have backed off.
const REPORT_COUNTS_FOR: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct FullEdges {
    /// For each node that is full or has had players, when it last reported, and when one of its threads was last full.
    nodes: BTreeMap<NodeId, (Time, Option<Time>)>,
}

impl FullEdges {
    /// Takes the report of one edge thread, which has sent its players this many turns so far.
    pub fn on_report(&mut self, now: Time, node: NodeId, beats: Beats, player_turns: u64) {
        let full_at = (beats.busy >= Beats::FULL).then_some(now);
        if full_at.is_some() || player_turns > 0 {
            let known = self.nodes.entry(node).or_default();
            *known = (now, full_at.or(known.1));
        }
    }

    /// Whether half of the nodes or more are full. A caller may not know the others, or be able to reach them.
    pub fn keep_callers_out(&mut self, now: Time) -> bool {
        let counts = |at| now - at < REPORT_COUNTS_FOR;
        self.nodes.retain(|_, &mut (at, _)| counts(at));
        let full = self.nodes.values().filter(|it| it.1.is_some_and(counts)).count();
        full > 0 && 2 * full >= self.nodes.len()
    }
}
