//! The order in which a client tries edges that are equally good.

use crate::{Digest, MatchId, NodeId};

/// One shuffle of a cell's edges, in which each comes first in proportion to its threads.
#[derive(Clone, Copy)]
pub struct EdgeOrder([u8; 16]);

impl EdgeOrder {
    /// The order that all of a match's players share, so that they stay together even after their
    /// edge has died. A turn then crosses one upstream connection, and a failover opens one feed.
    pub fn for_players_of(id: MatchId) -> EdgeOrder {
        EdgeOrder(id.0)
    }

    /// A random order. Each spectator has its own, so that a crowd spreads over the edges.
    pub fn drawn(random: u128) -> EdgeOrder {
        EdgeOrder(random.to_le_bytes())
    }

    /// The place of an edge that has this many threads. The edge with the lowest rank is tried
    /// first.
    pub fn rank(self, edge: NodeId, threads: usize) -> u64 {
        let Digest([a, b, c, d, ..]) = Digest::of(&[&self.0[..], &edge.0.to_le_bytes()].concat());
        let chance = f64::from(u32::from_le_bytes([a, b, c, d])) / f64::from(u32::MAX);
        (-chance.ln() / threads.max(1) as f64 * 1e12) as u64
    }
}
