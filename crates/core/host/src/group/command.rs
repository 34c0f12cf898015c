//! The commands that a leader puts in its group's log.

use crate::api::keys::{KeyRequest, OtherKeys};
use crate::group::hold::{Claims, Hold, KnownTurns, Waited};
use crate::group::idempotency::TiedKey;
use crate::ids::SegmentNumber;
use ironfield_protocol::api::ArchivedSnapshot;
use ironfield_protocol::format::{Needs, OptionalSince, REHEARSAL, Since};
use ironfield_protocol::frame::Malformed;
use ironfield_protocol::registration::Registration;
use ironfield_protocol::{CellId, CutOffReason, Digest, MatchId, MatchSpec, Seat, frame};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// A room's short name within its group. It is reused once the room is released.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Slot(pub u32);

/// The content of one Raft entry. Every replica applies it to the group's state.
#[derive(Debug, Serialize, Deserialize)]
pub enum Command<'a> {
    /// The turns that closed at one moment. For each room that had something to save, it holds the
    /// room's slot and then its framed record. The number is that moment in Unix milliseconds, or 0 if no turn closed.
    Records(
        #[serde(with = "serde_bytes")] &'a [u8],
        #[serde(default, with = "OptionalSince::<4>")] u64,
    ),
    Create {
        id: MatchId,
        spec: MatchSpec,
        label: &'a str,
        recorded: bool,
        registration: Registration,
        created_unix_s: Option<u64>,
    },
    Preload {
        id: MatchId,
        #[serde(with = "serde_bytes")]
        turns: &'a [u8],
        last: bool,
    },
    /// Removes a match, now that the archive has it.
    Release(MatchId),
    /// Releases a match that was archived in a history which this log has lost.
    FoundInArchive(MatchId),
    /// Only builds of format 1 log this, after a loss. It marks later ids as a hold does.
    BeginEra(u64),
    Claim {
        key: Digest,
        request: Digest,
        candidate: MatchId,
    },
    /// Makes every replica move its rooms' turns into a segment, and take a checkpoint at this
    /// entry.
    Compact {
        elapsed_s: u32,
        /// The leader's wall clock, which only builds of format 1 read.
        unix_s: u64,
        /// A table with this many rows moves them into a tablet.
        #[serde(default, with = "Since::<2>")]
        tablet_rows_min: Option<u32>,
    },
    /// Changes nothing. Once it is committed, the leader knows that it still led when it proposed
    /// it.
    Barrier,
    /// Ends the group for good, unless it has a room by now.
    Disband,
    ClaimAtHome {
        asking: KeyRequest,
        candidate: MatchId,
        asked: BTreeMap<CellId, OtherKeys>,
    },
    /// Looks for an idempotency key. This read goes through the log because the cell must remember
    /// the asking cell from then on.
    FindKey(KeyRequest),
    /// The segments without which an operator has said to go on. It replaces the earlier list.
    GiveUpSegments(BTreeSet<SegmentNumber>),
    /// Removes a match whose recorded turns have stopped coming, unless the last has come by now.
    GiveUpLoading(MatchId),
    /// Holds every live room, unless the log has a hold of the term `hold_from` or a later one by now.
    Hold {
        hold: Hold,
        hold_from: u64,
        known: KnownTurns,
    },
    /// What a held room has heard so far.
    Heard(MatchId, Claims),
    /// Lets a held room go on, with all the turns of its log.
    PlayOn(MatchId),
    /// Cuts a held room off.
    CutOff(MatchId, CutOffReason),
    /// Keeps a match on its replicas for as long after its end as any may stay.
    AwaitSlowReader(MatchId),
    /// Ends the loading of a fork, which takes over this snapshot of its parent's.
    FinishFork(MatchId, Option<Box<ArchivedSnapshot>>),
    /// Notes the cells that hold no key which has bypassed this one.
    Clear(KeyRequest, BTreeSet<CellId>),
    /// How long a held room has waited so far.
    Waited(MatchId, Waited),
    /// Cuts a room off for these claims, unless it has closed a turn since its hold.
    CutOffLate(MatchId, Claims),
    /// Takes over some keys of a sealed key group.
    InheritKeys(Vec<TiedKey>),
    /// Notes a seat that has come after a hold, with turns that the room lacks.
    OtherHistory(MatchId, Seat),
    /// Notes that backups have lost a match which has clients, and removes it if they have left it loading.
    GiveUpLost(MatchId),
    /// Increments a counter in the state. It is proposed only in the rehearsal of an upgrade, where
    /// it stands for a new kind of command.
    Rehearse(Needs<REHEARSAL>),
}

/// Whether an encoded command, with its format's tag, is a `Records`.
pub fn is_records(command: &[u8]) -> bool {
    command.get(1) == Some(&0)
}

/// Appends `slot` and the record that `write` produces to the bytes of a `Records`. If `write`
/// returns false, nothing is appended.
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
