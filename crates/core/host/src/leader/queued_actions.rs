//! Inputs and hash reports that wait for their group's next close.
//!
//! They arrive a few at a time, each for a different room, and have no effect until the room closes
//! a turn. Giving them to the sequencers just before that brings each room into the processor's
//! cache once a period, and not once for each action.

use super::feeds::Feed;
use super::{Leader, Leading, Led};
use crate::group::command::Slot;
use ironfield_protocol::client::Action;
use ironfield_protocol::{Seat, frame};

/// The size at which the queue is emptied early. It is many periods of ordinary play.
const QUEUED_BYTES_MAX: usize = 64 << 10;

/// The waiting actions of one group, in order of arrival.
#[derive(Default)]
pub struct QueuedActions {
    /// Where each action in `encoded` came from.
    senders: Vec<(Feed, Slot, Seat)>,
    encoded: Vec<u8>,
}

impl QueuedActions {
    /// Queues the action and returns true, unless it has an effect at once or the queue is full.
    pub fn push(&mut self, feed: Feed, slot: Slot, seat: Seat, action: Action) -> bool {
        let can_wait = matches!(action, Action::Input { .. } | Action::Report { .. })
            && self.encoded.len() < QUEUED_BYTES_MAX;
        if can_wait {
            cov_mark::hit!(action_waits_for_the_close);
            self.senders.push((feed, slot, seat));
            frame::put_value(&mut self.encoded, &action);
        }
        can_wait
    }
}

impl Leading<'_> {
    /// Gives the waiting actions to their sequencers, unless the sender does not hold the seat.
    pub(super) fn take_queued_actions(&mut self) {
        let Leader { queued, rooms, .. } = &mut *self.leader;
        let mut encoded = &queued.encoded[..];
        for (feed, slot, seat) in queued.senders.drain(..) {
            let action = frame::take_value(&mut encoded).expect("`push` encoded it");
            if let Some(Some(Led { sequencer: Some(sequencer), subscribers, .. })) =
                rooms.get_mut(slot.0 as usize)
                && subscribers.holder(seat) == Some(feed)
            {
                sequencer.act(self.cx.now, seat, action);
            }
        }
        queued.encoded.clear();
    }
}
