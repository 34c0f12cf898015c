//! Reads and writes a [`Ledger`]. All that is known of a seat at some turn is the sum of its entries until then.

use ironfield_protocol::ledger::{Ledger, LedgerEntry, SeatChange, Transfer};
use ironfield_protocol::limits::SEATS_MAX;
use ironfield_protocol::{Exit, Occupant, Outcome, Seat, SeatResult, TurnNumber};

/// The most assignments of one match. Their occupants then fit in a replay's result.
pub(crate) const ASSIGNMENTS_MAX: u32 = 2000;

/// The most substitutes that one match lists. Each further one takes the place of the one before.
pub(super) const SUBSTITUTES_LISTED: u32 = 500;
/// The most changes of hands that a line of forks remembers, which is as many as one match can have.
const TRANSFERS_LISTED: usize = (ASSIGNMENTS_MAX + SUBSTITUTES_LISTED) as usize;

/// A seat after some of its entries.
#[derive(Clone, Debug, Default)]
pub(crate) struct SeatState {
    pub player: Option<String>,
    pub is_open: bool,
    /// How and when the seat last changed hands.
    pub arrival: Option<(Transfer, TurnNumber)>,
    pub has_left: bool,
    pub has_finished: bool,
    pub outcome: Option<(Outcome, TurnNumber)>,
    pub had_gone: Option<Exit>,
    pub is_removed: bool,
    former: Vec<Occupant>,
}

impl SeatState {
    pub fn after(entries: &[LedgerEntry]) -> SeatState {
        entries.iter().cloned().fold(SeatState::default(), SeatState::then)
    }

    fn then(self, LedgerEntry { turn, change }: LedgerEntry) -> SeatState {
        match change {
            SeatChange::Began { player, is_open } => {
                SeatState { player, is_open, ..SeatState::default() }
            }
            SeatChange::Passed { by, player, former } => {
                let (outgoing, mut all) = (self.occupant(), self.former);
                let with_exit =
                    |(exit, no_show)| Occupant { exit: Some(exit), no_show, ..outgoing };
                all.extend(former.map(with_exit));
                let (is_open, arrival) = (by == Transfer::Opening, Some((by, turn)));
                SeatState { player, is_open, arrival, former: all, ..SeatState::default() }
            }
            SeatChange::Left => SeatState { has_left: true, ..self },
            SeatChange::Finished => SeatState { has_finished: true, ..self },
            SeatChange::GaveOutcome(it, turns) => SeatState { outcome: Some((it, turns)), ..self },
            SeatChange::HadGone(exit) => SeatState { had_gone: Some(exit), ..self },
            SeatChange::Removed => {
                SeatState { is_removed: true, has_finished: false, outcome: None, ..self }
            }
        }
    }

    pub fn is_gone(&self) -> bool {
        self.has_left || self.is_removed
    }

    fn occupant(&self) -> Occupant {
        let from_turn = self.arrival.map(|(_, turn)| turn);
        Occupant { player: self.player.clone(), from_turn, exit: self.had_gone, no_show: false }
    }

    /// Everybody who has had the seat, or nobody if it has never changed hands and its player has no exit.
    pub fn occupants(mut self, no_show: bool) -> Vec<Occupant> {
        if !self.is_open && (self.arrival.is_some() || self.had_gone.is_some()) {
            self.former.push(Occupant { no_show, ..self.occupant() });
        }
        self.former
    }
}

pub(crate) fn entries(ledger: &Ledger, seat: Seat) -> &[LedgerEntry] {
    ledger.0.get(&seat).map_or(&[], Vec::as_slice)
}

/// Where the entries about the last occupant begin.
pub(crate) fn last_arrival(entries: &[LedgerEntry]) -> Option<usize> {
    entries.iter().rposition(|it| it.change.is_arrival())
}

/// Adds an entry, unless the same has already happened to the seat's occupant.
pub(crate) fn append(entries: &mut Vec<LedgerEntry>, turn: TurnNumber, change: SeatChange) {
    let mut own = entries.iter().rev().take_while(|it| !it.change.is_arrival());
    if !own.any(|it| it.change.is_like(&change)) {
        let turn = entries.last().map_or(turn, |last| turn.max(last.turn));
        entries.push(LedgerEntry { turn, change });
    }
}

/// Changes the id of the last occupant, and lists no other.
pub(crate) fn rename(entries: &mut Vec<LedgerEntry>, id: Option<String>) {
    match last_arrival(entries).map(|at| &mut entries[at].change) {
        Some(SeatChange::Began { player, .. } | SeatChange::Passed { player, .. }) => *player = id,
        _ => entries.insert(0, began(0, id, false)),
    }
}

pub(crate) fn began(turn: TurnNumber, player: Option<String>, is_open: bool) -> LedgerEntry {
    LedgerEntry { turn, change: SeatChange::Began { player, is_open } }
}

/// The newest turn whose changes of hands must be forgotten, given the turns of all of them.
pub(super) fn forgotten_until(turns: impl Iterator<Item = TurnNumber>) -> Option<TurnNumber> {
    let mut turns = Vec::from_iter(turns);
    let excess = turns.len().checked_sub(TRANSFERS_LISTED + 1)?;
    Some(*turns.select_nth_unstable(excess).1)
}

/// Keeps a ledger within its bounds, by forgetting the oldest occupants and the oldest discarded outcomes.
pub(crate) fn trim(ledger: &mut Ledger) {
    let is_transfer = |it: &&LedgerEntry| matches!(it.change, SeatChange::Passed { .. });
    let until = forgotten_until(ledger.0.values().flatten().filter(is_transfer).map(|it| it.turn));
    for entries in ledger.0.values_mut() {
        if let Some(last) =
            entries.iter().rposition(|it| is_transfer(&it) && Some(it.turn) <= until)
        {
            let SeatState { player, is_open, .. } = SeatState::after(&entries[last..=last]);
            entries.splice(..=last, [began(entries[last].turn, player, is_open)]);
        }
    }
    let is_outcome = |it: &LedgerEntry| it.change.is_outcome();
    let former = |all: &[LedgerEntry]| last_arrival(all).unwrap_or(0);
    let discarded = ledger.0.values().flat_map(|all| &all[..former(all)]);
    let mut turns = Vec::from_iter(discarded.filter(|it| is_outcome(it)).map(|it| it.turn));
    let Some(excess) = turns.len().checked_sub(usize::from(SEATS_MAX) + 1) else { return };
    let until = *turns.select_nth_unstable(excess).1;
    for entries in ledger.0.values_mut() {
        let end = former(entries);
        entries.extract_if(..end, |it| is_outcome(it) && it.turn <= until).for_each(drop);
    }
}

/// The entries of a seat of which only a result is known. `left_at` is when its last occupant left or was removed.
///
/// A result does not say when a former occupant went, so those entries get the turn of the next one's arrival.
pub(crate) fn from_result(seat: &SeatResult, left_at: Option<TurnNumber>) -> Vec<LedgerEntry> {
    let mut listed = seat.occupants.clone();
    let last = listed.pop().unwrap_or_default();
    let had_gone = last.exit;
    listed.push(Occupant { player: seat.player.clone(), ..last });
    let (mut entries, mut former) = (Vec::new(), None);
    for Occupant { player, from_turn, exit, no_show } in listed {
        let Some(turn) = from_turn.filter(|_| !seat.open) else {
            entries = vec![began(0, player, seat.open)];
            former = Some((exit.unwrap_or(Exit::Dropped), no_show));
            continue;
        };
        match former {
            None => entries.push(began(0, None, true)),
            Some((Exit::Left, _)) => append(&mut entries, turn, SeatChange::Left),
            Some((Exit::Removed, _)) => append(&mut entries, turn, SeatChange::Removed),
            Some((Exit::Dropped | Exit::Substituted, _)) => {}
        }
        let is_substitute = matches!(former, Some((Exit::Substituted, _)));
        let by = if is_substitute { Transfer::Substitution } else { Transfer::Assignment };
        append(&mut entries, turn, SeatChange::Passed { by, player, former });
        former = Some((exit.unwrap_or(Exit::Dropped), no_show));
    }
    let exit = match seat.removed {
        true => {
            had_gone.map(SeatChange::HadGone).into_iter().chain([SeatChange::Removed]).collect()
        }
        false => farewell(seat.finished, seat.outcome.clone().zip(seat.turns_at_outcome)),
    };
    if let Some(turn) = left_at {
        exit.into_iter().for_each(|change| append(&mut entries, turn, change));
    }
    entries
}

/// The entries of a player who leaves.
pub(crate) fn farewell(
    has_finished: bool,
    outcome: Option<(Outcome, TurnNumber)>,
) -> Vec<SeatChange> {
    let finish = has_finished.then_some(SeatChange::Finished);
    let outcome = outcome.map(|(outcome, turns)| SeatChange::GaveOutcome(outcome, turns));
    [Some(SeatChange::Left), finish, outcome].into_iter().flatten().collect()
}
