//! The versions that an operator's commands name.

use crate::admin::Admin;
use crate::retirement;
use crate::stopped::LOOK_AGAIN_AFTER;
use ironfield_core_host::Overview;
use ironfield_protocol::{CellId, GroupId, NodeId};
use ironfield_server_cell::health::gather;
use ironfield_server_rpc::call::FAILOVER_TIMEOUT;
use ironfield_server_rpc::error::nothing_changed;
use ironfield_server_rpc::{Result, Rpc};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

/// Reads the version that an order about this subject must name, so that a copy of the order
/// which is held up cannot undo a later one.
#[derive(Clone, Serialize, Deserialize)]
pub enum ReadVersion {
    Host(NodeId),
    Group(GroupId),
    Cell(CellId),
    /// The generation of the key group that `init` would replace, or 0 if none is lost.
    LostKeyGroup,
    Untraced,
}

impl Rpc for ReadVersion {
    const NAME: &str = "version";
    type Server = Admin;
    type Response = u64;

    async fn handle(self, node: &Admin) -> Result<u64> {
        match self {
            ReadVersion::Cell(cell) => return Ok(retirement::version(node, cell).await),
            ReadVersion::Untraced => return untraced_version(node).await,
            _ => {}
        }
        let evidence = gather(node).await;
        let version = |(_, core): (_, &Overview)| match self {
            ReadVersion::Host(id) => core.versions.iter().find(|it| it.0 == id).map(|it| it.1),
            ReadVersion::Group(id) => core.groups.iter().find(|it| it.id == id).map(|it| it.term),
            ReadVersion::LostKeyGroup => core.awaits_init.then_some(core.key_generation.into()),
            ReadVersion::Cell(_) | ReadVersion::Untraced => None,
        };
        Ok(evidence.cores().filter_map(version).max().unwrap_or(0))
    }
}

/// A cell has only a few orders about such losses in its life, so none is spent on a part of one.
async fn untraced_version(node: &Admin) -> Result<u64> {
    let deadline = Instant::now() + FAILOVER_TIMEOUT;
    while Instant::now() < deadline {
        if let Some(version) = gather(node).await.untraced() {
            return Ok(version);
        }
        tokio::time::sleep(LOOK_AGAIN_AFTER).await;
    }
    Err(nothing_changed(
        "a host is still recovering from data loss; fix the other problems that `ironfield admin health` lists, then retry",
    ))
}
