//! Takes an official's order to a match's sequencer, and tells edges of the passes that it revokes.
//!
//! The leader is the one place where a pass is checked against its seat, so a revoked pass is dead
//! at every edge from the moment of the order. Edges are told once that is saved. They then close
//! the connections that use such a pass, which would otherwise go on receiving turns.

use crate::api::call::Refusal;
use crate::group::command::{self, Command};

use crate::leader::state::{Leading, Led};

use ironfield_core_room::{Order, OrderError};

use ironfield_protocol::MatchId;

impl Leading<'_> {
    /// Carries out an order, and proposes the record that it makes.
    pub(super) fn officiate(&mut self, id: MatchId, order: &Order) -> Result<(), Refusal> {
        let ((slot, _), now) = (self.state.find(id)?, self.cx.now);
        self.cx.require_format_of(order)?;
        // The sequencer cannot take an order back, so its record must be sure of a place in the
        // log.
        if !self.consensus.can_propose() {
            return Err(Refusal::NotLeader { hint: None });
        }
        let Some(led @ Led { sequencer: Some(_), .. }) = self.leader.led(slot) else {
            return Err(OrderError::NotStarted.into());
        };
        let sequencer = led.writer().ok_or(Refusal::Unavailable)?;
        let (mut records, mut obeyed) = (Vec::new(), Ok(false));
        command::put_record(&mut records, slot, |out| {
            obeyed = sequencer.obey(now, order, out);
            obeyed == Ok(true)
        });
        if !obeyed? {
            return Ok(());
        }
        let index = self.consensus.propose(&Command::Records(&records, 0), self.cx);
        let index = index.expect("a leader that may propose");
        if let Some(seat) = order.seat() {
            led.subscribers.unseat(seat);
        }
        self.leader.orders.push_back((index, slot, order.seat()));
        Ok(())
    }

    /// Tells a match's feeds what follows from the orders that are saved, now that entry `index` is.
    pub(super) fn announce_revocations(&mut self, index: u64) {
        while let Some((_, slot, seat)) = self.leader.orders.pop_front_if(|(at, ..)| *at <= index) {
            if let (Some(hosted), Some(led)) = (self.state.get(slot), self.leader.led(slot)) {
                for feed in led.subscribers.feeds() {
                    if let Some(seat) = seat {
                        feed.tell_of_revocation(&hosted.room, seat, self.cx);
                    }
                    feed.tell_of_version(&hosted.room, self.cx);
                }
            }

            // A snapshot that the seat backed is withdrawn now, before its substitute can join.
            self.perform_room_effects(slot);
        }
    }
}

impl From<OrderError> for Refusal {
    fn from(error: OrderError) -> Refusal {
        match error {
            OrderError::Invalid(_)
            | OrderError::NoSuchSeat(_)
            | OrderError::NoPlayer
            | OrderError::TooLong(_) => Refusal::Invalid(error.to_string()),
            _ => Refusal::NoEffect(error.to_string()),
        }
    }
}
