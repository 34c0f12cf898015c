//! Reads the results feed. In a bucket, it lists what the core's [`Tracker`](ironfield_core_archive::Tracker) asks for.

mod allowance;
pub(crate) mod bookmarks;
mod gaps;
mod page;

use crate::cell::Cell;
use crate::custody::Custody;
use crate::finder::Finder;
use crate::store::Store;
use allowance::Allowance;
use anyhow::Result;
use futures_util::future::join_all;
use ironfield_core_archive::{
    Backlog, FETCHES_MAX, Head, HeadsReport, Keeper, PAGE_EVENTS, Positions, Reliable, Situation,
    Stream, Streams,
};
use ironfield_protocol::{CellId, Digest, NodeId};
use ironfield_server_net::clock::now;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::{Semaphore, watch};
use tokio::time::{sleep, timeout};

const REVIEW_EVERY: Duration = Duration::from_millis(100);
const RETRY_AFTER: Duration = Duration::from_secs(5);

/// How long a reader waits for a host's report, and for that of a host whose last call failed.
const PATIENCE: Duration = Duration::from_secs(2);
const PATIENCE_WITH_SUSPECT: Duration = Duration::from_millis(100);

/// The results feed, as this host's readers get it.
pub struct Feed {
    store: Arc<Store>,
    custody: Arc<Custody>,
    finder: Finder,
    /// Limits the batches and statuses that all readers together fetch at once, since each may take a connection.
    pub small_reads: Semaphore,
    bookmarks: Allowance,
    news: watch::Sender<()>,
}

impl Feed {
    pub(crate) fn new(custody: &Arc<Custody>) -> Feed {
        Feed {
            store: custody.store.clone(),
            custody: custody.clone(),
            finder: Finder::new(custody),
            small_reads: Semaphore::new(FETCHES_MAX),
            bookmarks: Allowance::default(),
            news: Default::default(),
        }
    }

    /// Takes a host's word that it has stored a batch.
    pub fn hear_head(&self, stream: u64, head: Head) {
        if !self.store.is_folder() {
            self.custody.core().tracker.hear(stream, head);
        }
        self.news.send_replace(());
    }

    /// It changes whenever this host hears of a batch.
    pub fn news(&self) -> watch::Receiver<()> {
        self.news.subscribe()
    }

    /// What to tell a host whose own heads have this digest.
    pub fn report_heads(&self, cell: &impl Cell, theirs: Digest) -> HeadsReport {
        let (situation, swept_before) = (self.situation(cell), self.custody.feed_swept_before());
        self.custody.core().tracker.report(now(), &situation, swept_before, theirs)
    }

    /// The batches of `cells` in the bucket, from `cursor` on.
    pub async fn backlog_in_bucket(
        &self,
        cell: &impl Cell,
        cells: &[CellId],
        cursor: &Positions,
    ) -> Result<Backlog> {
        self.store.reach_own()?;
        let (reliable, reports) = self.gather_heads(cell).await;
        let untold = self.untold_streams(cell, cells, &reliable, &reports).await?;
        self.backlog(cells, cursor, reliable, untold).await
    }

    /// The same, as far as this host has been told.
    pub(crate) async fn known_backlog(
        &self,
        cells: &[CellId],
        cursor: &Positions,
    ) -> Result<Backlog> {
        self.backlog(cells, cursor, Reliable::All, BTreeSet::new()).await
    }

    async fn backlog(
        &self,
        cells: &[CellId],
        cursor: &Positions,
        reliable: Reliable,
        untold: BTreeSet<Stream>,
    ) -> Result<Backlog> {
        let swept_before = self.custody.feed_swept_before();
        let plan = self.custody.core().tracker.plan(cells, cursor, reliable, untold, swept_before);
        let listed = self.store.next_batches_of(plan.streams.clone(), cursor, PAGE_EVENTS).await?;
        Ok(plan.into_backlog(listed, cursor))
    }

    /// Takes in the heads that the other hosts know.
    async fn gather_heads(&self, cell: &impl Cell) -> (Reliable, BTreeMap<NodeId, HeadsReport>) {
        let (keepers, swept_before) = (cell.keepers(), self.custody.feed_swept_before());
        let before = self.custody.core().tracker.heads().clone();
        let digest = self.custody.core().tracker.unexpired_heads(swept_before).digest();
        let ask = async |host: &Keeper| {
            let patience = if host.is_suspect { PATIENCE_WITH_SUSPECT } else { PATIENCE };
            Some((host.id, timeout(patience, cell.heads(host.id, digest)).await.ok()?.ok()?))
        };
        let others = keepers.iter().filter(|it| it.id != cell.me());
        let (reports, unlisted) = tokio::join!(join_all(others.map(ask)), cell.unlisted());
        let mut reports = BTreeMap::from_iter(reports.into_iter().flatten());
        let own = self.report_heads(cell, digest);
        let may_rely = own.has_looked && unlisted.is_empty();
        reports.insert(cell.me(), own);
        (self.custody.core().tracker.on_reports(keepers, &before, &mut reports, may_rely), reports)
    }

    /// The streams in the bucket that have no head here.
    async fn untold_streams(
        &self,
        cell: &impl Cell,
        cells: &[CellId],
        reliable: &Reliable,
        reports: &BTreeMap<NodeId, HeadsReport>,
    ) -> Result<BTreeSet<Stream>> {
        let wanted =
            self.custody.core().tracker.streams_to_list(now(), cell.me(), cells, reliable, reports);
        let listed = match wanted {
            Streams::None => return Ok(BTreeSet::new()),
            Streams::All => return self.store.streams_of(cells).await,
            Streams::Own | Streams::OwnInPlace => self.store.list_streams(self.store.cell).await?,
        };
        if let Streams::OwnInPlace = wanted {
            anyhow::ensure!(self.store.is_in_place().await?, "the archive is not in its place");
        }
        Ok(self.custody.core().tracker.untold(listed, reports))
    }

    fn situation(&self, cell: &impl Cell) -> Situation {
        let (view, core) = (cell.view(), self.custody.core());
        core.tracker.situation(&core.identity, view)
    }

    pub(crate) async fn keep_looking(&self, cell: &impl Cell) {
        while !self.store.is_folder() {
            sleep(REVIEW_EVERY).await;
            let situation = self.situation(cell);
            if self.store.reach_own().is_ok()
                && !self.custody.core().tracker.has_looked_in(&situation)
            {
                match self.look(cell).await {
                    Ok(()) => self.custody.core().tracker.note_looked_in(situation),
                    Err(_) => sleep(RETRY_AFTER).await,
                }
            }
        }
    }

    /// A cursor that has passed all that is in the bucket now.
    pub(crate) async fn end(&self, cell: &impl Cell) -> Result<Positions> {
        self.look(cell).await?;
        Ok(self
            .custody
            .core()
            .tracker
            .heads()
            .0
            .iter()
            .map(|(it, head)| (it.0, head.newest + 1))
            .collect())
    }

    /// Lists the end of every stream.
    async fn look(&self, cell: &impl Cell) -> Result<()> {
        let streams = self.store.streams_of(&self.custody.cells(cell)).await?;
        let (heads, swept_before) =
            (self.store.heads_of(&streams).await?, self.custody.feed_swept_before());
        self.custody.core().tracker.on_look(streams, heads, swept_before);
        self.news.send_replace(());
        Ok(())
    }
}
