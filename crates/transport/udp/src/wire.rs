//! The layout of each packet. No answer to an unverified address is longer than the packet that it
//! answers, so a server cannot be used to amplify an attack.

use crate::lean::{self, Lean};
use serde::{Deserialize, Serialize};

/// The largest packet. With IPv6 and UDP headers it is under the 1,280 bytes that every IPv6 path
/// carries. `packet_size` deals with the IPv4 paths that carry less.
pub const PACKET_MAX: usize = 1199;

/// A packet that starts with this byte is for the shard whose number is at [`SHARD_OFFSET`].
pub const ROUTED_KIND: u8 = UP;
/// The position in a routed packet of the byte that names its shard.
pub const SHARD_OFFSET: usize = 1;
/// The first byte of a caller's first packet.
pub const INIT_KIND: u8 = INIT;
/// Where that packet has its cookie, or zeros.
pub const COOKIE_OFFSET: usize = 1 + size_of::<KeyHint>();

// The first byte of a packet is its kind. A later version of the protocol adds new kinds.
const INIT: u8 = 1;
const RETRY: u8 = 2;
const ACCEPT: u8 = 3;
const UP: u8 = 4;
const DOWN: u8 = 5;
const RESET: u8 = 6;
/// Every first byte with this bit is a `ShortDown`, and its other bits end the packet's number.
const SHORT_DOWN: u8 = 0x80;

/// A server may shorten a packet's number if it is no further than this ahead of the highest that
/// the client has acknowledged.
pub const SHORT_AHEAD_MAX: u32 = 64;

/// Expands the low seven bits of a packet's number, at a client whose highest so far is `newest`.
///
/// The result is between 63 below `newest` and 64 above it. A packet that is later than that gets a
/// wrong number, fails to decrypt, and counts as lost.
pub fn expand_number(low_bits: u8, newest: u32) -> u32 {
    let highest = newest.saturating_add(SHORT_AHEAD_MAX);
    let below_highest = highest.wrapping_sub(low_bits.into()) & u32::from(!SHORT_DOWN);
    highest.saturating_sub(below_highest)
}

pub const TAG_LEN: usize = 16;

/// Padding makes an `Init` longer than either of its answers.
const INIT_LEN: usize = 96;

/// The most that a packet adds to its data: the longest header, the authentication tag, and a
/// [`StreamHeader`] without ranges.
pub const OVERHEAD_MAX: usize = 13 + TAG_LEN + 38;

/// The most bytes that one acknowledged range takes. It is two varints, each below the window.
pub const RANGE_LEN_MAX: usize = 6;

/// The number of the server's shard, followed by seven random bytes.
pub type ConnectionId = [u8; 8];
pub type Token = [u8; 16];
/// The first bytes of a public key, which tell the server which of its keys to use.
pub type KeyHint = [u8; 4];
/// The first message of the Noise handshake: an ephemeral key and a tag.
pub type HandshakeRequest = [u8; 48];
/// The second message: an ephemeral key, then the connection's id and reset token, encrypted.
pub type HandshakeResponse = [u8; 72];

/// One UDP datagram. `Up` goes from a client to a server, and `Down` the other way.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Packet<'a> {
    Init {
        hint: KeyHint,
        cookie: Token,
        request: &'a HandshakeRequest,
    },
    /// Asks the client to repeat its `Init` with a cookie. `echo` is the start of its handshake
    /// message, which a forger who is not on the path cannot know.
    Retry {
        echo: Token,
        cookie: Token,
    },
    Accept(&'a HandshakeResponse),
    Up {
        id: ConnectionId,
        number: u32,
        ciphertext: &'a [u8],
    },
    Down {
        number: u32,
        ciphertext: &'a [u8],
    },
    /// A `Down` that gives only the low seven bits of its number.
    ShortDown {
        low_bits: u8,
        ciphertext: &'a [u8],
    },
    Lean {
        header: lean::Header,
        ciphertext: &'a [u8],
    },
    Reset(Token),
}

fn take<'a, const N: usize>(bytes: &mut &'a [u8]) -> Option<&'a [u8; N]> {
    let (first, rest) = bytes.split_first_chunk()?;
    *bytes = rest;
    Some(first)
}

impl<'a> Packet<'a> {
    pub fn parse(datagram: &'a [u8]) -> Option<Packet<'a>> {
        let (&kind, mut rest) = datagram.split_first().filter(|_| datagram.len() <= PACKET_MAX)?;
        let rest = &mut rest;
        let number = |rest: &mut &[u8]| take(rest).map(|bytes| u32::from_le_bytes(*bytes));
        Some(match kind {
            INIT if datagram.len() >= INIT_LEN => {
                Packet::Init { hint: *take(rest)?, cookie: *take(rest)?, request: take(rest)? }
            }
            RETRY => Packet::Retry { echo: *take(rest)?, cookie: *take(rest)? },
            ACCEPT => Packet::Accept(take(rest)?),
            UP if rest.len() > 12 + TAG_LEN => {
                Packet::Up { id: *take(rest)?, number: number(rest)?, ciphertext: rest }
            }
            DOWN => Packet::Down { number: number(rest)?, ciphertext: rest },
            SHORT_DOWN.. => Packet::ShortDown { low_bits: kind & !SHORT_DOWN, ciphertext: rest },
            RESET => Packet::Reset(*take(rest)?),
            _ => {
                let (header, ciphertext) = lean::Header::parse(datagram)?;
                Packet::Lean { header, ciphertext }
            }
        })
    }

    pub fn put(&self, out: &mut Vec<u8>) {
        let start = out.len();
        let mut put = |parts: &[&[u8]]| parts.iter().for_each(|part| out.extend_from_slice(part));
        match self {
            Packet::Init { hint, cookie, request } => {
                put(&[&[INIT], hint, cookie, *request]);
                out.resize(start + INIT_LEN, 0);
            }
            Packet::Retry { echo, cookie } => put(&[&[RETRY], echo, cookie]),
            Packet::Accept(answer) => put(&[&[ACCEPT], *answer]),
            Packet::Up { id, number, ciphertext } => {
                put(&[&[UP], id, &number.to_le_bytes(), ciphertext])
            }
            Packet::Down { number, ciphertext } => {
                put(&[&[DOWN], &number.to_le_bytes(), ciphertext])
            }
            Packet::ShortDown { low_bits, ciphertext } => {
                put(&[&[SHORT_DOWN | low_bits], ciphertext])
            }
            Packet::Lean { header, ciphertext } => put(&[header.bytes(), ciphertext]),
            Packet::Reset(token) => put(&[&[RESET], token]),
        }
    }
}

/// The first `N` of `bytes`, which must have that many.
pub fn prefix<const N: usize>(bytes: &[u8]) -> [u8; N] {
    std::array::from_fn(|i| bytes[i])
}

/// The plaintext of an `Up` or a `Down` begins with this, in postcard. Any stream data fills the
/// rest.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Body {
    /// An acknowledgement, and a piece of the stream.
    Stream(StreamHeader),
    /// Sent to a client's new address, which must echo it before anything else is sent there.
    Challenge([u8; 8]),
    /// A client's echo of a `Challenge`.
    Response([u8; 8]),
    /// A piece of the stream alone, from a sender that has nothing else to say.
    Data {
        /// Where in the stream the data begins.
        offset: u64,
    },
    /// The parity of a span of the stream, from a server to a client that reads lean packets.
    Parity {
        /// Where the span begins.
        offset: u64,
        /// Its length. Its rows are as long as the data.
        len: u16,
    },
}

/// What comes before a piece of the stream.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StreamHeader {
    pub flags: u8,
    pub ack: Ack,
    /// Where in the stream the data begins.
    pub offset: u64,
}

/// A flag that asks for an immediate acknowledgement.
pub const URGENT: u8 = 1;
/// A flag that says that the sender has recently missed a packet.
pub const LOSSY: u8 = 1 << 1;
/// A flag that says that the sender has closed, and sends nothing more.
pub const LAST: u8 = 1 << 2;
/// A flag by which a server says that it is congested, so that lateness is no cause for alarm.
pub const CONGESTED: u8 = 1 << 3;
/// The same bit from a client, which says that it reads lean packets. Being authenticated, it cannot be added or removed on the way.
pub const READS_LEAN: u8 = 1 << 3;
/// A flag by which a server says that its window has widened. A client's flags use this bit otherwise.
pub const WIDE: u8 = 1 << 4;
/// A client's flags, from this bit up, are the low bits of how many packets it has missed.
pub const MISSED_SHIFT: u32 = 4;

/// Which header a server's packet has.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Form {
    /// The packet's whole number. A client's packets always have this.
    Full,
    /// One byte, with the low bits of the number.
    Short,
    /// One byte or three, and a short tag.
    Lean(Lean),
}

/// What one end has received from the other.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ack {
    /// The highest packet number received (they start at 1), and how long ago that was.
    pub newest: u32,
    pub delay_ms: u16,
    /// Every byte before this offset has arrived.
    pub through: u64,
    /// How many of those have not been read, and so still take up the window.
    pub unread: u32,
    /// Every further run of bytes that has arrived, as start and end counted from `through`.
    pub ranges: Vec<(u32, u32)>,
}

impl Body {
    /// Decodes a decrypted packet into its body and the data that follows it.
    pub fn parse(plain: &[u8]) -> Option<(Body, &[u8])> {
        postcard::take_from_bytes(plain).ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_short_number_expands_to_itself_if_it_is_near_the_newest() {
        for newest in [0u32, 1, 63, 64, 127, 128, 1000, 1 << 28] {
            for number in newest.saturating_sub(63)..=newest + SHORT_AHEAD_MAX {
                assert_eq!(expand_number(number as u8 & !SHORT_DOWN, newest), number);
            }
        }
    }

    #[test]
    fn the_allowance_for_overhead_covers_the_largest_numbers() {
        let ack = Ack {
            newest: u32::MAX,
            delay_ms: u16::MAX,
            through: u64::MAX,
            unread: u32::MAX,
            ranges: vec![(1 << 20, 1 << 20)],
        };
        let body = Body::Stream(StreamHeader { flags: 0xff, ack, offset: u64::MAX });
        let ciphertext = [postcard::to_stdvec(&body).unwrap(), vec![0; TAG_LEN]].concat();
        let mut packet = Vec::new();
        Packet::Up { id: [0; 8], number: 1, ciphertext: &ciphertext }.put(&mut packet);
        assert!(packet.len() <= OVERHEAD_MAX + RANGE_LEN_MAX);
    }
}
