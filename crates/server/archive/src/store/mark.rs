//! The text of a mark: the cluster's id, a number that tells it from other marks, and a count of moves.
//!
//! The count orders the marks that replace one another. A cell's first mark has none, nor has any of version 0.4 or older.

use crate::layout;
use ironfield_protocol::CellId;

#[derive(Clone, Copy)]
pub struct Mark<'a>(pub &'a str);

impl<'a> Mark<'a> {
    pub fn first(cluster: &str) -> String {
        format!("{cluster} {:016x}\n", crate::random())
    }

    /// The mark with this count that follows from `origin`. Orders that are repeated, or given at several hosts at once,
    /// all come to the same one.
    pub fn derived(cluster: &str, origin: &str, moves: u64) -> String {
        format!("{cluster} {:016x} move {moves}\n", Mark(origin).number())
    }

    pub fn number(self) -> u64 {
        let hash = blake3::hash(self.0.as_bytes());
        u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("it has 32"))
    }

    /// Whether both are of one cluster, and this one is known to be the earlier.
    pub fn precedes(self, other: Mark) -> bool {
        let both = self.parts().zip(other.parts());
        both.is_some_and(|(ours, theirs)| ours.0 == theirs.0 && ours.1 < theirs.1)
    }

    pub fn moves(self) -> Option<u64> {
        Some(self.parts()?.1)
    }

    pub fn receipt_path(self, cell: CellId) -> String {
        format!("{}/{cell}/receipts/{}", layout::CELLS, self.number())
    }

    fn parts(self) -> Option<(&'a str, u64)> {
        let (rest, moves) = self.0.trim_end().rsplit_once(" move ")?;
        Some((rest.rsplit_once(' ')?.0, moves.parse().ok()?))
    }
}
