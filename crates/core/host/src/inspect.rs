//! A read-only view of consensus, for tests that check its invariants. The server does not use it.
//!
//! A broken invariant of Raft, such as a second vote in one term, becomes a split only when several
//! more rare things happen. Checking the invariant itself finds the bug without waiting for those.

pub use crate::cell::ages::{Age, Ages, Past};
pub use crate::cell::decisions::Verdict;
pub use crate::cell::incarnation::Incarnation;
pub use crate::raft::log::{Body, Entry, Log};
pub use crate::raft::members::{Change, Members};
pub use crate::raft::position::Position;
pub use crate::recovery::answer::{Answer, Holding, Tombstone};
pub use crate::recovery::caveats::Caveats;
pub use crate::recovery::damage::Extent;
pub use crate::recovery::survey::{Absence, Survey};
pub use crate::storage::witness::AgeRecord;
pub use crate::wire::{Kind, RaftMessage};

use crate::cell::register::Register;
use crate::storage::restored::Restored;
use crate::wire::{self, GroupMessage, PeerFrame, PeerMessage};
use ironfield_protocol::GroupId;
use std::collections::{BTreeMap, BTreeSet};

/// A replica that has finished recovery, and so may vote, acknowledge and lead.
#[derive(Clone, Copy)]
pub struct ActiveReplica<'a> {
    pub group: GroupId,
    pub leads: bool,
    pub log: &'a Log,
    /// The index of the last entry that it has applied.
    pub applied: u64,
    /// The term from which the log must have a `Hold`, or 0.
    pub hold_from: u64,
}

/// What a host's write-ahead log holds.
pub struct DiskState {
    /// The incarnation that a start would inherit, if the disk is proven.
    pub proven: Option<Incarnation>,
    pub register: Register,
    /// The last incarnation that was told that it had forgotten something.
    pub owned_up: Incarnation,
    pub has_proposal: bool,
    /// Each log, as far as it is intact.
    pub intact_logs: BTreeMap<GroupId, Log>,
    /// The groups whose replicas have taken part under the disk's last incarnation.
    pub took_part: BTreeSet<GroupId>,
    pub tombstones: BTreeMap<GroupId, Tombstone>,
    pub disbanded: Vec<GroupId>,
}

impl From<Restored> for DiskState {
    fn from(Restored { groups, notes: found, tombstones: disbanded, .. }: Restored) -> DiskState {
        let notes = &found.notes;
        DiskState {
            proven: found.is_proven().then(|| notes.incarnation()),
            register: notes.register().clone(),
            owned_up: notes.owned_up(),
            has_proposal: notes.proposal().is_some(),
            took_part: groups.keys().copied().filter(|&id| notes.has_taken_part(id)).collect(),
            intact_logs: groups
                .into_iter()
                .filter_map(|(id, it)| Some((id, it.into_parts().0?)))
                .collect(),
            tombstones: found.notes.tombstones,
            disbanded,
        }
    }
}

/// Whether a frame between hosts is a notice that nobody waits for: a broadcast of the register, or
/// word that a replica has been removed.
pub fn is_notice(frame: &[u8]) -> bool {
    use PeerMessage::{Group, Register};
    let message = wire::decode::<PeerFrame>(frame).map(|(_, message)| message);
    matches!(message, Ok(Register(_) | Group(_, GroupMessage::NotAMember { .. })))
}

/// The incarnation and the age that a frame between hosts gives for its sender.
pub fn sender_age(frame: &[u8]) -> Option<(Incarnation, Age)> {
    wire::decode::<PeerFrame>(frame).ok().map(|(sender, _)| (sender.incarnation, sender.age))
}

/// The Raft message in one frame between hosts, if that is what it holds.
pub fn raft_message(frame: &[u8]) -> Option<(GroupId, RaftMessage)> {
    match wire::decode::<PeerFrame>(frame) {
        Ok((_, PeerMessage::Group(group, GroupMessage::Raft(message)))) => Some((group, message)),
        _ => None,
    }
}
