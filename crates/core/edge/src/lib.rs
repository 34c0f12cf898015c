//! The edge holds client connections so that hosts need not, and hides a host's failover from them.
//!
//! For each match that it has clients in, the edge keeps one *feed*, which is a subscription to the
//! match's turns at its leader. The edge queues no turns for a client. It keeps only the client's
//! position in the feed's recent turns, or in cached pages of older ones, so a slow reader costs no
//! memory. Whatever a player has sent is kept here until it is saved, and is sent again if the
//! leader changes.
//!
//! The unit of live work is a room's turn: see `feed::fan_out`. A connection is looked at only when it
//! sends something, or is not `settled`.
//!
//! There is no I/O, clock or randomness in this crate. A driver reports what its sockets have
//! ready, calls [`Edge::tick`] every few milliseconds, and then performs each [`Edge::next_task`]
//! and drains [`Edge::poll_upstream`].

#![forbid(unsafe_code)]
// A core uses no clock, I/O, thread or unseeded randomness. clippy.toml has the list.
#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

mod catch_up;
mod client;
mod feed;
mod interface;
mod overload;
mod prefetch;
mod settled;
mod sweep;
mod tasks;
mod upstream;

pub use client::alternatives::OtherEdge;
pub use client::lines::Reading;
pub use interface::{
    ConnId, Job, LATE_BY_MS, PassUse, SeatWrite, Settings, SocketKind, Source, Stats, Task,
    UpstreamEffect, refusal,
};
pub use overload::capacity::NON_PLAYERS_STOP_AT_PERCENT;
pub use prefetch::Upcoming;
pub use sweep::SWEEP;

use catch_up::{pages, snapshots};
use client::{advice, alternatives, conn, standby, table};
use ironfield_protocol::beat::BeatTimer;
use ironfield_protocol::ticket::TicketKeys;
use ironfield_protocol::{CellId, NodeId, Time};
use overload::{capacity, debts, door, gate, pairing, scheduler, strain};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use upstream::{connection, routing, verdicts};

/// One thread cannot serve more matches than this in time.
const FEEDS_RESERVED_MAX: usize = 16_384;

/// The whole state of one edge thread. Each module of this crate adds the methods for one subject.
pub struct Edge {
    settings: Settings,
    keys: TicketKeys,
    unix_s: u64,

    conns: table::Conns,
    scheduler: scheduler::Scheduler,
    door: door::Door,
    gate: gate::Gate,
    /// The connection that the driver is reading, and since when.
    reading: Option<(ConnId, Time)>,
    /// Connections that have been sent `Bye` and have not closed yet, in the order of eviction.
    lingering: BTreeSet<conn::Lingerer>,
    capacity: capacity::Capacity,
    standbys: standby::Standbys,
    debts: debts::Debts,
    next_serial: u64,
    /// The time spent on tasks other than players' inputs and turns, and when the present one began.
    sheddable: Duration,
    sheddable_since: Option<Time>,

    feeds: feed::Feeds,
    fan_out: feed::fan_out::FanOut,
    pages: pages::Pages,
    snapshots: snapshots::Snapshots,

    upstreams: BTreeMap<NodeId, connection::Upstream>,
    routing: routing::Routing,
    beats: BeatTimer,
    shunned: verdicts::Verdicts,

    /// How far the current sweep has got.
    sweep: sweep::Sweep,
    strain: strain::Strain,
    pairing: pairing::Pairing,
    alternatives: alternatives::Alternatives,
    /// The players that have yet to be told of a new home, each with the serial number of its claim.
    rehoming: Vec<(ConnId, u64, NodeId)>,
    /// How many of the turns written to players were old ones, which are no lasting load.
    turns_caught_up: u64,
    /// How many of the turns received were for feeds that had only spectators.
    turns_for_spectators: u64,
    advice: advice::Advice,
    lines: client::lines::Lines,
    draining: bool,
    exodus: client::exodus::Exodus,
    short_of_memory: bool,
    /// The counters of [`Stats`]. Its gauges are filled in by [`Edge::stats`].
    counts: Stats,
}

impl Edge {
    /// `seed` must differ between edges and between runs. Connections are numbered from it, so that
    /// a leader never takes those of two edges for one.
    pub fn new(settings: Settings, keys: TicketKeys, seed: u32) -> Edge {
        Edge {
            keys,
            unix_s: 0,
            conns: table::Conns::with_capacity(settings.clients_max),
            scheduler: scheduler::Scheduler::new(settings.budgets),
            door: door::Door::default(),
            gate: gate::Gate::default(),
            reading: None,
            lingering: BTreeSet::new(),
            capacity: capacity::Capacity::new(&settings),
            standbys: standby::Standbys::default(),
            debts: debts::Debts::default(),
            sheddable: Duration::ZERO,
            sheddable_since: None,
            next_serial: u64::from(seed) << 16,
            feeds: feed::Feeds::with_capacity(settings.clients_max.min(FEEDS_RESERVED_MAX)),
            fan_out: feed::fan_out::FanOut::default(),
            pages: pages::Pages::new(settings.page_cache_bytes),
            snapshots: snapshots::Snapshots::new(settings.snapshot_cache_bytes),
            upstreams: BTreeMap::new(),
            routing: routing::Routing::default(),
            beats: BeatTimer::default(),
            shunned: verdicts::Verdicts::default(),
            sweep: sweep::Sweep::default(),
            strain: strain::Strain::default(),
            pairing: pairing::Pairing::default(),
            alternatives: alternatives::Alternatives::default(),
            rehoming: Vec::new(),
            turns_caught_up: 0,
            turns_for_spectators: 0,
            advice: advice::Advice::default(),
            lines: Default::default(),
            draining: false,
            exodus: client::exodus::Exodus::default(),
            short_of_memory: false,
            counts: Stats::default(),
            settings,
        }
    }

    /// Replaces the keys that verify tickets. A ticket is checked only once, at `Hello`, so those who
    /// are connected stay, unless a key has been retired and they could outlast a reissue.
    pub fn set_keys(&mut self, now: Time, keys: TicketKeys) {
        let earlier = std::mem::replace(&mut self.keys, keys);
        if !self.keys.include(&earlier) {
            self.doubt_unconfirmed_generations(now);
        }
    }

    /// Sets the wall clock, which is used only to decide whether a ticket has expired.
    pub fn set_unix_s(&mut self, unix_s: u64) {
        self.unix_s = unix_s;
    }

    /// Says whether the driver's buffers are over their budget. While they are, only players are
    /// admitted.
    pub fn set_short_of_memory(&mut self, short: bool) {
        self.short_of_memory = short;
    }

    /// The cells whose hosts the driver should keep upstream connections to.
    pub fn cells(&self) -> impl Iterator<Item = CellId> {
        std::iter::once(self.settings.cell).chain(self.routing.foreign_cells.keys().copied())
    }

    /// The other cells in which a feed has lacked a leader since the last call. The leader may be a
    /// host that has just returned, so the driver should not put off dialing their hosts.
    pub fn take_awaited_cells(&mut self) -> BTreeSet<CellId> {
        std::mem::take(&mut self.routing.awaited_cells)
    }

    pub fn stats(&self) -> Stats {
        Stats {
            players: self.capacity.all.players,
            spectators: self.capacity.all.spectators.len(),
            socket_clients: self.capacity.socket_clients(),
            standbys: self.standbys.by_pass.len(),
            unauthenticated: self.gate.len(),
            feeds: self.feeds.len(),
            upstreams: self.upstreams.len(),
            cache_bytes: self.pages.bytes() + self.snapshots.bytes(),
            sheddable_us: self.sheddable.as_micros() as u64,
            turns_overdue: self.scheduler.turn_writes.overdue,
            is_cell_reachable: self.routing.is_cell_reachable,
            ..self.counts
        }
    }
}
