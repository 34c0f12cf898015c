//! Works out how many seats a cell has the processor time and the packets for, from what its present ones cost.

use super::capacity::Supply;
use ironfield_server_membership::{Load, NodeLoad};
use std::time::{Duration, Instant};

/// Matches stop when this share of a resource would be in use with one machine gone. The rest is
/// for the failover itself.
const STOP_AT_PERCENT: u64 = 80;

/// Below this share, fixed costs hide what one more seat would cost, so no limit is drawn.
const MEASURABLE_FROM_PERCENT: u64 = 25;

/// How long after a node's return the clients and groups have moved back to it.
const SETTLES_WITHIN: Duration = Duration::from_secs(30);

/// One thing that a cell can run short of, whose use grows with its seats.
struct Resource {
    name: &'static str,
    used: u64,
    /// How much there is with one machine gone.
    usable: Option<u64>,
    /// The seats that account for `used`.
    seats: u64,
}

/// How near a cell is to the first resource that it would run short of.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Headroom {
    /// The share of that resource which would be in use with one machine gone.
    pub used_percent: u64,
    /// The seats at which matches stop, and what stops them.
    pub seats_max: Option<(u64, &'static str)>,
}

impl Headroom {
    /// `seats` is the number of seats in the cell's live matches.
    pub fn of(nodes: &[NodeLoad], seats: u64) -> Headroom {
        let loads = || nodes.iter().filter_map(|node| node.load.as_deref());
        let sum = |count: fn(&Load) -> u64| loads().map(count).sum::<u64>();
        let (edge, host) = (sum(|it| it.effort.edge), sum(|it| it.effort.host));
        let resources = [
            Resource {
                name: "edge threads",
                used: edge,
                usable: Supply::of(nodes, |limits| 1000 * limits.edge_threads).usable(),
                seats: sum(|it| it.effort.players),
            },
            Resource {
                name: "network",
                used: sum(|it| it.effort.link),
                usable: Supply::of(nodes, |limits| 1000 * limits.edge_threads.min(1)).usable(),
                seats: sum(|it| it.effort.players),
            },
            Resource {
                name: "replica threads",
                used: host,
                usable: Supply::of(nodes, |limits| 1000 * limits.rooms.min(1)).usable(),
                seats,
            },
            Resource {
                name: "processors",
                used: edge + host,
                usable: Supply::shared(nodes, |limits| 1000 * limits.cores).usable(),
                seats,
            },
        ];
        Headroom {
            used_percent: resources.iter().filter_map(Resource::used_percent).max().unwrap_or(0),
            seats_max: resources.iter().filter_map(|it| Some((it.seats_max()?, it.name))).min(),
        }
    }
}

impl Resource {
    fn used_percent(&self) -> Option<u64> {
        (100 * self.used).checked_div(self.usable?)
    }

    fn seats_max(&self) -> Option<u64> {
        let used = self.used_percent().filter(|&used| used >= MEASURABLE_FROM_PERCENT)?;
        // Effort that is spent on no seat says nothing about seats.
        (self.seats > 0).then(|| self.seats * STOP_AT_PERCENT / used)
    }
}

/// Keeps the limit from rising during a fault. Threads that are full put several turns in each
/// packet, so seats look cheapest just when the cell has nothing to spare.
#[derive(Default)]
pub struct Ratchet {
    /// The limit as it last was while the cell was whole.
    when_whole: Option<(u64, &'static str)>,
    last_fault: Option<Instant>,
}

impl Ratchet {
    pub fn apply(&mut self, now: Instant, nodes: &[NodeLoad], headroom: &mut Headroom) {
        if nodes.iter().any(|node| !node.serving) {
            self.last_fault = Some(now);
        }
        if self.last_fault.is_some_and(|at| now - at < SETTLES_WITHIN) {
            // A cell that is too idle for any limit has no full threads, and a fault can last for days.
            let held = |limit| self.when_whole.map_or(limit, |before| before.min(limit));
            headroom.seats_max = headroom.seats_max.map(held);
        } else {
            self.when_whole = headroom.seats_max;
        }
    }
}
