//! Checks the promises about officials and results: a revoked pass is dead, an official's pause
//! holds, a result says what the seats said, and nobody comes back once the last player has left.

use super::announcements::Announcements;
use super::verdict::{Verdict, require};
use ironfield_core_host::{Announcement, Order};
use ironfield_protocol::turn::{Event, Turn};
use ironfield_protocol::{MatchResult, PassGeneration, Seat, SeatSet, Time, TurnNumber};
use std::collections::BTreeMap;

/// What one match's official has ordered and been told, and what its players have said.
#[derive(Default)]
pub struct Orders {
    /// For each seat, the generation of passes according to the orders that have been answered.
    pub(super) answered: BTreeMap<Seat, PassGeneration>,
    /// The same according to the orders that have been sent, which may or may not be in force.
    pub(super) sent: BTreeMap<Seat, PassGeneration>,
    /// When the revocation of each seat's passes of each generation was answered.
    pub(super) revoked_at: BTreeMap<(Seat, PassGeneration), Time>,
    /// How many turns the match has, for as long as a pause must hold.
    pub held_at: Option<TurnNumber>,
    /// How many orders to pause or resume the last answer showed.
    pub pause_orders: u32,
    pub is_decided: bool,
    /// The seats that are in play, and those that have been, according to the turns.
    pub playing: SeatSet,
    pub played: SeatSet,
    /// The seats whose players have sent `Leave` on cue.
    pub leaving: SeatSet,
    pub announcements: Announcements,
    /// The outcome that each seat's player of each generation gave.
    pub outcomes: BTreeMap<(Seat, PassGeneration), Vec<u8>>,
}

impl Orders {
    pub fn generation(&self, seat: Seat) -> PassGeneration {
        self.answered.get(&seat).copied().unwrap_or_default()
    }

    pub fn is_revoked(&self, seat: Seat, generation: PassGeneration) -> bool {
        generation < self.generation(seat)
    }

    pub fn revoked_at(&self, seat: Seat, generation: PassGeneration) -> Time {
        self.revoked_at.get(&(seat, generation)).copied().unwrap_or(Time::NEVER)
    }

    /// When this pass ceased to back snapshots. An assignment leaves its backing as it was.
    pub fn barred_at(&self, seat: Seat, generation: PassGeneration) -> Time {
        match self.announcements.is_assigned(seat, PassGeneration(generation.0 + 1)) {
            true => Time::NEVER,
            false => self.revoked_at(seat, generation),
        }
    }

    pub fn may_be_revoked(&self, seat: Seat, generation: PassGeneration) -> bool {
        self.sent.get(&seat).is_some_and(|&sent| generation < sent)
    }

    pub fn on_sent(&mut self, order: &Order) {
        let issued = order.seat().map(|seat| (seat, PassGeneration(self.generation(seat).0 + 1)));
        self.sent.extend(issued);
        match order {
            Order::Resume { .. } => self.held_at = None,
            Order::Announce {
                announcement: Announcement::Input(data) | Announcement::Assignment { data, .. },
                ..
            } => self.announcements.on_sent(data, issued),
            _ => {}
        }
    }

    /// A pause need hold no longer once every seat has left.
    pub fn on_leave(&mut self, seat: Seat, seats: u8) {
        self.leaving.insert(seat);
        self.held_at.take_if(|_| self.leaving.covers(SeatSet::all(seats)));
    }

    pub(super) fn check_turn(&mut self, turn: Turn) -> Verdict {
        let number = turn.number();
        let holds = self.held_at.is_none_or(|turns| number < turns);
        require("pause", holds, || format!("turn {number} closed in an official's pause"))?;
        self.announcements.check_turn(turn)?;
        let mut must_end = false;
        for event in turn.events() {
            match event {
                Event::Started { present } => self.playing = present,
                Event::Joined { seat } => self.playing.insert(seat),
                Event::Dropped { seat } => self.playing.remove(seat),
                Event::Left { seat } if self.playing.contains(seat) => {
                    self.playing.remove(seat);
                    must_end = self.playing.is_empty() && self.leaving.contains(seat);
                }
                Event::Assigned { seat, .. } => {
                    self.leaving.remove(seat);
                    must_end = false;
                }
                Event::Ending { .. } => must_end = false,
                _ => {}
            }
            self.played = self.played | self.playing;
        }
        require("ending", !must_end, || {
            format!("the last player left in turn {number}, which is no end")
        })
    }

    pub(super) fn check_result(&self, result: &MatchResult, asked_at: Time) -> Verdict {
        (0..).map(Seat).zip(&result.seats).try_for_each(|(seat, shown)| {
            let generation = shown.pass_generation;
            let forgotten = || format!("the revocation of seat {seat} was forgotten");
            require("revocation", self.revoked_at(seat, generation) > asked_at, forgotten)?;
            // A player's outcome goes ahead of its `Finish`, so one is never saved without the
            // other.
            let said = self.outcomes.get(&(seat, generation));
            let is_true = match &shown.outcome {
                Some(outcome) => Some(&outcome.0) == said,
                None => !shown.finished,
            };
            require("result", is_true, || format!("seat {seat} said {said:?}, but shows {shown:?}"))
        })
    }
}
