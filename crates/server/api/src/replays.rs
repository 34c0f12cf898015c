//! Finds an ended match's replay for a download: in the archive, or still on the match's replicas.

use crate::leader::{AtLeader, status_in, unexpected};
use crate::matches::{Inspect, gone};
use crate::rpc::{FAILOVER_TIMEOUT, Rpc};
use crate::transfer::Transfer;
use crate::{Error, Node, Result};
use ironfield_core_host::{Call, Refusal, Reply};
use ironfield_protocol::MatchId;
use ironfield_protocol::api::{Phase, ProblemCode};
use ironfield_protocol::replay::{Codec, stream};
use ironfield_server_archive::{Blob, Name};
use serde::{Deserialize, Serialize};
use std::io::Read;
use std::time::{Duration, Instant};

const RETRY_DELAY: Duration = Duration::from_millis(250);

/// A replay file that is ready to be sent. Reading it may block.
pub struct ReplayFile {
    pub reader: Box<dyn Read + Send>,
    /// This is `None` for a file that is decompressed as it is sent.
    pub len: Option<u64>,
}

impl Node {
    /// Fetches a match's replay from anywhere in the cluster. All of it is on this node before any
    /// is sent, so a peer that dies meanwhile causes an error and not a truncated file.
    pub(crate) async fn replay(&self, id: MatchId, codec: Codec) -> Result<ReplayFile> {
        let download = &Download(id);
        let found = if self.is_host_of(id.cell()) {
            download.clone().handle(self, None).await
        } else {
            let at = |url: String| async move { self.transfer_at(&url, download, None).await };
            self.at_any_host_of(id.cell(), at).await
        };
        let blob = found?.ok_or_else(unexpected)?;
        if codec == Codec::Zstd {
            return Ok(ReplayFile { reader: Box::new(blob.reader()), len: Some(blob.size()) });
        }
        // The uncompressed file gets a new checksum, so the old one is checked first. Otherwise the
        // new one would hide any damage.
        let body = tokio::task::spawn_blocking(move || {
            stream::check_sum(blob.reader(), blob.size())?;
            stream::unpack(blob.reader(), blob.size())
        });
        let body = body.await.map_err(Error::unavailable)?;
        let body = body.map_err(|error| Error::caused_by("the stored replay", error))?;
        Ok(ReplayFile { reader: Box::new(stream::plain_file(body)), len: None })
    }
}

/// Asks a host for a whole replay, from wherever in its cell it is.
#[derive(Clone, Serialize, Deserialize)]
pub struct Download(MatchId);

impl Transfer for Download {
    const NAME: &str = "download";

    async fn handle(self, node: &Node, _: Option<Blob>) -> Result<Option<Blob>> {
        let name = Name::Replay(self.0);
        if let Ok(Some(file)) = node.host()?.archive.store().get(name).await {
            return Ok(Some(file));
        }
        let deadline = Instant::now() + FAILOVER_TIMEOUT;
        loop {
            let otherwise = match from_replicas(node, self.0).await {
                Err(error) if error.code() != ProblemCode::Conflict => error,
                final_answer => return final_answer,
            };
            match node.find_archived(name, otherwise).await {
                Err(error)
                    if error.code() == ProblemCode::Unavailable && Instant::now() < deadline =>
                {
                    tokio::time::sleep(RETRY_DELAY).await;
                }
                Err(error) if error.code() == ProblemCode::NotFound => {
                    let is_lost = Inspect(self.0).handle(node).await.is_ok_and(|it| it.turns_lost);
                    return Err(if is_lost { Refusal::TurnsLost.into() } else { error });
                }
                result => return result.map(Some),
            }
        }
    }
}

async fn from_replicas(node: &Node, id: MatchId) -> Result<Option<Blob>> {
    let status = status_in(AtLeader(Call::Inspect(id)).handle(node).await?.map_err(gone)?)?;
    if status.room.phase != Phase::Ended {
        return Err(Refusal::NotEnded.into());
    }
    let leader = status.leader.and_then(|leader| node.own_host(leader)).ok_or_else(unexpected)?;
    node.transfer(&leader, Assemble(id), None).await
}

/// Asks the leader of an ended match to assemble its replay from the segments on its disk.
#[derive(Clone, Serialize, Deserialize)]
pub struct Assemble(MatchId);

impl Transfer for Assemble {
    const NAME: &str = "assemble";

    async fn handle(self, node: &Node, _: Option<Blob>) -> Result<Option<Blob>> {
        let core = &node.host()?.core;
        let Reply::Recording(recording) = core.call(Call::Recording(self.0)).await.map_err(gone)?
        else {
            return Err(unexpected());
        };
        Ok(Some(core.replay(*recording).await?))
    }
}
