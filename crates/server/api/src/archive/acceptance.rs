//! `admin accept-archive`: an operator's order to go on with the archive as the hosts find it now.

use super::failed;
use crate::admin::nothing_changed;
use crate::rpc::Rpc;
use crate::{Node, Result};
use ironfield_protocol::NodeId;
use ironfield_server_archive::COPIES_NEEDED;
use serde::{Deserialize, Serialize};

impl Node {
    /// Accepts that the archive has moved, or else the loss of the batches of the feed that are known
    /// to be missing. One order never does both, since a move may bring those batches back.
    pub(crate) async fn accept_archive(&self) -> Result<()> {
        let (lost, mut hosts) = (self.lost_hosts().await?, self.own_hosts());
        hosts.retain(|host| !lost.contains(&host.id));
        let ids: Vec<_> = hosts.iter().map(|host| host.id).collect();
        if self.host()?.archive.accept_move(self, &ids).await.map_err(nothing_changed)? {
            tracing::warn!("an operator has accepted that the archive has moved");
            return Ok(());
        }
        let answers: Result<Vec<_>> =
            self.call_each(&hosts, &AcceptGaps).await.into_iter().collect();
        match answers?.contains(&true) {
            true => Ok(()),
            false => Err(nothing_changed(
                "the archive has not moved, and nothing is known to be missing",
            )),
        }
    }

    /// An operator has had these hosts go on without what their disks have lost. If two of them have lost
    /// their folders with those disks, that need not be accepted a second time.
    pub(crate) async fn accept_wiped_folders(&self, hosts: &[NodeId]) -> Result<()> {
        let archive = &self.host()?.archive;
        let wiped = archive.wiped_among(self, hosts).await;
        if wiped.len() >= COPIES_NEEDED {
            archive.write_off(&wiped);
        }
        Ok(())
    }
}

/// Has a host give up the missing batches that its readers wait for, and say whether there were any.
#[derive(Clone, Serialize, Deserialize)]
pub struct AcceptGaps;

impl Rpc for AcceptGaps {
    const NAME: &str = "archive-accept-gaps";
    type Response = bool;

    async fn handle(self, node: &Node) -> Result<bool> {
        node.host()?.archive.accept_gaps(node).await.map_err(failed)
    }
}
