//! What a host looks for and records in a store that has the cell's mark.

use super::Record;
use super::verdict::Verdict;
use crate::store::{Anchor, CheckIn, Mark, Run};
use crate::{Archive, Batch, Cell, Lookup, Name, Result, layout, read_json};
use futures_util::future::try_join_all;
use ironfield_protocol::NodeId;
use ironfield_protocol::api::FeedEvent;
use std::time::Duration;
use tokio::time::Instant;

/// How many of the latest results are looked for in a store that is being filled again.
const RESULTS_LOOKED_FOR: usize = 32;

/// By this much a result's status may be older than its batch, as far as expiry is concerned.
const STATUS_OLDER_BY: Duration = Duration::from_secs(3600);

impl Archive {
    /// Whether the store says that the cell has removed this host. It may run on, if it is cut off from the others.
    pub fn is_removed(&self) -> bool {
        self.identity.state().is_removed
    }

    /// Records that the cell has removed `host`. Its retention then no longer counts, and its stream is finished.
    pub async fn record_removal(&self, host: NodeId) -> Result<()> {
        self.store.ensure_is_confirmed()?;
        let mut own = self.store.check_ins(self.store.cell).await?;
        own.retain(|it| it.host == host);
        for &check_in in own.iter().filter(|it| it.run.is_some()) {
            self.store.put_check_in(CheckIn { run: None, ..check_in }).await?;
        }
        self.store.delete_check_ins(&own).await?;
        self.store.ensure_in_place().await
    }

    /// Judges whether the store has all that is known to have been stored, and if so checks in. The `anchors` are
    /// other hosts'.
    pub(super) async fn review_store(
        &self,
        cell: &impl Cell,
        record: &Record,
        anchors: Vec<Anchor>,
    ) -> Result<Verdict> {
        if cell.awaits_listing() {
            return Ok(Verdict::Unlisted);
        }
        let Some(founding) = cell.founding() else { return Ok(Verdict::Unknown) };
        // If all of a cell's disks are wiped, only its store shows that it is not new. The cell must hear that before
        // this host calls anything absent.
        if !self.has_checked_founding() {
            if self.store.foundings().await?.iter().any(|&other| other != founding) {
                cell.note_refounding(founding).await?;
            }
            self.identity.state().has_checked_founding = true;
        }
        if let Some(path) = self.first_missing_from_copy().await? {
            return Ok(Verdict::Incomplete(format!(
                "cannot find {path}, so the store is not whole. It may be in the middle of a copy"
            )));
        }
        let (own, began) = (self.store.proof.expected().anchor, Instant::now());
        let lost = self.store.first_lost(own.into_iter().chain(anchors).collect());
        let (lost, has_check_in, has_writes) =
            tokio::try_join!(lost, self.store.has_check_in(), self.store.has_latest_writes())?;
        if !has_writes {
            return self.void_mark(record).await;
        }
        let (expected, inherited) = (self.store.proof.expected().clone(), cell.inherited());
        // A check-in shows that the store is no older than a retirement, and so has all that the retired cell stored.
        let has_news = expected.has_written
            || expected.writes.is_some_and(|it| !it.is_empty())
            || inherited != self.identity.state().inherited;
        let mut earlier = None;
        if !has_check_in || expected.check_in.is_none() || has_news {
            let mut own = self.store.check_ins(self.store.cell).await?;
            own.retain(|it| it.host == self.store.host);
            let super::Tally { disk, serial, .. } = self.identity.state().tally;
            if own.iter().all(|it| it.serial < serial) && serial > 0 {
                return self.void_mark(record).await;
            }
            let is_removed = own.iter().any(|it| it.disk == disk && it.run.is_none());
            self.identity.state().is_removed |= is_removed;
            earlier = Some(own);
        }
        if let Some(anchor) = lost {
            let path = layout::path(self.store.cell, anchor.batch);
            return Ok(Verdict::Incomplete(format!(
                "cannot find batches of the results feed, such as the latest, {path}. The store may \
                 have been restored from a backup"
            )));
        }
        if let Some(earlier) = earlier {
            // A full store can still be read, so a failure only has this tried again in the next round.
            if self.attempt_all(self.check_in(founding, &earlier)).await.is_some() {
                self.store.forget_writes_before(began);
                self.identity.state().inherited = inherited;
            }
        }
        Ok(Verdict::Right)
    }

    /// Something that the store lacks although it has its mark. A copy brings the mark and the feed long before the last
    /// of the matches.
    async fn first_missing_from_copy(&self) -> Result<Option<String>> {
        // A store in use that has also lost the check-in has gone back, perhaps to a release that stored no end.
        if !self.store.has_end().await?
            && (!self.store.is_confirmed() || self.store.has_check_in().await?)
        {
            return Ok(Some(self.store.end_path()));
        }
        let (mut paths, was_emptied) = (Vec::new(), self.identity.state().was_emptied);
        let now = ironfield_server_net::clock::unix_s();
        let age = |it: &Anchor| Duration::from_secs(now.saturating_sub(it.stored_unix_s));
        let is_kept =
            |it: &Anchor| self.retention.is_none_or(|kept| age(it) + STATUS_OLDER_BY < kept);
        let anchor = self.store.proof.expected().anchor.filter(|it| was_emptied && is_kept(it));
        if let Some(anchor) = anchor
            && let Lookup::Found(json) = self.store.peek(anchor.batch, 0).await?
        {
            let status = |event| match event {
                FeedEvent::Result { status } if status.cut_off.is_none() => {
                    Some(layout::path(self.store.cell, Name::Status(status.id)))
                }
                _ => None,
            };
            let Batch { events, .. } = read_json(json).await?;
            paths.extend(events.into_iter().filter_map(status).take(RESULTS_LOOKED_FOR));
        }
        let are_there = try_join_all(paths.iter().map(|it| self.store.has(it.clone()))).await?;
        Ok(paths.into_iter().zip(are_there).find(|(_, is_there)| !is_there).map(|(path, _)| path))
    }

    async fn check_in(&self, founding: u64, earlier: &[CheckIn]) -> Result<()> {
        if self.store.proof.expected().check_in.is_none() {
            let end = self.store.put_empty(self.store.end_path());
            let (recorded, end) = tokio::join!(self.store.record_founding(founding), end);
            self.store.proof.expected().has_end |= end.is_ok();
            recorded?;
        }
        let serial = earlier.iter().map(|it| it.serial).max().unwrap_or(0) + 1;
        let run = Some(Run { stream: self.feed.stream(), retention: self.retention });
        let disk = self.identity.state().tally.disk;
        let check_in = CheckIn { host: self.store.host, serial, disk, run };
        let had_written = std::mem::take(&mut self.store.proof.expected().has_written);
        if let Err(error) = self.store.put_check_in(check_in).await {
            self.store.proof.expected().has_written |= had_written;
            return Err(error);
        }
        self.store.proof.expected().check_in = Some(check_in.path(self.store.cell));
        self.identity.state().tally.serial = serial;
        self.store.delete_check_ins(earlier).await
    }

    /// Replaces the mark of a store that has gone back, so that the hosts which cannot tell stop using it too.
    async fn void_mark(&self, record: &Record) -> Result<Verdict> {
        tracing::error!("the store has lost this host's latest writes");
        let origin = format!("{} is void", record.mark);
        let void = Mark::derived(&self.identity.home.cluster, &origin, record.count());
        self.attempt(self.store.replace_mark(void)).await;
        Ok(Verdict::Incomplete("finds that the store has been restored from a backup".into()))
    }
}
