//! What work costs an edge, and the load that a scenario puts on the edges besides its matches.

use crate::clock::ms;
use crate::wire::MACHINES_MAX;
use ironfield_protocol::Time;
use std::ops::Range;
use std::time::Duration;

/// Every match is under way by the start of this span, and capacity is limited from its end.
pub(crate) const MEASURED: Range<Duration> = ms(5000)..ms(8000);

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
}

pub const RECOVER_WITHIN: Duration = Duration::from_secs(10);

/// A link queues this much, and drops whatever else it is given.
const LINK_QUEUE: Duration = ms(100);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Resource {
    Processor,
    Packets,
}

#[derive(Clone, Debug)]
pub struct Overload {
    pub resource: Resource,
    pub during: Range<Duration>,
    /// The need as a multiple of the capacity, during the overload and on either side of it.
    pub peak: f64,
    pub usual: f64,
}

/// What each machine has used, and what it now has.
#[derive(Default)]
pub struct Capacity {
    /// Until the end of [`MEASURED`], each machine's processor seconds and packets in that span.
    work_s: [f64; MACHINES_MAX],
    packets: [f64; MACHINES_MAX],
    pub(crate) is_measuring: bool,
    /// How many times its usual cost each task takes, if the processor is limited.
    slowdown: Option<f64>,
    packet_time: Duration,
    link_free_at: [Time; MACHINES_MAX],
}

impl Capacity {
    /// Returns how long some work takes now, which takes `cost` on a machine with no limit.
    pub fn time_for(&mut self, machine: usize, cost: Duration) -> Duration {
        if self.is_measuring {
            self.work_s[machine] += cost.as_secs_f64();
        }
        self.slowdown.map_or(cost, |slowdown| cost.mul_f64(slowdown))
    }

    /// Returns when a packet has passed its machine's link, or `None` if the link's queue is full.
    pub fn pass_link(&mut self, machine: usize, sent_at: Time) -> Option<Time> {
        self.packets[machine] += f64::from(self.is_measuring);
        let free_at = &mut self.link_free_at[machine];
        (*free_at - sent_at <= LINK_QUEUE).then(|| {
            *free_at = sent_at.max(*free_at) + self.packet_time;
            *free_at
        })
    }

    pub(crate) fn set_load(&mut self, resource: Resource, load: f64) {
        let span_s = (MEASURED.end - MEASURED.start).as_secs_f64();
        let busiest = |used: &[f64]| used.iter().copied().fold(0.0, f64::max) / span_s;
        match resource {
            Resource::Processor => self.slowdown = Some(load / busiest(&self.work_s)),
            Resource::Packets => {
                self.packet_time = Duration::from_secs_f64(load / busiest(&self.packets));
            }
        }
    }
}
