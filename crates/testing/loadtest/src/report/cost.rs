//! What the whole league would cost a month, at the bytes, cores and requests that a run measured for each match.

use super::results::RunResults;
use crate::traffic::Traffic;
use serde::Serialize;

const PEAK_MATCHES: f64 = 300_000.0;
const MEAN_MATCHES: f64 = 165_000.0;
const TURNS_PER_S: f64 = 10.0;
const MONTH_S: f64 = 730.0 * 3600.0;
/// The servers are given twice the processor time that they use at the peak.
const CORES_PER_BUSY_CORE: f64 = 2.0;

// Prices in dollars, which are typical of a large cloud.
const EGRESS_PER_BYTE: f64 = 0.05e-9;
const BETWEEN_ZONES_PER_BYTE: f64 = 0.02e-9;
const CORE_PER_S: f64 = 0.04 / 3600.0;
const PER_WRITE: f64 = 5e-6;
const PER_READ: f64 = 0.4e-6;

/// Bytes follow the mean load. Cores and the store's requests are paid at their peak all month. The storage of replays is left out.
#[derive(Debug, PartialEq, Serialize)]
pub struct Cost {
    pub peak_cores: f64,
    pub peak_store_writes_per_s: f64,
    pub peak_store_reads_per_s: f64,
    pub egress_dollars: f64,
    /// Every byte between servers is taken to cross zones.
    pub between_zones_dollars: f64,
    pub cores_dollars: f64,
    pub store_requests_dollars: f64,
    pub dollars: f64,
}

/// Counts only the machines that never failed, since the others' counters are incomplete.
pub fn of(results: &RunResults) -> Option<Cost> {
    let failed = &results.machines.as_ref()?.failed;
    let sound = results.shards.iter().filter(|shard| !failed.contains(&shard.index));
    let logs = sound.map(|shard| &shard.tally.servers).filter(|it| it.traffic.match_turns > 0.0);
    let each = logs.filter_map(|log| Some((log.traffic, log.cpu_s?)));
    let (traffic, cpu_s) = each.reduce(|a, b| (a.0 + b.0, a.1 + b.1))?;
    Some(price(traffic, cpu_s))
}

fn price(traffic: Traffic, cpu_s: f64) -> Cost {
    let per_s = |total: f64, matches: f64| total / traffic.match_turns * TURNS_PER_S * matches;
    let [busy_cores, writes, reads] =
        [cpu_s, traffic.store_writes, traffic.store_reads].map(|it| per_s(it, PEAK_MATCHES));
    let parts = [
        per_s(traffic.to_clients_bytes, MEAN_MATCHES) * EGRESS_PER_BYTE,
        per_s(traffic.to_peers_bytes, MEAN_MATCHES) * BETWEEN_ZONES_PER_BYTE,
        busy_cores * CORES_PER_BUSY_CORE * CORE_PER_S,
        writes * PER_WRITE + reads * PER_READ,
    ]
    .map(|dollars_per_s| (dollars_per_s * MONTH_S).round());
    let [egress_dollars, between_zones_dollars, cores_dollars, store_requests_dollars] = parts;
    Cost {
        peak_cores: (busy_cores * CORES_PER_BUSY_CORE).round(),
        peak_store_writes_per_s: writes.round(),
        peak_store_reads_per_s: reads.round(),
        egress_dollars,
        between_zones_dollars,
        cores_dollars,
        store_requests_dollars,
        dollars: parts.iter().sum(),
    }
}

#[test]
fn a_second_of_one_machine_is_scaled_to_the_league() {
    let traffic = Traffic {
        match_turns: 3000.0,
        to_clients_bytes: 3000.0 * 625.0,
        to_peers_bytes: 3000.0 * 255.0,
        store_writes: 0.5,
        store_reads: 1.0,
        ..Traffic::default()
    };
    let cost = price(traffic, 0.3);
    assert_eq!((cost.peak_cores, cost.cores_dollars), (600.0, 17_520.0));
    assert_eq!((cost.egress_dollars, cost.between_zones_dollars), (135_506.0, 22_115.0));
    assert_eq!((cost.store_requests_dollars, cost.dollars), (7621.0, 182_762.0));
}
