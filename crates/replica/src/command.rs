//! What a leader puts in its group's log.

use ironfield_protocol::{Digest, MatchId, MatchSpec, frame};
use serde::{Deserialize, Serialize};

/// A room's short name within its group. It is reused once the room is released.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Slot(pub u32);

#[derive(Debug, Serialize, Deserialize)]
pub enum Command<'a> {
    /// One tick: for each room that had something to save, its slot and then its framed record.
    Records(#[serde(with = "serde_bytes")] &'a [u8]),
    Create {
        id: MatchId,
        spec: MatchSpec,
        label: &'a str,
        recorded: bool,
    },
    Preload {
        id: MatchId,
        #[serde(with = "serde_bytes")]
        turns: &'a [u8],
        last: bool,
    },
    /// The archive has this match.
    Release(MatchId),
    Claim {
        key: Digest,
        request: Digest,
        candidate: MatchId,
    },
    /// Every replica cuts its rooms' turns into a segment here, and takes a checkpoint.
    Seal {
        elapsed_s: u32,
    },
    /// Nothing. Once it is saved, its leader knows that it still led when it was proposed.
    Barrier,
}

/// Appends what `write` appends as `slot`'s record, or nothing if it returns false.
pub fn put_record(records: &mut Vec<u8>, slot: Slot, write: impl FnOnce(&mut Vec<u8>) -> bool) {
    let (start, mut written) = (records.len(), false);
    frame::put_value(records, &slot);
    frame::put_with(records, |out| written = write(out));
    if !written {
        records.truncate(start);
    }
}

pub fn records(mut bytes: &[u8]) -> impl Iterator<Item = (Slot, &[u8])> {
    std::iter::from_fn(move || {
        let slot = frame::take_value(&mut bytes).ok()?;
        Some((slot, frame::take(&mut bytes, usize::MAX).ok()??))
    })
}
