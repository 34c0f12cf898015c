//! Remembers that a folder may be part of a backup of its host's whole disk.
//!
//! Such a folder has the right stamp, and lacks what was stored after the backup. Each of those objects is on
//! some other host, which sends it when it next compares folders. Until then, that host may have the only copy.

use super::restores::Restore;
use super::{RECORD_FILE, State, Whereabouts, save};
use crate::{Archive, Cell, Keeper, with_failure_domains};
use ironfield_protocol::NodeId;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Mutex;

/// The hosts that have compared their folders with this one since it may have been restored.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Comparers {
    All,
    Only {
        hosts: BTreeSet<NodeId>,
        /// Whether it is known to have been restored, or has lost the record that it was judged by. After a mere reboot, that is only possible.
        is_old: bool,
    },
}

impl Comparers {
    pub(super) fn unrecorded() -> Comparers {
        Comparers::Only { hosts: BTreeSet::new(), is_old: true }
    }

    pub fn include(&self, host: NodeId) -> bool {
        match self {
            Comparers::All => true,
            Comparers::Only { hosts, .. } => hosts.contains(&host),
        }
    }

    pub(super) fn is_old(&self) -> bool {
        matches!(self, Comparers::Only { is_old: true, .. })
    }
}

/// Those of the `heard` hosts that may have lost what they shared with `me` alone. A reboot is enough, since a backup
/// that only `me` could expose looks like one. But two hosts on one machine never have the only copies.
pub(super) fn doubted_by(
    me: NodeId,
    members: &[Keeper],
    heard: &BTreeMap<NodeId, Whereabouts>,
) -> Vec<NodeId> {
    let members = with_failure_domains(members.into());
    let machine = |host| members.iter().find(|it| it.id == host).map(|it| &it.machine);
    let is_doubted = |(&host, Whereabouts { comparers, .. }): (&NodeId, &Whereabouts)| {
        (!comparers.include(me) && (comparers.is_old() || machine(host) != machine(me)))
            .then_some(host)
    };
    heard.iter().filter_map(is_doubted).collect()
}

/// A name in the data directory that stands for a doubt which there was no room to save in the record.
fn reminder(data: &Path, is_old: bool) -> PathBuf {
    data.join(if is_old { "archive-old" } else { "archive-unproven" })
}

fn leave_reminder(data: &Path, is_old: bool) -> io::Result<()> {
    let path = reminder(data, is_old);
    // A link takes neither a block nor an inode, but not every file system has links.
    if !path.exists() && fs::hard_link(data.join(RECORD_FILE), &path).is_err() {
        File::create(path)?;
    }
    // If a power cut undoes it, the next start is in doubt anyway.
    File::open(data).and_then(|it| it.sync_all()).ok();
    Ok(())
}

/// The `saved` comparers, unless an earlier run had a doubt that it could not save.
pub(super) fn recall(data: &Path, saved: Comparers) -> Comparers {
    match [true, false].into_iter().find(|&is_old| reminder(data, is_old).exists()) {
        Some(is_old) => {
            Comparers::Only { hosts: BTreeSet::new(), is_old: is_old || saved.is_old() }
        }
        None => saved,
    }
}

/// Likewise for a restore.
pub(super) fn recall_restore(data: &Path, saved: Option<Restore>) -> Option<Restore> {
    reminder(data, true).exists().then(|| Restore::new(true)).or(saved)
}

/// Leaves a reminder while records may be being saved, and adds it to the count of those `left`.
pub(super) fn remind_of_restore(data: &Path, left: &Mutex<u64>) -> io::Result<()> {
    *left.lock().expect("no holder panics") += 1;
    leave_reminder(data, true)
}

/// Call it once the record has been saved. A reminder that stays only causes another comparison.
pub(super) fn clear_reminders(data: &Path) {
    [true, false].into_iter().for_each(|is_old| drop(fs::remove_file(reminder(data, is_old))));
}

impl Archive {
    /// Notes that this host's disk may be a backup, or `is_old` for sure. Call it before [`run`](Self::run). It writes to the data
    /// directory, and so may block.
    pub fn doubt_folder(&self, is_old: bool) -> io::Result<()> {
        let state = &mut *self.identity.state();
        let Some(mut saved) = state.saved.clone() else { return Ok(()) };
        if is_old && self.store.is_folder() {
            state.begin_restore(Restore::new(false));
        }
        let is_old = is_old || state.comparers.is_old();
        state.comparers = Comparers::Only { hosts: BTreeSet::new(), is_old };
        (saved.comparers, saved.restore) = (state.comparers.clone(), state.own.restore);
        // A host must start on a full disk too. Each round of asking tries again.
        let data = &self.identity.home.data;
        if save(data, super::RECORD_FILE, &saved).is_err() {
            return leave_reminder(data, is_old);
        }
        clear_reminders(data);
        state.saved = Some(saved);
        Ok(())
    }

    pub fn comparers(&self) -> Comparers {
        self.identity.state().comparers.clone()
    }

    /// Notes that these hosts have found enough copies of their objects since this one started.
    pub(crate) fn note_comparers(&self, cell: &impl Cell, new: Vec<NodeId>) {
        let keepers = cell.keepers();
        let State { comparers, checked_by, .. } = &mut *self.identity.state();
        let Comparers::Only { hosts, .. } = comparers else { return };
        let known = hosts.len();
        // A host that may yet expose the disk is not done with it.
        hosts.extend(new.into_iter().filter(|it| *it == cell.me() || checked_by.contains(it)));
        if hosts.len() > known {
            self.identity.wake.notify_one();
        }
        // Until it has heard from some host, this one may not know all that the cell has.
        let is_done = |it: &Keeper| it.id == cell.me() || hosts.contains(&it.id);
        if hosts.iter().any(|&it| it != cell.me()) && keepers.iter().all(is_done) {
            *comparers = Comparers::All;
        }
    }
}
