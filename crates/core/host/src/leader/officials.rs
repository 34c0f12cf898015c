//! Takes an official's order to a match's sequencer, and tells edges of the passes that it revokes.
//!
//! The leader is the one place where a pass is checked against its seat, so a revoked pass is dead
//! at every edge from the moment of the order. Edges are told once that is saved. They then close
//! the connections that use such a pass, which would otherwise go on receiving turns.

use crate::api::call::Refusal;
use crate::group::command::{self, Command, Slot};
use crate::group::state::has_announcement;
use crate::leader::state::{Leading, Led};
use crate::leader::waiters::close;
use ironfield_core_room::{Order, OrderError};
use ironfield_protocol::format::Format;
use ironfield_protocol::turn::Turn;
use ironfield_protocol::upstream::{FeedCloseReason, ToHost};
use ironfield_protocol::{MatchId, frame};

impl Leading<'_> {
    /// Refuses recorded turns that a replica of format 1 could not read.
    pub(super) fn require_format_of_turns(&self, framed: &[u8]) -> Result<(), Refusal> {
        let mut turns = frame::each(framed).flatten().flat_map(Turn::parse);
        if self.cx.formats.in_use == Format::FIRST && turns.any(|turn| has_announcement(&turn)) {
            return self.cx.require_format(Format(2), "the replay cannot be resumed");
        }
        Ok(())
    }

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
        let index = self.consensus.propose(&Command::Records(&records), self.cx);
        let index = index.expect("a leader that may propose");
        if let Some(seat) = order.seat() {
            led.subscribers.unseat(seat);
        }
        self.leader.orders.push_back((index, slot, order.seat()));
        Ok(())
    }

    /// Closes a match's feeds at the edges that are too old to read its turns. Their clients go elsewhere.
    fn close_older_feeds(&mut self, slot: Slot) {
        let (Some(hosted), Some(led)) = (self.state.get(slot), self.leader.led(slot)) else {
            return;
        };
        for feed in Vec::from_iter(led.subscribers.feeds()) {
            if self.cx.out.edge_format(feed.edge) < hosted.room.oldest_format() {
                self.on_feed(feed.edge, feed.id, slot, ToHost::Close { feed: feed.id });
                close(feed, FeedCloseReason::Overloaded, self.cx);
            }
        }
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
            self.close_older_feeds(slot);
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
