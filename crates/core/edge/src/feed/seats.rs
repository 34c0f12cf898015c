//! What a feed keeps for each seat. It is all that a live turn needs of a player, so the seats lie side
//! by side here, and not in their connections.

use crate::interface::ConnId;
use ironfield_protocol::client::ServerMessage;
use ironfield_protocol::{InputSeq, Time, TurnNumber, frame};
use std::num::{NonZeroU32, NonZeroU64};

#[derive(Clone, Default)]
pub struct FeedSeat {
    /// One more than the id of its player's connection.
    player: Option<NonZeroU32>,
    /// The turn that its player is to be sent next, once its cursor is at a turn.
    pub next: TurnNumber,
    pub wrote_at: Time,
    /// How many reports its player has yet to be told are saved. That goes with its next write.
    pub receipt: Option<NonZeroU64>,
    /// Its newest input in the feed's turns.
    pub saved_input: Option<InputSeq>,
}

const _: () = assert!(size_of::<FeedSeat>() == 32, "two seats share a cache line");

impl FeedSeat {
    pub fn player(&self) -> Option<ConnId> {
        self.player.map(|id| ConnId(id.get() as usize - 1))
    }

    pub fn set_player(&mut self, conn: Option<ConnId>) {
        let player = conn.and_then(|id| NonZeroU32::new(id.0 as u32 + 1));
        *self = FeedSeat { player, saved_input: self.saved_input, ..FeedSeat::default() };
    }

    pub fn put_receipt(&mut self, out: &mut Vec<u8>) {
        if let Some(reports) = self.receipt.take() {
            frame::put(out, &ServerMessage::Receipt { reports: reports.get() });
        }
    }
}
