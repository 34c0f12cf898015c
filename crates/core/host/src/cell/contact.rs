//! Whether another host hears this one, and how long a round trip to it takes.
//!
//! A host sends on connections that it dialled, so hearing a host does not show that it can be
//! reached. Every status therefore travels with a [`Probe`], which echoes the newest probe from its
//! receiver. A fresh echo proves that messages pass both ways, and times the round trip without
//! comparing two clocks.

use ironfield_protocol::Time;
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// In one step, the estimate of a round trip may grow to twice its value plus this.
const GROWTH_MIN: Duration = Duration::from_millis(20);

/// A moment in one run of one host's process. It means something only to that run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Stamp {
    run: u64,
    nanos: u64,
}

impl Stamp {
    fn new(run: u64, now: Time) -> Stamp {
        Stamp { run, nanos: now.as_nanos() }
    }

    /// When this stamp was made, or `None` if another run made it.
    fn time_in(self, run: u64) -> Option<Time> {
        (self.run == run).then_some(Time::from_nanos(self.nanos))
    }
}

/// The timestamps that travel with a status.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Probe {
    sent: Stamp,
    /// The newest stamp that the sender has from the receiver, and how long it has had it.
    echo: Option<(Stamp, Duration)>,
}

/// What one probe showed.
pub struct Evidence {
    /// The sender has lately heard this run of this host.
    pub hears_us: bool,
    /// The sender has just started, or is heard again after a silence.
    pub is_new: bool,
}

/// What this host knows of its connections with one other.
#[derive(Default)]
pub struct Contact {
    /// That host's newest stamp, and when it arrived.
    newest: Option<(Stamp, Time)>,
    /// The latest measurement of the round trip, until the estimate has taken a step towards it.
    last_round_trip: Option<Duration>,
    /// The estimate, which follows the measurements.
    round_trip: Duration,
}

impl Contact {
    pub fn round_trip(&self) -> Duration {
        self.round_trip
    }

    pub fn last_arrival(&self) -> Option<Time> {
        self.newest.map(|(_, arrived)| arrived)
    }

    pub fn probe(&self, run: u64, now: Time) -> Probe {
        let echo = self.newest.map(|(stamp, arrived)| (stamp, now - arrived));
        Probe { sent: Stamp::new(run, now), echo }
    }

    /// Takes a probe from that host. An echo that it has held for over `fresh_for` proves nothing.
    pub fn on_probe(&mut self, run: u64, now: Time, probe: Probe, fresh_for: Duration) -> Evidence {
        let is_new = self.newest.replace((probe.sent, now)).is_none_or(|(stamp, arrived)| {
            stamp.run != probe.sent.run || now - arrived > fresh_for
        });
        let echo = probe.echo.filter(|&(_, held)| held <= fresh_for);
        let round_trip = echo.and_then(|(stamp, held)| Some(now - (stamp.time_in(run)? + held)));
        self.last_round_trip = round_trip.or(self.last_round_trip);
        Evidence { hears_us: round_trip.is_some(), is_new }
    }

    /// Moves the estimate towards a new measurement, once in each period of the statuses. It can
    /// only about double each time, so the old probes that a stall releases do not inflate it.
    pub fn update_round_trip(&mut self) {
        if let Some(measured) = self.last_round_trip.take() {
            self.round_trip = measured.min(2 * self.round_trip + GROWTH_MIN);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FRESH_FOR: Duration = Duration::from_millis(450);

    fn at(ms: u64) -> Time {
        Time::ZERO + Duration::from_millis(ms)
    }

    /// The other host's clock is far ahead. It got a probe sent at 100 ms by run 1 of this host.
    fn answer_after(held_ms: u64) -> Probe {
        let mut theirs = Contact::default();
        theirs.on_probe(9, at(5000), Contact::default().probe(1, at(100)), FRESH_FOR);
        theirs.probe(9, at(5000 + held_ms))
    }

    #[test]
    fn the_round_trip_leaves_out_the_time_that_the_probe_was_held() {
        let mut ours = Contact::default();
        assert!(ours.on_probe(1, at(190), answer_after(80), FRESH_FOR).hears_us);
        ours.update_round_trip();
        assert_eq!(ours.round_trip(), Duration::from_millis(10));
    }

    #[test]
    fn an_old_echo_or_one_from_before_a_restart_proves_nothing() {
        assert!(!Contact::default().on_probe(1, at(700), answer_after(500), FRESH_FOR).hears_us);
        assert!(!Contact::default().on_probe(2, at(190), answer_after(80), FRESH_FOR).hears_us);
    }

    #[test]
    fn one_late_probe_hardly_moves_the_estimate() {
        let mut ours = Contact::default();
        ours.on_probe(1, at(8000), answer_after(0), FRESH_FOR);
        ours.update_round_trip();
        assert_eq!(ours.round_trip(), GROWTH_MIN);
    }

    #[test]
    fn the_estimate_does_not_go_on_growing_after_a_hosts_last_probe() {
        let mut ours = Contact::default();
        ours.on_probe(1, at(40_000), answer_after(0), FRESH_FOR);
        (0..20).for_each(|_| ours.update_round_trip());
        assert_eq!(ours.round_trip(), GROWTH_MIN);
    }
}
