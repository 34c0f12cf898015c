//! Keeps the long steps of applying entries out of the way of live turns.
//!
//! Nothing leaves a host until its tick is over. So an acknowledgement, a write or a turn waits for whatever else the
//! same tick does. Nobody waits for a follower to apply its entries, which takes up to a millisecond for each group, and
//! several for a compaction. Followers therefore do that one at a time, in ticks that have nothing to send. Otherwise a
//! late heartbeat would make twenty groups catch up in one tick, on every survivor of a dead host at once.

use super::{APPLY_BYTES_MAX, Group};
use crate::context::Context;
use crate::group::command::{self, Command};
use crate::raft::log::{Body, Entry};
use crate::wire;
use std::time::Duration;

/// Any tick may apply fewer bytes, since another tick would cost about as much as they do.
const WORTH_A_TICK_BYTES: usize = 4 << 10;

/// A tick lets no further follower apply its entries once it has chosen this many bytes.
const SLICE_BYTES: usize = 32 << 10;

/// Entries that have waited this long get a slice of any tick.
const AWAITS_A_LULL_FOR: Duration = Duration::from_millis(10);

/// After this long they are applied whatever else is, so that no load can make a follower fall behind for good.
const PUT_OFF_FOR_MAX: Duration = Duration::from_millis(200);

/// Sets `put_off_since` in those of the tick's groups that must leave their entries to a later tick, and clears it in the rest.
pub(super) fn put_off_what_can_wait(groups: &mut [&mut Group], cx: &Context) {
    let is_lull = cx.out.is_empty()
        && !cx.wal.has_open_batch()
        && !groups.iter().any(|group| group.consensus.is_leader());
    let mut queue = Vec::new();
    for group in groups {
        let since = group.put_off_since.take().unwrap_or(cx.now);
        if let Some(bytes) = bytes_that_can_wait(group) {
            queue.push((since, bytes, group));
        }
    }
    queue.sort_by_key(|it| it.0);
    let mut chosen = 0;
    for (since, bytes, group) in queue {
        let waited = cx.now - since;
        if chosen + bytes < WORTH_A_TICK_BYTES
            || chosen < SLICE_BYTES && (is_lull || waited >= AWAITS_A_LULL_FOR)
            || waited >= PUT_OFF_FOR_MAX
        {
            chosen += bytes;
        } else {
            cov_mark::hit!(follower_left_its_entries_to_a_later_tick);
            group.put_off_since = Some(since);
        }
    }
}

/// About how many bytes one tick would go through in applying the group's entries, unless something waits for that.
fn bytes_that_can_wait(group: &Group) -> Option<usize> {
    if !group.can_apply() || !group.is_unobserved() || group.consensus.is_leader() {
        return None;
    }
    let entries = group.consensus.log().after(group.applied.index);
    let mut bytes = 0;
    for entry in entries.take_while(|it| it.at.index <= group.due.0) {
        bytes += match &entry.body {
            _ if bytes >= APPLY_BYTES_MAX => break,
            _ if is_compaction(entry) => group.uncompacted_bytes,
            Body::Command(command) => command.len(),
            // A replica cannot stand for election until it has applied a change of members.
            Body::Members(_) | Body::LossAccepted(_) => return None,
        };
    }
    Some(bytes)
}

/// Whether a leader that has just applied an entry must end its tick, so that no turn waits for the compaction behind it.
pub(super) fn sends_turns_first(group: &Group) -> bool {
    group.leader.is_some()
        && group.uncompacted_bytes >= WORTH_A_TICK_BYTES
        && group.consensus.log().get(group.applied.index + 1).is_some_and(is_compaction)
}

fn is_compaction(entry: &Entry) -> bool {
    let Body::Command(encoded) = &entry.body else { return false };
    !command::is_records(encoded) && matches!(wire::decode(encoded), Ok(Command::Compact { .. }))
}
