//! A group's *live copy*: what the store keeps of its unarchived matches, in case their whole cell is lost.
//!
//! The copy consists of *pieces*. A piece has the turns of one of the group's segments, or a list of the group's
//! matches, or both. The newest list says which segments count. An older one is kept until a segment has its last turns.
//!
//! ```text
//! "IFLIVECP" | version: 1 | Zstandard(a frame of JSON, then two frames for each block: its match and its turns) | BLAKE3
//! ```

use crate::ending::Ending;
use bytes::Bytes;
use ironfield_protocol::api::MatchStatus;
use ironfield_protocol::{Digest, GroupId, MatchId, TurnNumber, frame};
use serde::{Deserialize, Serialize};
use std::fmt;

const MAGIC: &[u8] = b"IFLIVECP";
const VERSION: u8 = 1;

/// The fastest level that also codes entropy. Hosts pack every turn that they lead.
const ZSTD_LEVEL: i32 = 1;

/// A term of the group's log, and a count of its entries or of its segments.
pub type Place = (u64, u64);

/// Names a piece among those of its group. A later list has a greater name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PieceName {
    /// The entry after which its list was made, if it has a list.
    pub list: Option<Place>,
    /// The segment whose turns it has, if any.
    pub segment: Option<Place>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Piece {
    pub group: GroupId,
    pub name: PieceName,
    pub list: Vec<Listed>,
    /// Each match's framed turns in the segment.
    #[serde(skip)]
    pub blocks: Vec<(MatchId, Bytes)>,
}

/// One match in a list.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Listed {
    pub status: MatchStatus,
    /// How many of its turns are known to be committed. A held match may have more.
    pub turns: TurnNumber,
    /// The size of all its turns.
    pub bytes: u64,
    /// The segments that have its turns, oldest first.
    pub segments: Vec<Place>,
    /// The framed turns that follow those.
    #[serde(skip)]
    pub tail: Bytes,
}

impl Listed {
    /// What a rescue makes of it, if the copy has all its turns.
    pub fn ending(&self) -> Ending {
        match self.status.room.phase.is_over() && self.status.cut_off.is_none() {
            true => Ending::Result,
            false => Ending::CutOff(self.turns),
        }
    }
}

/// The file is sound, but only a later build can read it.
#[derive(Debug, PartialEq, Eq)]
pub struct TooNew;

impl Piece {
    /// The tails come first among the file's blocks, in the order of the list.
    pub fn encode(&self) -> Vec<u8> {
        let mut body = Vec::new();
        frame::put_bytes(&mut body, &serde_json::to_vec(self).expect("a list serialises"));
        let tails = self.list.iter().map(|it| (it.status.id, &it.tail));
        for (id, turns) in tails.chain(self.blocks.iter().map(|(id, turns)| (*id, turns))) {
            frame::put_bytes(&mut body, &id.0);
            frame::put_bytes(&mut body, turns);
        }
        let packed = zstd::bulk::compress(&body, ZSTD_LEVEL).expect("any bytes can be packed");
        let mut file = [MAGIC, &[VERSION], &packed].concat();
        file.extend(Digest::of(&file).0);
        file
    }

    /// Reads the file that was found under this name. It is `None` if the file is damaged, or is another piece.
    pub fn decode(group: GroupId, name: PieceName, file: &[u8]) -> Result<Option<Piece>, TooNew> {
        let covered = file.split_last_chunk().filter(|(it, sum)| Digest::of(it).0 == **sum);
        let Some(rest) = covered.and_then(|(it, _)| it.strip_prefix(MAGIC)) else {
            return Ok(None);
        };
        let piece = rest.strip_prefix(&[VERSION]).and_then(Piece::unpack).ok_or(TooNew)?;
        Ok(Some(piece).filter(|it| (it.group, it.name) == (group, name)))
    }

    fn unpack(packed: &[u8]) -> Option<Piece> {
        let body = Bytes::from(zstd::decode_all(packed).ok()?);
        let frames: Vec<_> = frame::each(&body).collect::<Result<_, _>>().ok()?;
        let (json, blocks) = frames.split_first()?;
        let mut piece: Piece = serde_json::from_slice(json).ok()?;
        let mut blocks = blocks.as_chunks().0.iter();
        for listed in &mut piece.list {
            listed.tail = blocks.next().map(|[_, turns]| Bytes::copy_from_slice(turns))?;
        }
        for [id, turns] in blocks {
            piece.blocks.push((MatchId((*id).try_into().ok()?), body.slice_ref(turns)));
        }
        Some(piece)
    }
}

impl PieceName {
    /// Reads what `Display` wrote.
    pub fn parse(text: &str) -> Option<PieceName> {
        let place = |text: &str| match text.split_once('-') {
            Some((term, count)) => Some(Some((term.parse().ok()?, count.parse().ok()?))),
            None => (text == "none").then_some(None),
        };
        let (list, segment) = text.strip_suffix(".piece")?.split_once('.')?;
        Some(PieceName { list: place(list)?, segment: place(segment)? })
    }
}

impl fmt::Display for PieceName {
    fn fmt(&self, to: &mut fmt::Formatter) -> fmt::Result {
        for place in [self.list, self.segment] {
            match place {
                Some((term, count)) => write!(to, "{term}-{count}.")?,
                None => write!(to, "none.")?,
            }
        }
        write!(to, "piece")
    }
}
