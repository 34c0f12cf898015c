//! Notices when copies may have been lost, has them checked, and knows whether they are safe.
//!
//! No host trusts its folder after a start, because an old folder looks as healthy as a current
//! one. So a host draws a random *epoch* when it starts, and again if its folder is replaced under
//! it. Hosts probe each other for their epochs, and each runs anti-entropy whenever the set
//! changes. A host reports a problem until every host, itself included, has finished a run for its
//! epoch.
//!
//! The copies of a host that has been given up do not count, so it hands them all over while it runs.

mod reliance;

pub use reliance::{Reliance, Testimony};

use crate::folder::Folder;
use crate::identity::Stage;
use crate::layout::Partition;
use crate::store::Standing;
use crate::{Archive, Cell, Name, Result};
use futures_util::future::join_all;
use ironfield_core_archive::{COPIES_NEEDED, Keeper, missing_copies, with_failure_domains};
use ironfield_protocol::{CellId, NodeId};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, Instant};
use tokio::sync::Notify;

/// The shortest gap between two rounds of probes. While there is a problem, the gap starts at this
/// and grows to the usual one.
const ROUND_GAP_MIN: Duration = Duration::from_millis(50);
const ROUND_GAP: Duration = Duration::from_secs(5);
/// The longest gap while a host waits for the others to record its folder.
const UNRECORDED_GAP: Duration = Duration::from_millis(250);
/// A host's first probes may be refused until the others have met its new process. If none is answered in this
/// time, it serves from its folder all the same.
const ALONE_AFTER: Duration = Duration::from_secs(3);

const CANARY_EVERY: Duration = Duration::from_secs(1);

/// How long a host may be silent before its copies are made again elsewhere. This gives it time to
/// restart, which leaves its folder intact.
const LOST_AFTER: Duration = Duration::from_secs(60);

pub type Epoch = u64;

/// The hosts that are present, each with its epoch. None of them is a suspect.
type View = BTreeMap<NodeId, (Epoch, Keeper)>;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Probe {
    from: NodeId,
    epoch: Epoch,
    reliance: Reliance,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ProbeAnswer {
    epoch: Epoch,
    /// The asker's epoch, as it was when this host last found all of its own objects safe.
    checked_against: Option<Epoch>,
    /// Whether that check was of the folder that it has now, and it may vouch for the asker's.
    is_whole: bool,
    unix_s: u64,
    /// Whether its folder has no room for repairs.
    is_full: bool,
    /// Whether it has yet to hear of the asker's folder, which may have last copies.
    lacks_folder: bool,
    reliance: Reliance,
}

/// A host of the cell, which may be this one.
struct Peer {
    keeper: Keeper,
    answer: Option<ProbeAnswer>,
    /// Whether it missed the last probe.
    is_silent: bool,
    /// When it last answered, or else when it was first asked.
    heard_at: Instant,
}

impl Peer {
    fn is_lost(&self) -> bool {
        self.heard_at.elapsed() >= LOST_AFTER || self.is_silent && self.keeper.is_leaving
    }
}

struct State {
    epoch: Epoch,
    peers: BTreeMap<NodeId, Peer>,
    /// The view in which all of this host's objects were last found to have enough copies.
    checked: View,
    /// The stage at which that check began. An operator may copy objects in by hand before an order.
    checked_at: Stage,
    /// The retired cells whose objects are among those.
    inherited: Vec<CellId>,
    /// Whether this host's folder has been seen to hold anything.
    has_objects: bool,
    /// What each host last said that it relies on. It is kept for as long as the host is a member.
    reliances: BTreeMap<NodeId, Reliance>,
    successors: BTreeMap<NodeId, reliance::Successors>,
    /// Partitions that are known or suspected to be short of copies, and how often that was noted.
    short: BTreeMap<Partition, u64>,
    is_sampled: bool,
    is_full: bool,
    folder_failure: Option<String>,
    scrub_failure: Option<String>,
    check_failure: Option<String>,
}

impl State {
    /// `None` while a host that is not yet taken for lost has never answered.
    fn view(&self) -> Option<View> {
        let present = self.peers.iter().filter(|(_, peer)| !peer.is_lost());
        present
            .map(|(&id, peer)| Some((id, (peer.answer.as_ref()?.epoch, peer.keeper.clone()))))
            .collect()
    }

    /// Whether all of this host's objects are on other machines, which answered the last probe.
    fn is_copied(&self, stage: Stage) -> bool {
        let machines =
            BTreeSet::from_iter(keepers_in(&self.checked).into_iter().map(|it| it.machine));
        self.is_checked()
            && self.checked_at == stage
            && machines.len() >= COPIES_NEEDED
            && self.checked.keys().all(|id| !self.peers[id].is_silent)
    }

    /// Whether each host that answered the last probe would miss this host's folder. Until then nothing is
    /// served or sent from it, since what is left in it could later be denied without anybody's order.
    fn is_recorded(&self) -> bool {
        let lacks_it =
            |peer: &Peer| !peer.is_silent && peer.answer.as_ref().is_some_and(|it| it.lacks_folder);
        // One of the answers is this host's own.
        let is_heard = self.peers.values().filter(|peer| peer.answer.is_some()).count() > 1;
        let is_alone = self
            .peers
            .values()
            .any(|it| it.answer.is_none() && it.heard_at.elapsed() >= ALONE_AFTER);
        (is_heard || is_alone || self.peers.len() == 1) && !self.peers.values().any(lacks_it)
    }

    /// The hosts that have checked their objects against this host's folder as it is now.
    fn comparers(&self) -> Vec<NodeId> {
        let has_compared = |peer: &Peer| {
            peer.answer
                .as_ref()
                .is_some_and(|it| it.is_whole && it.checked_against == Some(self.epoch))
        };
        self.peers.iter().filter(|(_, peer)| has_compared(peer)).map(|(&id, _)| id).collect()
    }

    fn is_checked(&self) -> bool {
        self.view().is_some_and(|view| view == self.checked)
            && self.checked.values().any(|(epoch, _)| *epoch == self.epoch)
            && self.short.is_empty()
    }

    /// `hosts` and `inherited` are those of the cell at present, which may have changed since the last round.
    fn problem(&self, hosts: &[Keeper], inherited: &[CellId]) -> Option<String> {
        let failures = [&self.folder_failure, &self.scrub_failure, &self.check_failure];
        if let Some(failure) = failures.into_iter().flatten().next() {
            return Some(format!("cannot check the copies of its archive: {failure}"));
        }
        let is_known = |host: &Keeper| {
            self.peers.get(&host.id).is_some_and(|peer| peer.keeper.is_leaving == host.is_leaving)
        };
        let is_same = self.peers.len() == hosts.len()
            && hosts.iter().all(is_known)
            && self.inherited == inherited;
        if !is_same || !self.is_checked() {
            return Some("is checking that its archived matches have enough copies".into());
        }
        self.peers.iter().find_map(|(id, peer)| {
            if peer.is_lost() && peer.keeper.is_leaving {
                return None;
            }
            if peer.is_lost() {
                return Some(format!("cannot compare its archive with that of host {id}"));
            }
            let is_checked =
                peer.answer.as_ref().is_some_and(|it| it.checked_against == Some(self.epoch));
            let is_me = peer.answer.as_ref().is_some_and(|it| it.epoch == self.epoch);
            (!is_checked && !is_me)
                .then(|| format!("waits for host {id} to send the archive copies that it lacks"))
        })
    }
}

/// The hosts whose copies count.
fn keepers_in(view: &View) -> Vec<Keeper> {
    view.values().map(|(_, keeper)| keeper.clone()).filter(|keeper| !keeper.is_leaving).collect()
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
            checked_at: Stage::default(),
            inherited: Vec::new(),
            has_objects: false,
            reliances: BTreeMap::new(),
            successors: BTreeMap::new(),
            short: BTreeMap::new(),
            is_sampled: false,
            is_full: false,
            folder_failure: None,
            scrub_failure: None,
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

    pub fn note_objects(&self, is_any: bool) {
        self.state().has_objects |= is_any;
    }

    pub fn note_scrub_failure(&self, error: Option<&anyhow::Error>) {
        let (mut state, failure) = (self.state(), error.map(|error| format!("{error:#}")));
        if let (Some(error), None) = (&failure, &state.scrub_failure) {
            tracing::warn!(error, "cannot scrub the archive");
        }
        state.scrub_failure = failure;
    }

    /// The hosts whose copies count, or `None` while that is not known.
    pub fn keepers(&self) -> Option<Vec<Keeper>> {
        self.state().view().as_ref().map(keepers_in)
    }

    /// Those of these hosts that a new object may have to be copied to. That leaves out a host which was lost at the
    /// last check and still is, since its return has every object checked.
    fn counted(&self, mut keepers: Vec<Keeper>) -> Vec<Keeper> {
        let state = self.state();
        keepers.retain(|Keeper { id, is_leaving, .. }| {
            let is_lost = state.peers.get(id).is_some_and(Peer::is_lost);
            !is_leaving && (!is_lost || state.checked.contains_key(id))
        });
        keepers.into_iter().map(|it| Keeper { is_suspect: false, ..it }).collect()
    }

    pub fn is_recorded(&self) -> bool {
        self.state().is_recorded()
    }

    pub fn begin_round(&self) {
        self.wake.notify_one();
    }

    /// Has every host compare its folder with this one again.
    pub fn renew_epoch(&self) {
        self.state().epoch = crate::random();
        self.wake.notify_one();
    }

    /// Whether every other host has sent this one the copies that it should have.
    pub fn is_filled(&self, cell: &impl Cell) -> bool {
        let (hosts, inherited) = (cell.keepers(), cell.inherited());
        self.state().problem(&hosts, &inherited).is_none()
    }

    pub fn is_full(&self, host: NodeId) -> bool {
        self.state()
            .peers
            .get(&host)
            .and_then(|peer| peer.answer.as_ref())
            .is_some_and(|it| it.is_full)
    }

    pub fn note_short(&self, partition: Partition) {
        *self.state().short.entry(partition).or_default() += 1;
    }
}

impl Archive {
    /// Why it may not be safe to take a host away, as the end of a sentence that begins "Host 1".
    pub fn problem(&self, cell: &impl Cell) -> Option<String> {
        self.problem_with_copies(cell)
            .or_else(|| self.read_back_problem())
            .or_else(|| self.index_problem())
            .or_else(|| self.store.witness_problem())
    }

    fn problem_with_copies(&self, cell: &impl Cell) -> Option<String> {
        let of_either_kind = self.identity.problem().or_else(|| self.gap_problem());
        if of_either_kind.is_some() || !self.store.is_folder() {
            return of_either_kind;
        }
        let (hosts, inherited) = (cell.keepers(), cell.inherited());
        let unmarked = matches!(*self.store.standing(), Standing::Filling { .. });
        let unmarked = unmarked.then(|| "has yet to mark its archive as the cell's, and waits for any silent host whose loss is not accepted".into());
        let damaged = self.store.damaged().clone();
        let Some(&first) = damaged.first() else {
            let problem = self.monitor.state().problem(&hosts, &inherited);
            let problem = problem.or_else(|| self.restore_problem()).or(unmarked);
            let comparers = self.comparers();
            let owing = hosts
                .iter()
                .find(|it| it.id != cell.me() && !it.is_leaving && !comparers.include(it.id));
            let owing = owing.map(|it| {
                format!("waits for host {} to send the archive copies that it lacks", it.id)
            });
            let problem = problem.or(owing).or_else(|| {
                let Keeper { id, is_leaving, .. } =
                    hosts.iter().find(|it| self.may_have_last_copies(it.id))?;
                let way_out = format!(". Start it, or run `ironfield admin accept-loss {id}`");
                let way_out = if *is_leaving { &way_out[..] } else { "" };
                Some(format!(
                    "waits for host {id} to check its copies after a loss or a move{way_out}"
                ))
            });
            return problem.or_else(|| self.cover_problem(cell)).or_else(|| self.record_problem());
        };
        let (count, path) = (damaged.len(), crate::layout::path(self.store.cell, first));
        Some(format!("has damaged files in its archive, not yet replaced: {count}, such as {path}"))
    }

    /// Likewise, if the feed waits for a silent host that has been given up, and is not among the `lost`.
    pub fn problem_with_given_up(&self, lost: &[NodeId]) -> Option<String> {
        let (comparers, state) = (self.comparers(), self.monitor.state());
        let (id, _) = state.peers.iter().find(|&(id, peer)| {
            peer.is_silent
                && peer.keeper.is_leaving
                && !comparers.include(*id)
                && !lost.contains(id)
        })?;
        self.store.is_folder().then(|| {
            format!(
                "has rebooted or been restored since host {id} last compared folders with it, so the \
                 feed waits for that host. Start it, or run `ironfield admin accept-loss {id}`"
            )
        })
    }

    /// Likewise, if its folder is nearly full. That does not matter in a host which is handing its copies over.
    pub fn problem_with_room(&self, cell: &impl Cell) -> Option<String> {
        let stays = || cell.keepers().iter().any(|it| it.id == cell.me() && !it.is_leaving);
        let is_full = self.monitor.state().is_full;
        (is_full && stays()).then(|| {
            let mib = self.kept_free_by_copies() >> 20;
            format!("has under {mib} MiB free for its archive folder. Make room on that disk")
        })
    }

    pub fn answer_probe(&self, probe: Probe) -> ProbeAnswer {
        let may_vouch = self.may_vouch_for(probe.from);
        let lacks_folder = self.store.is_folder() && self.identity.lacks_folder_of(probe.from);
        let mut state = self.monitor.state();
        let known = state.peers.get(&probe.from);
        if known.is_some_and(|peer| peer.answer.as_ref().is_none_or(|it| it.epoch != probe.epoch)) {
            self.monitor.wake.notify_one();
        }
        state.note_word(probe.from, probe.epoch, probe.reliance);
        let checked_against = state.checked.get(&probe.from).map(|(epoch, _)| *epoch);
        ProbeAnswer {
            epoch: state.epoch,
            checked_against,
            is_whole: may_vouch && state.checked.values().any(|it| it.0 == state.epoch),
            unix_s: ironfield_server_net::clock::own_unix().as_secs(),
            is_full: state.is_full,
            lacks_folder,
            reliance: state.reliance(),
        }
    }

    /// Whether `host` may take this one's check as proof that it has lost nothing which the two shared.
    fn may_vouch_for(&self, host: NodeId) -> bool {
        let (present, shares_machine) = {
            let state = self.monitor.state();
            let machine = |id| state.peers.get(&id).map(|it| &it.keeper.machine);
            (
                Vec::from_iter(state.checked.keys().copied()),
                machine(host) == machine(self.store.host),
            )
        };
        self.store.is_confirmed()
            && self.is_disk_checked_by(present)
            && (shares_machine || !self.awaits_copies_from(host))
    }

    /// Has repair add the copies that a new object lacks.
    pub(crate) fn note_stored(&self, cell: &impl Cell, name: Name, holders: &[NodeId]) {
        let keepers = self.monitor.counted(with_failure_domains(cell.keepers()));
        let missing = missing_copies(&keepers, |index| holders.contains(&keepers[index].id));
        if !self.store.is_folder() || missing.is_empty() {
            return;
        }
        if holders.contains(&cell.me()) {
            self.monitor.note_short(Partition::of(self.store.cell, name));
        } else {
            // Only the hosts that have it can send it, and a new epoch makes them look.
            self.monitor.renew_epoch();
        }
    }

    pub(crate) async fn keep_monitoring(&self, cell: &impl Cell) {
        let mut gap = ROUND_GAP_MIN;
        loop {
            let stage = self.identity.stage(cell.me());
            let keepers = with_failure_domains(cell.keepers());
            self.probe_all(cell, &keepers).await;
            let comparers = self.monitor.state().comparers();
            self.note_comparers(cell, comparers);
            let (began, told) = (Instant::now(), self.monitor.state().reliance());
            self.advance_feed_expiry(cell).ok();
            self.review_gaps(cell).await;
            self.replace_damaged(cell).await;
            let failure = self.check_copies(cell, stage).await.err();
            {
                let (mut state, failure) =
                    (self.monitor.state(), failure.map(|it| format!("{it:#}")));
                if let (Some(error), None) = (&failure, &state.check_failure) {
                    tracing::warn!(error, "cannot check the archive's copies yet");
                }
                state.check_failure = failure;
                if state.reliance() != told {
                    // This host may be about to stop, so the others are told at once.
                    self.monitor.wake.notify_one();
                }
            }
            if self.may_have_last_copies(cell.me())
                && self.monitor.state().is_copied(stage)
                && self.store.is_in_place().await.unwrap_or(false)
            {
                // That proves nothing while a host could still show the disk to be a backup.
                let (lost, hosts) = (cell.lost().await, keepers.iter().map(|it| it.id));
                if self.is_disk_checked_by(hosts.filter(|it| !lost.contains(it))) {
                    self.identity.note_copied(cell.me(), stage);
                }
            }
            let checked = Some(self.monitor.state())
                .filter(|it| it.is_copied(stage))
                .map(|it| keepers_in(&it.checked));
            if let Some(checked) = checked.filter(|_| self.keeps_covers(cell)) {
                self.note_checked(stage, &checked, &keepers);
            }
            gap = if self.problem_with_copies(cell).is_some() {
                ROUND_GAP.min(gap * 5 / 4)
            } else {
                ROUND_GAP
            };
            if !self.monitor.is_recorded() {
                gap = gap.min(UNRECORDED_GAP);
            }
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
        let probe = {
            let state = self.monitor.state();
            Probe { from: cell.me(), epoch: state.epoch, reliance: state.reliance() }
        };
        let answers = join_all(keepers.iter().map(|it| cell.probe(it.id, probe.clone()))).await;
        let (mut state, mut clocks, now) = (self.monitor.state(), BTreeMap::new(), Instant::now());
        state.peers.retain(|&id, _| keepers.iter().any(|keeper| keeper.id == id));
        for (keeper, answer) in keepers.iter().zip(answers) {
            let (last, heard_at) =
                state.peers.remove(&keeper.id).map_or((None, now), |it| (it.answer, it.heard_at));
            let (keeper, is_silent) =
                (Keeper { is_suspect: false, ..keeper.clone() }, answer.is_err());
            let mut peer = Peer { keeper, answer: last, is_silent, heard_at };
            if let Ok(answer) = answer {
                clocks.insert(peer.keeper.machine.clone(), answer.unix_s);
                state.note_word(peer.keeper.id, answer.epoch, answer.reliance.clone());
                (peer.answer, peer.heard_at) = (Some(answer), now);
            }
            state.peers.insert(peer.keeper.id, peer);
        }
        let State { peers, reliances, successors, .. } = &mut *state;
        reliances.retain(|id, _| peers.contains_key(id));
        successors.retain(|id, _| peers.contains_key(id));
        self.clock.set(clocks.into_values().collect());
    }

    /// Runs anti-entropy over every partition if the view or the stage has changed, or else over the short ones.
    async fn check_copies(&self, cell: &impl Cell, stage: Stage) -> Result<()> {
        if self.store.is_folder() && *self.store.standing() == Standing::Doubted {
            return Ok(());
        }
        let inherited = cell.inherited();
        let (view, is_new_view, mut partitions) = {
            let mut state = self.monitor.state();
            if state.inherited != inherited {
                (state.checked, state.inherited) = (View::new(), inherited.clone());
            }
            let Some(view) = state.view() else { return Ok(()) };
            if !self.store.is_folder() {
                state.checked = view;
                return Ok(());
            } else if !state.is_sampled || !state.is_recorded() {
                return Ok(());
            }
            let is_new_view = view != state.checked || stage != state.checked_at;
            (view, is_new_view, state.short.keys().copied().collect::<BTreeSet<_>>())
        };
        if is_new_view || !partitions.is_empty() {
            // Nothing is sent from a folder whose loss may have been accepted unawares.
            self.hear_news(cell).await;
        }
        if is_new_view {
            partitions.extend(self.store.partitions(inherited).await?);
        }
        self.monitor.note_objects(!partitions.is_empty());
        // Each host takes the partitions in a different order, so that two seldom send the same
        // object.
        let (mut partitions, keepers) = (Vec::from_iter(partitions), keepers_in(&view));
        fastrand::shuffle(&mut partitions);
        let mut failures = BTreeMap::new();
        for partition in partitions {
            let noted = self.monitor.state().short.get(&partition).copied();
            let is_whole = self.restore_copies(cell, &keepers, partition, &mut failures).await?;
            // An object that was stored short of a copy meanwhile may have been missed.
            let mut state = self.monitor.state();
            if is_whole && state.short.get(&partition).copied() == noted {
                state.short.remove(&partition);
            }
        }
        if let Some((_, failure)) = failures.pop_first() {
            return Err(failure);
        }
        if self.store.is_confirmed() && !self.store.is_in_place().await? {
            // It may be another folder that was checked.
            self.identity.wake.notify_one();
            return Ok(());
        }
        let mut state = self.monitor.state();
        (state.checked, state.checked_at) = (view, stage);
        Ok(())
    }

    /// Draws a new epoch if the folder is emptied or restored while this host runs.
    pub(crate) async fn keep_watching_folder(&self) {
        let mut expected = None;
        // If this fails, the files only take room. The canary shows whether the folder works.
        self.store.in_folder(|folder| folder.clear_private()).await.ok();
        while self.store.is_folder() {
            let canary = crate::random();
            match self.store.in_folder(move |folder| folder.swap_canary(canary)).await {
                Ok(found) => {
                    // Not every file system has modes, and a shared folder may be another user's.
                    self.store.in_folder(Folder::close_to_others).await.ok();
                    let is_full = self.ensure_room(0).await.is_err();
                    let mut state = self.monitor.state();
                    (state.folder_failure, state.is_full) = (None, is_full);
                    if expected.replace(canary) != found {
                        tracing::warn!(
                            "the archive folder was replaced; its copies will be checked"
                        );
                        state.epoch = crate::random();
                        self.monitor.wake.notify_one();
                        self.identity.wake.notify_one();
                    }
                }
                Err(error) => self.monitor.state().folder_failure = Some(format!("{error:#}")),
            }
            tokio::time::sleep(CANARY_EVERY).await;
        }
    }
}
