//! What a host looks for and records in a store that has the cell's mark.

use super::verdict::Verdict;
use crate::store::{Anchor, CheckIn, Run};
use crate::{Archive, Cell, Result, layout};
use ironfield_protocol::NodeId;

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
        anchors: Vec<Anchor>,
    ) -> Result<Verdict> {
        let Some(founding) = cell.founding() else { return Ok(Verdict::Unknown) };
        // If all of a cell's disks are wiped, only its store shows that it is not new. The cell must hear that before
        // this host calls anything absent.
        if !self.has_checked_founding() {
            if self.store.foundings().await?.iter().any(|&other| other != founding) {
                cell.note_refounding(founding).await?;
            }
            self.identity.state().has_checked_founding = true;
        }
        let own = self.store.proof.expected().anchor;
        let lost = self.store.first_lost(own.into_iter().chain(anchors).collect());
        let (lost, has_check_in) = tokio::try_join!(lost, self.store.has_check_in())?;
        let expected = self.store.proof.expected().clone();
        let mut earlier = None;
        if !has_check_in || expected.check_in.is_none() || expected.has_written {
            let mut own = self.store.check_ins(self.store.cell).await?;
            own.retain(|it| it.host == self.store.host);
            let super::Tally { disk, serial } = self.identity.state().tally;
            if own.iter().all(|it| it.serial < serial) && serial > 0 {
                return self.void_mark().await;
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
            self.attempt(self.check_in(founding, &earlier)).await;
        }
        Ok(Verdict::Right)
    }

    async fn check_in(&self, founding: u64, earlier: &[CheckIn]) -> Result<()> {
        if self.store.proof.expected().check_in.is_none() {
            self.store.record_founding(founding).await?;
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
    async fn void_mark(&self) -> Result<Verdict> {
        tracing::error!("the store lacks this host's latest check-in, so it has lost writes");
        self.attempt(self.store.replace_mark(self.new_mark())).await;
        Ok(Verdict::Incomplete("finds that the store has been restored from a backup".into()))
    }
}
