//! Remembers that a folder may be part of a backup of its host's whole disk.
//!
//! Such a folder has the right stamp, and lacks what was stored after the backup. Each of those objects is on
//! some other host, which sends it when it next compares folders. Until then, that host may have the only copy.
//!
//! After a reboot, only what the other hosts remember can show that a disk is old. Each of them tells the host's
//! core in its own time. So the host says whose word it has had, and what it lacks counts as absent only once it
//! has had that of every host which is asked.

use crate::keeper::Keeper;
use ironfield_protocol::{NodeId, Time};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::time::Duration;

/// A restore is remembered for this long after every host has compared folders with this one. The last of them
/// may be the witness that shows another disk to be old.
const LINGER: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Restore {
    pub(super) number: u64,
    /// Whether the host may have passed for whole on this backup, since it learnt of it only after its start.
    pub(super) is_late: bool,
}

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

/// The hosts that can no longer show a disk to be old, since they would have.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub enum Checkers {
    #[default]
    All,
    Only(BTreeSet<NodeId>),
}

impl Checkers {
    pub(super) fn include(&self, host: NodeId) -> bool {
        match self {
            Checkers::All => true,
            Checkers::Only(hosts) => hosts.contains(&host),
        }
    }
}

/// Whether each of these hosts' disks has been checked by all the others among them, but for the `lost`.
pub(super) fn have_checked_each_other<'a>(
    hosts: impl Iterator<Item = (NodeId, &'a Checkers)> + Clone,
    lost: &[NodeId],
) -> bool {
    let mut awaited = hosts.clone().map(|(id, _)| id).filter(|id| !lost.contains(id));
    awaited.all(|other| hosts.clone().all(|(id, checkers)| id == other || checkers.include(other)))
}

/// What is known of whether this host's disk is a backup.
pub(super) struct Provenance {
    comparers: Comparers,
    /// The hosts that have told this run how far its disk had come.
    checked_by: BTreeSet<NodeId>,
    /// The disk's last restore, until the other hosts have made up for that.
    restore: Option<Restore>,
    is_restored_in_this_run: bool,
    /// Since when the other hosts have made up for the restore.
    made_up_at: Option<Time>,
    /// Whether this run has come upon a folder that the host used before it lost its count.
    has_met_used_folder: bool,
}

impl Provenance {
    pub fn new(comparers: Comparers, restore: Option<Restore>) -> Provenance {
        Provenance {
            comparers,
            checked_by: BTreeSet::new(),
            restore,
            is_restored_in_this_run: false,
            made_up_at: None,
            has_met_used_folder: false,
        }
    }

    pub fn comparers(&self) -> &Comparers {
        &self.comparers
    }

    pub fn restore(&self) -> Option<Restore> {
        self.restore
    }

    pub fn is_restored_in_this_run(&self) -> bool {
        self.is_restored_in_this_run
    }

    pub fn is_old(&self) -> bool {
        self.restore.is_some() || self.comparers.is_old()
    }

    pub fn checkers(&self) -> Checkers {
        match &self.comparers {
            Comparers::All => Checkers::All,
            Comparers::Only { hosts, .. } => Checkers::Only(hosts | &self.checked_by),
        }
    }

    /// Forgets who has compared folders, since the disk may be a backup, or `is_old` for sure.
    pub fn doubt(&mut self, is_old: bool) {
        let is_old = is_old || self.comparers.is_old();
        self.comparers = Comparers::Only { hosts: BTreeSet::new(), is_old };
    }

    pub fn set_old(&mut self, is_now_old: bool) {
        if let Comparers::Only { is_old, .. } = &mut self.comparers {
            *is_old = is_now_old;
        }
    }

    pub fn begin_restore(&mut self, restore: Restore) {
        self.comparers = Comparers::unrecorded();
        (self.restore, self.is_restored_in_this_run) = (Some(restore), true);
        self.made_up_at = None;
    }

    /// Takes in what a folder's stamp shows. Returns whether that has voided all comparisons.
    pub fn note_stamp(&mut self, is_inherited: bool, is_new_here: bool) -> bool {
        let is_voided = is_inherited && !std::mem::replace(&mut self.has_met_used_folder, true);
        if is_voided {
            // Its volume may have been mounted late, after the empty mount point had passed for new.
            self.comparers = Comparers::unrecorded();
        } else if is_new_here && !self.has_met_used_folder {
            self.comparers = Comparers::All;
        }
        is_voided
    }

    pub fn note_checked_by(&mut self, hosts: &BTreeSet<NodeId>) {
        self.checked_by.extend(hosts);
    }

    /// Notes that these hosts have found enough copies of their objects since this one started. Returns whether
    /// that is news.
    pub fn note_comparers(&mut self, me: NodeId, keepers: &[Keeper], new: Vec<NodeId>) -> bool {
        let Comparers::Only { hosts, .. } = &mut self.comparers else { return false };
        let known = hosts.len();
        // A host that may yet expose the disk is not done with it.
        hosts.extend(new.into_iter().filter(|it| *it == me || self.checked_by.contains(it)));
        let is_news = hosts.len() > known;
        // Until it has heard from some host, this one may not know all that the cell has.
        let is_done = |it: &Keeper| it.id == me || hosts.contains(&it.id);
        if hosts.iter().any(|&it| it != me) && keepers.iter().all(is_done) {
            self.comparers = Comparers::All;
        }
        is_news
    }

    /// Ends the restore once the others have made up for it for long enough.
    pub fn note_made_up(&mut self, now: Time, is_made_up: bool) {
        self.made_up_at = is_made_up.then(|| self.made_up_at.unwrap_or(now));
        if self.made_up_at.is_some_and(|at| now - at >= LINGER) {
            self.restore = None;
            // A lost host may never compare folders with this one, which must not count as old for ever.
            self.set_old(false);
        }
    }
}
