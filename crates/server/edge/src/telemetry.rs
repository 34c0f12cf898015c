//! An edge's figures as metrics. Each thread adds its own changes, so they come out as the sum.

use ironfield_core_edge::Stats;
use metrics::{counter, gauge, histogram};
use std::time::Duration;

macro_rules! figures {
    (gauges: $($gauge:ident),*; counters: $($counter:ident),*;) => {
        pub fn add(a: Stats, b: Stats) -> Stats {
            Stats {
                in_touch: a.in_touch && b.in_touch,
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

figures! {
    gauges: players, spectators, socket_clients, standbys, unauthenticated, feeds, upstreams,
        cache_bytes;
    counters: player_turns, turns_received, inputs_taken, inputs_refused, pages_received, snapshots_received,
        feeds_opened, welcomed, unreachable, overloaded, rejected, relays_sought, turns_relayed,
        turns_overdue, evicted, reads_throttled, standby_fetches, standby_turns;
}

pub fn publish(before: Stats, after: Stats, longest_pass: Duration) {
    publish_changes(before, after);
    let in_touch = f64::from(after.in_touch) - f64::from(before.in_touch);
    gauge!("ironfield_edge_threads_in_touch").increment(in_touch);
    histogram!("ironfield_edge_longest_pass_seconds").record(longest_pass);
}
