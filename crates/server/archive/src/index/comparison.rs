//! Compares the index with a listing of the store.
//!
//! That adds whatever came in some other way than the usual one, as before there was an index. Only the statuses that
//! it lacks are read. It also drops the entries of statuses that are gone, since they have players' ids.

use super::Manifest;
use crate::layout::{self, REPLAYS};
use crate::{Archive, Cell, Lookup, Name, Result, blocking, read_json};
use anyhow::ensure;
use futures_util::future::try_join_all;
use futures_util::{StreamExt, TryStreamExt, stream};
use ironfield_core_search::{Entry, IndexFile, Key, Tail, Version, entries};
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
            let mut listing = self.store.list_after(format!("{REPLAYS}/{owner}"), String::new())?;
            while let Some((path, unix_s)) = listing.try_next().await? {
                let name = layout::name_at(self.store.cell, &path);
                match name.and_then(version_of).map(|it| indexed.binary_search(&it)) {
                    Some(Ok(at)) => are_listed[at] = true,
                    Some(Err(_)) => lacking.extend(name.map(|name| (unix_s, name))),
                    None => {}
                }
            }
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
        let Manifest { files, tail, .. } = self.index.state().manifest.clone();
        self.index.state().manifest.tail = without(&tail.bytes, gone);
        for file in files {
            if let Some(old) = self.store.read_index_file(&file.number.to_string()).await? {
                self.replace_file(file, old.len(), without(&old, gone)).await?;
            }
        }
        self.delete_unlisted_files().await
    }

    /// Replaces a file of `len` bytes by the `rest` of its entries, if it has lost any.
    async fn replace_file(&self, file: IndexFile, len: usize, rest: Tail) -> Result<()> {
        if rest.bytes.len() == len {
            return Ok(());
        }
        if let Some(new) = rest.as_file(fastrand::u64(..), file.written_unix_s) {
            self.store.write_index_file(&new.number.to_string(), &rest.bytes).await?;
            self.index.state().manifest.files.insert(new);
        }
        self.drop_file(file).await;
        Ok(())
    }

    /// Drops the entries of matches that ended before `horizon` and have been deleted. It reads only the files that have
    /// such an entry beside younger ones, since the others are dropped whole.
    pub(super) async fn drop_expired_entries(&self, horizon: u64) -> Result<()> {
        let Manifest { files, tail, .. } = self.index.state().manifest.clone();
        self.index.state().manifest.tail = self.without_expired(&tail.bytes, horizon).await?;
        for file in files.into_iter().filter(|it| it.oldest.unix_s < horizon) {
            if let Some(old) = self.store.read_index_file(&file.number.to_string()).await? {
                self.replace_file(file, old.len(), self.without_expired(&old, horizon).await?)
                    .await?;
            }
        }
        Ok(())
    }

    /// A match that reached the store long after its end is still kept. So it asks the store about each, the oldest
    /// first, until it finds that many in a row are there.
    async fn without_expired(&self, file: &[u8], horizon: u64) -> Result<Tail> {
        let old = entries(file).filter(|it| it.key.unix_s < horizon);
        let (mut old, mut gone) = (Vec::from_iter(old.map(|it| (it.key, it.version))), Vec::new());
        old.sort_unstable();
        for some in old.chunks(READS_AT_ONCE) {
            let is_there = |&(key, version): &(Key, Version)| {
                let name = match version {
                    Version::CutOff(turns) => Name::CutOffStatus(key.id, turns),
                    _ => Name::Status(key.id),
                };
                self.store.has(layout::path(self.store.cell, name))
            };
            let are_there = try_join_all(some.iter().map(is_there)).await?;
            if !are_there.contains(&false) {
                break;
            }
            gone.extend(
                some.iter().zip(are_there).filter(|it| !it.1).map(|(it, _)| (it.0.id, it.1)),
            );
        }
        self.store.ensure_in_place().await?;
        gone.sort_unstable();
        Ok(without(file, &gone))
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

/// A file's entries but for these, which are in order.
fn without(file: &[u8], gone: &[(MatchId, Version)]) -> Tail {
    Tail::of(file, |it: &Entry| gone.binary_search(&(it.key.id, it.version)).is_err())
}

/// What the object is, if it is a status.
fn version_of(name: Name) -> Option<(MatchId, Version)> {
    match name {
        Name::Status(id) => Some((id, Version::Result)),
        Name::CutOffStatus(id, turns) => Some((id, Version::CutOff(turns))),
        _ => None,
    }
}
