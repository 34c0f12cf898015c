//! Monitors the servers from outside: their use of CPU, memory and disk, the leader of each group,
//! and their elections.

use crate::api::Api;
use crate::clock::{self, MeasuredWindow};
use crate::cluster::disk;
use crate::lock;
use crate::stall_monitor::cpu::Ticks;
use crate::tally::{GroupObservation, ServerLog};
use crate::traffic::Traffic;
use ironfield_protocol::api::{Cluster, NodeState};
use ironfield_protocol::{GroupId, NodeId};
use std::collections::HashMap;
use std::path::PathBuf;
use std::sync::Mutex;
use std::time::Duration;

/// The clock ticks per second in which Linux reports process times, on every architecture.
const TICKS_PER_S: f64 = 100.0;
const FSYNC_BUCKET: &str = "ironfield_fsync_seconds_bucket{";

pub struct ServerMonitor<'a> {
    /// A client that may call any host of the cell.
    pub cell: Api,
    /// A client for each host whose elections and fsyncs this monitor counts.
    pub hosts: Vec<Api>,
    /// A client for each gateway. Their traffic is counted together with that of `hosts`.
    pub gateways: Vec<Api>,
    pub pids: Box<dyn Fn() -> Vec<u32> + Sync + 'a>,
    pub folders: Vec<PathBuf>,
    pub every: Duration,
    pub window: &'a MeasuredWindow,
    pub seen: Mutex<Seen>,
}

#[derive(Default)]
pub struct Seen {
    log: ServerLog,
    cpu_s: HashMap<u32, f64>,
    elections: HashMap<NodeId, u64>,
    groups: HashMap<GroupId, (u64, Vec<NodeId>)>,
}

impl ServerMonitor<'_> {
    /// Monitors the servers until the measured time is over, and returns what it saw.
    pub fn run(&self) -> ServerLog {
        while clock::now() + self.every + self.every < self.window.start() {
            std::thread::sleep(Duration::from_millis(100));
        }
        let ids = self.hosts.iter().filter_map(|host| Some(host.node().ok()?.info.id)).collect();
        lock(&self.seen).log.nodes = ids;
        let fsyncs: Vec<_> = self.hosts.iter().map(fsync_buckets).collect();
        self.look();
        self.window.wait_for(0.0);
        let (busy, traffic) = std::thread::scope(|scope| {
            let servers = self.hosts.iter().chain(&self.gateways);
            let traffic: Vec<_> = servers.map(|it| scope.spawn(|| self.traffic_of(it))).collect();
            // Usage is sampled on its own thread, because a frozen host can block `look` for
            // seconds.
            let busy = scope.spawn(|| self.sample_until_the_end());
            while clock::now() < self.window.end() {
                clock::sleep_until((clock::now() + self.every).min(self.window.end()));
                self.look();
            }
            let traffic = traffic.into_iter().filter_map(|it| it.join().ok().flatten());
            (busy.join().ok().flatten(), traffic.fold(Traffic::default(), |sum, it| sum + it))
        });
        let p99s = self
            .hosts
            .iter()
            .zip(fsyncs)
            .filter_map(|(host, was)| p99_ms(&was, &fsync_buckets(host)));
        let sizes = self.folders.iter().map(|folder| disk::bytes_used(folder));
        let (fsync_p99_ms, disk_bytes) = (p99s.reduce(f64::max), sizes.reduce(|a, b| a + b));
        let log = lock(&self.seen).log.clone();
        ServerLog { fsync_p99_ms, disk_bytes, traffic, machine_busy: busy, ..log }
    }

    /// Returns what a server sends from now until the measured time is over.
    fn traffic_of(&self, server: &Api) -> Option<Traffic> {
        let before = Traffic::of(server)?;
        clock::sleep_until(self.window.end());
        Some(Traffic::of(server)?.since(before))
    }

    fn sample_until_the_end(&self) -> Option<f64> {
        let at_start = (self.pids)().into_iter().filter_map(|pid| Some((pid, usage(pid)?.0)));
        lock(&self.seen).cpu_s = at_start.collect();
        let machine_before = Ticks::read();
        while clock::now() < self.window.end() {
            clock::sleep_until((clock::now() + Duration::from_secs(1)).min(self.window.end()));
            self.sample_usage();
        }
        let (before, after) = (machine_before?, Ticks::read()?);
        Some(1.0 - (after.idle - before.idle) / (after.all - before.all))
    }

    /// Adds the CPU time that the servers have used since the last call. Call it before killing a
    /// server, or that time is lost.
    pub fn sample_usage(&self) {
        let seen = &mut *lock(&self.seen);
        let mut rss_now = None;
        for pid in (self.pids)() {
            let Some((cpu_s, rss)) = usage(pid) else { continue };
            *seen.log.cpu_s.get_or_insert(0.0) +=
                cpu_s - seen.cpu_s.insert(pid, cpu_s).unwrap_or(0.0);
            *rss_now.get_or_insert(0) += rss;
        }
        seen.log.rss_bytes = seen.log.rss_bytes.max(rss_now);
    }

    /// Fetches the cell's state, records what has changed, and returns the state.
    pub fn look(&self) -> Option<Cluster> {
        let cluster = self.cell.cluster().or_else(|_| self.cell.cluster()).ok()?;
        let at_ms = self.window.run_ms(clock::now());
        let Seen { log, elections, groups, .. } = &mut *lock(&self.seen);
        log.healthy_at.extend(cluster.problems.is_empty().then_some(at_ms));
        let ours = cluster.nodes.iter().filter(|node| log.nodes.contains(&node.info.id));
        for node in ours.filter(|node| node.state != NodeState::Unreachable) {
            let before = elections.insert(node.info.id, node.elections).unwrap_or(node.elections);
            // A count that went down means that the host restarted and began again from 0.
            let won = node.elections.checked_sub(before).unwrap_or(node.elections);
            log.elections.extend((won > 0 && at_ms > 0).then_some((at_ms, node.info.id, won)));
        }
        for it in &cluster.groups {
            let (Some(leader), state) = (it.leader, (it.term, it.replicas.clone())) else {
                continue;
            };
            if groups.insert(it.id, state.clone()).as_ref() != Some(&state) {
                let (term, replicas) = state;
                log.groups.push(GroupObservation { at_ms, group: it.id, term, leader, replicas });
            }
        }
        Some(cluster)
    }
}

/// Returns a process's CPU seconds, user and system together, and its resident bytes.
pub fn usage(pid: u32) -> Option<(f64, u64)> {
    let stat = std::fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    // Fields are numbered as in proc(5), where the first one after the program's name is field 3.
    let fields: Vec<_> = stat.rsplit_once(')')?.1.split_whitespace().collect();
    let field = |number: usize| fields.get(number - 3)?.parse::<u64>().ok();
    // SAFETY: no pointer is passed.
    let page = unsafe { libc::sysconf(libc::_SC_PAGESIZE) } as u64;
    Some(((field(14)? + field(15)?) as f64 / TICKS_PER_S, field(24)? * page))
}

/// Each bucket's upper bound in seconds, and the fsyncs up to it.
fn fsync_buckets(host: &Api) -> Vec<(f64, f64)> {
    let bucket = |line: &str| {
        let (bound, rest) =
            line.strip_prefix(FSYNC_BUCKET)?.split_once("le=\"")?.1.split_once('"')?;
        Some((bound.parse().ok()?, rest.rsplit(' ').next()?.parse().ok()?))
    };
    host.metrics().unwrap_or_default().lines().filter_map(bucket).collect()
}

/// The upper bound of the bucket that holds it, or the last finite one.
fn p99_ms(before: &[(f64, f64)], after: &[(f64, f64)]) -> Option<f64> {
    let restarted = before.len() != after.len() || before.iter().zip(after).any(|(b, a)| a.1 < b.1);
    let since = |index: usize| after[index].1 - if restarted { 0.0 } else { before[index].1 };
    let all = Some(since(after.len().checked_sub(1)?)).filter(|&all| all > 0.0)?;
    let index = (0..after.len()).find(|&index| since(index) >= all * 0.99)?;
    after[..=index].iter().map(|it| it.0 * 1e3).rfind(|ms| ms.is_finite())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_fsync_p99_leaves_out_what_came_before() {
        let buckets =
            |counts: [f64; 3]| [0.001, 0.5, f64::INFINITY].into_iter().zip(counts).collect();
        let before: Vec<_> = buckets([0.0, 50.0, 50.0]);
        assert_eq!(p99_ms(&before, &buckets([100.0, 150.0, 150.0])), Some(1.0));
        assert_eq!(p99_ms(&before, &buckets([10.0, 20.0, 20.0])), Some(500.0));
        assert_eq!(p99_ms(&before, &before), None);
    }
}
