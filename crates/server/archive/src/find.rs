//! Reads an object from whichever host has it.

use crate::{Archive, Blob, Cell, Lookup, Name, Result, checksum};
use futures_util::StreamExt;
use futures_util::future::join_all;
use futures_util::stream::FuturesUnordered;
use ironfield_protocol::NodeId;

impl Archive {
    /// Reads an object from this host's store, for a client. A folder has none until the others would miss it.
    pub async fn get_own(&self, cell: &impl Cell, name: Name) -> Result<Lookup<Blob>> {
        if !self.store.is_folder() {
            return self.store.get(name).await;
        }
        // A batch only repeats what the feed has said.
        let is_recorded = name.match_id().is_none() || self.hear_news(cell).await;
        Ok(match self.store.get(name).await? {
            Lookup::Found(_) if !(is_recorded && self.monitor.is_recorded()) => Lookup::Unreadable,
            other => other,
        })
    }

    /// Finds an undamaged copy of an object, looking on this host first. Of the other hosts, only
    /// the first that has one sends it. The object is absent only if every host that is not lost says so.
    ///
    /// A folder that comes back after its loss was accepted is not read until it would be missed again.
    pub async fn find(&self, cell: &impl Cell, name: Name) -> Lookup<Blob> {
        self.find_without(cell, name, &[]).await.unwrap_or(Lookup::Unreadable)
    }

    /// The same, but it is also absent if the hosts that answer lack it, and have every object that is safe.
    pub async fn find_safe(&self, cell: &impl Cell, name: Name) -> Lookup<Blob> {
        let spared = self.spared(cell).await;
        self.find_without(cell, name, &spared).await.unwrap_or(Lookup::Unreadable)
    }

    /// The hosts whose last call failed, if the others have every object that is safe. Ask before looking.
    pub(crate) async fn spared(&self, cell: &impl Cell) -> Vec<NodeId> {
        let suspects = Vec::from_iter(self.other_keepers(cell, |it| it.is_suspect));
        if suspects.is_empty() || cell.can_spare(&suspects).await { suspects } else { Vec::new() }
    }

    /// Does what [`find`](Self::find) does, without the `spared` hosts. It fails only if a bucket does, and the
    /// caller must then ask that no more: a request has no time to wait out its silence twice.
    pub(crate) async fn find_without(
        &self,
        cell: &impl Cell,
        name: Name,
        spared: &[NodeId],
    ) -> Result<Lookup<Blob>> {
        let mut is_absent = match self.get_own(cell, name).await {
            Ok(Lookup::Found(blob)) => return Ok(Lookup::Found(blob)),
            Ok(Lookup::Absent) => !self.may_have_left_bucket(cell).await,
            Err(error) if !self.store.is_folder() => return Err(error),
            Ok(Lookup::Unreadable) | Err(_) => false,
        };
        let ask = |host| async move { (host, cell.checksum_of(host, name).await) };
        let others = Vec::from_iter(self.other_keepers(cell, |it| !spared.contains(&it.id)));
        let mut answers: FuturesUnordered<_> = others.into_iter().map(ask).collect();
        let (mut heard, mut silent) = (Vec::new(), Vec::new());
        while let Some((host, answer)) = answers.next().await {
            if let Ok(Lookup::Found(_)) = answer
                && self.identity.has_saved_folder_of(host)
                && let Some(blob) = fetch(cell, host, name, false).await
            {
                return Ok(Lookup::Found(blob));
            }
            match answer {
                Ok(Lookup::Absent) => heard.push(host),
                Ok(_) => is_absent = false,
                Err(_) => silent.push(host),
            }
        }
        let is_absent = is_absent
            && are_lost(cell, &silent).await
            && match spared {
                [] => self.has_asked_all(cell, &heard).await,
                // Any host that was left out has been weighed with those.
                _ => self.are_disks_checked(cell, &heard).await,
            };
        Ok(if is_absent { Lookup::Absent } else { Lookup::Unreadable })
    }

    /// Whether an object that neither this host nor `others` has is nowhere.
    pub(crate) async fn has_asked_all(&self, cell: &impl Cell, others: &[NodeId]) -> bool {
        !self.store.is_folder()
            || tokio::join!(cell.is_nobody_left_out(others), self.are_disks_checked(cell, others))
                == (true, true)
    }

    /// Finds the version of an object that most hosts have, of this one and `others`. Hosts can
    /// differ only after a write that was cut short, and the version that was announced is then the
    /// one with more copies. In a tie another host's wins, because a write begins on its own host.
    pub(crate) async fn find_prevailing(
        &self,
        cell: &impl Cell,
        others: &[NodeId],
        name: Name,
    ) -> Lookup<Blob> {
        let hosts = [&[cell.me()], others].concat();
        let ask = async |&host| cell.checksum_of(host, name).await.unwrap_or(Lookup::Unreadable);
        let answers = join_all(hosts.iter().map(ask)).await;
        let holders = hosts.iter().zip(&answers).filter(|(_, it)| matches!(it, Lookup::Found(_)));
        match holders.max_by_key(|(_, its)| answers.iter().filter(|other| other == its).count()) {
            Some((&host, _)) => {
                fetch(cell, host, name, true).await.map_or(Lookup::Unreadable, Lookup::Found)
            }
            None if answers.contains(&Lookup::Unreadable) => Lookup::Unreadable,
            None => Lookup::Absent,
        }
    }

    /// The wanted hosts that may have objects which this one cannot see. A bucket has none.
    pub(crate) fn other_keepers(
        &self,
        cell: &impl Cell,
        is_wanted: impl Fn(&crate::Keeper) -> bool,
    ) -> impl Iterator<Item = NodeId> {
        let keepers = if self.store.is_folder() { cell.keepers() } else { Vec::new() };
        let others = keepers.into_iter().filter(is_wanted).map(|keeper| keeper.id);
        others.filter(move |&id| id != cell.me())
    }
}

/// Whether the folders of these silent hosts count as empty.
pub(crate) async fn are_lost(cell: &impl Cell, silent: &[NodeId]) -> bool {
    // Only the replica thread knows who is lost, so it is asked only if that matters.
    silent.is_empty() || {
        let lost = cell.lost().await;
        silent.iter().all(|host| lost.contains(host))
    }
}

async fn fetch(cell: &impl Cell, host: NodeId, name: Name, is_for_archiving: bool) -> Option<Blob> {
    let blob = cell.get(host, name, is_for_archiving).await.ok()??;
    checksum::verify(name, &blob).await.map(|_| blob)
}
