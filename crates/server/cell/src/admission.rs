//! Measures this node's load, and carries requests for room to the cell's coordinator.
//! [`ironfield_core_control::admission`] makes the decisions.

use crate::monitor::{CellMonitor, OwnBlock};
use crate::telemetry::starvation::edges_waiting;
use crate::telemetry::usage::processor_time;
use futures_util::future::join_all;
use ironfield_core_control::admission::blocks::{Grant, RENEW_EVERY, Renewal};
use ironfield_core_control::admission::capacity::Capacity;
use ironfield_core_control::admission::demand::{Demand, RequestId, Watched};
use ironfield_core_control::admission::effort::Reading;
use ironfield_protocol::CellId;
use ironfield_protocol::api::{CellLoad, ProblemCode};
use ironfield_protocol::format::Format;
use ironfield_server_membership::{Load, NodeLimits, NodeLoad};
use ironfield_server_rpc::{Error, Result, Rpc};
use metrics::gauge;
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// How long a host waits for the coordinator before it decides alone. It is short, because
/// spectators must still get their passes promptly just after the coordinator has died.
const COORDINATOR_TIMEOUT: Duration = Duration::from_millis(250);

/// How long a refusal waits for a cell to give back the room that its request had taken.
const RELEASE_TIMEOUT: Duration = Duration::from_secs(2);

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
    type Server = CellMonitor;
    type Response = ();

    async fn handle(self, node: &CellMonitor) -> Result<()> {
        if node.admits_all {
            return Ok(());
        }
        let forwarded = Reserve { is_forwarded: true, ..self };
        if !self.is_forwarded
            && let Some(decision) = node.ask_coordinator(&forwarded).await
        {
            return decision;
        }
        let Some(capacity) = node.capacity_to_admit() else { return Ok(()) };
        let mut reservations = node.reservations.lock().unwrap();
        reservations
            .reserve(node.now(), &capacity, self.demand, self.watched, self.request)
            .map_err(|shortage| {
                Error::overloaded(format_args!(
                    "cell {} has no room for {shortage}",
                    node.info.cell
                ))
            })
    }
}

/// Asks a host whether a node may have a new block of places for spectators.
#[derive(Clone, Serialize, Deserialize)]
pub struct RenewBlock {
    renewal: Renewal,
    is_forwarded: bool,
}

impl Rpc for RenewBlock {
    const NAME: &str = "renew-block";
    const SINCE: Format = Format(4);
    type Server = CellMonitor;
    type Response = bool;

    async fn handle(self, node: &CellMonitor) -> Result<bool> {
        if node.admits_all {
            return Ok(true);
        }
        let (is_final, forwarded) = (self.is_forwarded, RenewBlock { is_forwarded: true, ..self });
        if !is_final && let Some(decision) = node.ask_coordinator(&forwarded).await {
            return decision;
        }
        let Some(capacity) = node.capacity_to_admit() else { return Ok(false) };
        Ok(node.reservations.lock().unwrap().renew_block(node.now(), &capacity, &forwarded.renewal))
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
    type Server = CellMonitor;
    type Response = ();

    async fn handle(self, node: &CellMonitor) -> Result<()> {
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

impl CellMonitor {
    /// The coordinator's decision, unless this host is the coordinator or must decide alone.
    async fn ask_coordinator<R: Rpc>(&self, request: &R) -> Option<Result<R::Response>> {
        let members = self.membership.members(self.own_status());
        let coordinator =
            members.iter().find(|it| it.status.serving && it.info.peer_address.is_some());
        let target = self.target(&coordinator.filter(|it| !self.is_me(&it.info))?.info).ok()?;
        match tokio::time::timeout(COORDINATOR_TIMEOUT, self.call_at(&target, request))
            .await
            .ok()?
        {
            Err(error) if error.code() != ProblemCode::Overloaded => None,
            decision => Some(decision),
        }
    }

    /// The cell's capacity, or `None` if that is not known yet.
    fn capacity_to_admit(&self) -> Option<Capacity> {
        let nodes = self.cell_loads();
        let mut capacity = Capacity::of(&nodes)?;
        self.ratchet.lock().unwrap().apply(self.now(), &nodes, &mut capacity.headroom);
        Some(capacity)
    }

    /// Reports the passes that were issued from this node's block, and renews it, while spectators keep coming.
    pub(crate) async fn keep_renewing_block(&self) {
        let OwnBlock { block, is_wanted, is_half_used } = &self.own_block;
        loop {
            is_wanted.notified().await;
            let Some(renewal) = block.lock().unwrap().renew(self.info.id) else { continue };
            let (asked_at, request) = (self.now(), RenewBlock { renewal, is_forwarded: false });
            let is_granted = self.call_cell(self.info.cell, &request).await.unwrap_or(false);
            block.lock().unwrap().on_renewed(asked_at, &request.renewal, is_granted);
            tokio::time::timeout(RENEW_EVERY, is_half_used.notified()).await.ok();
        }
    }

    fn take_from_block(&self, grant: Grant) -> bool {
        let mut block = self.own_block.block.lock().unwrap();
        let is_taken = block.take(self.now(), grant);
        self.own_block.is_wanted.notify_one();
        if block.is_half_used() {
            self.own_block.is_half_used.notify_one();
        }
        is_taken
    }

    /// Gives back what `request` was granted in `cell`. If that fails, it lapses by itself.
    pub async fn release(&self, cell: CellId, request: RequestId) {
        self.own_block.block.lock().unwrap().release(request);
        let release = Release { request, is_forwarded: false };
        tokio::time::timeout(RELEASE_TIMEOUT, self.call_cell(cell, &release)).await.ok();
    }

    /// Sets room aside in `cell`, or fails with `overloaded`. A cell that cannot be asked admits
    /// it.
    pub async fn admit(&self, cell: CellId, demand: Demand, request: RequestId) -> Result<()> {
        self.reserve(cell, Reserve { demand, watched: None, request, is_forwarded: false }).await
    }

    /// The same for spectators.
    pub async fn admit_spectators(
        &self,
        cell: CellId,
        count: u32,
        watched: Watched,
        request: RequestId,
    ) -> Result<()> {
        let has_blocks =
            cell == self.info.cell && self.membership.versions().in_use() >= RenewBlock::SINCE;
        if has_blocks && self.take_from_block(Grant { count, watched, request }) {
            return Ok(());
        }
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
        let (now, mut meter) = (self.now(), self.effort.lock().unwrap());
        let read = || {
            let on_edges = Duration::from_micros(edge.processor_us);
            let host = core.map_or(Duration::ZERO, |core| core.processor_time());
            Reading {
                at: now,
                link: (1000 * threads_short_of_packets / self.edge.threads()) as u64,
                players: edge.players as u64,
                spectators: edge.spectators as u64,
                edge: on_edges.saturating_sub(Duration::from_micros(edge.sheddable_us)),
                sheddable: Duration::from_micros(edge.sheddable_us),
                host,
                other: processor_time().saturating_sub(on_edges + host),
                waiting: edges_waiting(),
            }
        };
        let (groups, effort) = (meter.measure_groups(now, &groups), meter.measure(now, read));
        Load {
            effort,
            limits: NodeLimits {
                edge_threads: if clients > 0 { self.edge.threads() as u64 } else { 0 },
                cores: self.cores.threads() as u64,
                millicores: self.cores.millicores,
                has_own_cores: self.cores.is_own,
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
            processors: *self.processors.lock().unwrap(),
            groups,
        }
    }

    fn cell_loads(&self) -> Vec<NodeLoad> {
        self.membership.loads(self.own_status(), self.own_load())
    }

    pub(crate) fn cell_load(&self) -> Option<CellLoad> {
        let capacity = Capacity::of(&self.cell_loads())?;
        Some(capacity.load(self.reservations.lock().unwrap().promised(self.now(), &capacity)))
    }

    /// Sets the gauges that say how full the cell is. Only a host hears from every node.
    pub(crate) fn publish_cell_capacity(&self) {
        let capacity = self.host.as_ref().and_then(|_| Capacity::of(&self.cell_loads()));
        let Some(capacity) = capacity else { return };
        let promised = self.reservations.lock().unwrap().promised(self.now(), &capacity);
        gauge!("ironfield_cell_clients").set(promised.clients() as f64);
        gauge!("ironfield_cell_rooms").set(promised.rooms as f64);
        let as_gauge = |limit: Option<u64>| limit.map_or(f64::INFINITY, |limit| limit as f64);
        gauge!("ironfield_cell_clients_max").set(as_gauge(capacity.clients_max));
        gauge!("ironfield_cell_rooms_max").set(as_gauge(capacity.rooms_max));
        gauge!("ironfield_cell_spectators_ratio").set(
            promised.spectator_packets as f64 / as_gauge(capacity.spectator_packets_max).max(1.0),
        );
        gauge!("ironfield_cell_skew_ratio").set(capacity.headroom.skew_percent as f64 / 100.0);
        gauge!("ironfield_cell_busy_ratio").set(self.busy_ratio().unwrap_or_default());
    }

    /// The share of its scarcest resource that the cell would use with one machine or zone gone.
    pub(crate) fn busy_ratio(&self) -> Option<f64> {
        Some(Capacity::of(&self.cell_loads())?.headroom.used_percent as f64 / 100.0)
    }
}
