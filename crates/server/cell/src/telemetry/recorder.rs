//! Installs the process's recorder of metrics.

use crate::telemetry::descriptions;
use crate::telemetry::starvation::Freezes;
use ironfield_core_control::admission::demand::Demand;
use metrics_exporter_prometheus::{PrometheusBuilder, PrometheusHandle};
use std::time::Duration;

/// Histograms hold their samples until they are drained by an upkeep or a scrape.
const UPKEEP_EVERY: Duration = Duration::from_secs(5);

#[derive(Clone)]
pub struct Metrics {
    pub(super) recorder: PrometheusHandle,
    pub(super) freezes: Freezes,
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
        metrics::counter!("ironfield_archive_requests_resent_total").absolute(0);
        metrics::counter!("ironfield_live_copy_bytes_total").absolute(0);
        metrics::counter!("ironfield_witness_failures_total").absolute(0);
        metrics::counter!("ironfield_archive_expiry_failures_total").absolute(0);
        metrics::counter!("ironfield_archive_objects_damaged_total").absolute(0);
        metrics::counter!("ironfield_edge_accept_errors_total").absolute(0);
        metrics::counter!("ironfield_edge_webtransport_offers_total").absolute(0);
        metrics::counter!("ironfield_edge_webtransport_calls_ignored_total").absolute(0);
        metrics::gauge!("ironfield_edge_webtransport_sessions").set(0);
        metrics::counter!("ironfield_edge_raw_datagrams_total").absolute(0);
        metrics::counter!("ironfield_edge_xdp_datagrams_total").absolute(0);
        metrics::counter!("ironfield_edge_datagrams_unsent_total").absolute(0);
        metrics::counter!("ironfield_broadcast_bytes_total").absolute(0);
        metrics::counter!("ironfield_broadcast_requests_total", "status" => "200").absolute(0);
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
