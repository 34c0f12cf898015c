//! Decides whether what some hosts have listed is all that the archive has, so that a reader may be told that it
//! has come to the end.

use crate::heads::{Stream, Unread};
use crate::identity::provenance::Comparers;
use crate::identity::roster::Roster;
use crate::identity::state::Identity;
use crate::keeper::{COPIES_NEEDED, Keeper, with_failure_domains};
use ironfield_protocol::NodeId;
use std::collections::{BTreeMap, BTreeSet};

/// Streams, each with the next few of its batches. Those are `None` if time ran out.
pub type NextBatches = Vec<(Stream, Option<Vec<u64>>)>;

/// Every stream, with its next few batches. Those are `None` if they have yet to be listed.
pub type Backlog = BTreeMap<Stream, Option<Unread>>;

/// All that any folder has listed.
pub fn backlog_of<'a>(lists: impl Iterator<Item = &'a NextBatches> + Clone) -> Backlog {
    let mut backlog = Backlog::new();
    for (stream, numbers) in lists.clone().flatten() {
        let unread = backlog.entry(*stream).or_default().get_or_insert_default();
        unread.extend(numbers.iter().flatten().map(|&number| (number, None)));
    }
    for (stream, _) in lists.flatten().filter(|(_, numbers)| numbers.is_none()) {
        backlog.entry(*stream).or_default().take_if(|unread| unread.is_empty());
    }
    backlog
}

/// Who has given a listing, and who has not.
pub struct Turnout {
    /// Each comes with the hosts that had compared folders with it. Any other may have what it has lost unawares.
    pub heard: BTreeMap<NodeId, Comparers>,
    pub silent: Vec<NodeId>,
    /// The roster from before they were asked. What a silent host has passed on since may be in no listing.
    pub before: Roster,
}

/// Why there may be more than was listed.
#[derive(Debug, PartialEq, Eq)]
pub enum Hidden {
    /// The silent hosts could have every copy of an object between them.
    AmongSilent,
    /// This one could have shared an object with a host that may be on a backup of its whole disk.
    BesideBackup(NodeId),
}

impl Turnout {
    /// Fails if a silent host may have the only copy of an object. Otherwise returns one that is not `lost`, if
    /// there is one. Every other host must then be ready, since it may learn only from its peers that its disk is old.
    pub fn weigh_silence(
        &self,
        identity: &Identity,
        keepers: Vec<Keeper>,
        lost: &[NodeId],
    ) -> Result<Option<NodeId>, Hidden> {
        let mut awaited = self.silent.iter().copied().filter(|host| !lost.contains(host));
        let Some(first) = awaited.clone().next() else { return Ok(None) };
        let rosters = [&self.before, identity.roster()];
        let is_holder =
            |host| identity.is_folder() && rosters.iter().any(|it| it.may_have_last_copies(host));
        let holders = || self.silent.iter().filter(|&&it| is_holder(it));
        let are_covered =
            rosters.iter().all(|it| it.are_covered(&self.silent)) && holders().next().is_none();
        let are_too_few =
            self.silent_machines(keepers) < COPIES_NEEDED && holders().all(|it| lost.contains(it));
        if !are_covered && !are_too_few {
            return Err(Hidden::AmongSilent);
        }
        match awaited.find(|&host| self.heard.values().any(|it| !it.include(host))) {
            Some(host) => Err(Hidden::BesideBackup(host)),
            None => Ok(Some(first)),
        }
    }

    fn silent_machines(&self, keepers: Vec<Keeper>) -> usize {
        let mut keepers = with_failure_domains(keepers);
        keepers.retain(|keeper| self.silent.contains(&keeper.id));
        let machines = BTreeSet::from_iter(keepers.iter().map(|keeper| &keeper.machine));
        // A host that is not among the members may be on a machine of its own.
        machines.len() + self.silent.len() - keepers.len()
    }

    /// Whether those that were heard have all compared folders, and so have checked each other's disks. If not,
    /// their [news](crate::News::show_disks_checked) must show that.
    pub fn are_compared(&self) -> bool {
        let hosts = || self.heard.keys();
        self.heard
            .iter()
            .all(|(id, comparers)| hosts().all(|it| it == id || comparers.include(*it)))
    }
}
