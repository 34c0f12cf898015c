//! Asks clients to move when this edge's path to their leader keeps making turns late.
//!
//! The edge cannot tell by itself whether a move would help: the host may be slow, or every path may
//! be. So it tells the host that its pings are late, and the host says whose else are. Clients are
//! asked to move only if most of the other edges have had no late ping, and only to those edges.

use crate::client::alternatives::{MOVES_PER_SWEEP, OtherEdge, move_to};
use crate::overload::scheduler::{Class, Work};
use crate::upstream::connection::{PING_EVERY, SLOW_ROUND_TRIP};
use crate::{ConnId, Edge};
use ironfield_protocol::{NodeId, Time};
use std::time::Duration;

/// Late pings belong to one run if each follows the last within this.
const RUN_GAP_MAX: Duration = Duration::from_secs(15);

/// A run is more than a passing stall once it has this many late pings, and has lasted this long. By
/// then any other edge that is as late has told the host so.
const LASTING_PINGS: u32 = 3;
const LASTING_FOR: Duration = Duration::from_secs(4);

/// The host is told of a ping that is this late. A stall that makes one edge's ping late can meet
/// another's up to an interval later, and that edge must not pass for prompt.
const WORTH_TELLING: Duration = SLOW_ROUND_TRIP.saturating_sub(PING_EVERY);

/// A client that stays is asked again after this.
pub const ASK_AGAIN_AFTER: Duration = Duration::from_secs(60);

/// Clients are asked to move only for this long after a late ping, since the path may have healed.
const MOVING_FOR: Duration = Duration::from_secs(3);

#[derive(Clone, Copy)]
struct Run {
    began: Time,
    latest: Time,
    pings: u32,
}

/// How promptly one host answers this edge, and whether it answers others better.
#[derive(Default)]
pub struct Path {
    /// The shortest round trip. Lateness counts from it, because distance alone makes no turn late.
    best: Option<Duration>,
    run: Option<Run>,
    tells_until: Time,
    /// The edges that the host last named as prompt, if they were most of the others.
    better_edges: Vec<OtherEdge>,
}

impl Path {
    pub fn note_pong(&mut self, now: Time, round_trip: Duration) {
        let best = *self.best.insert(self.best.map_or(round_trip, |best| best.min(round_trip)));
        if self.run.take_if(|run| now - run.latest > RUN_GAP_MAX).is_some() {
            self.better_edges.clear();
        }
        if round_trip >= best + WORTH_TELLING {
            self.tells_until = now + RUN_GAP_MAX;
        }
        if round_trip >= best + SLOW_ROUND_TRIP {
            let run = self.run.get_or_insert(Run { began: now, latest: now, pings: 0 });
            (run.latest, run.pings) = (now, run.pings + 1);
        }
    }

    /// Whether distance alone is not known to make its round trips slow.
    pub fn is_short(&self) -> bool {
        self.best.is_none_or(|best| best < SLOW_ROUND_TRIP / 2)
    }

    pub fn has_been_late(&self, now: Time) -> bool {
        now < self.tells_until
    }

    /// Whether it is lastingly worse than the paths of most other edges.
    pub fn is_worse_than_most(&self) -> bool {
        let lasts = |run: Run| run.pings >= LASTING_PINGS && run.latest - run.began >= LASTING_FOR;
        self.run.is_some_and(lasts) && !self.better_edges.is_empty()
    }

    /// The edges to which the clients that depend on this path should move now, if they should.
    pub fn edges_to_move_to(&self, now: Time) -> Option<&[OtherEdge]> {
        let is_recent = self.run.is_some_and(|run| now - run.latest <= MOVING_FOR);
        (is_recent && self.is_worse_than_most()).then_some(&self.better_edges)
    }
}

impl Edge {
    /// Asks a client to move if its match's leader is better reached from other edges. The
    /// sweep calls this. The client is served on, so one that can reach no other edge plays on.
    pub(crate) fn move_off_slow_path(&mut self, now: Time, id: ConnId) {
        let Some(conn) = self.conns.get_mut(id) else { return };
        let Some(client) = conn.client() else { return };
        let route = self.feeds[client.feed].route();
        let edges = route.and_then(|it| self.upstreams[&it.host].path.edges_to_move_to(now));
        // A move would begin a snapshot again.
        if let Some(edges) = edges
            && client.is_at_turns()
            && client.asked_to_move_at.is_none_or(|at| now - at >= ASK_AGAIN_AFTER)
            && self.sweep.moves < MOVES_PER_SWEEP
        {
            cov_mark::hit!(client_moved_off_a_slow_path);
            client.asked_to_move_at = Some(now);
            self.sweep.moves += 1;
            let message = move_to(edges, client.claim.serial as usize);
            conn.notify(&message);
            self.scheduler.push(Class::Spectator, Work::Write(id), now);
        }
    }

    /// Takes a host's word on which edges' pings it answers promptly, and which late.
    pub(crate) fn on_paths(&mut self, now: Time, host: NodeId, prompt: &[NodeId], late: &[NodeId]) {
        let Some(upstream) = self.upstreams.get_mut(&host) else { return };
        let others = &self.alternatives.members;
        // The host's own edge needs no network to reach it, so it shows nothing.
        let count = |nodes: &[NodeId]| {
            let voters = others.iter().map(|edge| edge.address.node).filter(|&node| node != host);
            voters.filter(|node| nodes.contains(node)).count()
        };
        let is_worse = count(prompt) > count(late);
        let is_better = |node| prompt.contains(&node) && !self.shunned.includes(now, node);
        let better = others.iter().filter(|edge| is_worse && is_better(edge.address.node));
        upstream.path.better_edges = better.cloned().collect();
    }
}
