//! What a player is taken to cost until it has been measured. `journal/admission.md` has the measurements.

use ironfield_server_membership::{Load, NodeLoad};

/// Processor time, in nanoseconds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Costs {
    /// One seat's turn, at the edges and at the replicas.
    pub edge: u64,
    pub host: u64,
    pub handshake: u64,
}

/// Over TLS or WebSocket.
pub const STREAM: Costs = Costs { edge: 11_000, host: 2000, handshake: 250_000 };
pub const UDP: Costs = Costs { edge: 7000, host: 2000, handshake: 150_000 };
pub const RAW_UDP: Costs = Costs { edge: 4000, ..UDP };

/// A few UDP clients say little of the crowd to come, so this many more are counted as using streams.
const PRESUMED_STREAM_CLIENTS: u64 = 100;

/// The turns that a player is sent in the 2 s of a failover, at the usual rate.
const FAILOVER_TURNS: u64 = 20;

impl Costs {
    /// Those to come are taken to choose their transports as those who are connected did.
    pub fn of(nodes: &[NodeLoad]) -> Costs {
        let loads = nodes.iter().filter_map(|node| node.load.as_deref());
        let edges = || loads.clone().filter(|load| load.limits.clients > 0);
        let sum = |count: fn(&Load) -> u64| edges().map(count).sum::<u64>();
        let udp = if edges().all(|load| load.limits.has_raw_sender) { RAW_UDP } else { UDP };
        let presumed = sum(|load| load.limits.socket_clients).min(PRESUMED_STREAM_CLIENTS);
        let on_streams = presumed + sum(|load| load.socket_clients);
        let on_udp = sum(|it| (it.players + it.spectators).saturating_sub(it.socket_clients));
        let mix = |cost: fn(Costs) -> u64| {
            let total = on_streams * cost(STREAM) + on_udp * cost(udp);
            total.checked_div(on_streams + on_udp).unwrap_or(cost(udp))
        };
        Costs {
            edge: mix(|it| it.edge),
            host: mix(|it| it.host),
            handshake: mix(|it| it.handshake),
        }
    }

    /// What taking a client in costs, in percent of serving it for a failover. It is never put below 100, since
    /// the client must also be sent the turns that it missed.
    pub fn reconnect_percent(self) -> u64 {
        (100 * self.handshake / (FAILOVER_TURNS * (self.edge + self.host))).max(100)
    }
}
