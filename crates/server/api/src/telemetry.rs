//! The process's Prometheus metrics. Other crates record theirs through the `metrics` facade.

use crate::Node;
use crate::health::GetReport;
use crate::rpc::Rpc;
use ironfield_protocol::api::NodeState;
use metrics::gauge;
use metrics_exporter_prometheus::{PrometheusBuilder, PrometheusHandle};
use std::time::Duration;

/// Histograms hold their samples until they are tidied or scraped.
const UPKEEP_EVERY: Duration = Duration::from_secs(5);

#[derive(Clone)]
pub struct Metrics(PrometheusHandle);

impl Metrics {
    /// Once in a process, before anything records.
    pub fn install() -> anyhow::Result<Metrics> {
        // Every histogram is of seconds: from 50 µs to 8 s, five steps to a decade.
        let steps = [10, 16, 25, 40, 63];
        let bounds = (0..6).flat_map(|decade| steps.map(|step| step * 10u64.pow(decade)));
        let buckets: Vec<_> = bounds.skip(3).map(|micros| micros as f64 / 1e6).collect();
        let handle = PrometheusBuilder::new().set_buckets(&buckets)?.install_recorder()?;
        metrics::counter!("ironfield_archive_failures_total").absolute(0);
        metrics::counter!("ironfield_archive_objects_damaged_total").absolute(0);
        metrics::counter!("ironfield_archive_copies_restored_total").absolute(0);
        Ok(Metrics(handle))
    }

    pub(crate) async fn run_upkeep(&self) {
        loop {
            tokio::time::sleep(UPKEEP_EVERY).await;
            self.0.run_upkeep();
        }
    }
}

/// Adds each metric's help, and shows counters of microseconds in seconds, as Prometheus prefers:
/// the facade's counters are whole numbers.
fn present(text: &str) -> String {
    let mut out = String::new();
    for line in text.lines() {
        let renamed = line.replace("_us_total", "_seconds_total");
        if let Some(name) = renamed.strip_prefix("# TYPE ").and_then(|rest| rest.split(' ').next())
            && let Some(help) = help_for(name)
        {
            out += &format!("# HELP {name} {help}\n");
        }
        let sample = renamed.rsplit_once(' ').filter(|_| renamed != line);
        out += &match sample.and_then(|(name, value)| Some((name, value.parse::<f64>().ok()?))) {
            Some((name, micros)) => format!("{name} {}\n", micros / 1e6),
            None => format!("{renamed}\n"),
        };
    }
    out
}

/// The table in the documentation is the help, so the two cannot drift apart.
fn help_for(name: &str) -> Option<&'static str> {
    include_str!("../../../../docs/metrics.md").lines().find_map(|row| {
        row.strip_prefix("| `")?.strip_prefix(name)?.strip_prefix("` | ")?.strip_suffix(" |")
    })
}

impl Node {
    pub(crate) async fn scrape(&self) -> String {
        let report = GetReport.handle(self).await;
        let is_ready = report.is_ok_and(|report| report.status.state == NodeState::Ready);
        let usage = Usage::now();
        gauge!("ironfield_ready").set(u8::from(is_ready));
        let version = self.version();
        gauge!("ironfield_build_info", "build" => version.build).set(1);
        gauge!("ironfield_format_newest").set(version.newest_format.0);
        gauge!("ironfield_format_in_use").set(version.format_in_use.0);
        gauge!("ironfield_clock_skew_seconds").set(ironfield_server_net::clock::skew_s() as f64);
        gauge!("process_resident_memory_bytes").set(usage.rss_bytes as f64);
        metrics::counter!("process_cpu_us_total").absolute(usage.cpu.as_micros() as u64);
        present(&self.metrics.0.render())
    }
}

pub(crate) struct Usage {
    pub cpu: Duration,
    pub rss_bytes: u64,
}

impl Usage {
    pub fn now() -> Usage {
        let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
        // SAFETY: `time` is valid for the one write that the call makes.
        unsafe { libc::clock_gettime(libc::CLOCK_PROCESS_CPUTIME_ID, &mut time) };
        let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
        let rss = status.lines().find_map(|line| line.strip_prefix("VmRSS:"));
        let rss_kib = rss.and_then(|rest| rest.split_whitespace().next()?.parse::<u64>().ok());
        let cpu = Duration::new(time.tv_sec as u64, time.tv_nsec as u32);
        Usage { cpu, rss_bytes: rss_kib.unwrap_or(0) << 10 }
    }
}
