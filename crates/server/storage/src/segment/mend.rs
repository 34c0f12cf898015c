//! Makes one sound segment out of two copies that are damaged in different places.
//!
//! Every replica cuts a segment from the same entries, so its copies are the same bytes. Where two
//! copies differ, at least one is wrong, and the checksum of the piece around that place tells
//! which. The pieces are the index and each room's turns and reports.
//!
//! A copy that has been trimmed has fewer pieces, in other places, but each is still the same bytes.

use super::SegmentId;
use super::format::{self, Index};
use std::ops::Range;

/// The most places within one piece that are each taken from either copy. Every combination is
/// tried, so a wrong one passes a 32-bit checksum in at most one repair of 16 million.
const PLACES_MAX: usize = 8;

/// Returns `own`, with every damaged piece repaired that the bytes of `other` can repair.
pub fn mend(id: SegmentId, own: &[u8], other: &[u8]) -> Vec<u8> {
    let len = own.len().max(other.len());
    let (mut file, mut other) = (own.to_vec(), other.to_vec());
    file.resize(len, 0);
    other.resize(len, 0);

    let is_index = |bytes: &[u8]| Index::of_file(id, bytes).is_ok();
    // The index's length is in the header, which may be damaged in either copy.
    if !is_index(&file) {
        for end in [&file, &other].map(|copy| format::claimed_index_end(copy)) {
            mend_piece(file.get_mut(..end as usize), other.get(..end as usize), is_index);
        }
    }
    let Ok((index, base)) = Index::of_file(id, &file) else { return own.to_vec() };
    let (theirs, mut end) = (Index::of_file(id, &other).ok(), base as usize);
    for (room, which, part) in index.parts() {
        let (range, is_sound) = (span(part.range(base)), |bytes: &[u8]| part.check(bytes).is_ok());
        end = end.max(range.end);
        let Some(piece) = file.get_mut(range.clone()).filter(|it| !is_sound(it)) else { continue };
        if let Some(sound) = part.find_in(&other).or_else(|| part.find_in(own)) {
            piece.copy_from_slice(sound);
            continue;
        }
        let there = theirs.as_ref().map_or(Some(range), |(index, base)| {
            let (.., part) = index.parts().find(|it| (it.0, it.1) == (room, which))?;
            Some(span(part.range(*base)))
        });
        mend_piece(Some(piece), there.and_then(|range| other.get(range)), is_sound);
    }
    file.truncate(end);
    file
}

fn span(range: Range<u64>) -> Range<usize> {
    range.start as usize..range.end as usize
}

/// Tries to repair one piece with bytes from another copy of it. `own` changes only if that makes it
/// sound.
fn mend_piece(own: Option<&mut [u8]>, other: Option<&[u8]>, is_sound: impl Fn(&[u8]) -> bool) {
    let Some((own, other)) = own.zip(other).filter(|(a, b)| a.len() == b.len()) else { return };
    if is_sound(own) {
        return;
    }
    let places = differing_places(own, other);
    let mut attempt = own.to_vec();
    // Each bit says whether to take that place from the other copy. Taking all is the likeliest.
    for choice in (1..1u32 << places.len()).rev() {
        for (bit, place) in places.iter().enumerate() {
            let source = if choice & 1 << bit == 0 { &*own } else { other };
            attempt[place.clone()].copy_from_slice(&source[place.clone()]);
        }
        if is_sound(&attempt) {
            return own.copy_from_slice(&attempt);
        }
    }
}

/// At most [`PLACES_MAX`] ranges that cover every difference, split where the copies agree longest.
fn differing_places(own: &[u8], other: &[u8]) -> Vec<Range<usize>> {
    let differences: Vec<_> = (0..own.len()).filter(|&at| own[at] != other[at]).collect();
    let mut splits: Vec<_> = (1..differences.len()).collect();
    splits.sort_by_key(|&at| std::cmp::Reverse(differences[at] - differences[at - 1]));
    splits.truncate(PLACES_MAX - 1);
    splits.extend([0, differences.len()]);
    splits.sort_unstable();
    splits.dedup();
    splits.windows(2).map(|pair| differences[pair[0]]..differences[pair[1] - 1] + 1).collect()
}
