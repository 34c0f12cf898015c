//! The layout of a segment file.
//!
//! ```text
//! "IFSEG001" | index length u32 | index checksum u32 | index | parts
//! ```
//!
//! Each room has two parts, its turns and its reports. They are compressed and checksummed one by
//! one, so that reading a room costs only that room, and damage to one spoils no other.

use super::{Block, SegmentError, SegmentId};
use ironfield_protocol::format::Format;
use ironfield_protocol::replay::stream::StreamError;
use ironfield_protocol::{MatchId, TurnNumber, frame};
use serde::{Deserialize, Serialize};
use std::io::{self, Read};
use std::ops::Range;

const MAGIC: &[u8; 8] = b"IFSEG001";
/// The first bytes of every part.
const ZSTD_MAGIC: &[u8; 4] = b"\x28\xb5\x2f\xfd";
pub const HEADER: usize = 16;

/// The level of zstd compression. Every replica compresses every turn, so speed counts for more
/// than size.
const LEVEL: i32 = 1;

/// The table of contents at the start of a segment file.
#[derive(Serialize, Deserialize)]
pub struct Index {
    id: SegmentId,
    pub entries: Vec<Entry>,
}

/// Where one room's block is in the file.
#[derive(Serialize, Deserialize)]
pub struct Entry {
    pub room: MatchId,
    pub first: TurnNumber,
    pub count: u32,
    pub turns: Part,
    pub reports: Part,
}

/// Where one compressed run of bytes is, with its checksum.
#[derive(Serialize, Deserialize)]
pub struct Part {
    /// The offset from the end of the index.
    offset: u64,
    packed_len: u32,
    len: u32,
    checksum: u32,
}

/// Encodes a whole segment file.
pub fn encode<'a>(
    id: SegmentId,
    blocks: impl IntoIterator<Item = Block<&'a [u8]>>,
) -> io::Result<Vec<u8>> {
    let mut compressor = zstd::bulk::Compressor::new(LEVEL)?;
    let mut parts = Vec::new();
    let mut pack = |bytes: &[u8]| -> io::Result<Part> {
        let packed = compressor.compress(bytes)?;
        let offset = parts.len() as u64;
        parts.extend_from_slice(&packed);
        Ok(Part {
            offset,
            packed_len: length(&packed)?,
            len: length(bytes)?,
            checksum: crc32fast::hash(&packed),
        })
    };
    let mut entries = Vec::new();
    for Block { room, first, count, turns, reports } in blocks {
        entries.push(Entry { room, first, count, turns: pack(turns)?, reports: pack(reports)? });
    }
    assemble(id, entries, &parts)
}

/// The same segment with only the blocks of `rooms`, whose bytes stay as they are. It fails if one of
/// those is damaged.
pub fn trim(id: SegmentId, file: &[u8], rooms: &[MatchId]) -> Result<Vec<u8>, SegmentError> {
    let ((Index { mut entries, .. }, base), mut parts) = (Index::of_file(id, file)?, Vec::new());
    entries.retain(|entry| rooms.contains(&entry.room));
    for part in entries.iter_mut().flat_map(|entry| [&mut entry.turns, &mut entry.reports]) {
        let packed = slice(file, part.range(base))?;
        part.check(packed)?;
        part.offset = parts.len() as u64;
        parts.extend_from_slice(packed);
    }
    Ok(assemble(id, entries, &parts)?)
}

fn assemble(id: SegmentId, entries: Vec<Entry>, parts: &[u8]) -> io::Result<Vec<u8>> {
    let mut index = Vec::new();
    frame::put_value(&mut index, &Index { id, entries });
    let (len, checksum) = (length(&index)?, crc32fast::hash(&index));
    Ok([&MAGIC[..], &len.to_le_bytes(), &checksum.to_le_bytes(), &index, parts].concat())
}

fn length(bytes: &[u8]) -> io::Result<u32> {
    u32::try_from(bytes.len()).map_err(|_| io::ErrorKind::FileTooLarge.into())
}

fn word(header: &[u8], at: usize) -> Result<u32, SegmentError> {
    let bytes = header.get(at..).and_then(<[u8]>::first_chunk);
    bytes.copied().map(u32::from_le_bytes).ok_or(SegmentError::Damaged)
}

/// Where the index lies, given the first [`HEADER`] bytes.
pub fn index_range(header: &[u8]) -> Result<Range<u64>, SegmentError> {
    if !header.starts_with(MAGIC) {
        return Err(SegmentError::Damaged);
    }
    Ok(HEADER as u64..HEADER as u64 + u64::from(word(header, 8)?))
}

/// Where the index ends according to the header's length field, even if the rest of the header is
/// damaged.
pub fn claimed_index_end(header: &[u8]) -> u64 {
    HEADER as u64 + u64::from(word(header, 8).unwrap_or(0))
}

fn slice(file: &[u8], range: Range<u64>) -> Result<&[u8], SegmentError> {
    file.get(range.start as usize..range.end as usize).ok_or(SegmentError::Damaged)
}

impl Index {
    /// Every part, with its room, and 0 for the turns or 1 for the reports.
    pub fn parts(&self) -> impl Iterator<Item = (MatchId, u8, &Part)> {
        self.entries.iter().flat_map(|it| [(it.room, 0, &it.turns), (it.room, 1, &it.reports)])
    }

    /// Decodes the index at the start of `file`, and returns it with the offset of its end.
    pub fn of_file(id: SegmentId, file: &[u8]) -> Result<(Index, u64), SegmentError> {
        let range = index_range(file)?;
        let end = range.end;
        Ok((Index::decode(id, file, slice(file, range)?)?, end))
    }

    /// Checks the index in `bytes` against the checksum in `header`, and decodes it.
    pub fn decode(id: SegmentId, header: &[u8], bytes: &[u8]) -> Result<Index, SegmentError> {
        let index = Index::decode_any(id, header, bytes)?;
        (index.id == id).then_some(index).ok_or(SegmentError::Damaged)
    }

    /// The same, even if it is the index of another segment than `id`.
    fn decode_any(id: SegmentId, header: &[u8], bytes: &[u8]) -> Result<Index, SegmentError> {
        // An empty index is refused, because a header that was overwritten with zeros has the right
        // checksum for one.
        if bytes.is_empty() || word(header, 12)? != crc32fast::hash(bytes) {
            return Err(SegmentError::Damaged);
        }
        Format::FIRST
            .decode::<Index>(bytes)
            .map_err(|why| SegmentError::Unreadable(why.in_reading(format_args!("segment {id}"))))
    }
}

impl Part {
    /// Where this part lies in a file whose index ends at `base`.
    pub fn range(&self, base: u64) -> Range<u64> {
        let start = base.saturating_add(self.offset);
        start..start.saturating_add(self.packed_len.into())
    }

    pub fn check(&self, packed: &[u8]) -> Result<(), SegmentError> {
        (crc32fast::hash(packed) == self.checksum).then_some(()).ok_or(SegmentError::Damaged)
    }

    /// A sound copy of this part, wherever in `file` it is.
    pub fn find_in<'a>(&self, file: &'a [u8]) -> Option<&'a [u8]> {
        let mut places = file.windows(self.packed_len.max(1) as usize);
        places.find(|it| it.starts_with(ZSTD_MAGIC) && self.check(it).is_ok())
    }

    /// Checks and decompresses this part's bytes.
    pub fn unpack(&self, packed: &[u8]) -> Result<Vec<u8>, SegmentError> {
        self.check(packed)?;
        let mut bytes = Vec::new();
        let decoder = zstd::Decoder::with_buffer(packed)?;
        let len = decoder.take(u64::from(self.len) + 1).read_to_end(&mut bytes);
        match len.map_err(StreamError::of_unpacking) {
            Ok(len) if len == self.len as usize => Ok(bytes),
            Err(StreamError::Io(error)) => Err(SegmentError::Io(error)),
            _ => Err(SegmentError::Damaged),
        }
    }
}

/// Whether `file` has a sound index that names another segment than `id`.
pub fn is_another_segment(id: SegmentId, file: &[u8]) -> bool {
    let index = index_range(file).and_then(|it| Index::decode_any(id, file, slice(file, it)?));
    index.is_ok_and(|index| index.id != id)
}

/// Checks that `file` is the whole of segment `id`, with every checksum right.
pub fn verify(id: SegmentId, file: &[u8]) -> Result<(), SegmentError> {
    let (index, base) = Index::of_file(id, file)?;
    for entry in index.entries {
        for part in [entry.turns, entry.reports] {
            part.check(slice(file, part.range(base))?)?;
        }
    }
    Ok(())
}

#[test]
fn an_intact_index_that_cannot_be_read_is_not_taken_for_damage() {
    let id = SegmentId { group: Default::default(), term: 2, count: 1 };
    let file =
        |checksum: u32| [MAGIC, &1u32.to_le_bytes()[..], &checksum.to_le_bytes(), b"?"].concat();
    assert!(matches!(verify(id, &file(crc32fast::hash(b"?"))), Err(SegmentError::Unreadable(_))));
    assert!(matches!(verify(id, &file(0)), Err(SegmentError::Damaged)));
}

#[test]
fn layouts_are_as_recorded() {
    ironfield_layout_test::check("store", |layouts| {
        layouts.add::<Index>("directory of a segment");
    });
}
