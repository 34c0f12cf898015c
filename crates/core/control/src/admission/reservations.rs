//! Remembers what has been admitted, until it shows in the loads that the nodes report.
//!
//! A reservation is not tied to a particular match, because no node reports those. Instead,
//! each rise in the reported load fulfils the oldest reservations. When leavers hide the arrivals,
//! a reservation lasts until it expires, so the count errs on the high side.

use crate::admission::blocks::{Grant, PLACES, Renewal};
use crate::admission::capacity::Capacity;
use crate::admission::demand::{Amount, Demand, RequestId, Watched};
use crate::admission::spectators::UnusedPasses;
use ironfield_protocol::Time;
use ironfield_protocol::api::SPECTATORS_PER_REQUEST_MAX;
use std::collections::VecDeque;
use std::time::Duration;

/// A new match shows in the hosts' gossip within about two seconds, unless its creation failed.
pub const MATCH_SHOWS_WITHIN: Duration = Duration::from_secs(5);

/// A match that is slow to be made is counted again this often, so that it is counted until it shows.
pub const HOLD_EVERY: Duration = Duration::from_secs(3);

/// The hosts that cannot be sure of the room give out at most this part of it between them.
const UNSURE_ONE_IN: u64 = 4;

/// The reservations that one host has granted.
#[derive(Default)]
pub struct Reservations {
    seats: Pending,
    seat_turns: Pending,
    pub passes: UnusedPasses,
    rooms: Pending,
    /// Until then, matches that another host has admitted may not show in the loads.
    unsure_until: Time,
}

impl Reservations {
    /// Notes that this host is not its cell's coordinator.
    pub fn note_deferring(&mut self, now: Time) {
        self.unsure_until = now + MATCH_SHOWS_WITHIN;
    }

    /// Whether `demand` must wait for a coordinator that knows of every reservation. It must if it seems to fit, but this
    /// host has given out its share. Edges turn spectators away by themselves, so those never wait.
    pub fn must_wait(&mut self, now: Time, capacity: &Capacity, demand: Demand) -> bool {
        let promised = self.promised(now, capacity);
        let presumed =
            |own: &Pending| own.total * (UNSURE_ONE_IN * capacity.hosts).saturating_sub(1);
        let at_worst = Amount {
            seats: promised.seats + presumed(&self.seats),
            seat_turns: promised.seat_turns + presumed(&self.seat_turns),
            rooms: promised.rooms + presumed(&self.rooms),
            ..promised
        };
        now < self.unsure_until
            && matches!(demand, Demand::Match { .. })
            && capacity.check(promised, demand).is_ok()
            && capacity.check(at_worst, demand).is_err()
    }

    /// Counts a match that has been admitted, and has yet to show in the loads.
    pub fn hold(&mut self, now: Time, demand: Demand) {
        let Amount { seats, seat_turns, rooms, .. } = demand.amount();
        self.seats.add(seats, now + MATCH_SHOWS_WITHIN);
        self.seat_turns.add(seat_turns, now + MATCH_SHOWS_WITHIN);
        self.rooms.add(rooms, now + MATCH_SHOWS_WITHIN);
    }

    /// Sets room aside for `demand`, or says why there is none.
    pub fn reserve(
        &mut self,
        now: Time,
        capacity: &Capacity,
        demand: Demand,
        watched: Option<Watched>,
        request: RequestId,
    ) -> Result<(), String> {
        let promised = self.promised(now, capacity);
        let spectators = demand.amount().spectators;
        capacity.check(promised, demand)?;
        watched.map_or(Ok(()), |it| capacity.check_time(promised, spectators, it))?;
        self.hold(now, demand);
        self.passes.add(now, spectators, watched, request);
        Ok(())
    }

    /// Counts the passes that a node has issued from its block, and returns whether it may have a new one. It may if the
    /// largest request would still fit, so that no block stands in the way of a pass that somebody wants.
    pub fn renew_block(&mut self, now: Time, capacity: &Capacity, renewal: &Renewal) -> bool {
        for &Grant { count, watched, request } in &renewal.issued {
            self.passes.add(now, count.into(), Some(watched), request);
        }
        let (promised, wanted) =
            (self.promised(now, capacity), PLACES + SPECTATORS_PER_REQUEST_MAX);
        let fits = capacity.check(promised, Demand::Spectators(wanted)).is_ok()
            && capacity.check_time(promised, wanted.into(), renewal.costliest).is_ok();
        if fits {
            self.passes.add_block(now, renewal.node, renewal.costliest.packets_per_s);
        }
        fits
    }

    /// The load that the nodes report, plus what has been admitted and is still to come.
    pub fn promised(&mut self, now: Time, capacity: &Capacity) -> Amount {
        let reported = capacity.used;
        self.passes.settle(now, reported.spectators, &capacity.arrivals);
        Amount {
            seats: self.seats.promised(now, reported.seats),
            seat_turns: self.seat_turns.promised(now, reported.seat_turns),
            spectators: reported.spectators + self.passes.count(),
            spectator_packets: reported.spectator_packets + self.passes.packets_per_s(),
            rooms: self.rooms.promised(now, reported.rooms),
        }
    }
}

/// The reservations of one quantity.
#[derive(Default)]
struct Pending {
    /// Each has an amount and the time at which it expires. The oldest is first.
    queue: VecDeque<(u64, Time)>,
    total: u64,
    last_reported: u64,
}

impl Pending {
    fn add(&mut self, amount: u64, expires: Time) {
        if amount > 0 {
            self.queue.push_back((amount, expires));
            self.total += amount;
        }
    }

    fn promised(&mut self, now: Time, reported: u64) -> u64 {
        let mut arrived = reported.saturating_sub(self.last_reported);
        self.last_reported = reported;
        while let Some((amount, expires)) = self.queue.front_mut() {
            let settled = if *expires <= now { *amount } else { arrived.min(*amount) };
            arrived = arrived.saturating_sub(settled);
            self.total -= settled;
            *amount -= settled;
            if *amount > 0 {
                break;
            }
            self.queue.pop_front();
        }
        reported + self.total
    }
}
