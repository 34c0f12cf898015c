//! Works out the seats of a match that begins with another's turns.
//!
//! Its ledger is the parent's up to that turn, and then the changes that its own `players` make.

use crate::roster::ledger::{self, SeatState};
use crate::{PreloadError, Room};
use ironfield_protocol::api::{MatchStatus, Presence, RoomStatus};
use ironfield_protocol::format::Format;
use ironfield_protocol::ledger::{Ledger, LedgerEntry, SeatChange, Transfer};
use ironfield_protocol::registration::{InheritedSeat, Registration};
use ironfield_protocol::turn::{EndReason, Event, Turn};
use ironfield_protocol::{
    Exit, MatchResult, MatchSpec, PassGeneration, Remarks, Seat, SeatSet, TurnNumber, WonSnapshot,
};
use std::collections::BTreeMap;

/// Why a match cannot go on from those turns with those players.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum HeritageError {
    /// A new player of such a seat could only watch, and would be taken for the quitter.
    #[error("`players` cannot fill seat {0}, whose player has left: assign that seat in the fork")]
    SeatGone(Seat),
    /// The match's ledger does not go back as far as the change of hands in this turn.
    #[error(
        "the match does not say who had seat {0} before turn {1}: ask for more `turns` than that, or fork the match that played them"
    )]
    UnknownPlayer(Seat, TurnNumber),
    /// Only a list of players can say that a seat is open.
    #[error(
        "`players` cannot be [], since seat {0} is open: give an id for each player, and null for that seat"
    )]
    OpenSeat(Seat),
    /// The ledger has come through a replay that had no room for all of it.
    #[error(
        "the replay had no room for the outcome with which seat {0} had left: ask for other `turns`, or fork the match that played them"
    )]
    UnknownOutcome(Seat),
}

/// The most snapshots of its recorded turns that a match is told of. It gets the oldest, since a forgery excuses all who
/// leave its sittings after it.
const RECORDED_SNAPSHOTS_MAX: usize = 512;

/// Reads all the turns of a match, of which a new one is to have the first.
pub struct LogReader {
    /// The new match, with no players. It refuses the turns that its replicas would.
    room: Room,
    wanted: TurnNumber,
    /// The cut, once the turn after it has been read.
    cut: Option<Cut>,
    /// The turn of each seat's first assignment after the cut.
    assigned_at: BTreeMap<Seat, TurnNumber>,
    /// The turn that says `Left` of each seat's last occupant.
    left_at: BTreeMap<Seat, TurnNumber>,
    /// The first turn of each sitting before the cut.
    starts: Vec<TurnNumber>,
    turns_read: TurnNumber,
}

impl LogReader {
    /// The cut comes after `wanted` turns, or before the turn in which the match began to end. `spec` must be valid.
    pub fn new(spec: MatchSpec, wanted: TurnNumber) -> LogReader {
        let (assigned_at, left_at, starts) = Default::default();
        let room = Room::new(spec, true);
        LogReader { room, wanted, cut: None, assigned_at, left_at, starts, turns_read: 0 }
    }

    /// Takes the next turn, and returns whether it comes before the cut.
    pub fn read(&mut self, turn: &Turn) -> Result<bool, PreloadError> {
        if self.cut.is_none() && self.room.turns() < self.wanted && !is_end(turn) {
            self.room.preload(turn.bytes(), Format::NEWEST)?;
        } else {
            self.cut.get_or_insert_with(|| Cut::before(turn));
        }
        for event in turn.events() {
            match event {
                Event::Started { .. } if self.cut.is_none() => self.starts.push(turn.number()),
                Event::Left { seat } => _ = self.left_at.entry(seat).or_insert(turn.number()),
                Event::Assigned { seat, .. } => {
                    self.left_at.remove(&seat);
                    if self.cut.is_some() {
                        self.assigned_at.entry(seat).or_insert(turn.number());
                    }
                }
                _ => {}
            }
        }
        self.turns_read += 1;
        Ok(self.cut.is_none())
    }

    /// Whether the new match would be ended at once, if its turns took these `bytes` and its limit were `bytes_max`.
    pub fn is_overfull(&self, bytes: u64, bytes_max: u64) -> bool {
        self.room.state.overgrowth(bytes, bytes_max, self.room.spec().seats).must_end
    }

    /// The snapshots before the cut. Each is listed once for the sitting of its turn, and again for each later one that
    /// had it, which tells a referee whom it may have misled.
    fn snapshots(&self, remarks: &Remarks) -> Vec<WonSnapshot> {
        // What the match itself had was taken over by every sitting in between.
        let own = remarks.snapshots.iter().map(|it| (it, usize::MAX));
        let all = remarks.recorded_snapshots.iter().map(|it| (it, 1)).chain(own);
        let mut all = Vec::from_iter(all.filter(|(it, _)| it.turn < self.room.turns()));
        all.sort_by_key(|(it, _)| it.turn);
        let mut listed: Vec<WonSnapshot> = Vec::new();
        for (&won, times) in all {
            let sittings =
                1 + self.starts.len() - self.starts.partition_point(|&it| it <= won.turn);
            let of_turn = listed.iter().rev().take_while(|it| it.turn == won.turn);
            let so_far =
                of_turn.filter(|it| (it.hash, it.digest) == (won.hash, won.digest)).count();
            let times = times.min(sittings - so_far).min(RECORDED_SNAPSHOTS_MAX - listed.len());
            let seats = won.seats & SeatSet::all(self.room.spec().seats);
            listed.extend(std::iter::repeat_n(WonSnapshot { seats, ..won }, times));
        }
        listed
    }

    /// The seats as they were at the cut. A match that has no ledger is known by its result so far, and by its status if
    /// there is one.
    pub fn finish(
        self,
        ledger: Option<&Ledger>,
        result: &MatchResult,
        remarks: &Remarks,
        status: Option<&RoomStatus>,
    ) -> Heritage {
        let state = &self.room.state;
        let cut = self.cut.unwrap_or(Cut::after_all(state.turns));
        let seats = SeatSet::all(self.room.spec().seats);
        let mut heritage = Heritage {
            snapshots: self.snapshots(remarks),
            turns: state.turns,
            left: state.roster.left,
            is_named: true,
            ..Heritage::default()
        };
        for seat in seats.iter() {
            let converted = || {
                let said = result.seats.get(seat.index()).cloned().unwrap_or_default();
                let is_going = said.removed || status.is_some_and(|it| is_departing(it, seat));
                let left_at = self.left_at.get(&seat).copied();
                ledger::from_result(&said, left_at.or(is_going.then_some(self.turns_read)))
            };
            let mut all = ledger.map_or_else(converted, |it| ledger::entries(it, seat).to_vec());
            let last = SeatState::after(&all);
            let unknown = forgotten_until(&all, cut.turns, self.assigned_at.get(&seat).copied());
            if let Some(turn) = unknown {
                heritage.unknown.insert(seat, turn);
                all = vec![ledger::began(cut.turns, None, false)];
            }
            let in_a_turn = state.roster.left_at.iter().find(|it| it.0 == seat).map(|it| it.1);
            let place = cut.place(seat, &all, in_a_turn);
            heritage.is_named &= match unknown {
                None => place.is_open || place.player.is_some(),
                Some(_) => last.is_open || last.player.is_some(),
            };
            heritage.first_passes.push(PassGeneration::first_after(state.last_seq[seat]));
            heritage.seats.push(place);
        }
        heritage
    }
}

fn is_end(turn: &Turn) -> bool {
    turn.events().any(|event| matches!(event, Event::Ending { .. } | Event::Ended { .. }))
}

/// Whether a match's next turn would say `Left` of the seat, or an earlier one has.
fn is_departing(status: &RoomStatus, seat: Seat) -> bool {
    let others = [Presence::Open, Presence::Dropped];
    status.seats.get(seat.index()).is_some_and(|it| it.vacant && !others.contains(&it.presence))
}

/// If the ledger has forgotten who had a seat after `turns`, the turn from which it knows. A converted ledger shows that
/// only by lacking the seat's next assignment, which the turns have at `assigned_at`.
fn forgotten_until(
    entries: &[LedgerEntry],
    turns: TurnNumber,
    assigned_at: Option<TurnNumber>,
) -> Option<TurnNumber> {
    let begun = entries.first().filter(|it| matches!(it.change, SeatChange::Began { .. }));
    let is_listed = |&at: &TurnNumber| entries.iter().any(|it| it.turn == at && is_assignment(it));
    begun.map(|it| it.turn).filter(|&at| at > turns).or(assigned_at.filter(|at| !is_listed(at)))
}

fn is_assignment(entry: &LedgerEntry) -> bool {
    matches!(entry.change, SeatChange::Passed { by: Transfer::Assignment, .. })
}

/// Where a ledger is cut. A lobby or a pause has no turns, so many entries may have the cut's own turn.
#[derive(Clone, Copy, Debug)]
struct Cut {
    turns: TurnNumber,
    /// The newest turn whose removals come before the cut.
    removals_until: Option<TurnNumber>,
    /// The seats whose leaving at the cut's own turn comes before it.
    leavers: SeatSet,
    /// Those of them whose occupant the next turn shows to have gone.
    said_left: SeatSet,
}

impl Cut {
    /// The cut after the last turn that there is. A match that was cut off may have had later ones, and removals in them.
    fn after_all(turns: TurnNumber) -> Cut {
        let (leavers, said_left) = (SeatSet::all(u8::MAX), SeatSet::EMPTY);
        Cut { turns, removals_until: Some(TurnNumber::MAX), leavers, said_left }
    }

    /// The cut before this turn. It includes a lobby that the turn starts, and a pause in which the backend ended the
    /// match. It leaves out a pause that play went on from.
    ///
    /// If players ended the match by going, or went once it was suspended, they may come back to finish the game. That
    /// does not hold for those who were removed or replaced, or had left an earlier match.
    fn before(turn: &Turn) -> Cut {
        let [mut left, mut assigned, mut inherited] = [SeatSet::EMPTY; 3];
        let (mut starts, mut resumes, mut ending) = (false, false, None);
        for event in turn.events() {
            match event {
                Event::Left { seat } => left.insert(seat),
                Event::Assigned { seat, .. } => assigned.insert(seat),
                Event::Started { .. } => (starts, inherited) = (true, left),
                Event::Resumed => resumes = true,
                Event::Ending { reason } => ending = Some(reason),
                _ => {}
            }
        }
        let is_backends = ending == Some(EndReason::Requested) && !turn.suspends();
        let leavers = match ending {
            None if starts => left,
            None => SeatSet::EMPTY,
            Some(_) if is_backends && (starts || resumes) => left,
            Some(_) => inherited | assigned,
        };
        let turns = turn.number();
        let removals_until =
            if starts || is_end(turn) { Some(turns) } else { turns.checked_sub(1) };
        Cut { turns, removals_until, leavers, said_left: leavers - assigned }
    }

    /// Whether an entry gives the seat to somebody who is neither its occupant at the cut nor that one's substitute. An
    /// assignment at the cut's own turn does, since the fork lacks the turn that tells the game of it.
    fn ends_tenure(&self, entry: &LedgerEntry) -> bool {
        match entry.change {
            SeatChange::Passed { by: Transfer::Substitution, .. } => false,
            SeatChange::Passed { by: Transfer::Assignment, .. } => entry.turn >= self.turns,
            SeatChange::Passed { .. } => entry.turn > self.turns,
            _ => false,
        }
    }

    /// Splits a seat's entries after the arrival of its occupant at the cut, and drops those of later tenures.
    fn split<'a>(&self, all: &'a [LedgerEntry]) -> (&'a [LedgerEntry], &'a [LedgerEntry]) {
        let all = all.split(|it| self.ends_tenure(it)).next().unwrap_or_default();
        let arrival = all.iter().rposition(|it| it.change.is_arrival() && it.turn <= self.turns);
        all.split_at(arrival.map_or(0, |at| at + 1))
    }

    /// The seat at the cut, given all its entries and the earlier turn that says `Left` of its occupant, if one does.
    fn place(&self, seat: Seat, all: &[LedgerEntry], left_at: Option<TurnNumber>) -> Place {
        let (earlier, later) = self.split(all);
        let (mut entries, mut later) = (earlier.to_vec(), later.to_vec());
        let is_open = SeatState::after(earlier).is_open;
        // A ledger that was converted from a result may have a departure too late, or not at all.
        if let Some(turn) = left_at.or(self.said_left.contains(seat).then_some(self.turns)) {
            let is_exit = |it: &SeatChange| matches!(it, SeatChange::Left | SeatChange::Removed);
            match later.iter_mut().find(|it| is_exit(&it.change)) {
                Some(entry) => entry.turn = entry.turn.min(turn),
                None if is_open => {}
                None => later.push(LedgerEntry { turn, change: SeatChange::Left }),
            }
        }
        for entry in later.iter().filter(|it| self.includes(seat, it)) {
            ledger::append(&mut entries, entry.turn.min(self.turns), entry.change.clone());
        }
        let then = SeatState::after(&entries);
        let substitute = later.iter().rfind(|it| it.change.is_arrival() && !then.is_gone());
        let player = substitute.map_or(then.player, |it| it.change.player().cloned());
        Place { entries, player, is_open }
    }

    /// Whether an entry that follows the arrival of the seat's occupant comes before the cut.
    fn includes(&self, seat: Seat, entry: &LedgerEntry) -> bool {
        match entry.change {
            SeatChange::Began { .. } | SeatChange::Passed { .. } => false,
            SeatChange::HadGone(_) | SeatChange::Removed => Some(entry.turn) <= self.removals_until,
            _ => entry.turn < self.turns || entry.turn == self.turns && self.leavers.contains(seat),
        }
    }
}

/// Who has each seat of a match after its first `turns`, or has since taken that player's place. It is `None` for an open
/// seat, and empty for a player who has no id.
pub fn players_at(status: &MatchStatus, turns: TurnNumber) -> Vec<Option<String>> {
    let said = |seat: Seat| status.result.as_ref()?.seats.get(seat.index());
    let player = |seat| {
        let converted = || said(seat).map_or(Vec::new(), |it| ledger::from_result(it, None));
        let own = status.room.ledger.as_ref().map(|it| ledger::entries(it, seat).to_vec());
        let all = own.unwrap_or_else(converted);
        let (earlier, later) = Cut::after_all(turns).split(&all);
        let then = SeatState::after(&all[..earlier.len() + later.len()]);
        (!then.is_open).then(|| then.player.unwrap_or_default())
    };
    SeatSet::all(status.spec.seats).iter().map(player).collect()
}

/// A seat at the cut.
#[derive(Clone, Debug)]
struct Place {
    entries: Vec<LedgerEntry>,
    /// The id of its player, or of that one's last substitute.
    player: Option<String>,
    is_open: bool,
}

/// A match's seats at the turn from which another goes on. The default is that of a match with no past.
#[derive(Clone, Debug, Default)]
pub struct Heritage {
    /// How many turns the new match begins with.
    pub turns: TurnNumber,
    /// The generation of each seat's first pass.
    pub first_passes: Vec<PassGeneration>,
    seats: Vec<Place>,
    /// Whether every seat is open or has a player with an id.
    is_named: bool,
    /// The seats of which those turns say `Left`.
    left: SeatSet,
    /// The seats whose player is not known, and the turn from which one is.
    unknown: BTreeMap<Seat, TurnNumber>,
    /// The snapshots that the players of those turns may have loaded.
    snapshots: Vec<WonSnapshot>,
    /// Whether the new match is to name nobody.
    is_anonymous: bool,
}

impl Heritage {
    /// The ids of the players, or of their substitutes: none, unless every seat has one or is open.
    pub fn players(&self) -> Result<Vec<Option<String>>, HeritageError> {
        match self.unknown.first_key_value() {
            _ if !self.is_named => Ok(Vec::new()),
            Some((&seat, &turn)) => Err(HeritageError::UnknownPlayer(seat, turn)),
            None => Ok(self.seats.iter().map(|it| it.player.clone()).collect()),
        }
    }

    /// Has the new match name no player, and list no former one.
    pub fn name_nobody(&mut self) -> Result<(), HeritageError> {
        self.is_anonymous = true;
        let open = SeatSet::all(u8::MAX).iter().zip(&self.seats).find(|(_, it)| it.is_open);
        open.map_or(Ok(()), |(seat, _)| Err(HeritageError::OpenSeat(seat)))
    }

    /// Completes a registration that has its players.
    pub fn pass_on(&self, registration: &mut Registration) -> Result<(), HeritageError> {
        let mut all = Ledger::default();
        for (seat, place) in SeatSet::all(u8::MAX).iter().zip(&self.seats) {
            let entries = match registration.players.get(seat.index()) {
                Some(id) => {
                    self.recast(seat, Some(id).filter(|it| !it.is_empty()), id.is_empty())?
                }
                None if self.is_anonymous || self.is_named || place.is_open => {
                    anonymous(&place.entries)
                }
                None => self.recast(seat, place.player.as_ref(), false)?,
            };
            all.0.insert(seat, entries);
        }
        ledger::trim(&mut all);
        for (&seat, entries) in &all.0 {
            let state = SeatState::after(entries);
            let outcome =
                state.outcome.clone().map(|(it, turns)| SeatChange::GaveOutcome(it, turns));
            if outcome == Some(SeatChange::OMITTED_OUTCOME) {
                return Err(HeritageError::UnknownOutcome(seat));
            }
            if state.is_removed {
                registration.removed.insert(seat);
            }
            // Format 3 would take a seat that a fork has filled for one that was assigned.
            let is_listed =
                !matches!(state.arrival, Some((Transfer::Filling | Transfer::Opening, _)));
            let inherited = InheritedSeat {
                player: state.player.clone().filter(|_| registration.players.is_empty()),
                has_departed: state.is_gone() && !self.left.contains(seat),
                has_finished: state.has_finished,
                outcome: state.outcome.clone(),
                occupants: if is_listed { state.occupants(false) } else { Vec::new() },
            };
            if inherited != InheritedSeat::default() {
                registration.inherited.insert(seat, inherited);
            }
        }
        registration.ledger = Some(Box::new(all));
        registration.recorded_snapshots = self.snapshots.clone();
        Ok(())
    }

    /// A seat's entries, with the change that gives it this player or leaves it open.
    fn recast(
        &self,
        seat: Seat,
        player: Option<&String>,
        is_open: bool,
    ) -> Result<Vec<LedgerEntry>, HeritageError> {
        let mut entries = self.seats[seat.index()].entries.clone();
        let (then, player) = (SeatState::after(&entries), player.cloned());
        let (by, exit) = match () {
            _ if (&then.player, then.is_open) == (&player, is_open) => return Ok(entries),
            _ if self.unknown.contains_key(&seat) => {
                entries[0] = ledger::began(self.turns, player, is_open);
                entries.truncate(if is_open { 1 } else { usize::MAX });
                return Ok(entries);
            }
            // A player who had not left is taken out of the game, as if by an official.
            _ if is_open && then.has_left && !then.is_removed => (Transfer::Opening, Exit::Left),
            _ if is_open => (Transfer::Opening, then.had_gone.unwrap_or(Exit::Removed)),
            _ if then.is_gone() || self.left.contains(seat) => {
                return Err(HeritageError::SeatGone(seat));
            }
            _ if then.is_open => (Transfer::Filling, Exit::Removed),
            _ if then.player.is_none() => {
                ledger::rename(&mut entries, player);
                return Ok(entries);
            }
            _ => (Transfer::Substitution, Exit::Substituted),
        };
        let former = (!then.is_open).then_some((exit, false));
        ledger::append(&mut entries, self.turns, SeatChange::Passed { by, player, former });
        Ok(entries)
    }
}

/// A seat's entries for a fork that names no players: what has become of its last occupant, and no id.
fn anonymous(entries: &[LedgerEntry]) -> Vec<LedgerEntry> {
    entries[ledger::last_arrival(entries).map_or(0, |at| at + 1)..].to_vec()
}
