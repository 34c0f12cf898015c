//! The calls that one host's archive makes on another's.

use super::failed;
use crate::matches::results::Survey;
use crate::rpc::Rpc;
use crate::rpc::roll_call::KnownHosts;
use crate::rpc::transfer::Transfer;
use crate::{Error, Node, Result};
use futures_util::future::try_join_all;
use ironfield_core_host::Call;
use ironfield_protocol::format::Format;
use ironfield_protocol::{CellId, Digest, FoundingId, MatchId, NodeId, NodeInfo};
use ironfield_server_archive::{
    Blob, Cell, Checksum, Difference, Head, HeadsReport, Inquiry, Keeper, Lookup, Name, News,
    ProbeAnswer, Summary, Versions, Whereabouts,
};
use ironfield_server_membership::machines::apart_in_a_trial;
use serde::{Deserialize, Serialize};

impl Cell for Node {
    fn me(&self) -> NodeId {
        self.info.id
    }

    fn has_joined(&self, host: NodeId) -> bool {
        self.membership.view().entry(host).is_some_and(|entry| entry.founding.is_some())
    }

    fn founding(&self) -> Option<u64> {
        let FoundingId(bytes) = self.membership.view().entry(self.info.id)?.founding?;
        Some(bytes.into_iter().fold(0, |number, byte| number << 8 | u64::from(byte)))
    }

    async fn note_refounding(&self, founding: u64) -> anyhow::Result<()> {
        self.host()?.core.call(Call::NoteRefounding(founding)).await?;
        Ok(())
    }

    fn format(&self) -> Format {
        self.membership.versions().in_use()
    }

    fn keepers(&self) -> Vec<Keeper> {
        let given_up = self.host.as_ref().map(|host| host.core.given_up()).unwrap_or_default();
        let keeper = |host: NodeInfo| Keeper {
            id: host.id,
            is_suspect: self.membership.liveness().suspects(&host),
            is_leaving: given_up.contains(&host.id),
            machine: host.machine,
            zone: host.zone,
        };
        apart_in_a_trial(self.own_hosts()).into_iter().map(keeper).collect()
    }

    async fn is_nobody_left_out(&self, others: &[NodeId]) -> bool {
        let asked = [others, &[self.info.id]].concat();
        let ask = async |&host| self.call(&self.keeper(host)?, &KnownHosts).await;
        let Ok(named) = try_join_all(asked.iter().map(ask)).await else { return false };
        self.left_out(&asked, named.concat()).await.is_empty()
    }

    async fn unlisted(&self) -> Vec<NodeId> {
        let listed = Vec::from_iter(self.own_hosts().iter().map(|host| host.id));
        self.left_out(&listed, KnownHosts.handle(self).await.unwrap_or_default()).await
    }

    async fn lost(&self) -> Vec<NodeId> {
        self.lost_hosts().await.unwrap_or_default()
    }

    async fn can_spare(&self, hosts: &[NodeId]) -> bool {
        let Ok(host) = self.host() else { return false };
        Survey::can_spare(self, hosts, host.archive.roster()).await
    }

    async fn is_live(&self, id: MatchId) -> anyhow::Result<bool> {
        if id.cell() != self.info.cell {
            return Ok(false);
        }
        Ok(self.is_on_replicas(id).await?)
    }

    fn inherited(&self) -> Vec<CellId> {
        self.membership.view().inherited_cells()
    }

    async fn probe(
        &self,
        host: NodeId,
        probe: ironfield_server_archive::Probe,
    ) -> anyhow::Result<ProbeAnswer> {
        Ok(self.call(&self.keeper(host)?, &Probe(probe)).await?)
    }

    async fn whereabouts(&self, host: NodeId, inquiry: Inquiry) -> anyhow::Result<Whereabouts> {
        Ok(self.call(&self.keeper(host)?, &Locate(inquiry)).await?)
    }

    async fn news(&self, host: NodeId) -> anyhow::Result<News> {
        Ok(self.call(&self.keeper(host)?, &NewsFor(self.info.id)).await?)
    }

    async fn tell_head(&self, host: NodeId, stream: u64, head: Head) -> anyhow::Result<()> {
        // Every reader lists the feed until every host has been upgraded.
        let to = self.target(&self.keeper(host)?)?;
        self.call_unless_too_old(&to, &HearHead(stream, head)).await?;
        Ok(())
    }

    async fn heads(&self, host: NodeId, own: Digest) -> anyhow::Result<HeadsReport> {
        Ok(self.call(&self.keeper(host)?, &ReportHeads(own)).await?)
    }

    async fn compare(&self, host: NodeId, summary: &Summary) -> anyhow::Result<Difference> {
        Ok(self.call(&self.keeper(host)?, &Compare(summary.clone())).await?)
    }

    async fn cut_offs(&self, host: NodeId, id: MatchId) -> anyhow::Result<Vec<Name>> {
        if host == self.info.id {
            return Ok(CutOffsOf(id).handle(self).await?);
        }
        // No match is cut off until every host has been upgraded.
        let to = self.target(&self.keeper(host)?)?;
        Ok(self.call_unless_too_old(&to, &CutOffsOf(id)).await?.unwrap_or_default())
    }

    async fn date_of_cut_offs(&self, host: NodeId, id: MatchId) -> anyhow::Result<u64> {
        anyhow::ensure!(self.format() >= DateOfCutOffs::SINCE, "the cell has yet to be upgraded");
        Ok(self.call(&self.keeper(host)?, &DateOfCutOffs(id)).await?)
    }

    async fn checksum_of(&self, host: NodeId, name: Name) -> anyhow::Result<Lookup<Checksum>> {
        Ok(self.call(&self.keeper(host)?, &ChecksumOf(name)).await?)
    }

    async fn get(
        &self,
        host: NodeId,
        name: Name,
        is_for_archiving: bool,
    ) -> anyhow::Result<Option<Blob>> {
        Ok(self.transfer(&self.keeper(host)?, Get { name, is_for_archiving }, None).await?)
    }

    async fn put(
        &self,
        host: NodeId,
        name: Name,
        blob: Blob,
        archived_unix_s: u64,
    ) -> anyhow::Result<()> {
        self.transfer(
            &self.keeper(host)?,
            Put { name, archived_unix_s, is_repair: false },
            Some(blob),
        )
        .await?;
        Ok(())
    }

    async fn keep_aside(&self, host: NodeId, name: Name, file: Blob) -> anyhow::Result<()> {
        self.transfer(&self.keeper(host)?, KeepAside(name), Some(file)).await?;
        Ok(())
    }

    async fn repair(
        &self,
        host: NodeId,
        name: Name,
        blob: Blob,
        archived_unix_s: u64,
    ) -> anyhow::Result<()> {
        let put = Put { name, archived_unix_s, is_repair: true };
        self.transfer(&self.keeper(host)?, put, Some(blob)).await?;
        Ok(())
    }
}

impl Node {
    fn keeper(&self, id: NodeId) -> Result<NodeInfo> {
        self.own_host(id).ok_or_else(|| Error::unavailable("that host has left the cell"))
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Probe(ironfield_server_archive::Probe);

impl Rpc for Probe {
    const NAME: &str = "archive-probe";
    type Response = ProbeAnswer;

    async fn handle(self, node: &Node) -> Result<Self::Response> {
        Ok(node.host()?.archive.answer_probe(self.0))
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Locate(Inquiry);

impl Rpc for Locate {
    const NAME: &str = "archive-locate";
    type Response = Whereabouts;

    async fn handle(self, node: &Node) -> Result<Whereabouts> {
        Ok(node.host()?.archive.whereabouts(self.0).await)
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct NewsFor(NodeId);

impl Rpc for NewsFor {
    const NAME: &str = "archive-news";
    type Response = News;

    async fn handle(self, node: &Node) -> Result<News> {
        Ok(node.host()?.archive.news_for(self.0))
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct HearHead(u64, Head);

impl Rpc for HearHead {
    const NAME: &str = "feed-head";
    const SINCE: Format = Format(2);
    type Response = ();

    async fn handle(self, node: &Node) -> Result<()> {
        node.host().map(|host| host.archive.hear_head(self.0, self.1))
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct ReportHeads(Digest);

impl Rpc for ReportHeads {
    const NAME: &str = "feed-heads";
    const SINCE: Format = Format(2);
    type Response = HeadsReport;

    async fn handle(self, node: &Node) -> Result<HeadsReport> {
        Ok(node.host()?.archive.report_heads(node, self.0))
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Compare(Summary);

impl Rpc for Compare {
    const NAME: &str = "archive-compare";
    type Response = Difference;

    async fn handle(self, node: &Node) -> Result<Difference> {
        node.host()?.archive.store().compare(self.0).await.map_err(failed)
    }
}

/// Only a host of format 1 makes this call.
#[derive(Clone, Serialize, Deserialize)]
pub struct VersionsOf(Vec<MatchId>);

impl Rpc for VersionsOf {
    const NAME: &str = "archive-versions";
    type Response = Versions;

    async fn handle(self, node: &Node) -> Result<Versions> {
        Ok(node.host()?.archive.versions())
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct CutOffsOf(MatchId);

impl Rpc for CutOffsOf {
    const NAME: &str = "archive-cut-offs";
    const SINCE: Format = Format(2);
    type Response = Vec<Name>;

    async fn handle(self, node: &Node) -> Result<Vec<Name>> {
        node.host()?.archive.store().cut_offs(self.0).await.map_err(failed)
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct DateOfCutOffs(MatchId);

impl Rpc for DateOfCutOffs {
    const NAME: &str = "archive-date-of-cut-offs";
    const SINCE: Format = Format(3);
    type Response = u64;

    async fn handle(self, node: &Node) -> Result<u64> {
        node.host()?.archive.store().date_of_cut_offs(self.0).await.map_err(failed)
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct ChecksumOf(Name);

impl Rpc for ChecksumOf {
    const NAME: &str = "archive-checksum";
    type Response = Lookup<Checksum>;

    async fn handle(self, node: &Node) -> Result<Lookup<Checksum>> {
        node.host()?.archive.store().checksum_of(self.0).await.map_err(failed)
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Get {
    name: Name,
    is_for_archiving: bool,
}

impl Transfer for Get {
    const NAME: &str = "archive-get";

    fn may_use_reserve(&self) -> bool {
        self.is_for_archiving
    }

    async fn handle(self, node: &Node, _: Option<Blob>) -> Result<Option<Blob>> {
        Ok(node.host()?.archive.store().get_for_archiving(self.name).await.map_err(failed)?.found())
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Put {
    name: Name,
    archived_unix_s: u64,
    is_repair: bool,
}

impl Transfer for Put {
    const NAME: &str = "archive-put";

    async fn handle(self, node: &Node, blob: Option<Blob>) -> Result<Option<Blob>> {
        let blob = blob.ok_or_else(|| Error::bad_request("there is nothing to store"))?;
        let (archive, Put { name, archived_unix_s, is_repair }) = (&node.host()?.archive, self);
        // Nobody might look for an object here. A repair only adds to the copies that others have.
        if !is_repair && archive.store().is_folder() && !node.host()?.core.is_admitted() {
            return Err(Error::unavailable("too few of the cell's hosts have recorded this one"));
        }
        let stored = match is_repair {
            true => archive.take_repair(name, blob, archived_unix_s).await,
            false => archive.take(name, blob, archived_unix_s).await,
        };
        stored.map_err(failed)?;
        Ok(None)
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct KeepAside(Name);

impl Transfer for KeepAside {
    const NAME: &str = "archive-keep-aside";
    const SINCE: Format = Format(3);

    async fn handle(self, node: &Node, file: Option<Blob>) -> Result<Option<Blob>> {
        let file = file.ok_or_else(|| Error::bad_request("there is nothing to keep"))?;
        node.host()?.archive.keep_aside(self.0, file).await.map_err(failed)?;
        Ok(None)
    }
}
