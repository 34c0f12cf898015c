//! Finds the snapshot from which a late joiner should start, by asking the leader and caching its
//! answers. Each joiner needs a snapshot from before a slightly different turn, so the joiners of
//! one feed share queries. Otherwise a crowd would send one query each.
//!
//! An answer names the present winner of a vote, and the leader withdraws it if that changes. An
//! edge that is cut off from the leader does not hear of that, so a joiner is sent a snapshot only once
//! the leader has answered a `Confirm` that left after the joiner came. Joiners share those too.

use ironfield_protocol::limits::WITHDRAWALS_KEPT;
use ironfield_protocol::upstream::{StoredSnapshot, Withdrawal};
use ironfield_protocol::{Seat, Time, TurnNumber};
use std::collections::VecDeque;
use std::time::Duration;

/// An answer is reused for joiners who arrive up to this long after it came.
const FRESH_FOR: Duration = Duration::from_secs(2);

/// An answer is reused for joiners whose turn is at most this much later than the query's. They may
/// miss a snapshot that is a few seconds old, and start from the one before it.
const NEAR_TURNS: TurnNumber = 30;

/// How long a query may go unanswered before it is repeated. A host normally answers within about a
/// second, which leaves time for the second answer before the joiner is sent to another edge.
const ASK_AGAIN_AFTER: Duration = crate::upstream::connection::ANSWER_TIMEOUT;

/// The least time between two `Confirm`s of one feed. Each costs its group a sync.
const CONFIRM_SPACING: Duration = Duration::from_millis(50);

/// The most unanswered queries, and the most cached answers, of one feed.
const ASKED_MAX: usize = 4;
const ANSWERS_MAX: usize = 16;

struct Answer {
    before: TurnNumber,
    snapshot: Option<StoredSnapshot>,
    at: Time,
}

pub enum Lookup {
    /// The snapshot to start from, or `None` if the joiner must start from turn 0.
    Found(Option<StoredSnapshot>),
    /// The caller must send the leader a query.
    Query,
    /// The joiner must wait for the answer to a query that has been sent already.
    Wait,
}

#[derive(Default)]
pub struct SnapshotLookups {
    /// When the leader last said that a snapshot is on its way, which is progress for those who wait for one.
    pub still_finding_at: Time,
    asked: Vec<(TurnNumber, Time)>,
    answers: Vec<Answer>,
    /// The last snapshots that the leader has withdrawn.
    withdrawn: VecDeque<Withdrawal>,
    /// How many earlier ones have been forgotten.
    forgotten: u32,
    /// When the last `Confirm` that has been answered was sent, and when the unanswered one was.
    confirmed_at: Option<Time>,
    confirming_since: Option<Time>,
}

impl SnapshotLookups {
    /// Looks for a snapshot older than turn `before`, for a joiner that has been waiting since
    /// `since`.
    pub fn look_up(&mut self, now: Time, before: TurnNumber, since: Time) -> Lookup {
        let serves = |answer: &&Answer| {
            since - answer.at < FRESH_FOR
                && before <= answer.before.saturating_add(NEAR_TURNS)
                && answer.snapshot.is_none_or(|it| it.header.claim.turn < before)
        };
        if let Some(answer) = self.answers.iter().find(serves) {
            return Lookup::Found(answer.snapshot);
        }
        self.asked.retain(|&(_, at)| now - at < ASK_AGAIN_AFTER);
        let near = |&(asked, _): &(TurnNumber, Time)| asked.abs_diff(before) <= NEAR_TURNS;
        if self.asked.len() >= ASKED_MAX || self.asked.iter().any(near) {
            return Lookup::Wait;
        }
        self.asked.push((before, now));
        Lookup::Query
    }

    pub fn answer(&mut self, now: Time, before: TurnNumber, snapshot: Option<StoredSnapshot>) {
        self.asked.retain(|&(asked, _)| asked != before);
        if self.answers.len() == ANSWERS_MAX {
            self.answers.remove(0);
        }
        self.answers.push(Answer { before, snapshot, at: now });
    }

    /// Notes the leader's word that the answer to this query is on its way.
    pub fn still_finding(&mut self, now: Time, before: TurnNumber) {
        for (_, at) in self.asked.iter_mut().filter(|(asked, _)| *asked == before) {
            (*at, self.still_finding_at) = (now, now);
        }
    }

    /// Whether the edge has heard of every withdrawal from before `since`.
    pub fn is_confirmed(&self, since: Time) -> bool {
        self.confirmed_at >= Some(since)
    }

    /// Returns whether the caller must send the leader a `Confirm`.
    pub fn begin_confirming(&mut self, now: Time) -> bool {
        let is_due = self.confirming_since.is_none()
            && self.confirmed_at.is_none_or(|at| now - at >= CONFIRM_SPACING);
        if is_due {
            self.confirming_since = Some(now);
        }
        is_due
    }

    pub fn confirmed(&mut self) {
        self.confirmed_at = self.confirming_since.take().or(self.confirmed_at);
    }

    /// Forgets the answers that name such a snapshot, so that joiners ask again.
    pub fn forget(&mut self, is_useless: impl Fn(StoredSnapshot) -> bool) {
        self.answers.retain(|answer| !answer.snapshot.is_some_and(&is_useless));
    }

    pub fn withdraw(&mut self, withdrawal: Withdrawal) {
        self.forget(|it| it.header.claim.turn == withdrawal.turn);
        // It is told again when it loses a backer, and by each new leader or relay, in any order.
        if let Some(known) = self.withdrawn.iter_mut().find(|it| it.turn == withdrawal.turn) {
            return known.backers = known.backers & withdrawal.backers;
        }
        if self.withdrawn.len() == WITHDRAWALS_KEPT {
            self.withdrawn.pop_front();
            self.forgotten += 1;
        }
        self.withdrawn.push_back(withdrawal);
    }

    /// The turns of the withdrawals after the first `told`, which then counts them too.
    pub fn take_untold(&self, told: &mut u32) -> impl Iterator<Item = TurnNumber> + use<'_> {
        let before = std::mem::replace(told, self.forgotten + self.withdrawn.len() as u32);
        self.withdrawn.iter().skip(before.saturating_sub(self.forgotten) as usize).map(|it| it.turn)
    }

    pub fn has_withdrawals(&self) -> bool {
        !self.withdrawn.is_empty()
    }

    /// Whether a client in `seat`, or else a spectator, must give up the snapshot of `turn`.
    pub fn is_withdrawn(&self, turn: TurnNumber, seat: Option<Seat>) -> bool {
        let is_own = |it: &Withdrawal| seat.is_some_and(|seat| it.backers.contains(seat));
        self.withdrawn.iter().any(|it| it.turn == turn && !is_own(it))
    }
}
