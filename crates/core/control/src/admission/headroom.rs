//! Estimates how many seats' turns a cell has the processor time and the packets for, from what its present ones cost.

use crate::admission::costs::Costs;
use crate::admission::demand::Amount;
use crate::admission::supply::Supply;
use crate::admission::tiers::Tier;
use ironfield_core_membership::load::{Effort, Load, NodeLimits, NodeLoad};

/// Matches stop when this share of a resource would be in use with one machine or zone gone.
const STOP_AT_PERCENT: u64 = 80;

/// Below this share, fixed costs hide what one more seat would cost, so no limit is drawn from them.
const MEASURABLE_FROM_PERCENT: u64 = 25;

/// The waits of a node with fewer players say nothing about what more of them would cost.
const WAITING_COUNTS_FROM_PLAYERS: u64 = 1000;

/// A thousandth of a core is this much processor time in each second.
const NS_PER_MILLICORE: u64 = 1_000_000;

/// One thing that a cell can run short of, whose use grows with its seats.
struct Resource {
    name: &'static str,
    used: u64,
    /// How much there is with one machine or zone gone, besides what that machine's clients need to reconnect.
    usable: Option<u64>,
    /// The turns a second that account for `used`.
    seat_turns: u64,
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
    /// The turns a second, summed over all seats, at which matches stop, and what stops them.
    pub seat_turns_max: Option<(u64, &'static str)>,
}

impl Headroom {
    /// The cell's live matches have `used`, and `measured` of their seats' turns show in the efforts.
    pub fn of(nodes: &[NodeLoad], used: Amount, measured: u64) -> Headroom {
        let hosts = || reports(nodes, true);
        let skew = (100 * as_the_busiest(hosts(), Effort::total, NodeLimits::processor))
            .checked_div(hosts().map(|it| it.effort.total()).sum());
        let (players, players_now) =
            (sum(nodes, |it| it.effort.players), sum(nodes, |it| it.players));
        // The effort is some seconds old, and the seats have since grown as the players have.
        let held = (used.seat_turns * players.min(players_now)).checked_div(players_now);
        // Players who have just moved are in no node's effort, so the groups' count may be the higher.
        let held = held.unwrap_or(used.seat_turns).max(measured);
        let played = (used.seat_turns * players).checked_div(used.seats).unwrap_or(0).max(measured);

        let mut headroom = Headroom { skew_percent: skew.unwrap_or(100), ..Headroom::default() };
        for tier in Tier::all(nodes) {
            // Edges that take all new players account only for their own players' turns. Others grow with the cell.
            let own = if tier.takes_all_players() {
                sum(&tier.nodes, |it| it.effort.players)
            } else {
                players
            };
            let part = |all: u64| (all * own).checked_div(players).unwrap_or(all);
            let resources = Resource::all(&tier.nodes, part(held), part(played));
            let [edges, ..] = &resources;
            let mut costs = tier.part_of(Costs::of(nodes));
            if edges.is_measurable() {
                let each = (NS_PER_MILLICORE * edges.used).checked_div(part(measured));
                costs.edge = costs.edge.max(each.unwrap_or(0));
            }
            for resource in &resources {
                let max = resource.seat_turns_max(part(measured), costs);
                let max = max.map(|max| (max + measured - part(measured), resource.name));
                headroom.seat_turns_max = headroom.seat_turns_max.into_iter().chain(max).min();
                headroom.used_percent =
                    headroom.used_percent.max(resource.used_percent().unwrap_or(0));
            }
        }
        headroom
    }

    /// Where matches would stop if all that the cell has `held` showed in the efforts already, or 0 if those say too little.
    pub(super) fn if_all_were_measured(&self, held: u64) -> u64 {
        // The percentage has been rounded down.
        match self.used_percent {
            used @ MEASURABLE_FROM_PERCENT.. => held * STOP_AT_PERCENT / (used + 1),
            _ => 0,
        }
    }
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
    fn all(nodes: &[NodeLoad], held: u64, played: u64) -> [Resource; 5] {
        // Passes send players to gateways first, so hosts and gateways are not compared with each other.
        let of_each_kind = |used, size| {
            [true, false].map(|kind| as_the_busiest(reports(nodes, kind), used, size)).iter().sum()
        };
        let edge = of_each_kind(|it| it.edge, |it| it.edge_threads);
        let host = of_each_kind(|it| it.host, |it| it.rooms.min(1));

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
                seat_turns: played,
                charge: |costs| costs.edge,
            },
            Resource {
                name: "network",
                used: sum(nodes, |it| it.effort.link),
                usable: Supply::of(nodes, |limits| 1000 * limits.edge_threads.min(1)).usable(),
                seat_turns: played,
                charge: |_| 0,
            },
            Resource {
                name: "replica threads",
                used: host,
                usable: Supply::of(nodes, |limits| 1000 * limits.rooms.min(1)).usable(),
                seat_turns: held,
                charge: |costs| costs.host,
            },
            Resource {
                name: "processors",
                used: of_each_kind(Effort::total, NodeLimits::processor),
                usable: cores.usable().map(|usable| threads.less_reconnects(usable)),
                seat_turns: held,
                charge: |costs| costs.edge + costs.host,
            },
            Resource {
                name: "busy machines",
                used: time_with_busy_machines(nodes),
                usable: of_threads,
                seat_turns: played,
                charge: |_| 0,
            },
        ]
    }

    fn used_percent(&self) -> Option<u64> {
        (100 * self.used).checked_div(self.usable?)
    }

    /// Turns beyond those that are `measured` are charged `costs`, or what the others have cost if that is more.
    fn seat_turns_max(&self, measured: u64, costs: Costs) -> Option<u64> {
        let allowed = self.usable? * STOP_AT_PERCENT / 100;
        let spare = allowed.saturating_sub(self.used);
        let by_charge = (NS_PER_MILLICORE * spare)
            .checked_div((self.charge)(costs))
            .map(|more| measured + more);
        // Effort that is spent on no seat says nothing about seats.
        let by_use = (self.is_measurable() && self.seat_turns > 0)
            .then(|| self.seat_turns * allowed / self.used);
        by_charge.into_iter().chain(by_use).min()
    }

    fn is_measurable(&self) -> bool {
        self.used_percent() >= Some(MEASURABLE_FROM_PERCENT)
    }
}
