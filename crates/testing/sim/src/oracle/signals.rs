//! Checks that a signal reaches only the present players of the seats that it is for, each at most once.

use super::Oracle;
use ironfield_client::Signal;
use ironfield_protocol::{PassGeneration, Seat, SeatSet, Time};

/// A client of a match. A spectator has no seat.
#[derive(Clone, Copy, Debug)]
pub struct Party {
    pub room: usize,
    pub seat: Option<Seat>,
    pub generation: PassGeneration,
}

pub struct SentSignal {
    from: Party,
    at: Time,
    /// The seats that it is for, and has not reached yet.
    due: SeatSet,
}

impl Oracle {
    /// Notes a signal that is about to be sent, and returns its payload.
    pub fn new_signal(&mut self, from: Party, due: SeatSet) -> Vec<u8> {
        self.signals.push(SentSignal { from, at: self.now, due });
        (self.signals.len() - 1).to_le_bytes().into()
    }

    pub fn on_signal(&mut self, to: Party, signal: &Signal) {
        let index = signal.payload[..].try_into().map_or(usize::MAX, usize::from_le_bytes);
        let Some((sent, seat)) = self.signals.get_mut(index).zip(to.seat) else {
            return self.fail("signal", format!("{to:?} got {signal:?}"));
        };
        let is_right = (sent.from.room, sent.from.seat) == (to.room, Some(signal.from))
            && sent.due.contains(seat);
        sent.due.remove(seat);
        let orders = &self.models[to.room].orders;
        let revoked_at = orders
            .revoked_at(seat, to.generation)
            .min(orders.revoked_at(signal.from, sent.from.generation));
        let is_in_time = sent.at < revoked_at || self.may_have_lost_order(to.room, revoked_at);
        self.expect("signal", is_right, || format!("{to:?} was not due {signal:?}"));
        self.expect("revocation", is_in_time, || {
            format!("{signal:?} to {to:?} used a revoked pass")
        });
        self.tally.add("signals delivered", 1);
        let is_paused = self.models[to.room].orders.held_at.is_some();
        self.tally.add("signals delivered in a pause", is_paused.into());
    }
}
