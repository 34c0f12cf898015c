//! `admin accept-archive`: an operator's order to go on with the archive as the hosts find it now.

use crate::admin::Admin;
use ironfield_core_host::RecordWait;
use ironfield_protocol::NodeInfo;
use ironfield_server_archive::{Name, cause_of};
use ironfield_server_cell::health::gather;
use ironfield_server_matches::archive::error::failed;
use ironfield_server_rpc::error::{in_doubt, nothing_changed};
use ironfield_server_rpc::{Result, Rpc};
use serde::{Deserialize, Serialize};

/// What one order accepts. It is never both, since a move may bring missing batches back.
#[derive(Clone, Serialize, Deserialize)]
pub enum Loss {
    /// Whatever the archive lacks, as long as the hosts find what has this digest.
    Move(u64),
    /// These batches of the feed.
    Gaps(Vec<Name>),
}

/// Asks what an order would accept at present. The order names that, so that a copy of it which is held
/// up accepts nothing that is lost later.
#[derive(Clone, Serialize, Deserialize)]
pub struct ReadLoss;

impl Rpc for ReadLoss {
    const NAME: &str = "archive-loss";
    type Server = Admin;
    type Response = Loss;

    async fn handle(self, node: &Admin) -> Result<Loss> {
        let hosts = node.hosts_not_lost().await?;
        let ids = Vec::from_iter(hosts.iter().map(|host| host.id));
        let pending = node.host()?.archive.pending_move(&*node.matches, &ids).await;
        let (as_of, is_awaited) = pending.map_err(nothing_changed)?;
        // A new mark also tells the hosts to go on though their records are overdue.
        let evidence = gather(node).await;
        let is_overdue =
            evidence.cores().any(|(_, it)| it.record_wait == Some(RecordWait::Overdue));
        if is_awaited || is_overdue {
            return Ok(Loss::Move(as_of));
        }
        let gaps: Result<Vec<_>> = node.call_each(&hosts, &ListGaps).await.into_iter().collect();
        Ok(Loss::Gaps(gaps?.concat()))
    }
}

impl Admin {
    async fn hosts_not_lost(&self) -> Result<Vec<NodeInfo>> {
        let (lost, mut hosts) = (self.lost_hosts().await?, self.own_hosts());
        hosts.retain(|host| !lost.contains(&host.id));
        Ok(hosts)
    }

    pub async fn accept_archive(&self, loss: Loss) -> Result<()> {
        let hosts = self.hosts_not_lost().await?;
        let gaps = match loss {
            Loss::Gaps(gaps) => AcceptGaps(gaps),
            Loss::Move(as_of) => {
                let ids = Vec::from_iter(hosts.iter().map(|host| host.id));
                let (archive, cell) = (&self.host()?.archive, &*self.matches);
                let order = archive.check_move(cell, &ids, as_of).await.map_err(nothing_changed)?;
                crate::retirement::void_closing(self).await?;
                archive
                    .accept_move(cell, &ids, order)
                    .await
                    .map_err(|it| in_doubt(cause_of(&it)))?;
                tracing::warn!("an operator has accepted that the archive has moved");
                return Ok(());
            }
        };
        let answers: Result<Vec<_>> = self.call_each(&hosts, &gaps).await.into_iter().collect();
        match answers.map_err(in_doubt)?.contains(&true) {
            true => Ok(()),
            false => Err(nothing_changed(
                "the archive has not moved, and nothing is known to be missing",
            )),
        }
    }
}

/// Asks a host for the missing batches that its readers wait for.
#[derive(Clone, Serialize, Deserialize)]
pub struct ListGaps;

impl Rpc for ListGaps {
    const NAME: &str = "archive-gaps";
    type Server = Admin;
    type Response = Vec<Name>;

    async fn handle(self, node: &Admin) -> Result<Vec<Name>> {
        Ok(node.host()?.archive.gaps())
    }
}

/// Has a host give up those of these batches that its readers wait for, and say whether there were any.
#[derive(Clone, Serialize, Deserialize)]
pub struct AcceptGaps(Vec<Name>);

impl Rpc for AcceptGaps {
    const NAME: &str = "archive-accept-gaps";
    type Server = Admin;
    type Response = bool;

    async fn handle(self, node: &Admin) -> Result<bool> {
        node.host()?.archive.accept_gaps(&*node.matches, &self.0).await.map_err(failed)
    }
}
