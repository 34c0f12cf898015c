//! When a follower may leave committed turns unapplied.
//!
//! Applying one entry loads a hundred rooms from memory, and the next few then cost little. So a follower
//! whose leader is well lets a few gather. It catches up as soon as the leader misses a heartbeat, which
//! is well before any election.

use crate::context::Context;
use crate::group::command;
use crate::raft::consensus::Consensus;
use crate::raft::log::Body;
use std::time::Duration;

/// The longest that turns wait.
pub const UNAPPLIED_FOR_MAX: Duration = Duration::from_millis(800);

/// The most that waits. It takes a fraction of a millisecond to apply.
const UNAPPLIED_BYTES_MAX: usize = 64 << 10;

/// Whether this is such a follower, and the committed entries after `applied` are a few rooms' records.
pub fn may_wait(consensus: &Consensus, applied: u64, cx: &Context) -> bool {
    let is_well = |host| host != cx.me() && cx.failure_detector.is_on_time(host, cx.now);
    let mut waiting =
        consensus.log().after(applied).take_while(|it| it.at.index <= consensus.committed());
    let mut bytes = 0;
    consensus.leader().is_some_and(is_well)
        && waiting.all(|entry| match &entry.body {
            Body::Command(command) => {
                bytes += command.len();
                bytes <= UNAPPLIED_BYTES_MAX && command::is_records(command)
            }
            Body::Members(_) | Body::LossAccepted(_) => false,
        })
}
