//! Looks for batches of the feed, and fills the [gaps](ironfield_core_archive::Gaps) that an operator accepts.

use super::Feed;
use crate::cell::Cell;
use crate::envelope;
use crate::envelope::read_json;
use anyhow::{Result, bail, ensure};
use futures_util::future::join_all;
use ironfield_core_archive::{Batch, HeldUp, Lookup, Name, layout};
use ironfield_server_net::clock::now;

impl Feed {
    /// Finds a batch, or returns `None` if it has expired. `stored_unix_s` is the date that the next
    /// batch gives it. Without one, it has just been listed.
    pub async fn find_batch(
        &self,
        cell: &impl Cell,
        name: Name,
        stored_unix_s: Option<u64>,
    ) -> Result<Option<Batch>> {
        let found = self.finder.find(cell, name).await;
        let verdict = self.custody.core().on_batch_sought(now(), name, stored_unix_s, &found);
        match (verdict, found.found()) {
            (Ok(()), Some(json)) => read_json(json).await.map(Some),
            (Ok(()), None) => Ok(None),
            (Err(HeldUp::Unreadable), _) => bail!("part of the feed is out of reach or damaged"),
            (Err(HeldUp::Missing), _) => {
                bail!("part of the feed is missing; `ironfield admin health` says what to do")
            }
        }
    }

    /// Forgets the gaps that have been filled, or have expired.
    pub(crate) async fn review_gaps(&self, cell: &impl Cell) {
        let gaps = self.custody.core().gaps.all().clone();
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
                self.custody.core().gaps.forget(name);
            } else {
                self.find_batch(cell, name, date).await.ok();
            }
        }
    }

    /// The missing batches that this host's readers wait for.
    pub fn gaps(&self) -> Vec<Name> {
        self.custody.core().gaps.all().keys().copied().collect()
    }

    /// Puts an empty batch in each of these gaps that this host knows of. Returns false if there is none.
    pub async fn accept_gaps(&self, cell: &impl Cell, meant: &[Name]) -> Result<bool> {
        let mut is_changed = false;
        for name in self.gaps().into_iter().filter(|name| meant.contains(name)) {
            let (Name::Batch { number, .. }, Lookup::Absent) =
                (name.as_written(), self.finder.find(cell, name).await)
            else {
                continue;
            };
            // The batch before it is still read if it exists, and is not waited for if it does not.
            let previous = number.checked_sub(1);
            let empty = Batch { name: Some(name.as_written()), previous, ..Batch::default() };
            let file = envelope::with_checksum(&serde_json::to_vec(&empty)?);
            let date = self.custody.date_of_new_object()?;
            let hosts = self.finder.other_keepers(cell, |_| true).chain([cell.me()]);
            let puts = join_all(hosts.map(|host| cell.put(host, name, file.clone(), date))).await;
            let path = layout::path(self.store.cell, name);
            ensure!(
                puts.iter().any(Result::is_ok)
                    || self.store.overwrite_lost(name, file).await.is_ok(),
                "cannot write {path}"
            );
            tracing::warn!(?name, "an operator has accepted the loss of a batch of the feed");
            self.custody.core().gaps.forget(name);
            is_changed = true;
        }
        Ok(is_changed)
    }
}
