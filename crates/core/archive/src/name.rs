//! The kinds of object that the archive holds.

use crate::attachment::Attachment;
use ironfield_protocol::api::{MatchStatus, Relative};
use ironfield_protocol::{CellId, MatchId, TurnNumber};
use serde::{Deserialize, Serialize};

/// Names one object in a cell's archive.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Name {
    Replay(MatchId),
    /// The match's last status, as JSON.
    Status(MatchId),
    /// A [`Batch`](crate::Batch) of the results feed, as JSON.
    Batch {
        stream: u64,
        number: u64,
    },
    /// A batch that a retired cell has left in an archive that it shared with this one.
    InheritedBatch {
        cell: CellId,
        stream: u64,
        number: u64,
    },
    /// A replay of this many turns of a match that was cut off. Replicas that are sealed apart may each
    /// store one of another length.
    Prefix(MatchId, TurnNumber),
    /// The status that goes with that prefix, as JSON.
    CutOffStatus(MatchId, TurnNumber),
    /// The match's snapshot of this turn.
    Snapshot(MatchId, TurnNumber),
    /// A note that the match has this fork, as JSON.
    Fork(MatchId, Relative),
    /// An attachment that is not enclosed in the match's status.
    Attachment(MatchId, Attachment),
}

impl Name {
    /// The names of the replay and of the status of a match that is over.
    pub fn of_match(status: &MatchStatus) -> [Name; 2] {
        match &status.cut_off {
            Some(cut_off) => Name::of_cut_off(status.id, cut_off.turns),
            None => [Name::Replay(status.id), Name::Status(status.id)],
        }
    }

    /// The same for a match that was cut off with this many turns.
    pub fn of_cut_off(id: MatchId, turns: TurnNumber) -> [Name; 2] {
        [Name::Prefix(id, turns), Name::CutOffStatus(id, turns)]
    }

    pub fn of_snapshot(id: MatchId, turn: TurnNumber) -> Name {
        Name::Snapshot(id, turn)
    }

    pub fn of_attachment(id: MatchId, attachment: Attachment) -> Name {
        Name::Attachment(id, attachment)
    }

    pub fn of_fork(parent: MatchId, fork: Relative) -> Name {
        Name::Fork(parent, fork)
    }

    /// How many turns were kept, if this is one of a cut-off's objects.
    pub fn turns_kept(self) -> Option<TurnNumber> {
        match self {
            Name::Prefix(.., turns) | Name::CutOffStatus(.., turns) => Some(turns),
            _ => None,
        }
    }

    /// Whether it is stored at any time in its match's life, and not only once that is over.
    pub fn is_companion(self) -> bool {
        matches!(self, Name::Snapshot(..) | Name::Fork(..) | Name::Attachment(..))
    }

    /// Whether `other`, of the same match, must be kept for as long as this object is. A match needs its companions.
    /// A cut-off needs whatever outranks it, or it would be served in its place.
    pub fn needs(self, other: Name) -> bool {
        let is_outranked = |turns| other.turns_kept().is_none_or(|theirs| theirs > turns);
        matches!(self, Name::Status(_)) && other.is_companion()
            || self.turns_kept().is_some_and(is_outranked)
    }

    /// The name that the cell `reader` has for a batch of the cell `writer`.
    pub fn batch(reader: CellId, writer: CellId, stream: u64, number: u64) -> Name {
        match reader == writer {
            true => Name::Batch { stream, number },
            false => Name::InheritedBatch { cell: writer, stream, number },
        }
    }

    /// The match that this object belongs to.
    pub fn match_id(self) -> Option<MatchId> {
        match self {
            Name::Replay(id) | Name::Status(id) => Some(id),
            Name::Prefix(id, _) | Name::CutOffStatus(id, _) => Some(id),
            Name::Snapshot(id, _) | Name::Fork(id, _) | Name::Attachment(id, _) => Some(id),
            Name::Batch { .. } | Name::InheritedBatch { .. } => None,
        }
    }

    /// The name under which the object was written, and which it bears inside.
    pub fn as_written(self) -> Name {
        match self {
            Name::InheritedBatch { stream, number, .. } => Name::Batch { stream, number },
            own => own,
        }
    }
}
