//! Stores objects: once only, and only in the archive that is the cell's.

use super::{Place, Store};
use crate::checksum;
use crate::stamp::Stamp;
use crate::streaming;
use anyhow::{Context, Result, bail, ensure};
use ironfield_core_archive::{FOLDERS, Lookup, Name, layout};
use ironfield_server_storage::Blob;
use object_store::ObjectStoreExt;

impl Store {
    /// Stores the object durably, unless it is damaged. It fails rather than
    /// replace a good copy. A bucket dates objects by its own clock.
    pub async fn put(&self, name: Name, blob: Blob, archived_unix_s: u64) -> Result<()> {
        let was_right = self.write(name, blob, archived_unix_s).await?;
        self.count_write(!was_right).await;
        Ok(())
    }

    /// The same for a further copy of an object that is safe. If it goes under the mount point of a missing
    /// volume, that volume is still believed when it comes back.
    pub(crate) async fn put_copy(
        &self,
        name: Name,
        blob: Blob,
        archived_unix_s: u64,
    ) -> Result<()> {
        self.write(name, blob, archived_unix_s).await?;
        self.count_write(false).await;
        Ok(())
    }

    /// The folder may share its disk with the data directory, so repair stays well clear of the reserve.
    pub(crate) async fn ensure_room(&self, bytes: u64) -> Result<()> {
        let free = self.in_folder(|folder| folder.free_bytes()).await?;
        let kept = self.reserve_bytes / 2 * 3;
        ensure!(free >= kept + bytes, "its disk has no room for more copies");
        Ok(())
    }

    /// Fails unless a bucket takes writes, and can be trusted to replace nothing.
    pub(crate) async fn ensure_writable(&self) -> Result<()> {
        let Place::Bucket(bucket) = self.reach()? else { return Ok(()) };
        bucket.ensure_writable().await
    }

    /// Returns whether it went into a folder that is known to be the right one. That is checked here, since a
    /// volume can go away at any time, and leave an empty directory in its place.
    async fn write(&self, name: Name, blob: Blob, archived_unix_s: u64) -> Result<bool> {
        self.reach_own()?;
        let was_right = self.is_folder() && self.standing().is_confirmed();
        let ensure_in_place = async || {
            let is_gone = was_right && self.read_mark().await?.is_none_or(|it| it != FOLDERS);
            ensure!(!is_gone, "the archive is not in its place");
            Ok(())
        };
        ensure_in_place().await?;
        self.create_or_mend(name, blob, archived_unix_s).await?;
        ensure_in_place().await.map(|()| was_right)
    }

    async fn create_or_mend(&self, name: Name, blob: Blob, archived_unix_s: u64) -> Result<()> {
        let new = match blob.clone() {
            Blob::Memory(_) => checksum::verify(name, &blob).await,
            // The sender waits for every copy, so it must not wait long for a temporary file that hangs.
            file => {
                let check = move || Ok(checksum::check(name, &file, file.reader()));
                streaming::SCRATCH.run(blob.size(), check).await?
            }
        };
        let new = new.context("an object was damaged on its way")?;
        let created = match &self.place {
            Place::Bucket(bucket) => {
                bucket.create(&layout::path(self.cell, name).into(), blob.clone()).await
            }
            Place::Folder(..) => {
                let blob = blob.clone();
                self.with_bytes(blob.size(), move |folder| {
                    folder.create(name, &blob, archived_unix_s)
                })
                .await
            }
        };
        if let Err(error) = created {
            let _alone = if self.is_folder() { Some(self.repairing.lock().await) } else { None };
            match (self.verified(name, 0).await?.map(|(_, old)| old), self.is_folder()) {
                // Two replicas that keep the same turns may give different reasons. Either is true.
                (Lookup::Found(old), _) if old != new && name.turns_kept().is_none() => {
                    bail!("the archive already has another version of {name:?}")
                }
                // The write that put the file there may have failed before its last sync.
                (Lookup::Found(_), true) => self.in_folder(move |folder| folder.sync(name)).await?,
                (Lookup::Found(_), false) => {}
                (Lookup::Unreadable, true) => {
                    self.with_bytes(blob.size(), move |it| {
                        it.replace(name, &blob, archived_unix_s)
                    })
                    .await?;
                }
                // A bucket's object may be intact although one read of it was garbled.
                (Lookup::Unreadable, false) | (Lookup::Absent, _) => return Err(error),
            }
        }
        self.damaged().remove(&name);
        Ok(())
    }

    /// A failure is let pass: the data directory's disk may be full, and archiving is what frees it.
    async fn count_write(&self, is_stray: bool) {
        if self.is_folder() {
            self.in_folder(move |it| it.stamp().map_or(Ok(()), |it| it.advance(is_stray)))
                .await
                .ok();
        }
    }

    /// Stamps a folder that another host has marked, so that this host would notice a change to any other.
    pub(crate) async fn begin_stamping(&self) {
        if matches!(&self.place, Place::Folder(it, _) if it.stamp().is_some_and(Stamp::is_unused)) {
            self.count_write(false).await;
        }
    }

    /// Whether this run has found a folder with this host's stamp, and had no count to judge that by.
    pub(crate) fn has_inherited_stamp(&self) -> bool {
        matches!(&self.place, Place::Folder(it, _) if it.stamp().is_some_and(Stamp::is_inherited))
    }

    /// Stores a small object in the place of one that a bucket has lost, and whose name it still holds.
    pub(crate) async fn overwrite_lost(&self, name: Name, blob: Blob) -> Result<()> {
        let (Place::Bucket(bucket), Blob::Memory(bytes)) = (&self.place, blob) else {
            bail!("only a bucket is overwritten")
        };
        ensure!(self.checksum_of(name).await? == Lookup::Absent, "it is not lost");
        bucket.objects.put(&layout::path(self.cell, name).into(), bytes.into()).await?;
        Ok(())
    }
}
