//! Carries the room's request for a state's parts to a player, and the answer back. Neither is kept,
//! since the room asks again.

use crate::feed::FeedKey;
use crate::overload::scheduler::{Class, Work};
use crate::{ConnId, Edge};
use ironfield_protocol::client::ServerMessage;
use ironfield_protocol::upstream::ToHost;
use ironfield_protocol::{Seat, StateHash, Time, TurnNumber};

impl Edge {
    pub(crate) fn ask_for_parts(&mut self, now: Time, key: FeedKey, seat: Seat, turn: TurnNumber) {
        if let Some(id) = self.feeds[key].player(seat)
            && let Some(conn) = self.conns.get_mut(id)
            && let Some(client) = conn.client().filter(|client| client.is_welcomed())
            && let Some(owed) = client.role.player().and_then(|it| it.parts_owed.as_mut())
        {
            *owed = owed.saturating_add(1);
            conn.notify(&ServerMessage::PartsWanted { turn });
            self.scheduler.push(Class::Turn, Work::Write(id), now);
        }
    }

    /// Forwards one answer for each request, and no more.
    pub(crate) fn forward_parts(
        &mut self,
        id: ConnId,
        turn: TurnNumber,
        hash: StateHash,
        parts: &[u8],
    ) {
        let client = self.conns.client(id).expect("its bytes are being read");
        let (route, player) = (self.feeds[client.feed].route(), client.role.player());
        let player = player.expect("only players have parts");
        let Some(owed @ 1..) = &mut player.parts_owed else { return };
        *owed -= 1;
        let seat = player.seat;
        if let Some(route) = route
            && let upstream = self.upstream(route)
            && !upstream.is_crowded()
        {
            upstream.send(&ToHost::Parts { feed: route.id, seat, turn, hash, parts });
        }
    }
}
