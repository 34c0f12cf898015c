//! Asks clients to move when this edge's path to their leader keeps making turns late.
//!
//! The edge cannot tell by itself whether a move would help: the host may be slow, or every path may
//! be. So it tells the host that its pings are late, and the host says whose else are. Clients are
//! asked to move only if most of the other edges have had no late ping, and only to those edges.

use crate::client::alternatives::MOVES_PER_SWEEP;
use crate::client::other_edges::move_to;
use crate::overload::scheduler::{Class, Work};
use crate::{ConnId, Edge};
use ironfield_protocol::{NodeId, Time};
use std::time::Duration;

/// A client that stays is asked again after this.
const ASK_AGAIN_AFTER: Duration = Duration::from_secs(60);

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
    pub(crate) fn on_paths(&mut self, host: NodeId, prompt: &[NodeId], late: &[NodeId]) {
        let Some(upstream) = self.upstreams.get_mut(&host) else { return };
        let others = &self.alternatives.members;
        // The host's own edge needs no network to reach it, so it shows nothing.
        let count = |nodes: &[NodeId]| {
            let voters = others.iter().map(|edge| edge.address.node).filter(|&node| node != host);
            voters.filter(|node| nodes.contains(node)).count()
        };
        let is_worse = count(prompt) > count(late);
        let better = others.iter().filter(|edge| is_worse && prompt.contains(&edge.address.node));
        upstream.path.better_edges = better.cloned().collect();
    }
}
