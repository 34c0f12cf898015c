//! Carries out an official's orders.
//!
//! An order is written as a record of its own, at once, so it is saved without waiting for a tick,
//! and a new leader finds it. The events that follow from it come in the next turn.

use super::Sequencer;
use crate::officials::{ImposedPause, Order, OrderError};
use crate::record::{LeagueNote, Note};
use ironfield_protocol::api::Phase;
use ironfield_protocol::registration::{check_player_id, check_time};
use ironfield_protocol::{PassGeneration, Seat, Time};

impl Sequencer {
    /// Carries out `order`. Appends a record to `out` and returns `true`, unless there is nothing
    /// to save. After an error nothing has changed.
    pub fn obey(
        &mut self,
        now: Time,
        order: &Order,
        out: &mut Vec<u8>,
    ) -> Result<bool, OrderError> {
        if !self.is_new(order)? {
            return Ok(false);
        }
        match *order {
            Order::Pause { limit_s, .. } => {
                self.lifecycle.discount_stall(now, &self.spec);
                self.lifecycle.save_paused_time(now, &mut self.record);
                self.archive_for_pause(now);
                let pause = ImposedPause::Official { left_ms: limit_s * 1000 };
                self.record.league_note(LeagueNote::Pause(Some(pause)));
                self.record.league_note(LeagueNote::PauseOrdered { limit_s: Some(limit_s) });
            }
            Order::Resume { .. } => {
                self.lift_pause();
                // It counts even if there was no pause, or an earlier order could still begin one.
                self.record.league_note(LeagueNote::PauseOrdered { limit_s: None });
            }
            Order::Remove(seat, _) => {
                let state = &self.record.state;
                if (state.vacant() & state.seats_with_outcomes()).contains(seat) {
                    self.record.note(Note::Vacated(seat));
                }
                self.unseat(now, seat);
                self.lifecycle.attendance_mut().leaving.insert(seat);
                self.record.league_note(LeagueNote::Removed(seat));
            }
            Order::Reissue { seat, generation, ref player, token } => {
                self.unseat(now, seat);
                let player = player.clone();
                if player.is_some()
                    && player.as_ref() != self.record.state.roster.players.get(&seat)
                {
                    self.record.note(Note::Substituted(seat));
                    self.expect_substitute(now, seat);
                }
                self.record.league_note(LeagueNote::Reissued { seat, generation, player, token });
            }
            Order::Start => {
                self.lifecycle.discount_stall(now, &self.spec);
                let left = self.lifecycle.time_to_start(now, &self.spec, &self.record.state);
                let left_s = left.as_millis().div_ceil(1000) as u32;
                self.record.note(Note::StartOrdered(left_s * u32::from(self.spec.turn_hz)));
            }
            Order::Announce { key, ref announcement, .. } => self.announce(now, key, announcement),
        }
        self.lifecycle.save_attendance(&mut self.record);
        self.lifecycle.review_at_next_tick();
        Ok(self.record.finish_without_turn(out))
    }

    /// Whether a ticket of this generation is revoked, or will be once the records so far are
    /// saved.
    pub fn is_revoked(&self, seat: Seat, generation: PassGeneration) -> bool {
        generation < self.record.state.officials.pass_generation(seat)
    }

    /// Checks an order, and returns `false` if it is the last one over again. That is no error, even
    /// if the match has ended since.
    fn is_new(&self, order: &Order) -> Result<bool, OrderError> {
        let state = &self.record.state;
        let officials = &state.officials;
        match order {
            _ if order.seat() >= Some(Seat(self.spec.seats)) => {
                return Err(OrderError::NoSuchSeat(self.spec.seats));
            }
            Order::Pause { limit_s, .. } => check_time("limit_s", *limit_s, 1)?,
            Order::Reissue { player: Some(id), .. } => check_player_id(id)?,
            _ => {}
        }
        // A caller's retry at another node counts as one more order. It overtakes nothing, as long as
        // the match is still as both asked.
        let is_as_asked = match officials.pause {
            Some(ImposedPause::Official { left_ms }) => {
                (left_ms > 0) == officials.last_limit_s.is_some()
            }
            Some(ImposedPause::Disconnection(_)) => false,
            None => officials.last_limit_s.is_none() && state.phase != Phase::Paused,
        };
        let is_last = |after: u32, limit_s| {
            let was_retried =
                (officials.orders_before_last_run..officials.pause_orders).contains(&after);
            (after.checked_add(1) == Some(officials.pause_orders) || was_retried && is_as_asked)
                && limit_s == officials.last_limit_s
        };
        let (is_repeat, is_meant_for_now) = match *order {
            Order::Pause { limit_s, after } => {
                (is_last(after, Some(limit_s)), after == officials.pause_orders)
            }
            Order::Resume { after } => (is_last(after, None), after == officials.pause_orders),
            Order::Remove(seat, generation) => {
                // A new one counts even if the seat is removed, or an earlier assignment could still fill it.
                let is_for_now = generation == officials.pass_generation(seat);
                let counts = is_for_now && !state.is_closed_to_officials();
                (state.roster.removed.contains(seat) && !counts, is_for_now)
            }
            Order::Reissue { seat, .. }
                if (state.attendance.leaving | state.roster.left).contains(seat) =>
            {
                return Err(OrderError::SeatGone(seat));
            }
            Order::Reissue { seat, .. } if state.roster.open.contains(seat) => {
                return Err(OrderError::SeatOpen(seat));
            }
            Order::Start => {
                let is_under_way = matches!(state.phase, Phase::Playing | Phase::Paused);
                (state.seating.is_start_ordered || is_under_way, true)
            }
            Order::Announce { key, ref announcement, vacancy, .. } => {
                return self.is_new_announcement(key, announcement, vacancy);
            }
            Order::Reissue { seat, generation, token, .. } => {
                let is_next =
                    generation.0.checked_sub(1) == Some(officials.pass_generation(seat).0);
                (officials.is_last_reissue(seat, generation, token), is_next)
            }
        };
        match order {
            _ if is_repeat => Ok(false),
            _ if state.is_closed_to_officials() => Err(OrderError::Over),
            Order::Pause { .. } | Order::Resume { .. } if state.phase == Phase::Waiting => {
                Err(OrderError::NotStarted)
            }
            _ if !is_meant_for_now => Err(OrderError::Overtaken),
            _ => Ok(true),
        }
    }

    /// Ends the pause that is under way or about to begin, if there is one.
    fn lift_pause(&mut self) {
        let state = &self.record.state;
        if state.phase == Phase::Paused || state.officials.pause.is_some() {
            // Otherwise the match would at once pause again, for the seats that are still away.
            let awaited = self.lifecycle.awaited(&self.spec, state);
            self.record.league_note(LeagueNote::NoLongerAwaited(awaited));
            self.record.league_note(LeagueNote::Pause(Some(ImposedPause::Official { left_ms: 0 })));
        }
    }

    /// Gives a substitute its own time to come, before it is dropped or is a no-show.
    fn expect_substitute(&mut self, now: Time, seat: Seat) {
        self.lifecycle.restart_absence(now, seat, &self.record.state);
        let state = &self.record.state;
        if state.phase != Phase::Waiting && !state.roster.played.contains(seat) {
            let grace = self.spec.start_timeout_s * u32::from(self.spec.turn_hz);
            let due = state.turns.saturating_add(grace);
            self.record.note(Note::Due(seat, due));
        }
    }

    /// Parts a seat from its player, and drops whatever that player had asked for or left waiting.
    pub(super) fn unseat(&mut self, now: Time, seat: Seat) {
        // As in `MatchState::hand_over`, a new field must be given its place here.
        let Sequencer {
            // These are not about a seat.
            spec: _,
            uploads_idle: _,
            first_turn: _,
            snapshot_every: _,
            all_votes_closed: _,
            withdrawals_told: _,
            suspension: _,
            // These are about a connection, and each new one begins them again.
            reports_received: _,
            owed_receipts: _,
            told_of_departure: _,
            // The evidence that the player has given stands.
            collections: _,
            // A bad upload counts against the seat until it is assigned.
            uploads: _,
            // What came before a revocation is passed over.

            // These change below.
            record: _,
            inputs: _,
            detector: _,

            lifecycle: _,
        } = self;
        self.detach(now, seat);
        self.inputs.restart(seat, &self.record.state);
        self.detector.forget_early(seat);
        self.detector.note_new_game(seat, &mut self.record);

        self.lifecycle.forget_requests(seat, &self.record.state);
    }
}
