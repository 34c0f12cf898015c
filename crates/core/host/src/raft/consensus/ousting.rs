//! Takes a group from a shunned leader that is too slow even to hand it over.
//!
//! The first in line stands without a pre-vote, as it would in a handover. That is an ordinary election, so
//! it can lose no saved turn. If it lacks the leader's last entry and the other follower has it, that one stands next.

use super::Consensus;
use crate::context::Context;
use ironfield_protocol::NodeId;
use raft::eraftpb::{Message, MessageType};
use std::time::Duration;

/// How long a shunned leader has for its handovers, which delay no turn.
const HANDED_OVER_WITHIN: Duration = Duration::from_millis(200);

impl Consensus {
    pub(super) fn oust_shunned_leader(&mut self, cx: &mut Context) {
        let (cell, now) = (&cx.cell, cx.now);
        let Some(leader) = self.leader() else { return };
        let Some(since) = cell.shunning.shunned_since(leader) else { return };
        let mut followers = self.members.voters.iter().copied().filter(|&it| it != leader);
        let is_able = |host: NodeId| {
            cell.is_settled(now, host)
                && !cell.avoids_leading(host)
                && cx.failure_detector.is_on_time(host, now)
        };
        // Without both followers, the election would need the leader's vote.
        if now >= self.ousting_backoff.until.max(since + HANDED_OVER_WITHIN).max(cx.unsure_until)
            && followers.clone().count() >= self.members.majority()
            && followers.clone().all(is_able)
            && followers.next() == Some(cx.me())
        {
            cov_mark::hit!(shunned_leader_ousted);
            tracing::info!(group = %self.group, %leader, "standing against a shunned leader");
            self.ousting_backoff.note_attempt(now);
            let (from, to, term) = (leader.0.into(), cx.me().0.into(), self.term());
            let msg_type = MessageType::MsgTimeoutNow;
            // The crate ignores it if there is a change of members to apply first.
            let _ = self.node.step(Message { msg_type, from, to, term, ..Message::default() });
            if self.term() > term {
                self.handed_over = false;
                self.timer.on_election(now, &mut cx.rng);
            }
        }
    }
}
