//! A record of what a session really sent and received, from which a test can check every promise.

use crate::request::SavedTurn;
use ironfield_protocol::{Digest, InputSeq, NodeId, StateHash, TurnNumber};

/// One entry of the record, which is kept only if `Config::trace` is set.
#[allow(missing_docs, reason = "each variant's comment covers its fields")]
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Trace {
    /// The session began an attempt to join through this node.
    Dialed { node: NodeId },
    /// This node accepted the session, when the match had `head` turns.
    Welcomed { node: NodeId, head: TurnNumber },
    /// A copy of an input was sent. There is one entry for every copy.
    Sent { seq: InputSeq, payload: Vec<u8> },
    /// An input came back in a turn.
    Acked { seq: InputSeq, payload: Vec<u8> },
    /// An edge refused a copy of an input.
    Refused { seq: InputSeq, payload: Vec<u8> },
    /// A turn arrived. A repeat is not given to the game.
    Turn { turn: SavedTurn, repeat: bool },
    /// A lean turn could not be rebuilt, so its connection was given up.
    BadLeanTurn,
    /// A hash was sent, in a report or a snapshot vote. There is one entry for every copy.
    Reported { turn: TurnNumber, hash: StateHash },
    /// The session is about to upload the first chunk of this state.
    Uploaded { turn: TurnNumber, digest: Digest },
    /// A snapshot arrived with this digest, and loaded to this hash, if it loaded at all.
    Snapshot { turn: TurnNumber, digest: Digest, hash: Option<StateHash> },
    /// A snapshot was rejected, so turns will start again from an earlier one.
    Restarted,
}
