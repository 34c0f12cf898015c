//! What becomes of the segments of a log that a replica is about to give up for a later one.
//!
//! A replica that fell behind may have every entry of a segment, and not know them to be committed. The
//! later checkpoint shows that they were. Its holders may have lost the segment without knowing, so it is
//! written here before the entries go.

use crate::context::Context;
use crate::group::command::Command;
use crate::group::replay::replay;
use crate::group::state::{Compacted, Outcome, read_checkpoint};
use crate::ids::{SegmentId, SegmentNumber};
use crate::raft::log::{Body, Checkpoint, Log};
use ironfield_protocol::GroupId;
use std::collections::BTreeSet;

/// The segments whose loss an operator has accepted, as of the end of this log.
pub fn segments_given_up(
    group: GroupId,
    log: &Log,
    cx: &Context,
) -> Option<BTreeSet<SegmentNumber>> {
    let format = cx.formats.newest;
    let logged = log.after(log.checkpoint.at.index).filter_map(|entry| match &entry.body {
        Body::Command(command) => match format.read_tagged(command) {
            Ok((_, Command::GiveUpSegments(numbers))) => Some(numbers),
            _ => None,
        },
        _ => None,
    });
    let saved = || Some(read_checkpoint(group, &log.checkpoint, format).ok()?.segments_given_up);
    logged.last().or_else(saved)
}

/// Starts to write those segments of `later` that this host lacks and `own` can make, and returns them.
pub fn write_segments(
    group: GroupId,
    own: &Log,
    later: &Checkpoint,
    cx: &mut Context,
) -> Vec<SegmentId> {
    let mut wanted = later.segments.clone();
    wanted.retain(|&number, end| {
        end.index > own.checkpoint.at.index
            && own.contains(*end)
            && !cx.segments.has(SegmentId { group, number })
    });
    let Some((&last, end)) = wanted.last_key_value() else { return Vec::new() };
    let made = segments_of(group, own, (last, end.index), cx).unwrap_or_default();
    let write = |Compacted { number, blocks }| {
        cov_mark::hit!(segment_made_from_a_replaced_log);
        let id = SegmentId { group, number };
        cx.segments.write(id, blocks, &mut cx.out);
        id
    };
    made.into_iter().filter(|it| wanted.contains_key(&it.number)).map(write).collect()
}

/// The segments that the log makes, up to that of this number, which ends with the entry at this index.
fn segments_of(
    group: GroupId,
    log: &Log,
    (number, end): (SegmentNumber, u64),
    cx: &Context,
) -> Option<Vec<Compacted>> {
    let (mut state, mut segments) = replay(group, log, end, cx.formats.newest).ok()?;
    state.enter_term(number.term);
    let compact = Command::Compact { elapsed_s: 0, unix_s: 0, tablet_rows_min: None };
    let last = state.apply(compact, cx.formats.in_use, &Default::default(), |_, _| {}).ok()?;
    if let Outcome::Compacted(segment) = last {
        segments.push(segment);
    }
    Some(segments)
}
