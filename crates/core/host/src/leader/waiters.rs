//! The calls that a leader has taken and cannot answer yet.

use crate::api::call::{CallId, Refusal};
use crate::context::Context;
use crate::feeds::Feed;
use crate::leader::signals::WaitingSignals;
use ironfield_protocol::upstream::{FeedCloseReason, ToEdge};
use ironfield_protocol::{MatchId, NodeId, Seat, Time};
use std::collections::VecDeque;
use std::time::Duration;

/// How often edges' waiters may have an entry of their own, and how many they may have at once after a lull. Each
/// entry costs three syncs, and a dead machine's players would otherwise get nearly one apiece.
const ENTRY_EVERY: Duration = Duration::from_millis(50);
const ENTRIES_AT_ONCE: u32 = 4;

/// A caller that is in no hurry waits this long for an entry that is proposed anyway, before it gets one. At ten turns
/// a second, a group with a running match always has one sooner.
const RIDES_FOR: Duration = Duration::from_millis(150);

/// A waiter that any later entry confirms.
pub(super) struct Rider {
    /// The index of the last entry before it came.
    pub(super) after: u64,
    since: Time,
    pub(super) waiter: Waiter,
}

/// The callers and edges that wait for proof that this replica still leads.
#[derive(Default)]
pub struct Waiters {
    /// Those with no entry of their own. They will share one.
    pub(super) unconfirmed: Vec<Waiter>,
    /// Until when the entries that were shared have used up their rate.
    spent_until: Time,
    /// Those that wait for an entry, in the order of its index.
    pub(super) by_index: VecDeque<(u64, Waiter)>,
    /// Those that wait for a later turn: a match's last, or the one that shows an official's order.
    pub(super) ending: Vec<Waiter>,
    pub(super) riders: VecDeque<Rider>,
    pub(super) signals: WaitingSignals,
}

impl Waiters {
    pub(super) fn len(&self) -> usize {
        self.unconfirmed.len() + self.by_index.len() + self.ending.len() + self.riders.len()
    }

    pub(super) fn ride(&mut self, now: Time, last_index: u64, waiter: Waiter) {
        self.riders.push_back(Rider { after: last_index, since: now, waiter });
    }

    /// When those with no entry of their own should be given one.
    pub(super) fn entry_due(&self, last_index: u64) -> Time {
        let spaced = self.spent_until - (ENTRIES_AT_ONCE - 1) * ENTRY_EVERY;
        let due =
            |it: &Waiter| if matches!(it.asker, Asker::Api(..)) { Time::ZERO } else { spaced };
        let stranded = self.riders.get(self.riders.partition_point(|it| it.after < last_index));
        let for_riders = stranded.map(|it| it.since + RIDES_FOR);
        self.unconfirmed
            .iter()
            .map(due)
            .chain(for_riders)
            .fold(self.signals.entry_due(last_index), Time::min)
    }

    pub(super) fn note_shared_entry(&mut self, now: Time) {
        self.spent_until =
            (self.spent_until.max(now) + ENTRY_EVERY).min(now + ENTRIES_AT_ONCE * ENTRY_EVERY);
    }

    pub fn refuse_all(&mut self, hint: Option<NodeId>, cx: &mut Context) {
        let Waiters { unconfirmed, by_index, ending, riders, .. } = std::mem::take(self);
        let all = unconfirmed.into_iter().chain(by_index.into_iter().map(|(_, waiter)| waiter));
        all.chain(ending)
            .chain(riders.into_iter().map(|it| it.waiter))
            .for_each(|waiter| waiter.refuse(hint, cx));
    }
}

pub(super) struct Waiter {
    pub(super) asker: Asker,
    pub(super) until: Time,
}

impl Waiter {
    pub(super) fn refuse(self, hint: Option<NodeId>, cx: &mut Context) {
        match self.asker {
            Asker::Api(call, _) => cx.out.reply(call, Err(Refusal::NotLeader { hint })),
            Asker::Edge(feed, _) => close(feed, FeedCloseReason::NotLeader { hint }, cx),
            // The feed is closed when the leader resigns, so the edge needs no other answer.
            Asker::Owed(..) => {}
        }
    }
}

/// Who is waiting for an entry to be saved.
pub(super) enum Asker {
    Api(CallId, Operation),
    /// An edge that asked for a room which does not seem to exist, and the answer that it is due.
    Edge(Feed, Box<ToEdge<'static>>),
    /// An edge that is owed this message, if this replica turns out to be still the leader.
    Owed(Feed, Box<ToEdge<'static>>),
}

pub(super) fn close(feed: Feed, why: FeedCloseReason, cx: &mut Context) {
    if cx.feeds.is_open(feed.edge) {
        cx.out.edge(feed.edge, &ToEdge::Closed { feed: feed.id, why });
    }
}

/// What a call wants to know, once its entry is saved.
pub(super) enum Operation {
    Status(MatchId),
    Ended(MatchId),
    Recording {
        id: MatchId,
        must_be_over: bool,
    },
    /// The status, once the turn that follows from an official's order is saved.
    Ordered(MatchId),
    /// The turn of the announcement with this key, which may have assigned a seat.
    Announced(MatchId, u64, Option<Seat>),
    /// Only that the entry is saved.
    Done,
    /// This refusal. It rests on the leader's own state, so only a confirmed leader may give it.
    Refuse(Refusal),
    /// The call is about an idempotency key, and applying its command gives the answer.
    Key,
}
