//! Sends clients away, and frees what they held.

use crate::client::conn::{ConnState, Role};
use crate::overload::scheduler::{Class, Work};
use crate::sweep::PING_MISSED_AFTER;
use crate::{ConnId, Edge};
use ironfield_protocol::Time;
use ironfield_protocol::client::{CloseReason, ServerMessage};
use ironfield_protocol::upstream::ToHost;

/// The reason why a client is disconnected, and a line of detail for whoever reads its log.
pub type Disconnect = (CloseReason, &'static str);

/// What the clients of a feed are told that the leader has refused for this reason.
pub fn refused(why: CloseReason) -> Disconnect {
    match why {
        CloseReason::Ended => (why, "cut off: 0 turns were kept, and the match cannot go on"),
        _ => (why, "the match's leader refused this edge"),
    }
}

impl Edge {
    /// Disconnects a connection because a newer one, at another edge of this node, makes the same
    /// use of its pass.
    pub fn displace(&mut self, now: Time, id: ConnId) {
        self.disconnect(now, id, CloseReason::Displaced, "");
    }

    /// Disconnects a client: frees its place, and queues a `Bye` behind its other notices.
    pub(crate) fn disconnect(&mut self, now: Time, id: ConnId, why: CloseReason, detail: &str) {
        if matches!(why, CloseReason::Unreachable | CloseReason::Overloaded)
            && let Some(client) = self.conns.client(id)
            && matches!(client.role, Role::Player(_))
        {
            let key = client.feed;
            self.report_overdue_turn(key);
        }
        self.release(now, id);
        let Some(conn) = self.conns.get_mut(id) else { return };
        if why == CloseReason::Displaced {
            conn.take_back_welcome();
        }
        conn.notify(&ServerMessage::Bye { why, detail });
        self.scheduler.push(Class::Turn, Work::Write(id), now);
        match why {
            CloseReason::Ended | CloseReason::Displaced => {}
            CloseReason::Unreachable => self.counts.unreachable += 1,
            CloseReason::Overloaded => self.counts.overloaded += 1,
            _ => self.counts.rejected += 1,
        }
    }

    /// Gives up whatever place the connection holds.
    pub(crate) fn release(&mut self, now: Time, id: ConnId) {
        // A driver may find a connection broken before its first tick after a freeze.
        self.discount_freeze(now);
        self.release_standby(id);
        let Some(conn) = self.conns.get_mut(id) else { return };
        if let Some(account) = conn.account.take() {
            self.debts.close(account, conn.meter);
        }
        let client = match std::mem::replace(&mut conn.state, ConnState::Closing) {
            ConnState::Admitted(client) => client,
            ConnState::Unauthenticated { .. } => {
                return self.gate.leave(now, id, &mut self.scheduler);
            }
            ConnState::Standby(_) => return,
            closing @ (ConnState::Closing | ConnState::Lingering { .. }) => {
                return conn.state = closing;
            }
        };
        let feed = &mut self.feeds[client.feed];
        feed.waiters.remove(&id);
        feed.last_wanted_at = now;
        self.capacity.remove(client.claim);
        match client.role {
            Role::Player(player) => {
                feed.seats[player.seat].put_receipt(&mut conn.notices);
                feed.seats[player.seat].set_player(None);
                let silence = Some(now - conn.heard_at).filter(|&it| it >= PING_MISSED_AFTER);
                self.counts.players_silent += u64::from(silence.is_some());
                if let Some(route) = feed.route() {
                    let silent_ms = silence.map_or(0, |it| it.as_millis() as u32);
                    let (seat, conn) = (player.seat, client.claim.serial);
                    self.upstream(route).send(&ToHost::Detach {
                        feed: route.id,
                        seat,
                        conn,
                        silent_ms,
                    });
                }
            }
            Role::Spectator { view, packets_per_s, .. } => {
                self.counts.spectator_packets -= packets_per_s as usize;
                feed.views.remove(&view);
            }
        }
    }
}
