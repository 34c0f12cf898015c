//! Keeps the long steps of applying entries out of the way of live turns.
//!
//! Nothing leaves a host until its tick is over. So an acknowledgement, a write or a turn waits for whatever else the
//! same tick does. Nobody waits for a follower to apply its entries, which takes up to a millisecond for each group, and
//! several for a compaction. Followers therefore do that one at a time, in ticks that have nothing to send. Otherwise a
//! late heartbeat would make twenty groups catch up in one tick, on every survivor of a dead host at once.

use crate::group::command::{self, Command};
use crate::raft::log::{Body, Entry};
use crate::wire;
use ironfield_protocol::Time;
use std::time::Duration;

/// Any tick may apply fewer bytes, since another tick would cost about as much as they do.
const WORTH_A_TICK_BYTES: usize = 4 << 10;

/// A tick lets no further follower apply its entries once it has chosen this many bytes.
const SLICE_BYTES: usize = 32 << 10;

/// Entries that have waited this long get a slice of any tick.
const AWAITS_A_LULL_FOR: Duration = Duration::from_millis(10);

/// After this long they are applied whatever else is, so that no load can make a follower fall behind for good.
const PUT_OFF_FOR_MAX: Duration = Duration::from_millis(200);

/// A follower's entries that are due to be applied.
pub struct Backlog<'a> {
    pub bytes: usize,
    /// Since when they have been put off, or `None` if this tick is to apply them.
    pub put_off_since: &'a mut Option<Time>,
}

/// Decides which backlogs are left to a later tick. The tick `is_lull` if it has nothing to send or to write.
pub fn put_off_what_can_wait(mut backlogs: Vec<Backlog>, is_lull: bool, now: Time) {
    backlogs.sort_by_key(|it| it.put_off_since.unwrap_or(now));
    let mut chosen = 0;
    for Backlog { bytes, put_off_since } in backlogs {
        let waited = now - *put_off_since.get_or_insert(now);
        if chosen + bytes < WORTH_A_TICK_BYTES
            || chosen < SLICE_BYTES && (is_lull || waited >= AWAITS_A_LULL_FOR)
            || waited >= PUT_OFF_FOR_MAX
        {
            (chosen, *put_off_since) = (chosen + bytes, None);
        } else {
            cov_mark::hit!(follower_left_its_entries_to_a_later_tick);
        }
    }
}

/// About how many bytes a follower would go through in applying these entries, unless they cannot wait. It counts no
/// further than a slice.
pub fn bytes_that_can_wait<'a>(
    entries: impl Iterator<Item = &'a Entry>,
    uncompacted_bytes: usize,
) -> Option<usize> {
    let mut bytes = 0;
    for entry in entries {
        bytes += match &entry.body {
            _ if bytes >= SLICE_BYTES => break,
            _ if is_compaction(entry) => uncompacted_bytes,
            Body::Command(command) => command.len(),
            // A replica cannot stand for election until it has applied a change of members.
            Body::Members(_) | Body::LossAccepted(_) => return None,
        };
    }
    Some(bytes)
}

/// Whether this is a compaction that no turn should wait for.
pub fn is_long_compaction(entry: &Entry, uncompacted_bytes: usize) -> bool {
    uncompacted_bytes >= WORTH_A_TICK_BYTES && is_compaction(entry)
}

fn is_compaction(entry: &Entry) -> bool {
    let Body::Command(encoded) = &entry.body else { return false };
    !command::is_records(encoded) && matches!(wire::decode(encoded), Ok(Command::Compact { .. }))
}
