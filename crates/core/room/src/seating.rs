//! What an assignment or a substitution does to a seat. The [roster](crate::roster) keeps who has had it.
//!
//! An assignment draws a line at one turn. Whatever the seat says of earlier turns is its former
//! occupant's, and stands: its hashes, its flags and its backing of snapshots. The new occupant has no
//! say about those turns, and inherits nothing but the seat's input numbers.

mod handover;

pub(crate) use handover::Handover;

use crate::announcements::{Announcement, Waiting};
use crate::state::MatchState;
use ironfield_protocol::api::Phase;
use ironfield_protocol::format::{Format, Since};
use ironfield_protocol::limits::WINDOW_INPUTS;
use ironfield_protocol::turn::Divergence;
use ironfield_protocol::upstream::Withdrawal;
use ironfield_protocol::{InputSeq, PassGeneration, Seat, SeatSet, TurnNumber};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// How many input numbers each pass of an assigned seat may skip. That is enough to reconnect 1,000 times in one pause.
const NUMBERS_TO_SKIP: u32 = 1 << 19;

/// For each seat that has had more than one game, the turn after the last that an earlier game reported. Later hashes
/// are of another world, though the player may be the same.
pub(crate) type NewGames = BTreeMap<Seat, TurnNumber>;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Seating {
    /// Whether the backend has said to start without waiting for anybody.
    pub is_start_ordered: bool,
    /// The turn at which `start_timeout_s` would then have run out.
    pub start_due: TurnNumber,
    /// The last assignment of each seat, if only in a recorded log.
    pub tenures: BTreeMap<Seat, Tenure>,
    /// The last reissue of each former occupant.
    pub former_reissues: Vec<(Seat, TurnNumber)>,
    pub new_games: NewGames,
    /// Whether `start_due` holds however the match ends. An order of an earlier format did not say so.
    pub is_start_due_firm: bool,
    /// One more than the number of turns when each seat last showed signs of two games.
    pub two_games: BTreeMap<Seat, TurnNumber>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Tenure {
    /// The turn that holds `Assigned`.
    from: TurnNumber,
    /// The turn by which the player must have come, if that is after the start.
    due: Option<TurnNumber>,
    /// How many bytes of inputs the seat's earlier occupants have sent.
    earlier_input_bytes: u32,
    /// The highest input number that they had or were given, and the generation of their last pass.
    earlier_numbers: Option<(InputSeq, PassGeneration)>,
    /// The assignment's key, until its player has a substitute.
    #[serde(default, with = "Since::<3>")]
    key: Option<u64>,
    /// Whether it is known that no flag has outvoted the seat in a turn since `from`.
    #[serde(default, with = "Since::<3>")]
    is_unflagged: bool,
}

impl Seating {
    pub fn assignment_key(&self, seat: Seat) -> Option<u64> {
        self.tenures.get(&seat)?.key
    }

    pub fn note_flag(&mut self, flag: &Divergence) {
        for (&seat, tenure) in &mut self.tenures {
            tenure.is_unflagged &= flag.turn < tenure.from || !flag.minority.contains(seat);
        }
    }

    /// The seats that were assigned by `turn`, and whose new occupant has never been outvoted.
    pub fn unflagged_newcomers(&self, turn: TurnNumber) -> SeatSet {
        let unflagged = self.tenures.iter().filter(|(_, it)| it.is_unflagged && it.from <= turn);
        unflagged.map(|(&seat, _)| seat).collect()
    }

    pub fn set_due(&mut self, seat: Seat, turn: TurnNumber) {
        self.tenures.entry(seat).or_default().due = Some(turn);
    }

    /// The seats whose players were not expected at the start, and are due after `turn`.
    pub fn due_after(&self, turn: TurnNumber) -> SeatSet {
        self.tenures.iter().filter(|(_, it)| it.due > Some(turn)).map(|(&seat, _)| seat).collect()
    }

    pub fn assigned_after(&self, turn: TurnNumber) -> SeatSet {
        self.tenures.iter().filter(|(_, it)| it.from > turn).map(|(&seat, _)| seat).collect()
    }

    /// The first turn of the seat's present occupant, substitutes apart.
    pub fn held_from(&self, seat: Seat) -> TurnNumber {
        self.tenures.get(&seat).map_or(0, |it| it.from)
    }

    /// Notes an `Assigned` in `turn`. One in a recorded log has had no note.
    pub fn note_assigned(&mut self, seat: Seat, turn: TurnNumber) {
        if self.held_from(seat) < turn {
            self.tenures.insert(seat, Tenure { from: turn, ..Tenure::default() });
        }
    }

    /// Notes that the seat's inputs so far, which take these `bytes`, were not its present player's.
    pub fn excuse_input_bytes(&mut self, seat: Seat, bytes: u32) {
        if bytes > 0 {
            self.tenures.entry(seat).or_default().earlier_input_bytes = bytes;
        }
    }

    pub fn earlier_input_bytes(&self, seat: Seat) -> u32 {
        self.tenures.get(&seat).map_or(0, |it| it.earlier_input_bytes)
    }

    /// The withdrawal as edges are told it. A new occupant never vouched for that snapshot, but may have loaded it.
    pub fn for_present_occupants(&self, withdrawal: Withdrawal) -> Withdrawal {
        let backers = withdrawal.backers.iter().filter(|&it| self.held_from(it) <= withdrawal.turn);
        Withdrawal { backers: backers.collect(), ..withdrawal }
    }
}

impl MatchState {
    /// The seats that can be assigned.
    pub fn vacant(&self) -> SeatSet {
        self.roster.open | self.roster.left | self.attendance.leaving | self.dropped_here()
    }

    /// Until the match starts, `dropped` is as a recorded log has left it.
    pub fn dropped_here(&self) -> SeatSet {
        if self.phase == Phase::Waiting { SeatSet::EMPTY } else { self.roster.dropped }
    }

    /// Whether the seat was somebody else's at `turn`.
    pub fn came_after(&self, seat: Seat, turn: TurnNumber) -> bool {
        turn < self.seating.held_from(seat)
    }

    /// The new games that a leader takes over. Until format 3, only the turns of assignments and reissues are saved.
    pub fn new_games(&self) -> NewGames {
        let assigned = self.seating.tenures.iter().map(|(&seat, it)| (seat, it.from));
        let mut games = NewGames::from_iter(assigned);
        games.extend(self.results.reissued_at.iter().chain(&self.seating.new_games));
        games
    }

    /// The highest number that the seat's next input may have. The players of an assigned seat share its numbers
    /// with all who come later, so they get them no faster than turns can hold inputs.
    pub fn last_input(&self, seat: Seat) -> InputSeq {
        let generation = self.officials.pass_generation(seat);
        let tenure = (generation.0 > 0).then(|| self.seating.tenures.get(&seat)).flatten();
        let Some(&Tenure { from, earlier_numbers: Some((used, revoked)), .. }) = tenure else {
            return generation.last_input();
        };
        let earned = (self.turns - from).saturating_mul(WINDOW_INPUTS as u32);
        let spare = (generation.0 - revoked.0).saturating_mul(NUMBERS_TO_SKIP);
        generation.last_input().min(used.saturating_add(earned).saturating_add(spare))
    }

    /// Applies the note of an announcement. A player that it assigns in mid-match has `grace` turns to come.
    pub fn announce(
        &mut self,
        key: u64,
        announcement: Announcement,
        grace: TurnNumber,
        format: Format,
    ) {
        let leaver =
            announcement.seat().filter(|&it| !(self.roster.left | self.roster.open).contains(it));
        if let Announcement::Assignment { seat, player, .. } = &announcement {
            self.assign(*seat, player.clone(), key, grace, format);
        }
        self.announcements.add(key, self.turns, Waiting { announcement, leaver });
    }

    /// Hands the seat over at once, though a pause may hold back the turn that says so.
    fn assign(
        &mut self,
        seat: Seat,
        player: Option<String>,
        key: u64,
        grace: TurnNumber,
        format: Format,
    ) {
        self.list_newcomer(seat, player, format);
        let has_started = self.phase != Phase::Waiting;
        if !has_started {
            self.waited_ms = 0;
        }
        let is_format_3 = format >= Format(3);
        let tenure = Tenure {
            key: is_format_3.then_some(key),
            is_unflagged: is_format_3,
            from: self.turns,
            due: has_started.then_some(self.turns.saturating_add(grace)),
            earlier_input_bytes: if has_started || format >= Format(5) {
                self.input_bytes[seat]
            } else {
                0
            },
            earlier_numbers: Some((
                self.last_seq[seat].max(self.first_seq[seat]).unwrap_or(0),
                self.officials.pass_generation(seat),
            )),
        };
        self.seating.tenures.insert(seat, tenure);
        self.hand_over(seat, Handover::Assignment { key });
    }

    /// Notes that the seat is about to be reissued to another player.
    pub fn substitute(&mut self, seat: Seat, format: Format) {
        if self.phase == Phase::Waiting && format >= Format(3) {
            self.waited_ms = 0;
        }
        self.seating.tenures.entry(seat).and_modify(|it| it.key = None);
        if format >= Format(5) {
            self.seating.excuse_input_bytes(seat, self.input_bytes[seat]);
        }
        self.list_substitute(seat, format);
    }
}
