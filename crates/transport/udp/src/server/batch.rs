//! Packets that leave together, sealed where the socket will read them.

use super::interface::Ends;
use std::ops::Range;

/// Outgoing packets, end to end in one buffer.
#[derive(Default)]
pub struct Batch {
    /// The bytes of all of them.
    pub bytes: Vec<u8>,
    /// Each one, in order.
    pub packets: Vec<Outgoing>,
}

/// One packet of a [`Batch`].
#[derive(Clone)]
pub struct Outgoing {
    /// Where it goes.
    pub to: Ends,
    /// Where it is in the batch's bytes.
    pub place: Range<usize>,
    /// Whether a client has proved that it receives there. Any other address may be forged.
    pub is_verified: bool,
}

impl Batch {
    /// Takes the bytes since the last packet for the next.
    pub fn end_packet(&mut self, to: Ends, is_verified: bool) {
        let start = self.packets.last().map_or(0, |last| last.place.end);
        self.packets.push(Outgoing { to, place: start..self.bytes.len(), is_verified });
    }

    /// Empties it.
    pub fn clear(&mut self) {
        self.bytes.clear();
        self.packets.clear();
    }
}
