//! Checks the statuses that officials and matchmakers get against the orders so far.

use crate::oracle::Oracle;
use crate::roles::OfficialStep;
use ironfield_protocol::Time;
use ironfield_protocol::api::{MatchStatus, PauseCause};

impl Oracle {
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
        orders.pause_orders = status.room.pause_orders;
        let is_right = is_held == orders.held_at.is_some();
        self.expect("pause", is_right, || format!("after {step:?} it is paused by {paused_by:?}"));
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
        let answered_by = if self.may_have_forgotten(room) { Time::ZERO } else { asked_at };
        let verdict = self.models[room].orders.check_result(result, answered_by);
        self.judge(verdict);
        let outcomes = result.seats.iter().filter(|seat| seat.outcome.is_some()).count();
        self.tally.peak("outcomes in one result at most", outcomes as u64);
    }
}
