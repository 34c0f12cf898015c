//! The cell's machines, the links between their cores, and the faults.

use crate::clients::{self, History};
use crate::host::{Disk, Host};
use crate::ledger::Ledger;
use crate::store::StoreFault;
use ironfield_core_host::{Block, Input};
use ironfield_protocol::{CellId, GroupId, NodeId, Time, frame};
use ironfield_server_net::{Keys, clock};
use object_store::memory::InMemory;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;
use tempfile::TempDir;
use tokio::runtime::Handle;
use tokio::time::{Instant, sleep};

pub const HOSTS: [NodeId; 5] = [NodeId(1), NodeId(2), NodeId(3), NodeId(4), NodeId(5)];

/// How often each core runs, which is also how long its frames take to reach a peer.
const STEP: Duration = ms(5);
const REDIAL_EVERY: Duration = ms(200);
const STORM_LASTS: Duration = ms(90_000);

pub const fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

/// A folder whose name no other test ever has. Random names come from the seed, so tests that run side by side draw the
/// same ones, and a crashed host goes on writing to a folder that it has given up.
pub fn new_folder() -> TempDir {
    static MADE: AtomicU64 = AtomicU64::new(0);
    let prefix =
        format!("simulation-{}-{}-", std::process::id(), MADE.fetch_add(1, Ordering::Relaxed));
    TempDir::with_prefix(prefix).unwrap()
}

/// One process, from its start to its end.
#[derive(Clone, Copy, PartialEq)]
pub struct Run {
    pub node: NodeId,
    number: u64,
}

pub type Tally = BTreeMap<&'static str, u64>;

#[derive(Debug, Default, PartialEq)]
pub struct Outcome {
    pub violation: Option<String>,
    pub tally: Tally,
}

#[derive(Default)]
pub struct Cell {
    pub hosts: BTreeMap<NodeId, Host>,
    /// The disks of the hosts that are down. That of a removed host is gone.
    pub stopped: BTreeMap<NodeId, Disk>,
    /// These hosts reach each other and the store, but no other host.
    pub cut_off: BTreeSet<NodeId>,
    /// Each connection between cores, from the host that dialled it.
    pub links: BTreeSet<(NodeId, NodeId)>,
    pub exported: Vec<Vec<Block>>,
    pub objects: Arc<InMemory>,
    pub is_store_down: bool,
    pub store_fault: Option<StoreFault>,
    /// The voters of each group, as its latest leader had them, with that leader's term.
    pub voters: BTreeMap<GroupId, (u64, Vec<NodeId>)>,
    /// Whether calls are being delayed, dropped and repeated.
    pub is_stormy: bool,
    /// Calls of this name take this long on their way.
    pub slow_calls: Option<(&'static str, Duration)>,
    /// How many times a host has stopped or started, or the partition has changed.
    pub changes: u64,
    pub history: History,
    /// The hosts that clients ask, and that faults strike.
    pub addresses: Vec<NodeId>,
    /// How long the hosts wait before they remove a silent one.
    pub remove_after: Duration,
    /// The hosts that run the release before, which speaks format 3.
    pub old_builds: BTreeSet<NodeId>,
    pub outcome: Outcome,
}

impl Cell {
    pub fn is_running(&self, run: Run) -> bool {
        self.hosts.get(&run.node).is_some_and(|it| it.run == run)
    }

    pub fn reaches(&self, from: Run, to: NodeId) -> bool {
        let are_together = self.cut_off.contains(&from.node) == self.cut_off.contains(&to);
        self.is_running(from) && self.hosts.contains_key(&to) && are_together
    }

    pub fn stop(&mut self, id: NodeId, now: Time) {
        self.note_voters();
        let Some(host) = self.hosts.remove(&id) else { return };
        self.stopped.insert(id, host.crash());
        self.changes += 1;
        self.tend_links(now);
    }

    fn note_voters(&mut self) {
        for it in self.hosts.values().flat_map(|it| it.core.active_replicas()).filter(|it| it.leads)
        {
            let term = it.log.last().term;
            if self.voters.get(&it.group).is_none_or(|known| known.0 <= term) {
                self.voters.insert(it.group, (term, it.log.possible_members().voters));
            }
        }
    }

    /// A group that some host has force-closed unasked, although at most one of its voters is destroyed.
    fn needless_force_close(&self) -> Option<GroupId> {
        let History { destroyed, force_closes_ordered, .. } = &self.history;
        let voters = |group| self.voters.get(group).map(|it| &it.1).into_iter().flatten();
        let stopped = self.hosts.values().flat_map(|it| it.core.stopped_groups().groups);
        BTreeSet::from_iter(stopped)
            .difference(force_closes_ordered)
            .find(|&group| voters(group).filter(|it| destroyed.contains(it)).count() < 2)
            .copied()
    }

    /// Closes the connections that have lost their path, and opens those that both ends' memberships admit.
    fn tend_links(&mut self, now: Time) {
        let running =
            self.hosts.keys().flat_map(|&from| self.hosts.keys().map(move |&to| (from, to)));
        let pairs = BTreeSet::from_iter(running.filter(|it| it.0 != it.1));
        for (from, to) in &pairs | &self.links {
            let dialler = self
                .hosts
                .get(&from)
                .filter(|it| self.reaches(it.run, to))
                .map(|it| &it.membership);
            let dialler = dialler.filter(|it| {
                it.view().hosts_to_dial(it.me().cell).iter().any(|host| host.id == to)
            });
            match (dialler, self.links.contains(&(from, to))) {
                (Some(dialler), false) => {
                    let (other, view) = (&self.hosts[&to].membership, dialler.view());
                    let meant = view.identity_of(dialler.me().cell, Some(to));
                    let admitted = other
                        .admit_caller(view.me(), meant)
                        .inspect_err(|why| dialler.on_rejected(why));
                    if admitted.is_ok() && dialler.admit_callee(other.view().me(), meant).is_ok() {
                        dialler.update(|view| view.on_connected(to));
                        other.update(|view| view.on_connected(from));
                        self.links.insert((from, to));
                    }
                }
                (None, true) => {
                    self.links.remove(&(from, to));
                    for (end, other) in [(from, to), (to, from)] {
                        self.hosts
                            .get(&end)
                            .inspect(|it| it.membership.update(|view| view.on_disconnected(other)));
                    }
                    self.hosts
                        .get_mut(&to)
                        .into_iter()
                        .for_each(|it| it.core.handle(now, Input::PeerClosed(from)));
                }
                _ => {}
            }
        }
    }

    fn step(&mut self, now: Time, unix: Duration) {
        let mut sent = Vec::new();
        for (&from, host) in &mut self.hosts {
            sent.extend(
                host.step(now, unix, &mut self.exported)
                    .into_iter()
                    .map(|(to, frames)| (from, to, frames)),
            );
        }
        for (from, to, frames) in sent.into_iter().filter(|it| self.links.contains(&(it.0, it.1))) {
            let core = &mut self.hosts.get_mut(&to).unwrap().core;
            frame::each(&frames)
                .for_each(|frame| core.handle(now, Input::Peer { from, frame: frame.unwrap() }));
        }
    }
}

/// A handle on the cell, which all the simulation's tasks share.
#[derive(Clone)]
pub struct World {
    cell: Arc<Mutex<Cell>>,
    /// It is shared by the cells of one store.
    pub ledger: Arc<Mutex<Ledger>>,
    pub number: CellId,
    pub keys: Keys,
    /// Where the hosts run passes and searches.
    pub background: Handle,
    began: Instant,
}

impl World {
    pub fn lock(&self) -> MutexGuard<'_, Cell> {
        self.cell.lock().unwrap()
    }

    pub fn now(&self) -> Time {
        Time::ZERO + self.began.elapsed()
    }

    pub fn note(&self, what: impl std::fmt::Display) {
        tracing::info!("at {:?}: {what}", self.began.elapsed());
    }

    pub fn count(&self, what: &'static str) {
        *self.lock().outcome.tally.entry(what).or_default() += 1;
    }

    pub fn expect(&self, holds: bool, otherwise: impl FnOnce() -> String) {
        if !holds {
            let what = format!("at {:?}: {}", self.began.elapsed(), otherwise());
            self.lock().outcome.violation.get_or_insert_with(|| {
                tracing::error!("VIOLATION {what}");
                what
            });
        }
    }

    pub fn start(&self, node: NodeId) {
        let mut cell = self.lock();
        let Some(disk) = cell.stopped.remove(&node) else { return };
        self.note(format_args!("host {node} starts"));
        cell.changes += 1;
        let host = Host::start(self, &cell, Run { node, number: cell.changes }, disk, self.now());
        cell.hosts.insert(node, host);
    }

    pub fn cut_off(&self, hosts: BTreeSet<NodeId>) {
        self.note(format_args!("hosts {hosts:?} are cut off"));
        let mut cell = self.lock();
        (cell.cut_off, cell.changes) = (hosts, cell.changes + 1);
        cell.tend_links(self.now());
    }

    /// Ends every fault.
    pub fn calm(&self) {
        self.cut_off([].into());
        HOSTS.into_iter().for_each(|host| self.start(host));
        self.lock().is_store_down = false;
        self.lock().store_fault = None;
        self.lock().is_stormy = false;
    }

    /// Starts another cell, which shares the store and never meets this one.
    pub async fn neighbour(&self, number: CellId) -> World {
        let (objects, remove_after) =
            (self.lock().objects.clone(), ironfield_server_api::REMOVE_AFTER);
        let cell = Cell { objects, remove_after, ..Cell::default() };
        World { cell: Arc::new(Mutex::new(cell)), number, ..self.clone() }.started().await
    }

    async fn started(self) -> World {
        self.lock().addresses = HOSTS.into();
        for host in HOSTS {
            self.lock().stopped.insert(host, Disk::default());
            self.start(host);
        }
        tokio::spawn(self.clone().run_cores());
        clients::await_health(&self).await;
        self
    }

    async fn run_cores(self) {
        let (unix_at_start, mut redial_at) =
            (Duration::from_secs(clock::unix_s() / 3600 * 3600), Time::ZERO);
        loop {
            sleep(STEP).await;
            let (now, mut ousted) = (self.now(), Vec::new());
            let mut cell = self.lock();
            cell.step(now, unix_at_start + (now - Time::ZERO));
            let mut needless = None;
            if now >= redial_at {
                cell.note_voters();
                needless = cell.needless_force_close();
                redial_at = now + REDIAL_EVERY;
                cell.tend_links(now);
                ousted.extend(
                    cell.hosts.iter().filter_map(|(&id, it)| Some((id, it.membership.ousted()?))),
                );
            }
            drop(cell);
            self.expect(needless.is_none(), || format!("{needless:?} is force-closed needlessly"));
            for (id, why) in ousted {
                let is_removed = matches!(why, ironfield_server_membership::Ousted::Removed(_));
                self.expect(is_removed, || format!("host {id} has stopped: {why}"));
                clients::on_removed(&self, id);
            }
        }
    }

    /// Injects one fault at a time. Two of these run side by side, so faults overlap.
    pub async fn inject_faults(&self, until: Duration, longest_ms: u64) {
        while self.began.elapsed() < until {
            sleep(ms(fastrand::u64(2000..20_000))).await;
            let (host, lasts) =
                (self.any_host(), ms(fastrand::u64(..[2000, longest_ms][fastrand::usize(..2)])));
            match fastrand::u8(..5) {
                0..3 => {
                    self.note(format_args!("host {host} crashes"));
                    self.count("crashes");
                    self.lock().stop(host, self.now());
                    sleep(lasts).await;
                    self.start(host);
                }
                3 => {
                    self.count("partitions");
                    self.cut_off(
                        [host, if fastrand::bool() { host } else { self.any_host() }].into(),
                    );
                    sleep(lasts).await;
                    self.cut_off([].into());
                }
                _ => {
                    self.note("the store is down");
                    self.count("outages of the store");
                    self.lock().is_store_down = true;
                    sleep(lasts).await;
                    self.lock().is_store_down = false;
                }
            }
        }
    }

    pub fn any_host(&self) -> NodeId {
        let addresses = &self.lock().addresses;
        addresses[fastrand::usize(..addresses.len())]
    }

    /// The hosts refer back to the world, so they are dropped here.
    pub fn finish(&self) -> Outcome {
        std::mem::take(&mut *self.lock()).outcome
    }
}

/// Returns a cell that passes `health`, and the folder of its keys.
pub async fn start_cell(background: Handle) -> (World, TempDir) {
    start(background, Cell { remove_after: ironfield_server_api::REMOVE_AFTER, ..Cell::default() })
        .await
}

/// The same, with the settings in `cell`.
pub async fn start(background: Handle, cell: Cell) -> (World, TempDir) {
    let cell = Arc::new(Mutex::new(cell));
    let folder = new_folder();
    let keys = Keys::generate(folder.path(), &[]).unwrap();
    let (number, began) = (CellId(0), Instant::now());
    let world = World { cell, ledger: Arc::default(), number, keys, background, began };
    (world.started().await, folder)
}

/// Plays one seed: a calm start, a storm, and then a calm in which the cell must become whole again.
pub async fn play() -> Outcome {
    let (world, _keys) = start_cell(Handle::current()).await;
    world.lock().is_stormy = true;
    let users = clients::start(&world, true);
    let faults = || world.inject_faults(STORM_LASTS, 20_000);
    tokio::join!(faults(), faults());
    drop(users);
    world.lock().is_stormy = false;

    clients::await_health(&world).await;
    clients::check_every_match(&world).await;
    world.finish()
}
