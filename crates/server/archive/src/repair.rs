//! Probes the other hosts and checks this folder's copies, as the core's [`Monitor`](ironfield_core_archive::Monitor) directs.

mod anti_entropy;
mod scrub;

use crate::cell::Cell;
use crate::custody::Custody;
use crate::feed::Feed;
use crate::finder::Finder;
use crate::folder::Folder;
use crate::store::Store;
use crate::system;
use anyhow::Result;
use futures_util::future::join_all;
use ironfield_core_archive::{Duty, Patrol};
use ironfield_server_net::clock::now;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{sleep, timeout};

const CANARY_EVERY: Duration = Duration::from_secs(1);

/// Keeps enough sound copies of each object in this folder.
pub struct Repair {
    store: Arc<Store>,
    custody: Arc<Custody>,
    finder: Finder,
    feed: Arc<Feed>,
}

impl Repair {
    pub(crate) fn new(custody: &Arc<Custody>, feed: &Arc<Feed>) -> Repair {
        Repair {
            store: custody.store.clone(),
            custody: custody.clone(),
            finder: Finder::new(custody),
            feed: feed.clone(),
        }
    }

    pub(crate) async fn keep_patrolling(&self, cell: &impl Cell) {
        loop {
            let rest = self.patrol(cell).await;
            if timeout(rest, self.custody.patrol_is_due.notified()).await.is_ok() {
                let rest = self.custody.core().monitor.on_woken();
                sleep(rest).await;
            }
        }
    }

    /// Returns how long to rest.
    async fn patrol(&self, cell: &impl Cell) -> Duration {
        let (custody, keepers) = (&self.custody, cell.keepers());
        let mut patrol = custody.core().begin_patrol(keepers);
        let probe = custody.core().monitor.probe();
        let answers =
            join_all(patrol.keepers.iter().map(|it| cell.probe(it.id, probe.clone()))).await;
        let (view, answers) = (cell.view(), answers.into_iter().map(Result::ok).collect());
        custody.core().on_probed(now(), &view, &mut patrol, answers);
        self.feed.review_gaps(cell).await;
        self.replace_damaged(cell).await;
        let failure = self.check_copies(cell, &patrol).await.err();
        if let Some(error) = self.note_failure(Duty::Check, failure.as_ref()) {
            tracing::warn!(error, "cannot check the archive's copies yet");
        }
        if custody.core().has_passed_on_last_copies(now(), &patrol)
            && self.store.is_in_place().await.unwrap_or(false)
        {
            let lost = cell.lost().await;
            custody.core().identity.note_copied(patrol.stage, &patrol.keepers, &lost);
        }
        let (view, damaged) = (cell.view(), self.store.damaged().clone());
        custody.core().end_patrol(now(), &view, patrol, &damaged)
    }

    /// Notes how a duty went, and returns its error if it has only now begun to fail.
    fn note_failure(&self, duty: Duty, error: Option<&anyhow::Error>) -> Option<String> {
        let failure = error.map(|error| format!("{error:#}"));
        let is_new = self.custody.core().monitor.note_failure(duty, failure.clone());
        failure.filter(|_| is_new)
    }

    /// Runs anti-entropy over the partitions that the core names.
    async fn check_copies(&self, cell: &impl Cell, patrol: &Patrol) -> Result<()> {
        let (custody, inherited) = (&self.custody, cell.inherited());
        let Some(mut check) = custody.core().begin_check(now(), patrol, &inherited) else {
            return Ok(());
        };
        if check.is_full || !check.partitions.is_empty() {
            // Nothing is sent from a folder whose loss may have been accepted unawares.
            custody.hear_news(cell).await;
        }
        if check.is_full {
            check.partitions.extend(self.store.partitions(inherited).await?);
        }
        custody.core().monitor.note_objects(!check.partitions.is_empty());
        // Each host takes the partitions in a different order, so that two seldom send the same
        // object.
        let (mut partitions, keepers) = (Vec::from_iter(check.partitions.clone()), check.keepers());
        fastrand::shuffle(&mut partitions);
        for partition in partitions {
            let shortfalls = custody.core().monitor.shortfalls(partition);
            self.restore_copies(cell, &keepers, partition).await?;
            custody.core().monitor.on_restored(partition, shortfalls);
        }
        let is_in_place = self.store.is_in_place().await?;
        custody.core().finish_check(check, is_in_place);
        Ok(())
    }

    /// Tells the core if the folder is emptied or restored while this host runs.
    pub(crate) async fn keep_watching_folder(&self) {
        let mut expected = None;
        // If this fails, the files only take room. The canary shows whether the folder works.
        self.store.in_folder(|folder| folder.clear_private()).await.ok();
        while self.store.is_folder() {
            let canary = system::random();
            let found = self.store.in_folder(move |folder| folder.swap_canary(canary)).await;
            if let Ok(found) = found {
                // Not every file system has modes, and a shared folder may be another user's.
                self.store.in_folder(Folder::close_to_others).await.ok();
                let is_full = self.store.ensure_room(0).await.is_err();
                self.custody.core().monitor.set_full(is_full);
                if expected.replace(canary) != found {
                    tracing::warn!("the archive folder was replaced; its copies will be checked");
                    self.custody.core().on_folder_replaced();
                }
            }
            self.note_failure(Duty::Canary, found.as_ref().err());
            sleep(CANARY_EVERY).await;
        }
    }
}
