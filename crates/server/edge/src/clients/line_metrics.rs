//! The metrics of clients' lines, and how far their sampling has got.

use metrics::{Counter, Histogram, counter, histogram};

pub(super) struct TransportMetrics {
    pub(super) round_trips: Histogram,
    pub(super) packets: Counter,
    pub(super) lost: Counter,
}

pub struct Lines {
    /// The first slot that the next call reads.
    pub(super) next: usize,
    /// In the order of [`Transport`](ironfield_protocol::line::Transport).
    pub(super) metrics: [TransportMetrics; 5],
}

impl Lines {
    pub fn new() -> Lines {
        let metrics =
            ["udp", "tls", "websocket", "tcp", "webtransport"].map(|name| TransportMetrics {
                round_trips: histogram!("ironfield_edge_round_trip_seconds", "transport" => name),
                packets: counter!("ironfield_edge_player_packets_total", "transport" => name),
                lost: counter!("ironfield_edge_player_packets_lost_total", "transport" => name),
            });
        Lines { next: 0, metrics }
    }
}
