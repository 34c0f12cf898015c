//! Identifiers and fixed-size hashes. The long ones are hexadecimal strings in JSON.

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use std::fmt;
use std::str::FromStr;

macro_rules! number {
    ($(#[$doc:meta])* $name:ident($int:ty)) => {
        #[cfg_attr(feature = "internal", derive(schemars::JsonSchema), schemars(inline))]
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(Serialize, Deserialize)]
        pub struct $name(pub $int);

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
                self.0.fmt(f)
            }
        }

        impl FromStr for $name {
            type Err = std::num::ParseIntError;
            fn from_str(text: &str) -> Result<Self, Self::Err> {
                text.parse().map(Self)
            }
        }
    };
}

macro_rules! bytes {
    ($(#[$doc:meta])* $name:ident($len:literal)) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[cfg_attr(feature = "internal", derive(schemars::JsonSchema), schemars(with = "String"))]
        #[cfg_attr(feature = "internal", schemars(extend("pattern" = format!("^[0-9a-f]{{{}}}$", 2 * $len))))]
        pub struct $name(pub [u8; $len]);

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
                f.pad(&hex::encode(self.0))
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
                fmt::Display::fmt(self, f)
            }
        }

        impl FromStr for $name {
            type Err = hex::FromHexError;
            fn from_str(text: &str) -> Result<Self, Self::Err> {
                let mut bytes = [0; $len];
                hex::decode_to_slice(text, &mut bytes).map(|()| Self(bytes))
            }
        }

        impl Serialize for $name {
            fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
                if to.is_human_readable() { to.collect_str(self) } else { self.0.serialize(to) }
            }
        }

        impl<'de> Deserialize<'de> for $name {
            fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
                if from.is_human_readable() {
                    String::deserialize(from)?.parse().map_err(serde::de::Error::custom)
                } else {
                    Deserialize::deserialize(from).map(Self)
                }
            }
        }
    };
}

number! {
    /// The id of a host or gateway. It is unique in the cluster, and never 0.
    #[cfg_attr(feature = "internal", schemars(extend("minimum" = 1)))]
    NodeId(u32)
}
number! {
    /// The id of a cell: a set of hosts and gateways that talk to each other.
    CellId(u16)
}
number! {
    /// A player's place in a match, from 0.
    #[cfg_attr(feature = "internal", schemars(extend("maximum" = crate::limits::SEATS_MAX - 1)))]
    Seat(u8)
}
number! {
    /// Which of a seat's passes are valid. It starts at 0, and rises when an official reissues or
    /// removes the seat. A pass of a lower generation than its seat's is revoked.
    PassGeneration(u32)
}
#[cfg(feature = "internal")]
bytes! {
    /// The id of a cluster. It is drawn with the cluster's first keys, and outlives them.
    ClusterId(8)
}
bytes! {
    /// What a cell draws at random when it is founded. It tells the cell from any other that has
    /// the same number, before it or beside it.
    FoundingId(6)
}
bytes! {
    /// The id of a Raft group: a set of rooms that share three replicas. No cell uses
    /// one twice.
    GroupId(6)
}
bytes! {
    /// The id of a match. It holds the match's cell, its group and a random part, so the id alone
    /// leads to the room and no directory of matches is needed.
    MatchId(16)
}
bytes! {
    /// The BLAKE3 of a snapshot's canonical, uncompressed bytes.
    Digest(32)
}
bytes! {
    /// The BLAKE3 of a snapshot's packed bytes, which is the name under which servers hold them.
    /// One state can be packed in many ways, so its [`Digest`] would not do.
    PackedDigest(32)
}
bytes! {
    /// A turn's link in the hash chain. It ties the turn to every turn before it, and to the
    /// match's seed.
    Link(8)
}
bytes! {
    /// A game's own hash of its state. The server only compares these.
    StateHash(8)
}

impl MatchId {
    /// The id of a match in this cell and group.
    pub fn new(cell: CellId, group: GroupId, random: u64) -> MatchId {
        let mut id = [0; 16];
        id[..2].copy_from_slice(&cell.0.to_be_bytes());
        id[2..8].copy_from_slice(&group.0);
        id[8..].copy_from_slice(&random.to_be_bytes());
        MatchId(id)
    }

    /// What the text of every id in this cell and group begins with.
    pub fn prefix(cell: CellId, group: GroupId) -> String {
        format!("{:04x}{group}", cell.0)
    }

    /// The cell that holds the match.
    pub fn cell(self) -> CellId {
        CellId(u16::from_be_bytes([self.0[0], self.0[1]]))
    }

    /// The group that holds the match.
    pub fn group(self) -> GroupId {
        GroupId(std::array::from_fn(|i| self.0[2 + i]))
    }
}

impl Digest {
    /// The BLAKE3 of `bytes`.
    pub fn of(bytes: &[u8]) -> Digest {
        Digest(blake3::hash(bytes).into())
    }
}

/// How many shares of a seat's input numbers are held back, and how many numbers each has.
const SHARES: u32 = 64;
const SHARE: u32 = 1 << 22;

impl PassGeneration {
    /// The generation of a seat's first passes, in a match that goes on from a recorded log in
    /// which this was the seat's last input. It is the first that leaves ample numbers.
    pub fn first_after(last: Option<crate::InputSeq>) -> PassGeneration {
        let is_ample = |it: &PassGeneration| last < Some(it.last_input() - SHARE / 2);
        (0..SHARES).map(PassGeneration).find(is_ample).unwrap_or(PassGeneration(SHARES))
    }

    /// The highest input number that a pass of this generation may use.
    ///
    /// A seat's numbers only rise, so a thief could otherwise use them all up with one input. The
    /// highest are therefore held back, and each of a seat's first reissues releases a share.
    pub fn last_input(self) -> crate::InputSeq {
        u32::MAX - SHARE * SHARES.saturating_sub(self.0).max(1)
    }
}

impl PackedDigest {
    /// The name of these packed bytes.
    pub fn of(packed: &[u8]) -> PackedDigest {
        PackedDigest(blake3::hash(packed).into())
    }
}

impl From<u64> for StateHash {
    fn from(hash: u64) -> StateHash {
        StateHash(hash.to_be_bytes())
    }
}

impl From<StateHash> for u64 {
    fn from(hash: StateHash) -> u64 {
        u64::from_be_bytes(hash.0)
    }
}

impl Seat {
    /// The seat's number, for indexing an array.
    pub fn index(self) -> usize {
        self.0.into()
    }
}
