//! The layout of a frame, which holds the batches that are saved together.
//!
//! A frame is a run of records, padded with zeros to a whole page. The first is its opening, and
//! the rest are the parts of its batches. A frame that has only an opening is a *receipt*.
//!
//! ```text
//! record = marker u32 | checksum u32 | length varint | label | bytes
//! ```
//!
//! Each record stands alone. Its checksum covers its [`Label`], which says where it belongs, and a
//! reader that meets damage searches for the next marker. So a damaged length costs one record,
//! just as damaged bytes do.
//!
//! The marker and the checksum's seed are the two halves of the file's random salt, so neither a
//! recycled file's old records nor a player's input that is dressed up as a record can pass for
//! one. The checksum also covers the record's offset, which exposes a misdirected write.

use ironfield_protocol::frame::{self, Malformed};
use serde::{Deserialize, Serialize};

/// The alignment of frames. Each starts on a new page, so that a torn write cannot touch a page
/// that is already saved.
pub const PAGE: usize = 4096;

const MARKER: usize = 4;
const CHECKSUM: usize = 4;

/// The random number that a file's records are tied to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Salt(pub u64);

impl Salt {
    fn marker(self) -> [u8; MARKER] {
        ((self.0 >> 32) as u32).to_le_bytes()
    }

    fn checksum(self, offset: u64, body: &[u8]) -> [u8; CHECKSUM] {
        let mut hasher = crc32fast::Hasher::new_with_initial(self.0 as u32);
        hasher.update(&offset.to_le_bytes());
        hasher.update(body);
        hasher.finalize().to_le_bytes()
    }
}

/// Says where a record belongs.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Label {
    /// The number of the frame's first batch. Every earlier batch was saved before the frame was
    /// begun.
    pub first: u64,
    pub kind: Kind,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Kind {
    /// The record holds the writer's summary of the batches from `summary_from` up to this frame,
    /// if there is one.
    Opening { summary_from: Option<u64> },
    /// The record is one of the `parts` of the batch whose number is `first + batch`.
    Part { batch: u32, parts: u32 },
}

/// A record that has passed its checksum.
pub struct Record<'a> {
    pub label: Label,
    pub bytes: &'a [u8],
}

/// The writer's summary of one frame's batches, of which the first has the number `first`.
pub struct Summary {
    pub first: u64,
    pub bytes: Vec<u8>,
}

/// A frame that is about to be written.
pub struct Frame<'a, B> {
    pub salt: Salt,
    /// Where in its file the frame begins.
    pub offset: u64,
    pub first: u64,
    pub previous: Option<&'a Summary>,
    pub batches: &'a [B],
}

impl<B: AsRef<[u8]>> Frame<'_, B> {
    /// Encodes the frame into `out`, replacing its contents.
    pub fn encode(&self, out: &mut Vec<u8>) {
        out.clear();
        let opening = Kind::Opening { summary_from: self.previous.map(|summary| summary.first) };
        self.put(out, opening, self.previous.map_or(&[], |summary| &summary.bytes));
        for (batch, bytes) in (0..).zip(self.batches) {
            let kind = Kind::Part { batch, parts: parts(bytes.as_ref()).count() as u32 };
            parts(bytes.as_ref()).for_each(|part| self.put(out, kind, part));
        }
        out.resize(out.len().next_multiple_of(PAGE), 0);
    }

    fn put(&self, out: &mut Vec<u8>, kind: Kind, bytes: &[u8]) {
        let start = out.len();
        out.extend(self.salt.marker());
        out.extend([0; CHECKSUM]);
        frame::put_with(out, |out| {
            frame::put_value(out, &Label { first: self.first, kind });
            out.extend_from_slice(bytes);
        });
        let (checksum, body) = out[start + MARKER..].split_at_mut(CHECKSUM);
        checksum.copy_from_slice(&self.salt.checksum(self.offset + start as u64, body));
    }
}

/// Splits a batch into its length-prefixed values, each with its prefix. Any bytes that are no such
/// value make one last part, so every batch has at least one.
fn parts(batch: &[u8]) -> impl Iterator<Item = &[u8]> {
    let mut unsplit = Some(batch);
    std::iter::from_fn(move || {
        let bytes = unsplit?;
        let mut rest = bytes;
        if !matches!(frame::take(&mut rest, usize::MAX), Ok(Some(_))) {
            rest = &[];
        }
        unsplit = Some(rest).filter(|rest| !rest.is_empty());
        Some(&bytes[..bytes.len() - rest.len()])
    })
}

/// The intact records of a file, in order. A record that passes its checksum and still cannot be
/// read is an error: it is not damaged, and must not be discarded as if it were.
pub fn records(file: &[u8], salt: Salt) -> impl Iterator<Item = Result<Record<'_>, Malformed>> {
    let (markers, mut offset) = (memchr::memmem::Finder::new(&salt.marker()).into_owned(), 0);
    std::iter::from_fn(move || {
        loop {
            offset += markers.find(&file[offset..])?;
            let Some((body, end)) = intact(file, offset, salt) else {
                offset += 1;
                continue;
            };
            offset = end;
            return Some(decode(body));
        }
    })
}

/// The body of the record at `offset` and the offset of its end, if its checksum is right.
fn intact(file: &[u8], offset: usize, salt: Salt) -> Option<(&[u8], usize)> {
    let (checksum, covered) = file[offset + MARKER..].split_first_chunk::<CHECKSUM>()?;
    let mut rest = covered;
    let body = frame::take(&mut rest, usize::MAX).ok()??;
    let covered = &covered[..covered.len() - rest.len()];
    (*checksum == salt.checksum(offset as u64, covered)).then_some((body, file.len() - rest.len()))
}

fn decode(mut bytes: &[u8]) -> Result<Record<'_>, Malformed> {
    let label: Label = frame::take_value(&mut bytes)?;
    // The log must have numbers left for the frame's batches, and for the one after them.
    label.first.checked_add(1 << u32::BITS).ok_or(Malformed::BadMessage)?;
    Ok(Record { label, bytes })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn layouts_are_as_recorded() {
        ironfield_layout_test::check("log-frames", |layouts| {
            layouts.add::<Label>("label of a record");
        });
    }

    #[test]
    fn an_intact_record_that_cannot_be_read_is_not_taken_for_damage() {
        let (mut bytes, salt, batches) = (Vec::new(), Salt(7 << 40), &[] as &[&[u8]]);
        Frame { salt, offset: 0, first: u64::MAX, previous: None, batches }.encode(&mut bytes);
        assert!(matches!(records(&bytes, salt).next(), Some(Err(_))));
        bytes[MARKER] ^= 1;
        assert!(records(&bytes, salt).next().is_none());
    }
}
