//! One feed's questions of the form "which snapshot should a joiner start from?", and their
//! answers. Every joiner asks about a slightly different turn, and a crowd must not ask one by one.

use ironfield_protocol::client::SnapshotHeader;
use ironfield_protocol::{Time, TurnNumber};
use std::time::Duration;

/// An answer serves joiners who ask up to this long after it came.
const FRESH_FOR: Duration = Duration::from_secs(2);

/// A question serves joiners whose turn is at most this much later. They may miss a snapshot that is
/// a few seconds old, and replay from the one before.
const NEAR_TURNS: TurnNumber = 30;

/// A host answers within about a second.
const ASK_AGAIN_AFTER: Duration = Duration::from_secs(5);

const ASKED_MAX: usize = 4;
const ANSWERS_MAX: usize = 16;

struct Answer {
    before: TurnNumber,
    header: Option<SnapshotHeader>,
    at: Time,
}

pub enum Lookup {
    /// `None`: start from the seed.
    Found(Option<SnapshotHeader>),
    Query,
    Wait,
}

#[derive(Default)]
pub struct SnapshotLookups {
    asked: Vec<(TurnNumber, Time)>,
    answers: Vec<Answer>,
}

impl SnapshotLookups {
    /// For a joiner that has wanted a snapshot older than turn `before` since `since`.
    pub fn look_up(&mut self, now: Time, before: TurnNumber, since: Time) -> Lookup {
        let serves = |answer: &&Answer| {
            since - answer.at < FRESH_FOR
                && before <= answer.before.saturating_add(NEAR_TURNS)
                && answer.header.is_none_or(|header| header.claim.turn < before)
        };
        if let Some(answer) = self.answers.iter().find(serves) {
            return Lookup::Found(answer.header);
        }
        self.asked.retain(|&(_, at)| now - at < ASK_AGAIN_AFTER);
        let near = |&(asked, _): &(TurnNumber, Time)| asked.abs_diff(before) <= NEAR_TURNS;
        if self.asked.len() >= ASKED_MAX || self.asked.iter().any(near) {
            return Lookup::Wait;
        }
        self.asked.push((before, now));
        Lookup::Query
    }

    pub fn answer(&mut self, now: Time, before: TurnNumber, header: Option<SnapshotHeader>) {
        self.asked.retain(|&(asked, _)| asked != before);
        if self.answers.len() == ANSWERS_MAX {
            self.answers.remove(0);
        }
        self.answers.push(Answer { before, header, at: now });
    }

    /// The host no longer has the snapshot of `turn`.
    pub fn withdraw(&mut self, turn: TurnNumber) {
        self.answers.retain(|answer| answer.header.is_none_or(|header| header.claim.turn != turn));
    }
}
