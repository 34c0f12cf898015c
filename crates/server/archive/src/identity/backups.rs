//! Remembers that a folder may be part of a backup of its host's whole disk.
//!
//! Such a folder has the right stamp, and lacks what was stored after the backup. Each of those objects is on
//! some other host, which sends it when it next compares folders. Until then, that host may have the only copy.

use super::restores::Restore;
use super::{RECORD_FILE, State, save};
use crate::{Archive, Cell, Keeper};
use ironfield_protocol::NodeId;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::time::Duration;

/// How often a host whose folder is in doubt asks whether a witness has shown its disk to be old.
const OLD_DISK_GAP: Duration = Duration::from_millis(20);
/// And how often once every host has compared folders with it, since a witness may reach its core later.
const LATE_WITNESS_GAP: Duration = Duration::from_millis(500);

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
        if save(data, &saved).is_err() {
            return leave_reminder(data, is_old);
        }
        state.saved = Some(saved);
        Ok(())
    }

    pub fn comparers(&self) -> Comparers {
        self.identity.state().comparers.clone()
    }

    /// Saves a witness's word that the disk is old as soon as it comes, since no later run would hear it again.
    pub(crate) async fn watch_for_old_disk(&self, cell: &impl Cell) {
        if self.comparers() == Comparers::All {
            return;
        }
        while !cell.has_old_disk() {
            let is_compared = self.comparers() == Comparers::All;
            tokio::time::sleep(if is_compared { LATE_WITNESS_GAP } else { OLD_DISK_GAP }).await;
        }
        self.own_up();
        // If this fails, each round of asking tries again.
        self.save_record().await.ok();
    }

    /// Notes that these hosts have found enough copies of their objects since this one started.
    pub(crate) fn note_comparers(&self, cell: &impl Cell, new: Vec<NodeId>) {
        let keepers = cell.keepers();
        let State { comparers, .. } = &mut *self.identity.state();
        let Comparers::Only { hosts, .. } = comparers else { return };
        let known = hosts.len();
        hosts.extend(new);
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
