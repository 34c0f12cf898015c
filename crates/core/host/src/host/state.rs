//! What a host holds. The other files of `host` act on it, each for one concern.

use crate::api::call::{CallId, Refusal};
use crate::cell::balance::players::PlayerBalance;
use crate::cell::incarnation::Incarnation;
use crate::cell::moves::LedGroup;
use crate::context::Context;
use crate::group::vintage::WholeMarks;
use crate::host::replicas::Replicas;
use crate::host::unknown_matches::UnknownMatches;
use crate::ids::BatchNumber;
use crate::raft::position::Position;
use ironfield_protocol::{FoundingId, GroupId, MatchId, NodeId, Time};
use std::collections::{BTreeMap, BTreeSet, VecDeque};

/// One host: all its replicas, and what it knows about its cell.
///
/// A driver passes it each [`Input`](crate::Input), calls [`tick`](Host::tick), and carries out each
/// [`Effect`](crate::Effect).
pub struct Host {
    pub(super) cx: Context,
    pub(super) replicas: Replicas,
    pub(super) allocations: Allocations,
    pub(super) founding: Founding,
    /// The digest of the tombstones when they were last compared with those of the other hosts.
    pub(super) tombstones_last_shared: u64,
    /// The marks of the groups that were disbanded after a hold, and have been asked for.
    pub(super) whole_marks: BTreeMap<GroupId, WholeMarks>,
    /// How many sealed groups the register named when this host last looked.
    pub(super) seals_seen: usize,
    /// Whether the data directory has a divergence's evidence to archive, and its names, once the server has said.
    pub(super) has_evidence: Option<(bool, Vec<String>)>,
    pub(super) unknown_matches: UnknownMatches,
    pub(super) periodic: PeriodicTasks,
    pub(super) logged_matches: LoggedMatches,
    pub(super) unsaved_orders: Vec<UnsavedOrder>,
    pub(super) lookups: Lookups,
    pub(super) balancing: Balancing,
    pub(super) last_tick: Time,
    /// Whether the cell has removed the host of this disk.
    pub(super) is_removed: bool,
    /// The hosts whose registers this run has seen, and which would have shown that its disk is old.
    pub(super) disk_checked_by: BTreeSet<NodeId>,
    /// The changes of disks that are not settled, and since when this run has known of just those.
    pub(super) unsettled: (Vec<(NodeId, Incarnation)>, Time),
}

/// The `Allocate` calls that are waiting for a place.
#[derive(Default)]
pub struct Allocations {
    /// Each call, with the time at which it is refused.
    pub(super) waiting: VecDeque<(CallId, Time)>,
    /// The groups that are being founded for those calls, with the time at which each was begun.
    pub(super) founding: Vec<(GroupId, Time)>,
}

/// What a host remembers about the groups that it has recently helped to found.
#[derive(Default)]
pub struct Founding {
    /// The groups that may yet be abandoned, and when this run first held each.
    pub(super) recent: Vec<(GroupId, Time)>,
    /// When this host next tells the others of its proposal.
    pub(super) next_announcement: Time,
    /// Since when every host has voted for founding a key group.
    pub(super) unanimous_since: Option<Time>,
    /// The batch that holds this host's proposal of a key group, if it made one in this run.
    pub(super) proposed_in: BatchNumber,

    /// The founding that each host has named while this one was blank, and when it last did.
    pub(super) shown: BTreeMap<NodeId, (Option<FoundingId>, Time)>,
}

/// What a host keeps in order to even out the cell's load. All but `expected` is the planner's.
#[derive(Default)]
pub struct Balancing {
    pub(super) round: u64,
    /// The hosts' answers in this round, and the groups of the last whole one.
    pub(super) answers: BTreeMap<NodeId, Vec<LedGroup>>,
    pub(super) known: BTreeSet<GroupId>,
    /// Since when there have been groups to move, and when there last were.
    pub(super) uneven: Option<(Time, Time)>,
    pub(super) players: PlayerBalance,
    /// The group of which a replica is moving here. Nothing needs that yet, so it does not count as recovering.
    pub(super) expected: Option<GroupId>,
}

/// When each periodic task is next due.
pub struct PeriodicTasks {
    pub(super) next_status: Time,
    pub(super) next_tidy: Time,
    pub(super) next_orphan_sweep: Time,
    /// It is `None` while there is no seal to announce, and `Time::NEVER` while a job is doing that.
    pub(super) announce_seals_at: Option<Time>,
}

/// A cache of the matches in each recovering replica. Such a replica has applied nothing, so they are
/// read from its log, and read again only when the log's end changes.
#[derive(Default)]
pub struct LoggedMatches(pub(super) BTreeMap<GroupId, (Position, Logged)>);

#[derive(Default)]
pub struct Logged {
    pub(super) rooms: BTreeSet<MatchId>,
    /// How many of them are running, if that has been worked out.
    pub(super) running: Option<u32>,
}

/// An operator's order, which is answered once it is on disk.
pub struct UnsavedOrder {
    pub(super) call: CallId,
    pub(super) batch: BatchNumber,
    pub(super) deadline: Time,
}

/// The lookups that are waiting for answers, by their nonce. The driver limits their number by
/// limiting calls.
#[derive(Default)]
pub struct Lookups(pub(super) BTreeMap<u64, Lookup>);

pub(super) struct Lookup {
    pub(super) call: CallId,
    pub(super) group: GroupId,
    /// The answer if the group does not exist.
    pub(super) denial: Refusal,
    /// Whether the call gives the group up if no host has it.
    pub(super) gives_up: bool,
    pub(super) until: Time,
    pub(super) unanswered: BTreeSet<NodeId>,
    /// Every host that this one, or any that has answered, knows to be in the cell.
    pub(super) hosts: BTreeSet<NodeId>,
    /// The hosts that know nothing of the group, but may have forgotten it.
    pub(super) in_doubt: BTreeSet<NodeId>,
}
