//! Judges from its pings whether the path to a host has been slow for long.

use crate::client::other_edges::OtherEdge;
use crate::timeouts::{PING_EVERY, SLOW_ROUND_TRIP};
use ironfield_protocol::Time;
use std::time::Duration;

/// Late pings belong to one run if each follows the last within this.
const RUN_GAP_MAX: Duration = Duration::from_secs(15);

/// A run is more than a passing stall once it has this many late pings, and has lasted this long. By
/// then any other edge that is as late has told the host so.
const LASTING_PINGS: u32 = 3;

const LASTING_FOR: Duration = Duration::from_secs(4);

/// The host is told of a ping that is this late. A stall that makes one edge's ping late can meet
/// another's up to an interval later, and that edge must not pass for prompt.
const WORTH_TELLING: Duration = SLOW_ROUND_TRIP.saturating_sub(PING_EVERY);

/// Clients are asked to move only for this long after a late ping, since the path may have healed.
const MOVING_FOR: Duration = Duration::from_secs(3);

#[derive(Clone, Copy)]
struct Run {
    began: Time,
    latest: Time,
    pings: u32,
}

/// How promptly one host answers this edge, and whether it answers others better.
#[derive(Default)]
pub struct Path {
    /// The shortest round trip. Lateness counts from it, because distance alone makes no turn late.
    best: Option<Duration>,
    run: Option<Run>,
    tells_until: Time,
    /// The edges that the host last named as prompt, if they were most of the others.
    pub(super) better_edges: Vec<OtherEdge>,
}

impl Path {
    pub fn note_pong(&mut self, now: Time, round_trip: Duration) {
        let best = *self.best.insert(self.best.map_or(round_trip, |best| best.min(round_trip)));
        if self.run.take_if(|run| now - run.latest > RUN_GAP_MAX).is_some() {
            self.better_edges.clear();
        }
        if round_trip >= best + WORTH_TELLING {
            self.tells_until = now + RUN_GAP_MAX;
        }
        if round_trip >= best + SLOW_ROUND_TRIP {
            let run = self.run.get_or_insert(Run { began: now, latest: now, pings: 0 });
            (run.latest, run.pings) = (now, run.pings + 1);
        }
    }

    pub fn has_been_late(&self, now: Time) -> bool {
        now < self.tells_until
    }

    /// Whether it is lastingly worse than the paths of most other edges.
    pub fn is_worse_than_most(&self) -> bool {
        let lasts = |run: Run| run.pings >= LASTING_PINGS && run.latest - run.began >= LASTING_FOR;
        self.run.is_some_and(lasts) && !self.better_edges.is_empty()
    }

    /// The edges to which the clients that depend on this path should move now, if they should.
    pub fn edges_to_move_to(&self, now: Time) -> Option<&[OtherEdge]> {
        let is_recent = self.run.is_some_and(|run| now - run.latest <= MOVING_FOR);
        (is_recent && self.is_worse_than_most()).then_some(&self.better_edges)
    }
}
