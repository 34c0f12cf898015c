//! The types that pass between an origin and its driver.

use crate::request::Answer;
use ironfield_protocol::broadcast::{Chunk, Stage};
use ironfield_protocol::{MatchId, MatchSpec, TurnNumber};

/// The driver's number for one HTTP request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct RequestId(pub u64);

/// Names one connection to the edge.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ViewId {
    pub(crate) match_id: MatchId,
    pub(crate) serial: u64,
}

/// Something that the driver must do.
#[derive(Debug)]
pub enum Effect {
    Answer(RequestId, Answer),
    /// Connect to this node's edge and send these bytes. Report with [`Origin::received`] and [`Origin::closed`].
    Dial(ViewId, Vec<u8>),
    Close(ViewId),
    /// Find out whether the match is over, and report with [`Origin::replay_found`].
    FindReplay(MatchId),
    /// Read from that match's replay, and report with [`Origin::replay_read`].
    ReadReplay(MatchId, Chunk),
    /// Nobody is watching this match any more.
    ForgetReplay(MatchId),
}

/// What the status of a match that is over says of its replay.
#[derive(Clone, Debug)]
pub struct Replay {
    pub spec: MatchSpec,
    pub turns: TurnNumber,
    pub stage: Stage,
}
