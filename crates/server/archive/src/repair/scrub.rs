//! Reads every object in the folder back, slowly and for ever, and replaces those that are damaged.

use super::Repair;
use super::anti_entropy::COPY_BYTES_PER_S;
use crate::cell::Cell;
use crate::envelope::read_json;
use crate::pacer::Pacer;
use anyhow::Result;
use ironfield_core_archive::layout::BOOKMARKS;
use ironfield_core_archive::layout::Partition;
use ironfield_core_archive::{Batch, Duty, Lookup, Name};
use ironfield_server_net::clock::now;
use std::time::{Duration, Instant};

/// The most bytes that the scrub reads in a second. After each scan of the folder, it rests for
/// three times as long as the scan took.
const BYTES_PER_S: f64 = 16e6;
const OBJECTS_PER_S: f64 = 500.0;
const REST_FACTOR: u32 = 3;
const REST_MIN: Duration = Duration::from_secs(5);

/// How long the scrub must run after a start, unless it finishes sooner, before the host reports
/// its folder as safe. A whole scan can take a day, but a random sample shows whether much of the
/// folder is damaged.
const SAMPLE_TIME: Duration = Duration::from_secs(3);

const RETRY_AFTER: Duration = Duration::from_millis(200);

impl Repair {
    pub(crate) async fn keep_scrubbing(&self, cell: &impl Cell) {
        while self.store.is_folder() {
            let mut began = Instant::now();
            self.scrub(cell, &mut began).await;
            self.custody.core().monitor.note_sampled();
            tokio::time::sleep(REST_MIN.max(began.elapsed() * REST_FACTOR)).await;
            // An error is ignored, because the monitor reports a host that does not answer and the
            // next scan tries again.
            self.look_for_lost_copies(cell).await.ok();
        }
    }

    /// Reads every object once. The order is random, so that a host which is often restarted still
    /// reaches every object in time.
    async fn scrub(&self, cell: &impl Cell, began: &mut Instant) {
        let pacer = Pacer::default();
        self.insist(began, || async { self.store.reach_own() }).await;
        let mut partitions = self.insist(began, || self.store.partitions(cell.inherited())).await;
        self.custody.core().monitor.note_objects(!partitions.is_empty());
        fastrand::shuffle(&mut partitions);
        for partition in partitions {
            self.insist(began, || async { self.store.reach_own() }).await;
            let Ok(mut names) = self.store.list(partition).await else {
                // The monitor lists it again, and reports the failure for as long as it lasts.
                self.custody.core().monitor.note_short(partition);
                continue;
            };
            fastrand::shuffle(&mut names);
            for name in names {
                // The store takes note of damage, whoever reads the object.
                let found = self.insist(began, || self.store.get(name)).await.found();
                let size = found.map_or(0, |blob| blob.size());
                let worth = (size as f64 / BYTES_PER_S).max(1.0 / OBJECTS_PER_S);
                pacer.book(Duration::from_secs_f64(worth)).await;
                if began.elapsed() >= SAMPLE_TIME {
                    self.custody.core().monitor.note_sampled();
                }
            }
        }
    }

    /// Repeats a step of the scrub until it succeeds, and has its failure reported meanwhile. Such a
    /// failure is the whole folder's or the process's, so the next step would do no better. The time that
    /// it costs is added to `began`, since it is neither a sample nor work to rest from.
    async fn insist<T, F: Future<Output = Result<T>>>(
        &self,
        began: &mut Instant,
        step: impl Fn() -> F,
    ) -> T {
        loop {
            let tried_at = Instant::now();
            let result = step().await;
            if let Some(error) = self.note_failure(Duty::Scrub, result.as_ref().err()) {
                tracing::warn!(error, "cannot scrub the archive");
            }
            match result {
                Ok(value) => return value,
                Err(_) => tokio::time::sleep(RETRY_AFTER).await,
            }
            *began += tried_at.elapsed();
        }
    }

    /// Finds files that have vanished from another host's folder, which no epoch would show.
    async fn look_for_lost_copies(&self, cell: &impl Cell) -> Result<()> {
        let Some(keepers) = self.custody.core().monitor.keepers(now()) else { return Ok(()) };
        for partition in self.store.partitions(cell.inherited()).await? {
            if self.stays_short(cell, &keepers, partition).await? {
                self.custody.core().monitor.note_short(partition);
            }
        }
        Ok(())
    }

    /// Fetches a good copy of each damaged object. One that nobody has is tried again next time.
    pub(crate) async fn replace_damaged(&self, cell: &impl Cell) {
        let (damaged, pacer) = (self.store.damaged().clone(), Pacer::default());
        for name in damaged {
            if let Err(error) = self.replace(cell, name, &pacer).await {
                tracing::warn!(?name, %error, "cannot replace a damaged object in the archive");
            }
        }
    }

    async fn replace(&self, cell: &impl Cell, name: Name, pacer: &Pacer) -> Result<()> {
        // A file whose date is lost with it is kept as long as a new one.
        let date = self
            .live_date(cell, name)
            .await
            .or_else(|_| self.custody.date_of_new_object().map(Some));
        let Some(archived_unix_s) = date? else {
            // It has expired, or an operator has deleted the file to accept its loss.
            self.store.damaged().remove(&name);
            return Ok(());
        };
        if let Lookup::Found(blob) = self.finder.find(cell, name).await {
            pacer.book(Duration::from_secs_f64(blob.size() as f64 / COPY_BYTES_PER_S)).await;
            self.store.put_copy(name, blob, archived_unix_s).await?;
            metrics::counter!("ironfield_archive_copies_restored_total").increment(1);
        } else if self.is_disowned(name).await? {
            tracing::warn!(?name, "dropping a damaged batch that holds no event of its own");
            self.store.in_folder(move |folder| folder.delete(name)).await?;
            self.store.damaged().remove(&name);
        }
        Ok(())
    }

    /// Whether this is a batch that a later one passes over. Its events were then written again.
    /// A bookmark has none, and can be spared too.
    async fn is_disowned(&self, name: Name) -> Result<bool> {
        let own = self.store.cell;
        let (Partition::Stream(cell, stream), Name::Batch { number, .. }) =
            (Partition::of(own, name), name.as_written())
        else {
            return Ok(false);
        };
        if stream == BOOKMARKS {
            return Ok(true);
        }
        let later = self.store.batches(cell, stream, number + 1, 1).await?;
        let Some(&next) = later.first() else { return Ok(false) };
        let Some(file) = self.store.get(Name::batch(own, cell, stream, next)).await?.found() else {
            return Ok(false);
        };
        Ok(read_json::<Batch>(file).await?.previous.is_none_or(|previous| previous < number))
    }
}
