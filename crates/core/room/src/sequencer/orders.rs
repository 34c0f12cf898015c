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
        if !self.would_change_anything(order)? {
            return Ok(false);
        }
        let note = match *order {
            Order::Pause { limit_s } => {
                self.lifecycle.save_paused_time(now, &mut self.record);
                LeagueNote::Pause(Some(ImposedPause::Official { left_ms: limit_s * 1000 }))
            }
            Order::Resume => {
                // Otherwise the match would at once pause again, for the seats that are still away.
                let awaited = self.lifecycle.awaited(&self.spec, &self.record.state);
                self.record.note(Note::League(LeagueNote::NoLongerAwaited(awaited)));
                LeagueNote::Pause(Some(ImposedPause::Official { left_ms: 0 }))
            }
            Order::Remove(seat) => {
                self.unseat(now, seat);
                self.lifecycle.attendance_mut().leaving.insert(seat);
                LeagueNote::Removed(seat)
            }
            Order::Reissue { seat, generation, ref player } => {
                self.unseat(now, seat);
                LeagueNote::Reissued { seat, generation, player: player.clone() }
            }
        };
        self.record.note(Note::League(note));
        self.lifecycle.save_attendance(&mut self.record);
        self.lifecycle.review_at_next_tick();
        Ok(self.record.finish_without_turn(out))
    }

    /// Whether a ticket of this generation is revoked, or will be once the records so far are
    /// saved.
    pub fn is_revoked(&self, seat: Seat, generation: PassGeneration) -> bool {
        generation < self.record.state.officials.pass_generation(seat)
    }

    /// Checks an order. One that was carried out before is no error, even if the match has ended
    /// since.
    fn would_change_anything(&self, order: &Order) -> Result<bool, OrderError> {
        let state = &self.record.state;
        match order {
            Order::Remove(seat) | Order::Reissue { seat, .. } if seat.0 >= self.spec.seats => {
                return Err(OrderError::NoSuchSeat(self.spec.seats));
            }
            Order::Pause { limit_s } => check_time("limit_s", *limit_s, 1)?,
            Order::Reissue { player: Some(id), .. } => check_player_id(id)?,
            _ => {}
        }
        match *order {
            Order::Remove(seat) if state.officials.removed.contains(seat) => Ok(false),
            Order::Reissue { seat, .. }
                if (state.attendance.leaving | state.left).contains(seat) =>
            {
                Err(OrderError::SeatGone(seat))
            }
            Order::Reissue { seat, generation, .. }
                if generation <= state.officials.pass_generation(seat) =>
            {
                Ok(false)
            }
            _ if state.ending.is_some() => Err(OrderError::Over),
            Order::Pause { .. } | Order::Resume if state.phase == Phase::Waiting => {
                Err(OrderError::NotStarted)
            }
            Order::Resume => Ok(state.phase == Phase::Paused || state.officials.pause.is_some()),
            _ => Ok(true),
        }
    }

    /// Parts a seat from its player, and drops whatever that player had asked for or left waiting.
    fn unseat(&mut self, now: Time, seat: Seat) {
        self.detach(now, seat);
        self.inputs.restart(seat, &self.record.state);
        self.lifecycle.forget_requests(seat, &self.record.state);
    }
}
