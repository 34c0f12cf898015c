//! Connects the archive (`ironfield-server-archive`) to this host's core and to the other hosts.

pub mod error;
mod ingest;
pub mod peers;

use crate::matches::Matches;
use crate::search::rpcs::ArchivedStatus;
use crate::status::Inspect;
use ironfield_server_rpc::call::FAILOVER_TIMEOUT;
use ironfield_server_rpc::leader::AtLeader;
use ironfield_server_rpc::{Error, Result};

use ironfield_core_host::{Call, Refusal, SaveCall};
use ironfield_protocol::MatchId;
use ironfield_protocol::api::{MatchStatus, ProblemCode};
use ironfield_server_archive::{Blob, Lookup, Part};
use tokio::time::Instant;

/// The object of a match that a lookup has found. "Not found" is final for a caller, so it is said only if the store
/// has just said so.
pub(crate) fn found(lookup: Lookup<Blob>, otherwise: Error) -> Result<Blob> {
    match lookup {
        Lookup::Found(blob) => Ok(blob),
        Lookup::Unreadable if otherwise.code() == ProblemCode::NotFound => Err(Error::unavailable(
            "no such match is live, and the archive is out of reach or damaged",
        )),
        Lookup::Absent | Lookup::Unreadable => Err(otherwise),
    }
}

impl Matches {
    /// Finds a match's replay or status in the archive, or fails with `otherwise`.
    pub(crate) async fn find_archived(
        &self,
        id: MatchId,
        part: Part,
        otherwise: Error,
    ) -> Result<Blob> {
        found(self.host()?.archive.find_match(self, id, part).await.unwrap_or_default(), otherwise)
    }

    /// A match's status, or `None` if no replica and no part of the archive has it. Not every such match gets a
    /// 404: after a hold or a seal, its group cannot tell one that has expired from one that was lost.
    pub(crate) async fn status_unless_gone(&self, id: MatchId) -> Result<Option<MatchStatus>> {
        use Refusal::{Archived, MayBeLost, NoSuchMatch, Sealed};
        let (cell, began) = (self.cell_to_read(id), Instant::now());
        let mut status = self.call_cell(cell, &Inspect(id)).await;
        // There is no time to wait twice for a silent bucket or cell.
        if status.as_ref().is_err_and(|error| error.code() != ProblemCode::NotFound)
            && began.elapsed() < FAILOVER_TIMEOUT
            && let Ok(Err(NoSuchMatch | Archived | Sealed | MayBeLost)) =
                self.call_cell(cell, &AtLeader(Call::Inspect(id))).await
        {
            status = self.call_cell(cell, &ArchivedStatus(id)).await;
        }
        match status {
            Err(error) if error.code() == ProblemCode::NotFound => Ok(None),
            status => status.map(Some),
        }
    }

    /// The same for an id under which a retry may yet make a match. After a hold, [`Inspect`] would give it up for good.
    pub(crate) async fn status_if_made(&self, id: MatchId) -> Result<Option<MatchStatus>> {
        let cell = self.cell_to_read(id);
        let is_on_replicas = self.is_on_replicas(id).await;
        if matches!(is_on_replicas, Ok(true)) {
            return self.status_unless_gone(id).await;
        }
        match self.call_cell(cell, &ArchivedStatus(id)).await {
            Err(error) if error.code() == ProblemCode::NotFound => is_on_replicas.map(|_| None),
            status => status.map(Some),
        }
    }

    /// Whether the leader of a match's group has it. Asking gives up no id.
    async fn is_on_replicas(&self, id: MatchId) -> Result<bool> {
        use Refusal::{Archived, Held, MayBeLost, NoSuchMatch, Sealed};
        let call = AtLeader(Call::Save(id, SaveCall::ArchiveSnapshot { before: 0 }));
        match self.call_cell(self.cell_to_read(id), &call).await? {
            Ok(_) | Err(Held) => Ok(true),
            Err(NoSuchMatch | Archived | Sealed | MayBeLost) => Ok(false),
            Err(other) => Err(other.into()),
        }
    }
}
