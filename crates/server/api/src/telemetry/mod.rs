//! The process's Prometheus metrics. Other crates record theirs through the `metrics` facade.

mod descriptions;
mod scrape;
mod starvation;

use ironfield_core_control::admission::Demand;
use metrics_exporter_prometheus::{PrometheusBuilder, PrometheusHandle};
use starvation::Freezes;
use std::time::Duration;

/// Histograms hold their samples until they are drained by an upkeep or a scrape.
const UPKEEP_EVERY: Duration = Duration::from_secs(5);

#[derive(Clone)]
pub struct Metrics {
    recorder: PrometheusHandle,
    freezes: Freezes,
}

impl Metrics {
    /// Installs the process's recorder. Call it once, before anything records a metric.
    pub fn install() -> anyhow::Result<Metrics> {
        // Every histogram measures seconds. The buckets go from 40 µs to 6.3 s, five to a decade.
        let steps = [10, 16, 25, 40, 63];
        let bounds = (0..6).flat_map(|decade| steps.map(|step| step * 10u64.pow(decade)));
        let buckets: Vec<_> = bounds.skip(3).map(|micros| micros as f64 / 1e6).collect();
        let recorder = PrometheusBuilder::new().set_buckets(&buckets)?.install_recorder()?;
        descriptions::register();
        metrics::counter!("ironfield_archive_failures_total").absolute(0);
        metrics::counter!("ironfield_archive_expiry_failures_total").absolute(0);
        metrics::counter!("ironfield_archive_objects_damaged_total").absolute(0);
        metrics::counter!("ironfield_archive_copies_restored_total").absolute(0);
        for kind in Demand::KINDS {
            metrics::counter!("ironfield_admission_refusals_total", "kind" => kind).absolute(0);
        }
        Ok(Metrics { recorder, freezes: Freezes::watch()? })
    }

    pub(crate) async fn run_upkeep(&self) {
        loop {
            tokio::time::sleep(UPKEEP_EVERY).await;
            self.recorder.run_upkeep();
        }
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
