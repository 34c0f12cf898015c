//! Keeps a bucket's mark from a lifecycle rule, which would delete it first since it is the oldest object.
//!
//! The mark is written again before any rule can find it old. If it goes all the same, a running host puts it back, provided
//! that the bucket still has a batch from before that. A bucket that has been emptied or swapped has none.
//! One that is being emptied loses that batch next, and is then marked as another archive. The mark names the batch,
//! so every host watches it, and none denies anything without looking for it.

use crate::store::{BucketMark, Standing, Watch};
use crate::{Archive, Name, Result};
use std::time::{Duration, Instant};

/// A rule counts in whole days.
const RENEWED_AFTER: Duration = Duration::from_secs(12 * 3600);

/// How long the emptying of a large bucket may take to get from the mark to the end of the feed.
const WATCHED_FOR: Duration = Duration::from_secs(24 * 3600);

#[derive(Clone, Copy, Default)]
pub struct Renewal {
    /// A batch that was in the bucket before the mark was last seen there, and its date. A later one may have been
    /// written after the bucket was emptied.
    proof: Option<(Name, u64)>,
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
        let latest = latest.map(|((it, owner), head)| {
            (Name::batch(self.store.cell, owner, it, head.newest), head.unix_s)
        });
        let Renewal { proof, tried_at } = self.identity.state().renewal;
        let Some(BucketMark { text, written_unix_s, watch }) =
            self.store.read_bucket_mark().await?
        else {
            let Some(proof) = proof else { return Ok(None) };
            return self.restore_mark(own, proof).await;
        };
        if text != own {
            return Ok(Some(text));
        }
        let unexpired = watch.filter(|it| !self.has_batch_expired(it.stored_unix_s));
        if let (Some(expired), None) = (watch, unexpired) {
            self.store.note_expiry(expired);
        }
        if let Some(watch) = unexpired
            && self.store.has_lost(watch).await?
        {
            tracing::error!(
                "the bucket's feed has been deleted after its mark, so it is being emptied"
            );
            self.store.renew_mark(self.new_mark(), None).await?;
            return self.store.read_mark().await;
        }
        self.identity.state().renewal.proof = latest;
        let now = self.latest_unix_s();
        let kept = unexpired.filter(|it| now < it.until_unix_s);
        let is_due =
            written_unix_s + RENEWED_AFTER.as_secs() < now || watch.is_some() && kept.is_none();
        if is_due && tried_at.is_none_or(|at| at.elapsed() > RENEWED_AFTER / 12) {
            self.identity.state().renewal.tried_at = Some(Instant::now());
            self.attempt(self.store.renew_mark(own, kept)).await;
        }
        Ok(Some(text))
    }

    /// Puts the mark back if the bucket still has that batch, and returns the mark that it then has.
    async fn restore_mark(
        &self,
        own: String,
        (batch, stored_unix_s): (Name, u64),
    ) -> Result<Option<String>> {
        if self.store.checksum_of(batch).await?.found().is_none() {
            return Ok(None);
        }
        tracing::warn!(
            "the bucket's mark has been deleted, perhaps by a lifecycle rule, and is put back"
        );
        let until_unix_s = self.latest_unix_s() + WATCHED_FOR.as_secs();
        // Another host may be quicker.
        let written =
            self.store.restore_mark(own, Watch { batch, stored_unix_s, until_unix_s }).await;
        // What deleted the mark has probably deleted the record of the founding too.
        self.identity.state().owes_founding = true;
        self.store.read_mark().await?.map_or(written.map(|()| None), |it| Ok(Some(it)))
    }
}
