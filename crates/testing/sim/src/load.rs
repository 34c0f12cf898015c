//! What work costs an edge, and the load that a scenario puts on the edges besides its matches.

use crate::overload::Overload;
use std::ops::Range;
use std::time::Duration;

/// The processor time that an edge is charged for each task. A scenario can stand for a far larger
/// crowd than it has by raising these. Over UDP, reads and writes are charged for each packet.
#[derive(Clone, Copy, Debug, Default)]
pub struct Costs {
    pub read: Duration,
    pub write: Duration,
    /// Charged for the first read of each connection.
    pub handshake: Duration,
}

impl Costs {
    /// About what a real edge pays over TLS.
    pub const REAL: Costs = Costs {
        read: Duration::from_micros(5),
        write: Duration::from_micros(10),
        handshake: Duration::from_micros(200),
    };
}

/// Some addresses begin handshakes at every edge, and never show a ticket.
#[derive(Clone, Debug)]
pub struct Flood {
    pub during: Range<Duration>,
    pub handshakes_per_s: u32,
    pub addresses: u32,
}

/// By default, work takes no time.
#[derive(Clone, Debug, Default)]
pub struct Load {
    /// Whether a viewer of the broadcast joins along with each spectator.
    pub has_viewers: bool,
    pub costs: Costs,
    pub flood: Option<Flood>,
    pub overload: Option<Overload>,
    /// If set, the only faults are of this gateway. Every client that never dialled it is then a
    /// bystander, and is held to P12 (no missed deadlines elsewhere) from start to end.
    pub failing_gateway: Option<usize>,
    /// How many hosts join along with the last, and with it. Their edges are in no earlier pass.
    pub new_hosts: usize,
    /// From when the load must be even, and stay where it is.
    pub even_from: Option<Duration>,
}

impl Load {
    /// Whether the edges have so little to spare that they may be late at any time.
    pub(crate) fn strains_the_edges(&self) -> bool {
        self.overload.is_some() || self.flood.is_some() || self.costs.write > Costs::REAL.write
    }
}
