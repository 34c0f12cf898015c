//! Asks a draining edge's clients to move, some in each sweep.

use crate::client::exodus::{Destination, Exodus};
use crate::overload::scheduler::{Class, Work};
use crate::{ConnId, Edge};
use ironfield_protocol::client::ServerMessage;
use ironfield_protocol::{EdgeAddress, Time};

/// Each sweep tells at least this many clients, and enough to tell all in as many sweeps, which take 3 s.
/// A crowd that moved at once would delay the turns at the edges that take it.
const TOLD_PER_SWEEP_MIN: usize = 100;
const SWEEPS_MAX: usize = 60;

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
