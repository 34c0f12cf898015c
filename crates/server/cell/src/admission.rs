//! Measures this node's load, and carries requests for room to the cell's coordinator.
//! [`ironfield_core_control::admission`] makes the decisions.

use crate::monitor::{CellMonitor, OwnBlock};
use crate::telemetry::starvation::edges_waiting;
use crate::telemetry::usage::processor_time;
use futures_util::future::{join_all, maybe_done};
use ironfield_core_control::admission::blocks::{Grant, RENEW_EVERY, Renewal};
use ironfield_core_control::admission::capacity::Capacity;
use ironfield_core_control::admission::demand::{Demand, RequestId, Watched};
use ironfield_core_control::admission::effort::Reading;
use ironfield_core_control::admission::limit;
use ironfield_core_control::admission::reservations::HOLD_EVERY;
use ironfield_protocol::api::{CellLoad, ProblemCode};
use ironfield_protocol::format::Format;
use ironfield_protocol::{CellId, NodeInfo};
use ironfield_server_membership::{Load, NodeLimits, NodeLoad};
use ironfield_server_rpc::{Error, Result, Rpc};
use metrics::gauge;
use serde::{Deserialize, Serialize};
use std::convert::Infallible;
use std::pin::pin;
use std::time::Duration;

/// How long a host waits for the coordinator before it sees what it may decide alone. It is short, because
/// spectators must still get their passes promptly just after the coordinator has died.
const COORDINATOR_TIMEOUT: Duration = Duration::from_millis(250);

/// A match waits this long for a coordinator, which is time for one to die and for the next to become sure of the room.
const WAIT_MAX: Duration = Duration::from_secs(8);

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
        let cell = node.info.cell;
        tokio::time::timeout(WAIT_MAX, node.decide(&self)).await.unwrap_or_else(|_| {
            Err(Error::overloaded(format_args!(
                "cell {cell} cannot tell at present how much room it has"
            )))
        })
    }
}

/// Has a cell go on counting a match that it has admitted, and that is slow to be made.
#[derive(Clone, Serialize, Deserialize)]
pub struct Hold {
    demand: Demand,
    is_forwarded: bool,
}

impl Rpc for Hold {
    const NAME: &str = "hold";
    const SINCE: Format = Format(5);
    type Server = CellMonitor;
    type Response = ();

    async fn handle(self, node: &CellMonitor) -> Result<()> {
        let forwarded = Hold { is_forwarded: true, ..self };
        if !node.admits_all
            && (self.is_forwarded || node.ask_coordinator(&forwarded).await.is_none())
        {
            node.reservations.lock().unwrap().hold(node.now(), self.demand);
        }
        Ok(())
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
        let asked = tokio::time::timeout(COORDINATOR_TIMEOUT, node.ask_coordinator(&forwarded));
        if !is_final && let Ok(Some(decision)) = asked.await {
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
    fn coordinator(&self) -> Option<NodeInfo> {
        let mut members = self.membership.members(self.own_status()).into_iter();
        members.find(|it| it.status.serving && it.info.peer_address.is_some()).map(|it| it.info)
    }

    /// The coordinator's decision, unless this host is the coordinator or cannot reach it.
    async fn ask_coordinator<R: Rpc>(&self, request: &R) -> Option<Result<R::Response>> {
        let target = self.target(&self.coordinator().filter(|it| !self.is_me(it))?).ok()?;
        match self.call_at(&target, request).await {
            Err(error) if error.code() != ProblemCode::Overloaded => None,
            decision => Some(decision),
        }
    }

    /// Waits until the coordinator has decided, or this host can.
    async fn decide(&self, request: &Reserve) -> Result<()> {
        let forwarded = Reserve { is_forwarded: true, ..*request };
        loop {
            let mut asked = pin!(maybe_done(async {
                if request.is_forwarded { None } else { self.ask_coordinator(&forwarded).await }
            }));
            tokio::time::timeout(COORDINATOR_TIMEOUT, &mut asked).await.ok();
            let prompt = asked.as_mut().output_mut().cloned().flatten();
            if let Some(decision) = prompt.or_else(|| self.decide_here(request)) {
                return decision;
            }
            asked.as_mut().await;
            if let Some(decision) = asked.take_output().flatten() {
                return decision;
            }
            tokio::time::sleep(COORDINATOR_TIMEOUT).await;
        }
    }

    /// This host's own decision, unless it must wait for a coordinator's.
    fn decide_here(&self, request: &Reserve) -> Option<Result<()>> {
        let Some(capacity) = self.capacity_to_admit() else { return Some(Ok(())) };
        let (now, mut reservations) = (self.now(), self.reservations.lock().unwrap());
        if reservations.must_wait(now, &capacity, request.demand) {
            return None;
        }
        let decision =
            reservations.reserve(now, &capacity, request.demand, request.watched, request.request);
        Some(decision.map_err(|shortage| {
            Error::overloaded(format_args!("cell {} has no room for {shortage}", self.info.cell))
        }))
    }

    /// The cell's capacity, or `None` if that is not known yet.
    fn capacity_to_admit(&self) -> Option<Capacity> {
        if !self.coordinator().is_some_and(|it| self.is_me(&it)) {
            self.reservations.lock().unwrap().note_deferring(self.now());
        }
        let nodes = self.cell_loads();
        let mut capacity = Capacity::of(&nodes)?;
        self.limit.lock().unwrap().apply(self.now(), &nodes, &mut capacity);
        Some(capacity)
    }

    /// Follows the cell's load, since any host may be the next coordinator. Never returns.
    pub(crate) async fn keep_limit(&self) {
        loop {
            self.capacity_to_admit();
            tokio::time::sleep(limit::STEP).await;
        }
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

    /// Sets room aside in `cell`. It fails with `overloaded` if there is none, and otherwise if the cell cannot be asked.
    pub async fn admit(&self, cell: CellId, demand: Demand, request: RequestId) -> Result<()> {
        self.reserve(cell, Reserve { demand, watched: None, request, is_forwarded: false }).await
    }

    /// Keeps the room that `cell` has just set aside from lapsing, until this is dropped.
    pub async fn keep_holding(&self, cell: CellId, demand: Demand) -> Infallible {
        loop {
            tokio::time::sleep(HOLD_EVERY).await;
            self.call_cell(cell, &Hold { demand, is_forwarded: false }).await.ok();
        }
    }

    /// Sets room aside for spectators, or fails with `overloaded`. A cell that cannot be asked admits them.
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
        match self.reserve(cell, Reserve { demand, watched, request, is_forwarded: false }).await {
            Err(error) if error.code() == ProblemCode::Overloaded => Err(error),
            _ => Ok(()),
        }
    }

    async fn reserve(&self, cell: CellId, reserve: Reserve) -> Result<()> {
        self.call_cell(cell, &reserve).await.inspect_err(|error| {
            if error.code() == ProblemCode::Overloaded {
                let kind = reserve.demand.kind();
                metrics::counter!("ironfield_admission_refusals_total", "kind" => kind)
                    .increment(1);
            }
        })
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
                packets: edge.packet_rate as u64,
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
            seat_turns_max: core.and(self.limit.lock().unwrap().kept()),
            groups,
        }
    }

    fn cell_loads(&self) -> Vec<NodeLoad> {
        self.membership.loads(self.own_status(), self.own_load())
    }

    pub(crate) fn cell_load(&self) -> Option<CellLoad> {
        let capacity = self.capacity_to_admit()?;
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
