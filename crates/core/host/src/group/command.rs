//! What a leader puts in its group's log.

use crate::group::idempotency::{KeyRequest, OtherKeys};
use ironfield_protocol::format::{Needs, REHEARSAL};
use ironfield_protocol::frame::Malformed;
use ironfield_protocol::{CellId, Digest, MatchId, MatchSpec, frame};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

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
    Compact {
        elapsed_s: u32,
    },
    /// Nothing. Once it is saved, its leader knows that it still led when it was proposed.
    Barrier,
    /// Ends the group for good, unless it has a room by now.
    Disband,
    ClaimAtHome {
        asking: KeyRequest,
        candidate: MatchId,
        asked: BTreeMap<CellId, OtherKeys>,
    },
    /// It goes through the log because this cell must remember the asker from then on.
    FindKey(KeyRequest),
    /// Counted in the state, and proposed only in a rehearsal of an upgrade.
    Rehearse(Needs<REHEARSAL>),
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

/// Takes the next slot and its record off the front of a `Records`.
pub fn take_record<'a>(records: &mut &'a [u8]) -> Result<(Slot, &'a [u8]), Malformed> {
    let slot = frame::take_value(records)?;
    Ok((slot, frame::take(records, usize::MAX)?.ok_or(Malformed::BadLength)?))
}
