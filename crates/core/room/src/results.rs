//! The saved facts behind a match's result, and the rule for whether its seats agree.

use crate::state::MatchState;
use ironfield_protocol::api::Phase;
use ironfield_protocol::{Agreement, MatchResult, Outcome, Seat, SeatResult, SeatSet};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// Who played, when, and what each seat said that the outcome was.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Results {
    pub created_unix_s: Option<u64>,
    pub started_unix_s: Option<u64>,
    pub ended_unix_s: Option<u64>,
    pub players: BTreeMap<Seat, String>,
    pub outcomes: BTreeMap<Seat, Outcome>,
}

impl Results {
    pub fn seats_with_outcomes(&self) -> SeatSet {
        self.outcomes.keys().copied().collect()
    }

    /// The seats whose player also holds a lower seat, other than one in `left`.
    pub fn second_seats(&self, left: SeatSet) -> SeatSet {
        let is_second = |seat: &Seat| {
            let mut lower = self.players.range(..seat).filter(|(other, _)| !left.contains(**other));
            lower.any(|(_, player)| *player == self.players[seat])
        };
        self.players.keys().copied().filter(is_second).collect()
    }
}

impl MatchState {
    /// The result so far, of a match that has `seats` seats.
    pub fn result(&self, seats: u8) -> MatchResult {
        let no_shows = self.no_shows(seats);
        let seat_result = |seat| SeatResult {
            player: self.results.players.get(&seat).cloned(),
            no_show: no_shows.contains(seat),
            finished: self.attendance.finished.contains(seat),
            outcome: self.results.outcomes.get(&seat).cloned(),
            removed: self.officials.removed.contains(seat),
            pass_generation: self.officials.pass_generation(seat),
        };
        MatchResult {
            agreement: (self.phase == Phase::Ended).then(|| self.agreement(no_shows)),
            created_unix_s: self.results.created_unix_s,
            started_unix_s: self.results.started_unix_s,
            ended_unix_s: self.results.ended_unix_s,
            seats: SeatSet::all(seats).iter().map(seat_result).collect(),
        }
    }

    /// The seats that have not come to a match which has started. A seat that connected only to
    /// leave has come. One that was removed before it ever connected has not.
    pub fn no_shows(&self, seats: u8) -> SeatSet {
        if matches!(self.phase, Phase::Loading | Phase::Waiting) {
            return SeatSet::EMPTY;
        }
        let removed_unseen = self.officials.removed - self.attendance.seen;
        SeatSet::all(seats) - self.playing - self.dropped - (self.left - removed_unseen)
    }

    fn agreement(&self, no_shows: SeatSet) -> Agreement {
        let with_outcomes = self.results.seats_with_outcomes();
        let hashes = self.final_hashes.iter().map(|(_, hash)| hash);
        if differ(self.results.outcomes.values()) || differ(hashes) {
            Agreement::Disagreed
        } else if !self.officials.removed.covers(no_shows) {
            Agreement::NoShow
        } else if with_outcomes.len() >= 2 && with_outcomes.covers(self.playing) {
            Agreement::Agreed
        } else {
            Agreement::Unconfirmed
        }
    }
}

fn differ<T: PartialEq>(mut values: impl Iterator<Item = T>) -> bool {
    values.next().is_some_and(|first| values.any(|value| value != first))
}
