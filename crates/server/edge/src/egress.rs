//! Publishes the bytes that one edge thread sends to clients, on every transport.

use ironfield_protocol::Time;
use metrics::{counter, gauge};
use std::time::Duration;

/// The span over which the bytes for each player's turn are averaged.
const AVERAGE_OVER: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Egress {
    /// When the present span ends, the bytes sent in it, and the total of turns at its start.
    span_ends: Time,
    bytes: u64,
    turns_before: u64,
}

impl Egress {
    /// `bytes` were sent since the last call, and `player_turns` since the thread started.
    pub fn publish(&mut self, now: Time, bytes: u64, player_turns: u64) {
        counter!("ironfield_edge_egress_bytes_total").increment(bytes);
        self.bytes += bytes;
        if now < self.span_ends {
            return;
        }
        let turns = player_turns - self.turns_before;
        let average = if turns == 0 { 0.0 } else { self.bytes as f64 / turns as f64 };
        let thread = std::thread::current().name().unwrap_or_default().to_owned();
        gauge!("ironfield_edge_egress_bytes_per_player_turn", "thread" => thread).set(average);
        *self = Egress { span_ends: now + AVERAGE_OVER, bytes: 0, turns_before: player_turns };
    }
}
