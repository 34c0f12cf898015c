//! What a session tells its owner. A game may ignore all of it and still stay in step.

use crate::SavedTurn;
use ironfield_protocol::client::{CloseReason, Refusal};
use ironfield_protocol::{Digest, InputSeq, NodeId, SeatSet, StateHash, TurnNumber};
use std::time::Duration;

/// The oldest are dropped if thousands go unread.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Notice {
    Connected {
        node: NodeId,
        again: bool,
    },
    /// The connection closed, went silent, or is slow to come about. The search for one goes on.
    Interrupted,
    /// The game has played every turn that the match had when it joined.
    CaughtUp,
    /// A turn that holds this input has arrived.
    InputSaved {
        seq: InputSeq,
    },
    /// One copy was refused. `InputSaved` or `InputLost` is still to come.
    InputRefused {
        seq: InputSeq,
        why: Refusal,
    },
    /// This input is in no turn, and never will be.
    InputLost {
        seq: InputSeq,
    },
    /// The session is falling back to an older snapshot, or to the seed.
    SnapshotRejected {
        turn: TurnNumber,
    },
    /// The state is over the match's `snapshot_bytes_max`, so only its hash was reported.
    StateTooLarge {
        turn: TurnNumber,
    },
    /// This game's hash after `turn` differs from a player's, and is not that of a majority.
    /// In a duel or an even split there is no majority, so every player is told.
    OutOfSync {
        turn: TurnNumber,
    },
    /// The last turn has been played, or this client has left.
    Ended,
    Failed(Failure),
}

/// Why a session has stopped trying. `renew` starts it again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Failure {
    #[error(transparent)]
    Dismissed(CloseReason),
    #[error("no edge has sent a turn {turn} that follows from the turns before it")]
    BrokenChain { turn: TurnNumber },
    #[error("the pass lists no edge")]
    NoEdges,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SendError {
    #[error("the match has not been joined yet")]
    NotJoined,
    #[error("a spectator cannot send inputs")]
    Spectator,
    #[error("the input is over 1,024 bytes")]
    TooLarge,
    #[error("too many inputs are waiting for a turn")]
    Backlog,
    #[error("the match is over for this client")]
    Over,
}

/// Figures for a game's network display.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Stats {
    /// The quickest answer on this connection.
    pub round_trip: Duration,
    /// How far the time between turns strays from the period, on average.
    pub jitter: Duration,
    /// Whether a second connection is ready to take over.
    pub has_standby: bool,
    /// Moves to a standby are counted too.
    pub reconnects: u32,
    pub turns_waiting: usize,
    pub inputs_waiting: usize,
    /// The seats that are away or far behind, as of the last turn played.
    pub lagging: SeatSet,
}

/// What really crossed the wire, for an audit. Kept only if `Config::trace` is set.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Trace {
    Dialed {
        node: NodeId,
    },
    Welcomed {
        node: NodeId,
        head: TurnNumber,
    },
    /// One for every copy.
    Sent {
        seq: InputSeq,
        payload: Vec<u8>,
    },
    Acked {
        seq: InputSeq,
        payload: Vec<u8>,
    },
    Refused {
        seq: InputSeq,
        payload: Vec<u8>,
    },
    /// On arrival. A repeat is not given to the game.
    Turn {
        turn: SavedTurn,
        repeat: bool,
    },
    /// One for every copy of a report or a vouch.
    Reported {
        turn: TurnNumber,
        hash: StateHash,
    },
    /// Before the first chunk.
    Uploaded {
        turn: TurnNumber,
        digest: Digest,
    },
    /// The digest of the bytes received, and the hash that they loaded to, if they loaded.
    Snapshot {
        turn: TurnNumber,
        digest: Digest,
        hash: Option<StateHash>,
    },
    /// A snapshot was rejected, so turns will start again from an earlier one.
    Restarted,
}
