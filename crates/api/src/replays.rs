//! An ended match's replay: into the archive, and out to whoever asks, before or after.

use crate::archive::Name;
use crate::leader::{AtLeader, status_in, unexpected};
use crate::matches::{Inspect, gone};
use crate::question::{PATIENCE, Question};
use crate::{Error, Node, Result};
use bytes::Bytes;
use ironfield_host::ArchiveJob;
use ironfield_protocol::MatchId;
use ironfield_protocol::api::{FeedEvent, MatchStatus, Phase, ProblemCode};
use ironfield_protocol::replay::{BODY_BYTES_MAX, Codec, Replay};
use ironfield_replica::{Call, Refusal, Reply};
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::sync::{Semaphore, mpsc};

const ARCHIVE_JOBS_AT_ONCE: usize = 16;

impl Node {
    pub(crate) async fn keep_archiving(self: Arc<Node>, mut jobs: mpsc::Receiver<ArchiveJob>) {
        let slots = Arc::new(Semaphore::new(ARCHIVE_JOBS_AT_ONCE));
        while let (Ok(slot), Some(job)) = (slots.clone().acquire_owned().await, jobs.recv().await) {
            self.spawn(async move |node| {
                node.archive(job).await;
                drop(slot);
            });
        }
    }

    /// The replicas let go of the match once this has succeeded, so it comes last of all.
    async fn archive(&self, job: ArchiveJob) {
        let ArchiveJob { status, replay, receipt } = job;
        let id = status.id;
        match self.store_result(status, replay.map(Bytes::from)).await {
            Ok(()) => receipt.stored(),
            Err(error) => {
                metrics::counter!("ironfield_archive_failures_total").increment(1);
                tracing::warn!(%id, %error, "cannot archive a match; its replicas keep it");
            }
        }
    }

    async fn store_result(&self, mut status: MatchStatus, replay: Option<Bytes>) -> Result<()> {
        let replicas = std::mem::take(&mut status.replicas);
        status.leader = None;
        let json = serde_json::to_vec(&status).expect("a status serialises");
        if let Some(replay) = replay {
            self.store(&Name::Replay(status.id), replay, &replicas).await?;
        }
        self.store(&Name::Status(status.id), json.into(), &replicas).await?;
        let mut events = self.host()?.feed.unannounced(&status);
        events.push(FeedEvent::Result { status });
        self.announce(events).await
    }

    pub(crate) async fn replay(&self, id: MatchId, codec: Codec) -> Result<Bytes> {
        let file = self.ask_cell(id.cell(), &Download(id)).await?;
        if codec == Codec::Zstd {
            return Ok(file);
        }
        let unpack = move || Replay::read(&file, BODY_BYTES_MAX).map(|replay| replay.write(codec));
        let file = tokio::task::spawn_blocking(unpack).await.expect("it is never aborted");
        file.map(Bytes::from).map_err(|error| Error::caused_by("the stored replay", error))
    }
}

/// A whole replay, from wherever in the cell it is.
#[derive(Clone, Serialize, Deserialize)]
pub struct Download(MatchId);

impl Question for Download {
    const NAME: &str = "download";
    type Answer = Bytes;

    async fn answer(self, node: &Node) -> Result<Bytes> {
        let name = Name::Replay(self.0);
        if let Ok(Some(file)) = node.host()?.archive.get(&name).await {
            return Ok(file);
        }
        let deadline = Instant::now() + PATIENCE;
        loop {
            let otherwise = match from_replicas(node, self.0).await {
                Err(error) if error.code() != ProblemCode::Conflict => error,
                final_answer => return final_answer,
            };
            match node.find(&name).await.found_or(otherwise) {
                Err(error)
                    if error.code() == ProblemCode::Unavailable && Instant::now() < deadline =>
                {
                    tokio::time::sleep(Duration::from_millis(250)).await;
                }
                Err(error) if error.code() == ProblemCode::NotFound => {
                    let is_lost = Inspect(self.0).answer(node).await.is_ok_and(|it| it.turns_lost);
                    return Err(if is_lost { Refusal::TurnsLost.into() } else { error });
                }
                result => return result,
            }
        }
    }
}

async fn from_replicas(node: &Node, id: MatchId) -> Result<Bytes> {
    let status = status_in(AtLeader(Call::Inspect(id)).answer(node).await?.map_err(gone)?)?;
    if status.room.phase != Phase::Ended {
        return Err(Refusal::NotEnded.into());
    }
    let leader = status.leader.and_then(|leader| node.own_host(leader)).ok_or_else(unexpected)?;
    node.ask(&leader, &Assemble(id)).await
}

/// A replay made from the segments of the host that is asked, which must lead the match.
#[derive(Clone, Serialize, Deserialize)]
pub struct Assemble(MatchId);

impl Question for Assemble {
    const NAME: &str = "assemble";
    type Answer = Bytes;

    async fn answer(self, node: &Node) -> Result<Bytes> {
        let core = &node.host()?.core;
        let Reply::Recording(recording) = core.call(Call::Recording(self.0)).await.map_err(gone)?
        else {
            return Err(unexpected());
        };
        Ok(core.replay(*recording, Codec::Zstd).await?.into())
    }
}
