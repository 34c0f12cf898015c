//! The types that pass between an [`Edge`](crate::Edge) and its driver.

use ironfield_protocol::client::{CloseReason, ServerMessage};
use ironfield_protocol::ticket::Grant;
use ironfield_protocol::{CellId, MatchId, NodeId, PassGeneration, frame};
use std::net::IpAddr;
use std::ops::Range;
use std::time::Duration;

/// The driver's name for a client connection: a small index, which it may use again once the
/// connection is closed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ConnId(pub usize);

/// Where a connection comes from, as far as the admission gate needs to know.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Source {
    pub ip: IpAddr,
    /// Whether the caller has shown that it receives at this address. A first UDP packet has not,
    /// so a forger uses up only the unverified share of the address that it borrows.
    pub is_verified: bool,
}

/// Whether a connection has a socket of its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SocketKind {
    /// A socket of its own, which takes one of the process's descriptors.
    Dedicated,
    /// The thread's UDP socket, which all of its UDP clients share.
    Shared,
}

/// A use of a pass that only one connection to a node may make at a time. A node has an edge for
/// each of its threads, so the driver compares them. A seat is not among these uses, because its
/// match's leader gives it to one connection of the whole cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum PassUse {
    View { match_id: MatchId, serial: u64 },
    Standby { match_id: MatchId, grant: Grant, generation: PassGeneration },
}

/// One piece of work for the driver, from [`Edge::next_task`](crate::Edge::next_task).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Task {
    /// Read a few kilobytes, or take one step of a handshake. If there may be more, say so with
    /// [`Edge::readable`](crate::Edge::readable).
    Read(ConnId),
    /// Send the bytes in the caller's buffer. If the socket does not take them all, keep the rest
    /// and call [`Edge::blocked`](crate::Edge::blocked).
    Write {
        conn: ConnId,
        /// The bytes end in `Bye`. Deliver them, and then shut the sending half of the socket.
        is_last: bool,
    },
    /// Send new turns to many players, each as by a `Write`.
    /// [`Edge::take_seat_writes`](crate::Edge::take_seat_writes) says which bytes go to whom.
    WriteEach,
    /// Close the connection at once. The edge has forgotten it.
    Close(ConnId),
    Job(Job),
}

/// One player's part of a [`Task::WriteEach`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SeatWrite {
    pub conn: ConnId,
    /// Where its bytes are in the caller's buffer. Most seats of a room share theirs.
    pub bytes: Range<usize>,
}

/// Work that belongs to the driver, but competes for the thread and so is scheduled by the edge.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Job {
    /// Forward the inputs that have been read so far to their leaders.
    FlushUpstreams,
    /// Accept one batch of the connections that wait at the listening sockets.
    Accept,
    /// Send one batch of the packets that a transport still holds.
    Transmit,
}

/// The message for a connection that [`Edge::accept`](crate::Edge::accept) has no place for.
pub fn refusal() -> Vec<u8> {
    let mut bytes = Vec::new();
    let detail = "too many connections have shown no ticket";
    frame::put(&mut bytes, &ServerMessage::Bye { why: CloseReason::Overloaded, detail });
    bytes
}

/// What the driver must do to an upstream connection, from
/// [`Edge::poll_upstream`](crate::Edge::poll_upstream).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum UpstreamEffect {
    /// Send the frames in the caller's buffer.
    Send,
    /// The same, for frames that the edge's own host need not be woken for.
    Queue,
    /// The host has stopped answering, and the edge has forgotten the upstream connection. Close it
    /// and dial again.
    Reset,
}

/// The limits of one edge thread.
#[derive(Clone, Debug)]
pub struct Settings {
    pub cell: CellId,
    /// The host in the same process. Writing to it costs nothing, so its messages are not batched.
    pub own_host: Option<NodeId>,
    /// The most players, spectators and standbys together.
    pub clients_max: usize,
    /// The most of those that may have a socket of their own.
    pub socket_clients_max: usize,
    /// The most client sockets, including those that are opening or closing.
    pub sockets_max: usize,
    /// The most connections that may be waiting to show a ticket.
    pub unauthenticated_max: usize,
    /// The most connections that may stay after their `Bye` while new ones arrive.
    pub lingering_max: usize,
    /// The least time between two writes of players' actions to one upstream connection.
    pub upstream_batch: Duration,
    /// The most players that one task writes to. That should take well under a millisecond.
    pub seats_per_task: usize,
    pub page_cache_bytes: usize,
    pub snapshot_cache_bytes: usize,
    /// Whether the scheduler puts live turns before other work, and fetches from hosts are limited.
    /// It is turned off only to measure what that gains.
    pub budgets: bool,
}

impl Default for Settings {
    fn default() -> Settings {
        Settings {
            cell: CellId(0),
            own_host: None,
            sockets_max: 20_000,
            socket_clients_max: 16_384,
            clients_max: 16_384,
            unauthenticated_max: 4096,
            lingering_max: 1024,
            upstream_batch: Duration::from_millis(7),
            seats_per_task: 64,
            page_cache_bytes: 16 << 20,
            snapshot_cache_bytes: 64 << 20,
            budgets: true,
        }
    }
}

/// The bounds of [`Stats::turns_late`].
pub const LATE_BY_MS: [u64; 5] = [30, 75, 150, 500, 2000];

/// An edge thread's metrics: first the gauges, and then the counters.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Stats {
    pub players: usize,
    pub spectators: usize,
    /// How many of those players and spectators have a socket of their own.
    pub socket_clients: usize,
    /// The packets a second that those spectators are taken to need.
    pub spectator_packets: usize,
    pub standbys: usize,
    pub unauthenticated: usize,
    pub feeds: usize,
    pub upstreams: usize,
    pub cache_bytes: usize,
    /// UDP packets sent in a second. The driver fills in this and the next three.
    pub packet_rate: usize,
    /// The most UDP packets a second that may be sent, or 0 while no bottleneck is known.
    pub packet_limit: usize,
    /// The packets a second that the clients under that limit need to get each turn on time.
    pub limited_packet_demand: usize,
    /// Threads that are telling their UDP clients that they are congested.
    pub congested_threads: usize,
    /// Whether some host of this edge's own cell answers, and hears from the others.
    pub is_cell_reachable: bool,
    /// Whether the hosts shun this edge's node, because it is slow.
    pub is_shunned: bool,

    // The rest are totals since the edge was made.
    pub turns_received: u64,
    /// Turns written to players, each counted once for every player that got it.
    pub player_turns: u64,
    /// Those that left more than a period and each of [`LATE_BY_MS`] after the turn before, whatever the cause.
    pub turns_late: [u64; LATE_BY_MS.len()],
    /// Writes of turns to players that began after their deadline, because the thread was behind.
    pub turns_overdue: u64,
    /// Connections without a ticket that were closed to make space for others, or as too late.
    pub evicted: u64,
    /// Times that a connection was left unread because it had sent too much.
    pub reads_throttled: u64,
    /// Times that a group's turn was overdue from a silent leader, and other hosts were asked.
    pub relays_sought: u64,
    /// Turns that came from a follower before they came from the leader.
    pub turns_relayed: u64,
    /// Times that a player asked its standby here for turns that were late elsewhere.
    pub standby_fetches: u64,
    /// Times that a standby here was pushed turns because its player's first edge was suspected.
    pub standby_pushes: u64,
    /// Turns that were sent to standbys, for either reason.
    pub standby_turns: u64,
    /// Players that were given a new home, to even out the load.
    pub players_rehomed: u64,
    /// The thread's processor time in microseconds, which the driver fills in.
    pub processor_us: u64,
    /// The time that went to tasks other than players' inputs and turns.
    pub sheddable_us: u64,
    pub inputs_taken: u64,
    pub inputs_refused: u64,
    pub pages_received: u64,
    pub snapshots_received: u64,
    pub feeds_opened: u64,
    pub welcomed: u64,
    /// Spectators that were welcomed with no turns yet, and so probably used their passes for the first time.
    pub spectators_arrived: u64,
    /// Clients disconnected because this edge could not reach their match.
    pub unreachable: u64,
    /// Clients disconnected because this edge was full or behind.
    pub overloaded: u64,
    /// Clients disconnected for a bad ticket, a bad message, or silence.
    pub rejected: u64,
    /// Players who had fallen silent when their connection ended.
    pub players_silent: u64,
}
