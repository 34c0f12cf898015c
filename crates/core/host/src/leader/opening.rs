//! Opening a new key group for keys, once enough hosts hold it (see [`anchors`]).
//!
//! The opening is an entry in the group's log, so that later leaders need not hear from those hosts
//! again.

use crate::cell::anchors;
use crate::group::command::Command;
use crate::leader::state::Leading;
use crate::raft::log::Position;

impl Leading<'_> {
    pub(super) fn open_key_group_if_anchored(&mut self) {
        let is_closed = self.consensus.log().checkpoint.key_group && !self.state.takes_keys();
        if !is_closed || self.leader.is_opening {
            return;
        }
        // A replica that holds only the founding may yet be dropped, so it does not count.
        let (past_founding, cx) = (Position::FOUNDING.index + 1, &*self.cx);
        let holds = |&host: &_| {
            if host == cx.me() {
                self.consensus.has_saved_own(past_founding)
            } else {
                self.consensus.has_saved(host, past_founding, cx.now)
            }
        };
        let holders: Vec<_> = self.consensus.members.all().filter(holds).collect();
        if anchors::may_take_keys(&cx.cell, &holders) {
            let proposed = self.consensus.propose(&Command::OpenKeys, self.cx);
            self.leader.is_opening = proposed.is_some();
        }
    }
}
