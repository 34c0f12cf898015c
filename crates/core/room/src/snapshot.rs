//! Checks the bytes of an uploaded snapshot.
//!
//! A vote settles only what a snapshot's digest should be. The player who uploads it could still
//! send other bytes.

use ironfield_protocol::client::SnapshotHeader;
use ironfield_protocol::{Digest, PackedDigest};

/// The most bytes that one byte of an LZ4 block can unpack to.
const LZ4_RATIO_MAX: usize = 255;

/// Returns the name of `packed`, if it is an LZ4 block of exactly the state that won the vote.
///
/// It unpacks no more than the length that was voted on, so a compression bomb does no harm.
pub fn check_snapshot(header: &SnapshotHeader, packed: &[u8]) -> Option<PackedDigest> {
    let len = header.claim.len as usize;
    if packed.len() != header.packed_len as usize || len > packed.len() * LZ4_RATIO_MAX {
        return None;
    }
    let mut state = vec![0; len];
    let written = lz4_flex::block::decompress_into(packed, &mut state).ok()?;
    let is_the_state = written == len && Digest::of(&state) == header.claim.digest;
    is_the_state.then(|| PackedDigest::of(packed))
}

/// The most bytes that a state of `len` bytes may take as an LZ4 block, with a margin for a
/// careless encoder.
pub(crate) fn packed_len_max(len: u32) -> u32 {
    len.saturating_add(len / 8 + 64)
}
