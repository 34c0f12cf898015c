//! Takes the [steps](ironfield_core_control::decommission) by which a host leaves its cell for good.

use crate::admin::ReadVersion;
use crate::drain::Drain;
use crate::error::{Result, nothing_changed};
use crate::hosts::ensure_stopped;
use crate::members::RunOf;
use crate::node::Node;
use crate::removal::{forget, inquire, record};
use crate::rpc::Rpc;
use futures_util::future::join_all;
use ironfield_core_control::decommission::{Step, due};
use ironfield_core_host::Call;
use ironfield_protocol::api::{Decommission, DecommissionState};
use ironfield_protocol::format::{Format, Needs};
use ironfield_protocol::{CellId, NodeId};
use serde::{Deserialize, Serialize};
use std::time::Duration;

const STEP_EVERY: Duration = Duration::from_millis(500);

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
            if let Some(leaving) = due(self.info.id, &own, waited) {
                let members = leaving.into_iter().filter(|&host| self.own_host(host).is_some());
                let outcomes = join_all(members.map(|host| advance(self, host))).await;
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
    let mut was_just_drained = false;
    loop {
        let inquiry = inquire(node, id).await;
        match inquiry.next_step(was_just_drained) {
            Step::Wait => return Ok(()),
            Step::Drain => node.call(&node.own_member(id)?, &Drain(run)).await?,
            Step::Record => break record(node, &inquiry).await?,
            Step::Forget => break,
        }
        was_just_drained = true;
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
    const SINCE: Format = Format(2);
    type Response = Decommission;

    async fn handle(self, node: &Node) -> Result<Decommission> {
        let Request { host, as_of } = self;
        let progress = ReadProgress(host).handle(node).await?;
        if progress.state != DecommissionState::InService {
            return Ok(progress);
        }
        if node.own_host(host).is_none() {
            return Err(nothing_changed(format_args!(
                "node {host} is a gateway, and leaves by itself when it is stopped"
            )));
        }
        let format = Needs::met_by(node.membership.versions().in_use()).ok_or_else(|| {
            nothing_changed(
                "the cell still uses format 1; finish its upgrade, or use `give-up` and `remove`",
            )
        })?;
        node.command_hosts(Call::Decommission(format, host), as_of, Some(host)).await?;
        ReadProgress(host).handle(node).await
    }
}

/// Asks a host how far another's decommissioning has come.
#[derive(Clone, Serialize, Deserialize)]
pub struct ReadProgress(pub NodeId);

impl Rpc for ReadProgress {
    const NAME: &str = "decommission-progress";
    const SINCE: Format = Format(2);
    type Response = Decommission;

    async fn handle(self, node: &Node) -> Result<Decommission> {
        let id = self.0;
        let inquiry = inquire(node, id).await;
        let has_tombstone = node.membership.view().removed().any(|it| it == id);
        let progress = inquiry.progress(node.own_member(id).is_ok(), has_tombstone);
        progress.ok_or_else(|| node.no_such_node(id))
    }
}
