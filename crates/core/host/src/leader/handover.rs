//! When a leader hands its group to another replica, and to which.
//!
//! A leader hands over when its host is leaving or unwell, or when the group's preferred leader is
//! able to lead again. Raft calls this a leadership transfer.
//!
//! A handover stops turns for three syncs. One that is abandoned is worse, since the successor's
//! late request for votes deposes the leader and then loses. Three rules keep a slow disk or link
//! from making that happen again and again:
//!
//! - A group goes only to a host that is measured to answer quickly enough.
//! - The leader waits for as long as that host should need.
//! - Attempts back off, and the backoff outlives the term.

use crate::cell::{Cell, SETTLED_AFTER};
use crate::context::SLOW_SYNC;
use crate::leader::state::{Handover, Leading};
use ironfield_protocol::NodeId;
use std::time::Duration;

/// Two hosts whose response times differ by less than this are equally good leaders.
const NEGLIGIBLE: Duration = Duration::from_millis(50);

/// A group is not returned to a host whose syncs take longer. A write can wait for two syncs, so
/// that host would soon find itself degraded, and hand the group back.
const HOME_SYNC_MAX: Duration = SLOW_SYNC.checked_div(3).unwrap();

/// After a handover, a host waits this long for each room in it before it starts the next. Edges
/// must reopen every room's feed, and should not have to do so for all groups at once.
const SPACING_PER_ROOM: Duration = Duration::from_micros(100);

/// Returning groups to their preferred leader is not urgent, so it is spaced this many times wider.
const REBALANCE_SLOWER: u32 = 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Reason {
    /// This host is draining, or has been given up.
    Leaving,
    /// Its disk is slow or full, its network is slow, or no edge reaches it.
    Degraded,
    /// The other hosts find its machine slow.
    Shunned,
    /// The host that should lead the group is able to again.
    Rebalance,
}

impl Leading<'_> {
    /// Abandons a handover that has taken too long, and starts one if there is a reason to.
    pub(super) fn tick_handover(&mut self) {
        let now = self.cx.now;
        if self.leader.handover.take_if(|it| it.is_overdue(now, &self.cx.cell)).is_some() {
            self.consensus.abort_handover();
        }
        // Handing over just after a turn is saved leaves the rest of the period to do it in.
        // That moment never comes if saving takes longer than a period, so that turns overlap, or
        // if each turn is held back until the last is saved. Then any moment will do.
        let is_good_moment = self.leader.unsaved.len() != 1 || self.leader.is_stuck(now);
        if !is_good_moment || now < self.cx.next_handover || self.leader.handover.is_some() {
            return;
        }
        let reason = self.reason_to_hand_over();
        let Some(successor) = self.successor(reason) else { return };
        let backoff = &mut self.consensus.handover_backoff.0[reason as usize];
        if now < backoff.until {
            cov_mark::hit!(handover_backed_off);
            return;
        }
        backoff.note_attempt(now);

        if self.leader.unsaved.len() > 1 {
            cov_mark::hit!(handover_begun_while_turns_overlap);
        }
        tracing::debug!(group = %self.consensus.group, %successor, ?reason, "handing over");
        self.consensus.hand_over(successor);
        let expected = self.cx.cell.response_time(successor);
        self.leader.handover = Some(Handover { successor, began: now, expected });
        let slower = if reason == Reason::Rebalance { REBALANCE_SLOWER } else { 1 };
        self.cx.next_handover = now + SPACING_PER_ROOM * (self.state.len() as u32 + 1) * slower;
    }

    fn reason_to_hand_over(&self) -> Reason {
        if self.cx.is_leaving() {
            Reason::Leaving
        } else if self.cx.should_not_lead() {
            Reason::Degraded
        } else if self.cx.is_shunned() {
            Reason::Shunned
        } else {
            Reason::Rebalance
        }
    }

    fn is_ready_to_lead(&self, host: NodeId) -> bool {
        host != self.cx.me()
            && self.consensus.keeps_up(host, self.cx.now)
            && !self.cx.failure_detector.is_suspected(host)
    }

    fn answers_slowly(&self, host: NodeId) -> bool {
        let quorum = self.cx.cell.quorum_response_time(self.cx.now, &self.consensus.members);
        self.cx.cell.response_time(host) > quorum + NEGLIGIBLE
    }

    /// Whether the group would be handed to that voter now, if that were its home.
    pub(super) fn would_return_to(&self, home: NodeId) -> bool {
        let (cell, now) = (&self.cx.cell, self.cx.now);
        if !self.is_ready_to_lead(home) {
            return false;
        }
        if self.answers_slowly(home) || cell.sync_time(home) > HOME_SYNC_MAX {
            cov_mark::hit!(home_is_too_slow_to_lead);
            return false;
        }
        if self.cx.reach.would_lose_an_edge(home) {
            cov_mark::hit!(an_edge_cannot_hear_the_home);
            return false;
        }
        let has_stalled = self.cx.failure_detector.was_suspected_within(home, SETTLED_AFTER, now);
        let is_catching_up = self.cx.catch_up.get(&home).is_some_and(|it| it.is_in_use(now));
        cell.is_settled(now, home) && !has_stalled && !is_catching_up
    }

    /// The replica to hand over to, if any would be an improvement.
    fn successor(&self, reason: Reason) -> Option<NodeId> {
        let (cell, now, members) = (&self.cx.cell, self.cx.now, &self.consensus.members);
        let is_ready = |&host: &NodeId| self.is_ready_to_lead(host);
        let is_slow = |host| self.answers_slowly(host);
        if reason == Reason::Rebalance {
            let is_due = now >= self.leader.maintenance.goes_home_from;
            return preferred_leader(&members.voters, cell)
                .filter(|&it| is_due && self.would_return_to(it));
        }
        // Hosts whose disks are all about as slow would otherwise pass the group round and round.
        let is_any_help = |&host: &NodeId| match reason {
            Reason::Leaving => true,
            Reason::Shunned => {
                !cell.shunning.is_shunned(host) && cell.sync_time(host) <= HOME_SYNC_MAX
            }
            _ => {
                self.cx.is_unreached()
                    || cell.sync_time(host) <= NEGLIGIBLE.max(cell.sync_time(cell.me) / 2)
            }
        };
        let able = members.voters.iter().copied().filter(is_ready).filter(is_any_help);
        // Among equally good hosts the first is chosen, which keeps the order of succession.
        able.filter(|&host| cell.can_lead(now, host) || self.is_last_resort(host)).min_by_key(
            |&host| {
                let loses_an_edge = self.cx.reach.would_lose_an_edge(host);
                (!cell.can_lead(now, host), is_slow(host), loses_an_edge, cell.avoids_leading(host))
            },
        )
    }

    /// Whether that host should lead though it is degraded, because this one's players get no turns.
    fn is_last_resort(&self, host: NodeId) -> bool {
        let cell = &self.cx.cell;
        self.cx.is_unreached()
            && self.leader.live_rooms > 0
            && cell.is_merely_slow(self.cx.now, host)
            && !cell.is_unreached(host)
    }
}

/// The first voter in the order of succession that does not avoid leading, or else the first of
/// all.
pub(super) fn preferred_leader(voters: &[NodeId], cell: &Cell) -> Option<NodeId> {
    voters
        .iter()
        .copied()
        .min_by_key(|&host| (cell.shunning.is_shunned(host), cell.avoids_leading(host)))
}
