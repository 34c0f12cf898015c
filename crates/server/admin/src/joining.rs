//! Gives a new node its id, and the settings that all nodes of the cell share.

use crate::admin::Admin;
use ironfield_core_membership::ids::Kind;
use ironfield_protocol::api::Joined;
use ironfield_protocol::format::Format;
use ironfield_server_matches::archive::error::failed;
use ironfield_server_rpc::error::nothing_changed;
use ironfield_server_rpc::{Error, Result, Rpc};
use serde::{Deserialize, Serialize};

/// Asks a host for an id. One that nobody comes to use costs nothing, so the call may be repeated.
#[derive(Clone, Serialize, Deserialize)]
pub struct Join {
    pub is_host: bool,
}

impl Rpc for Join {
    const NAME: &str = "join";
    const SINCE: Format = Format(4);
    type Server = Admin;
    type Response = Joined;

    async fn handle(self, node: &Admin) -> Result<Joined> {
        let mut members = Vec::from_iter(node.own_members().iter().map(|it| it.id));
        let recorded = node.host()?.core.recorded_hosts();
        members.extend(recorded.ok_or_else(|| Error::unavailable("this host is starting"))?);
        let retention = node.host()?.archive.longest_retention().await.map_err(failed)?;
        let retention_ms = retention.map(|it| it.as_millis() as u64);
        let kind = if self.is_host { Kind::Host } else { Kind::Gateway };
        let former = Vec::from_iter(node.membership.view().entries().map(|it| it.info.id));
        let id = node.host()?.archive.store().claim_id(kind, &members, &former).await;
        let id = id.map_err(failed)?.ok_or_else(|| {
            nothing_changed(
                "each of the cell's ids is in use, or was given out in the last ten minutes",
            )
        })?;
        tracing::info!(%id, "a new node has been given its id");
        let region = node.membership.view().region_setting.clone();
        Ok(Joined { id, cell: node.info.cell, region, retention_ms, ..node.cell_settings.clone() })
    }
}
