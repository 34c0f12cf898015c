//! Reads what the transports know of each connection, for the edge and for the metrics.

use super::{Clients, Slot};
use crate::datagrams::Datagrams;
use ironfield_core_edge::{ConnId, Edge, Reading, SWEEP};
use ironfield_protocol::NodeInfo;
use ironfield_protocol::line::{Endpoint, SAMPLE_EVERY};
use metrics::{Counter, Histogram, counter, histogram};

/// Asking the kernel about a TCP socket costs a system call. So each call reads only one connection in
/// this many, in rotation. Calls come a little less often than once in a sweep.
const CALLS_PER_ROUND: usize = (SAMPLE_EVERY.as_millis() / SWEEP.as_millis() * 9 / 10) as usize;

struct TransportMetrics {
    round_trips: Histogram,
    packets: Counter,
    lost: Counter,
}

pub struct Lines {
    /// The first slot that the next call reads.
    next: usize,
    /// In the order of [`Transport`](ironfield_protocol::line::Transport).
    metrics: [TransportMetrics; 4],
}

impl Lines {
    pub fn new() -> Lines {
        let metrics = ["udp", "tls", "websocket", "tcp"].map(|name| TransportMetrics {
            round_trips: histogram!("ironfield_edge_round_trip_seconds", "transport" => name),
            packets: counter!("ironfield_edge_player_packets_total", "transport" => name),
            lost: counter!("ironfield_edge_player_packets_lost_total", "transport" => name),
        });
        Lines { next: 0, metrics }
    }
}

impl Clients {
    /// Has the edge sample the lines that are due, and returns the bytes put on the wire since the last call. Those of
    /// TCP sockets are reported up to a round late.
    pub fn read_lines(&mut self, me: &NodeInfo, edge: &mut Edge) -> u64 {
        let mut bytes = std::mem::take(&mut self.uncounted_bytes);
        let due = (self.lines.next..self.live.span()).step_by(CALLS_PER_ROUND).map(ConnId);
        for id in due.chain(edge.take_newcomers()) {
            let Some(Slot::Open(client)) = self.slots.get_mut(id.0) else { continue };
            bytes += client.stream.transport.take_wire_bytes();
            if let Some(browser) = &mut client.stream.browser {
                (_, _, browser.retransmissions) = client.stream.transport.path(&mut None);
            }
            let read = || {
                let endpoint =
                    Endpoint { cell: me.cell, edge: me.id, transport: client.stream.kind() };
                let (round_trip, packets, lost) =
                    client.stream.transport.path(&mut self.scratch.udp);
                Reading { endpoint, round_trip, packets, lost }
            };
            if let Some(reading) = edge.sample_line(id, read) {
                let metrics = &self.lines.metrics[reading.endpoint.transport as usize];
                metrics.round_trips.record(reading.round_trip);
                metrics.packets.increment(reading.packets.into());
                metrics.lost.increment(reading.lost.into());
            }
        }
        self.lines.next = (self.lines.next + 1) % CALLS_PER_ROUND;
        bytes += self.webtransport().map_or(0, |port| port.take_wire_bytes());
        bytes + self.udp().map_or(0, Datagrams::take_wire_bytes)
    }
}
