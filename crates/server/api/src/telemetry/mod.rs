//! The process's Prometheus metrics. Other crates record theirs through the `metrics` facade.

mod descriptions;

use crate::Node;
use crate::admission::Demand;
use crate::health::GetReport;
use crate::rpc::Rpc;
use descriptions::{COMMIT_SECONDS, CPU_SECONDS, Description, MATCHES_STANDING, TIME_LOST_SECONDS};
use ironfield_core_host::GroupView;
use ironfield_protocol::api::NodeState;
use metrics::gauge;
use metrics_exporter_prometheus::formatting::{write_help_line, write_type_line};
use metrics_exporter_prometheus::{PrometheusBuilder, PrometheusHandle};
use std::time::Duration;

/// Histograms hold their samples until they are drained by an upkeep or a scrape.
const UPKEEP_EVERY: Duration = Duration::from_secs(5);

#[derive(Clone)]
pub struct Metrics(PrometheusHandle);

impl Metrics {
    /// Installs the process's recorder. Call it once, before anything records a metric.
    pub fn install() -> anyhow::Result<Metrics> {
        // Every histogram measures seconds. The buckets go from 40 µs to 6.3 s, five to a decade.
        let steps = [10, 16, 25, 40, 63];
        let bounds = (0..6).flat_map(|decade| steps.map(|step| step * 10u64.pow(decade)));
        let buckets: Vec<_> = bounds.skip(3).map(|micros| micros as f64 / 1e6).collect();
        let handle = PrometheusBuilder::new().set_buckets(&buckets)?.install_recorder()?;
        descriptions::register();
        metrics::counter!("ironfield_archive_failures_total").absolute(0);
        metrics::counter!("ironfield_archive_objects_damaged_total").absolute(0);
        metrics::counter!("ironfield_archive_copies_restored_total").absolute(0);
        for kind in Demand::KINDS {
            metrics::counter!("ironfield_admission_refusals_total", "kind" => kind).absolute(0);
        }
        Ok(Metrics(handle))
    }

    pub(crate) async fn run_upkeep(&self) {
        loop {
            tokio::time::sleep(UPKEEP_EVERY).await;
            self.0.run_upkeep();
        }
    }
}

/// Appends a counter of seconds to a scrape.
///
/// Prometheus wants times in seconds, but the facade's counters are whole numbers. These few are
/// therefore written with the exporter's formatting functions, and not through its recorder.
fn write_seconds_counter(text: &mut String, (name, help): Description, total: Duration) {
    write_help_line(text, name, None, None, help);
    write_type_line(text, name, None, None, "counter");
    *text += &format!("{name} {}\n\n", total.as_secs_f64());
}

/// Appends a series for each group. The recorder would keep those of groups that have gone.
fn write_matches_standing(text: &mut String, groups: &[GroupView]) {
    let (name, help) = MATCHES_STANDING;
    write_help_line(text, name, None, None, help);
    write_type_line(text, name, None, None, "gauge");
    for (id, count) in groups.iter().filter_map(|it| Some((it.id, it.matches_standing?))) {
        *text += &format!("{name}{{group=\"{id}\"}} {count}\n");
    }
    text.push('\n');
}

impl Node {
    pub(crate) async fn scrape(&self) -> String {
        let report = GetReport.handle(self).await;
        let is_ready = report.as_ref().is_ok_and(|report| report.status.state == NodeState::Ready);
        let usage = Usage::now();
        gauge!("ironfield_ready").set(u8::from(is_ready));
        let version = self.version();
        gauge!("ironfield_build_info", "build" => version.build).set(1);
        gauge!("ironfield_format_newest").set(version.newest_format.0);
        gauge!("ironfield_format_in_use").set(version.format_in_use.0);
        gauge!("ironfield_clock_skew_seconds").set(ironfield_server_net::clock::skew_s() as f64);
        let expiry = self.keys.public_expiry_unix_s().map_or(f64::INFINITY, |at| at as f64);
        gauge!("ironfield_certificate_expiry_timestamp_seconds").set(expiry);
        gauge!("process_resident_memory_bytes").set(usage.rss_bytes as f64);
        self.publish_cell_capacity();

        let mut text = self.metrics.0.render();
        write_seconds_counter(&mut text, CPU_SECONDS, usage.cpu);
        if let Some(core) = report.ok().and_then(|report| report.core) {
            write_matches_standing(&mut text, &core.groups);
        }
        if let Some(stats) = self.host.as_ref().map(|host| host.core.stats()) {
            write_seconds_counter(
                &mut text,
                COMMIT_SECONDS,
                Duration::from_micros(stats.commit_us),
            );
            write_seconds_counter(
                &mut text,
                TIME_LOST_SECONDS,
                Duration::from_micros(stats.time_lost_us),
            );
        }
        text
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
