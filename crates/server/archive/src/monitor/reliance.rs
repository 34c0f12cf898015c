//! The evidence on which a host that has stopped may be removed from its cell.
//!
//! Its folder can no longer be looked at. So while it runs, each host tells the others on whose folders
//! it last found the other copies of its objects. If those are all still there under the same epochs,
//! nothing is lost with it.

use super::{Epoch, State};
use crate::{Archive, Cell};
use ironfield_protocol::NodeId;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// The other hosts on which one host relies.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reliance {
    /// Each has the epoch that it had then. There is none until a first check has finished.
    pub hosts: BTreeMap<NodeId, Epoch>,
    pub has_objects: bool,
}

/// What one running host knows that bears on the removal of another.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Testimony {
    pub epoch: Epoch,
    pub is_folder: bool,
    /// Whether its folder has anything, or may have.
    pub has_objects: bool,
    /// Whether its folder is in its place and readable, with no file that is known to be damaged.
    pub is_sound: bool,
    /// The last word that it had from the host in question.
    pub reliance: Option<Reliance>,
}

impl State {
    pub(super) fn reliance(&self) -> Reliance {
        // An object that is short of copies may be only here and on a host that is leaving.
        let others = self.checked.iter().filter(|(_, (epoch, keeper))| {
            *epoch != self.epoch && (!keeper.is_leaving || !self.short.is_empty())
        });
        let hosts = others.map(|(&host, &(epoch, _))| (host, epoch)).collect();
        Reliance { hosts, has_objects: self.has_objects }
    }
}

impl Archive {
    pub async fn testify(&self, cell: &impl Cell, about: NodeId) -> Testimony {
        // In the middle of a move, the objects are still in folders that nobody is looking at.
        let is_folder = self.store.is_folder() || self.identity.is_recorded_as_folders();
        let (mut is_sound, mut has_objects) = (true, false);
        if is_folder {
            let partitions = self.store.partitions(cell.inherited()).await;
            let is_in_place = self.store.is_in_place().await.unwrap_or(false);
            is_sound = is_in_place && partitions.is_ok() && self.store.damaged().is_empty();
            has_objects = !is_in_place || !partitions.is_ok_and(|partitions| partitions.is_empty());
        }
        let state = self.monitor.state();
        let reliance = state.reliances.get(&about).cloned();
        Testimony { epoch: state.epoch, is_folder, has_objects, is_sound, reliance }
    }
}
