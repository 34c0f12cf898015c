//! What a client and an edge say to each other, one message to a frame, on any transport.

use crate::{Digest, EdgeAddress, InputSeq, Link, MatchSpec, Seat, StateHash, TurnNumber};
use serde::{Deserialize, Serialize};

pub const VERSION: u8 = 1;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ClientMessage<'a> {
    /// Always first. A player's `Hello` displaces any earlier connection of its seat.
    Hello { version: u8, ticket: &'a str, start: Start },
    /// Only from a player. It may follow `Hello` at once if the player knows its next number.
    Act(#[serde(borrow)] Action<'a>),
    /// Answered by `Pong`. A player that has nothing else to say sends one every 5 s.
    Ping { token: u32 },
}

/// Where a client's stream of turns should begin.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Start {
    /// At this turn: 0 from the seed, or wherever the last connection ended.
    Turn(TurnNumber),
    /// After the newest snapshot older than turn `before`, or at 0 if there is none.
    Snapshot { before: TurnNumber },
}

/// What a player does. The edge passes these on to the room's leader.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Action<'a> {
    /// Sending one again is harmless: the room takes only numbers above the last it took.
    Input {
        seq: InputSeq,
        #[serde(with = "serde_bytes")]
        payload: &'a [u8],
    },
    /// The game's hash after `turn`.
    Report {
        turn: TurnNumber,
        hash: StateHash,
    },
    /// The answer to `SnapshotDue`. It counts as a `Report` too.
    Vouch(SnapshotClaim),
    /// The next piece of the LZ4 block, `packed_len` bytes in all, that `UploadWanted` asked for.
    Upload {
        turn: TurnNumber,
        packed_len: u32,
        offset: u32,
        #[serde(with = "serde_bytes")]
        bytes: &'a [u8],
    },
    /// The player no longer holds the snapshot that it was asked for.
    CannotUpload {
        turn: TurnNumber,
    },
    /// The game has loaded, and has played every turn that the match had when it joined.
    Ready,
    /// Whether this seat wants the match paused. A wish stands until it is granted or changed.
    WantPause(bool),
    /// The game is over, as far as this seat can tell.
    Finish,
    Leave,
}

/// What one seat says its state was after `turn`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SnapshotClaim {
    pub turn: TurnNumber,
    pub hash: StateHash,
    pub digest: Digest,
    /// The state's length before compression.
    pub len: u32,
}

/// A snapshot whose bytes the server has checked against a claim that won its vote.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SnapshotHeader {
    pub claim: SnapshotClaim,
    /// The link of turn `claim.turn`, from which the client checks the chain.
    pub link: Link,
    pub packed_len: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ServerMessage<'a> {
    /// Always in order, with no gaps.
    Turn(#[serde(with = "serde_bytes")] &'a [u8]),
    Welcome(Welcome),
    /// `Chunk`s follow, `packed_len` bytes in all, and then the turns after it.
    Snapshot(SnapshotHeader),
    Chunk(#[serde(with = "serde_bytes")] &'a [u8]),
    /// This copy of an input will be in no turn. Later inputs are not held up by it.
    Refused {
        seq: InputSeq,
        why: Refusal,
    },
    UploadWanted {
        turn: TurnNumber,
    },
    /// There is nothing to send, but this edge is in touch with its cell: stay.
    Alive,
    Pong {
        token: u32,
    },
    /// This edge is about to stop. It serves on while the client connects to one of these.
    Move {
        edges: Vec<EdgeAddress>,
    },
    /// Always last.
    Bye {
        why: CloseReason,
        detail: &'a str,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Welcome {
    pub spec: MatchSpec,
    /// `None` for a spectator.
    pub seat: Option<Seat>,
    /// The number of turns that this client may have now, a spectator's delay taken off.
    pub head: TurnNumber,
    /// Where a player that remembers no inputs starts numbering: clear of any still on their way.
    pub first_seq: InputSeq,
    /// The longest that a working edge stays silent.
    pub silence_ms: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    #[error("the input is too large")]
    TooLarge,
    #[error("too many inputs are waiting for a turn")]
    WindowFull,
    #[error("the input's number is below one that was sent before it")]
    OutOfOrder,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum CloseReason {
    #[error("the match is over and every turn was sent")]
    Ended,
    #[error("this edge cannot reach the match; try another")]
    Unreachable,
    #[error("this edge is full; try another")]
    Overloaded,
    #[error("the client was silent, or did not read, for too long")]
    TimedOut,
    #[error("a newer connection took this seat")]
    Displaced,
    #[error("the client broke the protocol")]
    Malformed,
    #[error("this protocol version is not supported")]
    BadVersion,
    #[error("the ticket is not valid")]
    BadTicket,
    #[error("the ticket has expired")]
    ExpiredTicket,
    #[error("there is no such match, or it has gone to the archive")]
    NoSuchMatch,
}

impl CloseReason {
    /// Whether connecting again, here or elsewhere, can help.
    pub fn is_temporary(self) -> bool {
        matches!(self, CloseReason::Unreachable | CloseReason::Overloaded | CloseReason::TimedOut)
    }
}
