//! Notices, measurements and errors as plain C values.

use ironfield_client::protocol::{CloseReason, Refusal};
use ironfield_client::{Failure, Notice, SendError, Session};

/// The kinds of news that a client has for the game's user interface.
#[repr(C)]
#[derive(Clone, Copy)]
pub enum IronfieldNoticeKind {
    /// The edge with node id `number` has accepted the client.
    Connected,
    /// The connection was lost, or cannot be made. The client keeps trying.
    Interrupted,
    /// The game has played every turn that the match had when it joined.
    CaughtUp,
    /// A turn that holds input `number` has arrived.
    InputSaved,
    /// One copy of input `number` was refused. `INPUT_SAVED` or `INPUT_LOST` will still follow.
    InputRefused,
    /// Input `number` will be in no turn.
    InputLost,
    /// The snapshot of turn `number` was wrong, so the client uses an older one or the seed.
    SnapshotRejected,
    /// The state after turn `number` is too large to be a snapshot.
    StateTooLarge,
    /// A majority of the seats in play contradicts this game's hash after turn `number`. In a duel
    /// or an even split there is no majority, so every player is told once all have reported.
    OutOfSync,
    /// The last turn has been played, or this client has left.
    Ended,
    /// The client has stopped trying, and `ironfield_error` says why.
    Failed,
    /// The client still has its seat: its rivals came back before `ironfield_leave` reached the room,
    /// so this player would have been the quitter. Play on, or leave again.
    LeaveRefused,
    /// The servers may have lost a turn, so the match was cut off, and has no result. `number` turns
    /// were kept. `FAILED` follows.
    CutOff,
    /// The backend has suspended the match, and can give out passes for a fork that goes on from here.
    /// `ENDED` follows.
    Suspended,
    /// Follows `OUT_OF_SYNC` if a majority has another hash. Play on: the client will load their world
    /// from the next snapshot, usually in 3 s, and then gives `CAUGHT_UP` again.
    Resyncing,
    /// Some seats contradict this game's hash after turn `number`, and others that could back it have
    /// yet to report. Play on: `OUT_OF_SYNC` follows only if the game turns out to have no majority.
    Disputed,
}

/// News for the game's user interface.
#[repr(C)]
pub struct IronfieldNotice {
    /// What has happened.
    pub kind: IronfieldNoticeKind,
    /// A number whose meaning depends on the kind.
    pub number: u32,
}

/// Why a client has failed, or an input was refused.
#[repr(C)]
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum IronfieldReason {
    /// This kind of notice has no reason.
    None,
    /// The match is over.
    Ended,
    /// The edge cannot reach the match.
    Unreachable,
    /// The edge has no capacity for the client.
    Overloaded,
    /// The client was silent, or did not read, for too long.
    TimedOut,
    /// A newer connection has the seat.
    Displaced,
    /// The client broke the protocol.
    Malformed,
    /// The edge does not speak the client's version.
    BadVersion,
    /// The pass is not valid, or has been revoked.
    BadTicket,
    /// The pass has expired. Get a new one from the backend, and renew the client with it.
    ExpiredTicket,
    /// The match never existed, or has gone to the archive.
    NoSuchMatch,
    /// No edge has a turn `number` that follows from those which this client was given.
    BrokenChain,
    /// The next turn that the client needs is on no disk of the servers.
    TurnsLost,
    /// The match was cut off.
    CutOff,
    /// The pass has no address to connect to.
    NoEdges,
    /// The SDK has a bug.
    Bug,
    /// The input is over 1,024 bytes.
    TooLarge,
    /// The seat has too many inputs that are not yet in a turn.
    WindowFull,
    /// An input with a higher number came first.
    OutOfOrder,
    /// The match needs another build of the game.
    OtherBuild,
}

impl From<Notice> for IronfieldReason {
    fn from(notice: Notice) -> IronfieldReason {
        match notice {
            Notice::InputRefused { why, .. } => match why {
                Refusal::TooLarge => Self::TooLarge,
                Refusal::WindowFull => Self::WindowFull,
                Refusal::OutOfOrder => Self::OutOfOrder,
            },
            #[deny(clippy::wildcard_enum_match_arm, clippy::match_wildcard_for_single_variants)]
            Notice::Failed(failure) => match failure {
                Failure::Closed(why) => match why {
                    CloseReason::Ended => Self::Ended,
                    CloseReason::Unreachable => Self::Unreachable,
                    CloseReason::Overloaded => Self::Overloaded,
                    CloseReason::TimedOut => Self::TimedOut,
                    CloseReason::Displaced => Self::Displaced,
                    CloseReason::Malformed => Self::Malformed,
                    CloseReason::BadVersion => Self::BadVersion,
                    CloseReason::BadTicket => Self::BadTicket,
                    CloseReason::ExpiredTicket => Self::ExpiredTicket,
                    CloseReason::NoSuchMatch => Self::NoSuchMatch,
                },
                Failure::BrokenChain { .. } => Self::BrokenChain,
                Failure::TurnsLost => Self::TurnsLost,
                Failure::CutOff { .. } => Self::CutOff,
                Failure::NoEdges => Self::NoEdges,
                Failure::OtherBuild => Self::OtherBuild,
                _ => unreachable!("the lint above has every failure listed"),
            },
            _ => Self::None,
        }
    }
}

impl From<Notice> for IronfieldNotice {
    #[deny(clippy::wildcard_enum_match_arm, clippy::match_wildcard_for_single_variants)]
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
            Notice::Failed(Failure::CutOff { turns }) => (Kind::CutOff, turns),
            Notice::Failed(Failure::BrokenChain { turn }) => (Kind::Failed, turn),
            Notice::Failed(_) => (Kind::Failed, 0),
            Notice::Resyncing => (Kind::Resyncing, 0),
            Notice::Disputed { turn } => (Kind::Disputed, turn),
            Notice::Suspended => (Kind::Suspended, 0),
            Notice::LeaveRefused => (Kind::LeaveRefused, 0),
            _ => unreachable!("the lint above has every notice listed"),
        };
        IronfieldNotice { kind, number }
    }
}

/// The result of `ironfield_send`. Only `QUEUED` is a success.
#[repr(C)]
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum IronfieldSend {
    /// Whatever fails, the input will appear in at most one turn, after all earlier inputs.
    Queued,
    /// The match has not been joined yet. Wait for the first `CONNECTED` notice.
    NotJoined,
    /// A spectator cannot send inputs.
    Spectator,
    /// The input is over 1,024 bytes.
    TooLarge,
    /// Too many inputs are waiting for a turn.
    Backlog,
    /// The match is over for this client.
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

/// A client's state, and measurements for a network display.
#[repr(C)]
pub struct IronfieldStatus {
    /// This client's seat, or -1 for a spectator.
    pub seat: i32,
    /// How many turns the match is known to have.
    pub head: u32,
    /// How many turns the game has played.
    pub played: u32,
    /// The round-trip time to the edge.
    pub round_trip_ms: u32,
    /// The mean difference between the turn period and the actual gap between two turns.
    pub jitter_ms: u32,
    /// How many times the client has connected again since it first joined.
    pub reconnects: u32,
    /// How many inputs have been queued and have not come back in a turn yet.
    pub inputs_waiting: u32,
    /// The seats that are away or far behind.
    pub lagging: crate::seats::IronfieldSeats,
    /// Whether the client has a connection to an edge.
    pub connected: bool,
    /// Whether the client has ended or failed.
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
            lagging: stats.lagging.into(),
            connected: session.edge().is_some(),
            over: session.is_over(),
        }
    }
}
