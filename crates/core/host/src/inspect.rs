//! A read-only view of consensus, for tests that check its invariants. The server does not use it.
//!
//! A broken invariant of Raft, such as a second vote in one term, becomes a fork only when several
//! more rare things happen. Checking the invariant itself finds the bug without waiting for those.

pub use crate::raft::log::{Entry, Log, Position, TERMS_PER_ERA};
pub use crate::wire::{Kind, RaftMessage};

use crate::wire::{self, GroupMessage, PeerMessage};
use ironfield_protocol::GroupId;

/// A replica that has finished recovery, and so may vote, acknowledge and lead.
#[derive(Clone, Copy)]
pub struct ActiveReplica<'a> {
    pub group: GroupId,
    pub leads: bool,
    pub log: &'a Log,
}

/// The Raft message in one frame between hosts, if that is what it holds.
pub fn raft_message(frame: &[u8]) -> Option<(GroupId, RaftMessage)> {
    match wire::decode(frame) {
        Ok(PeerMessage::Group(group, GroupMessage::Raft(message))) => Some((group, message)),
        _ => None,
    }
}
