//! How a host keeps to its [rifts](super::rifts), and when it closes one.

use crate::cell::{Cell, SETTLED_AFTER};
use ironfield_protocol::{NodeId, Time};

impl Cell {
    pub fn has_rift_with(&self, host: NodeId) -> bool {
        self.register.rifts.is_between(self.me, host)
    }

    /// Whether this host hears other members, and has a rift with each of those.
    pub fn hears_only_across_rifts(&self, now: Time) -> bool {
        let is_heard = |&it: &NodeId| !self.is_silent(now, it) && !self.awaits_admission(it);
        let mut heard = self.others().filter(is_heard).peekable();
        heard.peek().is_some() && heard.all(|it| self.has_rift_with(it))
    }

    /// Closes each rift between two hosts that this one hears, unless it has one with both. If it has heard every
    /// host for a while, no part of the cell is left to mislead, and it closes its own too.
    pub fn close_rifts(&mut self, now: Time) {
        let is_heard = |host| !self.is_silent(now, host);
        let is_steady =
            |host| self.get(host).is_some_and(|it| now - it.last_silent >= SETTLED_AFTER);
        let hears_all = self.hosts_not_lost().all(|it| is_heard(it) && is_steady(it));
        let may_close = |&(one, other): &(NodeId, NodeId)| {
            let is_close = |host| host != self.me && !self.has_rift_with(host);
            let is_witness = !self.awaits_admission(self.me) && (is_close(one) || is_close(other));
            is_heard(one) && is_heard(other) && (is_witness || hears_all)
        };
        for (one, other) in Vec::from_iter(self.register.rifts.pairs().filter(may_close)) {
            cov_mark::hit!(rift_closed);
            self.register.rifts.close(one, other);
        }
    }
}
