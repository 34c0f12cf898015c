//! Stores objects: once only, and only in the store that is the cell's.

use super::{Standing, Store};
use crate::{Blob, Lookup, Name, Result, Source, checksum, layout, streaming};
use anyhow::{Context, bail, ensure};
use std::time::Duration;
use tokio::time::{Instant, sleep, timeout};

/// How often other hosts' abandoned uploads are looked for. A host aborts its own at once.
const UPLOADS_SWEPT_EVERY: Duration = Duration::from_secs(6 * 3600);
const SWEEP_RETRIED_AFTER: Duration = Duration::from_secs(30);
const CONFIRMATION_CHECKED_EVERY: Duration = Duration::from_millis(250);

impl Store {
    /// Stores the object durably, unless it is damaged. It fails rather than replace another version.
    pub async fn put(&self, name: Name, source: impl Into<Source>) -> Result<()> {
        let expected = self.proof.expected().clone();
        self.ensure_is_confirmed()?;
        let has_checked_in = expected.check_in.is_some() || expected.standing == Standing::Alone;
        ensure!(has_checked_in, "this host has yet to check in with the store");
        // A batch in an emptied store would name earlier ones, which would still be missed after `accept-archive`.
        if expected.has_failed_check {
            self.ensure_in_place().await?;
        }
        match source.into() {
            Source::Blob(blob) => self.create(name, blob).await?,
            // It is checked as it is made. If its name is taken, the next try will find what is there.
            stream => self.bucket()?.create(&layout::path(self.cell, name).into(), stream).await?,
        }
        self.proof.expected().has_written = true;
        // A match's replay and status are followed by a batch, and are looked for once that is stored.
        if name.match_id().is_none() || name.is_companion() {
            self.ensure_in_place().await?;
        }
        if let Some(writes) = self.proof.expected().writes.as_mut().filter(|_| name.is_companion())
        {
            writes.push((Instant::now(), layout::path(self.cell, name)));
        }
        Ok(())
    }

    /// Fails unless the store takes writes, and can be trusted to replace nothing.
    pub(crate) async fn ensure_writable(&self) -> Result<()> {
        self.bucket()?.ensure_writable().await
    }

    /// Archiving goes on in such a store, since two hosts seldom write one object at the same moment.
    pub(crate) fn race_problem(&self) -> Option<String> {
        let problem = "has seen its store accept both of two writes of one name with `If-None-Match`, so a result \
                       could be replaced. Move the archive to a store that refuses one of them";
        self.bucket.loses_races().then(|| problem.into())
    }

    /// Aborts the uploads in parts that a crash or an outage has left unfinished. Never returns.
    pub async fn keep_aborting_uploads(&self) {
        loop {
            while self.ensure_is_confirmed().is_err() {
                sleep(CONFIRMATION_CHECKED_EVERY).await;
            }
            match async { self.bucket()?.abort_abandoned_uploads().await }.await {
                Ok(()) => {
                    _ = timeout(UPLOADS_SWEPT_EVERY, self.bucket.uploads.abandoned.notified()).await
                }
                Err(error) => {
                    let error = crate::bucket::cause_of(&error);
                    tracing::warn!(error, "cannot abort abandoned uploads; trying again soon");
                    sleep(SWEEP_RETRIED_AFTER).await;
                }
            }
        }
    }

    async fn create(&self, name: Name, blob: Blob) -> Result<()> {
        let new = match blob.clone() {
            Blob::Memory(_) => checksum::verify(name, &blob).await,
            // The caller must not wait long for a temporary file that hangs.
            file => {
                let check = move || Ok(checksum::check(name, &file, file.reader()));
                streaming::SCRATCH.run(blob.size(), check).await?
            }
        };
        let new = new.context("an object was damaged on its way")?;
        let path = layout::path(self.cell, name).into();
        let Err(error) = self.bucket()?.create(&path, blob).await else { return Ok(()) };
        match self.verified(name, 0).await? {
            // Two replicas that keep the same turns may give different reasons. Either is true.
            Lookup::Found((_, old)) if old != new && name.turns_kept().is_none() => {
                bail!("the archive already has another version of {name:?}")
            }
            Lookup::Found(_) => Ok(()),
            // An object may be intact although one read of it was garbled.
            Lookup::Unreadable | Lookup::Absent => Err(error),
        }
    }

    /// Stores a small object in the place of one that the store has lost, and whose name it may still hold.
    pub(crate) async fn overwrite_lost(&self, name: Name, blob: Blob) -> Result<()> {
        ensure!(self.checksum_of(name).await? == Lookup::Absent, "it is not lost");
        let (path, bytes) = (layout::path(self.cell, name).into(), streaming::whole(blob).await?);
        self.bucket()?.replace(&path, bytes).await
    }
}
