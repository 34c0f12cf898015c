//! Adds up the loads of a cell's nodes, and works out how much the cell may take.

use crate::admission::demand::{Amount, Demand, Watched};
use crate::admission::headroom::Headroom;
use crate::admission::spectators;
use crate::admission::supply::Supply;
use ironfield_core_edge::NON_PLAYERS_STOP_AT_PERCENT;
use ironfield_core_membership::load::{GroupLoad, Load, NodeLoad};
use ironfield_core_membership::zones;
use ironfield_protocol::api::CellLoad;
use ironfield_protocol::{CellId, MatchSpec, NodeId};
use std::collections::BTreeMap;

/// Matches stop at this share of the connections. Clients do not spread quite evenly over edge
/// threads, so the last places would be found only after many attempts.
const MATCHES_STOP_AT_PERCENT: u64 = 95;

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
    /// The part of `used.seat_turns` that shows in the nodes' efforts.
    pub(super) seat_turns_measured: u64,
    /// The seats' turns at which matches wait until those before them have been measured.
    pub(super) paced_max: Option<u64>,
    pub spectator_packets_max: Option<u64>,
    /// How many spectators have ever arrived at each node.
    pub arrivals: Vec<(NodeId, u64)>,
    pub(super) hosts: u64,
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
            headroom: Headroom::of(nodes, used, measured),
            seat_turns_measured: measured,
            paced_max: None,
            spectator_packets_max: spectators::packets_max(nodes),
            arrivals: nodes
                .iter()
                .filter_map(|it| Some((it.info.id, it.load.as_ref()?.spectators_arrived)))
                .collect(),
            hosts: nodes.iter().filter(|it| it.info.peer_address.is_some()).count() as u64,
            cell: nodes.first().map(|node| node.info.cell),
        })
    }

    /// What is used, and what more [`Capacity::check`] would admit in time, beside what is `promised`.
    pub fn load(&self, promised: Amount) -> CellLoad {
        let connections = self.clients_max.map(|max| max * MATCHES_STOP_AT_PERCENT / 100);
        let turn_hz = u64::from(MatchSpec::default().turn_hz);
        let by_turns = self
            .headroom
            .seat_turns_max
            .map(|(max, _)| max.saturating_sub(promised.seat_turns) / turn_hz);
        CellLoad {
            matches: self.used.rooms,
            matches_free: self.rooms_max.map(|max| max.saturating_sub(promised.rooms)),
            seats: self.used.seats,
            seats_free: connections
                .map(|max| max.saturating_sub(promised.seats))
                .into_iter()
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
        if let Some((max, resource)) = self.headroom.seat_turns_max {
            let unit = format!("turns a second to seats on its {resource}");
            fits(promised.seat_turns, more.seat_turns, Some(max), &unit)?;
        }
        fits(promised.rooms, more.rooms, self.rooms_max, "rooms")?;
        if more.seats > 0 && self.paced_max.is_some_and(|max| promised.seat_turns > max) {
            return Err(format!(
                "{what} yet: it has taken half of its limit in the last ten seconds, and is measuring \
                 what those matches cost"
            ));
        }
        Ok(())
    }
}
