//! Tells edges which of their players' hash reports are saved. No turn shows that, and an edge keeps
//! each report for the next leader until it is told.

use crate::leader::state::{Leading, Led};
use crate::leader::subscribers::Holder;
use ironfield_protocol::Seat;
use ironfield_protocol::upstream::ToEdge;

/// How many reports and vouches of one connection have gone into records.
pub struct Receipt {
    holder: Holder,
    seat: Seat,
    reports: u64,
}

impl Led {
    /// Adds the receipts that follow from the tick which the room has just closed.
    pub(super) fn collect_receipts(&mut self, receipts: &mut Vec<Receipt>) {
        let Some(sequencer) = &mut self.sequencer else { return };
        while let Some((seat, reports)) = sequencer.next_receipt() {
            let holder = self.subscribers.places[seat.index()].holder;
            receipts.extend(holder.map(|holder| Receipt { holder, seat, reports }));
        }
    }
}

impl Leading<'_> {
    /// Sends the receipts that waited for entry `index` to be saved.
    pub(super) fn send_receipts(&mut self, index: u64) {
        while let Some((_, Receipt { holder: Holder { feed, conn }, seat, reports })) =
            self.leader.receipts.pop_front_if(|(at, _)| *at <= index)
        {
            if self.cx.feeds.is_open(feed.edge) {
                self.cx
                    .out
                    .edge(feed.edge, &ToEdge::Receipt { feed: feed.id, seat, conn, reports });
            }
        }
    }
}
