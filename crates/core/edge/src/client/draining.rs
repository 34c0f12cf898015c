//! Sends a draining edge's clients to the edges that have room for them.
//!
//! A client moves to its standby if its `Move` lists that edge, and standbys are spread over the edges that its pass
//! knew. An edge that is new, or has just restarted, has none. So a `Move` leaves out the edges that are much fuller
//! than the emptiest, until enough clients have been sent there to level them.

use crate::overload::scheduler::{Class, Work};
use crate::{ConnId, Edge};
use ironfield_protocol::client::ServerMessage;
use ironfield_protocol::{EdgeAddress, Time};

/// Each sweep tells at least this many clients, and enough to tell all in as many sweeps, which take 3 s.
/// A crowd that moved at once would delay the turns at the edges that take it.
const TOLD_PER_SWEEP_MIN: usize = 100;
const SWEEPS_MAX: usize = 60;

/// Edges count as level if their threads differ by no more than this many players.
const LEVEL_WITHIN: usize = 500;

/// An edge to which clients can go.
struct Destination {
    address: EdgeAddress,
    /// Its players, with those that are on their way.
    players: usize,
    threads: usize,
    /// Whether it is of the kind that passes prefer, host or gateway. The others are always listed, and last.
    is_preferred: bool,
}

impl Destination {
    fn fullness(&self) -> usize {
        self.players / self.threads
    }
}

#[derive(Default)]
pub struct Exodus {
    destinations: Vec<Destination>,
    untold: Vec<ConnId>,
    told_per_sweep: usize,
}

impl Exodus {
    /// The edges for the next client, emptiest first. Each of this node's `threads` is sending one the same way.
    fn next_list(&mut self, threads: usize) -> Vec<EdgeAddress> {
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

impl Edge {
    /// Asks every client to move to one of `edges`, which are in a pass's order, and admits no more.
    pub fn drain(&mut self, now: Time, edges: Vec<EdgeAddress>) {
        self.draining = true;
        self.feeds.keys().into_iter().for_each(|key| self.report_overdue_turn(key));
        let members = &self.alternatives.members;
        let member = |edge: &EdgeAddress| members.iter().find(|it| it.address.node == edge.node);
        let kind = |edge: &EdgeAddress| member(edge).map(|it| it.is_gateway);
        let preferred = edges.first().map(kind);
        let destination = |address: EdgeAddress| Destination {
            players: member(&address).map_or(0, |it| it.players),
            threads: member(&address).map_or(1, |it| it.threads.max(1)),
            is_preferred: Some(kind(&address)) == preferred,
            address,
        };
        let destinations = edges.into_iter().map(destination).collect();
        let conns = (0..self.conns.span()).map(ConnId);
        let untold = Vec::from_iter(conns.filter(|&id| self.conns.client(id).is_some()));
        let told_per_sweep = untold.len().div_ceil(SWEEPS_MAX).max(TOLD_PER_SWEEP_MIN);
        self.exodus = Exodus { destinations, untold, told_per_sweep };
        self.go_on_draining(now);
    }

    /// Tells some more of a draining edge's clients to move. The sweep calls this.
    pub(crate) fn go_on_draining(&mut self, now: Time) {
        let threads = self.alternatives.own.as_ref().map_or(1, |own| own.threads.max(1));
        let it = &mut self.exodus;
        for id in it.untold.split_off(it.untold.len().saturating_sub(it.told_per_sweep)) {
            if let Some(conn) = self.conns.get_mut(id)
                && conn.client().is_some()
            {
                conn.notify(&ServerMessage::Move { edges: it.next_list(threads) });
                self.scheduler.push(Class::Spectator, Work::Write(id), now);
            }
        }
    }
}
