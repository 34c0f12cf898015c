//! Carries out [what a cell does about dead hosts](ironfield_core_control::dead_hosts).
//!
//! Silence and the word that a machine is destroyed both end in a record in the register. The steps of
//! [`decommission`](crate::decommission) follow from that, at whichever hosts are running.

use crate::admin::Admin;
use crate::decommission::ReadProgress;
use crate::removal::{inquire, remove};
use crate::stopped::{LOOK_AGAIN_AFTER, SILENCE_NOTICED_WITHIN, gather_about};
use crate::versions::ReadVersion;
use ironfield_core_control::dead_hosts::{Disbelief, overdue};
use ironfield_core_host::Call;
use ironfield_protocol::api::{Decommission, DecommissionState, ProblemCode};
use ironfield_protocol::format::{Format, Needs};
use ironfield_protocol::{CellId, NodeId};
use ironfield_server_cell::health::gather;
use ironfield_server_membership::RunId;
use ironfield_server_rpc::error::nothing_changed;
use ironfield_server_rpc::members::RunOf;
use ironfield_server_rpc::{Error, Result, Rpc};
use serde::{Deserialize, Serialize};
use std::time::Duration;
use tokio::time::{Instant, sleep};

/// A host looks for silent ones this many times within its patience, and no more than once a second.
const LOOKS: u32 = 30;

impl Admin {
    /// Decommissions each host that has been silent for `patience`, once it can go. Never returns.
    pub(crate) async fn keep_removing_silent_hosts(&self, patience: Duration) {
        loop {
            sleep((patience / LOOKS).max(Duration::from_secs(1))).await;
            let Ok(own) = self.overview().await else { continue };
            for host in overdue(&own, patience) {
                let inquiry = inquire(self, host).await;
                if !inquiry.is_abandoned(patience) {
                    if let Some(why) = inquiry.objection() {
                        tracing::info!(%host, why, "cannot remove a silent host yet");
                    }
                    continue;
                }
                let as_of = inquiry.case().version(host);
                match self.command_hosts(Call::Decommission(host), as_of).await {
                    Ok(()) => tracing::warn!(%host, "removing a host that has stayed silent"),
                    Err(error) => tracing::info!(%host, %error, "cannot remove a silent host yet"),
                }
            }
        }
    }

    /// Seals the groups that destroyed machines have left without a majority.
    pub(crate) async fn seal_after_destruction(&self) -> Result<()> {
        for (group, term) in gather(self).await.groups_to_seal() {
            self.command_hosts(Call::AcceptDamage(group), term).await?;
            tracing::warn!(%group, "sealed a group, since most of its machines are destroyed");
        }
        Ok(())
    }

    /// Says that the machine of node `id` is destroyed.
    pub async fn note_destroyed(&self, cell: CellId, id: NodeId) -> Result<Decommission> {
        let as_of = self.call_cell(cell, &ReadVersion::Host(id)).await?;
        match self.call_cell(cell, &RunOf(id)).await {
            Ok(run) => self.call_cell(cell, &Destroyed { id, run, as_of }).await,
            // It may have been removed.
            Err(error) if error.code() == ProblemCode::NotFound => {
                self.call_cell(cell, &ReadProgress(id)).await
            }
            Err(error) => Err(error),
        }
    }

    /// Hosts take a moment to notice that a machine has gone.
    async fn ensure_unheard(&self, id: NodeId) -> Result<()> {
        let deadline = Instant::now() + SILENCE_NOTICED_WITHIN;
        loop {
            match gather_about(self, id).await.disbelief(id) {
                None => return Ok(()),
                Some(_) if Instant::now() < deadline => sleep(LOOK_AGAIN_AFTER).await,
                Some(why @ Disbelief::Refused(_)) => return Err(nothing_changed(why)),
                Some(why) => {
                    return Err(Error::unavailable(format_args!("nothing changed: {why}")));
                }
            }
        }
    }
}

/// Tells a cell that the machine on which this process ran is destroyed, unless something has been decided about it
/// since this version.
#[derive(Clone, Serialize, Deserialize)]
pub struct Destroyed {
    id: NodeId,
    run: RunId,
    as_of: u64,
}

impl Rpc for Destroyed {
    const NAME: &str = "destroyed";
    const SINCE: Format = Format(4);
    const IS_REPEATABLE: bool = false;
    type Server = Admin;
    type Response = Decommission;

    fn needs(&self) -> Format {
        Format(4)
    }

    async fn handle(self, node: &Admin) -> Result<Decommission> {
        let Destroyed { id, run, as_of } = self;
        node.ensure_unheard(id).await?;
        if node.own_host(id).is_none() {
            if node.own_member(id).is_ok() {
                remove(node, id, run).await?;
            }
            return Ok(Decommission { state: DecommissionState::Removed, waits_for: None });
        }
        node.ensure_same_run(id, run).await?;
        let needs = Needs::met_by(Format::NEWEST).expect("this build speaks it");
        node.command_hosts(Call::Destroyed(needs, id), as_of).await?;
        tracing::warn!(host = %id, "a host's machine is destroyed, so its loss is accepted");
        ReadProgress(id).handle(node).await
    }
}
