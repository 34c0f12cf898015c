//! Carries signals between players and their room's leader, which knows who holds each seat. None is
//! kept, so one that meets a failover is lost.

use crate::feed::FeedKey;
use crate::overload::scheduler::{Class, Work};
use crate::{ConnId, Edge};
use ironfield_protocol::client::ServerMessage;
use ironfield_protocol::signal::SIGNAL_BYTES_MAX;
use ironfield_protocol::upstream::ToHost;
use ironfield_protocol::{Seat, SeatSet, Time};

/// A player gets no more signals while this many bytes of its notices are unwritten.
pub const UNWRITTEN_BYTES_MAX: usize = 16 << 10;

impl Edge {
    pub(crate) fn forward_signal(&mut self, id: ConnId, to: SeatSet, payload: &[u8]) {
        let client = self.conns.client(id).expect("its bytes are being read");
        let (route, player) = (self.feeds[client.feed].route(), client.role.player());
        let seat = player.expect("only players signal").seat;
        if let Some(route) = route.filter(|_| payload.len() <= SIGNAL_BYTES_MAX)
            && let upstream = self.upstream(route)
            && !upstream.is_crowded()
        {
            upstream.send(&ToHost::Signal { feed: route.id, seat, to, payload });
        }
    }

    pub(crate) fn deliver_signal(
        &mut self,
        now: Time,
        key: FeedKey,
        to: &[(Seat, u64)],
        signal: &ServerMessage,
    ) {
        for &(seat, serial) in to {
            if let Some((id, client)) = self.seated(key, seat, serial)
                && client.speaks_version_2
                && client.is_welcomed()
                && let Some(conn) = self.conns.get_mut(id)
                && conn.notices.len() < UNWRITTEN_BYTES_MAX
            {
                conn.notify(signal);
                self.scheduler.push(Class::Turn, Work::Write(id), now);
            }
        }
    }
}
