//! Parity, which repairs a lost turn for fewer bytes than a copy of it would.
//!
//! The sender cuts a span of the stream into rows of one width, and sends the XOR of the rows. A receiver
//! that lacks no more than that many consecutive bytes of the span can work them out from the others.

/// The longest span, and so how many bytes a client keeps after they have been read.
pub const SPAN_MAX: usize = 512;

/// Adds `bytes`, which begin `at` this position of their span, to `parity`.
pub fn add<'a>(parity: &mut [u8], at: usize, bytes: impl IntoIterator<Item = &'a u8>) {
    let columns = (0..parity.len()).cycle().skip(at % parity.len());
    columns.zip(bytes).for_each(|(column, byte)| parity[column] ^= byte);
}
