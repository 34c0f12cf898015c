//! Notices, errors and measurements.

use ironfield_client::{self as core, protocol};
use serde::Serialize;
use serde_bytes::ByteBuf;
use std::time::Duration;
use tsify::Tsify;

/// News for the game's user interface.
///
/// - `connected`: an edge has accepted the client. `again` is true for every connection after the first.
/// - `interrupted`: the connection was lost, or the first cannot be made. The client goes on trying.
/// - `caught_up`: the game has played every turn that the match had when it joined.
/// - `input_saved`: a turn that holds this input has arrived.
/// - `input_refused`: an edge refused one copy of this input. `input_saved` or `input_lost` will still follow.
/// - `input_lost`: this input is in no turn, and never will be.
/// - `snapshot_rejected`: the snapshot of `turn` was wrong or has lost its backing, so the client starts again.
/// - `state_too_large`: the state is over the match's `snapshotBytesMax`, so only its hash was reported.
/// - `disputed`: some seats contradict this game's hash after `turn`, and others that could back it have yet
///   to report. Play on: `out_of_sync` follows only if the game turns out to have no majority.
/// - `out_of_sync`: a majority of the seats in play contradicts this game's hash after `turn`. In a duel or an
///   even split there is no majority, so every player is told once all have reported.
/// - `resyncing`: follows `out_of_sync` if a majority has another hash. Play on: the client will load their
///   world from the next snapshot, usually in 3 s, and then gives `caught_up` again.
/// - `leave_refused`: the client still has its seat. The game called `leave` while its rivals were dropped or
///   had not come, and they were back before that reached the room, so this player would have been the
///   quitter. Play on, or call `leave` again.
/// - `suspended`: the backend has suspended the match, and can give out passes for a fork. `ended` follows.
/// - `ended`: the last turn has been played, or this client has left.
/// - `failed`: the client has stopped trying to connect.
#[derive(Tsify, Serialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum News {
    Connected {
        node: u32,
        again: bool,
    },
    Interrupted,
    CaughtUp,
    InputSaved {
        seq: u32,
    },
    InputRefused {
        seq: u32,
        #[serde(with = "Refusal")]
        why: protocol::Refusal,
    },
    InputLost {
        seq: u32,
    },
    SnapshotRejected {
        turn: u32,
    },
    StateTooLarge {
        turn: u32,
    },
    Disputed {
        turn: u32,
    },
    OutOfSync {
        turn: u32,
    },
    Resyncing,
    LeaveRefused,
    Suspended,
    Ended,
    Failed {
        why: FailureReason,
        #[serde(skip_serializing_if = "Option::is_none")]
        turns: Option<u32>,
    },
}

impl From<core::Notice> for News {
    fn from(notice: core::Notice) -> News {
        use core::Notice as Core;
        match notice {
            Core::Connected { node, again } => News::Connected { node: node.0, again },
            Core::Interrupted => News::Interrupted,
            Core::CaughtUp => News::CaughtUp,
            Core::InputSaved { seq } => News::InputSaved { seq },
            Core::InputRefused { seq, why } => News::InputRefused { seq, why },
            Core::InputLost { seq } => News::InputLost { seq },
            Core::SnapshotRejected { turn } => News::SnapshotRejected { turn },
            Core::StateTooLarge { turn } => News::StateTooLarge { turn },
            Core::Disputed { turn } => News::Disputed { turn },
            Core::OutOfSync { turn } => News::OutOfSync { turn },
            Core::Resyncing => News::Resyncing,
            Core::LeaveRefused => News::LeaveRefused,
            Core::Suspended => News::Suspended,
            Core::Ended => News::Ended,
            Core::Failed(failure) => {
                let turns =
                    if let core::Failure::CutOff { turns } = failure { Some(turns) } else { None };
                News::Failed { why: failure.into(), turns }
            }
            _ => unreachable!("clippy finds a notice that is missing here"),
        }
    }
}

/// Why a client has stopped trying to connect.
#[derive(Tsify, Serialize)]
#[serde(untagged)]
pub enum FailureReason {
    Closed(
        #[serde(with = "CloseReason")]
        #[tsify(type = "CloseReason")]
        protocol::CloseReason,
    ),
    Found(Finding),
}

/// A reason to stop that the client has found by itself.
#[derive(Tsify, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Finding {
    TurnsLost,
    BrokenChain,
    CutOff,
    NoEdges,
    OtherBuild,
}

impl From<core::Failure> for FailureReason {
    fn from(failure: core::Failure) -> FailureReason {
        FailureReason::Found(match failure {
            core::Failure::Closed(why) => return FailureReason::Closed(why),
            core::Failure::BrokenChain { .. } => Finding::BrokenChain,
            core::Failure::TurnsLost => Finding::TurnsLost,
            core::Failure::CutOff { .. } => Finding::CutOff,
            core::Failure::NoEdges => Finding::NoEdges,
            core::Failure::OtherBuild => Finding::OtherBuild,
            _ => unreachable!("clippy finds a failure that is missing here"),
        })
    }
}

/// Why an edge refused one copy of an input.
#[derive(Tsify, Serialize)]
#[serde(remote = "protocol::Refusal", rename_all = "snake_case")]
enum Refusal {
    TooLarge,
    WindowFull,
    OutOfOrder,
}

/// Why an edge closed a connection.
#[derive(Tsify, Serialize)]
#[serde(remote = "protocol::CloseReason", rename_all = "snake_case")]
enum CloseReason {
    Ended,
    Unreachable,
    Overloaded,
    TimedOut,
    Displaced,
    Malformed,
    BadVersion,
    BadTicket,
    ExpiredTicket,
    NoSuchMatch,
}

/// Why an input was not queued.
#[derive(Tsify, Serialize)]
#[serde(remote = "core::SendError", rename_all = "snake_case")]
pub enum SendReason {
    NotJoined,
    Spectator,
    TooLarge,
    Backlog,
    Over,
}

/// Why a signal was not sent.
#[derive(Tsify, Serialize)]
#[serde(remote = "core::SignalError", rename_all = "snake_case")]
pub enum SignalReason {
    NotConnected,
    Spectator,
    TooLarge,
    TooOften,
    Over,
}

/// A player's message for this seat. It is in no turn, so it must not change the game's world.
#[derive(Tsify, Serialize)]
pub struct Signal {
    /// The seat that sent it.
    pub from: u8,
    /// The message. The server does not check it, so the game must.
    pub payload: ByteBuf,
}

/// The measurements of a session, whatever carries it.
#[derive(Tsify, Serialize)]
#[serde(rename_all = "camelCase")]
pub struct SessionStats {
    /// The shortest round-trip time that has been measured on the current connection.
    round_trip_ms: f64,
    /// The mean difference between the turn period and the actual gap between two turns.
    jitter_ms: f64,
    /// Whether the client has a standby connection, to use if a turn is late.
    has_standby: bool,
    /// How many times the client has connected again since it first joined.
    reconnects: u32,
    /// How many turns have arrived that the game has not played yet.
    turns_waiting: u32,
    /// How many inputs have been queued and have not come back in a turn yet.
    inputs_waiting: u32,
    /// The seats that are away or far behind, as of the last turn played.
    lagging: Vec<u8>,
}

impl From<core::Stats> for SessionStats {
    fn from(stats: core::Stats) -> SessionStats {
        SessionStats {
            round_trip_ms: ms(stats.round_trip),
            jitter_ms: ms(stats.jitter),
            has_standby: stats.has_standby,
            reconnects: stats.reconnects,
            turns_waiting: stats.turns_waiting as u32,
            inputs_waiting: stats.inputs_waiting as u32,
            lagging: crate::numbers(stats.lagging),
        }
    }
}

/// How one seat's player is doing. It is renewed every 5 s.
#[derive(Tsify, Serialize)]
#[serde(rename_all = "camelCase")]
#[tsify(missing_as_null)]
pub struct SeatStats {
    /// The round trip between that player and its edge, or `null` if it is not connected.
    ping_ms: Option<f64>,
    /// How far its game is behind the match. It is 0 for a game that keeps up.
    lag_ms: f64,
}

impl From<core::SeatStats> for SeatStats {
    fn from(stats: core::SeatStats) -> SeatStats {
        SeatStats { ping_ms: stats.ping.map(ms), lag_ms: ms(stats.lag) }
    }
}

fn ms(time: Duration) -> f64 {
    time.as_nanos() as f64 / 1e6
}
