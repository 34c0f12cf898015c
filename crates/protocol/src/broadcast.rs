//! A *broadcast* is a match as files over HTTP, which any cache can carry to any number of *viewers*.
//! `docs/replay.md` has the layouts.

use crate::client::SnapshotHeader;
use crate::{MatchId, MatchSpec, PackedDigest, TurnNumber};
use serde::{Deserialize, Serialize};
use std::fmt;

/// How the path of every file begins. The match's id, the ticket and the file's name follow.
pub const PATH: &str = "/v1/broadcasts/";

/// The most turns in one chunk.
pub const CHUNK_TURNS_MAX: u32 = 1 << 14;
/// The most bytes in a file, besides its checksum.
pub const CONTENTS_BYTES_MAX: usize = 1 << 20;
/// The length of the checksum that ends every file.
pub const CHECKSUM_BYTES: usize = 8;

/// The turn in a spectator's `Loaded` that asks to be told of every withdrawal in the match.
pub const EVERY_SNAPSHOT: TurnNumber = TurnNumber::MAX - 1;

/// A run of turns. Its length is a power of two, and it begins at a multiple of that, so all viewers ask for the same few.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Chunk {
    /// Its first turn.
    pub first: TurnNumber,
    /// How many turns it has.
    pub count: u32,
}

impl Chunk {
    /// The longest chunk that begins at `first` and has at most `count_max` turns.
    pub fn longest(first: TurnNumber, count_max: u32) -> Option<Chunk> {
        let bits = count_max.min(CHUNK_TURNS_MAX).checked_ilog2()?.min(first.trailing_zeros());
        first.checked_add(1 << bits).map(|_| Chunk { first, count: 1 << bits })
    }

    /// The first turn after it.
    pub fn end(self) -> TurnNumber {
        self.first + self.count
    }
}

/// By how many turns the head of a running match moves on. They take from one to two seconds.
pub fn step(spec: &MatchSpec) -> u32 {
    u32::from(spec.turn_hz).next_power_of_two()
}

/// One file of a broadcast. Only the first two ever change.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum File {
    /// A [`Head`].
    Head,
    /// The [`Offer`] from which to join, if there is one.
    Offer,
    /// The [`MatchSpec`].
    Spec,
    /// A frame for each turn. If they would not fit in a file it is empty, and its halves must be asked for.
    Turns(Chunk),
    /// A file's worth of a packed snapshot.
    Part {
        /// The snapshot's turn.
        turn: TurnNumber,
        /// The name of all its packed bytes.
        name: PackedDigest,
        /// How many parts come before this one.
        index: u32,
    },
}

impl File {
    /// The file of this name. Each has one spelling, so nobody can make a cache fetch it twice.
    pub fn named(name: &str) -> Option<File> {
        let file = match *Vec::from_iter(name.strip_suffix(".bin")?.splitn(5, '-')) {
            ["head"] => File::Head,
            ["offer"] => File::Offer,
            ["spec"] => File::Spec,
            ["turns", first, count] => {
                File::Turns(Chunk::longest(first.parse().ok()?, count.parse().ok()?)?)
            }
            ["snapshot", turn, name, index] => File::Part {
                turn: turn.parse().ok()?,
                name: name.parse().ok()?,
                index: index.parse().ok()?,
            },
            _ => return None,
        };
        (file.to_string() == name).then_some(file)
    }

    /// The checksum that follows `contents`. It covers the match and the name too, in case a cache mixes files up.
    pub fn checksum(self, id: MatchId, contents: &[u8]) -> [u8; CHECKSUM_BYTES] {
        let mut hasher = blake3::Hasher::new();
        let hash = hasher.update(format!("{id}/{self}").as_bytes()).update(contents).finalize();
        std::array::from_fn(|at| hash.as_bytes()[at])
    }

    /// What comes before the checksum in `body`, if that is this file, whole.
    pub fn contents(self, id: MatchId, body: &[u8]) -> Option<&[u8]> {
        let (contents, checksum) = body.split_last_chunk()?;
        (self.checksum(id, contents) == *checksum).then_some(contents)
    }
}

/// Some CDNs cache only the extensions that they know, and `.bin` is one.
impl fmt::Display for File {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            File::Head => write!(f, "head.bin"),
            File::Offer => write!(f, "offer.bin"),
            File::Spec => write!(f, "spec.bin"),
            File::Turns(Chunk { first, count }) => write!(f, "turns-{first}-{count}.bin"),
            File::Part { turn, name, index } => write!(f, "snapshot-{turn}-{name}-{index}.bin"),
        }
    }
}

/// How far a broadcast has come.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Head {
    /// How many turns a viewer may ask for.
    pub turns: TurnNumber,
    /// Whether more will follow.
    pub stage: Stage,
    /// The turns of the snapshots that were withdrawn before the last of those turns could be had, if not more.
    /// The archive does not know them.
    pub withdrawn: Option<Vec<TurnNumber>>,
}

/// Whether a broadcast will have more turns.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Stage {
    /// It may.
    Live,
    /// Its last turn holds `Ended`.
    Ended,
    /// Its turns are those that a cut-off kept.
    CutOff,
}

/// The newest snapshot that a spectator may have.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Offer {
    /// What a connected client is told of it.
    pub header: SnapshotHeader,
    /// The name of its packed bytes.
    pub name: PackedDigest,
}

impl Offer {
    /// The files that hold it, in order.
    pub fn parts(self) -> impl Iterator<Item = File> {
        let count = self.header.packed_len.div_ceil(CONTENTS_BYTES_MAX as u32);
        let (turn, name) = (self.header.claim.turn, self.name);
        (0..count).map(move |index| File::Part { turn, name, index })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_has_exactly_one_name() {
        let part = File::Part { turn: 600, name: PackedDigest([0xab; 32]), index: 2 };
        let turns = File::Turns(Chunk { first: 48, count: 16 });
        for file in [File::Head, File::Offer, File::Spec, turns, part] {
            assert_eq!(File::named(&file.to_string()), Some(file));
        }
        let ranges =
            ["48-32", "48-15", "048-16", "+48-16", "48-0", "0-32768", "4294967295-1", "48"];
        for name in ranges.map(|range| format!("turns-{range}.bin")) {
            assert_eq!(File::named(&name), None, "{name}");
        }
        assert_eq!(File::named(&part.to_string().replace("ab", "AB")), None);
        assert_eq!(File::named("head.bin?x=1"), None);
    }

    #[test]
    fn two_hours_at_the_highest_rate_take_a_few_dozen_chunks() {
        let turns = 2 * 3600 * 60;
        let next = |it: &Chunk| Chunk::longest(it.end(), turns - it.end());
        let chunks = Vec::from_iter(std::iter::successors(Chunk::longest(0, turns), next));
        assert_eq!((chunks.len(), chunks.last().unwrap().end()), (31, turns));
    }
}
