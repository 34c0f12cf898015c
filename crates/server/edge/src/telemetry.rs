//! Publishes an edge's [`Stats`] as metrics. Each thread adds its own changes, so each metric is
//! the sum over the threads.

use ironfield_core_edge::{LATE_BY_MS, Stats};
use metrics::{counter, gauge, histogram};
use std::time::Duration;

macro_rules! edge_metrics {
    (gauges: $($gauge:ident),*; counters: $($counter:ident),*;) => {
        pub fn add(a: Stats, b: Stats) -> Stats {
            Stats {
                is_cell_reachable: a.is_cell_reachable && b.is_cell_reachable,
                is_shunned: a.is_shunned || b.is_shunned,
                // Admission uses these, and publishes what it makes of them.
                spectator_packets: a.spectator_packets + b.spectator_packets,
                spectators_arrived: a.spectators_arrived + b.spectators_arrived,
                processor_us: a.processor_us + b.processor_us,
                sheddable_us: a.sheddable_us + b.sheddable_us,
                turns_late: std::array::from_fn(|at| a.turns_late[at] + b.turns_late[at]),
                $($gauge: a.$gauge + b.$gauge,)*
                $($counter: a.$counter + b.$counter,)*
            }
        }

        fn publish_changes(before: Stats, after: Stats) {
            $(gauge!(concat!("ironfield_edge_", stringify!($gauge)))
                .increment(after.$gauge as f64 - before.$gauge as f64);)*
            $(counter!(concat!("ironfield_edge_", stringify!($counter), "_total"))
                .increment(after.$counter - before.$counter);)*
        }
    };
}

edge_metrics! {
    gauges: players, spectators, socket_clients, standbys, unauthenticated, feeds, upstreams,
        packet_rate, packet_limit, limited_packet_demand, congested_threads, cache_bytes;
    counters: player_turns, turns_received, inputs_taken, inputs_refused, pages_received, snapshots_received,
        feeds_opened, welcomed, unreachable, overloaded, rejected, relays_sought, turns_relayed,
        turns_overdue, evicted, reads_throttled, standby_fetches,
        standby_pushes, standby_turns, players_silent, players_rehomed;
}

pub fn publish(before: Stats, after: Stats, longest_slice: Duration) {
    publish_changes(before, after);
    let is_cell_reachable =
        f64::from(after.is_cell_reachable) - f64::from(before.is_cell_reachable);
    gauge!("ironfield_edge_threads_in_touch").increment(is_cell_reachable);
    gauge!("ironfield_edge_threads_shunned")
        .increment(f64::from(after.is_shunned) - f64::from(before.is_shunned));
    let is_first = before == Stats::default();
    for ((bound_ms, before), after) in
        LATE_BY_MS.iter().zip(before.turns_late).zip(after.turns_late)
    {
        if after > before || is_first {
            counter!("ironfield_edge_player_turns_late_total", "over_ms" => bound_ms.to_string())
                .increment(after - before);
        }
    }
    histogram!("ironfield_edge_longest_pass_seconds").record(longest_slice);
}
