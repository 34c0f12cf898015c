//! Matching hashes do not vouch for bytes. This is the check that does.

use ironfield_protocol::Digest;
use ironfield_protocol::client::SnapshotHeader;

/// No byte of an LZ4 block stands for more than this many.
const LZ4_RATIO_MAX: usize = 255;

/// Whether `packed` is an LZ4 block of exactly the state that won the vote.
///
/// It never holds more than the length that was voted on, so a compression bomb costs nothing.
pub fn check_snapshot(header: &SnapshotHeader, packed: &[u8]) -> bool {
    let len = header.claim.len as usize;
    if packed.len() != header.packed_len as usize || len > packed.len() * LZ4_RATIO_MAX {
        return false;
    }
    let mut state = vec![0; len];
    lz4_flex::block::decompress_into(packed, &mut state).is_ok_and(|written| written == len)
        && Digest::of(&state) == header.claim.digest
}

/// The most that `len` bytes can take as an LZ4 block, with room for a careless encoder.
pub(crate) fn packed_len_max(len: u32) -> u32 {
    len.saturating_add(len / 8 + 64)
}
