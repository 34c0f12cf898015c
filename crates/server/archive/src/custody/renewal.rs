//! Reads a bucket's mark, and writes it again as the core's [`Renewal`](ironfield_core_archive::Renewal) directs.

use super::Custody;
use crate::cell::Cell;
use anyhow::Result;
use ironfield_core_archive::{Lookup, Proof, Standing, is_quorum};
use ironfield_server_net::clock::now;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

impl Custody {
    /// Reads the mark, after renewing or restoring it if that is due.
    pub(super) async fn read_renewed_mark(&self, cell: &impl Cell) -> Result<Option<String>> {
        let standing = self.store.standing().clone();
        let (Standing::Confirmed(own), false) = (standing, self.store.is_folder()) else {
            return self.store.read_mark().await;
        };
        self.disown_if_emptied().await?;
        let latest = self.core().tracker.latest();
        let proof = self.core().identity.renewal.proof();
        let Some((mark, written_unix_s)) = self.store.read_dated_mark().await? else {
            let Some(proof) = proof else { return Ok(None) };
            if self.store.checksum_of(proof.0).await?.found().is_none()
                || !self.begin_watch(cell, proof).await
            {
                return Ok(None);
            }
            tracing::warn!(
                "the bucket's mark has been deleted, perhaps by a lifecycle rule, and is put back"
            );
            // Another host may be quicker.
            let written = self.store.write_mark(own).await;
            self.has_lost_founding.store(true, Relaxed);
            return self.store.read_mark().await?.map_or(written.map(|()| None), |it| Ok(Some(it)));
        };
        let age = Duration::from_secs(self.latest_unix_s().saturating_sub(written_unix_s));
        if mark == own && self.core().identity.renewal.on_mark_seen(now(), latest, age) {
            self.failures.attempt(self.store.renew_mark(own)).await;
        }
        Ok(Some(mark))
    }

    /// Returns whether most hosts have heard of it.
    async fn begin_watch(&self, cell: &impl Cell, proof: Proof) -> bool {
        let (unix_s, hosts) = (self.latest_unix_s(), cell.keepers());
        self.core().identity.begin_watch(unix_s, proof);
        // If this host's disk is full, the others' records must do.
        self.save_record().await.ok();
        let heard = self.tell(cell, &Vec::from_iter(hosts.iter().map(|it| it.id))).await;
        is_quorum(&heard, &hosts, &cell.lost().await)
    }

    async fn disown_if_emptied(&self) -> Result<()> {
        for batch in self.watched_batches() {
            if self.store.checksum_of(batch).await? == Lookup::Absent {
                tracing::error!(
                    "the bucket's feed has been deleted after its mark, so it is being emptied"
                );
                let mark = self.core().identity.new_mark();
                return self.store.renew_mark(mark).await;
            }
        }
        Ok(())
    }

    /// What deleted the mark has probably deleted the record of the founding too.
    pub(super) async fn restore_founding(&self, cell: &impl Cell) {
        if let Some(founding) = cell.founding().filter(|_| self.has_lost_founding.load(Relaxed)) {
            let is_recorded =
                self.failures.attempt(self.store.record_founding(founding)).await.is_some();
            self.has_lost_founding.store(!is_recorded, Relaxed);
        }
    }
}
