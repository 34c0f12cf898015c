//! Remembers that a folder may be part of a backup of its host's whole disk.
//!
//! Such a folder has the right stamp, and lacks what was stored after the backup. Each of those objects is on
//! some other host, which sends it when it next compares folders. Until then, that host may have the only copy.

use super::save;
use crate::{Archive, Cell, Keeper};
use ironfield_protocol::NodeId;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

/// The hosts that have compared their folders with this one since it may have been restored.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Comparers {
    All,
    Only(BTreeSet<NodeId>),
}

impl Comparers {
    pub(super) fn none() -> Comparers {
        Comparers::Only(BTreeSet::new())
    }

    pub fn include(&self, host: NodeId) -> bool {
        match self {
            Comparers::All => true,
            Comparers::Only(hosts) => hosts.contains(&host),
        }
    }
}

impl Archive {
    /// Notes that this host's disk may be a backup. Call it before [`run`](Self::run). It writes to the data
    /// directory, and so may block.
    pub fn doubt_folder(&self) {
        let state = &mut *self.identity.state();
        state.comparers = Comparers::none();
        let Some(mut saved) = state.saved.clone() else { return };
        saved.comparers = Comparers::none();
        // A host must start on a full disk too. Each round of asking tries again.
        if save(&self.identity.home.data, &saved).is_ok() {
            state.saved = Some(saved);
        }
    }

    pub fn comparers(&self) -> Comparers {
        self.identity.state().comparers.clone()
    }

    /// Notes that these hosts have found enough copies of their objects since this one started.
    pub(crate) fn note_comparers(&self, cell: &impl Cell, new: Vec<NodeId>) {
        let keepers = cell.keepers();
        let comparers = &mut self.identity.state().comparers;
        let Comparers::Only(hosts) = comparers else { return };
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
