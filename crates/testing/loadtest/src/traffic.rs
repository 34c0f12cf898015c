//! What the servers say that they have sent, read from their metrics.

use crate::api::Api;
use serde::{Deserialize, Serialize};
use std::ops::Add;

/// Totals of one server or of several. The bytes include IP headers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Traffic {
    pub to_clients_bytes: f64,
    pub player_turns: f64,
    pub to_peers_bytes: f64,
    pub match_turns: f64,
    pub store_reads: f64,
    /// Listings count as writes, since they have the same price.
    pub store_writes: f64,
}

impl Traffic {
    /// Returns a server's totals since it started, or `None` if it does not answer.
    pub fn of(server: &Api) -> Option<Traffic> {
        Some(Traffic::parse(&server.metrics().ok()?))
    }

    fn parse(metrics: &str) -> Traffic {
        let total = |name: &str| {
            let values = metrics.lines().filter_map(|line| line.strip_prefix(name));
            values.filter_map(|rest| rest.rsplit(' ').next()?.parse::<f64>().ok()).sum()
        };
        let requests = |kind: &str| -> f64 {
            total(&format!("ironfield_archive_requests_total{{kind=\"{kind}\""))
        };
        Traffic {
            to_clients_bytes: total("ironfield_edge_egress_bytes_total"),
            player_turns: total("ironfield_edge_player_turns_total"),
            to_peers_bytes: total("ironfield_peer_sent_bytes_total"),
            match_turns: total("ironfield_turns_saved_total"),
            store_reads: requests("read"),
            store_writes: requests("write") + requests("list"),
        }
    }

    /// Returns what was sent after `earlier`. If the server has restarted since, that is all of it.
    pub fn since(self, earlier: Traffic) -> Traffic {
        if self.to_peers_bytes < earlier.to_peers_bytes || self.player_turns < earlier.player_turns
        {
            return self;
        }
        self.combine(earlier, |now, then| (now - then).max(0.0))
    }

    pub fn egress_bytes_per_player_turn(self) -> Option<f64> {
        (self.player_turns > 0.0).then(|| self.to_clients_bytes / self.player_turns)
    }

    pub fn peer_bytes_per_match_turn(self) -> Option<f64> {
        (self.match_turns > 0.0 && self.to_peers_bytes > 0.0)
            .then(|| self.to_peers_bytes / self.match_turns)
    }

    fn combine(self, other: Traffic, each: fn(f64, f64) -> f64) -> Traffic {
        Traffic {
            to_clients_bytes: each(self.to_clients_bytes, other.to_clients_bytes),
            player_turns: each(self.player_turns, other.player_turns),
            to_peers_bytes: each(self.to_peers_bytes, other.to_peers_bytes),
            match_turns: each(self.match_turns, other.match_turns),
            store_reads: each(self.store_reads, other.store_reads),
            store_writes: each(self.store_writes, other.store_writes),
        }
    }
}

impl Add for Traffic {
    type Output = Traffic;

    fn add(self, other: Traffic) -> Traffic {
        self.combine(other, |a, b| a + b)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn traffic(bytes: u32, turns: u32) -> Traffic {
        Traffic::parse(&format!(
            "# HELP ironfield_edge_egress_bytes_total Bytes 7\n\
             ironfield_edge_egress_bytes_total{{node=\"1\"}} {bytes}\n\
             ironfield_edge_player_turns_total {turns}\n"
        ))
    }

    #[test]
    fn bytes_before_the_measured_time_are_left_out_unless_the_server_has_restarted() {
        let per_turn = |now: Traffic| now.since(traffic(9000, 10)).egress_bytes_per_player_turn();
        assert_eq!(per_turn(traffic(10_000, 20)), Some(100.0));
        assert_eq!(per_turn(traffic(600, 5)), Some(120.0));
        assert_eq!(per_turn(traffic(9000, 10)), None);
    }
}
