//! Adds up the loads of a cell's nodes, and works out how much the cell may take.

use super::Demand;
use super::headroom::{Headroom, seat_turns_max};
use super::spectators::{self, Watched};
use ironfield_protocol::api::CellLoad;
use ironfield_protocol::{CellId, MatchSpec, NodeId};
use ironfield_server_edge::NON_PLAYERS_STOP_AT_PERCENT;
use ironfield_server_membership::{GroupLoad, Load, NodeLimits, NodeLoad, zones};
use std::collections::BTreeMap;

/// Each room has this many replicas, on as many machines.
const REPLICAS: u64 = 3;

/// Matches stop at this share of the connections. Clients do not spread quite evenly over edge
/// threads, so the last places would be found only after many attempts.
const MATCHES_STOP_AT_PERCENT: u64 = 95;

/// A quantity of each thing that a cell can run out of.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Amount {
    /// Each seat counts as one connection, whether or not its player is there. A player's standby
    /// is not counted: it gives way to any other client, and in a failover it replaces the first.
    pub seats: u64,
    /// The turns that those seats would be sent in a second. One that fills several packets counts
    /// once for each.
    pub seat_turns: u64,
    pub spectators: u64,
    /// The packets a second that they need.
    pub spectator_packets: u64,
    pub rooms: u64,
}

impl Amount {
    pub fn clients(self) -> u64 {
        self.seats + self.spectators
    }
}

/// What a cell carries, and what it could carry with one machine or zone gone.
#[derive(Debug)]
pub struct Capacity {
    pub used: Amount,
    /// This is `None` if no node takes clients.
    pub clients_max: Option<u64>,
    /// This is `None` if no host has reported its limit.
    pub rooms_max: Option<u64>,
    /// What the cell keeps room to lose.
    failure_domain: &'static str,
    pub headroom: Headroom,
    seat_turns_max: Option<(u64, &'static str)>,
    pub spectator_packets_max: Option<u64>,
    /// How many spectators have ever arrived at each node.
    pub arrivals: Vec<(NodeId, u64)>,
    cell: Option<CellId>,
}

impl Capacity {
    /// Returns `None` if a serving node has yet to report its load.
    pub fn of(nodes: &[NodeLoad]) -> Option<Capacity> {
        if nodes.iter().any(|node| node.serving && node.load.is_none()) {
            return None;
        }
        let loads = || nodes.iter().filter_map(|node| node.load.as_deref());
        let sum = |count: fn(&Load) -> u64| loads().map(count).sum::<u64>();
        // The replicas of a group report at different moments, so the fullest report is taken.
        let mut groups = BTreeMap::<_, GroupLoad>::new();
        for (id, reported) in loads().flat_map(|load| &load.groups) {
            let group = groups.entry(id).or_default();
            group.rooms = group.rooms.max(reported.rooms);
            group.seats = group.seats.max(reported.seats);
            group.seat_turns = group.seat_turns.max(reported.seat_turns);
            group.seat_turns_measured = group.seat_turns_measured.max(reported.seat_turns_measured);
        }
        let measured = groups.values().map(|group| u64::from(group.seat_turns_measured)).sum();
        let used = Amount {
            seats: groups.values().map(|group| u64::from(group.seats)).sum(),
            seat_turns: groups.values().map(|group| u64::from(group.seat_turns)).sum(),
            spectators: sum(|load| load.spectators),
            spectator_packets: sum(|load| load.spectator_packets),
            rooms: groups.values().map(|group| u64::from(group.rooms)).sum(),
        };

        // Nobody knows which transport a client will choose. Those to come are taken to need
        // sockets in the same proportion as those who are connected.
        let connected = sum(|load| load.players + load.spectators);
        let by_sockets =
            Supply::of(nodes, |limits| limits.socket_clients).usable().and_then(|max| {
                max.saturating_mul(connected).checked_div(sum(|load| load.socket_clients))
            });
        let by_number = Supply::of(nodes, |limits| limits.clients).usable();
        let clients_max = by_number.into_iter().chain(by_sockets).min();

        let has_zones = !zones::survivable(nodes.iter().map(|node| &node.info)).is_empty();
        Some(Capacity {
            used,
            clients_max,
            rooms_max: Supply::of(nodes, |limits| limits.rooms).rooms(),
            failure_domain: if has_zones { "zone" } else { "machine" },
            headroom: Headroom::of(nodes, used.seats),
            seat_turns_max: seat_turns_max(nodes, measured),
            spectator_packets_max: spectators::packets_max(nodes),
            arrivals: nodes
                .iter()
                .filter_map(|it| Some((it.info.id, it.load.as_ref()?.spectators_arrived)))
                .collect(),
            cell: nodes.first().map(|node| node.info.cell),
        })
    }

    /// What is used, and what more [`Capacity::check`] would admit beside what is `promised`.
    pub fn load(&self, promised: Amount) -> CellLoad {
        let connections = self.clients_max.map(|max| max * MATCHES_STOP_AT_PERCENT / 100);
        let seats_max = connections.into_iter().chain(self.headroom.seats_max.map(|(max, _)| max));
        let turn_hz = u64::from(MatchSpec::default().turn_hz);
        let by_turns =
            self.seat_turns_max.map(|(max, _)| max.saturating_sub(promised.seat_turns) / turn_hz);
        CellLoad {
            matches: self.used.rooms,
            matches_free: self.rooms_max.map(|max| max.saturating_sub(promised.rooms)),
            seats: self.used.seats,
            seats_free: seats_max
                .map(|max| max.saturating_sub(promised.seats))
                .chain(by_turns)
                .min(),
            busy_ratio: self.headroom.used_percent as f64 / 100.0,
        }
    }

    /// Says why the edges have no time for `count` more spectators of a match, if they have none.
    pub fn check_time(&self, promised: Amount, count: u64, watched: Watched) -> Result<(), String> {
        let Some(max) = self.spectator_packets_max else { return Ok(()) };
        // Another cell's crowd leaves half for the matches of this one.
        let max = if self.cell == Some(watched.id.cell()) { max } else { max / 2 };
        let each = u64::from(watched.packets_per_s.max(1));
        match max.saturating_sub(promised.spectator_packets) / each {
            fit if fit < count => Err(format!(
                "{count} more spectator(s): {} are connected or hold unused passes, and its edges have \
                 time for {fit} more of this match",
                promised.spectators
            )),
            _ => Ok(()),
        }
    }

    /// Says in words why `demand` does not fit, if it does not fit beside what is `promised`.
    pub fn check(&self, promised: Amount, demand: Demand) -> Result<(), String> {
        let (what, percent, in_the_way) = match demand {
            // An edge evicts spectators for players, so they take no room from a match.
            Demand::Match { seats, .. } => {
                (format!("a match of {seats} seats"), MATCHES_STOP_AT_PERCENT, promised.seats)
            }
            // An edge takes no spectator beyond this share, and keeps the rest for players.
            Demand::Spectators(count) => {
                let percent = NON_PLAYERS_STOP_AT_PERCENT as u64;
                (format!("{count} more spectator(s)"), percent, promised.clients())
            }
        };
        let (more, clients_max) =
            (demand.amount(), self.clients_max.map(|max| max * percent / 100));
        let fits = |promised: u64, more: u64, max: Option<u64>, unit: &str| match max {
            Some(max) if more > 0 && promised + more > max => Err(format!(
                "{what}: it has promised {promised} {unit}, and stops at {max} so that it can lose \
                 a {}",
                self.failure_domain
            )),
            _ => Ok(()),
        };
        fits(in_the_way, more.clients(), clients_max, "connections")?;
        if let Some((seats_max, resource)) = self.headroom.seats_max {
            fits(promised.seats, more.seats, Some(seats_max), &format!("seats on its {resource}"))?;
        }
        if let Some((max, resource)) = self.seat_turns_max {
            let unit = format!("turns a second to seats on its {resource}");
            fits(promised.seat_turns, more.seat_turns, Some(max), &unit)?;
        }
        fits(promised.rooms, more.rooms, self.rooms_max, "rooms")
    }
}

/// How much of one resource the machines of a cell provide.
pub struct Supply {
    /// On the nodes that are serving now.
    serving: u64,
    /// On all members, if they were all serving.
    total: u64,
    /// The most that one machine or zone would take with it. One that provides everything is left out, since
    /// no room can be kept for its loss.
    kept_back: u64,
    /// How many machines would still provide any.
    machines_left: u64,
    /// In all but the two largest zones, if there are more. Every room needs a replica there.
    beyond_two_zones: Option<u64>,
}

impl Supply {
    /// The supply of something that each node has for itself.
    pub fn of(nodes: &[NodeLoad], limit: fn(&NodeLimits) -> u64) -> Supply {
        Supply::by_machine(nodes, limit, u64::saturating_add)
    }

    /// The supply of something that the nodes of one machine share.
    pub fn shared(nodes: &[NodeLoad], limit: fn(&NodeLimits) -> u64) -> Supply {
        Supply::by_machine(nodes, limit, u64::max)
    }

    fn by_machine(
        nodes: &[NodeLoad],
        limit: fn(&NodeLimits) -> u64,
        combine: fn(u64, u64) -> u64,
    ) -> Supply {
        let reported = |node: &NodeLoad| node.load.as_ref().map(|load| limit(&load.limits));
        let (mut machines, mut serving) = (BTreeMap::new(), BTreeMap::new());
        for node in nodes {
            // A member that has been down since this host started is taken to be like the largest
            // other node of its kind.
            let is_gateway = |node: &NodeLoad| node.info.peer_address.is_none();
            let alike = nodes.iter().filter(|other| is_gateway(other) == is_gateway(node));
            let amount = reported(node).or_else(|| alike.filter_map(reported).max()).unwrap_or(0);
            for tally in
                [Some(&mut machines), node.serving.then_some(&mut serving)].into_iter().flatten()
            {
                let so_far = tally.entry(&node.info.machine).or_default();
                *so_far = combine(*so_far, amount);
            }
        }
        machines.retain(|_, &mut amount| amount > 0);
        let total = machines.values().sum();
        let in_zone = |zone| {
            let inside = || nodes.iter().filter(|it| zones::of(&it.info) == Some(zone));
            let own = machines.iter().filter(|it| inside().any(|node| node.info.machine == **it.0));
            own.fold((0, 0), |(sum, count), (_, amount)| (sum + amount, count + 1))
        };
        let zones = zones::survivable(nodes.iter().map(|node| &node.info));
        let mut zones: Vec<(u64, usize)> = zones.into_iter().map(in_zone).collect();
        zones.sort_unstable();
        let losses = machines.values().map(|&amount| (amount, 1)).chain(zones.iter().copied());
        let (kept_back, machines_lost) = losses.filter(|it| it.0 < total).max().unwrap_or_default();
        Supply {
            serving: serving.values().sum(),
            total,
            kept_back,
            machines_left: (machines.len() - machines_lost) as u64,
            beyond_two_zones: zones.iter().rev().skip(2).map(|it| it.0).reduce(u64::saturating_add),
        }
    }

    /// What is left without the largest machine or zone, or what is serving now if that is less. A machine
    /// that is down still counts in the total, so the room that was kept for it is then used.
    pub fn usable(&self) -> Option<u64> {
        // If no node seems to serve, it is this host that is starting or has been cut off.
        let serving = if self.serving > 0 { self.serving } else { self.total };
        (self.total > 0).then(|| serving.min(self.total - self.kept_back))
    }

    /// How many rooms fit, if this is the supply of places for their replicas.
    fn rooms(&self) -> Option<u64> {
        // When two machines are left, the lost replicas cannot be made again.
        let copies = self.machines_left.clamp(1, REPLICAS);
        Some((self.usable()? / copies).min(self.beyond_two_zones.unwrap_or(u64::MAX)))
    }

    /// The part of `amount` that steady work may take, if the largest machine's or zone's share of that
    /// work must fit a second time.
    pub fn less_reconnects(&self, amount: u64) -> u64 {
        (amount * self.total).checked_div(self.total + self.kept_back).unwrap_or(amount)
    }
}
