//! The types that pass between an [`Edge`](crate::Edge) and its driver.

use ironfield_protocol::CellId;
use std::time::Duration;

/// The driver's name for a client connection: a small index, which it may use again once the
/// connection is closed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ConnId(pub usize);

/// Who has something to be sent, most urgent first. A driver gives each lane a budget, so that no
/// crowd can keep a live turn waiting for long.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lane {
    /// A player's newest turn, and short notices.
    Live,
    /// Old turns and snapshots, for players.
    Resuming,
    /// Small batches of turns for spectators who are level with their match.
    Watching,
    /// Old turns and snapshots, for spectators.
    Joining,
}

impl Lane {
    pub const ALL: [Lane; 4] = [Lane::Live, Lane::Resuming, Lane::Watching, Lane::Joining];
}

/// The bytes in the caller's buffer are for `conn`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Delivery {
    pub conn: ConnId,
    /// They end in `Bye`, and the edge has forgotten the connection. Deliver them, then close it.
    pub last: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TrunkEffect {
    /// Send the frames in the caller's buffer.
    Send,
    /// The host has stopped answering, and the edge has forgotten the trunk. Close it and dial again.
    Reset,
}

#[derive(Clone, Debug)]
pub struct Settings {
    pub cell: CellId,
    /// Players and spectators together.
    pub clients_max: usize,
    /// Connections that have shown no ticket yet. At the limit the oldest makes way.
    pub unticketed_max: usize,
    /// The least time between two writes of players' actions to one trunk.
    pub trunk_batch: Duration,
    /// How long a crowd's turn waits for others to share its packet.
    pub spectator_batch: Duration,
    pub page_cache_bytes: usize,
    pub snapshot_cache_bytes: usize,
    /// Whether to limit how many pages and snapshot parts a host is asked for at once.
    pub budgets: bool,
}

impl Default for Settings {
    fn default() -> Settings {
        Settings {
            cell: CellId(0),
            clients_max: 16_384,
            unticketed_max: 4096,
            trunk_batch: Duration::from_millis(7),
            spectator_batch: Duration::from_millis(90),
            page_cache_bytes: 16 << 20,
            snapshot_cache_bytes: 64 << 20,
            budgets: true,
        }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Stats {
    pub players: usize,
    pub spectators: usize,
    pub unticketed: usize,
    pub feeds: usize,
    pub trunks: usize,
    pub cache_bytes: usize,
    /// 1 while turns go out in pairs.
    pub threads_short_of_time: usize,
    /// Whether some host of this edge's own cell answers, and hears from the others.
    pub in_touch: bool,

    // The rest are totals since the edge was made.
    pub turns_received: u64,
    /// Times that a group's turn was overdue from a silent leader, and other hosts were asked.
    pub relays_sought: u64,
    /// Turns that came from a follower before they came from the leader.
    pub turns_relayed: u64,
    pub inputs_taken: u64,
    pub inputs_refused: u64,
    pub pages_received: u64,
    pub snapshots_received: u64,
    pub feeds_opened: u64,
    pub welcomed: u64,
    /// Clients sent away because this edge could not reach their match.
    pub unreachable: u64,
    /// Clients sent away because this edge was full.
    pub overloaded: u64,
    /// Clients sent away for a bad ticket, a bad message, or silence.
    pub rejected: u64,
}
