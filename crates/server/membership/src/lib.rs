//! Who is in the cluster, and how that knowledge spreads.
//!
//! Each process has one [`Membership`], which all of its threads share. It holds the node's
//! [`View`]: every member of its own cell, and the hosts' APIs in each other cell. Five sources
//! merge into that one value, so none of them has to be available for the node to work:
//!
//! | Source | What it contributes |
//! |---|---|
//! | The `--peer` flags | Where to find the first members |
//! | [Gossip](gossip) between the nodes of a cell | Every member, who takes clients, and the other cells |
//! | The entries that head connections and calls | A new member, as soon as it is admitted |
//! | The [`Registry`] in etcd | The cell's members, and the other cells |
//! | The node's own copy on disk | What it knew before it restarted |
//!
//! Every source names its cluster and cell, and the process that it speaks of, and what does not
//! fit is kept out. The module `admission` checks that, and `tenure` sees to it that an id has one
//! process.
//!
//! A view says who belongs, not who is alive: a dead host stays a member until an operator removes
//! it. The host's core is told the list of hosts, and works out for itself which of them are alive.
//! No turn, failover or reconnect ever waits for this crate.

mod admission;
mod cache;
mod etcd;
pub mod gossip;
mod liveness;
pub mod machines;
mod other_cells;
mod registry;
mod signed;
mod snapshots;
mod tenure;
mod versions;

pub use etcd::Etcd;
pub use ironfield_core_membership::cell_record::{Bequest, CellRecord, Stage};
pub use ironfield_core_membership::entry::{Entry, RunId};
pub use ironfield_core_membership::listing::Unlisted;
pub use ironfield_core_membership::load::{Effort, GroupLoad, Load, NodeLimits, NodeLoad};
pub use ironfield_core_membership::member::{KeysSummary, Member, Status};
pub use ironfield_core_membership::ousted::Ousted;
pub use ironfield_core_membership::rejection::Rejection;
pub use ironfield_core_membership::view::View;
pub use ironfield_core_membership::zones;
pub use liveness::Liveness;
pub use registry::{Draft, Registry};
pub use signed::Secrets;
pub use versions::Versions;

use arc_swap::ArcSwap;
use ironfield_protocol::format::Format;
use ironfield_protocol::{ClusterId, FoundingId, NodeId, NodeInfo};
use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use tokio::sync::watch;

/// A shared handle on what one node knows of the cluster.
#[derive(Clone)]
pub struct Membership(Arc<Shared>);

struct Shared {
    me: NodeInfo,
    /// Readers take a snapshot, so that a thread that carries turns never waits while one reads.
    view: watch::Sender<Arc<View>>,
    /// The same value. Reading it here takes no lock, for the reason that `snapshots` gives.
    latest_view: ArcSwap<View>,
    generation: AtomicU64,
    liveness: Liveness,
    lookups: other_cells::Lookups,
    versions: Versions,
    clashes: Mutex<BTreeMap<NodeId, admission::Clash>>,
    warnings: Mutex<tenure::Warnings>,
}

impl Membership {
    /// For a test's node, which speaks every format of this build and is in the default cluster.
    pub fn new(me: NodeInfo) -> Membership {
        Membership::of_process(me, ClusterId::default(), None, Format::NEWEST, false)
    }

    /// Starts with a view that holds only this node, which speaks formats up to `newest`.
    /// `founding` is the one that its data directory names.
    pub fn of_process(
        me: NodeInfo,
        cluster: ClusterId,
        founding: Option<FoundingId>,
        newest: Format,
        has_registry: bool,
    ) -> Membership {
        let run = RunId(fastrand::u64(..));
        let (info, version) = (me.clone(), ironfield_core_membership::entry::NEWCOMER);
        let entry =
            Entry { info, cluster, founding, run, version, has_registry, ..Entry::default() };
        let view = Arc::new(View::new(entry));
        Membership(Arc::new(Shared {
            latest_view: ArcSwap::new(view.clone()),
            view: watch::Sender::new(view),
            me,
            generation: AtomicU64::new(1),
            liveness: Liveness::default(),
            lookups: other_cells::Lookups::default(),
            versions: Versions::new(newest),
            clashes: Mutex::default(),
            warnings: Mutex::default(),
        }))
    }

    /// This node's own description.
    pub fn me(&self) -> &NodeInfo {
        &self.0.me
    }

    /// A snapshot of the view, which later changes do not affect.
    pub fn view(&self) -> Arc<View> {
        self.0.latest_view.load_full()
    }

    /// Changes the view. `change` returns whether it changed anything that readers should hear of.
    pub fn update(&self, change: impl FnOnce(&mut View) -> bool) {
        let change = |view: &mut View| {
            view.unix_s = std::time::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
            change(view) | view.note_if_alone()
        };
        let is_news = self.0.view.send_if_modified(|view| {
            let is_news = change(Arc::make_mut(view));
            self.0.latest_view.store(view.clone());
            is_news
        });
        if is_news {
            self.0.generation.fetch_add(1, Ordering::Release);
        }
    }

    /// A number that rises with each change of the view, and is never 0. An event loop can afford
    /// to read it on every iteration.
    pub fn generation(&self) -> u64 {
        self.0.generation.load(Ordering::Acquire)
    }

    /// Which nodes have been answering this one.
    pub fn liveness(&self) -> &Liveness {
        &self.0.liveness
    }

    /// The formats that this node speaks, and that its cell uses.
    pub fn versions(&self) -> &Versions {
        &self.0.versions
    }

    /// The members of this node's cell, each with its latest status. `own` is this node's status.
    pub fn members(&self, own: Status) -> Vec<Member> {
        let me = self.me();
        let hosts = self.view().hosts(me.cell);
        let with_status = |info: NodeInfo| {
            let status = match (me.peer_address.as_ref(), info.peer_address.as_ref()) {
                _ if info.id == me.id => own,
                // Gateways never call each other.
                (None, None) => self.liveness().hearsay(&hosts, info.id),
                _ => self.liveness().status(&info),
            };
            Member { info, status }
        };
        machines::apart_in_a_trial(self.view().members()).into_iter().map(with_status).collect()
    }

    /// The members of this node's cell in order of id, each with its latest load. `status` and
    /// `load` are this node's own.
    pub fn loads(&self, status: Status, load: Load) -> Vec<NodeLoad> {
        let own = Arc::new(load);
        let with_load = |Member { info, status }: Member| {
            let is_me = info.id == self.me().id;
            let load = if is_me { Some(own.clone()) } else { self.liveness().load(info.id) };
            NodeLoad { info, serving: status.is_fit(), load }
        };
        self.members(status).into_iter().map(with_load).collect()
    }

    /// The latest load that another member has reported.
    pub fn load_of(&self, node: NodeId) -> Option<Arc<Load>> {
        self.liveness().load(node)
    }

    fn subscribe(&self) -> watch::Receiver<Arc<View>> {
        self.0.view.subscribe()
    }
}

/// Nothing that this crate keeps under a lock is left half changed by a panic.
fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
