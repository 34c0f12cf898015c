//! Tells edges which of their players' hash reports are saved. No turn shows that, and an edge keeps
//! each report for the next leader until it is told. A receipt also says whether the seat has been given up.

use crate::context::Context;
use crate::leader::state::{Leader, Led};
use crate::leader::subscribers::{Holder, Receipt};
use crate::outbox::EdgeFrames;
use ironfield_protocol::upstream::ToEdge;

impl Led {
    /// Adds the receipts that follow from the tick which the room has just closed.
    pub(super) fn collect_receipts(&mut self, receipts: &mut Vec<Receipt>) {
        let Some(sequencer) = &mut self.sequencer else { return };
        while let Some((seat, reports)) = sequencer.next_receipt() {
            let holder = self.subscribers.places[seat].holder;
            let departure = sequencer.departure(seat);
            receipts.extend(holder.map(|holder| Receipt { holder, seat, reports, departure }));
        }
    }
}

impl Leader {
    /// Sends the receipts that waited for entry `index` to be saved.
    pub fn send_receipts(&mut self, index: u64, cx: &Context, frames: &mut EdgeFrames) {
        while let Some((_, Receipt { holder: Holder { feed, conn }, seat, reports, departure })) =
            self.receipts.pop_front_if(|(at, _)| *at <= index)
        {
            if cx.feeds.is_open(feed.edge) {
                let receipt = ToEdge::Receipt { feed: feed.id, seat, conn, reports, departure };
                frames.put(feed.edge, &receipt, &cx.out);
            }
        }
    }
}
