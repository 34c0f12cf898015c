//! Keeps a bucket's mark from a lifecycle rule, which would delete it first since it is the oldest object.
//!
//! The mark is written again before any rule can find it old. If it goes all the same, a running host puts it back, provided
//! that the bucket still has a batch from before that. A bucket that has been emptied or swapped has none.
//! One that is being emptied loses that batch next, and is then marked as another archive.

use crate::store::Standing;
use crate::{Archive, Cell, Lookup, Name, Result};
use std::time::{Duration, Instant};

/// A rule counts in whole days.
const RENEWED_AFTER: Duration = Duration::from_secs(12 * 3600);

/// How long the emptying of a large bucket may take to get from the mark to the end of the feed.
const WATCHED_FOR: Duration = Duration::from_secs(24 * 3600);

/// A batch, and its date.
type Proof = (Name, u64);

#[derive(Clone, Copy, Default)]
pub struct Renewal {
    /// A batch that was in the bucket before the mark was last seen there.
    proof: Option<Proof>,
    /// When this host put the mark back, and on what proof.
    restored: Option<(Instant, Proof)>,
    tried_at: Option<Instant>,
}

impl Archive {
    /// Reads the mark, after renewing or restoring it if that is due.
    pub(super) async fn read_renewed_mark(&self) -> Result<Option<String>> {
        let standing = self.store.standing().clone();
        let (Standing::Confirmed(own), false) = (standing, self.store.is_folder()) else {
            self.identity.state().renewal.restored = None;
            return self.store.read_mark().await;
        };
        self.disown_if_emptied().await?;
        let latest = self.feed.latest();
        let latest = latest.map(|((it, owner), head)| {
            (Name::batch(self.store.cell, owner, it, head.newest), head.unix_s)
        });
        let Renewal { proof, tried_at, .. } = self.identity.state().renewal;
        let Some((mark, written_unix_s)) = self.store.read_dated_mark().await? else {
            let Some(proof) = proof.or(latest) else { return Ok(None) };
            if self.store.checksum_of(proof.0).await?.found().is_none() {
                return Ok(None);
            }
            tracing::warn!(
                "the bucket's mark has been deleted, perhaps by a lifecycle rule, and is put back"
            );
            self.identity.state().renewal.restored = Some((Instant::now(), proof));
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

    async fn disown_if_emptied(&self) -> Result<()> {
        let restored = self.identity.state().renewal.restored;
        if let Some((at, (batch, unix_s))) = restored
            && at.elapsed() < WATCHED_FOR
            && !self.has_batch_expired(unix_s)
            && self.store.checksum_of(batch).await? == Lookup::Absent
        {
            tracing::error!(
                "the bucket's feed has been deleted after its mark, so it is being emptied"
            );
            self.store.renew_mark(self.new_mark()).await?;
            self.identity.state().renewal.restored = None;
        }
        Ok(())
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
