//! How one machine is divided between the bots and the servers.
//!
//! Each worker has one thread of bots. On a nearly full machine the scheduler leaves such a thread
//! sharing a core with a server's for long enough to make its bots late, and the servers, which would
//! shed load if they were short of time, cannot tell. So a large run gives each side its own cores.

use crate::cluster::Cores;

/// A process may hold 20,000 descriptors, and in a failover a bot dials more than one edge.
const BOTS_PER_WORKER_MAX: usize = 8000;
/// Under half a core's worth, where there are cores to spare.
const BOTS_PER_WORKER: usize = 3000;
/// Half of a smaller machine is too little for several servers.
const CORES_DIVIDED_MIN: usize = 16;

#[derive(Debug, PartialEq, Eq)]
pub struct Division {
    pub workers: usize,
    /// The workers have one each, from the first on, and the servers have the rest.
    cores: Option<Cores>,
}

impl Division {
    /// The servers are left half of the cores. More workers would do the same work, but wait for each other.
    pub fn new(bots: usize, cores: Cores, may_divide: bool) -> Division {
        let half = cores.0.len() / 2;
        let workers =
            bots.div_ceil(BOTS_PER_WORKER).min(half).max(bots.div_ceil(BOTS_PER_WORKER_MAX));
        let is_divided = may_divide && workers == half && cores.0.len() >= CORES_DIVIDED_MIN;
        Division { workers, cores: is_divided.then_some(cores) }
    }

    /// `None` if all share all the cores.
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

    fn division(bots: usize, cores: std::ops::Range<usize>) -> Division {
        Division::new(bots, Cores(cores.collect()), true)
    }

    #[test]
    fn a_run_that_fills_a_large_machine_gives_each_side_its_own_cores() {
        let division = division(82_000, 8..40);
        assert_eq!(division.for_worker(15), Some(Cores(vec![23])));
        assert_eq!(division.for_servers(), Some(Cores((24..40).collect())));
    }

    #[test]
    fn any_other_run_shares_them() {
        assert_eq!(division(15_000, 0..32), Division { workers: 5, cores: None });
        assert_eq!(division(15_000, 0..8), Division { workers: 4, cores: None });
        assert_eq!(division(200_000, 0..32), Division { workers: 25, cores: None });
    }
}
