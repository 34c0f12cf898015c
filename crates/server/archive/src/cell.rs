//! What the archive needs of the process around it: the cell's hosts, and a way to call them.

use crate::{Blob, Inquiry, Name, Probe, ProbeAnswer, Result, Whereabouts};
use ironfield_core_archive::{Head, HeadsReport, Keeper, StoppedGroups};
use ironfield_protocol::format::Format;
use ironfield_protocol::{CellId, Digest, MatchId, NodeId};

/// Each call runs the method that its comment names on `host`, which may be this host.
pub trait Cell: Sync {
    fn me(&self) -> NodeId;

    /// Whether `host`, which may be this one, is known to have learnt that the cell has been founded.
    fn has_joined(&self, host: NodeId) -> bool;

    /// What tells the cell from an earlier one with its number, once this host has learnt that.
    fn founding(&self) -> Option<u64> {
        Some(0)
    }

    /// Whether etcd has yet to list this new cell. Until then its number, and so its part of the store, may be another's.
    fn awaits_listing(&self) -> bool {
        false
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

    /// The hosts that are known here to have run in the cell, and that [`keepers`](Self::keepers) lacks.
    fn unlisted(&self) -> impl Future<Output = Vec<NodeId>> + Send {
        std::future::ready(Vec::new())
    }

    /// The hosts whose loss an operator has accepted.
    fn lost(&self) -> impl Future<Output = Vec<NodeId>> + Send {
        std::future::ready(Vec::new())
    }

    /// Whether a match is on its replicas. It fails if that cannot be told.
    fn is_live(&self, _id: MatchId) -> impl Future<Output = Result<bool>> + Send {
        std::future::ready(Ok(false))
    }

    /// The retired cells whose objects this one has taken over.
    fn inherited(&self) -> Vec<CellId> {
        Vec::new()
    }

    /// The retired cells that have held the objects of the inherited cell `owner`, beginning with itself.
    fn former_holders(&self, owner: CellId) -> Vec<CellId> {
        vec![owner]
    }

    /// The inherited cells that were lost, and so may have had matches that were not archived.
    fn inherited_losses(&self) -> Vec<CellId> {
        Vec::new()
    }

    fn stopped_groups(&self) -> StoppedGroups {
        StoppedGroups::default()
    }

    /// [`Archive::answer_probe`](crate::Archive::answer_probe).
    fn probe(&self, host: NodeId, probe: Probe)
    -> impl Future<Output = Result<ProbeAnswer>> + Send;

    /// [`Archive::whereabouts`](crate::Archive::whereabouts).
    fn whereabouts(
        &self,
        host: NodeId,
        inquiry: Inquiry,
    ) -> impl Future<Output = Result<Whereabouts>> + Send;

    /// [`Archive::hear_head`](crate::Archive::hear_head).
    fn tell_head(
        &self,
        host: NodeId,
        stream: u64,
        head: Head,
    ) -> impl Future<Output = Result<()>> + Send;

    /// [`Archive::report_heads`](crate::Archive::report_heads).
    fn heads(&self, host: NodeId, own: Digest) -> impl Future<Output = Result<HeadsReport>> + Send;

    /// [`Archive::keep_aside`](crate::Archive::keep_aside).
    fn keep_aside(
        &self,
        host: NodeId,
        name: Name,
        file: Blob,
    ) -> impl Future<Output = Result<()>> + Send;
}
