//! Where finished matches go: a folder or an S3 bucket, behind the `object_store` crate.
//!
//! ```text
//! replays/<cell>/<group>/<match>.replay
//! replays/<cell>/<group>/<match>.json          its last status
//! feed/<cell>/<stream>/<shelf>/<number>.json   a batch of the feed
//! ```

use crate::{Error, Result};
use anyhow::Context;
use bytes::Bytes;
use futures_util::TryStreamExt;
use ironfield_net::{Faults, Traffic};
use ironfield_protocol::{CellId, MatchId, replay};
use object_store::aws::AmazonS3Builder;
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{ObjectStore, ObjectStoreExt, RetryConfig};
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// The feed's batches are shelved, so that reading its tail does not list all of it.
const BATCHES_PER_SHELF: u64 = 256;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Name {
    Replay(MatchId),
    Status(MatchId),
    Batch { stream: u64, number: u64 },
}

impl Name {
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
    is_folder: bool,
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
        Ok(Archive { store, cell, is_folder: s3.is_none(), faults })
    }

    /// A folder may be on this machine's own disk, and die with it.
    pub(crate) fn is_folder(&self) -> bool {
        self.is_folder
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
        if self.is_folder { Traffic::Local } else { Traffic::Peer }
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
