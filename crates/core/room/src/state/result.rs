//! A match's result, and the rule for whether its seats agree on it.

use crate::state::MatchState;
use ironfield_protocol::api::Phase;
use ironfield_protocol::turn::EndReason;
use ironfield_protocol::{Agreement, MatchResult, Remarks, Seat, SeatResult, SeatSet, WonSnapshot};

impl MatchState {
    /// The result so far, of a match that has `seats` seats.
    pub fn result(&self, seats: u8) -> MatchResult {
        let no_shows = self.no_shows(seats);
        let seat_result = |seat| SeatResult {
            player: self.results.players.get(&seat).cloned(),
            no_show: no_shows.contains(seat),
            finished: self.attendance.finished.contains(seat),
            outcome: self.results.outcomes.get(&seat).map(|given| given.outcome.clone()),
            removed: self.officials.removed.contains(seat),
            pass_generation: self.officials.pass_generation(seat),
            turns_at_outcome: self.results.outcomes.get(&seat).map(|given| given.turns),
            open: self.seating.open.contains(seat),
            occupants: self.occupants(seat),
        };
        MatchResult {
            agreement: (self.phase == Phase::Ended).then(|| self.agreement(no_shows)),
            created_unix_s: self.results.created_unix_s,
            started_unix_s: self.results.started_unix_s,
            ended_unix_s: self.results.ended_unix_s,
            seats: SeatSet::all(seats).iter().map(seat_result).collect(),
        }
    }

    /// What a referee needs to know, and cannot see in the turns or the result.
    pub fn remarks(&self, seats: u8) -> Remarks {
        let mut reissued_at = self.seating.former_reissues.clone();
        reissued_at.extend(self.results.reissued_at.clone());
        let has_vouched = |seat, won: &WonSnapshot| {
            won.seats.contains(seat)
                && !self.came_after(seat, won.turn)
                && self.results.reissued_at.get(&seat) <= Some(&won.turn)
        };
        let occupied = SeatSet::all(seats) - self.seating.open;
        let may_mislead = |won: &WonSnapshot| !occupied.iter().all(|seat| has_vouched(seat, won));
        let wins = (self.phase == Phase::Ended).then(|| self.snapshot_votes.wins());
        Remarks { reissued_at, snapshots: wins.into_iter().flatten().filter(may_mislead).collect() }
    }

    /// The seats whose player has had time to come and has never been in play, in a match that has started.
    pub fn no_shows(&self, seats: u8) -> SeatSet {
        if matches!(self.phase, Phase::Loading | Phase::Waiting) {
            return SeatSet::EMPTY;
        }
        let turns = self.ending.map_or(self.turns, |(last, _)| last);
        // Whoever is ready first when the backend starts a match must not win it by ending it.
        let is_cut_short = turns < self.seating.start_due
            && matches!(self.ending, Some((_, EndReason::Finished)))
            && self.seats_with_outcomes().is_empty();
        let due = if is_cut_short { self.left } else { SeatSet::all(seats) };
        due - self.played - self.seating.open - self.seating.due_after(turns)
    }

    /// The seats whose outcome counts, because they have been in play.
    pub fn seats_with_outcomes(&self) -> SeatSet {
        self.results.outcomes.keys().copied().collect::<SeatSet>() & self.played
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

    /// What a no-show says has no part in this, or it could turn its forfeit into a dispute.
    fn agreement(&self, no_shows: SeatSet) -> Agreement {
        let with_outcomes = self.seats_with_outcomes();
        let outcomes = with_outcomes.iter().map(|seat| &self.results.outcomes[&seat].outcome);
        let hashes = self.final_hashes.iter().filter(|(seat, _)| self.played.contains(*seat));
        let timely = self.seats_with_timely_outcomes();
        // A seat that had finished lost nothing by the end, and could as well have left.
        let content = timely | (with_outcomes & self.results.finished_in_play);
        if differ(outcomes) || differ(hashes.map(|(_, hash)| hash)) {
            Agreement::Disagreed
        } else if !self.officials.removed.covers(no_shows) {
            Agreement::NoShow
        } else if !(self.outvoted() & self.played).is_empty() {
            // Otherwise a majority could forge a world, and have the others reload it and agree.
            Agreement::Disagreed
        } else if timely.len() >= 2 && content.covers(self.playing) {
            Agreement::Agreed
        } else {
            Agreement::Unconfirmed
        }
    }
}

fn differ<T: PartialEq>(mut values: impl Iterator<Item = T>) -> bool {
    values.next().is_some_and(|first| values.any(|value| value != first))
}
