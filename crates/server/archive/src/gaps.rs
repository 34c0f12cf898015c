//! Batches of the results feed that cannot be found, although it is not yet time for them to expire.
//!
//! No reader may pass one, since it may only be out of sight, as while an archive is being restored.
//! It is reported until it is back, or an operator has an empty batch put in its place.

use crate::{Archive, Batch, Cell, Lookup, Name, Result, checksum, layout, read_json};
use anyhow::{Context, bail};
use std::collections::BTreeMap;
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

const REVIEW_EVERY: Duration = Duration::from_secs(2);

/// The missing batches that this host's readers have come upon, each with its date, unless it
/// is known only from a listing.
#[derive(Default)]
pub struct Gaps(Mutex<BTreeMap<Name, Option<u64>>>);

impl Gaps {
    pub fn clear(&self) {
        self.all().clear();
    }

    fn all(&self) -> MutexGuard<'_, BTreeMap<Name, Option<u64>>> {
        self.0.lock().expect("no holder panics")
    }
}

impl Archive {
    /// Finds a batch, or returns `None` if it has expired. `stored_unix_s` is the date that the next
    /// batch gives it. Without one, it has just been listed.
    pub async fn find_batch(
        &self,
        cell: &impl Cell,
        name: Name,
        stored_unix_s: Option<u64>,
    ) -> Result<Option<Batch>> {
        let batch = match (self.find(cell, name).await?, stored_unix_s) {
            (Lookup::Found(json), _) => Some(read_json(json).await?),
            (Lookup::Absent, Some(date)) if self.has_batch_expired(date) => {
                self.advance_feed_expiry().await.ok();
                None
            }
            (Lookup::Unreadable, _) => bail!("part of the feed is out of reach or damaged"),
            (Lookup::Absent, date) => {
                self.gaps.all().insert(name, date);
                bail!("part of the feed is missing; `ironfield admin health` says what to do")
            }
        };
        self.gaps.all().remove(&name);
        Ok(batch)
    }

    pub(crate) fn gap_problem(&self) -> Option<String> {
        let gaps = self.gaps.all();
        let (count, path) = (gaps.len(), layout::path(self.store.cell, *gaps.keys().next()?));
        Some(format!(
            "cannot find batches of the results feed, so their readers wait: {count}, such as {path}, \
             and perhaps others just before them. Restore them, or run \
             `ironfield admin accept-archive` to give up the results of all of those"
        ))
    }

    pub(crate) async fn keep_reviewing_gaps(&self, cell: &impl Cell) {
        loop {
            tokio::time::sleep(REVIEW_EVERY).await;
            self.advance_feed_expiry().await.ok();
            self.review_gaps(cell).await;
        }
    }

    /// Forgets the gaps that have been filled, or have expired.
    async fn review_gaps(&self, cell: &impl Cell) {
        let gaps = self.gaps.all().clone();
        for (name, date) in gaps {
            // One that had only just expired is no longer listed.
            let owner =
                if let Name::InheritedBatch { cell, .. } = name { cell } else { self.store.cell };
            if let (Name::Batch { stream, number }, None) = (name.as_written(), date)
                && self
                    .store
                    .batches((stream, owner), number, 1)
                    .await
                    .is_ok_and(|it| !it.contains(&number))
            {
                self.gaps.all().remove(&name);
            } else {
                self.find_batch(cell, name, date).await.ok();
            }
        }
    }

    /// The missing batches that this host's readers wait for.
    pub fn gaps(&self) -> Vec<Name> {
        self.gaps.all().keys().copied().collect()
    }

    /// Puts an empty batch in each of these gaps that this host knows of. Returns false if there is none.
    pub async fn accept_gaps(&self, cell: &impl Cell, meant: &[Name]) -> Result<bool> {
        let mut is_changed = false;
        for name in self.gaps().into_iter().filter(|name| meant.contains(name)) {
            let (Name::Batch { number, .. }, Lookup::Absent) =
                (name.as_written(), self.find(cell, name).await?)
            else {
                continue;
            };
            // The batch before it is still read if it exists, and is not waited for if it does not.
            let previous = number.checked_sub(1);
            let empty = Batch { name: Some(name.as_written()), previous, ..Batch::default() };
            let file = checksum::with_checksum(&serde_json::to_vec(&empty)?);
            let written = self.store.overwrite_lost(name, file).await;
            written
                .with_context(|| format!("cannot write {}", layout::path(self.store.cell, name)))?;
            tracing::warn!(?name, "an operator has accepted the loss of a batch of the feed");
            self.gaps.all().remove(&name);
            is_changed = true;
        }
        Ok(is_changed)
    }
}
