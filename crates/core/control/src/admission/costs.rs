//! What a player is taken to cost until it has been measured. `journal/admission.md` has the measurements.

use ironfield_core_membership::load::{Load, NodeLoad};

/// The processor time of one seat's turn at the edges and at the replicas, in nanoseconds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Costs {
    pub edge: u64,
    pub host: u64,
}

/// Over TLS or WebSocket.
pub const STREAM: Costs = Costs { edge: 14_000, host: 2000 };
pub const UDP: Costs = Costs { edge: 12_000, ..STREAM };
pub const RAW_UDP: Costs = Costs { edge: 9000, ..STREAM };

/// A few UDP clients say little of the crowd to come, so this many more are counted as using streams.
const PRESUMED_STREAM_CLIENTS: u64 = 100;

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
        Costs { edge: mix(|it| it.edge), host: mix(|it| it.host) }
    }
}
