//! The kinds of object that the archive holds.

use ironfield_protocol::MatchId;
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
}
