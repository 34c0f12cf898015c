//! Chooses the edges that have room for a draining edge's clients.
//!
//! A client moves to its standby if its `Move` lists that edge, and standbys are spread over the edges that its pass
//! knew. An edge that is new, or has just restarted, has none. So a `Move` leaves out the edges that are much fuller
//! than the emptiest, until enough clients have been sent there to level them.

use crate::interface::ConnId;
use ironfield_protocol::EdgeAddress;

/// Edges count as level if their threads differ by no more than this many players.
const LEVEL_WITHIN: usize = 500;

/// An edge to which clients can go.
pub struct Destination {
    pub address: EdgeAddress,
    /// Its players, with those that are on their way.
    pub players: usize,
    pub threads: usize,
    /// Whether it is of the kind that passes prefer, host or gateway. The others are always listed, and last.
    pub is_preferred: bool,
}

impl Destination {
    fn fullness(&self) -> usize {
        self.players / self.threads
    }
}

/// A drain that is under way.
#[derive(Default)]
pub struct Exodus {
    pub destinations: Vec<Destination>,
    pub untold: Vec<ConnId>,
    pub told_per_sweep: usize,
}

impl Exodus {
    /// The edges for the next client, emptiest first. Each of this node's `threads` is sending one the same way.
    pub fn next_list(&mut self, threads: usize) -> Vec<EdgeAddress> {
        self.destinations.sort_by_key(|it| (!it.is_preferred, it.fullness()));
        let Some(emptiest) = self.destinations.first_mut() else { return Vec::new() };
        let (level, offered) = (emptiest.fullness() + LEVEL_WITHIN, emptiest.address.transports());
        emptiest.players += threads;
        // This edge does not know which transports the client can use.
        let has_more = |it: &Destination| {
            it.address.transports().into_iter().zip(offered).any(|(its, offered)| its && !offered)
        };
        let is_listed =
            |it: &&Destination| !it.is_preferred || it.fullness() <= level || has_more(it);
        self.destinations.iter().filter(is_listed).map(|it| it.address.clone()).collect()
    }
}
