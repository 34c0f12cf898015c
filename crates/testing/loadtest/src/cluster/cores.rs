//! Sets the CPU affinity of a child process.

use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use std::os::unix::process::CommandExt;
use std::process::Command;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Cores(pub Vec<usize>);

impl Cores {
    /// Returns the cores on which this process may run.
    pub fn allowed() -> std::io::Result<Cores> {
        let set = sched_getaffinity(None)?;
        Ok(Cores((0..CpuSet::MAX_CPU).filter(|&core| set.is_set(core)).collect()))
    }

    pub fn confine(&self, command: &mut Command) {
        let mut set = CpuSet::new();
        self.0.iter().for_each(|&core| set.set(core));
        // SAFETY: it makes one system call, which is safe between fork and exec.
        unsafe { command.pre_exec(move || Ok(sched_setaffinity(None, &set)?)) };
    }
}
