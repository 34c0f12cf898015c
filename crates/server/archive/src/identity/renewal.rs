//! Keeps a bucket's mark from a lifecycle rule, which would delete it first since it is the oldest object.
//!
//! The mark is written again before any rule can find it old. If it goes all the same, a running host puts it back, provided
//! that the bucket still has a batch from before that. A bucket that has been emptied or swapped has none.

use crate::store::Standing;
use crate::{Archive, Cell, Name, Result};
use std::time::{Duration, Instant};

/// A rule counts in whole days.
const RENEWED_AFTER: Duration = Duration::from_secs(12 * 3600);

#[derive(Clone, Copy, Default)]
pub struct Renewal {
    /// A batch that was in the bucket before the mark was last seen there.
    proof: Option<Name>,
    tried_at: Option<Instant>,
}

impl Archive {
    /// Reads the mark, after renewing or restoring it if that is due.
    pub(super) async fn read_renewed_mark(&self) -> Result<Option<String>> {
        let standing = self.store.standing().clone();
        let (Standing::Confirmed(own), false) = (standing, self.store.is_folder()) else {
            return self.store.read_mark().await;
        };
        let latest = self.feed.latest();
        let latest =
            latest.map(|((it, owner), head)| Name::batch(self.store.cell, owner, it, head.newest));
        let Renewal { proof, tried_at } = self.identity.state().renewal;
        let Some((mark, written_unix_s)) = self.store.read_dated_mark().await? else {
            let Some(proof) = proof.or(latest) else { return Ok(None) };
            if self.store.checksum_of(proof).await?.found().is_none() {
                return Ok(None);
            }
            tracing::warn!(
                "the bucket's mark has been deleted, perhaps by a lifecycle rule, and is put back"
            );
            // Another host may be quicker.
            let written = self.store.write_mark(own).await;
            self.identity.state().has_lost_founding = true;
            return self.store.read_mark().await?.map_or(written.map(|()| None), |it| Ok(Some(it)));
        };
        if mark == own {
            self.identity.state().renewal.proof = latest;
            let is_old = written_unix_s + RENEWED_AFTER.as_secs() < self.latest_unix_s();
            if is_old && tried_at.is_none_or(|at| at.elapsed() > RENEWED_AFTER / 12) {
                self.identity.state().renewal.tried_at = Some(Instant::now());
                self.attempt(self.store.renew_mark(own)).await;
            }
        }
        Ok(Some(mark))
    }

    /// What deleted the mark has probably deleted the record of the founding too.
    pub(super) async fn restore_founding(&self, cell: &impl Cell) {
        if let Some(founding) = cell.founding().filter(|_| self.identity.state().has_lost_founding)
        {
            let is_recorded = self.attempt(self.store.record_founding(founding)).await.is_some();
            self.identity.state().has_lost_founding = !is_recorded;
        }
    }
}
