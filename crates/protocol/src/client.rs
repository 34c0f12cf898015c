//! The messages between a client and an edge. Each frame holds one message, on any transport.

mod aside;

pub use aside::{Aside, NO_DATE};

use crate::{Digest, EdgeAddress, InputSeq, Link, MatchSpec, NodeId, Seat, StateHash, TurnNumber};
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// The version of the client protocol that a small match needs.
pub const VERSION: u8 = 1;
/// The version that adds signals, the backend's events, and sets that have a seat above 7.
pub const VERSION_2: u8 = 2;
/// The version that the SDKs name. It includes version 2, implies every `Want...` message, and has [lean](crate::lean) frames.
pub const VERSION_3: u8 = 3;
/// How a ticket begins if its match needed version 2 when it was issued.
pub const VERSION_2_TICKET_PREFIX: &str = "2.";
/// The token of a `Ping` that goes with a `Hello` of version 1, and says that the client speaks version 2
/// as well. It is the one message that every edge takes from a spectator too.
pub const SPEAKS_VERSION_2: u32 = 0xF1E1_D002;

/// The oldest version that a client may name along with this ticket.
pub fn version_for(ticket: &str) -> u8 {
    if ticket.starts_with(VERSION_2_TICKET_PREFIX) { VERSION_2 } else { VERSION }
}

/// The turn in a `Loaded` that stands for whichever snapshot the connection will be sent.
pub const ANY_SNAPSHOT: TurnNumber = TurnNumber::MAX;

/// How much longer than usual either end waits for the other on a path with this round trip. The usual
/// waits allow for 300 ms, and a connection takes up to four round trips to make.
pub fn path_allowance(round_trip: Duration) -> Duration {
    4 * round_trip.min(Duration::from_secs(4)).saturating_sub(Duration::from_millis(300))
}

/// A message from a client to an edge.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ClientMessage<'a> {
    /// The first message of a connection, or the one that makes a standby an ordinary connection.
    /// A player's `Hello` displaces any earlier connection of its seat.
    Hello {
        /// The client's protocol version.
        version: u8,
        /// The ticket from the client's pass.
        ticket: &'a str,
        /// Where the client's stream of turns should begin.
        start: Start,
    },
    /// A player's action. It may follow `Hello` at once, if the player knows its next input number.
    Act(#[serde(borrow)] Action<'a>),
    /// Asks for a `Pong`. A player that has nothing else to say sends one every 5 s.
    Ping {
        /// Any number. The `Pong` returns it.
        token: u32,
    },
    /// The first message of a second, idle connection, which takes no seat. The answer is `Alive`.
    Standby {
        /// The client's protocol version.
        version: u8,
        /// The ticket from the client's pass.
        ticket: &'a str,
    },
    /// Asks a player's standby for some turns, each as soon as it is saved. For a second
    /// afterwards, the standby also forwards copies of the player's inputs.
    Fetch {
        /// The first turn that is wanted.
        from: TurnNumber,
        /// The first turn that is not.
        until: TurnNumber,
    },
    /// What a player says that the match's outcome was. It comes just before `Finish` or `Leave`,
    /// and only a seat's first one counts.
    Outcome(#[serde(with = "serde_bytes")] &'a [u8]),
    /// Asks a player's standby to push turns, unasked, if the hosts come to suspect a node.
    Watch {
        /// The node of the connection that holds the seat.
        primary: NodeId,
    },
    /// Like `Standby`, at the edge to which the client means to move back. An edge that is not
    /// keeping up refuses these, and only these.
    Return {
        /// The client's protocol version.
        version: u8,
        /// The ticket from the client's pass.
        ticket: &'a str,
    },
    /// Says that the client's world came from a snapshot, and asks for `Withdrawn` if that snapshot
    /// loses its backing, or has lost it.
    Loaded {
        /// The snapshot's turn, or [`ANY_SNAPSHOT`].
        turn: TurnNumber,
    },
    /// Asks for a `Receipt` whenever more of this player's reports and vouches are saved.
    WantReceipts,
    /// Asks for a `Departure` once this player's seat has been given up, or if it has been.
    WantDeparture,
    /// Asks for `Advice`, now if there is any, and whenever it changes.
    WantAdvice,
    /// An `Outcome` that goes ahead of inputs which do not fit in the window yet. It counts as one, but
    /// the seat is not done until an `Outcome` or `Finish` has followed those inputs.
    EarlyOutcome(#[serde(with = "serde_bytes")] &'a [u8]),
}

/// Where a client's stream of turns should begin.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Start {
    /// At this turn: 0 from the seed, or wherever the last connection ended.
    Turn(TurnNumber),
    /// After the newest snapshot older than turn `before`, or at 0 if there is none.
    Snapshot {
        /// The first turn whose snapshot is not wanted.
        before: TurnNumber,
    },
}

/// What a player does. The edge passes these on to the room's leader.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Action<'a> {
    /// A command for the game. Sending it again is harmless, because the room takes only numbers
    /// above the last that it took.
    Input {
        /// The input's number among those of its seat.
        seq: InputSeq,
        /// The command, which only the game understands.
        #[serde(with = "serde_bytes")]
        payload: &'a [u8],
        /// The first turn that may hold it, or 0 for any. The room waits a second at most for that turn. This
        /// encoding has the field only between servers, from format 4 on. A client gives it in a [lean](crate::lean) input.
        #[serde(default, skip_serializing_if = "is_never_aimed")]
        #[cfg_attr(feature = "internal", serde(with = "crate::format::OptionalSince::<4>"))]
        #[cfg_attr(not(feature = "internal"), serde(skip_deserializing))]
        not_before: TurnNumber,
    },
    /// The game's hash after a turn.
    Report {
        /// The turn that the game had just played.
        turn: TurnNumber,
        /// The hash of the game's state.
        hash: StateHash,
    },
    /// The answer to `SnapshotDue`. It counts as a `Report` too.
    Vouch(SnapshotClaim),
    /// The next piece of the snapshot that `UploadWanted` asked for, packed as one LZ4 block.
    Upload {
        /// The snapshot's turn.
        turn: TurnNumber,
        /// The length of the whole block.
        packed_len: u32,
        /// Where in the block this piece belongs.
        offset: u32,
        /// The piece.
        #[serde(with = "serde_bytes")]
        bytes: &'a [u8],
    },
    /// The player no longer holds the snapshot that it was asked for.
    CannotUpload {
        /// The snapshot's turn.
        turn: TurnNumber,
    },
    /// The game has loaded, and has played every turn that the match had when it joined.
    Ready,
    /// Whether this seat wants the match paused. The request stands until it is granted or changed.
    WantPause(bool),
    /// The game is over, as far as this seat can tell.
    Finish,
    /// The player gives up its seat for good.
    Leave,
}

/// Whether inputs are now encoded without their `not_before`.
fn is_never_aimed(_: &TurnNumber) -> bool {
    #[cfg(feature = "internal")]
    return crate::format::Needs::<4>::met_by(crate::format::Format::current()).is_none();
    #[cfg(not(feature = "internal"))]
    true
}

/// What one seat says about its game's state after a turn. It is that seat's vote on a snapshot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "internal", derive(schemars::JsonSchema))]
pub struct SnapshotClaim {
    /// The turn that the game had just played.
    pub turn: TurnNumber,
    /// The game's own hash of the state.
    pub hash: StateHash,
    /// The BLAKE3 of the state's bytes.
    pub digest: Digest,
    /// The state's length before compression.
    pub len: u32,
}

/// A snapshot whose bytes the server has checked against a claim that won its vote.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SnapshotHeader {
    /// The claim that won.
    pub claim: SnapshotClaim,
    /// The link of turn `claim.turn`, from which the client checks the chain.
    pub link: Link,
    /// The length of the snapshot as an LZ4 block.
    pub packed_len: u32,
}

/// A message from an edge to a client.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ServerMessage<'a> {
    /// A saved turn. Turns come in order, with no gaps.
    Turn(#[serde(with = "serde_bytes")] &'a [u8]),
    /// The answer to a `Hello` that the edge accepts.
    Welcome(Welcome),
    /// Begins a snapshot. `Chunk`s follow, `packed_len` bytes in all, and then the turns after the
    /// snapshot.
    Snapshot(SnapshotHeader),
    /// The next piece of a snapshot.
    Chunk(#[serde(with = "serde_bytes")] &'a [u8]),
    /// This copy of an input will be in no turn. Later inputs are not held up by it.
    Refused {
        /// The input's number.
        seq: InputSeq,
        /// Why it was refused.
        why: Refusal,
    },
    /// Asks a player for the bytes of a snapshot that it vouched for.
    UploadWanted {
        /// The snapshot's turn.
        turn: TurnNumber,
    },
    /// A heartbeat. The edge has nothing to send, but is in touch with its cell, so the client
    /// should stay.
    Alive,
    /// The answer to a `Ping`.
    Pong {
        /// The `Ping`'s token.
        token: u32,
    },
    /// This edge is about to stop, or the others that the client knows have been replaced. It goes on
    /// serving while the client connects to another.
    Move {
        /// The edges to try, best first.
        edges: Vec<EdgeAddress>,
    },
    /// The last message of a connection.
    Bye {
        /// Why the edge is closing the connection.
        why: CloseReason,
        /// The same, for people.
        detail: &'a str,
    },
    /// The snapshot that the client named in `Loaded` has lost its backing, so the client must start
    /// again. No other client is sent this.
    Withdrawn {
        /// The snapshot's turn.
        turn: TurnNumber,
    },
    /// Says which reports need never be sent again. Before version 3 it needs `WantReceipts`.
    Receipt {
        /// How many of the reports and vouches since this connection's `Hello` are saved.
        reports: u64,
    },
    /// Says that the seat is given up for good, though no turn may show that yet, or any more. Before
    /// version 3 it needs `WantDeparture`.
    Departure {
        /// No turn from this one on holds an input of the seat.
        turn: TurnNumber,
    },
    /// Helps the client to tell a slow edge from a dead one. Before version 3 it needs `WantAdvice`.
    Advice {
        /// Whether this edge is short of time, and so may be silent for longer than it has announced.
        is_congested: bool,
        /// The nodes of its cell that probably take no clients at present.
        down: Vec<NodeId>,
    },
    /// The player keeps its seat, because its rivals came back after the turn by which it had dated
    /// its `Leave`. It comes only after [`Aside::Played`].
    LeaveRefused,
    /// A player's signal for this seat. Only a player that speaks version 2 is sent one.
    Signal {
        /// The seat that sent it.
        from: Seat,
        /// The message, which only the game understands.
        #[serde(with = "serde_bytes")]
        payload: &'a [u8],
    },
    /// Asks for the parts of a state that diverged. It comes only after [`Aside::HasParts`].
    PartsWanted {
        /// The turn after which the hashes differed.
        turn: TurnNumber,
    },
    /// How each seat is doing, in order. It comes about every 5 s. Before version 3 it needs [`Aside::WantPings`].
    Pings(Vec<SeatPing>),
    /// Gives a player a new home, to even out the edges' load. Only a player that speaks version 3 is sent it.
    Home {
        /// The edges as a pass would list them, with the new home first.
        edges: Vec<EdgeAddress>,
    },
}

/// One seat of a `Pings`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SeatPing {
    /// The round trip between its player and that player's edge, or 0 if it has no connection.
    pub round_trip_ms: u16,
    /// How many turns its game is behind the match, or 0 if it keeps up.
    pub lag_turns: u16,
}

/// A wait that a player has noticed, by the rules of [`smoothness`](crate::smoothness).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stall {
    /// The turn that it waited for.
    pub turn: TurnNumber,
    /// The time from the turn before until that one.
    pub wait_ms: u32,
    /// How long ago that one came.
    pub ago_ms: u32,
}

/// What a client learns when an edge accepts it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Welcome {
    /// The match's settings.
    pub spec: MatchSpec,
    /// The client's seat, or `None` for a spectator.
    pub seat: Option<Seat>,
    /// How many turns the client may have now. For a spectator, the delay is taken off.
    pub head: TurnNumber,
    /// The number that a player gives its first input, if it remembers none. It is above any that
    /// an earlier connection may still have on its way.
    pub first_seq: InputSeq,
    /// The longest that a working edge stays silent.
    pub silence_ms: u32,
}

/// Why an edge refused an input.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    /// The payload is longer than [`INPUT_BYTES_MAX`](crate::limits::INPUT_BYTES_MAX).
    #[error("the input is too large")]
    TooLarge,
    /// The seat has too many inputs that are not yet in a turn. The input may be sent again.
    #[error("too many inputs are waiting for a turn")]
    WindowFull,
    /// An input with a higher number came first.
    #[error("the input's number is below one that was sent before it")]
    OutOfOrder,
}

/// Why an edge closed a connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum CloseReason {
    /// The match is over, and the client has been sent every turn.
    #[error("the match is over and every turn was sent")]
    Ended,
    /// The edge cannot reach the match, or is stopping.
    #[error("this edge cannot reach the match; try another")]
    Unreachable,
    /// The edge has no capacity for the client.
    #[error("this edge is full; try another")]
    Overloaded,
    /// The client was silent, or did not read, for too long.
    #[error("the client was silent, or did not read, for too long")]
    TimedOut,
    /// A newer connection has the seat.
    #[error("a newer connection took this seat")]
    Displaced,
    /// The client broke the protocol.
    #[error("the client broke the protocol")]
    Malformed,
    /// The edge does not speak the client's version.
    #[error("this protocol version is not supported")]
    BadVersion,
    /// The ticket is not valid.
    #[error("the ticket is not valid")]
    BadTicket,
    /// The ticket was valid, but its time is up.
    #[error("the ticket has expired")]
    ExpiredTicket,
    /// The match never existed, or has gone to the archive.
    #[error("there is no such match, or it has gone to the archive")]
    NoSuchMatch,
}

/// How the detail of an `Unreachable` begins if the client's next turn is on no disk, so that no edge can help.
pub const TURNS_LOST: &str = "turns lost:";

/// The detail of a `Displaced` if a game that was started later has the seat, so that
/// connecting again cannot help. Only a client that has sent [`Aside::Login`] is told so.
pub const SUPERSEDED: &str = "superseded: a game that was started later has this seat";

/// The detail of a `BadVersion` for a client that has not said that it speaks version 2.
pub const NEEDS_VERSION_2: &str = "needs version 2: this match has more than eight seats, open or \
    assigned seats, or inputs from its backend; update the game's SDK";

/// How the detail of an `Ended` begins if the match was cut off. A space and the number of turns that
/// were kept follow, and then a space and words for people.
pub const CUT_OFF: &str = "cut off:";

/// The detail of the `Ended` that tells of a match which was cut off with this many `turns`.
pub fn cut_off_detail(turns: TurnNumber) -> String {
    format!("{CUT_OFF} {turns} turns were kept, and the match cannot go on")
}

/// How many turns were kept, if this detail of an `Ended` tells of a cut-off.
pub fn turns_kept(detail: &str) -> Option<TurnNumber> {
    detail.strip_prefix(CUT_OFF)?.split_whitespace().next()?.parse().ok()
}

impl CloseReason {
    /// Whether connecting again, here or elsewhere, can help.
    pub fn is_temporary(self) -> bool {
        matches!(self, CloseReason::Unreachable | CloseReason::Overloaded | CloseReason::TimedOut)
    }
}
