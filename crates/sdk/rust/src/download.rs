//! A snapshot on its way in. The server has checked it, and the client checks it again.

use ironfield_protocol::client::SnapshotHeader;

pub(crate) struct Download {
    pub header: SnapshotHeader,
    packed: Vec<u8>,
}

impl Download {
    /// `None` if the header promises more than the match allows.
    pub fn new(header: SnapshotHeader, state_bytes_max: u32) -> Option<Download> {
        let packed_max = lz4_flex::block::get_maximum_output_size(state_bytes_max as usize);
        let fits = header.claim.len <= state_bytes_max && header.packed_len as usize <= packed_max;
        fits.then(|| Download { header, packed: Vec::new() })
    }

    /// Returns whether that was the last chunk.
    pub fn push(&mut self, chunk: &[u8]) -> bool {
        self.packed.extend_from_slice(chunk);
        self.packed.len() >= self.header.packed_len as usize
    }

    /// The state's bytes, still unchecked; none if they do not unpack within the length claimed.
    pub fn unpack(self) -> Vec<u8> {
        let mut state = vec![0; self.header.claim.len as usize];
        let len = lz4_flex::block::decompress_into(&self.packed, &mut state).unwrap_or(0);
        state.truncate(len);
        state
    }
}
