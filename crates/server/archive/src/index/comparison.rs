//! Compares the index with a listing of the store.
//!
//! That adds whatever came in some other way than the usual one, as before there was an index. Only the statuses that
//! it lacks are read. It also drops the entries of statuses that are gone, since they have players' ids.

use super::Manifest;
use crate::layout::REPLAYS;
use crate::{Archive, Cell, Lookup, Name, Result, blocking, read_json};
use anyhow::ensure;
use futures_util::{StreamExt, stream};
use ironfield_core_search::{Entry, Tail, Version, entries};
use ironfield_protocol::MatchId;
use ironfield_protocol::api::MatchStatus;
use std::collections::BTreeSet;

const READS_AT_ONCE: usize = 48;

const IS_DAMAGED: &str = "a status is damaged";

impl Archive {
    pub(super) async fn compare_index(&self, cell: &impl Cell) -> Result<()> {
        // A bucket charges for a listing, which would be in vain.
        let damaged = self.index.state().damaged;
        if let Some(name) = damaged {
            ensure!(!matches!(self.read_status(name).await?, Lookup::Unreadable), IS_DAMAGED);
        }
        let end = self.end_of_feed().await?;
        self.index.state().manifest.cursor = end;
        let indexed = self.indexed().await?;
        let (mut are_listed, mut lacking) = (vec![false; indexed.len()], Vec::new());
        for owner in self.cells(cell) {
            let listed = self.store.visit(REPLAYS, owner, |_, name, unix_s| {
                match name.and_then(version_of).map(|it| indexed.binary_search(&it)) {
                    Some(Ok(at)) => are_listed[at] = true,
                    Some(Err(_)) => lacking.extend(name.map(|name| (unix_s, name))),
                    None => {}
                }
            });
            listed.await?;
        }
        self.store.ensure_in_place().await?;
        let gone = indexed.into_iter().zip(are_listed).filter(|it| !it.1).map(|it| it.0);
        // An entry too many hides no match.
        if let Err(error) = self.drop_entries(&Vec::from_iter(gone)).await {
            let error = crate::bucket::cause_of(&error);
            tracing::warn!(error, "the search index still has matches that have expired");
        }
        self.add_statuses(lacking).await
    }

    /// Adds these statuses, each of which comes after its date. The newest go first, so each file spans little time.
    async fn add_statuses(&self, mut lacking: Vec<(u64, Name)>) -> Result<()> {
        let lacking = blocking(move || {
            lacking.sort_unstable();
            Ok(lacking.into_iter().rev())
        });
        let read = |(_, name)| async move { (name, self.read_status(name).await) };
        let (mut statuses, mut damaged) =
            (stream::iter(lacking.await?).map(read).buffer_unordered(READS_AT_ONCE), None);
        while let Some((name, status)) = statuses.next().await {
            match status? {
                Lookup::Found(status) => self.index.state().manifest.tail.add(&status),
                Lookup::Unreadable => damaged = Some(name),
                Lookup::Absent => {}
            }
            self.close_tail().await?;
        }
        self.index.state().damaged = damaged;
        ensure!(damaged.is_none(), IS_DAMAGED);
        Ok(())
    }

    async fn read_status(&self, name: Name) -> Result<Lookup<MatchStatus>> {
        let _slot = self.small_reads.acquire().await;
        Ok(match self.store.get(name).await? {
            Lookup::Found(file) => read_json(file).await.map_or(Lookup::Unreadable, Lookup::Found),
            Lookup::Absent => Lookup::Absent,
            Lookup::Unreadable => Lookup::Unreadable,
        })
    }

    /// What the index has, in order.
    async fn indexed(&self) -> Result<Vec<(MatchId, Version)>> {
        let Manifest { files, tail, .. } = self.index.state().manifest.clone();
        let mut indexed = Vec::new();
        let mut add = |file: &[u8]| indexed.extend(entries(file).map(|it| (it.key.id, it.version)));
        add(&tail.bytes);
        for file in files {
            match self.store.read_index_file(&file.number.to_string()).await? {
                Some(entries) => add(&entries),
                None => _ = self.index.state().forget(file),
            }
        }
        let sort = move || {
            indexed.sort_unstable();
            indexed.dedup();
            Ok(indexed)
        };
        Ok(blocking(sort).await?)
    }

    /// Drops these entries, which are in order. A file that has any is replaced by one with the rest.
    async fn drop_entries(&self, gone: &[(MatchId, Version)]) -> Result<()> {
        if gone.is_empty() {
            return Ok(());
        }
        let is_kept = |it: &Entry| gone.binary_search(&(it.key.id, it.version)).is_err();
        let Manifest { files, tail, .. } = self.index.state().manifest.clone();
        self.index.state().manifest.tail = Tail::of(&tail.bytes, is_kept);
        for file in files {
            let Some(old) = self.store.read_index_file(&file.number.to_string()).await? else {
                continue;
            };
            let rest = Tail::of(&old, is_kept);
            if rest.bytes.len() == old.len() {
                continue;
            }
            if let Some(new) = rest.as_file(fastrand::u64(..), file.written_unix_s) {
                self.store.write_index_file(&new.number.to_string(), &rest.bytes).await?;
                self.index.state().manifest.files.insert(new);
            }
            self.drop_file(file).await;
        }
        self.delete_unlisted_files().await
    }

    /// A host leaves such files if it stops before it saves the manifest, or keeps the index beside another.
    /// If it still needs one, it makes that again.
    async fn delete_unlisted_files(&self) -> Result<()> {
        let mut unlisted = BTreeSet::from_iter(self.store.index_files().await?);
        self.index.state().manifest.files.iter().for_each(|it| _ = unlisted.remove(&it.number));
        for number in unlisted {
            self.store.delete_index_file(&number.to_string()).await?;
        }
        Ok(())
    }
}

/// What the object is, if it is a status.
fn version_of(name: Name) -> Option<(MatchId, Version)> {
    match name {
        Name::Status(id) => Some((id, Version::Result)),
        Name::CutOffStatus(id, turns) => Some((id, Version::CutOff(turns))),
        _ => None,
    }
}
