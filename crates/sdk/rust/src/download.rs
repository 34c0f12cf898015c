//! A snapshot that is being downloaded. The server has verified it, and the client verifies it
//! again.

use crate::packing::packed_len_max;
use ironfield_protocol::client::SnapshotHeader;

pub(crate) struct Download {
    pub header: SnapshotHeader,
    packed: Vec<u8>,
}

impl Download {
    /// Starts a download. Returns `None` if the header is over the match's size limit.
    pub fn new(header: SnapshotHeader, state_bytes_max: u32) -> Option<Download> {
        let packed_max = packed_len_max(state_bytes_max as usize);
        let fits = header.claim.len <= state_bytes_max && header.packed_len as usize <= packed_max;
        fits.then(|| Download { header, packed: Vec::with_capacity(header.packed_len as usize) })
    }

    /// Adds a chunk, and returns whether it was the last one.
    pub fn push(&mut self, chunk: &[u8]) -> bool {
        self.packed.extend_from_slice(chunk);
        self.packed.len() >= self.header.packed_len as usize
    }

    /// Decompresses the state, without verifying its digest. The result is empty if the bytes do
    /// not decompress within the claimed length.
    pub fn unpack(self) -> Vec<u8> {
        let mut state = vec![0; self.header.claim.len as usize];
        let len = lz4_flex::block::decompress_into(&self.packed, &mut state).unwrap_or(0);
        state.truncate(len);
        state
    }
}
