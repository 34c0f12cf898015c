//! Applies a log outside Raft, for a replica that takes no part in its group.

use crate::group::state::{Compacted, Outcome, State, read_checkpoint};
use crate::raft::log::{Body, Log};
use ironfield_protocol::GroupId;
use ironfield_protocol::format::{Format, FormatError, Unreadable};

/// The state after the entry at `end`, and the segments that the entries up to there make.
pub fn replay(
    group: GroupId,
    log: &Log,
    end: u64,
    newest: Format,
) -> Result<(State, Vec<Compacted>), Unreadable> {
    let (mut state, mut segments) = (read_checkpoint(group, &log.checkpoint, newest)?, Vec::new());
    for entry in log.after(log.checkpoint.at.index).take_while(|entry| entry.at.index <= end) {
        if let Body::Command(encoded) = &entry.body
            && !encoded.is_empty()
        {
            state.enter_term(entry.at.term);
            let outcome = newest.read_tagged(encoded).and_then(|(format, command)| {
                let outcome = state.apply(command, format, encoded, |_, _| {});
                outcome.map_err(|_| FormatError::Mismatch(format))
            });
            let index = entry.at.index;
            let unreadable =
                |why: FormatError| why.in_reading(format_args!("entry {index} of group {group}"));
            if let Outcome::Compacted(segment) = outcome.map_err(unreadable)? {
                segments.push(segment);
            }
        }
    }
    Ok((state, segments))
}
