//! Lean packets, which version 2 of the transport adds for a server's small turns.
//!
//! A lean packet gives only the low bits of each number, and the client works out the rest from what
//! it already has. The whole packet number and offset are part of the nonce. So a packet that comes
//! too late to be expanded correctly fails to decrypt, and never puts bytes in the wrong place.

use crate::wire::{LOSSY, StreamHeader, WIDE};
use std::ops::RangeInclusive;
use std::time::Duration;

pub const TAG_LEN: usize = 8;

/// The most data in a lean packet. Its cipher is about as quick as AES-GCM for a small turn, but seven
/// times slower for a full packet, where the bytes that it saves hardly count.
pub const DATA_MAX: u64 = 128;

/// The first bytes of a header of three bytes, which gives an offset.
const PLACED: RangeInclusive<u8> = 0x20..=0x3f;
const PLACED_NUMBER_BITS: u32 = 7;
const OFFSET_BITS: u32 = 12;
/// A server gives an offset in so few bits only while fewer bytes than this are unacknowledged.
pub const OUTSTANDING_MAX: u64 = 1 << (OFFSET_BITS - 1);

/// The headers of one byte, for data that follows that of the packet before.
const FOLLOWING: RangeInclusive<u8> = 0x40..=0x7f;
const FOLLOWING_NUMBER_BITS: u32 = 5;
/// A server uses those only while at most this many packets are unacknowledged.
pub const FOLLOWING_AHEAD_MAX: u32 = 24;

/// What precedes the data in a lean packet's plaintext.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// Nothing.
    Data,
    /// A [`BriefAck`].
    Acknowledging,
    /// One byte. The data is the parity of a span that is so much longer than itself.
    Parity,
}

/// What a lean packet's header stands for, apart from its number.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Lean {
    pub kind: Kind,
    /// Where in the stream the data begins. With `None`, that is where the data of the packet before ended.
    pub offset: Option<u64>,
}

/// The bytes before a lean packet's ciphertext.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Header {
    Placed([u8; 3]),
    Following([u8; 1]),
}

fn low_bits(value: u64, bits: u32) -> u32 {
    (value % (1 << bits)) as u32
}

/// The least number from `least` on that ends in these `bits` of `low`.
fn expand(low: u32, bits: u32, least: u64) -> u64 {
    least + u64::from(low_bits(u64::from(low).wrapping_sub(least), bits))
}

impl Header {
    pub fn new(number: u32, Lean { kind, offset }: Lean) -> Header {
        let kind_and_number = |bits| (kind as u32) << bits | low_bits(number.into(), bits);
        let Some(offset) = offset else {
            let packed = kind_and_number(FOLLOWING_NUMBER_BITS) as u8;
            return Header::Following([FOLLOWING.start() | packed]);
        };
        let packed =
            kind_and_number(PLACED_NUMBER_BITS) << OFFSET_BITS | low_bits(offset, OFFSET_BITS);
        let [_, first, second, third] = packed.to_be_bytes();
        Header::Placed([PLACED.start() | first, second, third])
    }

    /// Splits a datagram into its header and its ciphertext, if it is a lean packet.
    pub fn parse(datagram: &[u8]) -> Option<(Header, &[u8])> {
        match *datagram {
            [first, ref rest @ ..] if FOLLOWING.contains(&first) => {
                Some((Header::Following([first]), rest))
            }
            [first, second, third, ref rest @ ..] if PLACED.contains(&first) => {
                Some((Header::Placed([first, second, third]), rest))
            }
            _ => None,
        }
    }

    pub fn bytes(&self) -> &[u8] {
        match self {
            Header::Placed(bytes) => bytes,
            Header::Following(bytes) => bytes,
        }
    }

    /// Expands it at a client whose highest packet is `newest`, and which has the stream up to `through`.
    pub fn expand(self, newest: u32, through: u64) -> Option<(u32, Lean)> {
        let (packed, bits, ahead_max, offset) = match self {
            Header::Following([first]) => {
                let packed = u32::from(first - FOLLOWING.start());
                (packed, FOLLOWING_NUMBER_BITS, FOLLOWING_AHEAD_MAX, None)
            }
            Header::Placed([first, second, third]) => {
                let packed = u32::from_be_bytes([0, first - PLACED.start(), second, third]);
                let offset = expand(packed, OFFSET_BITS, through.saturating_sub(OUTSTANDING_MAX));
                let ahead_max = crate::wire::SHORT_AHEAD_MAX;
                (packed >> OFFSET_BITS, PLACED_NUMBER_BITS, ahead_max, Some(offset))
            }
        };
        let least = (u64::from(newest) + u64::from(ahead_max) + 1).saturating_sub(1 << bits);
        let kind =
            *[Kind::Data, Kind::Acknowledging, Kind::Parity].get((packed >> bits) as usize)?;
        Some((expand(packed, bits, least).try_into().ok()?, Lean { kind, offset }))
    }
}

/// An acknowledgement in two bytes, from a server that has read all of its client's bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BriefAck(pub [u8; 2]);

/// A client with more than half of this many bytes in flight asks for an acknowledgement, and gets a whole one.
const THROUGH_BITS: u32 = 10;
const DELAY_BITS: u32 = 5;
const DELAY_UNIT_MS: u16 = 4;

impl BriefAck {
    /// The last byte arrived `held` ago. Returns `None` if the header says more than two bytes can.
    pub fn new(header: &StreamHeader, held: Duration) -> Option<BriefAck> {
        let StreamHeader { flags, ack, .. } = header;
        let delay = held.as_millis() / u128::from(DELAY_UNIT_MS);
        // Only a client that asks for acknowledgements needs to know that the window is wide.
        let fits = flags & !(LOSSY | WIDE) == 0
            && ack.unread == 0
            && ack.ranges.is_empty()
            && delay >> DELAY_BITS == 0;
        fits.then(|| {
            let packed = (u32::from(flags & LOSSY != 0) << DELAY_BITS | delay as u32)
                << THROUGH_BITS
                | low_bits(ack.through, THROUGH_BITS);
            BriefAck((packed as u16).to_le_bytes())
        })
    }

    fn packed(self) -> u32 {
        u16::from_le_bytes(self.0).into()
    }

    /// The offset that it acknowledges, to a client which knows that its bytes before `acked` have arrived.
    /// That may be too little, but never too much.
    pub fn through(self, acked: u64) -> u64 {
        expand(self.packed(), THROUGH_BITS, acked)
    }

    pub fn delay_ms(self) -> u16 {
        low_bits((self.packed() >> THROUGH_BITS).into(), DELAY_BITS) as u16 * DELAY_UNIT_MS
    }

    pub fn flags(self) -> u8 {
        if self.packed() >> (THROUGH_BITS + DELAY_BITS) == 1 { LOSSY } else { 0 }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::wire::Ack;

    #[test]
    fn a_header_expands_to_itself_wherever_the_client_is_among_the_outstanding_bytes() {
        let check = |number, lean, newest, through| {
            let sent = Header::new(number, lean);
            let (header, _) = Header::parse(sent.bytes()).unwrap();
            assert_eq!(header.expand(newest, through), Some((number, lean)));
        };
        for kind in [Kind::Data, Kind::Acknowledging] {
            for acked in [0, 1, 2047, 4095, 4096, 1 << 40] {
                let ends = [acked, acked + OUTSTANDING_MAX - 1];
                for (offset, through) in ends.into_iter().flat_map(|it| ends.map(|to| (it, to))) {
                    for (number, newest) in [(1, 0), (937, 1000), (1064, 1000)] {
                        check(number, Lean { kind, offset: Some(offset) }, newest, through);
                    }
                }
            }
            for (number, newest) in [(1, 0), (993, 1000), (1000 + FOLLOWING_AHEAD_MAX, 1000)] {
                check(number, Lean { kind, offset: None }, newest, 0);
            }
        }
    }

    #[test]
    fn a_brief_acknowledgement_never_claims_bytes_that_have_not_arrived() {
        for flags in [0, LOSSY] {
            let ack = Ack { through: 100_000, ..Ack::default() };
            let header = StreamHeader { flags, ack, offset: 0 };
            let brief = BriefAck::new(&header, Duration::from_millis(127)).unwrap();
            assert_eq!((brief.flags(), brief.delay_ms()), (flags, 124));
            assert!((98_977..=100_000).all(|acked| brief.through(acked) == 100_000));
            assert!((0..98_977).all(|acked| (acked..100_000).contains(&brief.through(acked))));
            assert_eq!(BriefAck::new(&header, Duration::from_millis(128)), None);
        }
    }
}
