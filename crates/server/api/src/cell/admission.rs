//! Measures this node's load, and carries requests for room to the cell's coordinator.
//! [`ironfield_core_control::admission`] makes the decisions.

use crate::rpc::Rpc;
use crate::{Error, Node, Result};
use futures_util::future::join_all;
use ironfield_core_control::admission::capacity::Capacity;
use ironfield_core_control::admission::demand::{Demand, RequestId, Watched};
use ironfield_core_control::admission::effort::Reading;
use ironfield_protocol::CellId;
use ironfield_protocol::api::{CellLoad, ProblemCode};
use ironfield_server_membership::gossip::LocalNode;
use ironfield_server_membership::{Load, NodeLimits, NodeLoad};
use ironfield_server_net::clock;
use metrics::gauge;
use serde::{Deserialize, Serialize};
use std::sync::LazyLock;
use std::time::Duration;

/// How long a host waits for the coordinator before it decides alone. It is short, because
/// spectators must still get their passes promptly just after the coordinator has died.
const COORDINATOR_TIMEOUT: Duration = Duration::from_millis(250);

/// How long a refusal waits for a cell to give back the room that its request had taken.
const RELEASE_TIMEOUT: Duration = Duration::from_secs(2);

/// The cores that this process may use, given its affinity and its container's quota.
static CORES: LazyLock<u64> =
    LazyLock::new(|| std::thread::available_parallelism().map_or(1, |cores| cores.get() as u64));

/// Asks a host to set room aside in its cell. It fails with `overloaded` if there is none.
#[derive(Clone, Serialize, Deserialize)]
pub struct Reserve {
    demand: Demand,
    watched: Option<Watched>,
    request: RequestId,
    /// The caller takes this host for the coordinator, so the request goes no further.
    is_forwarded: bool,
}

impl Rpc for Reserve {
    const NAME: &str = "reserve";
    type Response = ();

    async fn handle(self, node: &Node) -> Result<()> {
        if node.admits_all {
            return Ok(());
        }
        let nodes = node.cell_loads();
        let Some(mut capacity) = Capacity::of(&nodes) else { return Ok(()) };
        node.ratchet.lock().unwrap().apply(clock::now(), &nodes, &mut capacity.headroom);
        let is_serving_host = |it: &&NodeLoad| it.serving && it.info.peer_address.is_some();
        if let Some(coordinator) = nodes.iter().find(is_serving_host)
            && coordinator.info.id != node.info.id
            && !self.is_forwarded
            && let Ok(target) = node.target(&coordinator.info)
        {
            let forwarded = Reserve { is_forwarded: true, ..self };
            let call = node.call_at(&target, &forwarded);
            match tokio::time::timeout(COORDINATOR_TIMEOUT, call).await {
                Ok(Err(error)) if error.code() != ProblemCode::Overloaded => {}
                Ok(decision) => return decision,
                Err(_timed_out) => {}
            }
        }
        let mut reservations = node.reservations.lock().unwrap();
        reservations
            .reserve(clock::now(), &capacity, self.demand, self.watched, self.request)
            .map_err(|shortage| {
                Error::overloaded(format_args!(
                    "cell {} has no room for {shortage}",
                    node.info.cell
                ))
            })
    }
}

/// Has a cell give back the spectators' places of a request that has failed.
#[derive(Clone, Serialize, Deserialize)]
pub struct Release {
    request: RequestId,
    is_forwarded: bool,
}

impl Rpc for Release {
    const NAME: &str = "release";
    type Response = ();

    async fn handle(self, node: &Node) -> Result<()> {
        node.reservations.lock().unwrap().passes.release(self.request);
        if !self.is_forwarded {
            // Any host may have decided, if the coordinator was slow.
            let forwarded = Release { is_forwarded: true, ..self };
            let mut others = node.own_hosts();
            others.retain(|host| !node.is_me(host) && !node.membership.liveness().suspects(host));
            let targets: Vec<_> = others.iter().filter_map(|host| node.target(host).ok()).collect();
            join_all(targets.iter().map(|target| node.call_at(target, &forwarded))).await;
        }
        Ok(())
    }
}

impl Node {
    /// Gives back what `request` was granted in `cell`. If that fails, it lapses by itself.
    pub(crate) async fn release(&self, cell: CellId, request: RequestId) {
        let release = Release { request, is_forwarded: false };
        tokio::time::timeout(RELEASE_TIMEOUT, self.call_cell(cell, &release)).await.ok();
    }

    /// Sets room aside in `cell`, or fails with `overloaded`. A cell that cannot be asked admits
    /// it.
    pub(crate) async fn admit(
        &self,
        cell: CellId,
        demand: Demand,
        request: RequestId,
    ) -> Result<()> {
        self.reserve(cell, Reserve { demand, watched: None, request, is_forwarded: false }).await
    }

    /// The same for spectators.
    pub(crate) async fn admit_spectators(
        &self,
        cell: CellId,
        count: u32,
        watched: Watched,
        request: RequestId,
    ) -> Result<()> {
        let (demand, watched) = (Demand::Spectators(count), Some(watched));
        self.reserve(cell, Reserve { demand, watched, request, is_forwarded: false }).await
    }

    async fn reserve(&self, cell: CellId, reserve: Reserve) -> Result<()> {
        let demand = reserve.demand;
        match self.call_cell(cell, &reserve).await {
            Err(error) if error.code() == ProblemCode::Overloaded => {
                metrics::counter!("ironfield_admission_refusals_total", "kind" => demand.kind())
                    .increment(1);
                Err(error)
            }
            _ => Ok(()),
        }
    }

    /// What this node carries at present, for its gossip.
    pub(crate) fn own_load(&self) -> Load {
        let (edge, (clients, socket_clients)) = (self.edge.stats(), self.edge.client_limits());
        let core = self.host.as_ref().map(|host| &host.core);
        let groups: Vec<_> = core.into_iter().flat_map(|core| core.group_sizes()).collect();
        let threads_short_of_packets =
            if edge.packet_limit > 0 { edge.congested_threads } else { 0 };
        let reading = Reading {
            at: clock::now(),
            link: (1000 * threads_short_of_packets / self.edge.threads()) as u64,
            players: edge.players as u64,
            edge: Duration::from_micros(edge.processor_us.saturating_sub(edge.sheddable_us)),
            host: core.map_or(Duration::ZERO, |core| core.processor_time()),
        };
        let mut meter = self.effort.lock().unwrap();
        let (groups, effort) = (meter.measure_groups(reading.at, &groups), meter.measure(reading));
        Load {
            effort,
            limits: NodeLimits {
                edge_threads: if clients > 0 { self.edge.threads() as u64 } else { 0 },
                cores: *CORES,
                clients: clients as u64,
                socket_clients: socket_clients as u64,
                rooms: self.host.as_ref().map_or(0, |host| host.rooms_max as u64),
                has_raw_sender: self.edge.has_raw_sender(),
            },
            players: edge.players as u64,
            spectators: edge.spectators as u64,
            socket_clients: edge.socket_clients as u64,
            spectator_packets: edge.spectator_packets as u64,
            spectators_arrived: edge.spectators_arrived,
            groups,
        }
    }

    fn cell_loads(&self) -> Vec<NodeLoad> {
        self.membership.loads(self.status(), self.own_load())
    }

    pub(crate) fn cell_load(&self) -> Option<CellLoad> {
        let capacity = Capacity::of(&self.cell_loads())?;
        Some(capacity.load(self.reservations.lock().unwrap().promised(clock::now(), &capacity)))
    }

    /// Sets the gauges that say how full the cell is. Only a host hears from every node.
    pub(crate) fn publish_cell_capacity(&self) {
        let capacity = self.host.as_ref().and_then(|_| Capacity::of(&self.cell_loads()));
        let Some(capacity) = capacity else { return };
        let promised = self.reservations.lock().unwrap().promised(clock::now(), &capacity);
        gauge!("ironfield_cell_clients").set(promised.clients() as f64);
        gauge!("ironfield_cell_rooms").set(promised.rooms as f64);
        let as_gauge = |limit: Option<u64>| limit.map_or(f64::INFINITY, |limit| limit as f64);
        gauge!("ironfield_cell_clients_max").set(as_gauge(capacity.clients_max));
        gauge!("ironfield_cell_rooms_max").set(as_gauge(capacity.rooms_max));
        gauge!("ironfield_cell_spectators_ratio").set(
            promised.spectator_packets as f64 / as_gauge(capacity.spectator_packets_max).max(1.0),
        );
        gauge!("ironfield_cell_busy_ratio").set(self.busy_ratio().unwrap_or_default());
    }

    /// The share of its scarcest resource that the cell would use with one machine or zone gone.
    pub(crate) fn busy_ratio(&self) -> Option<f64> {
        Some(Capacity::of(&self.cell_loads())?.headroom.used_percent as f64 / 100.0)
    }
}
