//! Where finished matches go: a folder or an S3 bucket, behind the `object_store` crate.
//!
//! ```text
//! replays/<cell>/<group>/<match>.replay
//! replays/<cell>/<group>/<match>.json          its last status
//! feed/<cell>/<stream>/<shelf>/<number>.json   a batch of the feed
//! mark                                         in a folder: a random number that names it
//! ```

use crate::{Error, Result};
use anyhow::Context;
use bytes::Bytes;
use futures_util::stream::BoxStream;
use futures_util::{StreamExt, TryStreamExt};
use ironfield_net::{Faults, Traffic};
use ironfield_protocol::{CellId, MatchId, replay};
use object_store::aws::AmazonS3Builder;
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{ObjectStore, ObjectStoreExt, RetryConfig};
use serde::{Deserialize, Serialize};
use std::path::PathBuf;
use std::time::{Duration, UNIX_EPOCH};

/// The feed's batches are shelved, so that reading its tail does not list all of it.
const BATCHES_PER_SHELF: u64 = 256;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Name {
    Replay(MatchId),
    Status(MatchId),
    Batch { stream: u64, number: u64 },
}

/// An object, and when it was first archived.
#[derive(Clone, Copy)]
pub struct Stored {
    pub name: Name,
    pub unix_s: u64,
}

impl Name {
    fn of(path: &Path) -> Option<Name> {
        let (stem, extension) = path.as_ref().rsplit_once('.')?;
        Some(match (&stem.split('/').collect::<Vec<_>>()[..], extension) {
            (["replays", _, _, id], "replay") => Name::Replay(id.parse().ok()?),
            (["replays", _, _, id], "json") => Name::Status(id.parse().ok()?),
            (["feed", _, stream, _, number], "json") => {
                Name::Batch { stream: stream.parse().ok()?, number: number.parse().ok()? }
            }
            _ => return None,
        })
    }

    /// A damaged copy counts as none, so that a good one on another host is found.
    fn fits(&self, bytes: &[u8]) -> bool {
        match self {
            Name::Replay(_) => replay::check_sum(bytes).is_ok(),
            _ => serde_json::from_slice::<serde::de::IgnoredAny>(bytes).is_ok(),
        }
    }
}

pub struct Archive {
    store: Box<dyn ObjectStore>,
    cell: CellId,
    folder: Option<PathBuf>,
    faults: Faults,
}

impl Archive {
    /// `location` is a folder or `s3://bucket/prefix`. S3 takes the usual `AWS_*` variables.
    pub fn open(location: &str, cell: CellId, faults: Faults) -> anyhow::Result<Archive> {
        let s3 = location.strip_prefix("s3://");
        let store: Box<dyn ObjectStore> = if let Some(rest) = s3 {
            crate::install_crypto();
            let (bucket, prefix) = rest.split_once('/').unwrap_or((rest, ""));
            // The core asks again by itself, and a download should fail while someone still waits.
            let retry_timeout = Duration::from_secs(3);
            let retry = RetryConfig { max_retries: 2, retry_timeout, ..RetryConfig::default() };
            let s3 = AmazonS3Builder::from_env().with_bucket_name(bucket).with_retry(retry);
            Box::new(PrefixStore::new(s3.build()?, prefix))
        } else {
            anyhow::ensure!(!location.contains("://"), "only folders and s3:// are supported");
            std::fs::create_dir_all(location).context("cannot make the folder")?;
            let folder = LocalFileSystem::new_with_prefix(location)?;
            Box::new(folder.with_fsync(true).with_automatic_cleanup(true))
        };
        Ok(Archive { store, cell, folder: s3.is_none().then(|| location.into()), faults })
    }

    /// A folder may be on this machine's own disk, and die with it.
    pub(crate) fn is_folder(&self) -> bool {
        self.folder.is_some()
    }

    fn path(&self, name: &Name) -> Path {
        let cell = self.cell;
        Path::from(match *name {
            Name::Replay(id) => format!("replays/{cell}/{}/{id}.replay", id.group()),
            Name::Status(id) => format!("replays/{cell}/{}/{id}.json", id.group()),
            Name::Batch { stream, number } => {
                format!("feed/{cell}/{stream}/{}/{number}.json", number / BATCHES_PER_SHELF)
            }
        })
    }

    fn traffic(&self) -> Traffic {
        if self.is_folder() { Traffic::Local } else { Traffic::Peer }
    }

    fn reach(&self) -> Result<&dyn ObjectStore> {
        match self.faults.archive_down() || !self.faults.can_send(self.traffic()) {
            true => Err(Error::unavailable("the archive does not answer")),
            false => Ok(&self.store),
        }
    }

    /// It is durable once this returns.
    pub(crate) async fn put(&self, name: &Name, bytes: Bytes) -> Result<()> {
        self.reach()?.put(&self.path(name), bytes.into()).await.map(drop).map_err(failed)
    }

    pub(crate) async fn get(&self, name: &Name) -> Result<Option<Bytes>> {
        let path = self.path(name);
        let bytes = match self.reach()?.get(&path).await {
            Err(object_store::Error::NotFound { .. }) => return Ok(None),
            found => found.map_err(failed)?.bytes().await.map_err(failed)?,
        };
        if !name.fits(&bytes) {
            tracing::error!(%path, "an object in the archive is damaged");
            return Ok(None);
        }
        Ok(Some(bytes))
    }

    /// Gives a late copy the age of the original, so that copying does not put off its expiry.
    pub(crate) async fn backdate(&self, name: &Name, unix_s: u64) {
        let Some(folder) = &self.folder else { return };
        let (path, time) = (folder.join(self.path(name).as_ref()), Duration::from_secs(unix_s));
        let set = move || std::fs::File::open(path)?.set_modified(UNIX_EPOCH + time);
        if let Ok(Err(error)) = tokio::task::spawn_blocking(set).await {
            tracing::warn!(%error, "a copy in the archive will expire late");
        }
    }

    pub(crate) async fn holds(&self, name: &Name) -> Result<bool> {
        match self.reach()?.head(&self.path(name)).await {
            Err(object_store::Error::NotFound { .. }) => Ok(false),
            found => found.map(|_| true).map_err(failed),
        }
    }

    /// The same until the folder is emptied or replaced.
    pub(crate) async fn mark(&self) -> Result<u64> {
        let (store, path) = (self.reach()?, Path::from("mark"));
        if let Ok(found) = store.get(&path).await
            && let Ok(mark) = serde_json::from_slice(&found.bytes().await.map_err(failed)?)
        {
            return Ok(mark);
        }
        let mark = getrandom::u64().expect("the system has randomness");
        store.put(&path, mark.to_string().into()).await.map(|_| mark).map_err(failed)
    }

    /// All that this cell has put here.
    pub(crate) fn everything(&self) -> Result<BoxStream<'static, Result<Stored>>> {
        let store = self.reach()?;
        let list = |section| store.list(Some(&format!("{section}/{}", self.cell).into()));
        let stored = async |object: object_store::ObjectMeta| {
            let unix_s = object.last_modified.timestamp().max(0) as u64;
            Ok(Name::of(&object.location).map(|name| Stored { name, unix_s }))
        };
        Ok(list("replays").chain(list("feed")).map_err(failed).try_filter_map(stored).boxed())
    }

    pub(crate) async fn streams(&self) -> Result<Vec<u64>> {
        self.numbers_in(format!("feed/{}", self.cell)).await
    }

    /// The numbers of a stream's batches from `from` on: at least `enough` of them, or all.
    pub(crate) async fn batches(&self, stream: u64, from: u64, enough: usize) -> Result<Vec<u64>> {
        let (folder, mut numbers) = (format!("feed/{}/{stream}", self.cell), Vec::new());
        for shelf in self.numbers_in(folder.clone()).await? {
            if shelf >= from / BATCHES_PER_SHELF && numbers.len() < enough {
                let shelved = self.numbers_in(format!("{folder}/{shelf}")).await?;
                numbers.extend(shelved.into_iter().filter(|&number| number >= from));
            }
        }
        Ok(numbers)
    }

    async fn numbers_in(&self, folder: String) -> Result<Vec<u64>> {
        let listed =
            self.reach()?.list_with_delimiter(Some(&folder.into())).await.map_err(failed)?;
        let paths = listed.common_prefixes.iter().chain(listed.objects.iter().map(|o| &o.location));
        let number = |path: &Path| path.filename()?.trim_end_matches(".json").parse().ok();
        let mut numbers: Vec<u64> = paths.filter_map(number).collect();
        numbers.sort_unstable();
        Ok(numbers)
    }

    /// Deletes what this cell put under `section` before that time, and says how much it was.
    pub(crate) async fn expire(&self, section: &str, before_unix_s: u64) -> Result<usize> {
        let (store, mut deleted) = (self.reach()?, 0);
        let mut objects = store.list(Some(&format!("{section}/{}", self.cell).into()));
        while let Some(object) = objects.try_next().await.map_err(failed)? {
            if object.last_modified.timestamp() < before_unix_s as i64 {
                match store.delete(&object.location).await {
                    Ok(()) | Err(object_store::Error::NotFound { .. }) => deleted += 1,
                    Err(error) => return Err(failed(error)),
                }
            }
        }
        Ok(deleted)
    }
}

fn failed(error: object_store::Error) -> Error {
    Error::unavailable(format_args!("the archive failed: {error}"))
}
