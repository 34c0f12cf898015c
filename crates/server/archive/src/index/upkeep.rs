//! Keeps the index up to date. A folder's gets each status as that is written, and a bucket's follows the feed.
//!
//! Now and then it is also compared with a listing of the store, which adds whatever came in another way, as before
//! there was an index. Only the statuses that it lacks are read.

use super::{Index, Manifest, indexers};
use crate::cell::Cell;
use crate::envelope::read_json;
use crate::system::blocking;
use anyhow::{Result, ensure};
use futures_util::{StreamExt, stream};
use ironfield_core_archive::{Lookup, Name, PAGE_EVENTS, Standing};
use ironfield_core_search::{Tail, Version, entries};
use ironfield_protocol::api::{FeedEvent, MatchStatus};
use ironfield_protocol::{MatchId, frame};
use ironfield_server_storage::Blob;
use std::time::Duration;
use tokio::time::{Instant, sleep};

const MANIFEST: &str = "manifest";

const REVIEW_EVERY: Duration = Duration::from_secs(1);
const SAVE_EVERY: Duration = Duration::from_secs(600);

/// Listing a folder is free. A bucket's index must not be further behind than the feed is kept.
const FOLDER_COMPARED_EVERY_S: u64 = 3600;
const BUCKET_COMPARED_EVERY_S: u64 = 7 * 24 * 3600;

/// A comparison that fails is repeated after the first of these, which doubles up to the second.
const RETRY_AFTER_MIN: Duration = Duration::from_secs(1);
const RETRY_AFTER_MAX: Duration = Duration::from_secs(6 * 3600);

/// A host keeps a bucket's index once it has been the best indexer for this long, so a restart moves nothing.
const TAKEN_OVER_AFTER: Duration = Duration::from_secs(60);

/// After this long, a comparison takes the index past a batch of the feed that cannot be read.
const HELD_UP_MAX: Duration = Duration::from_secs(120);

const FOLDER_READS_AT_ONCE: usize = 2;
const BUCKET_READS_AT_ONCE: usize = 48;

/// One spell in which this host keeps the index.
struct Upkeep {
    is_loaded: bool,
    /// Since when the manifest has differed from its file.
    unsaved_since: Option<Instant>,
    /// Since when the feed could not be followed.
    held_up_since: Option<Instant>,
    compare_from: Instant,
    retry_after: Duration,
}

impl Upkeep {
    fn new() -> Upkeep {
        let (compare_from, retry_after) = (Instant::now(), RETRY_AFTER_MIN);
        Upkeep {
            is_loaded: false,
            unsaved_since: None,
            held_up_since: None,
            compare_from,
            retry_after,
        }
    }
}

impl Index {
    pub(crate) async fn note_arrival(&self, name: Name, blob: Blob) {
        if self.store.is_folder()
            && version_of(name).is_some()
            && let Ok(status) = read_json(blob).await
        {
            self.state().arrivals.add(&status);
        }
    }

    pub(crate) async fn keep_indexing(&self, cell: &impl Cell) {
        let (mut upkeep, mut news) = (Upkeep::new(), self.feed.news());
        let (mut searched_at, mut outranked_at) = (None, None);
        let is_recent = |at: Option<Instant>| at.is_some_and(|at| at.elapsed() < TAKEN_OVER_AFTER);
        loop {
            let searches = self.state().searches;
            let is_searched = searches > *self.served.borrow();
            let is_usable = *self.store.standing() != Standing::Doubted;
            let is_outranked =
                !self.store.is_folder() && indexers(cell).first() != Some(&cell.me());
            searched_at = is_searched.then(Instant::now).or(searched_at);
            outranked_at = (is_usable && is_outranked).then(Instant::now).or(outranked_at);
            let is_wanted = !is_recent(outranked_at) || is_recent(searched_at);
            if !is_usable || !is_wanted {
                let mut state = self.state();
                *state = super::State { searches: state.searches, ..Default::default() };
                upkeep = Upkeep::new();
            } else if let Err(error) = self.update_index(cell, &mut upkeep, is_searched).await {
                tracing::debug!(%error, "cannot update the search index");
                self.state().is_whole = false;
            }
            self.served.send_replace(searches);
            tokio::select! {
                () = self.wake.notified() => {}
                _ = news.changed() => {}
                () = sleep(REVIEW_EVERY) => {}
            }
        }
    }

    async fn update_index(
        &self,
        cell: &impl Cell,
        upkeep: &mut Upkeep,
        is_searched: bool,
    ) -> Result<()> {
        self.store.reach_own()?;
        if !upkeep.is_loaded {
            let file = self.store.read_index_file(MANIFEST).await?;
            let mut state = self.state();
            state.manifest = file.and_then(|it| frame::decode(&it).ok()).unwrap_or_default();
            (state.is_doubted, upkeep.is_loaded) = (self.store.is_folder(), true);
        }
        let before = self.index_size();
        let has_compared = self.is_comparison_due(cell) && Instant::now() >= upkeep.compare_from;
        if has_compared {
            self.try_comparison(cell, upkeep).await;
        }
        let added = match self.store.is_folder() {
            true => self.add_arrivals().await,
            false => self.follow_feed(cell, is_searched).await,
        };
        upkeep.held_up_since =
            added.is_err().then(|| upkeep.held_up_since.unwrap_or_else(Instant::now));
        if upkeep.held_up_since.take_if(|it| it.elapsed() > HELD_UP_MAX).is_some() {
            self.state().is_doubted = true;
        }
        let is_whole = !self.is_comparison_due(cell);
        self.state().is_whole = is_whole;
        self.drop_expired_files(cell).await;
        let after = self.index_size();
        upkeep.unsaved_since = upkeep.unsaved_since.or((after != before).then(Instant::now));
        let is_overdue = upkeep.unsaved_since.is_some_and(|it| it.elapsed() > SAVE_EVERY);
        if is_overdue
            || after.0 != before.0
            || has_compared && (before, after) != Default::default()
        {
            let is_saved = self.save_manifest().await.is_ok();
            upkeep.unsaved_since = (!is_saved).then(Instant::now);
        }
        added
    }

    /// How many files it has, and how many bytes besides.
    fn index_size(&self) -> (usize, usize) {
        let manifest = &self.state().manifest;
        (manifest.files.len(), manifest.tail.bytes.len())
    }

    fn is_comparison_due(&self, cell: &impl Cell) -> bool {
        let every_s =
            if self.store.is_folder() { FOLDER_COMPARED_EVERY_S } else { BUCKET_COMPARED_EVERY_S };
        let (now, present) = (
            self.custody.latest_unix_s(),
            (cell.inherited(), self.custody.core().identity.moves()),
        );
        let state = self.state();
        let Manifest { compared_unix_s, compared_with, .. } = &state.manifest;
        state.is_doubted || *compared_with != present || compared_unix_s.abs_diff(now) > every_s
    }

    async fn try_comparison(&self, cell: &impl Cell, upkeep: &mut Upkeep) {
        let begun = (
            self.custody.latest_unix_s(),
            (cell.inherited(), self.custody.core().identity.moves()),
        );
        {
            let mut state = self.state();
            (state.is_doubted, state.is_whole, state.manifest.compared_unix_s) = (false, false, 0);
        }
        if let Err(error) = self.compare_index(cell).await {
            tracing::warn!(
                error = crate::bucket::cause_of(&error),
                "the search index lacks some matches"
            );
            upkeep.compare_from = Instant::now() + upkeep.retry_after;
            upkeep.retry_after = RETRY_AFTER_MAX.min(upkeep.retry_after * 2);
            return;
        }
        let manifest = &mut self.state().manifest;
        (manifest.compared_unix_s, manifest.compared_with) = begun;
        upkeep.retry_after = RETRY_AFTER_MIN;
    }

    /// Adds each of the store's statuses that the index lacks. The newest come first, so each file spans little time.
    async fn compare_index(&self, cell: &impl Cell) -> Result<()> {
        if !self.store.is_folder() {
            let end = self.feed.end(cell).await?;
            self.state().manifest.cursor = end;
        }
        let indexed = self.indexed().await?;
        let is_lacking =
            |name| version_of(name).is_some_and(|it| indexed.binary_search(&it).is_err());
        let mut lacking = self.store.dated_names(cell.inherited(), is_lacking).await?;
        let from_unix_s = self.indexed_from(cell);
        let lacking = blocking(move || {
            lacking.retain(|&(unix_s, _)| unix_s >= from_unix_s);
            lacking.sort_unstable();
            Ok(lacking.into_iter().rev())
        });
        let read = |(_, name)| async move {
            let _slot = self.feed.small_reads.acquire().await;
            Ok(match self.store.get(name).await? {
                Lookup::Found(file) => {
                    read_json(file).await.map_or(Lookup::Unreadable, Lookup::Found)
                }
                Lookup::Absent => Lookup::Absent,
                Lookup::Unreadable => Lookup::Unreadable,
            })
        };
        let width =
            if self.store.is_folder() { FOLDER_READS_AT_ONCE } else { BUCKET_READS_AT_ONCE };
        let (mut statuses, mut damaged) =
            (stream::iter(lacking.await?).map(read).buffer_unordered(width), 0);
        while let Some(status) = statuses.next().await {
            let status: Result<Lookup<MatchStatus>> = status;
            match status? {
                Lookup::Found(status) => self.state().manifest.tail.add(&status),
                Lookup::Unreadable => damaged += 1,
                Lookup::Absent => {}
            }
            self.close_tail().await?;
        }
        // Other folders have sound copies, and this one is about to get them.
        ensure!(damaged == 0 || self.store.is_folder(), "{damaged} statuses cannot be read");
        Ok(())
    }

    /// What the index has, in order.
    async fn indexed(&self) -> Result<Vec<(MatchId, Version)>> {
        let Manifest { files, tail, .. } = self.state().manifest.clone();
        let mut indexed = Vec::new();
        let mut add = |file: &[u8]| indexed.extend(entries(file).map(|it| (it.key.id, it.version)));
        add(&tail.bytes);
        for file in files {
            match self.store.read_index_file(&file.number.to_string()).await? {
                Some(entries) => add(&entries),
                None => self.state().forget(file),
            }
        }
        let sort = move || {
            indexed.sort_unstable();
            Ok(indexed)
        };
        Ok(blocking(sort).await?)
    }

    async fn add_arrivals(&self) -> Result<()> {
        let arrivals = std::mem::take(&mut self.state().arrivals);
        self.state().manifest.tail.append(&arrivals);
        // It is searched in memory until the folder has room.
        self.close_tail().await.ok();
        Ok(())
    }

    /// Adds the feed's new matches. Only for a search does it make sure that this host has been told of all.
    async fn follow_feed(&self, cell: &impl Cell, is_searched: bool) -> Result<()> {
        loop {
            let (cells, before) = (self.custody.cells(cell), self.state().manifest.cursor.clone());
            let backlog = match is_searched {
                true => self.feed.backlog_in_bucket(cell, &cells, &before).await?,
                false => self.feed.known_backlog(&cells, &before).await?,
            };
            let (mut cursor, deadline) = (before.clone(), Instant::now() + REVIEW_EVERY);
            let is_short = backlog.values().flatten().all(|it| it.len() < PAGE_EVENTS);
            let (events, held_up) =
                self.feed.read_page(cell, backlog.clone(), &mut cursor, deadline.into()).await;
            let is_read = backlog.iter().all(|((stream, _), unread)| {
                unread.iter().flatten().all(|(number, _)| Some(number) < cursor.get(stream))
            });
            let has_moved =
                cursor.iter().any(|(stream, next)| next > before.get(stream).unwrap_or(&0));
            for event in events {
                if let FeedEvent::Result { status } | FeedEvent::CutOff { status } = event {
                    self.state().manifest.tail.add(&status);
                }
            }
            self.state().manifest.cursor = cursor;
            self.close_tail().await?;
            if is_short && is_read || !has_moved {
                return held_up;
            }
        }
    }

    /// Makes a file of the tail, if that is large enough.
    async fn close_tail(&self) -> Result<()> {
        let (number, now) = (fastrand::u64(..), self.custody.latest_unix_s());
        let Some(file) = self.state().manifest.tail.as_file(number, now) else {
            return Ok(());
        };
        let entries = self.state().manifest.tail.bytes.clone();
        self.write_to_index(&number.to_string(), &entries).await?;
        let manifest = &mut self.state().manifest;
        manifest.files.insert(file);
        manifest.tail = Tail::default();
        Ok(())
    }

    async fn save_manifest(&self) -> Result<()> {
        let mut file = Vec::new();
        frame::put_value(&mut file, &self.state().manifest);
        self.write_to_index(MANIFEST, &file).await
    }

    async fn write_to_index(&self, name: &str, contents: &[u8]) -> Result<()> {
        if self.store.is_folder() {
            self.store.ensure_room(contents.len() as u64).await?;
        }
        self.store.write_index_file(name, contents, self.custody.latest_unix_s()).await
    }

    /// The index has players' ids, which must not outlast their matches. The sweep deletes what this misses.
    async fn drop_expired_files(&self, cell: &impl Cell) {
        let from_unix_s = self.indexed_from(cell);
        self.state().manifest.tail.drop_before(from_unix_s);
        let oldest = || self.state().manifest.files.first().copied();
        while let Some(file) = oldest().filter(|it| it.newest.unix_s < from_unix_s) {
            self.state().forget(file);
            self.store.delete_index_file(&file.number.to_string()).await.ok();
        }
    }
}

/// What the object is, if it is a status.
fn version_of(name: Name) -> Option<(MatchId, Version)> {
    match name {
        Name::Status(id) => Some((id, Version::Result)),
        Name::CutOffStatus(_, id, turns) => Some((id, Version::CutOff(turns))),
        _ => None,
    }
}
