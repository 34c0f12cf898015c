//! Divides one machine's cores between the bots and the servers.
//!
//! Each worker process has one thread of bots. On a nearly full machine, the scheduler can leave
//! that thread sharing a core with a server's thread for long enough to make its bots late. The
//! servers cannot see that lateness, so they do not shed load. A large run therefore gives each
//! side its own cores.

use crate::cluster::Cores;
use ironfield_protocol::limits::SMALL_MATCH_SEATS;

/// The most bots in one worker. A process may be limited to 20,000 descriptors, and a bot has a
/// connection, a standby, and sometimes a third that it is dialling.
const BOTS_PER_WORKER_MAX: usize = 6000;
/// The bots in one worker when there are cores to spare. They use less than half a core.
const BOTS_PER_WORKER: usize = 3000;
/// A machine with fewer cores is never divided, because half of it would be too little for several
/// servers.
const CORES_DIVIDED_MIN: usize = 16;

/// How much more work a large match's bots are than as many ordinary ones, counted in those. Each plays
/// every seat's units and inputs, which at 160 seats makes a turn four or five times as dear.
pub fn extra_work(seats: u8, turn_hz: u8) -> usize {
    let (is_large, seats) = (seats > SMALL_MATCH_SEATS, usize::from(seats));
    let work = seats * usize::from(turn_hz) * (40 + seats) / 400;
    if is_large { work.saturating_sub(seats) } else { 0 }
}

#[derive(Debug, PartialEq, Eq)]
pub struct CoreAllocation {
    pub workers: usize,
    /// The cores to divide, or `None` if all are shared. The workers get one each from the start of
    /// the list, and the servers get the rest.
    cores: Option<Cores>,
}

impl CoreAllocation {
    /// Chooses the number of workers. It leaves the servers half of the cores where it can, since
    /// more workers would do the same work and only compete with each other. `work` is counted in ordinary bots.
    pub fn new(bots: usize, work: usize, cores: Cores, may_divide: bool) -> CoreAllocation {
        let half = cores.0.len() / 2;
        let workers =
            work.div_ceil(BOTS_PER_WORKER).min(half).max(bots.div_ceil(BOTS_PER_WORKER_MAX));
        let is_divided = may_divide && workers == half && cores.0.len() >= CORES_DIVIDED_MIN;
        CoreAllocation { workers, cores: is_divided.then_some(cores) }
    }

    /// Returns the servers' cores, or `None` if all processes share all cores.
    pub fn for_servers(&self) -> Option<Cores> {
        Some(Cores(self.cores.as_ref()?.0[self.workers..].to_vec()))
    }

    pub fn for_worker(&self, index: usize) -> Option<Cores> {
        Some(Cores(vec![self.cores.as_ref()?.0[index]]))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn allocation(bots: usize, cores: std::ops::Range<usize>) -> CoreAllocation {
        CoreAllocation::new(bots, bots, Cores(cores.collect()), true)
    }

    #[test]
    fn a_run_that_fills_a_large_machine_gives_each_side_its_own_cores() {
        let allocation = allocation(82_000, 8..40);
        assert_eq!(allocation.for_worker(15), Some(Cores(vec![23])));
        assert_eq!(allocation.for_servers(), Some(Cores((24..40).collect())));
    }

    #[test]
    fn any_other_run_shares_them() {
        assert_eq!(allocation(15_000, 0..32), CoreAllocation { workers: 5, cores: None });
        assert_eq!(allocation(15_000, 0..8), CoreAllocation { workers: 4, cores: None });
        assert_eq!(allocation(200_000, 0..32), CoreAllocation { workers: 34, cores: None });
    }
}
