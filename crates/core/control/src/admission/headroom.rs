//! Works out how many seats a cell has the processor time and the packets for, from what its present ones cost.

use crate::admission::costs::Costs;
use crate::admission::supply::Supply;
use ironfield_core_membership::load::{Effort, Load, NodeLimits, NodeLoad};
use ironfield_protocol::Time;
use std::time::Duration;

/// Matches stop when this share of a resource would be in use with one machine or zone gone.
const STOP_AT_PERCENT: u64 = 80;

/// Below this share, fixed costs hide what one more seat would cost, so no limit is drawn from them.
const MEASURABLE_FROM_PERCENT: u64 = 25;

/// The waits of a node with fewer players say nothing about what more of them would cost.
const WAITING_COUNTS_FROM_PLAYERS: u64 = 1000;

/// A thousandth of a core is this much processor time in each second.
const NS_PER_MILLICORE: u64 = 1_000_000;

/// How long after a node's return the clients and groups have moved back to it.
const SETTLES_WITHIN: Duration = Duration::from_secs(30);

const BUSY_MACHINES: &str = "busy machines";

/// One thing that a cell can run short of, whose use grows with its seats.
struct Resource {
    name: &'static str,
    used: u64,
    /// How much there is with one machine or zone gone, besides what that machine's clients need to reconnect.
    usable: Option<u64>,
    /// The seats that account for `used`.
    seats: u64,
    /// What a turn of a seat that has not been measured is charged.
    charge: fn(Costs) -> u64,
}

/// How near a cell is to the first resource that it would run short of.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Headroom {
    /// The share of that resource which would be in use with one machine or zone gone.
    pub used_percent: u64,
    /// The busiest host's share of its processors, in percent of the hosts' mean.
    pub skew_percent: u64,
    /// The seats at which matches stop, and what stops them.
    pub seats_max: Option<(u64, &'static str)>,
}

impl Headroom {
    /// `seats` is the number of seats in the cell's live matches.
    pub fn of(nodes: &[NodeLoad], seats: u64) -> Headroom {
        let resources = Resource::all(nodes, seats);
        let hosts = || reports(nodes, true);
        let skew = (100 * as_the_busiest(hosts(), Effort::total, NodeLimits::processor))
            .checked_div(hosts().map(|it| it.effort.total()).sum());
        Headroom {
            skew_percent: skew.unwrap_or(100),
            used_percent: resources.iter().filter_map(Resource::used_percent).max().unwrap_or(0),
            seats_max: resources.iter().filter_map(|it| Some((it.seats_max()?, it.name))).min(),
        }
    }
}

/// The turns a second, summed over all seats, at which matches stop for the present, and what stops them.
/// A match costs nothing that can be measured until its players have played for some seconds. So turns
/// beyond those that are `measured` are charged their transports' cost, or what those cost the edges if that is more.
pub fn seat_turns_max(nodes: &[NodeLoad], measured: u64) -> Option<(u64, &'static str)> {
    let resources = Resource::all(nodes, 0);
    let [edges, ..] = &resources;
    let is_measurable = edges.used_percent() >= Some(MEASURABLE_FROM_PERCENT);
    let edge = (NS_PER_MILLICORE * edges.used).checked_div(measured).filter(|_| is_measurable);
    let assumed = Costs::of(nodes);
    let costs = Costs { edge: edge.unwrap_or(0).max(assumed.edge), ..assumed };
    let limit = |it: &Resource| {
        let spare = (it.usable? * STOP_AT_PERCENT / 100).saturating_sub(it.used);
        Some((measured + (NS_PER_MILLICORE * spare).checked_div((it.charge)(costs))?, it.name))
    };
    resources.iter().filter_map(limit).min()
}

fn sum(nodes: &[NodeLoad], count: fn(&Load) -> u64) -> u64 {
    nodes.iter().filter_map(|node| node.load.as_deref()).map(count).sum()
}

/// The loads of the hosts, or of the gateways, that serve or still have work.
fn reports(nodes: &[NodeLoad], of_hosts: bool) -> impl Iterator<Item = &Load> + Clone {
    let is_of_kind = move |node: &&NodeLoad| node.info.peer_address.is_some() == of_hosts;
    let serving = nodes
        .iter()
        .filter(is_of_kind)
        .filter(|it| it.serving || it.load.as_ref().is_some_and(|it| it.effort.total() > 0));
    serving.filter_map(|node| node.load.as_deref())
}

/// What these nodes would use together, if each were as busy for its `size` as the busiest. That one runs short first,
/// so an idle node is no relief until load has moved to it.
fn as_the_busiest<'a>(
    nodes: impl Iterator<Item = &'a Load> + Clone,
    used: fn(Effort) -> u64,
    size: fn(&NodeLimits) -> u64,
) -> u64 {
    let whole = nodes.clone().map(|it| size(&it.limits)).sum::<u64>();
    let scaled =
        nodes.clone().filter_map(|it| (used(it.effort) * whole).checked_div(size(&it.limits)));
    scaled.fold(nodes.map(|it| used(it.effort)).sum(), u64::max)
}

/// If a node's edge threads wait for a core for longer than they run, something else has filled its machine. They then
/// have only the time left in which they do neither. This is the time that all edges run, and that those wait.
/// It is zero unless a busy machine has many players.
fn time_with_busy_machines(nodes: &[NodeLoad]) -> u64 {
    let efforts = || nodes.iter().filter_map(|node| Some(node.load.as_ref()?.effort));
    let busy = || efforts().filter(|it| it.waiting > it.edge);
    match busy().any(|it| it.players >= WAITING_COUNTS_FROM_PLAYERS) {
        true => efforts().map(|it| it.edge).chain(busy().map(|it| it.waiting)).sum(),
        false => 0,
    }
}

impl Resource {
    fn all(nodes: &[NodeLoad], seats: u64) -> [Resource; 5] {
        // Passes send players to gateways first, so hosts and gateways are not compared with each other.
        let of_each_kind = |used, size| {
            [true, false].map(|kind| as_the_busiest(reports(nodes, kind), used, size)).iter().sum()
        };
        let edge = of_each_kind(|it| it.edge, |it| it.edge_threads);
        let host = of_each_kind(|it| it.host, |it| it.rooms.min(1));
        let (players, players_now) =
            (sum(nodes, |it| it.effort.players), sum(nodes, |it| it.players));
        // The effort is some seconds old, and the seats have since grown as the players have.
        let seats = if players < players_now { seats * players / players_now } else { seats };

        // A client costs about as much to take in as to serve for the 2 s of a failover, so a dead
        // machine's clients count twice. An edge thread may be full meanwhile. A machine's cores may
        // not, since they also run whatever the measurements leave out.
        let threads = Supply::of(nodes, |limits| 1000 * limits.edge_threads);
        let of_threads = threads
            .usable()
            .map(|usable| usable.min(threads.less_reconnects(usable * 100 / STOP_AT_PERCENT)));
        let cores = Supply::of_cores(nodes);
        [
            Resource {
                name: "edge threads",
                used: edge,
                usable: of_threads,
                seats: players,
                charge: |costs| costs.edge,
            },
            Resource {
                name: "network",
                used: sum(nodes, |it| it.effort.link),
                usable: Supply::of(nodes, |limits| 1000 * limits.edge_threads.min(1)).usable(),
                seats: players,
                charge: |_| 0,
            },
            Resource {
                name: "replica threads",
                used: host,
                usable: Supply::of(nodes, |limits| 1000 * limits.rooms.min(1)).usable(),
                seats,
                charge: |costs| costs.host,
            },
            Resource {
                name: "processors",
                used: of_each_kind(Effort::total, NodeLimits::processor),
                usable: cores.usable().map(|usable| threads.less_reconnects(usable)),
                seats,
                charge: |costs| costs.edge + costs.host,
            },
            Resource {
                name: BUSY_MACHINES,
                used: time_with_busy_machines(nodes),
                usable: of_threads,
                seats: players,
                charge: |_| 0,
            },
        ]
    }

    fn used_percent(&self) -> Option<u64> {
        (100 * self.used).checked_div(self.usable?)
    }

    fn seats_max(&self) -> Option<u64> {
        let used = self.used_percent().filter(|&used| used >= MEASURABLE_FROM_PERCENT)?;
        // Effort that is spent on no seat says nothing about seats.
        (self.seats > 0).then(|| self.seats * STOP_AT_PERCENT / used)
    }
}

/// Keeps the limit from rising during a fault, or while machines are full. Threads that are full put several turns in each
/// packet, so seats look cheapest just when the cell has nothing to spare.
#[derive(Default)]
pub struct Ratchet {
    /// The limit as it last was while the cell was whole.
    when_whole: Option<(u64, &'static str)>,
    last_fault: Option<Time>,
    /// The least limit that busy machines have set since they became full, and when they last were.
    when_busy: Option<(u64, Time)>,
}

impl Ratchet {
    pub fn apply(&mut self, now: Time, nodes: &[NodeLoad], headroom: &mut Headroom) {
        self.when_busy = self.when_busy.filter(|&(_, at)| now - at < SETTLES_WITHIN);
        if let (Some((max, BUSY_MACHINES)), STOP_AT_PERCENT..) =
            (headroom.seats_max, headroom.used_percent)
        {
            self.when_busy = Some((self.when_busy.map_or(max, |(least, _)| least.min(max)), now));
        }
        let when_busy = self.when_busy.map(|(max, _)| (max, BUSY_MACHINES));
        headroom.seats_max = headroom.seats_max.into_iter().chain(when_busy).min();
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
