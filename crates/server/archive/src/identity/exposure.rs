//! Keeps a folder from denying anything while another host could still expose its disk as a backup.
//!
//! After a reboot, only what the other hosts remember can show that a disk is old. Each of them tells the host's
//! core in its own time. So the host says whose word it has had, and what it lacks counts as absent only once it
//! has had that of every host which is asked.

use super::{Comparers, State, backups};
use crate::store::Standing;
use crate::{Archive, Cell};
use futures_util::future::try_join_all;
use ironfield_protocol::NodeId;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::io;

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

impl State {
    pub(super) fn checkers(&self) -> Checkers {
        match &self.comparers {
            Comparers::All => Checkers::All,
            Comparers::Only { hosts, .. } => Checkers::Only(hosts | &self.checked_by),
        }
    }
}

impl Archive {
    /// Notes which `hosts` have told this run how far its disk had come, and whether that shows that it `is_old`.
    ///
    /// No later run would be shown that again, once the log has taken their word in. So call it before that is
    /// written. It then writes to the data directory, and so may block.
    pub fn note_disk_checked(&self, hosts: &BTreeSet<NodeId>, is_old: bool) -> io::Result<()> {
        let is_news = is_old && self.own_up();
        self.identity.state().checked_by.extend(hosts);
        self.identity.wake.notify_one();
        self.monitor.begin_round();
        if is_news {
            backups::remind_of_restore(&self.identity.home.data, &self.identity.reminders)?;
        }
        Ok(())
    }

    /// Whether none of these hosts can still show this one's disk to be a backup.
    pub(crate) fn is_disk_checked_by(&self, hosts: impl IntoIterator<Item = NodeId>) -> bool {
        let checkers = self.identity.state().checkers();
        hosts.into_iter().all(|it| it == self.store.host || checkers.include(it))
    }

    /// Whether what this host and `others` have just been found to lack is not just missing from a backup that
    /// one of them knows of.
    pub async fn are_disks_checked(&self, cell: &impl Cell, others: &[NodeId]) -> bool {
        let hosts = BTreeSet::from_iter(others.iter().copied().chain([cell.me()]));
        let Ok(news) = try_join_all(hosts.iter().map(|&host| cell.news(host))).await else {
            return false;
        };
        let are_checked = |lost: &[NodeId]| {
            let checkers = news.iter().map(|it| &it.checkers);
            have_checked_each_other(hosts.iter().copied().zip(checkers), lost)
        };
        // Only the replica thread knows who is lost, so it is asked only if that matters.
        are_checked(&[]) || are_checked(&cell.lost().await)
    }

    /// A folder that has been exposed since it was last read takes back what it then denied.
    pub(super) fn checkers_of_denials(&self, state: &State) -> Checkers {
        match *self.store.standing() {
            Standing::Filling { .. } | Standing::Doubted => Checkers::Only(BTreeSet::new()),
            Standing::Alone | Standing::Confirmed(_) => state.checkers(),
        }
    }
}
