//! Batches of the results feed that cannot be found, although it is not yet time for them to expire.
//!
//! No reader may pass one, since it may only be out of sight, as while an archive is being restored.
//! It is reported until it is back, or an operator has an empty batch put in its place.

use crate::{Archive, Batch, Cell, Lookup, Name, Result, checksum, layout, read_json};
use anyhow::{bail, ensure};
use futures_util::future::join_all;
use std::collections::BTreeMap;
use std::sync::{Mutex, MutexGuard};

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
        let has_expired = stored_unix_s.is_some_and(|date| self.has_batch_expired(date));
        let found = match has_expired {
            true => self.find_safe(cell, name).await,
            false => self.find(cell, name).await,
        };
        let batch = match (found, stored_unix_s) {
            (Lookup::Found(json), _) => Some(read_json(json).await?),
            (Lookup::Absent, Some(date)) if self.has_batch_expired(date) => None,
            // A silent host may have swept it too. A date of 0 says only that it need not exist.
            (Lookup::Unreadable, Some(1..)) if has_expired && self.store.is_folder() => None,
            (Lookup::Unreadable, _) => bail!("part of the feed is out of reach or damaged"),
            (Lookup::Absent, date) => {
                self.gaps.all().insert(name, date);
                bail!("part of the feed is missing; `ironfield admin health` says what to do")
            }
        };
        if self.gaps.all().remove(&name).is_some() && batch.is_some() {
            // It has been copied back by hand, perhaps into one folder. A new epoch makes every host look.
            self.monitor.renew_epoch();
        }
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

    /// Forgets the gaps that have been filled, or have expired.
    pub(crate) async fn review_gaps(&self, cell: &impl Cell) {
        let gaps = self.gaps.all().clone();
        for (name, date) in gaps {
            // One that had only just expired is no longer listed.
            let owner =
                if let Name::InheritedBatch { cell, .. } = name { cell } else { self.store.cell };
            if let (Name::Batch { stream, number }, None) = (name.as_written(), date)
                && self
                    .store
                    .batches(owner, stream, number, 1)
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
                (name.as_written(), self.find(cell, name).await)
            else {
                continue;
            };
            // The batch before it is still read if it exists, and is not waited for if it does not.
            let previous = number.checked_sub(1);
            let empty = Batch { name: Some(name.as_written()), previous, ..Batch::default() };
            let file = checksum::with_checksum(&serde_json::to_vec(&empty)?);
            let date = self.date_of_new_object()?;
            let hosts = self.other_keepers(cell, |_| true).chain([cell.me()]);
            let puts = join_all(hosts.map(|host| cell.put(host, name, file.clone(), date))).await;
            let path = layout::path(self.store.cell, name);
            ensure!(
                puts.iter().any(Result::is_ok)
                    || self.store.overwrite_lost(name, file).await.is_ok(),
                "cannot write {path}"
            );
            tracing::warn!(?name, "an operator has accepted the loss of a batch of the feed");
            self.gaps.all().remove(&name);
            is_changed = true;
        }
        Ok(is_changed)
    }
}
