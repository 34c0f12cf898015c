//! Measures how this node's processors are used, and tells a host how every member's are.

use crate::monitor::CellMonitor;
use crate::telemetry::starvation::{TICKS_PER_S, turn_threads};
use crate::telemetry::usage::processor_time;
use ironfield_core_host::Call;
use ironfield_protocol::beat::ProcessorUse;
use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

const READ_EVERY: Duration = Duration::from_millis(500);

/// The figures are for the span of this many readings, which is about that of a thread's beats.
const READINGS_KEPT: usize = 4;

/// The seconds that some cores have spent so far, each on average.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
struct CoreTimes {
    /// Whoever had them, even at a low priority. That includes the next.
    busy: f64,
    stolen: f64,
}

impl CoreTimes {
    /// Reads the lines of `/proc/stat` for the cores that a process's `status` allows it.
    fn parse(stat: &str, status: &str) -> CoreTimes {
        let allowed = status.lines().find_map(|line| line.strip_prefix("Cpus_allowed_list:"));
        let spans = allowed.unwrap_or_default().trim().split(',').filter_map(|span| {
            let (first, last) = span.split_once('-').unwrap_or((span, span));
            Some(first.parse::<u32>().ok()?..=last.parse().ok()?)
        });
        let spans = Vec::from_iter(spans);
        let read = |line: &str| {
            let mut words = line.strip_prefix("cpu")?.split(' ');
            words.next()?.parse().ok().filter(|core| spans.iter().any(|it| it.contains(core)))?;
            let ticks = Vec::from_iter(words.filter_map(|it| it.parse::<f64>().ok()));
            let [user, nice, system, _idle, _disk, irq, softirq, stolen] = *ticks.first_chunk()?;
            Some((user + nice + system + irq + softirq + stolen, stolen))
        };
        let cores = Vec::from_iter(stat.lines().filter_map(read));
        let mean = |ticks: fn(&(f64, f64)) -> f64| {
            cores.iter().map(ticks).sum::<f64>() / TICKS_PER_S / cores.len().max(1) as f64
        };
        CoreTimes { busy: mean(|it| it.0), stolen: mean(|it| it.1) }
    }
}

struct Reading {
    at: Instant,
    cores: CoreTimes,
    /// The seconds that the process has run, and each of the threads that carry turns.
    process: f64,
    threads: BTreeMap<String, f64>,
}

impl Reading {
    fn now() -> Reading {
        let read = |path| std::fs::read_to_string(path).unwrap_or_default();
        Reading {
            at: Instant::now(),
            cores: CoreTimes::parse(&read("/proc/stat"), &read("/proc/self/status")),
            process: processor_time().as_secs_f64(),
            threads: turn_threads().into_iter().map(|it| (it.name, it.running)).collect(),
        }
    }

    fn use_since(&self, before: &Reading, millicores: u64) -> ProcessorUse {
        let percent = |seconds: f64| (100.0 * seconds / (self.at - before.at).as_secs_f64()) as u8;
        let process = (self.process - before.process) * 1000.0 / millicores as f64;
        let threads =
            self.threads.iter().filter_map(|(name, ran)| Some(ran - before.threads.get(name)?));
        let busy = self.cores.busy - before.cores.busy;
        // Some kernels count the time that is stolen from a thread as its own.
        let stolen = (self.cores.stolen - before.cores.stolen) / busy.max(f64::EPSILON);
        let own = threads.fold(process, f64::max) * (1.0 - stolen);
        ProcessorUse { own: percent(own), all: percent(busy.max(process)) }
    }
}

impl CellMonitor {
    pub(crate) async fn keep_measuring_processors(&self) {
        let (mut readings, mut told) = (VecDeque::new(), Vec::new());
        loop {
            tokio::time::sleep(READ_EVERY).await;
            // Nothing is measured until the node's own threads have begun to run.
            if self.edge.stats().processor_us == 0 {
                continue;
            }
            readings.truncate(READINGS_KEPT - 1);
            readings.push_front(Reading::now());
            let own = readings[0].use_since(&readings[readings.len() - 1], self.cores.millicores);
            *self.processors.lock().unwrap() = own;
            let Some(host) = &self.host else { continue };
            let others =
                self.membership.members(self.own_status()).into_iter().map(|it| it.info.id);
            let others =
                others.filter_map(|id| Some((id, self.membership.load_of(id)?.processors)));
            let all = Vec::from_iter(others.chain([(self.info.id, own)]));
            if all != told && host.core.call(Call::Processors(all.clone())).await.is_ok() {
                told = all;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_cores_that_the_process_may_use_count() {
        let stat = "cpu  9 9 9 9 9 9 9 9 0 0\ncpu0 9000 0 0 0 0 0 0 0 0 0\n\
                    cpu1 100 100 100 7 7 100 100 100 0 0\ncpu2 100 0 0 7 7 0 0 100 0 0\nintr 1 2 3 4 5 6 7 8 9\n";
        assert_eq!(
            CoreTimes::parse(stat, "Cpus_allowed_list:\t1,2-5\n"),
            CoreTimes { busy: 4.0, stolen: 1.0 }
        );
        assert_eq!(CoreTimes::parse("", ""), CoreTimes::default());
    }

    #[test]
    fn a_node_uses_as_much_as_its_process_or_its_busiest_thread_less_what_is_stolen() {
        let at = Instant::now();
        let reading = |seconds, [busy, stolen, process, thread]: [f64; 4]| Reading {
            at: at + Duration::from_secs(seconds),
            cores: CoreTimes { busy, stolen },
            process,
            threads: [("edge-0".to_owned(), thread)].into(),
        };
        let on_two_cores = |times| {
            let ProcessorUse { own, all } =
                reading(1, times).use_since(&reading(0, [0.0; 4]), 2000);
            [own, all]
        };
        assert_eq!(on_two_cores([0.875, 0.0, 1.5, 0.5]), [75, 87]);
        assert_eq!(on_two_cores([0.5, 0.0, 1.0, 1.0]), [100, 50]);
        assert_eq!(on_two_cores([1.0, 0.5, 1.0, 1.0]), [50, 100]);
        assert_eq!(on_two_cores([0.0; 4]), [0, 0]);
    }
}
