//! Keeps the evidence of a match's divergences beside its replay, and reads it back.

use crate::archive::error::failed;
use crate::matches::Matches;
use crate::recorded::blocking;
use crate::status::Inspect;
use bytes::Bytes;
use futures_util::future::{try_join, try_join_all};
use ironfield_core_host::{Call, Evidence, EvidenceId, EvidenceTask};
use ironfield_protocol::api::{DivergenceReport, Postmortem, Side, SideReport, SideState};
use ironfield_protocol::client::SnapshotClaim;
use ironfield_protocol::format::Needs;
use ironfield_protocol::{MatchId, StateHash, TurnNumber};
use ironfield_server_archive::{Attached, Attachment, Blob, Lookup, streaming};
use ironfield_server_host::EvidenceJob;
use ironfield_server_rpc::transfer::Transfer;
use ironfield_server_rpc::{Error, Result};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::time::Duration;
use tokio::sync::Semaphore;

const DECLARE_WITHIN: Duration = Duration::from_millis(100);

/// Every host saves and passes on the names. A host with more must itself say that it has archived them.
const DECLARED_NAMES_MAX: usize = 64;

impl Matches {
    /// Archives a piece of evidence, in one of these `slots`.
    pub(crate) async fn store_evidence(
        &self,
        job: &EvidenceJob,
        slots: &Semaphore,
    ) -> anyhow::Result<()> {
        let EvidenceTask { room, id: EvidenceId { turn, side, .. }, .. } = job.task;
        let (archive, mut files) = (&self.host()?.archive, Vec::new());
        let (name, json) = match *job.evidence {
            Evidence::Parts(ref parts) => {
                (Attachment::Parts(turn, side), serde_json::to_vec(parts)?)
            }
            Evidence::State(stored, seats) => {
                let SnapshotClaim { hash, digest, len, .. } = stored.header.claim;
                // The bytes go first, so that a state which is listed can be downloaded.
                let (name, packed) = (Attachment::state(digest), job.packed.clone());
                files.push(Attached::new(room, name, packed).await?);
                let state = SideState { seats, hash, digest, len };
                (Attachment::Claim(turn, side), serde_json::to_vec(&state)?)
            }
        };
        files.push(Attached::new(room, name, json.into()).await?);
        archive.attach_only_copies(self, &files, slots).await
    }

    /// Tells the core what evidence is set aside here, whenever that changes. Never returns.
    pub(crate) async fn keep_declaring_evidence(&self) {
        let Ok(host) = self.host() else { return };
        let mut declared = None;
        loop {
            tokio::time::sleep(DECLARE_WITHIN).await;
            let Some(has_some) = host.archive.has_set_aside() else { continue };
            let names = host.archive.paths_set_aside(DECLARED_NAMES_MAX);
            let call = match Needs::met_by(self.membership.versions().in_use()) {
                Some(needs) if !names.is_empty() => Call::NameEvidence(needs, names),
                _ => Call::NoteEvidence(has_some),
            };
            if declared.as_ref() != Some(&call) && host.core.call(call.clone()).await.is_ok() {
                declared = Some(call);
            }
        }
    }

    pub async fn divergence(&self, id: MatchId, turn: TurnNumber) -> Result<DivergenceReport> {
        let status = self.call_cell(self.cell_to_read(id), &Inspect(id)).await?;
        let (room, result) = (status.room, status.result.unwrap_or_default());
        let senders = room.flag_senders.iter().find(|it| it.turn == turn);
        let bare = |&Side { hash, seats }| {
            let senders = senders.map(|it| it.of(seats, &result)).unwrap_or_default();
            SideReport { hash, seats, senders, parts: None, state: None }
        };
        let Some(Postmortem { state_turn, sides, .. }) =
            room.postmortems.iter().find(|it| it.turn == turn)
        else {
            let flag = room.divergences.iter().rfind(|it| it.turn == turn).ok_or_else(|| {
                Error::not_found(format_args!(
                    "the match's status lists no divergence at turn {turn}"
                ))
            })?;
            return Ok(DivergenceReport::new(
                turn,
                None,
                Side::all_of(flag).iter().map(bare).collect(),
            ));
        };
        let read = |side| {
            let side: SideReport = bare(side);
            let parts = self.json_attachment(id, Attachment::Parts(turn, side.hash));
            let state = self.json_attachment(id, Attachment::Claim(turn, side.hash));
            async move {
                try_join(parts, state).await.map(|(parts, state)| SideReport {
                    parts,
                    state,
                    ..side
                })
            }
        };
        let reads = Vec::from_iter(sides.iter().map(read));
        Ok(DivergenceReport::new(turn, *state_turn, try_join_all(reads).await?))
    }

    /// The bytes that the games of one side saved.
    pub async fn diverged_state(
        &self,
        id: MatchId,
        turn: TurnNumber,
        side: StateHash,
    ) -> Result<Vec<u8>> {
        let missing =
            || Error::not_found("the archive has no state of that side of that divergence");
        let read_claim = || self.json_attachment(id, Attachment::Claim(turn, side));
        let mut claim = read_claim().await?;
        if claim.is_none() {
            let status = self.call_cell(self.cell_to_read(id), &Inspect(id)).await?;
            let postmortem = status.room.postmortems.iter().find(|it| it.turn == turn);
            postmortem
                .filter(|it| it.state_turn.is_some() && it.sides.iter().any(|it| it.hash == side))
                .ok_or_else(missing)?;
            // Each new leader asks the seats again, and none lets go of a match while it has evidence in hand.
            if !status.replicas.is_empty() {
                return Err(Error::conflict(
                    "that state is not in the archive, but may still come until the match has ended and left its hosts",
                ));
            }
            claim = read_claim().await?;
        }
        let SideState { digest, len, .. } = claim.ok_or_else(missing)?;
        let packed = self.attachment(id, Attachment::state(digest)).await?.ok_or_else(missing)?;
        blocking(move || {
            lz4_flex::block::decompress(&packed, len as usize).map_err(Error::unavailable)
        })
        .await
    }

    async fn json_attachment<T: DeserializeOwned>(
        &self,
        id: MatchId,
        name: Attachment,
    ) -> Result<Option<T>> {
        let parse = |json: Bytes| serde_json::from_slice(&json).map_err(Error::unavailable);
        self.attachment(id, name).await?.map(parse).transpose()
    }

    /// Reads one of a match's attachments, in whichever cell that is.
    pub(crate) async fn attachment(&self, id: MatchId, name: Attachment) -> Result<Option<Bytes>> {
        match self.transfer_in(self.cell_to_read(id), GetAttachment(id, name), None).await? {
            Some(blob) => streaming::whole(blob).await.map(Some).map_err(Error::unavailable),
            None => Ok(None),
        }
    }
}

/// Asks a host for an attachment of a match of its cell.
#[derive(Clone, Serialize, Deserialize)]
pub struct GetAttachment(MatchId, Attachment);

impl Transfer for GetAttachment {
    const NAME: &str = "get-attachment";
    type Server = Matches;

    async fn handle(self, node: &Matches, _: Option<Blob>) -> Result<Option<Blob>> {
        match node.host()?.archive.find_attachment(node, self.0, self.1).await.map_err(failed)? {
            Lookup::Unreadable => {
                Err(Error::unavailable("part of the archive is damaged or out of reach"))
            }
            lookup => Ok(lookup.found().map(Blob::Memory)),
        }
    }
}
