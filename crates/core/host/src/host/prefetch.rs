//! Loads the rooms that an edge's next few messages are for, all at once.

use crate::host::state::Host;
use crate::ids::EdgeId;
use ironfield_prefetch::{self as prefetch, GROUP};
use ironfield_protocol::upstream::ToHost;

impl Host {
    /// Prefetches for the actions among these frames, which a driver is about to pass in.
    pub fn prefetch_for_frames(&self, edge: EdgeId, bodies: &[&[u8]; GROUP]) {
        let format = self.cx.out.edge_format(edge);
        let actions = bodies.map(|body| match format.decode(body) {
            Ok(ToHost::Act { feed, seat, .. }) => Some((feed, seat)),
            _ => None,
        });
        let rooms = actions.map(|it| Some((self.cx.feeds.find(edge, it?.0)?, it?.1)));
        let seats = rooms.map(|it| {
            let ((group, slot), seat) = it?;
            Some((self.replicas.get(group)?.active()?.leader()?, slot, seat))
        });
        prefetch::group(seats.into_iter().flatten(), |(leader, slot, seat), depth| {
            leader.prefetch_seat(slot, seat, depth);
        });
    }
}
