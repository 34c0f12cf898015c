//! Reads an object from whichever host has it.

use crate::attachments::{contents, enclosed};
use crate::cell::Cell;
use crate::checksum;
use crate::custody::Custody;
use crate::store::Store;
use crate::streaming;
use anyhow::Result;
use bytes::Bytes;
use futures_util::StreamExt;
use futures_util::future::join_all;
use futures_util::stream::FuturesUnordered;
use ironfield_core_archive::{Attachment, Keeper, Listed, Lookup, Name, Part};
use ironfield_protocol::format::Needs;
use ironfield_protocol::{MatchId, NodeId};
use ironfield_server_net::clock::now;
use ironfield_server_storage::Blob;
use std::sync::Arc;

/// Finds objects. It never calls one absent that a host which was not heard, or a backup, could be hiding.
pub struct Finder {
    store: Arc<Store>,
    custody: Arc<Custody>,
}

impl Finder {
    pub(crate) fn new(custody: &Arc<Custody>) -> Finder {
        Finder { store: custody.store.clone(), custody: custody.clone() }
    }

    /// Reads an object from this host's store, for a client. A folder has none until the others would miss it.
    pub async fn get_own(&self, cell: &impl Cell, name: Name) -> Result<Lookup<Blob>> {
        if !self.store.is_folder() {
            return self.store.get(name).await;
        }
        // A batch only repeats what the feed has said.
        let is_recorded =
            name.match_id().is_none() || self.custody.hear_news(cell).await.is_recorded;
        Ok(match self.store.get(name).await? {
            Lookup::Found(_)
                if !(is_recorded && self.custody.core().monitor.is_recorded(now())) =>
            {
                Lookup::Unreadable
            }
            other => other,
        })
    }

    /// Finds an undamaged copy of an object, looking on this host first. Of the other hosts, only
    /// the first that has one sends it. The object is absent only if every host says so.
    ///
    /// A folder that comes back after its loss was accepted is not read until it would be missed again.
    pub async fn find(&self, cell: &impl Cell, name: Name) -> Lookup<Blob> {
        let mut outcome = match self.get_own(cell, name).await {
            Ok(Lookup::Found(blob)) => return Lookup::Found(blob),
            Ok(Lookup::Absent) if !self.custody.may_have_left_bucket(cell).await => Lookup::Absent,
            Ok(_) | Err(_) => Lookup::Unreadable,
        };
        let ask = |host| async move { (host, cell.checksum_of(host, name).await) };
        let others = Vec::from_iter(self.other_keepers(cell, |_| true));
        let mut answers: FuturesUnordered<_> = others.iter().copied().map(ask).collect();
        while let Some((host, answer)) = answers.next().await {
            if let Ok(Lookup::Absent) = answer {
                continue;
            }
            if let Ok(Lookup::Found(_)) = answer
                && self.custody.core().identity.has_saved_folder_of(host)
                && let Some(blob) = fetch(cell, host, name, false).await
            {
                return Lookup::Found(blob);
            }
            outcome = Lookup::Unreadable;
        }
        match outcome {
            Lookup::Absent if !self.has_asked_all(cell, &others).await => Lookup::Unreadable,
            outcome => outcome,
        }
    }

    /// Finds a match's replay or its status: that of its result, or else that of its longest cut-off.
    pub async fn find_match(&self, cell: &impl Cell, id: MatchId, part: Part) -> Lookup<Blob> {
        let of_result = self.find(cell, part.of_result(id)).await;
        if let Lookup::Found(_) = of_result {
            return of_result;
        }
        let listed = self.list_cut_offs(cell, id).await;
        match listed.best(id, part) {
            Lookup::Found(name) if listed.is_conclusive(cell.me(), &cell.lost().await) => {
                self.find(cell, name).await.found().map_or(Lookup::Unreadable, Lookup::Found)
            }
            Lookup::Found(_) | Lookup::Unreadable => Lookup::Unreadable,
            Lookup::Absent => of_result,
        }
    }

    /// Asks each host that has just answered another call. Any other would take a second to fail again.
    pub(crate) async fn list_cut_offs(&self, cell: &impl Cell, id: MatchId) -> Listed {
        let others =
            |is_suspect| self.other_keepers(cell, move |it: &Keeper| it.is_suspect == is_suspect);
        let mut listed = Listed { silent: others(true).collect(), ..Listed::default() };
        let hosts = Vec::from_iter(others(false).chain([cell.me()]));
        let answers = join_all(hosts.iter().map(|&host| cell.cut_offs(host, id))).await;
        for (host, answer) in hosts.into_iter().zip(answers) {
            match answer {
                Ok(names) => {
                    listed.names.extend(names);
                    listed.heard.push(host);
                }
                Err(_) => listed.silent.push(host),
            }
        }
        listed
    }

    /// Finds an attachment of a match of this cell, in whichever way it was stored.
    pub async fn find_attachment(
        &self,
        cell: &impl Cell,
        id: MatchId,
        attachment: Attachment,
    ) -> Result<Lookup<Bytes>> {
        let Some(needs) = Needs::met_by(cell.format()) else { return Ok(Lookup::Absent) };
        let status = self.find_match(cell, id, Part::Status).await;
        if let Lookup::Found(status) = &status
            && let Some(bytes) = enclosed(&streaming::whole(status.clone()).await?, attachment)
        {
            return Ok(Lookup::Found(bytes));
        }
        Ok(match (self.find(cell, Name::Attachment(needs, id, attachment)).await, status) {
            (Lookup::Found(blob), _) => {
                Lookup::Found(contents(id, attachment, streaming::whole(blob).await?))
            }
            (Lookup::Unreadable, _) | (_, Lookup::Unreadable) => Lookup::Unreadable,
            (Lookup::Absent, _) => Lookup::Absent,
        })
    }

    /// Whether an object that neither this host nor `others` has is nowhere.
    pub(crate) async fn has_asked_all(&self, cell: &impl Cell, others: &[NodeId]) -> bool {
        !self.store.is_folder()
            || tokio::join!(
                cell.is_nobody_left_out(others),
                self.custody.are_disks_checked(cell, others)
            ) == (true, true)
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
        is_wanted: impl Fn(&Keeper) -> bool,
    ) -> impl Iterator<Item = NodeId> {
        let keepers = if self.store.is_folder() { cell.keepers() } else { Vec::new() };
        let others = keepers.into_iter().filter(is_wanted).map(|keeper| keeper.id);
        others.filter(move |&id| id != cell.me())
    }
}

async fn fetch(cell: &impl Cell, host: NodeId, name: Name, is_for_archiving: bool) -> Option<Blob> {
    let blob = cell.get(host, name, is_for_archiving).await.ok()??;
    checksum::verify(name, &blob).await.map(|_| blob)
}
