//! Holds a follower that is far behind to its host's [budget](crate::raft::catch_up).

use super::{Consensus, KEEPING_UP_ENTRIES};
use crate::context::Context;
use crate::raft::catch_up::LIVE_WINDOW;
use crate::raft::log::{Body, Entry};
use crate::wire::RaftMessage;
use ironfield_protocol::{NodeId, Time};
use raft::ProgressState;

impl Consensus {
    /// Decides how much may be sent to a follower, before the crate acts on its answer. One that is
    /// sent nothing still answers heartbeats, so the question comes up again.
    pub(super) fn set_window(&mut self, follower: NodeId, cx: &mut Context) {
        let id = follower.0.into();
        let Some(next) = self.node.raft.prs().get(id).map(|it| it.next_idx) else { return };
        let is_paced = self.is_paced(follower, next, cx);
        let budget = cx.catch_up.entry(follower).or_default();
        let progress = self.node.raft.mut_prs().get_mut(id).expect("it was there just now");
        if !is_paced {
            budget.release(self.group);
            return progress.ins.set_cap(LIVE_WINDOW);
        }
        // What was sent while it was away is probably lost, and would fill the small window.
        if progress.ins.count() > budget.full_window(cx.now) {
            progress.become_probe();
        }
        progress.ins.set_cap(budget.window(cx.now, self.group));
    }

    /// Charges an append of old entries to the follower's budget. A probe is outside the window,
    /// and only has to find where the logs meet, so it is cut down to one entry.
    pub(super) fn pace(&self, follower: NodeId, append: &mut RaftMessage, cx: &mut Context) {
        if !self.is_paced(follower, append.at.index + 1, cx) {
            return;
        }
        let progress = self.node.raft.prs().get(follower.0.into());
        if progress.is_some_and(|it| it.state == ProgressState::Probe) {
            return append.entries.truncate(1);
        }
        cx.catch_up.entry(follower).or_default().charge(cx.now, bytes_of(&append.entries));
    }

    /// Notes a leader's new entries, by which a follower that is behind falls further back.
    pub(super) fn note_growth(&mut self, entries: &[Entry], cx: &mut Context) {
        if !self.is_leader() {
            return;
        }
        self.new_entries.add(cx.now, entries.len() as u64);
        for (&id, progress) in self.node.raft.prs().iter() {
            let follower = NodeId(id as u32);
            if follower != cx.me() && self.is_old(progress.next_idx, cx.now) {
                let budget = cx.catch_up.entry(follower).or_default();
                budget.growth.add(cx.now, bytes_of(entries) as u64);
            }
        }
    }

    /// How many committed entries a follower that keeps up may lack.
    pub(super) fn lag_allowed(&self, now: Time) -> u64 {
        self.new_entries.get(now).max(KEEPING_UP_ENTRIES)
    }

    fn is_old(&self, index: u64, now: Time) -> bool {
        index + self.lag_allowed(now) < self.committed()
    }

    /// Whether the entries from `next` on must wait for the budget: they are old, this leader still
    /// has them, and no turn is waiting for that follower to save them.
    fn is_paced(&self, follower: NodeId, next: u64, cx: &Context) -> bool {
        let is_old = next > self.log().base().index && self.is_old(next, cx.now);
        let can_save = |&&voter: &&NodeId| {
            if voter == cx.me() {
                return !cx.should_not_lead();
            }
            voter != follower
                && self.keeps_up(voter, cx.now)
                && !cx.failure_detector.is_suspected(voter)
        };
        is_old && self.members.voters.iter().filter(can_save).count() >= self.members.majority()
    }
}

fn bytes_of(entries: &[Entry]) -> usize {
    let len = |entry: &Entry| match &entry.body {
        Body::Command(command) => command.len(),
        Body::Members(_) | Body::LossAccepted(_) => 0,
    };
    entries.iter().map(len).sum()
}
