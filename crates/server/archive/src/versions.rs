//! Settles which version of a match counts, when a folder comes back after an operator went on without it.
//!
//! Meanwhile the match may have gone on from an old log, and been archived again. The cell has served that
//! version since, so the folder that was away gives way.
//!
//! Each folder records the [`Tenure`] in which it was last *reconciled*: found to agree with the others in
//! what its matches hold. While that is not its host's present tenure, each of its matches is compared with
//! the other folders before it is served or copied. One that differs, or that is being played again, is set
//! aside, and never deleted.

use crate::identity::Tenure;
use crate::layout::Partition;
use crate::{Archive, Cell, Keeper, Lookup, Name, Result};
use anyhow::{bail, ensure};
use futures_util::future::join_all;
use ironfield_core_archive::COPIES_NEEDED;
use ironfield_protocol::{MatchId, NodeId};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// Each match costs two files to open, and a folder must answer within seconds.
const MATCHES_PER_CALL: usize = 64;

/// What a folder has of some matches.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Versions {
    reconciled: Option<Tenure>,
    /// Whether the folder is known to be a part of the cell's archive.
    is_in_use: bool,
    /// For each match, the fingerprints of its [`objects`], which are not checked for damage.
    fingerprints: Vec<[Option<u64>; 2]>,
    /// Those of the matches that its host leads, and that have not ended.
    live: Vec<MatchId>,
}

/// What a comparison of one folder's matches with the other folders has shown.
struct Comparison {
    superseded: Vec<MatchId>,
    /// The hosts that could not say, and whose loss has not been accepted.
    unheard: Vec<NodeId>,
}

pub fn objects(id: MatchId) -> [Name; 2] {
    [Name::Replay(id), Name::Status(id)]
}

impl Archive {
    /// What this host's folder has of these matches.
    pub async fn versions(&self, cell: &impl Cell, ids: Vec<MatchId>) -> Result<Versions> {
        let is_in_use = self.store.reach_own().is_ok();
        let (reconciled, fingerprints) = self.store.fingerprints(ids.clone()).await?;
        // The word of a host that has been away counts for nothing, since it may only believe that it leads.
        let is_current = self.identity.tenure(cell.me()).covers(reconciled);
        let lacked =
            ids.into_iter().zip(&fingerprints).filter(|it| is_current && *it.1 == [None; 2]);
        let live = cell.live_among(lacked.map(|it| it.0).collect()).await;
        Ok(Versions { reconciled, is_in_use, fingerprints, live })
    }

    async fn versions_at(
        &self,
        cell: &impl Cell,
        host: NodeId,
        ids: &[MatchId],
    ) -> Result<Versions> {
        match host == cell.me() {
            true => self.versions(cell, ids.into()).await,
            false => cell.versions(host, ids.into()).await,
        }
    }

    /// Whether the copy that `holder` has of this object must give way to another version of its match.
    pub(crate) async fn is_superseded(
        &self,
        cell: &impl Cell,
        holder: NodeId,
        name: Name,
    ) -> Result<bool> {
        let Some(id) = name.match_id().filter(|_| self.store.is_folder()) else { return Ok(false) };
        let tenure = self.identity.tenure(holder);
        if tenure.is_untouched()
            || tenure.covers(self.versions_at(cell, holder, &[]).await?.reconciled)
        {
            return Ok(false);
        }
        let lost = cell.lost().await;
        Ok(!self.compare_versions(cell, holder, &[id], &lost).await?.superseded.is_empty())
    }

    /// Fails if the hosts that cannot say could have every copy of another version.
    async fn compare_versions(
        &self,
        cell: &impl Cell,
        holder: NodeId,
        ids: &[MatchId],
        lost: &[NodeId],
    ) -> Result<Comparison> {
        // The holder is asked first, so that a match which is then found live was stored before it could end.
        let own = self.versions_at(cell, holder, ids).await?;
        let mut others = cell.keepers();
        others.retain(|it| it.id != holder);
        // A call to a machine that is off takes a second to fail, and there is one for each group.
        let asked = others.iter().filter(|it| it.id == cell.me() || !it.is_suspect);
        let ask = async |it: &Keeper| Some((it.id, self.versions_at(cell, it.id, ids).await.ok()?));
        let answers = BTreeMap::from_iter(join_all(asked.map(ask)).await.into_iter().flatten());

        let mut unheard = Vec::from_iter(others.iter().map(|it| it.id));
        unheard.retain(|it| !lost.contains(it) && !answers.get(it).is_some_and(|it| it.is_in_use));
        if unheard.len() >= COPIES_NEEDED {
            bail!(
                "hosts {} and {} may have later versions of its matches; start them, or accept their loss",
                unheard[0],
                unheard[1]
            );
        }

        // The folder that has been a part of the cell more lately prevails.
        let rank = |host: NodeId, it: &Versions| {
            (self.identity.tenure(host).covers(it.reconciled), it.reconciled, host)
        };
        let mut rivals = Vec::from_iter(answers);
        rivals.retain(|(host, it)| rank(*host, it) > rank(holder, &own));
        rivals.sort_by_cached_key(|(host, it)| std::cmp::Reverse(rank(*host, it)));

        let mut superseded = Vec::new();
        for (index, &id) in ids.iter().enumerate() {
            for (kind, name) in objects(id).into_iter().enumerate() {
                let of = |it: &Versions| it.fingerprints.get(index).and_then(|both| both[kind]);
                let Some(fingerprint) = of(&own) else { continue };
                let holders = rivals.iter().filter(|(_, it)| of(it).is_some());
                let is_played_again = holders.clone().next().is_none()
                    && rivals.iter().any(|(_, it)| it.live.contains(&id));
                let differing = holders.take_while(|(_, it)| of(it) != Some(fingerprint));
                let differing = Vec::from_iter(differing.map(|(host, _)| *host));
                if is_played_again || is_another_version(cell, holder, &differing, name).await? {
                    superseded.push(id);
                    break;
                }
            }
        }
        Ok(Comparison { superseded, unheard })
    }

    /// Sets aside this folder's superseded matches of one partition. Returns whether every host was heard.
    /// It fails unless all of `keepers` were, as the comparison of names with them does.
    pub(crate) async fn reconcile(
        &self,
        cell: &impl Cell,
        keepers: &[Keeper],
        lost: &[NodeId],
        partition: Partition,
    ) -> Result<bool> {
        let names = self.store.list(partition).await?;
        let ids = BTreeSet::from_iter(names.into_iter().filter_map(Name::match_id));
        let mut is_complete = true;
        for ids in Vec::from_iter(ids).chunks(MATCHES_PER_CALL) {
            let Comparison { superseded, unheard } =
                self.compare_versions(cell, cell.me(), ids, lost).await?;
            for id in superseded {
                let path = self.store.in_folder(move |it| it.set_aside(&objects(id))).await?;
                tracing::warn!(
                    %id,
                    path = %path.display(),
                    "this match has gone on without this folder, whose version is set aside"
                );
                // The others took it for one of their copies.
                self.monitor.renew_epoch();
            }
            for host in unheard {
                ensure!(keepers.iter().all(|it| it.id != host), "host {host} cannot be asked");
                is_complete = false;
            }
        }
        Ok(is_complete)
    }

    /// A folder that holds nothing has nothing to reconcile. `id` is that of the folder which was found empty.
    pub(crate) async fn note_empty(&self, cell: &impl Cell, id: u64) {
        let tenure = self.identity.tenure(cell.me());
        let note = self.store.in_folder(move |folder| match folder.id()? == id {
            true => folder.note_reconciled(tenure),
            false => Ok(()),
        });
        // If this fails, it is compared later.
        note.await.ok();
    }

    /// The present tenure, unless the folder has been reconciled in it.
    pub(crate) async fn unreconciled_tenure(&self, cell: &impl Cell) -> Result<Option<Tenure>> {
        let tenure = self.identity.tenure(cell.me());
        let recorded = self.store.in_folder(|folder| folder.reconciled()).await?;
        if tenure.covers(recorded) && recorded < Some(tenure) {
            // It has no note yet, or has outlasted another's loss. A full disk may stay behind.
            self.store.in_folder(move |folder| folder.note_reconciled(tenure)).await.ok();
        }
        Ok((!tenure.covers(recorded)).then_some(tenure))
    }
}

/// Whether the first sound copy among those of `rivals` differs from a sound one of `holder`. A damaged
/// copy is no version.
async fn is_another_version(
    cell: &impl Cell,
    holder: NodeId,
    rivals: &[NodeId],
    name: Name,
) -> Result<bool> {
    for &rival in rivals {
        if let Lookup::Found(theirs) = cell.checksum_of(rival, name).await? {
            return Ok(cell
                .checksum_of(holder, name)
                .await?
                .found()
                .is_some_and(|it| it != theirs));
        }
    }
    Ok(false)
}
