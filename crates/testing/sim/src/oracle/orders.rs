//! Checks the promises about officials and results: a revoked pass is dead, an official's pause
//! holds, a result says what the seats said, and nobody comes back once the last player has left.

use super::announcements::Announcements;
use super::{BACKUP_PASSES, Oracle, Verdict, require};
use crate::official::OfficialStep;
use ironfield_core_host::{Announcement, Order};
use ironfield_protocol::api::{MatchStatus, PauseCause};
use ironfield_protocol::turn::{Event, Turn};
use ironfield_protocol::{MatchResult, PassGeneration, Seat, SeatSet, Time, TurnNumber};
use std::collections::BTreeMap;

/// What one match's official has ordered and been told, and what its players have said.
#[derive(Default)]
pub struct Orders {
    /// For each seat, the generation of passes according to the orders that have been answered.
    answered: BTreeMap<Seat, PassGeneration>,
    /// The same according to the orders that have been sent, which may or may not be in force.
    sent: BTreeMap<Seat, PassGeneration>,
    /// When the revocation of each seat's passes of each generation was answered.
    revoked_at: BTreeMap<(Seat, PassGeneration), Time>,
    /// How many turns the match has, for as long as a pause must hold.
    pub held_at: Option<TurnNumber>,
    /// How many orders to pause or resume the last answer showed.
    pub pause_orders: u32,
    /// When the last of those was answered.
    pause_ordered_at: Option<Time>,
    pub is_decided: bool,
    /// The seats that are in play, and those that have been, according to the turns.
    pub playing: SeatSet,
    pub played: SeatSet,
    /// The seats whose players have sent `Leave` on cue.
    pub leaving: SeatSet,
    /// The last turn in which each seat went out of play.
    vacated_in: BTreeMap<Seat, TurnNumber>,
    /// The seats that were said to have had a player in that turn or since.
    said_to_be_taken: BTreeMap<Seat, TurnNumber>,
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

    /// Notes that this assignment was refused since its seat has a player. The turns must bear that out.
    pub fn on_seat_taken(&mut self, order: &Order) {
        if let (Some(seat), Order::Announce { vacancy: Some(vacancy), .. }) = (order.seat(), order)
        {
            self.said_to_be_taken.insert(seat, vacancy.turns);
        }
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
                Event::Dropped { seat } => {
                    self.playing.remove(seat);
                    self.vacated_in.insert(seat, number);
                }
                Event::Left { seat } if self.playing.contains(seat) => {
                    self.playing.remove(seat);
                    self.vacated_in.insert(seat, number);
                    must_end = self.playing.is_empty() && self.leaving.contains(seat);
                }
                Event::Assigned { seat, .. } => {
                    let was_taken =
                        self.said_to_be_taken.remove(&seat) <= self.vacated_in.get(&seat).copied();
                    require("orders", was_taken, || format!("the vacant seat {seat} was refused"))?;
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

    fn check_result(&self, result: &MatchResult, asked_at: Time) -> Verdict {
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

impl Oracle {
    pub(super) fn have_backups_lost_a_revocation(&self, room: usize) -> bool {
        let mut answered = self.models[room].orders.revoked_at.values();
        self.is_rolled_back(room) && answered.any(|&at| self.may_have_lost_order(room, at))
    }

    /// The known issue in place of `promise`, if backups have lost the last order to pause or resume.
    pub fn promise_of_pauses(&self, room: usize, promise: &'static str) -> &'static str {
        let at = self.models[room].orders.pause_ordered_at.filter(|_| self.is_rolled_back(room));
        if at.is_some_and(|at| self.may_have_lost_order(room, at)) {
            BACKUP_PASSES
        } else {
            promise
        }
    }

    pub fn on_order_answered(&mut self, room: usize, step: OfficialStep, status: &MatchStatus) {
        let (orders, paused_by) = (&mut self.models[room].orders, status.room.paused_by);
        let is_held = paused_by == Some(PauseCause::Official);
        match step {
            OfficialStep::Pause => orders.held_at = Some(status.room.turns),
            OfficialStep::Remove(seat)
            | OfficialStep::Reissue(seat)
            | OfficialStep::Assign(seat, _) => {
                orders.revoked_at.insert((seat, orders.generation(seat)), self.now);
                orders.answered.insert(seat, orders.sent[&seat]);
            }
            _ => {}
        }
        if matches!(step, OfficialStep::Pause | OfficialStep::Resume) {
            orders.pause_ordered_at = Some(self.now);
        }
        orders.pause_orders = status.room.pause_orders;
        let is_right = is_held == orders.held_at.is_some();
        self.expect(self.promise_of_pauses(room, "pause"), is_right, || {
            format!("after {step:?} it is paused by {paused_by:?}")
        });
        self.tally.add("orders obeyed", 1);
        self.on_status(room, status, self.now);
    }

    /// Checks any status that a leader has given. It must show every order that had been answered
    /// when it was asked for.
    pub fn on_status(&mut self, room: usize, status: &MatchStatus, asked_at: Time) {
        self.models[room].is_held = status.held;
        if let Some(cut_off) = &status.cut_off {
            return self.on_cut_off(room, cut_off);
        }
        let Some(result) = &status.result else { return };
        // A revocation is in no turn, so it may be lost with the end of a log though no turn changes.
        let answered_by = self.lost_time(room).map_or(asked_at, |lost| asked_at.min(*lost.start()));
        let verdict = self.models[room].orders.check_result(result, answered_by);
        self.judge(verdict);
        let outcomes = result.seats.iter().filter(|seat| seat.outcome.is_some()).count();
        self.tally.peak("outcomes in one result at most", outcomes as u64);
    }
}
