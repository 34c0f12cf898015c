//! Notices, figures and errors as flat values.

use ironfield_client::{Notice, SendError, Session};

#[repr(C)]
#[derive(Clone, Copy)]
pub enum IronfieldNoticeKind {
    /// `number` is the edge's node.
    Connected,
    /// The connection closed, went silent, or is slow to come about. The search for one goes on.
    Interrupted,
    /// The game has played every turn that the match had when it joined.
    CaughtUp,
    /// A turn that holds input `number` has arrived.
    InputSaved,
    /// One copy of input `number` was refused. It is still to be saved or lost.
    InputRefused,
    /// Input `number` will be in no turn.
    InputLost,
    /// The snapshot of turn `number` was wrong. The client is falling back.
    SnapshotRejected,
    /// The state after turn `number` is too large to be a snapshot.
    StateTooLarge,
    /// This game's hash after turn `number` differs from a player's, and is not that of a
    /// majority. In a duel or an even split there is no majority, so every player is told.
    OutOfSync,
    /// The last turn has been played, or this client has left.
    Ended,
    /// The client has stopped trying, and `ironfield_error` says why.
    Failed,
}

#[repr(C)]
pub struct IronfieldNotice {
    pub kind: IronfieldNoticeKind,
    pub number: u32,
}

impl From<Notice> for IronfieldNotice {
    fn from(notice: Notice) -> IronfieldNotice {
        use IronfieldNoticeKind as Kind;
        let (kind, number) = match notice {
            Notice::Connected { node, .. } => (Kind::Connected, node.0),
            Notice::Interrupted => (Kind::Interrupted, 0),
            Notice::CaughtUp => (Kind::CaughtUp, 0),
            Notice::InputSaved { seq } => (Kind::InputSaved, seq),
            Notice::InputRefused { seq, .. } => (Kind::InputRefused, seq),
            Notice::InputLost { seq } => (Kind::InputLost, seq),
            Notice::SnapshotRejected { turn } => (Kind::SnapshotRejected, turn),
            Notice::StateTooLarge { turn } => (Kind::StateTooLarge, turn),
            Notice::OutOfSync { turn } => (Kind::OutOfSync, turn),
            Notice::Ended => (Kind::Ended, 0),
            Notice::Failed(_) => (Kind::Failed, 0),
        };
        IronfieldNotice { kind, number }
    }
}

#[repr(C)]
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum IronfieldSend {
    /// It lands in one turn at most, after all earlier ones, whatever fails.
    Queued,
    /// Wait for the first `CONNECTED` notice.
    NotJoined,
    Spectator,
    /// Over 1,024 bytes.
    TooLarge,
    /// Too many inputs are waiting for a turn.
    Backlog,
    Over,
}

impl From<SendError> for IronfieldSend {
    fn from(error: SendError) -> IronfieldSend {
        match error {
            SendError::NotJoined => IronfieldSend::NotJoined,
            SendError::Spectator => IronfieldSend::Spectator,
            SendError::TooLarge => IronfieldSend::TooLarge,
            SendError::Backlog => IronfieldSend::Backlog,
            SendError::Over => IronfieldSend::Over,
        }
    }
}

#[repr(C)]
pub struct IronfieldStatus {
    /// -1 for a spectator.
    pub seat: i32,
    /// How many turns the match is known to have, and how many the game has played.
    pub head: u32,
    pub played: u32,
    pub round_trip_ms: u32,
    pub jitter_ms: u32,
    pub reconnects: u32,
    pub inputs_waiting: u32,
    /// Bit n is set if seat n is away or far behind.
    pub lagging: u8,
    pub connected: bool,
    /// It has ended or failed.
    pub over: bool,
}

impl From<&Session> for IronfieldStatus {
    fn from(session: &Session) -> IronfieldStatus {
        let stats = session.stats();
        IronfieldStatus {
            seat: session.seat().map_or(-1, |seat| seat.0.into()),
            head: session.head(),
            played: session.played_turns(),
            round_trip_ms: stats.round_trip.as_millis() as u32,
            jitter_ms: stats.jitter.as_millis() as u32,
            reconnects: stats.reconnects,
            inputs_waiting: stats.inputs_waiting as u32,
            lagging: stats.lagging.0,
            connected: session.edge().is_some(),
            over: session.is_over(),
        }
    }
}
