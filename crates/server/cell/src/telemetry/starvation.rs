//! The processor time that a node wanted and did not get. It goes in three ways, and no one figure shows them all.

use std::fs;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

const NAP: Duration = Duration::from_millis(50);
/// An ordinary wait for a core is shorter than this.
const FREEZE_MIN: Duration = Duration::from_millis(25);
/// The unit of `/proc/stat`.
pub const TICKS_PER_S: f64 = 100.0;

/// Notices when the process does not run at all, whatever stops it, by how long a thread oversleeps.
#[derive(Clone, Default)]
pub struct Freezes(Arc<AtomicU64>);

impl Freezes {
    pub fn watch() -> std::io::Result<Freezes> {
        let freezes = Freezes::default();
        let micros = freezes.0.clone();
        std::thread::Builder::new().name("freezes".into()).spawn(move || {
            let mut woke = Instant::now();
            loop {
                std::thread::sleep(NAP);
                let before = std::mem::replace(&mut woke, Instant::now());
                let overslept = (woke - before).saturating_sub(NAP);
                if overslept >= FREEZE_MIN {
                    micros.fetch_add(overslept.as_micros() as u64, Relaxed);
                }
            }
        })?;
        Ok(freezes)
    }

    pub fn total(&self) -> Duration {
        Duration::from_micros(self.0.load(Relaxed))
    }
}

/// The seconds that a thread has spent on a core, and waiting for one.
pub struct ThreadTimes {
    pub name: String,
    pub running: f64,
    pub waiting: f64,
}

/// The threads that turns pass through.
pub fn turn_threads() -> Vec<ThreadTimes> {
    let read = |task: fs::DirEntry| {
        let name = fs::read_to_string(task.path().join("comm")).ok()?.trim().to_owned();
        let is_edge = name.strip_prefix("edge-").is_some_and(|it| it.parse::<u32>().is_ok());
        if !is_edge && name != "replica" && name != "log" {
            return None;
        }
        let figures = fs::read_to_string(task.path().join("schedstat")).ok()?;
        let mut seconds = figures.split(' ').filter_map(|ns| Some(ns.parse::<f64>().ok()? / 1e9));
        Some(ThreadTimes { name, running: seconds.next()?, waiting: seconds.next()? })
    };
    fs::read_dir("/proc/self/task").into_iter().flatten().flatten().filter_map(read).collect()
}

/// The time that all edge threads together have waited for a core.
pub fn edges_waiting() -> Duration {
    let edges = turn_threads().into_iter().filter(|it| it.name.starts_with("edge-"));
    edges.map(|it| Duration::from_secs_f64(it.waiting)).sum()
}

/// What a hypervisor has taken from the machine's average core.
pub fn stolen() -> Duration {
    stolen_in(&fs::read_to_string("/proc/stat").unwrap_or_default())
}

fn stolen_in(stat: &str) -> Duration {
    let cores = stat.lines().skip(1).take_while(|line| line.starts_with("cpu"));
    let ticks: Vec<f64> = cores.filter_map(|line| line.split(' ').nth(8)?.parse().ok()).collect();
    Duration::from_secs_f64(ticks.iter().sum::<f64>() / TICKS_PER_S / ticks.len().max(1) as f64)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stolen_time_is_that_of_the_average_core() {
        let stat = "cpu  2 4 6 8 10 12 14 400 0 0\ncpu0 1 2 3 4 5 6 7 100 0 0\n\
                    cpu1 1 2 3 4 5 6 7 300 0 0\nintr 1 2 3 4 5 6 7 8 9\n";
        assert_eq!(stolen_in(stat), Duration::from_secs(2));
        assert_eq!(stolen_in(""), Duration::ZERO);
    }
}
