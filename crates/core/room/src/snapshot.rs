//! Checks the bytes of an uploaded snapshot.
//!
//! A vote settles only what a snapshot's digest should be. The player who uploads it could still
//! send other bytes.

use ironfield_protocol::client::SnapshotHeader;
use ironfield_protocol::{Digest, PackedDigest};

/// The most bytes that one byte of an LZ4 block can unpack to.
const LZ4_RATIO_MAX: usize = 255;

/// An LZ4 block ends with at least this many literals, and its last match begins at least so many
/// bytes before its end.
const LZ4_LAST_LITERALS: usize = 5;
const LZ4_MATCH_FREE_BYTES: usize = 12;

/// An upload that has passed its check.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CheckedSnapshot {
    /// The name of the bytes that are to be served.
    pub name: PackedDigest,
    /// Those bytes, if they are not the ones that were uploaded.
    pub repacked: Option<Vec<u8>>,
}

/// Passes `packed` if it is an LZ4 block of exactly the state that won the vote.
///
/// It unpacks no more than the length that was voted on, so a compression bomb does no harm.
pub fn check_snapshot(header: &SnapshotHeader, packed: &[u8]) -> Option<CheckedSnapshot> {
    let len = header.claim.len as usize;
    if packed.len() != header.packed_len as usize || len > packed.len() * LZ4_RATIO_MAX {
        return None;
    }
    let mut state = vec![0; len];
    let written = lz4_flex::block::decompress_into(packed, &mut state).ok()?;
    if written != len || Digest::of(&state) != header.claim.digest {
        return None;
    }
    // Our library takes blocks that break the rules for their end, and a joiner's may not.
    let repacked = (ends_properly(packed) != Some(true)).then(|| lz4_flex::block::compress(&state));
    Some(CheckedSnapshot {
        name: PackedDigest::of(repacked.as_deref().unwrap_or(packed)),
        repacked,
    })
}

/// Whether a block keeps LZ4's rules for its end, or `None` if it stops within a sequence.
fn ends_properly(mut block: &[u8]) -> Option<bool> {
    let mut last_match = None;
    loop {
        let token = *block.split_off_first()?;
        let literals = take_length(&mut block, token >> 4)?;
        block = block.get(literals..)?;
        if block.is_empty() {
            let leaves_room =
                |len| literals >= LZ4_LAST_LITERALS && len + literals >= LZ4_MATCH_FREE_BYTES;
            return Some(token & 15 == 0 && last_match.is_none_or(leaves_room));
        }
        // A match is an offset of two bytes, and a length that counts from four.
        block = block.get(2..)?;
        last_match = Some(4 + take_length(&mut block, token & 15)?);
    }
}

/// Reads a length that begins in half of a token, and goes on in further bytes if that is full.
fn take_length(block: &mut &[u8], half: u8) -> Option<usize> {
    let (mut len, mut goes_on) = (usize::from(half), half == 15);
    while goes_on {
        let byte = *block.split_off_first()?;
        (len, goes_on) = (len + usize::from(byte), byte == 255);
    }
    Some(len)
}

/// The most bytes that a state of `len` bytes may take as an LZ4 block, with a margin for a
/// careless encoder.
pub(crate) fn packed_len_max(len: u32) -> u32 {
    len.saturating_add(len / 8 + 64)
}
