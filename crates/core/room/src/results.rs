//! The saved facts behind a match's result, and the rule for whether its seats agree.

use crate::state::MatchState;
use ironfield_protocol::api::Phase;
use ironfield_protocol::limits::REPORT_DELAY_TURNS_MAX;
use ironfield_protocol::turn::EndReason;
use ironfield_protocol::{
    Agreement, MatchResult, Outcome, Remarks, Seat, SeatResult, SeatSet, TurnNumber, WonSnapshot,
};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// When the match was played, and what each seat said that the outcome was.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Results {
    pub created_unix_s: Option<u64>,
    pub started_unix_s: Option<u64>,
    pub ended_unix_s: Option<u64>,
    pub outcomes: BTreeMap<Seat, GivenOutcome>,
    /// How many turns the match had when each seat was last reissued.
    pub reissued_at: BTreeMap<Seat, TurnNumber>,
    /// The seats that had finished when the match came to `Ending`.
    pub finished_in_play: SeatSet,
    /// Whether the match ended in format 3 or later, or has had a vote in format 5. An older one keeps the remarks and
    /// the agreement that it had.
    pub shows_digests: bool,
    /// Whether a hash report could not be compared with all the others, so that a divergence may have no flag.
    pub has_unjudged_reports: bool,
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
    turns_played_max: TurnNumber,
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

impl MatchState {
    /// The result so far, of a match that has `seats` seats.
    pub fn result(&self, seats: u8, outvoted_in_format_1: SeatSet) -> MatchResult {
        let no_shows = self.no_shows(seats);
        let seat_result = |seat| self.seat_result(seat, no_shows.contains(seat));
        MatchResult {
            agreement: (self.phase == Phase::Ended)
                .then(|| self.agreement(no_shows, outvoted_in_format_1)),
            created_unix_s: self.results.created_unix_s,
            started_unix_s: self.results.started_unix_s,
            ended_unix_s: self.results.ended_unix_s,
            seats: SeatSet::all(seats).iter().map(seat_result).collect(),
        }
    }

    pub fn seat_result(&self, seat: Seat, no_show: bool) -> SeatResult {
        SeatResult {
            player: self.roster.players.get(&seat).cloned(),
            no_show,
            finished: self.attendance.finished.contains(seat),
            outcome: self.results.outcomes.get(&seat).map(|given| given.outcome.clone()),
            removed: self.roster.removed.contains(seat),
            pass_generation: self.officials.pass_generation(seat),
            turns_at_outcome: self.results.outcomes.get(&seat).map(|given| given.turns),
            open: self.roster.open.contains(seat),
            occupants: self.roster.occupants(seat, no_show),
        }
    }

    /// What a referee needs to know, and cannot see in the turns or the result.
    pub fn remarks(&self, seats: u8) -> Remarks {
        let mut reissued_at = self.seating.former_reissues.clone();
        reissued_at.extend(self.results.reissued_at.clone());
        let may_mislead = |won: &WonSnapshot| !self.possible_loaders(won, seats).is_empty();
        // The fork of a live or an aborted match needs them too.
        let wins = (self.phase == Phase::Ended || self.results.shows_digests)
            .then(|| self.snapshot_votes.wins(self.results.shows_digests));
        let unlisted = wins.as_ref().and_then(|_| self.snapshot_votes.withdrawals.unlisted.clone());
        Remarks {
            reissued_at,
            unlisted,
            recorded_snapshots: self.saves.recorded_snapshots.clone(),
            snapshots: wins.into_iter().flatten().filter(may_mislead).collect(),
        }
    }

    /// The seats whose present player has not vouched for a snapshot, and may have loaded it on others' word.
    pub fn possible_loaders(&self, won: &WonSnapshot, seats: u8) -> SeatSet {
        let reissued = self.results.reissued_at.iter().filter(|it| *it.1 > won.turn);
        let replaced = self.seating.assigned_after(won.turn) | reissued.map(|it| *it.0).collect();
        SeatSet::all(seats) - self.roster.open - (won.seats - replaced)
    }

    /// The seats whose player has had time to come and has never been in play, in a match that has started.
    pub fn no_shows(&self, seats: u8) -> SeatSet {
        if matches!(self.phase, Phase::Loading | Phase::Waiting) {
            return SeatSet::EMPTY;
        }
        let turns = self.ending.map_or(self.turns, |(last, _)| last);
        // Whoever is ready first when the backend starts a match must not win it by ending it.
        let was_given_up = matches!(self.ending, Some((_, EndReason::Finished)))
            && self.seats_with_outcomes().is_empty();
        let is_early =
            turns < self.seating.start_due && (self.seating.is_start_due_firm || was_given_up);
        let due = if is_early { self.roster.left } else { SeatSet::all(seats) };
        due - self.roster.played - self.roster.open - self.seating.due_after(turns)
    }

    pub fn is_no_show(&self, seat: Seat) -> bool {
        self.no_shows(seat.0.saturating_add(1)).contains(seat)
    }

    /// The seats whose outcome counts, because they have been in play.
    pub fn seats_with_outcomes(&self) -> SeatSet {
        self.results.outcomes.keys().copied().collect::<SeatSet>() & self.roster.played
    }

    /// The seats whose outcome cannot rest on the turns after `Ending`, in which nobody could play. Nor
    /// may it rest on an `Ending` that a player or a suspension brings about, which a game may take for its whistle.
    fn seats_with_timely_outcomes(&self) -> SeatSet {
        let turns = match self.ending {
            Some((last, EndReason::Requested)) if self.saves.suspended_at.is_none() => last + 1,
            Some((last, _)) => last,
            None => self.turns,
        };
        let is_timely = |seat: &Seat| self.results.outcomes[seat].turns_played_max <= turns;
        self.seats_with_outcomes().iter().filter(is_timely).collect()
    }

    fn never_played(&self, no_shows: SeatSet) -> SeatSet {
        no_shows.iter().filter(|&seat| !self.roster.has_former_occupant(seat)).collect()
    }

    /// Whether a player who has since been replaced was outvoted, or one who is not due yet gives another outcome.
    /// A league may record any outcome that an agreed result lists.
    fn has_disputer_out_of_play(&self, no_shows: SeatSet) -> bool {
        !self.never_played(no_shows).covers(self.outvoted())
            || differ(self.results.outcomes.values().map(|given| &given.outcome))
    }

    /// What a no-show says has no part in this, or it could turn its forfeit into a dispute.
    fn agreement(&self, no_shows: SeatSet, outvoted_in_format_1: SeatSet) -> Agreement {
        let with_outcomes = self.seats_with_outcomes();
        let outcomes = with_outcomes.iter().map(|seat| &self.results.outcomes[&seat].outcome);
        let hashes =
            self.final_hashes.iter().filter(|(seat, _)| self.roster.played.contains(*seat));
        let timely = self.seats_with_timely_outcomes();
        // A seat that had finished lost nothing by the end, and could as well have left.
        let content = timely | (with_outcomes & self.results.finished_in_play);
        if differ(outcomes) || differ(hashes.map(|(_, hash)| hash)) {
            Agreement::Disagreed
        } else if !self.roster.removed.covers(no_shows) {
            Agreement::NoShow
        } else if !(self.outvoted() & self.roster.played).is_empty()
            || !self.never_played(no_shows).covers(outvoted_in_format_1)
        {
            // Otherwise a majority could forge a world, and have the others reload it and agree.
            Agreement::Disagreed
        } else if self.results.shows_digests && self.has_disputer_out_of_play(no_shows) {
            Agreement::Disagreed
        } else if timely.len() >= 2
            && content.covers(self.roster.playing)
            && !self.results.has_unjudged_reports
        {
            Agreement::Agreed
        } else {
            Agreement::Unconfirmed
        }
    }
}

fn differ<T: PartialEq>(mut values: impl Iterator<Item = T>) -> bool {
    values.next().is_some_and(|first| values.any(|value| value != first))
}
