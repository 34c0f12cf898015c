//! What a host holds. The other files of `host` act on it, each for one concern.

use crate::api::call::CallId;
use crate::context::Context;
use crate::host::replicas::Replicas;
use crate::ids::BatchNumber;
use crate::raft::log::Position;
use crate::recovery::restart::peers::Receipts;
use ironfield_protocol::{GroupId, NodeId, Time};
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
    pub(super) periodic: PeriodicTasks,
    pub(super) room_counts: RoomCounts,
    pub(super) receipts: Receipts,
    pub(super) departure: Option<Departure>,
    pub(super) unsaved_orders: Vec<UnsavedOrder>,
    pub(super) missing_key_group: MissingKeyGroup,
    /// Whether an operator has accepted that damage may have erased the key group.
    pub(super) accepts_erased_keys: bool,
    pub(super) lookups: Lookups,
    pub(super) last_tick: Time,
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
    /// The groups that this host has lately founded or joined by invitation, and when.
    pub(super) recent: Vec<(GroupId, Time)>,
    /// When this host last dropped a replica of a group that may still exist.
    pub last_dropped: Option<Time>,
    /// The term that each abandoned founding had reached here. A host that has not abandoned it may
    /// draw this one back in, and if two have forgotten a term, nobody else can tell them of it.
    /// A restart may lose this, since it also loses every vote that was on its way here.
    pub(super) abandoned: BTreeMap<GroupId, u64>,
}

/// When each periodic task is next due.
pub struct PeriodicTasks {
    pub started: Time,
    pub(super) next_status: Time,
    pub(super) next_tidy: Time,
    pub(super) next_orphan_sweep: Time,
}

/// A cache of the number of rooms in each recovering replica. Such a replica has applied nothing,
/// so its rooms are counted from its log, and counted again only when the log's end changes.
#[derive(Default)]
pub struct RoomCounts(pub(super) BTreeMap<GroupId, (Position, u32)>);

/// The state of a host that has begun to say goodbye. It does nothing else until it is stopped.
pub struct Departure {
    /// The `Goodbye` call, or `None` once it is answered.
    pub(super) call: Option<CallId>,
    pub(super) deadline: Time,
    /// The witnesses that have yet to give a receipt, each with its groups.
    pub(super) awaited: BTreeMap<NodeId, Vec<GroupId>>,
    /// The next step waits until this batch is on disk.
    pub(super) batch: BatchNumber,
    pub(super) next_ask: Time,
}

/// An operator's order, which is answered once it is on disk.
pub struct UnsavedOrder {
    pub(super) call: CallId,
    pub(super) batch: BatchNumber,
    pub(super) deadline: Time,
}

/// The cell's key group, if no host reports a replica of it, and the time since when that has been
/// so.
pub type MissingKeyGroup = Option<(GroupId, Time)>;

/// The lookups that are waiting for answers, by their nonce. The driver limits their number by
/// limiting calls.
#[derive(Default)]
pub struct Lookups(pub(super) BTreeMap<u64, Lookup>);

pub(super) struct Lookup {
    pub(super) call: CallId,
    pub(super) until: Time,
    pub(super) unanswered: BTreeSet<NodeId>,
    /// Every host that this one, or any that has answered, knows to be in the cell.
    pub(super) hosts: BTreeSet<NodeId>,
}
