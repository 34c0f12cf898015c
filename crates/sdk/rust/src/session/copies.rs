//! Notices that an edge no longer hears a browser whose turns still come over WebTransport.
//!
//! Copies alone can carry a match while the WebSocket stalls. But not every write is copied, and only the
//! WebSocket can fill a gap, so the edge may read no further. Only the answer to a `Ping` shows that it does.

use super::Session;
use crate::ConnId;
use ironfield_protocol::Time;
use ironfield_protocol::client::ClientMessage;
use std::time::Duration;

/// Once only copies have come for this long, the edge is pinged.
const PING_AFTER: Duration = Duration::from_millis(300);
/// How long it has to answer, beside three round trips. A congested edge has longer.
const ANSWER_WITHIN: Duration = Duration::from_millis(700);
const CONGESTED_ANSWER_WITHIN: Duration = Duration::from_secs(3);
pub(super) const HEARD_TOKEN: u32 = 3;

impl Session {
    /// Says that a connection's WebSocket has brought a message, even one whose bytes have come before, or else
    /// that a copy has brought new bytes over WebTransport.
    pub fn note_source(&mut self, now: Time, conn: ConnId, is_copy: bool) {
        if !is_copy {
            return self.edge_hears(conn);
        }
        if self.player_conn() != Some(conn) {
            return;
        }
        self.copied_since.take_if(|(copied, _)| *copied != conn);
        let (_, since) = *self.copied_since.get_or_insert((conn, now));
        if now >= since + PING_AFTER && self.route.unheard_from == Time::NEVER {
            let wait = if self.is_congested() { CONGESTED_ANSWER_WITHIN } else { ANSWER_WITHIN };
            self.route.unheard_from = now + wait + 3 * self.route.round_trip();
            self.out.send(now, conn, ClientMessage::Ping { token: HEARD_TOKEN });
        }
    }

    pub(super) fn edge_hears(&mut self, conn: ConnId) {
        if self.route.is_current(conn) {
            (self.copied_since, self.route.unheard_from) = (None, Time::NEVER);
        }
    }
}
