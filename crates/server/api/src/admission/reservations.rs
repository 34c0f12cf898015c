//! Remembers what has been admitted, until it shows in the loads that the nodes report.
//!
//! A reservation is not tied to a particular match or pass, because no node reports those. Instead,
//! each rise in the reported load fulfils the oldest reservations. When leavers hide the arrivals,
//! a reservation lasts until it expires, so the count errs on the high side.

use super::capacity::{Amount, Capacity};
use super::{Demand, RequestId};
use std::collections::VecDeque;
use std::time::{Duration, Instant};

/// A new match shows in the hosts' gossip within about two seconds, unless its creation failed.
pub const MATCH_SHOWS_WITHIN: Duration = Duration::from_secs(5);

/// A spectator who has not connected this long after getting a pass is no longer expected.
pub const SPECTATOR_SHOWS_WITHIN: Duration = Duration::from_secs(30);

/// The reservations that one host has granted.
#[derive(Default)]
pub struct Reservations {
    seats: Pending,
    seat_turns: Pending,
    spectators: Pending,
    rooms: Pending,
}

impl Reservations {
    /// Sets room aside for `demand`, or says why there is none.
    pub fn reserve(
        &mut self,
        now: Instant,
        capacity: &Capacity,
        demand: Demand,
        request: RequestId,
    ) -> Result<(), String> {
        capacity.check(self.promised(now, capacity.used), demand)?;
        let Amount { seats, seat_turns, spectators, rooms } = demand.amount();
        self.seats.add(seats, now + MATCH_SHOWS_WITHIN, request);
        self.seat_turns.add(seat_turns, now + MATCH_SHOWS_WITHIN, request);
        self.rooms.add(rooms, now + MATCH_SHOWS_WITHIN, request);
        self.spectators.add(spectators, now + SPECTATOR_SHOWS_WITHIN, request);
        Ok(())
    }

    /// Gives back the spectators' places of a request that has failed.
    pub fn release(&mut self, request: RequestId) {
        let Pending { queue, total, .. } = &mut self.spectators;
        for (amount, ..) in queue.iter_mut().filter(|(.., whose)| *whose == request) {
            *total -= std::mem::take(amount);
        }
    }

    /// The load that the nodes report, plus what has been admitted and is still to come.
    pub fn promised(&mut self, now: Instant, reported: Amount) -> Amount {
        Amount {
            seats: self.seats.promised(now, reported.seats),
            seat_turns: self.seat_turns.promised(now, reported.seat_turns),
            spectators: self.spectators.promised(now, reported.spectators),
            rooms: self.rooms.promised(now, reported.rooms),
        }
    }
}

/// The reservations of one quantity.
#[derive(Default)]
struct Pending {
    /// Each has an amount, the time at which it expires, and its request. The oldest is first.
    queue: VecDeque<(u64, Instant, RequestId)>,
    total: u64,
    last_reported: u64,
}

impl Pending {
    fn add(&mut self, amount: u64, expires: Instant, request: RequestId) {
        if amount > 0 {
            self.queue.push_back((amount, expires, request));
            self.total += amount;
        }
    }

    fn promised(&mut self, now: Instant, reported: u64) -> u64 {
        let mut arrived = reported.saturating_sub(self.last_reported);
        self.last_reported = reported;
        while let Some((amount, expires, _)) = self.queue.front_mut() {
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
