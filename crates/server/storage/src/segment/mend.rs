//! Makes one sound segment out of two copies that are damaged in different places.
//!
//! Every replica cuts a segment from the same entries, so its copies are the same bytes. Where two
//! copies differ, at least one is wrong, and the checksum of the piece around that place tells
//! which. The pieces are the index and each room's turns and reports.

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
    for end in [&file, &other].map(|copy| format::claimed_index_end(copy)) {
        mend_piece(&mut file, &other, 0..end, is_index);
    }
    if let Ok((index, base)) = Index::of_file(id, &file) {
        for part in index.entries.iter().flat_map(|entry| [&entry.turns, &entry.reports]) {
            mend_piece(&mut file, &other, part.range(base), |bytes| part.check(bytes).is_ok());
        }
    }
    file
}

/// Tries to repair the piece in `range` with bytes from `other`. `file` changes only if that makes
/// the piece sound.
fn mend_piece(file: &mut [u8], other: &[u8], range: Range<u64>, is_sound: impl Fn(&[u8]) -> bool) {
    let range = range.start as usize..range.end as usize;
    let (Some(own), Some(other)) = (file.get_mut(range.clone()), other.get(range)) else { return };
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
