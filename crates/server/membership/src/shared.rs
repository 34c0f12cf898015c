//! The handle through which a process's threads share its view.

use crate::liveness::Liveness;
use crate::sync::Timed;
use crate::versions::Versions;
use ironfield_core_membership::{
    Clashes, Entry, Load, Member, NEWCOMER, NodeLoad, RunId, Status, Statuses, Tenure, View,
    machines,
};
use ironfield_protocol::format::Format;
use ironfield_protocol::{CellId, ClusterId, FoundingId, NodeInfo};
use std::collections::HashMap;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex};
use std::time::{Instant, UNIX_EPOCH};
use tokio::sync::watch;

/// A shared handle on what one node knows of the cluster.
#[derive(Clone)]
pub struct Membership(pub(crate) Arc<Shared>);

pub(crate) struct Shared {
    me: NodeInfo,
    /// Readers take a snapshot, so that a thread that carries turns never waits while one reads.
    view: watch::Sender<Arc<View>>,
    generation: AtomicU64,
    liveness: Liveness,
    pub statuses: Timed<Statuses>,
    /// When each other cell was last asked for its members.
    pub lookups: Mutex<HashMap<CellId, Instant>>,
    versions: Versions,
    pub clashes: Timed<Clashes>,
    pub tenure: Timed<Tenure>,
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
        let run = RunId(getrandom::u64().expect("the system gives random numbers"));
        let (info, version) = (me.clone(), NEWCOMER);
        let entry =
            Entry { info, cluster, founding, run, version, has_registry, ..Entry::default() };
        Membership(Arc::new(Shared {
            view: watch::Sender::new(Arc::new(View::new(entry))),
            me,
            generation: AtomicU64::new(1),
            liveness: Liveness::default(),
            lookups: Mutex::default(),
            versions: Versions::new(newest),
            statuses: Timed::default(),
            clashes: Timed::default(),
            tenure: Timed::default(),
        }))
    }

    /// This node's own description.
    pub fn me(&self) -> &NodeInfo {
        &self.0.me
    }

    /// A snapshot of the view, which later changes do not affect.
    pub fn view(&self) -> Arc<View> {
        self.0.view.borrow().clone()
    }

    /// Changes the view. `change` returns whether it changed anything that readers should hear of.
    pub fn update(&self, change: impl FnOnce(&mut View) -> bool) {
        let unix_s = UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
        let change = |view: &mut View| {
            view.unix_s = unix_s;
            change(view) | view.note_if_alone()
        };
        if self.0.view.send_if_modified(|view| change(Arc::make_mut(view))) {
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
            let is_suspected = self.liveness().suspects(&info);
            let seen = |it: &mut Statuses, _| it.as_seen_by(me, &hosts, &info, is_suspected);
            let status = if info.id == me.id { own } else { self.0.statuses.with(seen) };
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
            let heard = || self.0.statuses.with(|it, _| it.load(info.id));
            let load = if is_me { Some(own.clone()) } else { heard() };
            NodeLoad { info, serving: status.serving, load }
        };
        self.members(status).into_iter().map(with_load).collect()
    }

    pub(crate) fn subscribe(&self) -> watch::Receiver<Arc<View>> {
        self.0.view.subscribe()
    }
}
