//! Searches the archived matches, in an index that is kept in the store.
//!
//! The index is a *manifest* and the files that it lists, which never change. It holds nothing that the statuses do not,
//! so whatever is lost of it is made again. It is kept by one host at a time,
//! and two that overlap only replace each other's manifests, each of which is true by itself.

mod comparison;
mod upkeep;

use crate::{Archive, Cell, Name, Positions, Result, blocking, layout};
use anyhow::{bail, ensure};
use bytes::Bytes;
use futures_util::{StreamExt, stream};
use ironfield_core_search::{Filter, Findings, IndexFile, Tail, scan};
use ironfield_protocol::{CellId, NodeId};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, timeout};

/// A search waits this long for the index to be brought up to date, and then makes do with it.
const UPDATE_TIME: Duration = Duration::from_secs(2);
/// It begins on no further files after this long.
const SCAN_TIME: Duration = Duration::from_secs(2);
const FILES_AT_ONCE: usize = 32;

/// How much of the index is kept in memory.
const CACHE_BYTES_MAX: usize = 256 << 20;

#[derive(Default)]
pub struct Index {
    state: Mutex<State>,
    wake: Notify,
    /// The number of the last search that an update has served.
    served: watch::Sender<u64>,
    /// Held during a scan, so that searches take one core at most.
    scanning: tokio::sync::Mutex<()>,
}

#[derive(Default)]
struct State {
    manifest: Manifest,
    /// Whether it had every status of the store after its last update.
    is_whole: bool,
    /// Whether it must be compared with the store.
    is_doubted: bool,
    /// A status that the last comparison could not read.
    damaged: Option<Name>,
    searches: u64,
    cache: BTreeMap<IndexFile, Bytes>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct Manifest {
    files: BTreeSet<IndexFile>,
    tail: Tail,
    /// How far the feed's matches have been added.
    cursor: Positions,
    /// When it was last compared with the store and had every status.
    compared_unix_s: u64,
    /// The retired cells that the archive had then, and a number that each of its moves and imports changes.
    compared_with: (Vec<CellId>, u64),
}

impl State {
    /// Returns whether the manifest still listed it.
    fn forget(&mut self, file: IndexFile) -> bool {
        self.cache.remove(&file);
        self.manifest.files.remove(&file)
    }
}

impl Index {
    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no holder panics")
    }
}

/// The hosts that can keep the index, the best first.
pub fn indexers(cell: &impl Cell) -> Vec<NodeId> {
    let mut hosts = cell.keepers();
    hosts.sort_by_key(|it| (it.is_suspect, it.is_leaving, it.id));
    hosts.into_iter().map(|it| it.id).collect()
}

impl Archive {
    /// Finds the newest `limit` of the store's matches that fit, and says whether that has left none out.
    pub async fn search(
        &self,
        cell: &impl Cell,
        filter: Filter,
        limit: usize,
    ) -> Result<(Findings, bool)> {
        self.store.ensure_is_confirmed()?;
        // Another host can take the place of one that is cut off from the store.
        ensure!(self.identity.problem().is_none(), "this host cannot use it");
        let is_updated = self.await_update().await;
        let (Manifest { files, tail, .. }, mut is_whole) = {
            let state = self.index.state();
            (state.manifest.clone(), is_updated && state.is_whole && !state.is_doubted)
        };
        let (filter, deadline) = (&filter, Instant::now() + SCAN_TIME);
        let scan = async |file: Bytes| {
            let (filter, _alone) = (filter.clone(), self.index.scanning.lock().await);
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
        Ok((found, is_whole && self.ensure_has_not_moved(cell).await.is_ok()))
    }

    /// Has the index brought up to date, and returns whether that was done in time.
    async fn await_update(&self) -> bool {
        let search = {
            let searches = &mut self.index.state().searches;
            *searches += 1;
            *searches
        };
        self.index.wake.notify_one();
        let mut served = self.index.served.subscribe();
        timeout(UPDATE_TIME, served.wait_for(|&it| it >= search)).await.is_ok()
    }

    /// The end of a sentence that begins "Host 1", while the index lacks a match that only an operator can give it.
    pub(crate) fn index_problem(&self) -> Option<String> {
        let damaged = self.index.state().damaged?;
        Some(format!(
            "cannot index {}, which is damaged, so searches are incomplete. Restore that object, or delete it",
            layout::path(self.store.cell, damaged)
        ))
    }

    /// Reads a file's entries. If it is gone, only a comparison can tell whether its matches are.
    async fn index_file(&self, file: IndexFile) -> Result<Bytes> {
        if let Some(cached) = self.index.state().cache.get(&file) {
            return Ok(cached.clone());
        }
        let read = self.store.read_index_file(&file.number.to_string()).await?;
        let mut state = self.index.state();
        let Some(entries) = read else {
            if state.forget(file) {
                (state.is_doubted, state.is_whole) = (true, false);
                self.index.wake.notify_one();
            }
            bail!("a file of the index is missing or damaged");
        };
        state.cache.insert(file, entries.clone());
        while state.cache.values().map(Bytes::len).sum::<usize>() > CACHE_BYTES_MAX {
            state.cache.pop_first();
        }
        Ok(entries)
    }
}
