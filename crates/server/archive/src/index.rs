//! Searches the archived matches, in an index of this host's store.
//!
//! The index is a *manifest* and the files that it lists, which never change. It holds nothing that the statuses do not,
//! so whatever is lost of it is made again. Each folder has an index of its own. A bucket's is kept by one host at a
//! time, and two that overlap only replace each other's manifests, each of which is true by itself.

mod upkeep;

use crate::cell::Cell;
use crate::custody::Custody;
use crate::feed::Feed;
use crate::store::Store;
use crate::system::blocking;
use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures_util::{StreamExt, stream};
use ironfield_core_archive::Positions;
use ironfield_core_search::{Filter, Findings, IndexFile, Tail, scan};
use ironfield_protocol::{CellId, NodeId};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, timeout};

/// A search waits this long for the index to be brought up to date, and then makes do with it.
const UPDATE_TIME: Duration = Duration::from_secs(2);
/// It begins on no further files after this long.
const SCAN_TIME: Duration = Duration::from_secs(2);
const FILES_AT_ONCE: usize = 32;

/// How much of a bucket's index is kept in memory. A folder's is left to the kernel.
const CACHE_BYTES_MAX: usize = 256 << 20;

/// A match's date is before the time from which its retention counts, but seldom by more than this.
const ARCHIVED_WITHIN_S: u64 = 24 * 3600;

/// A file that goes missing at this age is taken to have expired by a lifecycle rule, after all its matches.
const MAY_EXPIRE_AFTER_S: u64 = 14 * 24 * 3600;

#[derive(Default)]
struct State {
    manifest: Manifest,
    /// Whether it had every status of the store after its last update.
    is_whole: bool,
    /// Whether it must be compared with the store.
    is_doubted: bool,
    /// What the folder has taken since the last update.
    arrivals: Tail,
    searches: u64,
    cache: BTreeMap<IndexFile, Bytes>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct Manifest {
    files: BTreeSet<IndexFile>,
    tail: Tail,
    /// In a bucket, how far the feed's matches have been added.
    cursor: Positions,
    /// When it was last compared with the store and had every status.
    compared_unix_s: u64,
    /// The retired cells that the archive had then, and how often it had moved.
    compared_with: (Vec<CellId>, u64),
}

impl State {
    fn forget(&mut self, file: IndexFile) {
        self.manifest.files.remove(&file);
        self.cache.remove(&file);
    }
}

/// The hosts that can keep a bucket's index, the best first.
pub fn indexers(cell: &impl Cell) -> Vec<NodeId> {
    let mut hosts = cell.keepers();
    hosts.sort_by_key(|it| (it.is_suspect, it.is_leaving, it.id));
    hosts.into_iter().map(|it| it.id).collect()
}

/// The search index of this host's store.
pub struct Index {
    store: Arc<Store>,
    custody: Arc<Custody>,
    feed: Arc<Feed>,
    state: Mutex<State>,
    wake: Notify,
    /// The number of the last search that an update has served.
    served: watch::Sender<u64>,
    /// Held during a scan, so that searches take one core at most.
    scanning: tokio::sync::Mutex<()>,
}

impl Index {
    pub(crate) fn new(custody: &Arc<Custody>, feed: &Arc<Feed>) -> Index {
        Index {
            store: custody.store.clone(),
            custody: custody.clone(),
            feed: feed.clone(),
            state: Default::default(),
            wake: Notify::new(),
            served: Default::default(),
            scanning: Default::default(),
        }
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no holder panics")
    }

    /// Finds the newest `limit` of the store's matches that fit, and says whether that has left none out.
    pub async fn search(
        &self,
        cell: &impl Cell,
        mut filter: Filter,
        limit: usize,
    ) -> Result<(Findings, bool)> {
        self.store.reach_own()?;
        // Another host can take the place of one that is cut off from the bucket.
        ensure!(
            self.store.is_folder() || self.custody.core().identity.problem().is_none(),
            "this host cannot use it"
        );
        let mut is_whole = self.await_update().await;
        filter.from_unix_s = filter.from_unix_s.max(self.indexed_from(cell));
        let Manifest { files, tail, .. } = self.state().manifest.clone();
        let (filter, deadline) = (&filter, Instant::now() + SCAN_TIME);
        let scan = async |file: Bytes| {
            let (filter, _alone) = (filter.clone(), self.scanning.lock().await);
            anyhow::Ok(blocking(move || Ok(scan(&file, &filter, limit))).await?)
        };
        let mut found = scan(tail.bytes.into()).await?;
        let mut files =
            Vec::from_iter(files.into_iter().filter(|it| filter.spans(it.oldest, it.newest)));
        // The newest files fill most pages, so it begins with few.
        let mut width = 1;
        while let Some(next) = files.last().map(|it| it.newest).filter(|&it| found.wants(it)) {
            if Instant::now() > deadline && filter.newest.is_none_or(|it| next < it) {
                found.stop_at(next);
                break;
            }
            let mut some = files.split_off(files.len().saturating_sub(width));
            some.retain(|it| found.wants(it.newest));
            let scan = &scan;
            let scans =
                stream::iter(some).map(|it| async move { scan(self.index_file(it).await?).await });
            for more in scans.buffer_unordered(width).collect::<Vec<_>>().await {
                is_whole &= more.map(|more| found.merge(more, limit)).is_ok();
            }
            width = FILES_AT_ONCE.min(width * 4);
        }
        is_whole &= self.store.standing().is_confirmed();
        Ok((found, is_whole && !self.custody.may_have_left_bucket(cell).await))
    }

    /// Has the index brought up to date, and returns whether it is now whole.
    async fn await_update(&self) -> bool {
        let search = {
            let searches = &mut self.state().searches;
            *searches += 1;
            *searches
        };
        self.wake.notify_one();
        let mut served = self.served.subscribe();
        let is_served = timeout(UPDATE_TIME, served.wait_for(|&it| it >= search)).await.is_ok();
        is_served && self.state().is_whole
    }

    /// Matches with earlier dates have expired.
    fn indexed_from(&self, cell: &impl Cell) -> u64 {
        self.custody.match_cutoff(cell).unwrap_or(0).saturating_sub(ARCHIVED_WITHIN_S)
    }

    /// Reads a file's entries. If it is gone, the manifest drops it.
    async fn index_file(&self, file: IndexFile) -> Result<Bytes> {
        if let Some(cached) = self.state().cache.get(&file) {
            return Ok(cached.clone());
        }
        let read = self.store.read_index_file(&file.number.to_string()).await?;
        let may_have_expired =
            file.written_unix_s + MAY_EXPIRE_AFTER_S < self.custody.latest_unix_s();
        let mut state = self.state();
        let Some(entries) = read else {
            state.forget(file);
            let is_lost = self.store.is_folder() || !may_have_expired;
            (state.is_doubted, state.is_whole) =
                (state.is_doubted || is_lost, state.is_whole && !is_lost);
            self.wake.notify_one();
            return (!is_lost)
                .then(Bytes::new)
                .context("a file of the index is missing or damaged");
        };
        if !self.store.is_folder() {
            state.cache.insert(file, entries.clone());
            while state.cache.values().map(Bytes::len).sum::<usize>() > CACHE_BYTES_MAX {
                state.cache.pop_first();
            }
        }
        Ok(entries)
    }
}
