//! Passes a player's signal on to the edges of the seats that it is for. Nothing of it is saved.

use crate::context::Context;
use crate::feeds::Feed;
use crate::leader::subscribers::{Holder, Subscribers};
use ironfield_protocol::format::Needs;
use ironfield_protocol::signal::{SIGNAL_BYTES_MAX, SignalRate};
use ironfield_protocol::upstream::ToEdge;
use ironfield_protocol::{Seat, SeatSet};
use std::collections::BTreeMap;

impl Subscribers {
    /// Sends a signal once to each feed that holds some of the seats `to`. The seats that have
    /// `departed` only watch, so they neither send nor get one.
    pub(super) fn signal(
        &mut self,
        from: Seat,
        to: SeatSet,
        payload: &[u8],
        departed: SeatSet,
        cx: &mut Context,
    ) {
        if departed.contains(from)
            || payload.len() > SIGNAL_BYTES_MAX
            || !self.signal_rates.entry(from).or_default().admit(cx.now, to, SignalRate::ROOM_BURST)
        {
            return;
        }
        let mut by_feed = BTreeMap::<_, Vec<_>>::new();
        for seat in (to - departed).iter() {
            if let Some(Holder { feed: Feed { edge, id }, conn }) = self.places[seat].holder {
                by_feed.entry((edge, id)).or_default().push((seat, conn));
            }
        }
        for ((edge, feed), to) in by_feed {
            if let Some(needs) = Needs::met_by(cx.out.edge_format(edge)) {
                cov_mark::hit!(signal_is_passed_on);
                cx.out.edge(edge, &ToEdge::Signal { needs, feed, from, to, payload });
            }
        }
    }
}
