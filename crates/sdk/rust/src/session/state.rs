//! A session's settings and state. The files beside this one have its methods.

use crate::download::Download;
use crate::hedge::Hedge;
use crate::jitter::Jitter;
use crate::outbox::Outbox;
use crate::output::Output;
use crate::parts::Parts;
use crate::playback::Playback;
use crate::resync::Resync;
use crate::route::Route;
use crate::saved_states::SavedStates;
use crate::signals::Signals;
use crate::smoothness::Smoothness;
use crate::standby::Standby;
use crate::upload::Uploads;
use crate::viewer::Viewer;
use ironfield_protocol::client::Start;
use ironfield_protocol::{Link, MatchId, MatchSpec, Seat, TurnNumber};

/// Settings for a [`Session`]. Start from `Config::default()`, since more may be added.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Config {
    /// The seed for the random delays between retries. It is mixed with the ticket, so every client
    /// can use the same one.
    pub seed: u64,
    /// Whether to delay turns slightly on a jittery connection, so that they are played at an even
    /// pace. The default is true.
    pub jitter_buffer: bool,
    /// Whether to play every turn from the start instead of loading a snapshot.
    // It gives the game every turn, and trusts no other player's snapshot. Off by default, since a
    // late joiner must then play the whole match so far; neither the gain nor that cost was
    // measured. Turn it on for a recorder, or in a game that cannot load snapshots.
    // journal/snapshots.md has what a join from a snapshot takes.
    pub from_seed: bool,
    /// Keep a second, idle connection to another machine, so that a failover goes unnoticed.
    /// Without it a failover takes about a second, and the client never returns to its first edge.
    pub standby: bool,
    /// Whether to load the majority's snapshot once it has outvoted this game's hash, and play on from
    /// that. The default is true, but a client that plays `from_seed` never does.
    pub resync: bool,
    /// Whether to keep a record for [`Session::next_trace`].
    // It lets the load tester and the simulator check what a client saw. Off by default, since the
    // record grows until it is read; its cost was not measured. Turn it on only in such a tool.
    // journal/sdk-packages.md says why games lack the feature.
    #[cfg(feature = "test-hooks")]
    pub trace: bool,
}

impl Default for Config {
    fn default() -> Config {
        Config {
            seed: 0,
            jitter_buffer: true,
            from_seed: false,
            standby: true,
            resync: true,
            #[cfg(feature = "test-hooks")]
            trace: false,
        }
    }
}

/// How far the stream of turns has come.
pub(super) enum Position {
    /// The edge has yet to say whether it starts with a snapshot or with turn 0.
    Undecided { start: Start, download: Option<Box<Download>> },
    /// Turns are arriving. `link` is the hash chain's value at the turn before `next`.
    Flowing { next: TurnNumber, link: Link },
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum SessionState {
    Receiving,
    /// Every turn has arrived, but the game has not played them all yet.
    Complete,
    Ended,
    Failed,
}

/// The whole logic of one client in one match, without a clock or I/O. Use it instead of
/// [`Client`](crate::Client) on a platform that has sockets of its own.
///
/// The owner passes in the time, and reports what the network did with [`received`](Self::received)
/// and [`closed`](Self::closed). It calls [`tick`](Self::tick) at each
/// [`deadline`](Self::deadline). After every call, it carries out the effects from
/// [`next_effect`](Self::next_effect).
/// With a pass for a broadcast there are none, and it makes the requests from [`next_fetch`](Self::next_fetch).
pub struct Session {
    pub(super) config: Config,
    pub(super) ticket: String,
    /// The match and the seat that the first pass named.
    pub(super) pass_for: (MatchId, Option<Seat>),
    pub(super) seat: Option<Seat>,
    /// The match's settings, which arrive with the first `Welcome`.
    pub(super) spec: Option<MatchSpec>,
    pub(super) head: TurnNumber,
    pub(super) state: SessionState,
    pub(super) position: Position,
    /// Once the seat is known to be given up, a turn after all of its inputs.
    pub(super) departure: Option<TurnNumber>,
    /// A `Left` of this seat in an earlier turn may be a former occupant's.
    pub(super) seated_from: TurnNumber,
    pub(super) caught_up: bool,
    /// The most turns that a world has played which was given up.
    pub(super) played_before: TurnNumber,
    pub(super) held: bool,
    pub(super) welcomes: u32,
    pub(super) rejections: u8,
    /// How many connections in a row have sent a turn that breaks the hash chain.
    pub(super) chain_breaks: u8,
    /// If the match was cut off, how many turns were kept. The game is told once it has played all that came.
    pub(super) cut_off_at: Option<TurnNumber>,
    pub(super) route: Route,
    pub(super) standby: Standby,
    pub(super) hedge: Hedge,
    pub(super) outbox: Outbox,
    pub(super) playback: Playback,
    pub(super) jitter: Jitter,
    pub(super) saved_states: SavedStates,
    pub(super) uploads: Uploads,
    pub(super) signals: Signals,
    pub(super) parts: Parts,
    pub(super) resync: Resync,
    /// What takes the place of the route, if the pass is for a broadcast.
    pub(super) viewer: Option<Box<Viewer>>,
    pub(super) smoothness: Smoothness,
    pub(super) out: Output,
}
