//! Keeps a client of version 1 from turns that it cannot read.
//!
//! A ticket says which version its match needed when it was issued. But the backend's first
//! announcement may come later, so a host tells of that, ahead of the turn that holds it.

use crate::feed::FeedKey;
use crate::{ConnId, Edge};
use ironfield_protocol::Time;
use ironfield_protocol::client::{CloseReason, NEEDS_VERSION_2};

impl Edge {
    pub(crate) fn on_needs_version_2(&mut self, now: Time, key: FeedKey) {
        let feed = &mut self.feeds[key];
        if !std::mem::replace(&mut feed.needs_version_2, true) {
            for id in feed.clients() {
                self.dismiss_if_too_old(now, id);
            }
        }
    }

    pub(crate) fn dismiss_if_too_old(&mut self, now: Time, id: ConnId) {
        let client = self.conns.client(id);
        if client.is_some_and(|it| !it.speaks_version_2 && self.feeds[it.feed].needs_version_2) {
            self.disconnect(now, id, CloseReason::BadVersion, NEEDS_VERSION_2);
        }
    }
}
