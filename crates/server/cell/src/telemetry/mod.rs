//! The process's Prometheus metrics. Other crates record theirs through the `metrics` facade.

mod descriptions;
pub mod recorder;
pub(crate) mod starvation;
pub(crate) mod usage;

use crate::health::report::GetReport;
use crate::monitor::CellMonitor;
use descriptions::{
    COMMIT_SECONDS, CPU_SECONDS, DISK_STALLED_SECONDS, Description, FROZEN_SECONDS, MATCHES_LIVE,
    MATCHES_STANDING, STOLEN_SECONDS, THREAD_RUNNING_SECONDS, THREAD_WAITING_SECONDS,
    TIME_LOST_SECONDS,
};
use ironfield_core_host::GroupView;
use ironfield_protocol::api::NodeState;
use ironfield_server_rpc::Rpc;
use metrics::gauge;
use metrics_exporter_prometheus::formatting::{write_help_line, write_type_line};
use starvation::ThreadTimes;
use std::time::Duration;
use usage::Usage;

/// Appends a metric to a scrape, given each series' labels and value.
///
/// This is for what the recorder cannot hold. Its counters are whole numbers, though Prometheus wants
/// times in seconds, and it would keep the series of groups that have gone.
fn write(
    text: &mut String,
    kind: &str,
    (name, help): Description,
    series: impl IntoIterator<Item = (String, f64)>,
) {
    write_help_line(text, name, None, None, help);
    write_type_line(text, name, None, None, kind);
    text.extend(series.into_iter().map(|(labels, value)| format!("{name}{labels} {value}\n")));
    text.push('\n');
}

fn write_seconds_counter(text: &mut String, metric: Description, total: Duration) {
    write(text, "counter", metric, [(String::new(), total.as_secs_f64())]);
}

fn write_groups(text: &mut String, groups: &[GroupView]) {
    let series = |count: fn(&GroupView) -> Option<u32>| {
        let of =
            move |it: &GroupView| Some((format!("{{group=\"{}\"}}", it.id), count(it)?.into()));
        groups.iter().filter_map(of)
    };
    write(text, "gauge", MATCHES_STANDING, series(|it| it.matches_standing));
    let live = series(|it| Some(it.matches_live).max(it.matches_standing));
    write(text, "gauge", MATCHES_LIVE, live);
}

fn write_threads(text: &mut String) {
    let threads = starvation::turn_threads();
    let series = |seconds: fn(&ThreadTimes) -> f64| {
        threads.iter().map(move |it| (format!("{{thread=\"{}\"}}", it.name), seconds(it)))
    };
    write(text, "counter", THREAD_RUNNING_SECONDS, series(|it| it.running));
    write(text, "counter", THREAD_WAITING_SECONDS, series(|it| it.waiting));
}

impl CellMonitor {
    pub async fn scrape(&self) -> String {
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
        let core = report.ok().and_then(|report| report.core);
        if let Some(core) = &core {
            let expected = core.hosts.iter().filter(|host| !host.lost);
            let heard = core.hosts.iter().filter(|host| host.heard || host.id == self.info.id);
            gauge!("ironfield_hosts_expected").set(expected.count() as f64);
            gauge!("ironfield_hosts_heard").set(heard.count() as f64);
        }

        let mut text = self.metrics.recorder.render();
        write_seconds_counter(&mut text, CPU_SECONDS, usage.cpu);
        write_seconds_counter(&mut text, FROZEN_SECONDS, self.metrics.freezes.total());
        write_seconds_counter(&mut text, STOLEN_SECONDS, starvation::stolen());
        write_threads(&mut text);
        if let Some(core) = core {
            write_groups(&mut text, &core.groups);
        }
        if let Some(host) = &self.host {
            let stats = host.core.stats();
            write_seconds_counter(&mut text, DISK_STALLED_SECONDS, host.core.disk_stalled());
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
