//! Notices when copies may have been lost, has them checked, and knows whether they are safe.
//!
//! No host trusts its folder after a start, because an old folder looks as healthy as a current
//! one. So a host draws a random *epoch* when it starts, and again if its folder is replaced under
//! it. Hosts probe each other for their epochs, and each runs anti-entropy whenever the set
//! changes. A host reports a problem until every host, itself included, has finished a run for its
//! epoch.

use crate::layout::Partition;
use crate::{Archive, Cell, Name, Result};
use futures_util::future::join_all;
use ironfield_core_archive::{COPIES_WANTED, Keeper, with_failure_domains};
use ironfield_protocol::NodeId;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, Instant};
use tokio::sync::Notify;

/// The shortest gap between two rounds of probes. While there is a problem, the gap starts at this
/// and grows to the usual one.
const ROUND_GAP_MIN: Duration = Duration::from_millis(50);
const ROUND_GAP: Duration = Duration::from_secs(5);

const CANARY_EVERY: Duration = Duration::from_secs(1);

/// How long a host may be silent before its copies are made again elsewhere. This gives it time to
/// restart, which leaves its folder intact.
const LOST_AFTER: Duration = Duration::from_secs(60);

type Epoch = u64;

/// The hosts whose copies count, each with its epoch and its machine.
type View = BTreeMap<NodeId, (Epoch, String)>;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Probe {
    from: NodeId,
    epoch: Epoch,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ProbeAnswer {
    epoch: Epoch,
    /// The asker's epoch, as it was when this host last found all of its own objects safe.
    checked_against: Option<Epoch>,
    unix_s: u64,
}

/// A host of the cell, which may be this one.
struct Peer {
    machine: String,
    answer: Option<ProbeAnswer>,
    /// When it last answered, or else when it was first asked.
    heard_at: Instant,
}

impl Peer {
    fn is_lost(&self) -> bool {
        self.heard_at.elapsed() >= LOST_AFTER
    }
}

struct State {
    epoch: Epoch,
    peers: BTreeMap<NodeId, Peer>,
    /// The view in which all of this host's objects were last found to have enough copies.
    checked: View,
    /// Partitions that are known or suspected to be short of copies, and how often that was noted.
    short: BTreeMap<Partition, u64>,
    /// How many machines could have a copy, as of the last round.
    copies_possible: usize,
    is_sampled: bool,
    folder_failure: Option<String>,
    check_failure: Option<String>,
}

impl State {
    /// `None` while a host that is not yet taken for lost has never answered.
    fn view(&self) -> Option<View> {
        let present = self.peers.iter().filter(|(_, peer)| !peer.is_lost());
        present.map(|(&id, peer)| Some((id, (peer.answer?.epoch, peer.machine.clone())))).collect()
    }

    /// `hosts` are those of the cell at present, which may have changed since the last round.
    fn problem(&self, hosts: &BTreeSet<NodeId>) -> Option<String> {
        if let Some(failure) = self.folder_failure.as_ref().or(self.check_failure.as_ref()) {
            return Some(format!("cannot check the copies of its archive: {failure}"));
        }
        let is_checked_here = self.peers.keys().eq(hosts)
            && self.view().is_some_and(|view| view == self.checked)
            && self.checked.values().any(|(epoch, _)| *epoch == self.epoch);
        if !is_checked_here || !self.short.is_empty() {
            return Some("is checking that its archived matches have enough copies".into());
        }
        self.peers.iter().find_map(|(id, peer)| {
            if peer.is_lost() {
                return Some(format!("cannot compare its archive with that of host {id}"));
            }
            let is_checked = peer.answer.is_some_and(|it| it.checked_against == Some(self.epoch));
            let is_me = peer.answer.is_some_and(|it| it.epoch == self.epoch);
            (!is_checked && !is_me)
                .then(|| format!("waits for host {id} to send the archive copies that it lacks"))
        })
    }
}

fn keepers_in(view: &View) -> Vec<Keeper> {
    let keeper = |(id, (_, machine))| Keeper { id, machine, is_suspect: false };
    view.clone().into_iter().map(keeper).collect()
}

pub struct Monitor {
    state: Mutex<State>,
    /// Begins the next round at once.
    wake: Notify,
}

impl Default for Monitor {
    fn default() -> Monitor {
        let state = State {
            epoch: crate::random(),
            peers: BTreeMap::new(),
            checked: View::new(),
            short: BTreeMap::new(),
            copies_possible: COPIES_WANTED,
            is_sampled: false,
            folder_failure: None,
            check_failure: None,
        };
        Monitor { state: Mutex::new(state), wake: Notify::new() }
    }
}

impl Monitor {
    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no holder panics")
    }

    /// Notes that the scrub has read enough of the folder to notice if much of it is damaged.
    pub fn note_sampled(&self) {
        if !std::mem::replace(&mut self.state().is_sampled, true) {
            self.wake.notify_one();
        }
    }

    /// The hosts whose copies count, or `None` while that is not known.
    pub fn keepers(&self) -> Option<Vec<Keeper>> {
        self.state().view().as_ref().map(keepers_in)
    }

    pub fn note_short(&self, partition: Partition) {
        *self.state().short.entry(partition).or_default() += 1;
    }
}

impl Archive {
    /// Why it may not be safe to take a host away, as the end of a sentence that begins "Host 1".
    pub fn problem(&self, cell: &impl Cell) -> Option<String> {
        if !self.store.is_folder() {
            return None;
        }
        let hosts = cell.keepers().iter().map(|keeper| keeper.id).collect();
        match self.store.damaged().len() {
            0 => self.monitor.state().problem(&hosts),
            count => Some(format!("has damaged files in its archive, not yet replaced: {count}")),
        }
    }

    pub fn answer_probe(&self, probe: Probe) -> ProbeAnswer {
        let state = self.monitor.state();
        let known = state.peers.get(&probe.from);
        if known.is_some_and(|peer| peer.answer.is_none_or(|it| it.epoch != probe.epoch)) {
            self.monitor.wake.notify_one();
        }
        let checked_against = state.checked.get(&probe.from).map(|(epoch, _)| *epoch);
        ProbeAnswer {
            epoch: state.epoch,
            checked_against,
            unix_s: ironfield_server_net::clock::own_unix().as_secs(),
        }
    }

    pub(crate) fn note_stored(&self, name: Name, copies: usize) {
        if self.store.is_folder() && copies < self.monitor.state().copies_possible {
            self.monitor.note_short(Partition::of(name));
        }
    }

    pub(crate) async fn keep_monitoring(&self, cell: &impl Cell) {
        let mut gap = ROUND_GAP_MIN;
        loop {
            self.probe_all(cell, &with_failure_domains(cell.keepers())).await;
            let began = Instant::now();
            if self.store.is_folder() {
                self.replace_damaged(cell).await;
                let failure = self.check_copies(cell).await.err();
                let failure = failure.map(|error| format!("{error:#}"));
                let mut state = self.monitor.state();
                if let (Some(error), None) = (&failure, &state.check_failure) {
                    tracing::warn!(error, "cannot check the archive's copies yet");
                }
                state.check_failure = failure;
            }
            gap = if self.problem(cell).is_some() { ROUND_GAP.min(gap * 5 / 4) } else { ROUND_GAP };
            // A check that keeps failing must not keep the disks busy.
            let has_failed = self.monitor.state().check_failure.is_some();
            let rest = if has_failed { gap.max(began.elapsed()) } else { gap };
            if tokio::time::timeout(rest, self.monitor.wake.notified()).await.is_ok() {
                gap = ROUND_GAP_MIN;
                tokio::time::sleep(ROUND_GAP_MIN).await;
            }
        }
    }

    async fn probe_all(&self, cell: &impl Cell, keepers: &[Keeper]) {
        let probe = Probe { from: cell.me(), epoch: self.monitor.state().epoch };
        let answers = join_all(keepers.iter().map(|keeper| cell.probe(keeper.id, probe))).await;
        let (mut state, mut clocks, now) = (self.monitor.state(), BTreeMap::new(), Instant::now());
        state.peers.retain(|&id, _| keepers.iter().any(|keeper| keeper.id == id));
        for (keeper, answer) in keepers.iter().zip(answers) {
            let new = || Peer { machine: String::new(), answer: None, heard_at: now };
            let peer = state.peers.entry(keeper.id).or_insert_with(new);
            peer.machine.clone_from(&keeper.machine);
            if let Ok(answer) = answer {
                (peer.answer, peer.heard_at) = (Some(answer), now);
                clocks.insert(&keeper.machine, answer.unix_s);
            }
        }
        self.clock.set(clocks.into_values().collect());
    }

    /// Runs anti-entropy over every partition if the view has changed, or else over the short ones.
    async fn check_copies(&self, cell: &impl Cell) -> Result<()> {
        let (view, is_new_view, mut partitions) = {
            let mut state = self.monitor.state();
            let Some(view) = state.view().filter(|_| state.is_sampled) else { return Ok(()) };
            let machines: BTreeSet<_> = view.values().map(|(_, machine)| machine).collect();
            state.copies_possible = machines.len().min(COPIES_WANTED);
            let is_new_view = view != state.checked;
            (view, is_new_view, state.short.keys().copied().collect::<BTreeSet<_>>())
        };
        if is_new_view {
            partitions.extend(self.store.in_folder(|folder| folder.partitions()).await?);
        }
        // Each host takes the partitions in a different order, so that two seldom send the same
        // object.
        let (mut partitions, keepers) = (Vec::from_iter(partitions), keepers_in(&view));
        fastrand::shuffle(&mut partitions);
        for partition in partitions {
            let noted = self.monitor.state().short.get(&partition).copied();
            self.restore_copies(cell, &keepers, partition).await?;
            // An object that was stored short of a copy meanwhile may have been missed.
            let mut state = self.monitor.state();
            if state.short.get(&partition).copied() == noted {
                state.short.remove(&partition);
            }
        }
        self.monitor.state().checked = view;
        Ok(())
    }

    /// Draws a new epoch if the folder is emptied or restored while this host runs.
    pub(crate) async fn keep_watching_folder(&self) {
        let mut expected = None;
        while self.store.is_folder() {
            let canary = crate::random();
            match self.store.in_folder(move |folder| folder.swap_canary(canary)).await {
                Ok(found) => {
                    let mut state = self.monitor.state();
                    state.folder_failure = None;
                    if expected.replace(canary) != found {
                        tracing::warn!(
                            "the archive folder was replaced; its copies will be checked"
                        );
                        state.epoch = crate::random();
                        self.monitor.wake.notify_one();
                    }
                }
                Err(error) => self.monitor.state().folder_failure = Some(format!("{error:#}")),
            }
            tokio::time::sleep(CANARY_EVERY).await;
        }
    }
}
