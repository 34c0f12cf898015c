//! Reads the chunks of a match that has left its replicas. Its replay is fetched and unpacked once.

use crate::matches::Matches;
use crate::origin::state::Unpacked;
use crate::recorded::blocking;
use crate::status::Inspect;
use ironfield_core_origin::{Refusal, Replay};
use ironfield_protocol::api::{Phase, ProblemCode};
use ironfield_protocol::broadcast::{CONTENTS_BYTES_MAX, Chunk, Stage};
use ironfield_protocol::replay::{Codec, stream};
use ironfield_protocol::{MatchId, frame};
use ironfield_server_archive::Blob;
use ironfield_server_archive::streaming::{CHUNK_BYTES, chunks_of, spool};
use ironfield_server_rpc::{Error, Result};
use std::io::Read;
use std::sync::Arc;
use tokio::sync::{OnceCell, Semaphore};

/// Unpacking takes a blocking thread, which the archive needs too.
static UNPACKING: Semaphore = Semaphore::const_new(2);

pub async fn find(node: &Matches, id: MatchId) -> Result<Replay, Refusal> {
    let status = node.call_cell(node.cell_to_read(id), &Inspect(id)).await.map_err(refusal)?;
    let stage = match status.room.phase {
        Phase::Ended => Stage::Ended,
        Phase::CutOff => Stage::CutOff,
        _ => return Err(Refusal::Unavailable),
    };
    Ok(Replay {
        spec: status.spec,
        turns: status.room.turns,
        stage,
        is_archived: status.leader.is_none(),
    })
}

/// The contents of a chunk's file.
pub async fn read(
    node: &Matches,
    id: MatchId,
    replay: Arc<OnceCell<Unpacked>>,
    chunk: Chunk,
) -> Result<Vec<u8>, Refusal> {
    let replay = replay.get_or_try_init(|| unpack(node, id)).await.map_err(refusal)?;
    let offset = |turn| replay.offsets.get(turn as usize).copied().ok_or(Refusal::NotNamed);
    let (start, end, file) = (offset(chunk.first)?, offset(chunk.end())?, replay.file.clone());
    let len = Some((end - start) as usize).filter(|&len| len <= CONTENTS_BYTES_MAX);
    let read = move || {
        let mut contents = vec![0; len.unwrap_or(0)];
        file.reader_from(start)?.read_exact(&mut contents)?;
        Ok(contents)
    };
    blocking(read).await.map_err(refusal)
}

async fn unpack(node: &Matches, id: MatchId) -> Result<Unpacked> {
    let _turn = UNPACKING.acquire().await;
    let plain = node.replay(id, Codec::Plain, false).await?.reader;
    let file = spool(chunks_of(plain, CHUNK_BYTES), &node.scratch, node.reserve_bytes()).await?;
    blocking(|| index(file).map_err(|why| Error::caused_by("the stored replay", why))).await
}

fn index(file: Blob) -> Result<Unpacked, stream::StreamError> {
    let mut turns = stream::Turns::new(stream::unpack(file.reader(), file.size())?, usize::MAX)?;
    let (mut offsets, mut end, mut framed) = (vec![0], 0, Vec::new());
    while let Some(turn) = turns.next_turn()? {
        framed.clear();
        frame::put_bytes(&mut framed, turn.bytes());
        end += framed.len() as u64;
        offsets.push(end);
    }
    // Only the checksum follows the turns.
    let first = file.size() - blake3::OUT_LEN as u64 - end;
    offsets.iter_mut().for_each(|offset| *offset += first);
    Ok(Unpacked { file, offsets })
}

fn refusal(error: Error) -> Refusal {
    match error.code() {
        ProblemCode::NotFound => Refusal::NoSuchMatch,
        ProblemCode::Conflict => Refusal::TurnsLost,
        _ => {
            tracing::debug!(%error, "a broadcast cannot read its match's replay");
            Refusal::Unavailable
        }
    }
}
