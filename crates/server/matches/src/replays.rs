//! Finds the replay of a match that is over: in the archive, or still on the match's replicas.

use crate::archive::found;
use crate::matches::Matches;
use crate::status::{Inspect, gone, unless_outranked};
use ironfield_core_host::{Call, Refusal, Reply};
use ironfield_protocol::api::{MatchStatus, ProblemCode};
use ironfield_protocol::replay::{Codec, Seating, stream};
use ironfield_protocol::{MatchId, MatchResult, Remarks, TurnNumber};
use ironfield_server_archive::streaming::Waiter;
use ironfield_server_archive::{Blob, Ending, Name, Part};
use ironfield_server_net::keys::Scope;
use ironfield_server_rpc::call::FAILOVER_TIMEOUT;
use ironfield_server_rpc::leader::{AtLeader, CoreResult, status_in, unexpected};
use ironfield_server_rpc::transfer::Transfer;
use ironfield_server_rpc::{Error, Result, Rpc};
use serde::{Deserialize, Serialize};
use std::io::Read;
use std::time::Duration;
use tokio::time::Instant;

const RETRY_DELAY: Duration = Duration::from_millis(250);

/// How long the archive alone is asked for a replay. A silent bucket takes far longer to fail.
const STORE_HEAD_START: Duration = Duration::from_secs(3);

/// A replay file that is ready to be sent. Reading it may block.
pub struct ReplayFile {
    pub reader: Box<dyn Read + Send>,
    /// This is `None` for a file that is rewritten as it is sent.
    pub len: Option<u64>,
}

impl Matches {
    /// Fetches a match's replay from anywhere in the cluster. All of it is on this node before any
    /// is sent, so a peer that dies meanwhile causes an error and not a truncated file.
    pub async fn replay(&self, id: MatchId, codec: Codec, with_result: bool) -> Result<ReplayFile> {
        let cell = self.cell_to_read(id);
        // The archive keeps the result in the match's status, beside a file of version 1.
        let (blob, result) = match with_result {
            true => {
                let status = self.call_cell(cell, &Inspect(id)).await?;
                ensure_over(&status)?;
                let blob = self.download_for(&status).await?;
                let seating = Seating { is_sealed: status.is_sealed(), ledger: status.room.ledger };
                (blob, Some((status.result.unwrap_or_default(), status.room.remarks, seating)))
            }
            false => {
                (self.transfer_in(cell, Download(id), None).await?.ok_or_else(unexpected)?, None)
            }
        };
        if codec == Codec::Zstd && !with_result {
            return Ok(ReplayFile { reader: Box::new(blob.reader()), len: Some(blob.size()) });
        }
        let waiter = Waiter::default();
        let whole = waiter.guard(blob.reader());
        let reader = ironfield_server_archive::on_blocking_thread(move || {
            // The new file's own checksum must not vouch for damaged bytes.
            stream::check_sum(whole, blob.size())?;
            rewrite(&blob, codec, result)
        });
        let reader = reader.await.map_err(Error::unavailable)?;
        let reader = reader.map_err(|error| Error::caused_by("the stored replay", error))?;
        Ok(ReplayFile { reader, len: None })
    }

    /// Fetches the replay that goes with the status of a match which is over.
    pub(crate) async fn download_for(&self, status: &MatchStatus) -> Result<Blob> {
        let (id, cell, ending) = (status.id, self.cell_to_read(status.id), Ending::of(status));
        let blob = self.transfer_in(cell, Download(id), None).await?.ok_or_else(unexpected)?;
        if ending != Ending::Result
            && Ending::of(&self.call_cell(cell, &Inspect(id)).await?) != ending
        {
            return Err(Error::unavailable("more of the match has just turned up"));
        }
        Ok(blob)
    }

    /// Fails if the match begins with the turns of one that is not over, which its replay would give away.
    pub async fn ensure_ancestors_over(&self, id: MatchId) -> Result<()> {
        let mut status = self.call_cell(self.cell_to_read(id), &Inspect(id)).await?;
        while let Some(parent) = status.parent.filter(|it| it.turns > 0) {
            let Some(ancestor) = self.status_unless_gone(parent.id).await? else { break };
            status = ancestor;
            if !status.room.phase.is_over() {
                return Err(Error::conflict(format_args!(
                    "the replay begins with the turns of match {}, which has not ended; until it has, \
                     that takes a key with the scope {}",
                    parent.id,
                    Scope::Matchmaker
                )));
            }
        }
        Ok(())
    }
}

/// A stored replay, unpacked or with a result added.
fn rewrite(
    blob: &Blob,
    codec: Codec,
    result: Option<(MatchResult, Remarks, Seating)>,
) -> Result<Box<dyn Read + Send>, stream::StreamError> {
    let (file, len) = (blob.reader(), blob.size());
    Ok(match (codec, result.as_ref().map(|it| (&it.0, &it.1, &it.2))) {
        (Codec::Plain, result) => Box::new(stream::plain_file(stream::unpack(file, len)?, result)),
        (Codec::Zstd, Some(result)) => Box::new(stream::with_result(file, len, result)?),
        (Codec::Zstd, None) => Box::new(file),
    })
}

/// Asks a host for a whole replay, from wherever in its cell it is.
#[derive(Clone, Serialize, Deserialize)]
pub struct Download(pub MatchId);

impl Transfer for Download {
    const NAME: &str = "download";
    type Server = Matches;

    async fn handle(self, node: &Matches, _: Option<Blob>) -> Result<Option<Blob>> {
        let ask_leader = || AtLeader(Call::Inspect(self.0)).handle(node);
        let from_replicas_instead = async {
            tokio::time::sleep(STORE_HEAD_START).await;
            from_replicas(node, ask_leader().await).await
        };
        let (archive, began) = (&node.host()?.archive, Instant::now());
        let failure = tokio::select! {
            biased;
            stored = archive.replay_of_result(self.0) => match stored {
                Ok(Some(file)) => return Ok(Some(file)),
                other => other.err(),
            },
            Ok(file) = from_replicas_instead => return Ok(file),
        };
        // There is no time to wait for a silent store twice.
        let mut silence = failure.filter(|_| began.elapsed() > FAILOVER_TIMEOUT);
        let deadline = Instant::now() + FAILOVER_TIMEOUT;
        loop {
            let answer = ask_leader().await;
            // That is the leader's own word, so there is no failover to wait out.
            let is_settled = matches!(answer, Ok(Err(Refusal::MayBeLost)));
            let otherwise = match from_replicas(node, answer).await {
                Err(error) if error.code() != ProblemCode::Conflict => error,
                final_answer => return final_answer,
            };
            if let Some(error) = silence.take() {
                return Err(crate::archive::error::failed(error));
            }
            match node.find_archived(self.0, Part::Replay, otherwise).await {
                Err(error)
                    if error.code() == ProblemCode::Unavailable
                        && !is_settled
                        && Instant::now() < deadline =>
                {
                    tokio::time::sleep(RETRY_DELAY).await;
                }
                Err(error) if error.code() == ProblemCode::NotFound => {
                    return match Inspect(self.0).handle(node).await {
                        Ok(status) if status.turns_lost => Err(Refusal::TurnsLost.into()),
                        // It may have been rescued between those two requests.
                        Ok(_) => node.find_archived(self.0, Part::Replay, error).await.map(Some),
                        // No status can come to belie a replay that has outlasted its own.
                        Err(error) if error.code() == ProblemCode::NotFound => {
                            let stored = archive.find(node, Name::Replay(self.0)).await;
                            found(stored.unwrap_or_default(), error).map(Some)
                        }
                        Err(error) => Err(error),
                    };
                }
                result => return result.map(Some),
            }
        }
    }
}

/// Fetches the replay from the leader that gave this `answer` about the match's status.
async fn from_replicas(node: &Matches, answer: Result<CoreResult>) -> Result<Option<Blob>> {
    let status = status_in(answer?.map_err(gone)?)?;
    let id = status.id;
    ensure_over(&status)?;
    let leader = unless_outranked(node, status).await?.leader;
    let leader = leader.ok_or_else(|| gone(Refusal::Archived))?;
    let leader = node.own_host(leader).ok_or_else(unexpected)?;
    node.transfer(&leader, Assemble(id), None).await
}

/// Fails unless the match has a replay. That is not final for a held one, which may be a backup of one that has ended.
fn ensure_over(status: &MatchStatus) -> Result<()> {
    match (status.room.phase.is_over(), status.held) {
        (true, _) => Ok(()),
        (false, true) => {
            Err(Error::unavailable("the match is held after a power cut until its players return"))
        }
        (false, false) => Err(Refusal::NotEnded.into()),
    }
}

/// Asks the leader of an ended match to assemble its replay from the segments on its disk.
#[derive(Clone, Serialize, Deserialize)]
pub struct Assemble(MatchId);

impl Transfer for Assemble {
    const NAME: &str = "assemble";
    type Server = Matches;

    async fn handle(self, node: &Matches, _: Option<Blob>) -> Result<Option<Blob>> {
        assemble(node, Call::Recording(self.0), TurnNumber::MAX).await
    }
}

/// Makes a replay of at most `turns` turns, from the recording that this host's core gives for `call`.
pub async fn assemble(node: &Matches, call: Call, turns: TurnNumber) -> Result<Option<Blob>> {
    let core = &node.host()?.core;
    let Reply::Recording(mut recording) = core.call(call).await.map_err(gone)? else {
        return Err(unexpected());
    };
    recording.status.room.turns = turns.min(recording.status.room.turns);
    Ok(Some(core.replay(*recording).await?))
}
