//! What the archive needs of the process around it: the cell's hosts, and a way to call them.

use crate::checksum::Checksum;
use anyhow::Result;
use ironfield_core_archive::{
    CellView, Difference, Head, HeadsReport, Inquiry, Keeper, Lookup, Name, News, Probe,
    ProbeAnswer, Summary, Whereabouts,
};
use ironfield_protocol::format::Format;
use ironfield_protocol::{CellId, Digest, MatchId, NodeId};
use ironfield_server_storage::Blob;

/// Each call runs the method that its comment names on `host`, which may be this host.
pub trait Cell: Sync {
    fn me(&self) -> NodeId;

    /// Whether `host`, which may be this one, is known to have learnt that the cell has been founded.
    fn has_joined(&self, host: NodeId) -> bool;

    /// What tells the cell from an earlier one with its number, once this host has learnt that.
    fn founding(&self) -> Option<u64> {
        Some(0)
    }

    /// Tells the cell that its archive is older than this founding, so that it denies no earlier match.
    fn note_refounding(&self, _founding: u64) -> impl Future<Output = Result<()>> + Send {
        std::future::ready(Ok(()))
    }

    /// The format that the cell uses.
    fn format(&self) -> Format {
        Format::NEWEST
    }

    /// Every host of the cell, this one included, whether or not it is up.
    fn keepers(&self) -> Vec<Keeper>;

    /// Whether these hosts and this one know of no other that may have objects. The list of
    /// [`keepers`](Self::keepers) may be short.
    fn is_nobody_left_out(&self, _others: &[NodeId]) -> impl Future<Output = bool> + Send {
        std::future::ready(true)
    }

    /// The hosts that are known here to have run in the cell, and that [`keepers`](Self::keepers) lacks.
    fn unlisted(&self) -> impl Future<Output = Vec<NodeId>> + Send {
        std::future::ready(Vec::new())
    }

    /// The hosts whose loss an operator has accepted.
    fn lost(&self) -> impl Future<Output = Vec<NodeId>> + Send {
        std::future::ready(Vec::new())
    }

    /// The retired cells whose objects this one has taken over.
    fn inherited(&self) -> Vec<CellId> {
        Vec::new()
    }

    /// All that the core asks about the cell.
    fn view(&self) -> CellView {
        let keepers = self.keepers();
        let hosts = keepers.iter().map(|it| it.id).chain([self.me()]);
        let joined = hosts.filter(|&it| self.has_joined(it)).collect();
        CellView { keepers, joined, inherited: self.inherited(), format: self.format() }
    }

    /// [`Custody::answer_probe`](crate::Custody::answer_probe).
    fn probe(&self, host: NodeId, probe: Probe)
    -> impl Future<Output = Result<ProbeAnswer>> + Send;

    /// [`Custody::whereabouts`](crate::Custody::whereabouts).
    fn whereabouts(
        &self,
        host: NodeId,
        inquiry: Inquiry,
    ) -> impl Future<Output = Result<Whereabouts>> + Send;

    /// [`Custody::news_for`](crate::Custody::news_for) this host.
    fn news(&self, host: NodeId) -> impl Future<Output = Result<News>> + Send;

    /// [`Feed::hear_head`](crate::Feed::hear_head).
    fn tell_head(
        &self,
        host: NodeId,
        stream: u64,
        head: Head,
    ) -> impl Future<Output = Result<()>> + Send;

    /// [`Feed::report_heads`](crate::Feed::report_heads).
    fn heads(&self, host: NodeId, own: Digest) -> impl Future<Output = Result<HeadsReport>> + Send;

    /// [`Store::compare`](crate::Store::compare).
    fn compare(
        &self,
        host: NodeId,
        summary: &Summary,
    ) -> impl Future<Output = Result<Difference>> + Send;

    /// [`Store::cut_offs`](crate::Store::cut_offs).
    fn cut_offs(&self, host: NodeId, id: MatchId)
    -> impl Future<Output = Result<Vec<Name>>> + Send;

    /// [`Store::checksum_of`](crate::Store::checksum_of).
    fn checksum_of(
        &self,
        host: NodeId,
        name: Name,
    ) -> impl Future<Output = Result<Lookup<Checksum>>> + Send;

    /// [`Store::get_for_archiving`](crate::Store::get_for_archiving), with `None` unless the host has an undamaged copy.
    /// The copy may take this host's reserve of disk space only if it `is_for_archiving`.
    fn get(
        &self,
        host: NodeId,
        name: Name,
        is_for_archiving: bool,
    ) -> impl Future<Output = Result<Option<Blob>>> + Send;

    /// [`Store::put`](crate::Store::put).
    fn put(
        &self,
        host: NodeId,
        name: Name,
        blob: Blob,
        archived_unix_s: u64,
    ) -> impl Future<Output = Result<()>> + Send;

    /// [`Archive::take_repair`](crate::Archive::take_repair).
    fn repair(
        &self,
        host: NodeId,
        name: Name,
        blob: Blob,
        archived_unix_s: u64,
    ) -> impl Future<Output = Result<()>> + Send;
}
