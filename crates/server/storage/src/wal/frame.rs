//! The layout of a frame, which is what one sync writes.
//!
//! ```text
//! header checksum u32 | body checksum u32 | first batch u64 | body length u64 | body | zeros
//! ```
//!
//! Numbers are little-endian and the body is the [`Summary`] of the frame before, and then the
//! batches, each with its length. A frame with no batches is a *receipt*. Both checksums
//! start from the file's random salt, so neither a recycled file's old frames nor a player's input
//! that is dressed up as a frame can pass for one.

use ironfield_protocol::frame::{self, Malformed};
use serde::{Deserialize, Serialize};

/// The alignment of frames. Each starts on a new page, so that a torn write cannot touch a page
/// that is already saved, and so that a reader knows where to look for the next frame after damage.
pub const PAGE: usize = 4096;

const HEADER: usize = 24;

/// The writer's summary of the previous frame's batches, of which the first has the number `first`.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Summary<'a> {
    pub first: u64,
    pub bytes: &'a [u8],
}

/// A frame that has passed its checksums.
pub struct Frame<'a> {
    pub first: u64,
    pub previous: Option<Summary<'a>>,
    pub batches: Vec<&'a [u8]>,
    /// The frame's length in the file, including its padding.
    pub len: usize,
}

fn checksum(salt: u32, bytes: &[u8]) -> [u8; 4] {
    let mut hasher = crc32fast::Hasher::new_with_initial(salt);
    hasher.update(bytes);
    hasher.finalize().to_le_bytes()
}

/// Encodes a frame into `out`, replacing its contents.
pub fn encode(
    out: &mut Vec<u8>,
    salt: u32,
    first: u64,
    previous: Option<Summary>,
    batches: &[impl AsRef<[u8]>],
) {
    out.clear();
    out.resize(HEADER, 0);
    frame::put(out, &previous);
    for batch in batches {
        frame::put_bytes(out, batch.as_ref());
    }
    let (header, body) = out.split_at_mut(HEADER);
    header[4..8].copy_from_slice(&checksum(salt, body));
    header[8..16].copy_from_slice(&first.to_le_bytes());
    header[16..].copy_from_slice(&(body.len() as u64).to_le_bytes());
    let sum = checksum(salt, &header[4..]);
    header[..4].copy_from_slice(&sum);
    out.resize(out.len().next_multiple_of(PAGE), 0);
}

/// Decodes the frame at the start of `bytes`, if there is an intact one. A frame that passes its
/// checksums and still cannot be read is an error: it is not damaged, and must not be discarded as
/// if it were.
pub fn decode(bytes: &[u8], salt: u32) -> Result<Option<Frame<'_>>, Malformed> {
    let Some((first, body)) = intact(bytes, salt) else { return Ok(None) };
    let mut parts = frame::each(body);
    let previous = parts.next().ok_or(Malformed::BadLength)?.and_then(frame::decode)?;
    let batches: Vec<_> = parts.collect::<Result<_, _>>()?;
    first.checked_add(batches.len() as u64).ok_or(Malformed::BadMessage)?;
    Ok(Some(Frame { first, previous, batches, len: (HEADER + body.len()).next_multiple_of(PAGE) }))
}

/// The number of the frame's first batch, and its body, if both checksums are right.
fn intact(bytes: &[u8], salt: u32) -> Option<(u64, &[u8])> {
    let (header, rest) = bytes.split_at_checked(HEADER)?;
    if header[..4] != checksum(salt, &header[4..]) {
        return None;
    }
    let first = u64::from_le_bytes(*header[8..].first_chunk()?);
    let len = u64::from_le_bytes(*header[16..].first_chunk()?);
    let body = rest.get(..usize::try_from(len).ok()?)?;
    (header[4..8] == checksum(salt, body)).then_some((first, body))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn layouts_are_as_recorded() {
        ironfield_layout_test::check("log-frames", |layouts| {
            layouts.add::<Option<Summary>>("summary of the frame before");
        });
    }

    #[test]
    fn an_intact_frame_that_cannot_be_read_is_not_taken_for_damage() {
        let mut bytes = Vec::new();
        encode(&mut bytes, 7, u64::MAX, None, &[b"a batch with no number left for it"]);
        assert!(decode(&bytes, 7).is_err());
        bytes[HEADER] ^= 1;
        assert!(matches!(decode(&bytes, 7), Ok(None)));
    }
}
