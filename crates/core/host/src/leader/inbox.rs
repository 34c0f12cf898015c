//! The inputs and hash reports that have come for a group's rooms, end to end in one buffer.
//!
//! They do nothing until a turn closes. Handing each to its room on arrival would load that room from
//! memory for every one, and again for the close. So they wait here until that close, or until an edge or a call
//! asks anything else of the group.

use crate::feeds::Feed;
use crate::group::command::Slot;
use ironfield_prefetch as prefetch;
use ironfield_protocol::client::Action;
use ironfield_protocol::upstream::ToHost;
use ironfield_protocol::{InputSeq, PassGeneration, Seat, StateHash, TurnNumber};
use std::ops::Range;

/// An inbox of this size is emptied at once.
const BYTES_MAX: usize = 128 << 10;

#[derive(Default)]
pub struct Inbox {
    pub(super) actions: Vec<Waiting>,
    payloads: Vec<u8>,
}

/// One action, and where it came from.
pub(super) struct Waiting {
    pub feed: Feed,
    pub slot: Slot,
    pub seat: Seat,
    /// The generation of the player's pass, if this is a copy that came through its standby.
    pub by_standby: Option<PassGeneration>,
    kind: Kind,
}

enum Kind {
    Input(InputSeq, Range<u32>, TurnNumber),
    Report(TurnNumber, StateHash),
}

impl Inbox {
    /// Keeps the message's action, unless it is of another kind or there is no room. Returns whether it did.
    pub fn keep(&mut self, feed: Feed, slot: Slot, message: &ToHost) -> bool {
        let (seat, action, by_standby) = match *message {
            ToHost::Act { seat, ref action, .. } => (seat, action, None),
            ToHost::Forward { seat, ref action, generation, .. } => {
                (seat, action, Some(generation))
            }
            _ => return false,
        };
        let start = self.payloads.len() as u32;
        let kind = match *action {
            _ if self.payloads.len() + size_of_val(&self.actions[..]) >= BYTES_MAX => return false,
            Action::Input { seq, payload, not_before } => {
                self.payloads.extend_from_slice(payload);
                Kind::Input(seq, start..self.payloads.len() as u32, not_before)
            }
            Action::Report { turn, hash } => Kind::Report(turn, hash),
            _ => return false,
        };
        self.actions.push(Waiting { feed, slot, seat, by_standby, kind });
        true
    }

    /// Starts to load the memory that the next action will take.
    pub fn prefetch(&self) {
        prefetch::end(&self.actions);
        prefetch::room_after(&self.payloads);
    }

    pub(super) fn action(&self, waiting: &Waiting) -> Action<'_> {
        match waiting.kind {
            Kind::Input(seq, Range { start, end }, not_before) => Action::Input {
                seq,
                payload: &self.payloads[start as usize..end as usize],
                not_before,
            },
            Kind::Report(turn, hash) => Action::Report { turn, hash },
        }
    }

    pub(super) fn clear(&mut self) {
        self.actions.clear();
        self.payloads.clear();
    }
}
