//! Turns the wall time that a thread spends on work that it could shed into processor time.
//!
//! Admission takes the one from the thread's processor time. A thread that shares its core spends more
//! wall time than that, so its spectators would otherwise hide what its players cost.

use ironfield_transport_udp::Packets;
use std::time::Duration;

/// The part of `time` that was not for live matches, if it went to the packets between these two counts.
pub fn share(time: Duration, before: Packets, after: Packets) -> Duration {
    match (after.all - before.all, after.live - before.live) {
        (all, live) if live < all => time.mul_f64((all - live) as f64 / all as f64),
        _ => Duration::ZERO,
    }
}

#[derive(Default)]
pub struct SheddableTime {
    /// The wall time of the time slices since the last reading.
    busy: Duration,
    /// The wall time that the driver has ever spent on such work, outside the tasks that the edge counts.
    pub outside_tasks: Duration,
    /// The QUIC thread's processor time and the copies, as last read, and how much of that time could be shed.
    quic: (Duration, Packets, Duration),
    last_wall_us: u64,
    last_processor_us: u64,
    total_us: u64,
}

impl SheddableTime {
    pub fn note_slice(&mut self, took: Duration) {
        self.busy += took;
    }

    /// Takes the totals of a QUIC thread's processor time and of the copies that it was given. Returns the total of its
    /// time on such work.
    pub fn read_quic(&mut self, processor_us: u64, copied: Packets) -> u64 {
        let (time, (time_before, before, shed)) = (Duration::from_micros(processor_us), self.quic);
        if time > time_before {
            // Time with no copies from this thread went to other threads' clients, who are like its own.
            let before = if copied == before { Packets::default() } else { before };
            self.quic = (time, copied, shed + share(time - time_before, before, copied));
        }
        self.quic.2.as_micros() as u64
    }

    /// Takes the totals of wall time on such tasks and of the thread's processor time. Returns the
    /// total of processor time on such work.
    pub fn read(&mut self, wall_us: u64, processor_us: u64) -> u64 {
        let wall_us = wall_us + self.outside_tasks.as_micros() as u64;
        let wall = wall_us - std::mem::replace(&mut self.last_wall_us, wall_us);
        let ran = processor_us - std::mem::replace(&mut self.last_processor_us, processor_us);
        let busy = (std::mem::take(&mut self.busy).as_micros() as u64).max(wall).max(1);
        self.total_us += wall * ran.min(busy) / busy;
        self.total_us
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_time_of_packets_and_copies_that_are_not_live_is_counted() {
        let (mut time, packets) = (SheddableTime::default(), |all, live| Packets { all, live });
        time.note_slice(Duration::from_micros(1000));
        time.outside_tasks += share(Duration::from_micros(800), packets(10, 10), packets(50, 20));
        assert_eq!(time.read(100, 1000), 700);
        assert_eq!(time.read_quic(400, packets(8, 2)), 300);
        assert_eq!(time.read_quic(900, packets(18, 12)), 300);
    }

    #[test]
    fn time_off_the_processor_is_not_counted() {
        let mut time = SheddableTime::default();
        time.note_slice(Duration::from_micros(1000));
        assert_eq!(time.read(400, 1100), 400);
        time.note_slice(Duration::from_micros(4000));
        assert_eq!(time.read(400 + 2000, 1100 + 1000), 400 + 500);
    }
}
