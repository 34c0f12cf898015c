//! The calls that one host's archive makes on another's.

use crate::archive::error::failed;
use crate::matches::Matches;
use ironfield_core_host::Call;
use ironfield_protocol::format::Format;
use ironfield_protocol::{CellId, Digest, FoundingId, MatchId, NodeId, NodeInfo};
use ironfield_server_archive::{
    Blob, Cell, Head, HeadsReport, Inquiry, Keeper, Name, News, ProbeAnswer, StoppedGroups,
    Whereabouts,
};
use ironfield_server_membership::machines::apart_in_a_trial;
use ironfield_server_rpc::roll_call::KnownHosts;
use ironfield_server_rpc::transfer::Transfer;
use ironfield_server_rpc::{Error, Result, Rpc};
use serde::{Deserialize, Serialize};

impl Cell for Matches {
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

    fn awaits_listing(&self) -> bool {
        self.membership.view().awaited_listing().is_some()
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

    async fn unlisted(&self) -> Vec<NodeId> {
        let listed = Vec::from_iter(self.own_hosts().iter().map(|host| host.id));
        self.left_out(&listed, KnownHosts.handle(self).await.unwrap_or_default()).await
    }

    async fn lost(&self) -> Vec<NodeId> {
        self.lost_hosts().await.unwrap_or_default()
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

    fn former_holders(&self, owner: CellId) -> Vec<CellId> {
        self.membership.view().former_holders(owner)
    }

    fn inherited_losses(&self) -> Vec<CellId> {
        let view = self.membership.view();
        view.inherited_cells().into_iter().filter(|&it| view.is_lost(it)).collect()
    }

    fn stopped_groups(&self) -> StoppedGroups {
        self.host.as_ref().map(|host| host.core.stopped_groups()).unwrap_or_default()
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

    async fn tell_head(&self, host: NodeId, stream: u64, head: Head) -> anyhow::Result<()> {
        Ok(self.call(&self.keeper(host)?, &HearHead(stream, head)).await?)
    }

    async fn heads(&self, host: NodeId, own: Digest) -> anyhow::Result<HeadsReport> {
        Ok(self.call(&self.keeper(host)?, &ReportHeads(own)).await?)
    }

    async fn keep_aside(&self, host: NodeId, name: Name, file: Blob) -> anyhow::Result<()> {
        self.transfer(&self.keeper(host)?, KeepAside(name), Some(file)).await?;
        Ok(())
    }
}

impl Matches {
    fn keeper(&self, id: NodeId) -> Result<NodeInfo> {
        self.own_host(id).ok_or_else(|| Error::unavailable("that host has left the cell"))
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Probe(ironfield_server_archive::Probe);

impl Rpc for Probe {
    const NAME: &str = "archive-probe";
    type Server = Matches;
    type Response = ProbeAnswer;

    async fn handle(self, node: &Matches) -> Result<Self::Response> {
        Ok(node.host()?.archive.answer_probe(self.0))
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Locate(Inquiry);

impl Rpc for Locate {
    const NAME: &str = "archive-locate";
    type Server = Matches;
    type Response = Whereabouts;

    async fn handle(self, node: &Matches) -> Result<Whereabouts> {
        Ok(node.host()?.archive.whereabouts(self.0).await)
    }
}

/// Only a host of format 3 makes this call.
#[derive(Clone, Serialize, Deserialize)]
pub struct NewsFor(NodeId);

impl Rpc for NewsFor {
    const NAME: &str = "archive-news";
    type Server = Matches;
    type Response = News;

    async fn handle(self, node: &Matches) -> Result<News> {
        Ok(node.host()?.archive.news())
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct HearHead(u64, Head);

impl Rpc for HearHead {
    const NAME: &str = "feed-head";
    const SINCE: Format = Format(2);
    type Server = Matches;
    type Response = ();

    async fn handle(self, node: &Matches) -> Result<()> {
        node.host().map(|host| host.archive.hear_head(self.0, self.1))
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct ReportHeads(Digest);

impl Rpc for ReportHeads {
    const NAME: &str = "feed-heads";
    const SINCE: Format = Format(2);
    type Server = Matches;
    type Response = HeadsReport;

    async fn handle(self, node: &Matches) -> Result<HeadsReport> {
        Ok(node.host()?.archive.report_heads(self.0))
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct KeepAside(Name);

impl Transfer for KeepAside {
    const NAME: &str = "archive-keep-aside";
    const SINCE: Format = Format(3);
    type Server = Matches;

    async fn handle(self, node: &Matches, file: Option<Blob>) -> Result<Option<Blob>> {
        let file = file.ok_or_else(|| Error::bad_request("there is nothing to keep"))?;
        node.host()?.archive.keep_aside(self.0, file).await.map_err(failed)?;
        Ok(None)
    }
}
