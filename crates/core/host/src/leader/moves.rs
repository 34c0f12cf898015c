//! A leader's part in evening out the load: it describes its group, and carries out one move at a time.
//!
//! A replica moves as a lost one is replaced: the new host is a learner until it has everything, is promoted, and only
//! then is the old one removed. A move ends with the term. The next leader drops a learner or a fourth voter that it does not need.

use crate::cell::moves::{LedGroup, Move};
use crate::cell::placement;
use crate::group::state::Hosted;
use crate::leader::handover::preferred_leader;
use crate::leader::state::Leading;
use crate::raft::members::{Change, REPLICAS};
use crate::wire::PeerMessage;
use ironfield_protocol::NodeId;
use ironfield_protocol::format::Needs;
use std::ops::ControlFlow;
use std::time::Duration;

/// Saving and sending this many bytes costs about as much as one more seat's turn.
const BYTES_PER_SEAT_TURN: u64 = 256;

/// A replica stands for no election while it has a change of members to apply. So a new home gets this long, or its
/// handover would time out.
const CHANGE_APPLIED_WITHIN: Duration = Duration::from_millis(500);

/// What a live match costs each of its replicas, in turns a second to one seat. The room itself counts as a seat.
pub(super) fn work_of(hosted: &Hosted) -> u64 {
    let (spec, history) = (hosted.room.spec(), &hosted.history);
    let turn_bytes = history.bytes() / u64::from(history.len().max(1));
    u64::from(spec.turn_hz) * (1 + u64::from(spec.seats) + turn_bytes / BYTES_PER_SEAT_TURN)
}

impl Leading<'_> {
    pub fn describe(&self) -> LedGroup {
        let voters = &self.consensus.members.voters;
        LedGroup {
            id: self.consensus.group,
            work: self.leader.maintenance.work,
            voters: voters.clone(),
            leader: self.next_leader(),
            moving: self.leader.maintenance.moving,
            is_movable: self.is_movable(),
            heirs: voters.iter().copied().filter(|&host| self.would_return_to(host)).collect(),
        }
    }

    /// The group's home if it is about to be handed there. Otherwise it stays here, perhaps for good.
    fn next_leader(&self) -> NodeId {
        let home = preferred_leader(&self.consensus.members.voters, &self.cx.cell);
        home.filter(|&it| self.would_return_to(it)).unwrap_or(self.cx.me())
    }

    /// Whether the group is whole, is to stay with this leader, and has nothing else under way.
    fn is_movable(&self) -> bool {
        let (members, maintenance) = (&self.consensus.members, &self.leader.maintenance);
        members.voters.len() == REPLICAS
            && members.learners.is_empty()
            && members.leaving.is_none()
            && !self.consensus.is_changing_members()
            && self.consensus.stragglers(self.cx).next().is_none()
            && self.next_leader() == self.cx.me()
            && maintenance.moving.is_none()
            && maintenance.slow_learners.is_empty()
            && self.leader.rooms_on_hold() == 0
    }

    /// Takes the planner's order, if it is still a safe one by what this host knows.
    pub fn begin_move(&mut self, needs: Needs<4>, order: Move) {
        let (cell, voters) = (&self.cx.cell, &self.consensus.members.voters);
        let is_sound = match order {
            Move::Replica { from, to } => {
                from != cell.me && placement::is_as_safe(cell, voters, from, to)
            }
            Move::Home(to) => voters.contains(&to),
        };
        if is_sound && self.is_movable() && cell.is_calm(self.cx.now) {
            tracing::info!(group = %self.consensus.group, ?order, "evening out the load");
            self.leader.maintenance.moving = Some(order);
            if let Move::Replica { to, .. } = order {
                self.cx.out.peer(to, &PeerMessage::MovingIn(needs, self.consensus.group));
            }
        }
    }

    /// Breaks with the change that the move needs now, if any, for as long as one is under way.
    pub(super) fn next_step_of_move(&mut self) -> ControlFlow<Option<Change>> {
        let (members, cx) = (&self.consensus.members, &mut *self.cx);
        let maintenance = &mut self.leader.maintenance;
        let keeps_up = |host| self.consensus.keeps_up(host, cx.now);
        let may_go_on = || cx.cell.is_calm(cx.now) && maintenance.slow_learners.is_empty();
        let step = match maintenance.moving {
            None => return ControlFlow::Continue(()),
            Some(Move::Home(to)) => {
                maintenance.goes_home_from = cx.now + CHANGE_APPLIED_WITHIN;
                // Promoting a voter puts it last in the order of succession.
                let ahead = members.voters.windows(2).find(|pair| pair[1] == to);
                cx.stats.leaders_moved += u64::from(ahead.is_none());
                ahead.map(|pair| Change::Promote(pair[0], Default::default()))
            }
            Some(Move::Replica { from, .. }) if !members.contains(from) => {
                cx.stats.replicas_moved += 1;
                None
            }
            // Either way the voters are as far apart as they were, and no fewer of them work.
            Some(Move::Replica { from, to }) if members.voters.contains(&to) => {
                Some(Change::Remove(if keeps_up(to) { from } else { to }))
            }
            Some(Move::Replica { to, .. }) if !may_go_on() => {
                cov_mark::hit!(move_abandoned);
                members.contains(to).then_some(Change::Remove(to))
            }
            Some(Move::Replica { to, .. }) if !members.contains(to) => {
                Some(Change::AddLearner(to, cx.cell.incarnation_of(to)))
            }
            Some(Move::Replica { to, .. }) => {
                if self.consensus.stragglers(cx).next().is_some() {
                    return ControlFlow::Break(None);
                }
                Some(Change::Promote(to, cx.cell.register.incarnations.clone()))
            }
        };
        if step.is_none() {
            maintenance.moving = None;
            return ControlFlow::Continue(());
        }
        ControlFlow::Break(step)
    }
}
