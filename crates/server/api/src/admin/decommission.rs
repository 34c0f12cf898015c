//! Decommissioning a host: it is given up, hands everything over, is drained and is removed.
//!
//! The command only puts the request in the cell's register. The hosts that stay take each further step
//! when it is safe, so nothing depends on the caller, or on any one host, staying alive.

use crate::admin::drain::{self, Drain};
use crate::admin::removal::{Inquiry, forget};
use crate::admin::{ReadVersion, ensure_stopped, nothing_changed};
use crate::rpc::Rpc;
use crate::rpc::members::RunOf;
use crate::{Error, Node, Result};
use futures_util::future::join_all;
use ironfield_core_host::{Call, Health};
use ironfield_protocol::api::{Decommission, DecommissionState, NodeState};
use ironfield_protocol::{CellId, NodeId};
use serde::{Deserialize, Serialize};
use std::time::Duration;

const STEP_EVERY: Duration = Duration::from_millis(500);

/// Every host but the lowest only stands in for that one, and looks this seldom.
const STAND_IN_EVERY: Duration = Duration::from_secs(15);

impl Node {
    pub(crate) async fn decommission(&self, cell: CellId, host: NodeId) -> Result<Decommission> {
        let as_of = self.call_cell(cell, &ReadVersion::Host(host)).await?;
        self.call_cell(cell, &Request { host, as_of }).await
    }

    /// Takes the next step for each host that is leaving. Never returns.
    pub(crate) async fn keep_decommissioning(&self) {
        let mut waited = Duration::ZERO;
        loop {
            tokio::time::sleep(STEP_EVERY).await;
            if self.host().is_ok_and(|host| host.core.given_up().is_empty()) {
                waited = Duration::ZERO;
                continue;
            }
            waited += STEP_EVERY;
            let Ok(own) = self.overview().await else { continue };
            let mut staying =
                own.hosts.iter().filter(|it| it.heard && it.health != Health::GivenUp);
            let rank = staying.position(|it| it.id == self.info.id);
            if rank.is_some_and(|rank| rank == 0 || waited >= STAND_IN_EVERY) {
                let leaving = own.departures.requested.iter().chain(&own.departures.removed);
                let members = leaving.filter(|&&host| self.own_host(host).is_some());
                let outcomes = join_all(members.map(|&host| advance(self, host))).await;
                for error in outcomes.into_iter().filter_map(Result::err) {
                    tracing::info!(%error, "cannot finish decommissioning a host yet");
                }
                waited = Duration::ZERO;
            }
        }
    }
}

async fn advance(node: &Node, id: NodeId) -> Result<()> {
    let run = RunOf(id).handle(node).await?;
    let mut inquiry = Inquiry::hold(node, id).await;
    // So it is, too, when a removed host has been started on its old disk, and has joined the list before it stopped.
    if !inquiry.case().is_surely_removed() {
        let may_go = |it: &Inquiry| it.case().is_requested() && obstacle(it, id).is_none();
        let needs_drain = inquiry
            .evidence
            .report_of(id)
            .is_some_and(|it| it.status.state != NodeState::Draining || it.status.clients > 0);
        if needs_drain && may_go(&inquiry) {
            node.call(&node.own_member(id)?, &Drain(run)).await?;
            inquiry = Inquiry::hold(node, id).await;
        }
        if !may_go(&inquiry) {
            return Ok(());
        }
        inquiry.record(node).await?;
    }
    // A host that runs stops when it hears of its removal.
    ensure_stopped(node, id).await?;
    forget(node, id, run).await
}

fn obstacle(inquiry: &Inquiry, id: NodeId) -> Option<String> {
    let is_serving = inquiry.evidence.report_of(id).is_some_and(|it| !it.is_leaving);
    inquiry.objection().or_else(|| drain::objection(&inquiry.evidence, id).filter(|_| is_serving))
}

/// Asks a cell to decommission a host, unless something has been decided about it since this version.
#[derive(Clone, Serialize, Deserialize)]
pub struct Request {
    host: NodeId,
    as_of: u64,
}

impl Rpc for Request {
    const NAME: &str = "decommission";
    type Response = Decommission;

    async fn handle(self, node: &Node) -> Result<Decommission> {
        let Request { host, as_of } = self;
        let inquiry = Inquiry::hold(node, host).await;
        let progress = progress(node, host, &inquiry)?;
        // A removal that these hosts have recorded may be that of an earlier host with this id.
        if has_a_removal(&inquiry, host) && !inquiry.case().is_surely_removed() {
            return Err(cannot_tell(host));
        }
        if progress.state != DecommissionState::InService {
            return Ok(progress);
        }
        if node.own_host(host).is_none() {
            return Err(nothing_changed(format_args!(
                "node {host} is a gateway, and leaves by itself when it is stopped"
            )));
        }

        node.command_hosts(Call::Decommission(host), as_of).await?;
        ReadProgress(host).handle(node).await
    }
}

/// Asks a host how far another's decommissioning has come.
#[derive(Clone, Serialize, Deserialize)]
pub struct ReadProgress(pub NodeId);

impl Rpc for ReadProgress {
    const NAME: &str = "decommission-progress";
    type Response = Decommission;

    async fn handle(self, node: &Node) -> Result<Decommission> {
        progress(node, self.0, &Inquiry::hold(node, self.0).await)
    }
}

fn progress(node: &Node, id: NodeId, inquiry: &Inquiry) -> Result<Decommission> {
    let (case, evidence) = (inquiry.case(), &inquiry.evidence);
    let is_unknown_to_all = case.sees_every_newcomer() && evidence.hosts_that_hear(id).is_empty();
    let (state, waits_for) = match node.own_member(id) {
        Err(_) if case.is_recorded() => (DecommissionState::Removed, None),
        Err(_) if !is_unknown_to_all || has_a_removal(inquiry, id) => return Err(cannot_tell(id)),
        Err(_) if node.membership.view().removed().any(|it| it == id) => {
            (DecommissionState::Removed, None)
        }
        Err(unknown) => return Err(unknown),
        Ok(_) if has_a_removal(inquiry, id) => (DecommissionState::Leaving, None),
        Ok(_) if evidence.cores().any(|(_, core)| core.departures.requested.contains(&id)) => {
            (DecommissionState::Leaving, obstacle(inquiry, id))
        }
        Ok(_) => (DecommissionState::InService, None),
    };
    Ok(Decommission { state, waits_for })
}

fn has_a_removal(inquiry: &Inquiry, id: NodeId) -> bool {
    inquiry.evidence.cores().any(|(_, core)| core.departures.removed.contains(&id))
}

fn cannot_tell(id: NodeId) -> Error {
    Error::unavailable(format_args!(
        "the hosts that answer cannot tell whether a new host has the id {id}; ask again, at a node that \
         reaches the whole cell"
    ))
}
