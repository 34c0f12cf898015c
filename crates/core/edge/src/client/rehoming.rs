//! Gives some players a new home, when the hosts find that this edge has more than its share.
//!
//! A player then moves as it returns home after a failure: it opens a standby there, and goes over once that has worked
//! for a while. So no turn is late, and a player that cannot reach its new home stays.

use crate::client::conn::Role;
use crate::overload::scheduler::{Class, Work};
use crate::{ConnId, Edge};
use ironfield_protocol::client::ServerMessage;
use ironfield_protocol::{NodeId, Time};

/// How many players are told in each sweep, which makes 200 a second.
const TOLD_PER_SWEEP: usize = 10;

/// The most players of one order. They have all moved by the time that the hosts measure again.
const PLAYERS_MAX: usize = 5000;

impl Edge {
    /// Chooses players for each of these nodes, until they are sent about that many turns a second.
    pub(crate) fn choose_players_to_rehome(&mut self, mut shares: Vec<(NodeId, u32)>) {
        let conns = (0..self.conns.span()).map(ConnId);
        let player = |id| {
            let client = self
                .conns
                .get_mut_quietly(id)?
                .client()
                .filter(|it| it.speaks_version_3 && it.is_at_turns())?;
            let feed = &self.feeds[client.feed];
            let (leader, hz) = (feed.route()?.host, u32::from(feed.spec.as_ref()?.turn_hz));
            (matches!(client.role, Role::Player(_)) && !feed.ended).then_some((
                client.feed.0,
                id,
                client.claim.serial,
                leader,
                hz,
            ))
        };
        let mut players = Vec::from_iter(conns.filter_map(player));
        // A match's players go together, so that its turns need not be sent to one more edge.
        players.sort_unstable_by_key(|it| it.0);
        // A player beside its leader saves a hop. So first go those who gain that, and last those who lose it.
        let own = self.settings.own_host;
        let ranks: [&dyn Fn(NodeId, NodeId) -> bool; 3] =
            [&|leader, to| leader == to, &|leader, _| Some(leader) != own, &|_, _| true];
        let untold = &mut self.rehoming;
        untold.clear();
        for may_go in ranks {
            players.retain(|&(_, id, serial, leader, hz)| {
                let open = shares.iter_mut().find(|it| 2 * it.1 > hz && may_go(leader, it.0));
                let Some((to, share)) = open.filter(|_| untold.len() < PLAYERS_MAX) else {
                    return true;
                };
                *share = share.saturating_sub(hz);
                untold.push((id, serial, *to));
                false
            });
        }
    }

    /// Tells a few of the chosen players. The sweep calls this.
    pub(crate) fn rehome_players(&mut self, now: Time) {
        let untold = &mut self.rehoming;
        for (id, serial, to) in untold.split_off(untold.len().saturating_sub(TOLD_PER_SWEEP)) {
            if let Some(conn) = self.conns.get_mut(id)
                && conn.client().is_some_and(|client| client.claim.serial == serial)
                && let Some(edges) = self.alternatives.list_for_home(to)
            {
                conn.notify(&ServerMessage::Home { edges });
                self.counts.players_rehomed += 1;
                self.scheduler.push(Class::Spectator, Work::Write(id), now);
            }
        }
    }

    /// Tells no more players, because a node has failed or is shunned, and its clients need the other edges' time.
    pub(crate) fn stop_rehoming(&mut self) {
        self.rehoming.clear();
    }
}
