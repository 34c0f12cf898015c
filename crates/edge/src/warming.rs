//! Lets a driver say whom it will serve next, so that their memory is on its way. It changes nothing.

use crate::conn::Stage;
use crate::{ConnId, Edge, Lane};
use ironfield_prefetch::{self as prefetch, Hint};

impl Edge {
    /// Who is next in `lane`. Some may turn out to be owed nothing.
    pub fn upcoming(&self, lane: Lane) -> impl Iterator<Item = ConnId> + Clone {
        self.lanes.upcoming(lane)
    }

    pub fn expect_to_write(&self, batch: impl Iterator<Item = ConnId>) {
        batch.filter_map(|id| self.conns.get(id)).for_each(|conn| Hint::NOW.fetch(conn));
    }

    pub fn expect_to_receive(&self, batch: impl Iterator<Item = ConnId> + Clone) {
        let conns = batch.filter_map(|id| self.conns.get(id));
        prefetch::together(conns.clone());
        for conn in conns {
            if let Stage::Admitted(guest) = &conn.stage {
                Hint::NOW.fetch(&self.feeds[guest.feed]);
            }
        }
    }
}
