//! Arranging a host's groups over the period, in *cohorts* that close their turns together.
//!
//! Closing an entry has a fixed cost: three syncs, and the messages and wake-ups between them.
//! Groups that close at the same instant pay it once. But their players are all due a turn at once,
//! and the last of them waits while an edge serves the rest. So a cohort is limited by its seats,
//! and cohorts are kept apart. A seat on TCP takes an edge twice as long as one on UDP, so it counts twice
//! on a small host.
//!
//! A cohort is nothing more than groups whose schedules are equal, and it has no fixed place in the
//! period. When the host is late, all its groups slip by the same amount and stay together, so a
//! slip costs no more than it would cost a group alone.
//!
//! A schedule can only be moved later, because of P9 (never faster), and that costs its matches
//! time. So after each close a group books its next one here, and is put off only in two cases:
//!
//! - Its time is taken, as after a stall that made every group due at once. It gives way quickly,
//!   since players are waiting too long until it has.
//! - Its cohort would fit into the next. It drifts there very slowly, since that only saves CPU.

use crate::schedule::pace::Pace;
use ironfield_protocol::Time;
use std::collections::BTreeMap;
use std::time::Duration;

/// Roughly how long an edge takes to send one player its turn, on the dearest transport, and on a core
/// that has its host's other work too.
const SEND_TIME_PER_SEAT: Duration = Duration::from_micros(30);

/// The most of each second that a host's cohorts reserve together. The rest lets one group move
/// without pushing every other.
const RESERVED_PER_S_MAX: Duration = Duration::from_millis(800);

/// A group gives way by at most one part in this many of its period at each turn. P10 (keeps the
/// rate) allows one in twenty.
const GIVES_WAY_ONE_IN: u32 = 25;

/// A cohort drifts by one part in this many of its period at each turn, so gathering never costs a
/// match more than 0.1% of its turns.
const DRIFTS_ONE_IN: u32 = 1000;

/// A cohort this small delays nobody, so any host gathers that many seats.
const SMALL_COHORT_SEATS: u32 = 500;

/// A larger one may have a seat for this many of its host's turns a second. With matches of five, that is at least
/// 40 closes a second.
const TURNS_PER_S_FOR_A_SEAT: u32 = 8;

/// A cohort has about this many rooms at most, however few seats they have. The replica thread does nothing else while
/// it closes or applies their turns, and a close that is over 4 ms late loses time.
const ROOMS_MAX: u32 = 2000;

/// One edge thread can send at most this many rooms' turns a second over TCP. A host that leads more has several to
/// share a cohort's writes, and would lose more by twice the closes than its players would gain.
const SMALL_HOST_TURNS_PER_S_MAX: u32 = 10_000;

/// The most seats that a host with this load should gather. A large cohort costs its last players time and saves the
/// host's, so a host that has time to spare keeps them small.
pub fn seats_worth_gathering(turns_per_s: u32) -> u32 {
    SMALL_COHORT_SEATS.max(turns_per_s / TURNS_PER_S_FOR_A_SEAT)
}

/// The cohorts of one host.
pub struct Cohorts {
    /// For each rate, the cohorts by the time of their next close. Rates are kept apart because
    /// schedules of two rates cannot avoid each other, and would lose time for ever in trying.
    by_rate: BTreeMap<u8, BTreeMap<Time, Cohort>>,
    seats_max: u32,
    /// The turns a second of all the rooms that this host leads.
    host_turns_per_s: u32,
}

/// The groups that have booked the same time for their next close.
#[derive(Clone, Copy, Default)]
struct Cohort {
    seats: u32,
    /// How long after the close the edges are expected to be busy with its turns.
    send_time: Duration,
    is_drifting: bool,
}

/// The turns that a group has just closed at one rate.
#[derive(Clone, Copy, Debug, Default)]
pub struct Load {
    pub rooms: u32,
    pub seats: u32,
    /// How many of those seats' players are on TLS, WebSocket or plain TCP.
    pub seats_on_tcp: u32,
}

impl Cohorts {
    /// No groups are gathered into a cohort of more than `seats_max`.
    pub fn new(seats_max: u32) -> Cohorts {
        Cohorts { by_rate: BTreeMap::new(), seats_max, host_turns_per_s: 0 }
    }

    /// Sets the turns a second of all the rooms that this host leads.
    pub fn set_host_load(&mut self, turns_per_s: u32) {
        self.host_turns_per_s = turns_per_s;
    }

    /// Changes the limit. A cohort that is over it splits.
    pub fn set_seats_max(&mut self, seats_max: u32) {
        self.seats_max = seats_max;
    }

    fn seats_taken_by(&self, load: Load) -> u32 {
        let least = load.rooms.saturating_mul(self.seats_max.div_ceil(ROOMS_MAX));
        let is_small = self.host_turns_per_s <= SMALL_HOST_TURNS_PER_S_MAX;
        least.max(load.seats + if is_small { load.seats_on_tcp } else { 0 })
    }

    /// The first close that is booked for after `now`.
    pub fn next_close(&self, now: Time) -> Time {
        let next = |cohorts: &BTreeMap<Time, Cohort>| {
            cohorts.range(now..).map(|(&due, _)| due).find(|&due| due > now)
        };
        self.by_rate.values().filter_map(next).min().unwrap_or(Time::NEVER)
    }

    /// The next close of the fullest cohort that has room for `load` too. A new schedule can start
    /// there at no cost.
    pub fn vacancy(&self, now: Time, turn_hz: u8, load: Load) -> Option<Time> {
        let seats = self.seats_taken_by(load);
        let upcoming = self.by_rate.get(&turn_hz)?.range(now..);
        let with_room =
            upcoming.filter(|(_, cohort)| cohort.seats.saturating_add(seats) <= self.seats_max);
        with_room.max_by_key(|(_, cohort)| cohort.seats).map(|(&due, _)| due)
    }

    /// Books the next close of a schedule that has just closed a turn, and puts it off if it should
    /// move.
    pub fn book(&mut self, turn_hz: u8, pace: &mut Pace, load: Load) {
        let (was_due, period, seats_max) = (pace.was_due(), pace.period(), self.seats_max);
        let seats = self.seats_taken_by(load);
        let cohorts = self.by_rate.entry(turn_hz).or_default();
        while cohorts.first_key_value().is_some_and(|(&due, _)| due < was_due) {
            cohorts.pop_first();
        }
        // Every group of a cohort sees the same past bookings, so they all decide alike.
        let own = cohorts.get(&was_due).copied().unwrap_or_default();
        let own_seats = own.seats.max(seats);
        let fits = |other: &Cohort| other.seats + own_seats <= seats_max;
        let mut later = cohorts.range(was_due..).filter(|(due, _)| **due > was_due);
        // No cohort sets out after one that is drifting, or they could all chase each other for ever.
        let target = later.next().filter(|&(&due, next)| {
            due < was_due + period && fits(next) && (own.is_drifting || !next.is_drifting)
        });
        let goal = target.map_or(pace.due(), |(&due, _)| due + period);
        let wanted = goal.clamp(pace.due(), pace.due() + period / DRIFTS_ONE_IN);

        let in_the_way = cohorts.range(..=wanted).next_back().filter(|&(&due, other)| {
            let may_share =
                if due == wanted { other.seats + seats <= seats_max } else { fits(other) };
            wanted < due + other.send_time && !may_share
        });
        match in_the_way {
            Some((&due, other)) => {
                pace.put_off((due + other.send_time).min(pace.due() + period / GIVES_WAY_ONE_IN));
            }
            None => pace.put_off(wanted),
        }

        let share = RESERVED_PER_S_MAX / self.host_turns_per_s.max(1) * load.rooms;
        let cohort = cohorts.entry(pace.due()).or_default();
        cohort.seats += seats;
        cohort.send_time += share.min(SEND_TIME_PER_SEAT * load.seats);
        cohort.is_drifting |= pace.due() < goal;
    }
}

#[cfg(test)]
mod tests;
