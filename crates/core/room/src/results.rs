//! The saved facts behind a match's result.

use ironfield_protocol::limits::REPORT_DELAY_TURNS_MAX;
use ironfield_protocol::{Outcome, Seat, SeatSet, TurnNumber};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// Who played, when, and what each seat said that the outcome was.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Results {
    pub created_unix_s: Option<u64>,
    pub started_unix_s: Option<u64>,
    pub ended_unix_s: Option<u64>,
    pub players: BTreeMap<Seat, String>,
    pub outcomes: BTreeMap<Seat, GivenOutcome>,
    /// How many turns the match had when each seat was last reissued.
    pub reissued_at: BTreeMap<Seat, TurnNumber>,
    /// The seats that had finished when the match came to `Ending`.
    pub finished_in_play: SeatSet,
}

/// What a seat said that the outcome was, and when it said so.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct GivenOutcome {
    pub outcome: Outcome,
    /// How many turns the match had by then. No later turn can make the outcome true.
    pub turns: TurnNumber,
    /// The newest turn that the seat had reported by then.
    reported: Option<TurnNumber>,
    /// The most turns that the seat can have played by then, if it is honest.
    pub(crate) turns_played_max: TurnNumber,
}

impl GivenOutcome {
    pub fn new(outcome: Outcome, turns: TurnNumber, reported: Option<TurnNumber>) -> GivenOutcome {
        GivenOutcome { outcome, turns, reported, turns_played_max: turns }
    }

    /// Dates the outcome by a report of its seat, in a match whose turn `last` holds `Ending`. A seat's
    /// words arrive in order, so it gave the outcome before a report that it had not sent yet was due.
    pub fn note_report(&mut self, turn: TurnNumber, last: TurnNumber) {
        if Some(turn) > self.reported {
            let due = if turn == last { turn } else { turn + REPORT_DELAY_TURNS_MAX };
            self.date(due + 1);
        }
    }

    /// Notes that the outcome rests on no more than this many turns, by its own seat's word. A false
    /// date gains nothing, since an agreement needs the honest seats' outcomes in time too.
    pub fn date(&mut self, played: TurnNumber) {
        self.turns_played_max = self.turns_played_max.min(played);
    }
}

impl Results {
    /// The seats whose player also holds a lower seat, other than one in `left`.
    pub fn second_seats(&self, left: SeatSet) -> SeatSet {
        let mut holders = BTreeSet::new();
        let is_second = |&(&seat, player): &(&Seat, &String)| match left.contains(seat) {
            true => holders.contains(player),
            false => !holders.insert(player.clone()),
        };
        self.players.iter().filter(is_second).map(|(&seat, _)| seat).collect()
    }
}
