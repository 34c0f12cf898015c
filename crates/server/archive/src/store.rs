//! The objects that one host can reach by itself: its folder, or the cell's bucket.

use crate::folder::Folder;
use crate::layout::{self, BATCHES_PER_SHELF, FEED, Partition};
use crate::{Blob, Checksum, Difference, Name, Result, Summary, blocking, checksum, streaming};
use anyhow::{Context, ensure};
use futures_util::TryStreamExt;
use ironfield_core_archive::Storage;
use ironfield_protocol::{CellId, NodeId};
use ironfield_server_net::{Faults, Traffic};
use object_store::aws::AmazonS3Builder;
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{ObjectStore, ObjectStoreExt, RetryConfig};
use std::collections::BTreeSet;
use std::path::PathBuf;
use std::pin::pin;
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;
use tokio::sync::Semaphore;

/// A large object goes to S3 in parts of this size, which is the least that S3 takes.
const PART_BYTES: usize = 5 << 20;

/// The most large objects that are uploaded at once. Each upload holds one part in memory.
const LARGE_UPLOADS_MAX: usize = 4;

pub struct Location<'a> {
    /// A folder, or `s3://bucket/prefix`. S3 takes the usual `AWS_*` variables.
    pub archive: &'a str,
    pub cell: CellId,
    pub host: NodeId,
    /// A folder for large objects on their way from S3.
    pub scratch: PathBuf,
}

pub struct Store {
    objects: Box<dyn ObjectStore>,
    /// The same objects, if they are in a folder.
    folder: Option<Folder>,
    cell: CellId,
    scratch: PathBuf,
    faults: Faults,
    large_uploads: Semaphore,
    /// Files in the folder that failed their checksum. Each stays until a good copy replaces it.
    damaged: Mutex<BTreeSet<Name>>,
}

impl Store {
    /// Opens the folder or the bucket. For S3, the process must already have a default provider for
    /// `rustls`.
    pub fn open(location: Location, faults: Faults) -> Result<Store> {
        let Location { archive, cell, host, scratch } = location;
        let (objects, folder): (Box<dyn ObjectStore>, _) = match archive.strip_prefix("s3://") {
            Some(rest) => {
                let (bucket, prefix) = rest.split_once('/').unwrap_or((rest, ""));
                // Archiving is retried anyway, and a download should fail while someone still
                // waits.
                let retry_timeout = Duration::from_secs(3);
                let retry = RetryConfig { max_retries: 2, retry_timeout, ..RetryConfig::default() };
                let s3 = AmazonS3Builder::from_env().with_bucket_name(bucket).with_retry(retry);
                (Box::new(PrefixStore::new(s3.build()?, prefix)), None)
            }
            None => {
                ensure!(!archive.contains("://"), "only folders and s3:// are supported");
                let folder = Folder::open(archive.as_ref(), cell, host);
                let folder = folder.context("cannot make the folder")?;
                let objects = LocalFileSystem::new_with_prefix(archive)?;
                (Box::new(objects.with_automatic_cleanup(true)), Some(folder))
            }
        };
        let (large_uploads, damaged) = (Semaphore::new(LARGE_UPLOADS_MAX), Mutex::default());
        Ok(Store { objects, folder, cell, scratch, faults, large_uploads, damaged })
    }

    /// Whether the objects are in a folder. Unlike a bucket, a folder may die with this machine.
    pub fn is_folder(&self) -> bool {
        self.folder.is_some()
    }

    pub(crate) fn storage(&self) -> Storage {
        if self.is_folder() { Storage::Folders } else { Storage::Bucket }
    }

    /// Returns the object store, or an error while a fault test has made it unreachable.
    fn reach(&self) -> Result<&dyn ObjectStore> {
        let traffic = if self.is_folder() { Traffic::Local } else { Traffic::Peer };
        let is_up = !self.faults.archive_down() && self.faults.can_send(traffic);
        ensure!(is_up, "the archive does not answer");
        Ok(&self.objects)
    }

    pub(crate) async fn in_folder<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Folder) -> std::io::Result<T> + Send + 'static,
    ) -> Result<T> {
        let folder = self.folder.clone().context("this host's archive is not a folder")?;
        blocking(move || work(&folder)).await.context("the archive folder failed")
    }

    pub(crate) fn damaged(&self) -> MutexGuard<'_, BTreeSet<Name>> {
        self.damaged.lock().expect("no holder panics")
    }

    /// Stores the object durably, unless it is damaged. A bucket dates objects by its own clock.
    pub async fn put(&self, name: Name, blob: Blob, archived_unix_s: u64) -> Result<()> {
        self.reach()?;
        checksum::verify(name, &blob).await.context("an object was damaged on its way")?;
        if !self.is_folder() {
            return self.upload(&layout::path(self.cell, name).into(), blob).await;
        }
        self.in_folder(move |folder| folder.write(name, &blob, archived_unix_s)).await?;
        self.damaged().remove(&name);
        Ok(())
    }

    async fn upload(&self, path: &Path, blob: Blob) -> Result<()> {
        if let Blob::Memory(bytes) = blob {
            self.objects.put(path, bytes.into()).await?;
            return Ok(());
        }
        let _slot = self.large_uploads.acquire().await?;
        let mut upload = self.objects.put_multipart(path).await?;
        let send = async {
            let mut parts = pin!(streaming::chunks_of(blob.reader(), PART_BYTES));
            while let Some(part) = parts.try_next().await? {
                upload.put_part(part.into()).await?;
            }
            anyhow::Ok(upload.complete().await.map(drop)?)
        };
        let sent = send.await;
        if sent.is_err() {
            upload.abort().await.ok();
        }
        sent
    }

    /// Reads an object. A damaged copy gives `None`, so that the caller looks for a good one on
    /// another host.
    pub async fn get(&self, name: Name) -> Result<Option<Blob>> {
        Ok(self.get_verified(name).await?.map(|(blob, _)| blob))
    }

    /// Returns an object's checksum, or `None` if this host has no undamaged copy.
    pub async fn checksum_of(&self, name: Name) -> Result<Option<Checksum>> {
        Ok(self.get_verified(name).await?.map(|(_, checksum)| checksum))
    }

    pub(crate) async fn get_verified(&self, name: Name) -> Result<Option<(Blob, Checksum)>> {
        let Some(blob) = self.read(name).await? else { return Ok(None) };
        let checksum = checksum::verify(name, &blob).await;
        if checksum.is_some() {
            // An operator, or a host that shares the folder, may have put a good copy back.
            self.damaged().remove(&name);
        } else if !self.is_folder() || self.damaged().insert(name) {
            let path = layout::path(self.cell, name);
            tracing::error!(%path, "an object in the archive is damaged");
            metrics::counter!("ironfield_archive_objects_damaged_total").increment(1);
        }
        Ok(checksum.map(|checksum| (blob, checksum)))
    }

    async fn read(&self, name: Name) -> Result<Option<Blob>> {
        let objects = self.reach()?;
        if self.is_folder() {
            return self.in_folder(move |folder| folder.read(name)).await;
        }
        match objects.get(&layout::path(self.cell, name).into()).await {
            Err(object_store::Error::NotFound { .. }) => Ok(None),
            found => {
                let chunks = found?.into_stream().err_into::<anyhow::Error>();
                streaming::spool(chunks, &self.scratch).await.map(Some)
            }
        }
    }

    /// The partition's objects in this host's folder, less those that are known to be damaged.
    pub(crate) async fn list(&self, partition: Partition) -> Result<Vec<Name>> {
        self.reach()?;
        let mut names = self.in_folder(move |folder| folder.list(partition)).await?;
        let damaged = self.damaged();
        if !damaged.is_empty() {
            names.retain(|name| !damaged.contains(name));
        }
        Ok(names)
    }

    /// How this host's folder differs from the one that `summary` describes.
    pub async fn compare(&self, summary: Summary) -> Result<Difference> {
        let names = self.list(summary.partition).await?;
        Ok(blocking(move || Ok(summary.difference(&names))).await?)
    }

    /// The feed's streams, in order.
    pub async fn streams(&self) -> Result<Vec<u64>> {
        self.numbers_in(format!("{FEED}/{}", self.cell)).await
    }

    /// The numbers of a stream's batches from `from` on: at least `enough` of them, or all.
    pub async fn batches(&self, stream: u64, from: u64, enough: usize) -> Result<Vec<u64>> {
        let (path, mut numbers) = (Partition::Stream(stream).path(self.cell), Vec::new());
        for shelf in self.numbers_in(path.clone()).await? {
            if shelf >= from / BATCHES_PER_SHELF && numbers.len() < enough {
                let shelved = self.numbers_in(format!("{path}/{shelf}")).await?;
                numbers.extend(shelved.into_iter().filter(|&number| number >= from));
            }
        }
        Ok(numbers)
    }

    async fn numbers_in(&self, path: String) -> Result<Vec<u64>> {
        let listed = self.reach()?.list_with_delimiter(Some(&path.into())).await?;
        let paths = listed.common_prefixes.iter().chain(listed.objects.iter().map(|o| &o.location));
        let number = |path: &Path| path.filename()?.trim_end_matches(".json").parse().ok();
        let mut numbers: Vec<u64> = paths.filter_map(number).collect();
        numbers.sort_unstable();
        Ok(numbers)
    }

    /// Deletes what this cell put under `section` before that time, and counts the objects.
    pub(crate) async fn expire(&self, section: &str, before_unix_s: u64) -> Result<usize> {
        let (objects, mut deleted) = (self.reach()?, 0);
        let mut listing = objects.list(Some(&format!("{section}/{}", self.cell).into()));
        while let Some(object) = listing.try_next().await? {
            if object.last_modified.timestamp() < before_unix_s as i64 {
                match objects.delete(&object.location).await {
                    Ok(()) | Err(object_store::Error::NotFound { .. }) => deleted += 1,
                    Err(error) => return Err(error.into()),
                }
            }
        }
        Ok(deleted)
    }
}
