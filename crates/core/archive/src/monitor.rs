//! Notices when copies may have been lost, has them checked, and knows whether they are safe.
//!
//! No host trusts its folder after a start, because an old folder looks as healthy as a current
//! one. So a host draws a random *epoch* when it starts, and again if its folder is replaced under
//! it. Hosts probe each other for their epochs, and each runs anti-entropy whenever the set
//! changes. A host reports a problem until every host, itself included, has finished a run for its
//! epoch.
//!
//! The copies of a host that has been given up do not count, so it hands them all over while it runs.

pub(crate) mod reliance;

use crate::identity::roster::Stage;
use crate::keeper::{COPIES_NEEDED, Keeper, with_failure_domains};
use crate::layout::Partition;
use crate::spread::missing_copies;
use fastrand::Rng;
use ironfield_protocol::{CellId, NodeId, Time};
use reliance::{Epoch, FolderState, Reliance, Testimony, Words};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// The shortest gap between two rounds of probes. While there is a problem, the gap starts at this
/// and grows to the usual one.
const ROUND_GAP_MIN: Duration = Duration::from_millis(50);
const ROUND_GAP: Duration = Duration::from_secs(5);
/// The longest gap while a host waits for the others to record its folder.
const UNRECORDED_GAP: Duration = Duration::from_millis(250);
/// A host's first probes may be refused until the others have met its new process. If none is answered in this
/// time, it serves from its folder all the same.
const ALONE_AFTER: Duration = Duration::from_secs(3);

/// How long a host may be silent before its copies are made again elsewhere. This gives it time to
/// restart, which leaves its folder intact.
const LOST_AFTER: Duration = Duration::from_secs(60);

/// The hosts that are present, each with its epoch. None of them is a suspect.
type View = BTreeMap<NodeId, (Epoch, Keeper)>;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Probe {
    pub(crate) from: NodeId,
    epoch: Epoch,
    reliance: Reliance,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ProbeAnswer {
    epoch: Epoch,
    /// The asker's epoch, as it was when this host last found all of its own objects safe.
    checked_against: Option<Epoch>,
    /// Whether that check was of the folder that it has now, and this is the cell's, is not being filled, and
    /// can no longer be shown by the hosts of that check to be a backup.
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
    heard_at: Time,
}

impl Peer {
    fn is_lost(&self, now: Time) -> bool {
        now - self.heard_at >= LOST_AFTER || self.is_silent && self.keeper.is_leaving
    }
}

/// One check that this host's objects have enough copies.
pub struct Check {
    view: View,
    stage: Stage,
    /// Whether it takes in every partition of the folder.
    pub is_full: bool,
    /// The partitions that it takes in even if not.
    pub partitions: BTreeSet<Partition>,
}

impl Check {
    /// The hosts whose copies count.
    pub fn keepers(&self) -> Vec<Keeper> {
        keepers_in(&self.view)
    }
}

/// The work whose failure keeps a host from knowing that its copies are safe.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Duty {
    Canary,
    Scrub,
    Check,
}

/// Knows with whose folders this one has been compared, and what has changed since.
pub struct Monitor {
    me: NodeId,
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
    words: Words,
    /// Partitions that are known or suspected to be short of copies, and how often that was noted.
    short: BTreeMap<Partition, u64>,
    is_sampled: bool,
    is_full: bool,
    failures: BTreeMap<Duty, String>,
    gap: Duration,
    /// Whether the next round should begin at once.
    pub(crate) is_due: bool,
    rng: Rng,
}

impl Monitor {
    pub(crate) fn new(me: NodeId, mut rng: Rng) -> Monitor {
        Monitor {
            me,
            epoch: rng.u64(..),
            peers: BTreeMap::new(),
            checked: View::new(),
            checked_at: Stage::default(),
            inherited: Vec::new(),
            has_objects: false,
            words: Words::default(),
            short: BTreeMap::new(),
            is_sampled: false,
            is_full: false,
            failures: BTreeMap::new(),
            gap: ROUND_GAP_MIN,
            is_due: false,
            rng,
        }
    }

    /// `None` while a host that is not yet taken for lost has never answered.
    fn view(&self, now: Time) -> Option<View> {
        let present = self.peers.iter().filter(|(_, peer)| !peer.is_lost(now));
        present
            .map(|(&id, peer)| Some((id, (peer.answer.as_ref()?.epoch, peer.keeper.clone()))))
            .collect()
    }

    /// Whether all of this host's objects are on other machines, which answered the last probe.
    pub(crate) fn is_copied(&self, now: Time, stage: Stage) -> bool {
        let machines =
            BTreeSet::from_iter(keepers_in(&self.checked).into_iter().map(|it| it.machine));
        self.is_checked(now)
            && self.checked_at == stage
            && machines.len() >= COPIES_NEEDED
            && self.checked.keys().all(|id| !self.peers[id].is_silent)
    }

    /// Whether each host that answered the last probe would miss this host's folder. Until then nothing is
    /// served or sent from it, since what is left in it could later be denied without anybody's order.
    pub fn is_recorded(&self, now: Time) -> bool {
        let lacks_it =
            |peer: &Peer| !peer.is_silent && peer.answer.as_ref().is_some_and(|it| it.lacks_folder);
        // One of the answers is this host's own.
        let is_heard = self.peers.values().filter(|peer| peer.answer.is_some()).count() > 1;
        let is_alone =
            self.peers.values().any(|it| it.answer.is_none() && now - it.heard_at >= ALONE_AFTER);
        (is_heard || is_alone || self.peers.len() == 1) && !self.peers.values().any(lacks_it)
    }

    /// The hosts that have checked their objects against this host's folder as it is now.
    pub(crate) fn comparers(&self) -> Vec<NodeId> {
        let has_compared = |peer: &Peer| {
            peer.answer
                .as_ref()
                .is_some_and(|it| it.is_whole && it.checked_against == Some(self.epoch))
        };
        self.peers.iter().filter(|(_, peer)| has_compared(peer)).map(|(&id, _)| id).collect()
    }

    fn is_checked(&self, now: Time) -> bool {
        self.view(now).is_some_and(|view| view == self.checked)
            && self.checked.values().any(|(epoch, _)| *epoch == self.epoch)
            && self.short.is_empty()
    }

    /// `hosts` and `inherited` are those of the cell at present, which may have changed since the last round.
    pub(crate) fn problem(
        &self,
        now: Time,
        hosts: &[Keeper],
        inherited: &[CellId],
    ) -> Option<String> {
        if let Some(failure) = self.failures.values().next() {
            return Some(format!("cannot check the copies of its archive: {failure}"));
        }
        let is_known = |host: &Keeper| {
            self.peers.get(&host.id).is_some_and(|peer| peer.keeper.is_leaving == host.is_leaving)
        };
        let is_same = self.peers.len() == hosts.len()
            && hosts.iter().all(is_known)
            && self.inherited == inherited;
        if !is_same || !self.is_checked(now) {
            return Some("is checking that its archived matches have enough copies".into());
        }
        self.peers.iter().find_map(|(id, peer)| {
            if peer.is_lost(now) && peer.keeper.is_leaving {
                return None;
            }
            if peer.is_lost(now) {
                return Some(format!("cannot compare its archive with that of host {id}"));
            }
            let is_checked =
                peer.answer.as_ref().is_some_and(|it| it.checked_against == Some(self.epoch));
            let is_me = peer.answer.as_ref().is_some_and(|it| it.epoch == self.epoch);
            (!is_checked && !is_me)
                .then(|| format!("waits for host {id} to send the archive copies that it lacks"))
        })
    }

    pub(crate) fn assert_invariants(&self) {
        self.words.assert_invariants();
        assert!((ROUND_GAP_MIN..=ROUND_GAP).contains(&self.gap), "rounds neither spin nor stop");
        for (id, peer) in &self.peers {
            assert!(peer.keeper.id == *id && !peer.keeper.is_suspect, "suspicion changes no view");
            assert!(peer.is_silent || peer.answer.is_some(), "a host that was heard has an epoch");
        }
    }

    /// Notes that the scrub has read enough of the folder to notice if much of it is damaged.
    pub fn note_sampled(&mut self) {
        self.is_due |= !std::mem::replace(&mut self.is_sampled, true);
    }

    pub fn note_objects(&mut self, is_any: bool) {
        self.has_objects |= is_any;
    }

    /// Notes how a duty last went, and returns whether it has only now begun to fail.
    pub fn note_failure(&mut self, duty: Duty, failure: Option<String>) -> bool {
        let was_well = self.failures.remove(&duty).is_none();
        self.failures.extend(failure.map(|it| (duty, it)));
        was_well && self.failures.contains_key(&duty)
    }

    pub fn note_short(&mut self, partition: Partition) {
        *self.short.entry(partition).or_default() += 1;
    }

    /// Has repair add the copies that a new object lacks. It need not be copied to a host which was lost at the last
    /// check and still is, since that one's return has every object checked.
    pub fn note_stored(
        &mut self,
        now: Time,
        hosts: Vec<Keeper>,
        partition: Partition,
        holders: &[NodeId],
    ) {
        let mut keepers = with_failure_domains(hosts);
        keepers.retain(|Keeper { id, is_leaving, .. }| {
            let is_lost = self.peers.get(id).is_some_and(|it| it.is_lost(now));
            !is_leaving && (!is_lost || self.checked.contains_key(id))
        });
        keepers.iter_mut().for_each(|it| it.is_suspect = false);
        if missing_copies(&keepers, |index| holders.contains(&keepers[index].id)).is_empty() {
            return;
        }
        if holders.contains(&self.me) {
            self.note_short(partition);
        } else {
            // Only the hosts that have it can send it, and a new epoch makes them look.
            self.renew_epoch();
        }
    }

    /// Has every host compare its folder with this one again.
    pub(crate) fn renew_epoch(&mut self) {
        (self.epoch, self.is_due) = (self.rng.u64(..), true);
    }

    /// The hosts whose copies count, or `None` while that is not known.
    pub fn keepers(&self, now: Time) -> Option<Vec<Keeper>> {
        self.view(now).as_ref().map(keepers_in)
    }

    /// The hosts that were present at the last check.
    pub(crate) fn checked_hosts(&self) -> impl Iterator<Item = NodeId> {
        self.checked.keys().copied()
    }

    pub(crate) fn shares_machine_with(&self, host: NodeId) -> bool {
        let machine = |id| self.peers.get(&id).map(|it| &it.keeper.machine);
        machine(host).is_some_and(|it| Some(it) == machine(self.me))
    }

    /// Those whose copies counted in the last check.
    pub(crate) fn checked_keepers(&self) -> Vec<Keeper> {
        keepers_in(&self.checked)
    }

    pub(crate) fn silent_and_given_up(&self) -> impl Iterator<Item = NodeId> {
        let peers = self.peers.values().filter(|it| it.is_silent && it.keeper.is_leaving);
        peers.map(|it| it.keeper.id)
    }

    /// Whether the folder of `host` has no room for repairs.
    pub fn is_full(&self, host: NodeId) -> bool {
        self.peers.get(&host).and_then(|peer| peer.answer.as_ref()).is_some_and(|it| it.is_full)
    }

    pub fn set_full(&mut self, is_full: bool) {
        self.is_full = is_full;
    }

    pub(crate) fn reliance(&self) -> Reliance {
        // An object that is short of copies may be only here and on a host that is leaving.
        let others = self.checked.iter().filter(|(_, (epoch, keeper))| {
            *epoch != self.epoch && (!keeper.is_leaving || !self.short.is_empty())
        });
        let hosts = others.map(|(&host, &(epoch, _))| (host, epoch)).collect();
        Reliance { hosts, has_objects: self.has_objects }
    }

    /// What this host knows that bears on the removal of another. It has a `folder` unless the archive is a bucket.
    pub fn testify(&self, about: NodeId, folder: Option<FolderState>) -> Testimony {
        self.words.testify(self.epoch, about, folder)
    }

    /// What to send to every host, this one included.
    pub fn probe(&self) -> Probe {
        Probe { from: self.me, epoch: self.epoch, reliance: self.reliance() }
    }

    pub(crate) fn answer(
        &mut self,
        probe: Probe,
        may_vouch: bool,
        lacks_folder: bool,
        unix_s: u64,
    ) -> ProbeAnswer {
        let known = self.peers.get(&probe.from);
        self.is_due |=
            known.is_some_and(|peer| peer.answer.as_ref().is_none_or(|it| it.epoch != probe.epoch));
        self.words.note_word(probe.from, probe.epoch, probe.reliance);
        ProbeAnswer {
            epoch: self.epoch,
            checked_against: self.checked.get(&probe.from).map(|(epoch, _)| *epoch),
            is_whole: may_vouch && self.checked.values().any(|it| it.0 == self.epoch),
            unix_s,
            is_full: self.is_full,
            lacks_folder,
            reliance: self.reliance(),
        }
    }

    /// Takes in the answer of each of the `keepers`, and returns a reading of each machine's clock.
    pub(crate) fn on_answers(
        &mut self,
        now: Time,
        keepers: &[Keeper],
        answers: Vec<Option<ProbeAnswer>>,
    ) -> Vec<u64> {
        let mut clocks = BTreeMap::new();
        self.peers.retain(|&id, _| keepers.iter().any(|keeper| keeper.id == id));
        for (keeper, answer) in keepers.iter().zip(answers) {
            let (last, heard_at) =
                self.peers.remove(&keeper.id).map_or((None, now), |it| (it.answer, it.heard_at));
            let (unsuspected, is_silent) =
                (Keeper { is_suspect: false, ..keeper.clone() }, answer.is_none());
            let mut peer = Peer { keeper: unsuspected, answer: last, is_silent, heard_at };
            if let Some(answer) = answer {
                clocks.insert(&keeper.machine, answer.unix_s);
                self.words.note_word(keeper.id, answer.epoch, answer.reliance.clone());
                (peer.answer, peer.heard_at) = (Some(answer), now);
            }
            self.peers.insert(keeper.id, peer);
        }
        self.words.retain(|id| self.peers.contains_key(id));
        clocks.into_values().collect()
    }

    /// Every partition is checked if the view or the stage has changed, or else the short ones.
    pub(crate) fn begin_check(
        &mut self,
        now: Time,
        stage: Stage,
        inherited: &[CellId],
        is_folder: bool,
    ) -> Option<Check> {
        if self.inherited != inherited {
            (self.checked, self.inherited) = (View::new(), inherited.into());
        }
        let view = self.view(now)?;
        if !is_folder {
            self.checked = view;
            return None;
        }
        let is_full = view != self.checked || stage != self.checked_at;
        let partitions = self.short.keys().copied().collect();
        (self.is_sampled && self.is_recorded(now)).then_some(Check {
            view,
            stage,
            is_full,
            partitions,
        })
    }

    /// How often the partition has been noted to be short. Ask before its copies are restored.
    pub fn shortfalls(&self, partition: Partition) -> u64 {
        self.short.get(&partition).copied().unwrap_or(0)
    }

    /// Notes that they have been. An object that was stored short of a copy meanwhile may have been missed.
    pub fn on_restored(&mut self, partition: Partition, shortfalls_before: u64) {
        if self.shortfalls(partition) == shortfalls_before {
            self.short.remove(&partition);
        }
    }

    pub(crate) fn finish_check(&mut self, check: Check) {
        (self.checked, self.checked_at) = (check.view, check.stage);
    }

    /// How long to rest after a round that `took` so long.
    pub(crate) fn rest(&mut self, now: Time, has_problem: bool, took: Duration) -> Duration {
        self.gap = if has_problem { ROUND_GAP.min(self.gap * 5 / 4) } else { ROUND_GAP };
        if !self.is_recorded(now) {
            self.gap = self.gap.min(UNRECORDED_GAP);
        }
        // A check that keeps failing must not keep the disks busy.
        if self.failures.contains_key(&Duty::Check) { self.gap.max(took) } else { self.gap }
    }

    /// Notes that the rest was cut short, and returns how long to wait all the same.
    pub fn on_woken(&mut self) -> Duration {
        self.gap = ROUND_GAP_MIN;
        self.gap
    }
}

/// The hosts whose copies count.
fn keepers_in(view: &View) -> Vec<Keeper> {
    view.values().map(|(_, keeper)| keeper.clone()).filter(|keeper| !keeper.is_leaving).collect()
}
