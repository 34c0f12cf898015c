//! Takes ended matches, snapshots and divergences from this host's core to the archive.

use crate::archive::error::failed;
use crate::matches::Matches;
use anyhow::Context;
use bytes::Bytes;
use ironfield_core_host::{Call, InArchive, Listing, Reply, SnapshotTask, StoredRecord};
use ironfield_server_archive::{Name, SnapshotFile, cause_of};
use ironfield_server_host::{ArchiveJob, CopyJob};
use ironfield_server_rpc::Result;
use ironfield_server_rpc::leader::unexpected;
use ironfield_server_rpc::peers::{Host, spawn};
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::{Semaphore, mpsc};

/// The core limits its writes of results and snapshots. It begins each piece of evidence at once, so that it is set
/// aside on disk, and each read that a joiner waits for. Those wait for slots here.
struct Slots {
    evidence: Semaphore,
    reads: Semaphore,
}

const EVIDENCE_WRITES_MAX: usize = 4;
const SNAPSHOT_READS_MAX: usize = 16;

const SCAN_GAP: Duration = Duration::from_secs(1);

/// How many matches the scan for divergences lists at a time. It is few, because the replica thread
/// makes each page between two turns.
const SCAN_PAGE: usize = 200;
const PAGE_GAP: Duration = Duration::from_millis(20);

impl Matches {
    pub(crate) async fn run_archive(&self) {
        if let Some(host) = &self.host {
            host.archive.run(self).await;
        }
    }

    pub(crate) async fn keep_archiving(self: Arc<Matches>, mut jobs: mpsc::Receiver<ArchiveJob>) {
        let [evidence, reads] = [EVIDENCE_WRITES_MAX, SNAPSHOT_READS_MAX].map(Semaphore::new);
        let slots = Arc::new(Slots { evidence, reads });
        while let Some(job) = jobs.recv().await {
            let slots = slots.clone();
            spawn(&self, async move |node| node.archive(job, &slots).await);
        }
    }

    async fn archive(&self, job: ArchiveJob, slots: &Slots) {
        let Some(Host { archive, .. }) = &self.host else { return };
        match job {
            ArchiveJob::Store { status, replay, receipt } => {
                let id = status.id;
                let store = async {
                    let timeline = self.attach_timeline(id).await?;
                    archive.add_match(*status, replay, timeline).await
                };
                match store.await {
                    Ok(()) => receipt.stored(),
                    Err(error) => {
                        metrics::counter!("ironfield_archive_failures_total").increment(1);
                        tracing::warn!(%id, error = cause_of(&error), "cannot archive a match; its replicas keep it");
                    }
                }
            }
            ArchiveJob::Snapshot(mut job) => {
                match self.store_or_read(job.task, job.to_store.clone(), slots).await {
                    Ok(packed) => job.outcome = Some(packed),
                    Err(error) => {
                        let (id, turn) = (job.task.room, job.task.header.claim.turn);
                        tracing::warn!(%id, turn, error = cause_of(&error), "the archive cannot take or give a snapshot");
                    }
                }
            }
            ArchiveJob::Evidence(mut job) => match self.store_evidence(&job, &slots.evidence).await
            {
                Ok(()) => job.is_stored = true,
                Err(error) => {
                    let id = job.task.room;
                    tracing::warn!(%id, error = cause_of(&error), "the archive cannot take a divergence's evidence");
                }
            },
            ArchiveJob::Witness(mut job) => {
                let store = archive.store();
                // A mark that is drawn during the request may be that of another store.
                let mark = store.mark_number();
                let held = store.witness(job.founding, job.to_store.take()).await;
                job.held = mark.zip(held).map(|(mark, copies)| StoredRecord { mark, copies });
            }
            ArchiveJob::AnnounceSeals(mut job) => {
                match archive.announce_seals(self.info.cell, job.groups.clone()).await {
                    Ok(()) => job.is_stored = true,
                    Err(error) => tracing::warn!(%error, "cannot put a sealed group in the feed"),
                }
            }
            ArchiveJob::Copy(mut job) => match self.copy(&mut job).await {
                Ok(()) => job.is_done = true,
                Err(error) => {
                    tracing::warn!(group = %job.group, error = cause_of(&error), "cannot update a group's live copy")
                }
            },
            ArchiveJob::Ask(mut question) => {
                let id = question.room;
                match archive.complete_match(id).await {
                    Ok(true) => question.answer = InArchive::Yes,
                    Ok(false) => question.answer = InArchive::No,
                    Err(error) => {
                        tracing::warn!(%id, error = cause_of(&error), "cannot look for a match in the archive")
                    }
                }
            }
        }
    }

    async fn copy(&self, job: &mut CopyJob) -> anyhow::Result<()> {
        let (store, cell) = (self.host()?.archive.store(), self.info.cell);
        if let Some(found) = &mut job.found {
            *found = store.pieces(cell, job.group).await?;
        }
        if let Some((name, file)) = job.write.take() {
            store.put_piece(job.group, name, file).await?;
        }
        store.delete_pieces(cell, job.group, &job.delete).await
    }

    pub(crate) async fn keep_noting_store_mark(&self) {
        let Ok(host) = self.host() else { return };
        loop {
            tokio::time::sleep(SCAN_GAP).await;
            let store = host.archive.store();
            host.core.note_store_mark(store.mark_number().filter(|_| !store.has_failed_check()));
        }
    }

    /// Stores a snapshot's bytes, or else reads them.
    async fn store_or_read(
        &self,
        task: SnapshotTask,
        to_store: Option<Bytes>,
        slots: &Slots,
    ) -> anyhow::Result<Bytes> {
        let (archive, SnapshotTask { room: id, header, .. }) = (&self.host()?.archive, task);
        if let Some(packed) = to_store {
            archive.add_snapshot(SnapshotFile { id, header, packed: packed.clone() }).await?;
            return Ok(packed);
        }
        let _slot = slots.reads.acquire().await?;
        let name = Name::of_snapshot(id, header.claim.turn);
        let file = archive.find(self, name).await?.found().context("it is missing or damaged")?;
        Ok(SnapshotFile::read(name, file).await?.packed)
    }

    /// Announces divergences while their match still runs. One that a failover hides from this scan
    /// is announced with the match's result.
    pub(crate) async fn keep_announcing_divergences(&self) {
        let Ok(host) = self.host() else { return };
        let mut seen = (0, 0);
        loop {
            tokio::time::sleep(SCAN_GAP).await;
            let stats = host.core.stats();
            let now = (stats.divergences, stats.elections);
            if now != seen && self.announce_divergences().await.is_ok() {
                seen = now;
            }
        }
    }

    async fn announce_divergences(&self) -> Result<()> {
        let (host, mut after) = (self.host()?, None);
        loop {
            let list = Call::List { after, search: String::new(), phase: None, limit: SCAN_PAGE };
            let Reply::Matches(Listing { matches: page, .. }) = host.core.call(list).await? else {
                return Err(unexpected());
            };
            let Some(last) = page.last() else { return Ok(()) };
            after = Some(last.id);
            host.archive.announce_divergences(page).await.map_err(failed)?;
            tokio::time::sleep(PAGE_GAP).await;
        }
    }
}
