//! `admin accept-archive`: an operator's order to go on with the archive as the hosts find it now.

use crate::admin::nothing_changed;
use crate::cell::health::Evidence;
use crate::matches::archive::failed;
use crate::rpc::Rpc;
use crate::{Node, Result};
use ironfield_core_host::Overview;
use ironfield_protocol::{NodeId, NodeInfo};
use ironfield_server_archive::{COPIES_NEEDED, Name};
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
    type Response = Loss;

    async fn handle(self, node: &Node) -> Result<Loss> {
        let hosts = node.hosts_not_lost().await?;
        let ids = Vec::from_iter(hosts.iter().map(|host| host.id));
        if let Some(as_of) =
            node.host()?.archive.pending_move(node, &ids).await.map_err(nothing_changed)?
        {
            return Ok(Loss::Move(as_of));
        }
        let gaps: Result<Vec<_>> = node.call_each(&hosts, &ListGaps).await.into_iter().collect();
        Ok(Loss::Gaps(gaps?.concat()))
    }
}

impl Node {
    async fn hosts_not_lost(&self) -> Result<Vec<NodeInfo>> {
        let (lost, mut hosts) = (self.lost_hosts().await?, self.own_hosts());
        hosts.retain(|host| !lost.contains(&host.id));
        Ok(hosts)
    }

    pub(crate) async fn accept_archive(&self, loss: Loss) -> Result<()> {
        let hosts = self.hosts_not_lost().await?;
        let gaps = match loss {
            Loss::Gaps(gaps) => AcceptGaps(gaps),
            Loss::Move(as_of) => {
                crate::admin::retirement::void_closing(self).await?;
                let ids = Vec::from_iter(hosts.iter().map(|host| host.id));
                self.host()?
                    .archive
                    .accept_move(self, &ids, as_of)
                    .await
                    .map_err(nothing_changed)?;
                tracing::warn!("an operator has accepted that the archive has moved");
                return Ok(());
            }
        };
        let answers: Result<Vec<_>> = self.call_each(&hosts, &gaps).await.into_iter().collect();
        match answers?.contains(&true) {
            true => Ok(()),
            false => Err(nothing_changed(
                "the archive has not moved, and nothing is known to be missing",
            )),
        }
    }

    /// Tells the archive if an operator has accepted the loss of this host's disk. An order that `is_new` also covers what
    /// it shared with the one other host that is known to be wiped, unless a move may have left objects with that one alone.
    /// So it does with each host that is on a backup, unless that needs an order in any case.
    pub(crate) async fn accept_lost_folder(&self, host: NodeId, is_new: bool) -> Result<()> {
        let version_if_lost = |(_, core): (_, &Overview)| {
            core.hosts.iter().find(|it| it.id == host && it.lost)?;
            core.versions.iter().find(|it| it.0 == host).map(|it| it.1)
        };
        let evidence = Evidence::gather(self).await;
        let Some(version) = evidence.cores().filter_map(version_if_lost).max() else {
            return Ok(());
        };
        let (archive, mut others) = (&self.host()?.archive, self.own_hosts());
        others.retain(|other| other.id != host);
        let others = Vec::from_iter(others.iter().map(|other| other.id));
        let (mut hosts, mut doubted, mut old) = tokio::join!(
            archive.wiped_among(self, &others),
            archive.doubted_among(self, &others, host),
            archive.old_among(self, &others)
        );
        // A repeated order comes too late to tell how things stood.
        doubted.retain(|_| is_new);
        old.retain(|it| is_new && !it.awaits_order);
        archive.excuse(&old);
        if !is_new || hosts.len() >= COPIES_NEEDED {
            hosts.clear();
        }
        hosts.retain(|&wiped| archive.is_copied_since_move(wiped));
        hosts.push(host);
        archive
            .write_off_everywhere(self, &hosts, &doubted, (u64::from(host.0) << 32) ^ version)
            .await
            .map_err(failed)
    }

    /// An operator has had these hosts go on without what their disks have lost. If two of them have lost
    /// their folders with those disks, or are on backups, or one of each, that need not be accepted a second time.
    pub(crate) async fn accept_wiped_folders(&self, hosts: &[NodeId]) -> Result<()> {
        let archive = &self.host()?.archive;
        let wiped = archive.wiped_among(self, hosts).await;
        let others = Vec::from_iter(hosts.iter().copied().filter(|it| !wiped.contains(it)));
        let old = archive.old_among(self, &others).await;
        if wiped.len() + old.len() < COPIES_NEEDED {
            return Ok(());
        }
        let restored = archive.excuse(&old);
        if !wiped.is_empty() || !restored.is_empty() {
            archive
                .write_off_everywhere(self, &wiped, &restored, fastrand::u64(..))
                .await
                .map_err(failed)?;
        }
        Ok(())
    }
}

/// Asks a host for the missing batches that its readers wait for.
#[derive(Clone, Serialize, Deserialize)]
pub struct ListGaps;

impl Rpc for ListGaps {
    const NAME: &str = "archive-gaps";
    type Response = Vec<Name>;

    async fn handle(self, node: &Node) -> Result<Vec<Name>> {
        Ok(node.host()?.archive.gaps())
    }
}

/// Has a host give up those of these batches that its readers wait for, and say whether there were any.
#[derive(Clone, Serialize, Deserialize)]
pub struct AcceptGaps(Vec<Name>);

impl Rpc for AcceptGaps {
    const NAME: &str = "archive-accept-gaps";
    type Response = bool;

    async fn handle(self, node: &Node) -> Result<bool> {
        node.host()?.archive.accept_gaps(node, &self.0).await.map_err(failed)
    }
}
