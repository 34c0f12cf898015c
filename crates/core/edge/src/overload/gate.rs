//! The admission gate holds every connection that has not shown a ticket yet, on every transport.
//!
//! Anybody can make an edge do a handshake, so the gate shares both time and places by address:
//!
//! - Addresses take turns. Each has one read in the scheduler at a time, however many it has waiting.
//! - An address may have only so many connections waiting. Its further ones are refused.
//! - When the gate is full, the address that holds the most places loses one. Addresses that may be
//!   forged are weighed apart from verified ones, so neither kind can take the other's half.
//! - An address that uses many turns without showing a ticket gets only spare time until it does.
//!
//! There is no fixed rate for an address, because one carrier's NAT can hide thousands of honest
//! players who all reconnect at once.

use crate::overload::scheduler::{Class, Scheduler, Work};
use crate::{ConnId, Source};
use ironfield_protocol::Time;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, Ipv6Addr};

/// The most connections that one address may have waiting. Their handshakes take about a third of a
/// second.
const WAITING_PER_ADDRESS_MAX: usize = 1024;

/// How many reads an address gets without showing a ticket before it drops to the lowest class. An
/// honest crowd shows its first ticket well before that, even if every connection's first message
/// is read before any second one.
const READS_WITHOUT_TICKET_MAX: usize = 3 * WAITING_PER_ADDRESS_MAX;

/// One connection's entry in the gate.
struct Place {
    source: Source,
    arrived: Time,
    /// Its key in its address's `waiting` or `idle`.
    order: u64,
}

/// The connections in the gate that come from one address.
#[derive(Default)]
struct Address {
    /// Connections that wait for the edge to read them. The first is in the scheduler.
    waiting: BTreeMap<u64, ConnId>,
    /// Connections for which the edge is waiting, the longest idle first.
    idle: BTreeMap<u64, ConnId>,
    reads_without_ticket: usize,
    /// Whether it has held a place since the last sweep.
    is_recent: bool,
    /// The order of the first place that it has held since it was last forgotten.
    first_order: u64,
}

impl Address {
    fn len(&self) -> usize {
        self.waiting.len() + self.idle.len()
    }

    fn rank(&self, source: Source) -> Rank {
        Rank { places: self.len(), seniority: Reverse(self.first_order), source }
    }
}

/// Orders addresses for eviction. The last holds the most places, and among equals it came first.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Rank {
    places: usize,
    seniority: Reverse<u64>,
    source: Source,
}

/// The verified addresses that hold places, or the unverified ones.
#[derive(Default)]
struct Half {
    ranks: BTreeSet<Rank>,
    places: usize,
}

#[derive(Default)]
pub struct Gate {
    places: BTreeMap<ConnId, Place>,
    addresses: BTreeMap<Source, Address>,
    verified: Half,
    unverified: Half,
    next_order: u64,
    /// How many addresses have a connection that waits to be read.
    pub addresses_waiting: usize,
    /// How many reads it has ever begun.
    pub reads: usize,
}

impl Gate {
    pub fn len(&self) -> usize {
        self.places.len()
    }

    /// How many of an address's connections wait to be read.
    pub fn waiting_at(&self, source: Source) -> usize {
        self.addresses.get(&subscriber(source)).map_or(0, |it| it.waiting.len())
    }

    pub fn has_any_of(&self, source: Source) -> bool {
        self.addresses.get(&subscriber(source)).is_some_and(|it| it.len() > 0)
    }

    /// Gives a place to a connection that called at `arrived`. Returns false, and gives none, if
    /// its address is at its limit.
    pub fn enter(&mut self, arrived: Time, conn: ConnId, source: Source) -> bool {
        let (source, order) = (subscriber(source), self.take_order());
        let address = self
            .addresses
            .entry(source)
            .or_insert_with(|| Address { first_order: order, ..Address::default() });
        if address.waiting.len() >= WAITING_PER_ADDRESS_MAX {
            return false;
        }
        let half = if source.is_verified { &mut self.verified } else { &mut self.unverified };
        half.ranks.remove(&address.rank(source));
        address.idle.insert(order, conn);
        address.is_recent = true;
        half.ranks.insert(address.rank(source));
        half.places += 1;
        self.places.insert(conn, Place { source, arrived, order });
        true
    }

    /// Chooses a connection to evict, from whichever half holds more places.
    pub fn victim(&self) -> Option<ConnId> {
        let is_verified = self.verified.places > self.unverified.places;
        self.victim_in(if is_verified { &self.verified } else { &self.unverified })
    }

    /// Chooses among the verified connections, which include all that have a socket.
    pub fn verified_victim(&self) -> Option<ConnId> {
        self.victim_in(&self.verified)
    }

    /// Chooses from the address that holds the most places. The victim is the connection that has
    /// been silent for longest, or else the last in that address's queue.
    fn victim_in(&self, half: &Half) -> Option<ConnId> {
        let address = &self.addresses[&half.ranks.last()?.source];
        address.idle.values().next().or(address.waiting.values().next_back()).copied()
    }

    /// Puts a connection that has bytes to be read at the back of its address's queue.
    pub fn queue_read(&mut self, now: Time, conn: ConnId, scheduler: &mut Scheduler) {
        let order = self.take_order();
        let Some((place, address)) = self.find(conn) else { return };
        if address.idle.remove(&place.order).is_some() {
            place.order = order;
            address.waiting.insert(order, conn);
            let (source, is_first) = (place.source, address.waiting.len() == 1);
            self.addresses_waiting += usize::from(is_first);
            self.schedule_first(now, source, scheduler);
        }
    }

    /// Notes that the connection is being read, and schedules the next one from its address.
    pub fn begin_read(&mut self, now: Time, conn: ConnId, scheduler: &mut Scheduler) {
        let order = self.take_order();
        let Some((place, address)) = self.find(conn) else { return };
        if address.waiting.remove(&place.order).is_some() {
            place.order = order;
            address.idle.insert(order, conn);
            address.reads_without_ticket += 1;
            let (source, was_last) = (place.source, address.waiting.is_empty());
            self.addresses_waiting -= usize::from(was_last);
            self.reads += 1;
            self.schedule_first(now, source, scheduler);
        }
    }

    /// Notes that the connection has shown a valid ticket, which gives its address the usual
    /// priority back.
    pub fn authenticated(&mut self, conn: ConnId) {
        let Some(Place { source, .. }) = self.places.get(&conn) else { return };
        for is_verified in [false, true] {
            if let Some(address) = self.addresses.get_mut(&Source { is_verified, ..*source }) {
                address.reads_without_ticket = 0;
            }
        }
    }

    /// Frees the connection's place, if it has one.
    pub fn leave(&mut self, now: Time, conn: ConnId, scheduler: &mut Scheduler) {
        let Some(Place { source, order, .. }) = self.places.remove(&conn) else { return };
        let address = self.addresses.get_mut(&source).expect("an address outlives its places");
        let half = if source.is_verified { &mut self.verified } else { &mut self.unverified };
        half.ranks.remove(&address.rank(source));
        half.places -= 1;
        let was_last = address.waiting.remove(&order).is_some() && address.waiting.is_empty();
        self.addresses_waiting -= usize::from(was_last);
        address.idle.remove(&order);
        if address.len() > 0 {
            half.ranks.insert(address.rank(source));
        }
        self.schedule_first(now, source, scheduler);
    }

    /// Forgets the addresses that have held no place since the last call.
    pub fn sweep(&mut self) {
        self.addresses.retain(|_, address| {
            let was_recent = address.is_recent;
            address.is_recent = address.len() > 0;
            was_recent
        });
    }

    fn schedule_first(&self, now: Time, source: Source, scheduler: &mut Scheduler) {
        let address = &self.addresses[&source];
        let Some(&first) = address.waiting.values().next() else { return };
        if address.reads_without_ticket < READS_WITHOUT_TICKET_MAX {
            scheduler.push(Class::Resume, Work::Read(first), self.places[&first].arrived);
        } else {
            scheduler.push(Class::Replay, Work::Read(first), now);
        }
    }

    fn find(&mut self, conn: ConnId) -> Option<(&mut Place, &mut Address)> {
        let place = self.places.get_mut(&conn)?;
        let address = self.addresses.get_mut(&place.source)?;
        Some((place, address))
    }

    fn take_order(&mut self) -> u64 {
        self.next_order += 1;
        self.next_order
    }
}

/// Returns the address that a source counts as. One IPv6 subscriber has a whole /64, so all of that
/// counts as one address.
fn subscriber(source: Source) -> Source {
    let ip = match source.ip.to_canonical() {
        IpAddr::V6(ip) => Ipv6Addr::from_bits(ip.to_bits() >> 64 << 64).into(),
        ip => ip,
    };
    Source { ip, ..source }
}
