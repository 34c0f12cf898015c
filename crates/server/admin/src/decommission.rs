//! Decommissioning a host: it is given up, hands everything over, is drained and is removed.
//!
//! The command only puts the request in the cell's register. The hosts that stay take each further step
//! when it is safe, so nothing depends on the caller, or on any one host, staying alive.

use crate::admin::Admin;
use crate::drain::Drain;
use crate::removal::{forget, inquire, record};
use crate::stopped::ensure_stopped;
use crate::versions::ReadVersion;
use futures_util::future::join_all;
use ironfield_core_control::decommission::{NoProgress, is_due_to_act};
use ironfield_core_control::removal::Inquiry;
use ironfield_core_host::Call;
use ironfield_protocol::api::{Decommission, DecommissionState};
use ironfield_protocol::{CellId, NodeId};
use ironfield_server_rpc::error::nothing_changed;
use ironfield_server_rpc::members::RunOf;
use ironfield_server_rpc::{Error, Result, Rpc};
use serde::{Deserialize, Serialize};
use std::time::Duration;

const STEP_EVERY: Duration = Duration::from_millis(500);

impl Admin {
    pub async fn decommission(&self, cell: CellId, host: NodeId) -> Result<Decommission> {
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
            if is_due_to_act(&own, self.info.id, waited) {
                if own.departures.destroyed.iter().any(|it| own.departures.requested.contains(it))
                    && let Err(error) = self.seal_after_destruction().await
                {
                    tracing::info!(%error, "cannot seal a group yet");
                }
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

async fn advance(node: &Admin, id: NodeId) -> Result<()> {
    let run = RunOf(id).handle(node).await?;
    let mut inquiry = inquire(node, id).await;
    // So it is, too, when a removed host has been started on its old disk, and has joined the list before it stopped.
    if !inquiry.case().is_surely_removed() {
        if inquiry.needs_drain() && inquiry.may_go() {
            node.call(&node.own_member(id)?, &Drain(run)).await?;
            inquiry = inquire(node, id).await;
        }
        if !inquiry.may_go() {
            return Ok(());
        }
        record(node, &inquiry).await?;
    }
    // A host that runs stops when it hears of its removal.
    ensure_stopped(node, id).await?;
    forget(node, id, run).await
}

/// Asks a cell to decommission a host, unless something has been decided about it since this version.
#[derive(Clone, Serialize, Deserialize)]
pub struct Request {
    host: NodeId,
    as_of: u64,
}

impl Rpc for Request {
    const NAME: &str = "decommission";
    type Server = Admin;
    type Response = Decommission;

    async fn handle(self, node: &Admin) -> Result<Decommission> {
        let Request { host, as_of } = self;
        let inquiry = inquire(node, host).await;
        let progress = progress(node, &inquiry)?;
        // A removal that these hosts have recorded may be that of an earlier host with this id.
        if inquiry.has_a_removal() && !inquiry.case().is_surely_removed() {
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
    type Server = Admin;
    type Response = Decommission;

    async fn handle(self, node: &Admin) -> Result<Decommission> {
        progress(node, &inquire(node, self.0).await)
    }
}

fn progress(node: &Admin, inquiry: &Inquiry) -> Result<Decommission> {
    inquiry.progress(&node.membership.view()).map_err(|why| match why {
        NoProgress::CannotTell => cannot_tell(inquiry.id),
        NoProgress::NoSuchNode => node.no_such_node(inquiry.id),
    })
}

fn cannot_tell(id: NodeId) -> Error {
    Error::unavailable(format_args!(
        "the hosts that answer cannot tell whether a new host has the id {id}; ask again, at a node that \
         reaches the whole cell"
    ))
}
