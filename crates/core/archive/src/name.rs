//! The kinds of object that the archive holds.

use ironfield_protocol::{CellId, MatchId};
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
}

impl Name {
    /// The name that the cell `reader` has for a batch of the cell `writer`.
    pub fn batch(reader: CellId, writer: CellId, stream: u64, number: u64) -> Name {
        match reader == writer {
            true => Name::Batch { stream, number },
            false => Name::InheritedBatch { cell: writer, stream, number },
        }
    }

    /// The match whose replay or status this is.
    pub fn match_id(self) -> Option<MatchId> {
        if let Name::Replay(id) | Name::Status(id) = self { Some(id) } else { None }
    }

    /// The name under which the object was written, and which it bears inside.
    pub fn as_written(self) -> Name {
        match self {
            Name::InheritedBatch { stream, number, .. } => Name::Batch { stream, number },
            own => own,
        }
    }
}
