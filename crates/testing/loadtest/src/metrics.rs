//! The named numbers that a report gives. `report` computes them, and a workload may refer to them
//! by name.

use serde::Serialize;

macro_rules! metrics {
    ($($key:ident: $type:ty,)*) => {
        /// The numbers of a report, which a workload can put bounds on. `workloads/README.md` says
        /// what each means.
        #[derive(Clone, Debug, Default, Serialize)]
        pub struct Metrics { $(pub $key: $type,)* }

        impl Metrics {
            pub fn list(&self) -> Vec<(&'static str, Option<f64>)> {
                vec![$((stringify!($key), serde_json::json!(self.$key).as_f64()),)*]
            }
        }
    };
}

metrics! {
    violations: u64,
    matches: u64,
    matches_refused: u64,
    players: u64,
    spectators: u64,
    command_p50_ms: Option<f64>,
    command_p99_ms: Option<f64>,
    command_p999_ms: Option<f64>,
    aimed_command_p99_ms: Option<f64>,
    key_to_frame_p50_ms: Option<f64>,
    key_to_frame_p99_ms: Option<f64>,
    misplaced_share: Option<f64>,
    turns_ahead_p50: Option<f64>,
    smooth_share: Option<f64>,
    slots_closed_min: Option<f64>,
    inputs_offered: u64,
    inputs_delivered: u64,
    inputs_refused: u64,
    clients_dropped: u64,
    failover_gap_p99_ms: Option<f64>,
    failover_gap_max_ms: Option<f64>,
    hit_command_p99_ms: Option<f64>,
    reconnects_max: Option<f64>,
    bystander_gap_max_ms: Option<f64>,
    bystander_command_p99_ms: Option<f64>,
    bystander_worst_second_p99_ms: Option<f64>,
    return_gap_max_ms: Option<f64>,
    unplanned_elections: u64,
    health_passes_after_s: Option<f64>,
    join_p99_ms: Option<f64>,
    joins_failed: u64,
    joins_from_snapshot: u64,
    snapshot_age_turns_p99: Option<f64>,
    divergences_planted: u64,
    divergences_missed: u64,
    flag_turns_max: Option<f64>,
    replays_checked: u64,
    server_cpu_us_per_match_turn: Option<f64>,
    matches_per_core: Option<f64>,
    egress_bytes_per_player_turn: Option<f64>,
    peer_bytes_per_match_turn: Option<f64>,
    server_rss_mb: Option<f64>,
    server_disk_mb: Option<f64>,
    fsync_p99_ms: Option<f64>,
    bot_cores: Option<f64>,
    bot_lag_p99_ms: Option<f64>,
    bot_lag_max_ms: Option<f64>,
    bot_reconnect_lag_max_ms: Option<f64>,
    bot_replay_lag_max_ms: Option<f64>,
}

impl Metrics {
    pub fn has(key: &str) -> bool {
        Metrics::default().list().iter().any(|(name, _)| *name == key)
    }

    pub fn get(&self, key: &str) -> Option<f64> {
        self.list().into_iter().find(|(name, _)| *name == key)?.1
    }
}

/// Returns the least, the median and the greatest.
pub fn spread(mut all: Vec<f64>) -> Option<[f64; 3]> {
    all.sort_by(f64::total_cmp);
    Some([*all.first()?, all[all.len() / 2], all[all.len() - 1]])
}
