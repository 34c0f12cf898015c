//! The rules for ending a match, as one table.
//!
//! The server cannot tell a loser who will not finish from a player whose opponent claims too early.
//! So a match may end over a seat's head, but only after a wait, and the result says at which turn
//! each outcome was given. A referee who replays the match can then tell the two apart.
//!
//! `docs/backend/season.md` prints this table, and a test keeps the two the same.

use ironfield_protocol::SeatSet;
use ironfield_protocol::limits::SMALL_MATCH_SEATS;
use ironfield_protocol::turn::EndReason;
use std::time::Duration;

/// The longest that a match spends ending, measured in turns. It bounds the wait for final hashes,
/// which each new leader would otherwise begin again.
pub(crate) const ENDING_MAX: Duration = Duration::from_secs(5);

/// What the rules know about a match.
#[derive(Default)]
pub(crate) struct Standing {
    pub seats: u8,
    pub is_end_requested: bool,
    /// Whether the policy ends the match on a no-show, and it has one.
    pub is_forfeited: bool,
    /// Whether everyone has been away for `abandon_after_s`, outside a pause that waits for them.
    pub is_deserted: bool,
    /// Whether an official has paused the match, and some seat has yet to finish or leave.
    pub is_held: bool,
    /// Whether the last seat to go out of play chose to leave.
    pub was_last_exit_chosen: bool,
    pub playing: SeatSet,
    pub left: SeatSet,
    /// The seats that have been in play, and have given an outcome. They may have gone since.
    pub with_outcomes: SeatSet,
    /// Those seats, and the ones that have been in play and have sent a plain `Finish`. A seat is
    /// not done until the inputs that it sent before that are in a turn.
    pub done: SeatSet,
}

/// How soon a match ends once a rule applies.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum EndWait {
    /// The match ends at once, even in a pause.
    None,
    /// The match ends after `finish_timeout_s` of turns, so no pause counts towards it.
    FinishTimeout,
    /// The same, but three times as long, since nobody backs the word of the seat that ends it.
    LongFinishTimeout,
    /// The same, but as many times as long as the seats in play with no outcome outnumber those with one.
    ScaledFinishTimeout,
}

impl EndWait {
    pub(crate) const ALL: [EndWait; 4] = [
        EndWait::None,
        EndWait::FinishTimeout,
        EndWait::LongFinishTimeout,
        EndWait::ScaledFinishTimeout,
    ];

    /// How many times `finish_timeout_s` the wait is.
    pub(crate) fn timeouts(self, standing: &Standing) -> u32 {
        match self {
            EndWait::None => 0,
            EndWait::FinishTimeout => 1,
            EndWait::LongFinishTimeout => 3,
            EndWait::ScaledFinishTimeout => {
                let without = (standing.playing - standing.with_outcomes).len();
                without.div_ceil(standing.with_outcomes.len().max(1)).max(1) as u32
            }
        }
    }
}

/// One way in which a match ends.
#[derive(Clone, Copy, Debug)]
pub struct EndRule {
    /// The rule's condition, in the words of the documents.
    pub when: &'static str,
    /// How soon the match then ends.
    pub wait: EndWait,
    /// The reason that the `Ending` event gives.
    pub reason: EndReason,
    pub(crate) applies: fn(&Standing) -> bool,
}

/// Every way in which a match ends. If several are due, the first gives the reason.
pub const END_RULES: [EndRule; 13] = [
    EndRule {
        when: "Your backend ends it",
        wait: EndWait::None,
        reason: EndReason::Requested,
        applies: |it| it.is_end_requested,
    },
    EndRule {
        when: "It starts with a no-show, and has `end_on_no_show`",
        wait: EndWait::None,
        reason: EndReason::Abandoned,
        applies: |it| it.is_forfeited,
    },
    EndRule {
        when: "Every seat has left",
        wait: EndWait::None,
        reason: EndReason::Finished,
        applies: |it| it.left.covers(SeatSet::all(it.seats)),
    },
    EndRule {
        when: "The last seat in play leaves, and not by an official's order",
        wait: EndWait::None,
        reason: EndReason::Finished,
        applies: |it| !it.is_held && it.playing.is_empty() && it.was_last_exit_chosen,
    },
    EndRule {
        when: "Some seat is in play, and every such seat is done",
        wait: EndWait::None,
        reason: EndReason::Finished,
        applies: |it| !it.is_held && !it.playing.is_empty() && it.done.covers(it.playing),
    },
    EndRule {
        when: "It has two seats, and one has given an outcome",
        wait: EndWait::FinishTimeout,
        reason: EndReason::Finished,
        applies: |it| it.seats == 2 && !it.with_outcomes.is_empty(),
    },
    EndRule {
        when: "It has up to eight seats, two are done or have given an outcome, and there is an outcome for each other seat in play, and at least one",
        wait: EndWait::FinishTimeout,
        reason: EndReason::Finished,
        applies: |it| {
            let over = it.done | it.with_outcomes;
            it.seats <= SMALL_MATCH_SEATS
                && over.len() >= 2
                && it.with_outcomes.len() >= (it.playing - over).len().max(1)
        },
    },
    EndRule {
        when: "A seat has given an outcome, and at most one seat is in play",
        wait: EndWait::FinishTimeout,
        reason: EndReason::Finished,
        applies: |it| !it.with_outcomes.is_empty() && it.playing.len() <= 1,
    },
    EndRule {
        when: "Two seats are in play, and one of them has given an outcome",
        wait: EndWait::LongFinishTimeout,
        reason: EndReason::Finished,
        applies: |it| it.playing.len() == 2 && !(it.with_outcomes & it.playing).is_empty(),
    },
    EndRule {
        when: "It has more than eight seats, and at least two outcomes, and one for each seat that is in play and has given none",
        wait: EndWait::FinishTimeout,
        reason: EndReason::Finished,
        applies: |it| {
            // Seats that are merely out count against, or two of them could stop the last duel of 160.
            let without = (it.playing - it.with_outcomes).len();
            it.seats > SMALL_MATCH_SEATS && it.with_outcomes.len() >= without.max(2)
        },
    },
    EndRule {
        when: "It has more than eight seats and an outcome, two are done or have given one, and at most one other is in play",
        wait: EndWait::FinishTimeout,
        reason: EndReason::Finished,
        applies: |it| {
            let over = it.done | it.with_outcomes;
            it.seats > SMALL_MATCH_SEATS
                && !it.with_outcomes.is_empty()
                && over.len() >= 2
                && (it.playing - over).len() <= 1
        },
    },
    EndRule {
        when: "It has more than eight seats, and at least two outcomes, and one for each seat that plays on",
        wait: EndWait::ScaledFinishTimeout,
        reason: EndReason::Finished,
        applies: |it| {
            let playing_on = (it.playing - it.done - it.with_outcomes).len();
            it.seats > SMALL_MATCH_SEATS && it.with_outcomes.len() >= playing_on.max(2)
        },
    },
    EndRule {
        when: "Every seat that has not left has been away for `abandon_after_s`",
        wait: EndWait::None,
        reason: EndReason::Abandoned,
        applies: |it| it.is_deserted,
    },
];

impl Standing {
    /// The rules that apply now, in the table's order.
    pub fn rules(&self) -> impl Iterator<Item = &'static EndRule> {
        END_RULES.iter().filter(|rule| (rule.applies)(self))
    }
}
