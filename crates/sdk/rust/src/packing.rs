//! Compresses a snapshot. The library's own bound on the size overflows from 37 MiB where `usize` has 32 bits.

/// The most that a state of `len` bytes can pack to.
pub(crate) fn packed_len_max(len: usize) -> usize {
    len + len / 10 + 20
}

pub(crate) fn pack(state: &[u8]) -> Vec<u8> {
    let mut packed = vec![0; packed_len_max(state.len())];
    let len = lz4_flex::block::compress_into(state, &mut packed).expect("it has room");
    packed.truncate(len);
    packed.shrink_to_fit();
    packed
}
