//! Keeps the index up to date, by following the feed.
//!
//! Now and then it is also [compared](super::comparison) with a listing of the store.

use super::{Manifest, indexers};
use crate::layout::MANIFEST;
use crate::store::Horizon;
use crate::{Archive, Cell, PAGE_EVENTS, Result};
use futures_util::future::try_join_all;
use ironfield_core_search::{IndexFile, Tail};
use ironfield_protocol::api::FeedEvent;
use ironfield_protocol::{CellId, frame};
use std::time::Duration;
use tokio::time::{Instant, sleep};

/// The file that says when the saved manifest last had the whole feed.
const FOLLOWED: &str = "followed";

const REVIEW_EVERY: Duration = Duration::from_secs(1);
const SAVE_EVERY: Duration = Duration::from_secs(600);

/// The index must not be further behind than the feed is kept.
const BEHIND_S_MAX: u64 = 7 * DAY_S;
const DAY_S: u64 = 24 * 3600;

/// A comparison that fails is repeated after the first of these, which doubles up to the second.
const RETRY_AFTER_MIN: Duration = Duration::from_secs(1);
const RETRY_AFTER_MAX: Duration = Duration::from_secs(15);

/// A host keeps the index once it has been the best indexer for this long, so a restart moves nothing.
const TAKEN_OVER_AFTER: Duration = Duration::from_secs(60);

/// After this long, a comparison takes the index past a batch of the feed that cannot be read.
const HELD_UP_MAX: Duration = Duration::from_secs(120);

/// The horizon is read this often, or twice in each retention if that is shorter.
const HORIZON_EVERY_MAX: Duration = Duration::from_secs(3600);

/// One spell in which this host keeps the index.
struct Upkeep {
    is_loaded: bool,
    /// Since when the manifest has differed from its file.
    unsaved_since: Option<Instant>,
    /// Since when the feed could not be followed.
    held_up_since: Option<Instant>,
    compare_from: Instant,
    retry_after: Duration,
    horizon_read_at: Option<Instant>,
    /// The horizon up to which expired entries have been dropped.
    pruned_to: u64,
    followed_unix_s: u64,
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
            horizon_read_at: None,
            pruned_to: 0,
            followed_unix_s: 0,
        }
    }
}

impl Archive {
    pub(crate) async fn keep_indexing(&self, cell: &impl Cell) {
        let (mut upkeep, mut news) = (Upkeep::new(), self.feed_news());
        let (mut searched_at, mut outranked_at) = (None, None);
        let is_recent = |at: Option<Instant>| at.is_some_and(|at| at.elapsed() < TAKEN_OVER_AFTER);
        loop {
            let searches = self.index.state().searches;
            let is_searched = searches > *self.index.served.borrow();
            let is_usable = self.store.is_confirmed();
            let is_outranked = indexers(cell).first() != Some(&cell.me());
            searched_at = is_searched.then(Instant::now).or(searched_at);
            outranked_at = (is_usable && is_outranked).then(Instant::now).or(outranked_at);
            let is_wanted = !is_recent(outranked_at) || is_recent(searched_at);
            if !is_usable || !is_wanted {
                let mut state = self.index.state();
                *state = super::State { searches: state.searches, ..Default::default() };
                upkeep = Upkeep::new();
            } else if let Err(error) = self.update_index(cell, &mut upkeep, is_searched).await {
                tracing::debug!(%error, "cannot update the search index");
                self.index.state().is_whole = false;
            }
            self.index.served.send_replace(searches);
            tokio::select! {
                biased;
                () = self.index.wake.notified() => {}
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
        self.store.ensure_is_confirmed()?;
        if !upkeep.is_loaded {
            let file = self.store.read_index_file(MANIFEST).await?;
            let manifest = file.and_then(|it| frame::decode(&it).ok()).unwrap_or_default();
            let file = self.store.read_index_file(FOLLOWED).await?;
            upkeep.followed_unix_s = file.and_then(|it| frame::decode(&it).ok()).unwrap_or(0);
            (self.index.state().manifest, upkeep.is_loaded) = (manifest, true);
        }
        // Only a look at the feed tells of imports.
        if !self.has_looked_at(&[self.store.cell]) {
            self.look_at_feed().await?;
        }
        let before = self.index_size();
        let has_compared =
            self.is_comparison_due(cell, upkeep) && Instant::now() >= upkeep.compare_from;
        if has_compared {
            self.try_comparison(cell, upkeep).await;
        }
        let added = self.follow_feed(cell, is_searched).await;
        upkeep.held_up_since =
            added.is_err().then(|| upkeep.held_up_since.unwrap_or_else(Instant::now));
        if upkeep.held_up_since.take_if(|it| it.elapsed() > HELD_UP_MAX).is_some() {
            self.index.state().is_doubted = true;
        }
        let is_whole = added.is_ok() && !self.is_comparison_due(cell, upkeep);
        self.index.state().is_whole = is_whole;
        self.drop_expired_files(cell, upkeep).await;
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
        let now = self.latest_unix_s();
        if is_whole && self.whole_at(upkeep).abs_diff(now) > DAY_S {
            let mut file = Vec::new();
            frame::put_value(&mut file, &now);
            self.save_manifest().await?;
            self.store.write_index_file(FOLLOWED, &file).await?;
            upkeep.followed_unix_s = now;
        }
        added
    }

    /// When the saved manifest was last known to have the whole feed.
    fn whole_at(&self, upkeep: &Upkeep) -> u64 {
        upkeep.followed_unix_s.max(self.index.state().manifest.compared_unix_s)
    }

    /// How many files it has, and how many bytes besides.
    fn index_size(&self) -> (usize, usize) {
        let manifest = &self.index.state().manifest;
        (manifest.files.len(), manifest.tail.bytes.len())
    }

    /// It changes when statuses may have come in some other way than through the feed: with a retired cell, a move of the
    /// archive or an import.
    fn sources(&self, cell: &impl Cell) -> (Vec<CellId>, u64) {
        (cell.inherited(), self.identity.moves() ^ self.feed.imports())
    }

    fn is_comparison_due(&self, cell: &impl Cell, upkeep: &Upkeep) -> bool {
        let (now, present) = (self.latest_unix_s(), self.sources(cell));
        let is_behind = self.whole_at(upkeep).abs_diff(now) > BEHIND_S_MAX;
        let state = self.index.state();
        let Manifest { files, compared_unix_s, compared_with, .. } = &state.manifest;
        // Only a comparison finds what an operator has added or deleted by hand. Its cost grows with the index, and so
        // does its period, which keeps it at about one file's matches a day.
        let every_s = BEHIND_S_MAX.max(files.len() as u64 * DAY_S);
        let is_old = compared_unix_s.abs_diff(now) > every_s || *compared_unix_s == 0;
        state.is_doubted || *compared_with != present || is_behind || is_old
    }

    async fn try_comparison(&self, cell: &impl Cell, upkeep: &mut Upkeep) {
        let begun = (self.latest_unix_s(), self.sources(cell));
        {
            let mut state = self.index.state();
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
        let manifest = &mut self.index.state().manifest;
        (manifest.compared_unix_s, manifest.compared_with) = begun;
        upkeep.retry_after = RETRY_AFTER_MIN;
    }

    /// Adds the feed's new matches. Only for a search does it list the feed, to make sure that none is left out.
    async fn follow_feed(&self, cell: &impl Cell, is_searched: bool) -> Result<()> {
        if is_searched {
            self.look_at_feed().await?;
        }
        loop {
            let (cells, before) = (self.cells(cell), self.index.state().manifest.cursor.clone());
            let backlog = self.backlog(&cells, &before).await?;
            let (mut cursor, deadline) = (before.clone(), Instant::now() + REVIEW_EVERY);
            let is_short = backlog.values().flatten().all(|it| it.len() < PAGE_EVENTS);
            let (events, held_up) =
                self.read_page(cell, backlog.clone(), &mut cursor, deadline).await;
            let is_read = backlog.iter().all(|((stream, _), unread)| {
                unread.iter().flatten().all(|(number, _)| Some(number) < cursor.get(stream))
            });
            let has_moved =
                cursor.iter().any(|(stream, next)| next > before.get(stream).unwrap_or(&0));
            for event in events {
                if let FeedEvent::Result { status } | FeedEvent::CutOff { status } = event {
                    self.index.state().manifest.tail.add(&status);
                }
            }
            self.index.state().manifest.cursor = cursor;
            self.close_tail().await?;
            if is_short && is_read || !has_moved {
                return held_up;
            }
        }
    }

    /// Makes a file of the tail, if that is large enough.
    pub(super) async fn close_tail(&self) -> Result<()> {
        let (number, now) = (fastrand::u64(..), self.latest_unix_s());
        let file = self.index.state().manifest.tail.as_file(number, now);
        let Some(file) = file.filter(|_| self.index.state().manifest.tail.is_full()) else {
            return Ok(());
        };
        let entries = self.index.state().manifest.tail.bytes.clone();
        self.store.write_index_file(&number.to_string(), &entries).await?;
        let manifest = &mut self.index.state().manifest;
        manifest.files.insert(file);
        manifest.tail = Tail::default();
        Ok(())
    }

    async fn save_manifest(&self) -> Result<()> {
        let mut file = Vec::new();
        frame::put_value(&mut file, &self.index.state().manifest);
        self.store.write_index_file(MANIFEST, &file).await
    }

    /// Drops the files whose matches have all been deleted. It goes by what has been swept, and not by the retention,
    /// which may yet be lengthened.
    async fn drop_expired_files(&self, cell: &impl Cell, upkeep: &mut Upkeep) {
        let Some(every) = self.retention.map(|it| HORIZON_EVERY_MAX.min(it / 2)) else { return };
        if upkeep.horizon_read_at.is_some_and(|at| at.elapsed() < every) {
            return;
        }
        upkeep.horizon_read_at = Some(Instant::now());
        let horizons =
            self.cells(cell).into_iter().map(|it| self.store.horizon(Horizon::Swept, it));
        let Ok(horizons) = try_join_all(horizons).await else { return };
        let horizon = horizons.into_iter().min().flatten().unwrap_or(0);
        // A file is younger than its matches.
        let is_due = |it: &IndexFile| it.written_unix_s.max(it.newest.unix_s) < horizon;
        let files = self.index.state().manifest.files.clone();
        for file in files.into_iter().filter(is_due) {
            self.drop_file(file).await;
        }
        // Players' ids must not long outlast their matches.
        if horizon >= upkeep.pruned_to + DAY_S && self.drop_expired_entries(horizon).await.is_ok() {
            (upkeep.pruned_to, upkeep.unsaved_since) = (horizon, Some(Instant::now()));
        }
    }

    pub(super) async fn drop_file(&self, file: IndexFile) {
        self.index.state().forget(file);
        self.store.delete_index_file(&file.number.to_string()).await.ok();
    }
}
