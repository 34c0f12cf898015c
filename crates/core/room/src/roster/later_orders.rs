//! Carries officials' commands from the uncommitted end of a sealed log into the match that is cut off before it.

use super::ledger;
use crate::Room;
use crate::record::{LeagueNote, Note};
use crate::state::MatchState;
use ironfield_protocol::format::Format;
use ironfield_protocol::ledger::{LedgerEntry, SeatChange, Transfer};
use ironfield_protocol::{PassGeneration, Seat, SeatSet, TurnNumber};

impl Room {
    /// Takes over the removals and reissues of `later`, which is this room after more records. A seat's next assignment
    /// is lost with its turn, and so is all that follows it.
    pub fn keep_later_orders(&mut self, later: &Room) {
        let format = if later.state.roster.ledger.is_some() { Format::NEWEST } else { Format(3) };
        let [own, theirs] = [&self.state, &later.state]
            .map(|it| it.roster.ledger.clone().unwrap_or_else(|| it.summary_as_ledger()));
        for seat in SeatSet::all(self.spec().seats).iter() {
            let (own, all) = (ledger::entries(&own, seat), ledger::entries(&theirs, seat));
            let entries = &all[after_same_arrival(own, all, self.turns())..];
            self.state.keep_orders(seat, entries, &later.state, format);
        }
    }
}

/// Where the entries begin, in the longer list `all`, that follow the last arrival in `own`.
fn after_same_arrival(own: &[LedgerEntry], all: &[LedgerEntry], turns: TurnNumber) -> usize {
    let is_new =
        |it: &LedgerEntry| matches!(it.change, SeatChange::Passed { .. }) && it.turn >= turns;
    let shared = own.iter().filter(|it| is_new(it)).count();
    let unknown = (0..all.len()).filter(|&at| is_new(&all[at])).nth(shared);
    ledger::last_arrival(&all[..unknown.unwrap_or(all.len())]).map_or(0, |at| at + 1)
}

impl MatchState {
    /// Applies the commands that left these `entries` in the `later` state.
    fn keep_orders(
        &mut self,
        seat: Seat,
        entries: &[LedgerEntry],
        later: &MatchState,
        format: Format,
    ) {
        let reissue = |state: &mut MatchState, generation, player| {
            let reissued = LeagueNote::Reissued { seat, generation, player, token: 0 };
            state.note(Note::League(reissued), format);
        };
        for entry in entries {
            let is_removed = self.roster.removed.contains(seat);
            match &entry.change {
                SeatChange::Passed { by: Transfer::Substitution, player, .. } => {
                    let next =
                        PassGeneration(self.officials.pass_generation(seat).0.saturating_add(1));
                    self.note(Note::Substituted(seat), format);
                    reissue(self, next, player.clone());
                }
                SeatChange::Passed { .. } => return,
                SeatChange::HadGone(_) if !is_removed => {
                    self.change_seat(seat, entry.change.clone(), format);
                }
                SeatChange::Removed if !is_removed => {
                    self.note(Note::League(LeagueNote::Removed(seat)), format);
                    self.attendance.leaving.insert(seat);
                    self.attendance.finished.remove(seat);
                }
                _ => {}
            }
        }
        // Neither a repeated removal nor a reissue that lists no substitute leaves an entry.
        let generation = later.officials.pass_generation(seat);
        if self.roster.removed.contains(seat) {
            let generation = generation.max(self.officials.pass_generation(seat));
            self.officials.revoke_passes_below(seat, generation);
        } else if generation > self.officials.pass_generation(seat) {
            reissue(self, generation, later.roster.players.get(&seat).cloned());
        }
    }
}
