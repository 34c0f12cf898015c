//! Turns the wall time that a thread spends on work that it could shed into processor time.
//!
//! Admission takes the one from the thread's processor time. A thread that shares its core spends more
//! wall time than that, so its spectators would otherwise hide what its players cost.

use std::time::Duration;

#[derive(Default)]
pub struct SheddableTime {
    /// The wall time of the time slices since the last reading.
    busy: Duration,
    last_wall_us: u64,
    last_processor_us: u64,
    total_us: u64,
}

impl SheddableTime {
    pub fn note_slice(&mut self, took: Duration) {
        self.busy += took;
    }

    /// Takes the totals of wall time on such work and of the thread's processor time. Returns the
    /// total of processor time on such work.
    pub fn read(&mut self, wall_us: u64, processor_us: u64) -> u64 {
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
    fn time_off_the_processor_is_not_counted() {
        let mut time = SheddableTime::default();
        time.note_slice(Duration::from_micros(1000));
        assert_eq!(time.read(400, 1100), 400);
        time.note_slice(Duration::from_micros(4000));
        assert_eq!(time.read(400 + 2000, 1100 + 1000), 400 + 500);
    }
}
