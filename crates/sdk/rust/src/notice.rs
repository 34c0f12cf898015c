//! The notices, errors and measurements that the SDK gives to a game.

use ironfield_protocol::client::{CloseReason, Refusal};
use ironfield_protocol::{InputSeq, NodeId, SeatSet, TurnNumber};
use std::time::Duration;

/// News for the game's user interface. A game may ignore every notice and still stay in sync.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub enum Notice {
    /// An edge has accepted the client.
    Connected {
        /// The edge's node id, or 0 for the viewer of a broadcast.
        node: NodeId,
        /// Whether the client has been connected before.
        again: bool,
    },
    /// The connection was lost, or cannot be made. The client keeps trying.
    Interrupted,
    /// The game has played every turn that the match had when it joined.
    CaughtUp,
    /// A turn that holds this input has arrived.
    InputSaved {
        /// The sequence number that `send` returned.
        seq: InputSeq,
    },
    /// An edge refused one copy of this input. `InputSaved` or `InputLost` will still follow.
    InputRefused {
        /// The sequence number that `send` returned.
        seq: InputSeq,
        /// The edge's reason.
        why: Refusal,
    },
    /// This input is in no turn, and never will be.
    InputLost {
        /// The sequence number that `send` returned.
        seq: InputSeq,
    },
    /// A snapshot was wrong or has lost its backing, so the client starts again from another one or
    /// from the seed.
    SnapshotRejected {
        /// The turn of that snapshot.
        turn: TurnNumber,
    },
    /// The state is over the match's `snapshot_bytes_max`, so only its hash was reported.
    StateTooLarge {
        /// The turn after which the state was saved.
        turn: TurnNumber,
    },
    /// A majority of the seats in play contradicts this game's hash after `turn`. In a duel or an
    /// even split there is no majority, so every player is told once all have reported.
    OutOfSync {
        /// The turn whose hashes differ.
        turn: TurnNumber,
    },
    /// The last turn has been played, or this client has left.
    Ended,
    /// The client has stopped trying to connect.
    Failed(Failure),
    /// The client still has its seat. The game called `leave` while its rivals were dropped or had not
    /// come, and they were back before that reached the room, so this player would have been the quitter.
    /// Play on, or call `leave` again.
    LeaveRefused,
    /// The backend has suspended the match, and can give out passes for a fork that goes on from here. `Ended` follows.
    Suspended,
    /// Follows `OutOfSync` if a majority has another hash. Play on: the client will load their world from the next
    /// snapshot, usually in 3 s, and then gives `CaughtUp` again.
    Resyncing,
    /// Some seats contradict this game's hash after `turn`, and others that could back it have yet
    /// to report. Play on: `OutOfSync` follows only if the game turns out to have no majority.
    Disputed {
        /// The turn whose hashes differ.
        turn: TurnNumber,
    },
}

/// The reason why a client has stopped trying to connect. `renew` makes it try again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
pub enum Failure {
    /// An edge closed the connection for a reason that retrying will not fix.
    #[error(transparent)]
    Closed(CloseReason),
    /// The match no longer has turns that this client was given. Several connections in a row sent a
    /// turn that does not continue the hash chain, or the match has ended without such a turn.
    #[error("no edge has sent a turn {turn} that follows from the turns before it")]
    BrokenChain {
        /// The number of the turn that was expected.
        turn: TurnNumber,
    },
    /// The next turn that the client needs is damaged or missing on every disk of the servers.
    #[error("the turns that the client needs are lost")]
    TurnsLost,
    /// The servers may have lost a turn, so the match cannot go on and has no result. The game has been
    /// given the turns that were kept, or more. The backend can resume the match as a new one.
    #[error("the match was cut off after {turns} turns, and has no result")]
    CutOff {
        /// How many turns were kept.
        turns: TurnNumber,
    },
    /// The pass has no address to connect to.
    #[error("the pass lists no edge")]
    NoEdges,
    /// The match names a build of the game, and [`Config::build`](crate::Config::build) is another or none.
    #[error(
        "the match needs another build of the game; update the game, or give its SDK the option `build`"
    )]
    OtherBuild,
}

/// `renew` was given a pass for another match or another seat, or only one of the two is for a broadcast. The client keeps the one that it had.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the pass is for another match or seat; make a new client for it")]
pub struct WrongPass;

/// The reason why an input was not queued. Such an input will not appear in any turn.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SendError {
    /// The match has not been joined yet. Wait for [`Notice::Connected`].
    #[error("the match has not been joined yet")]
    NotJoined,
    /// A spectator cannot send inputs.
    #[error("a spectator cannot send inputs")]
    Spectator,
    /// The input or outcome is over 1,024 bytes.
    #[error("the input or outcome is over 1,024 bytes")]
    TooLarge,
    /// Too many inputs are already waiting for a turn. Try again after the next turn.
    #[error("too many inputs are waiting for a turn")]
    Backlog,
    /// The match is over for this client.
    #[error("the match is over for this client")]
    Over,
}

/// Measurements for a game's network display.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Stats {
    /// The shortest round-trip time that has been measured on the current connection.
    pub round_trip: Duration,
    /// The mean difference between the turn period and the actual gap between two turns.
    pub jitter: Duration,
    /// Whether a second connection is ready to take over.
    pub has_standby: bool,
    /// How many times the client has connected again since it first joined. Moves to the standby
    /// connection count too.
    pub reconnects: u32,
    /// How many turns have arrived that the game has not played yet.
    pub turns_waiting: usize,
    /// How many inputs have been queued and have not come back in a turn yet.
    pub inputs_waiting: usize,
    /// The seats that are away or far behind, as of the last turn played.
    pub lagging: SeatSet,
}
