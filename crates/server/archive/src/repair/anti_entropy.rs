//! Compares this host's folder with the others, and copies whatever too few machines or zones have.
//!
//! Nothing is ever deleted here, so a wrong answer from a peer can cost space but not an object.

use super::Repair;
use crate::cell::Cell;
use crate::pacer::Pacer;
use crate::system::blocking;
use anyhow::{Context, Result};
use futures_util::future::try_join_all;
use futures_util::{StreamExt, TryStreamExt, stream};
use ironfield_core_archive::layout::Partition;
use ironfield_core_archive::{Holding, Keeper, Name};
use ironfield_protocol::NodeId;
use ironfield_server_net::clock::now;
use std::time::Duration;

/// How many copies are sent at once. Copying a small object mostly waits for a sync, so one at a
/// time would be slow.
const COPIES_AT_ONCE: usize = 4;
pub const COPY_BYTES_PER_S: f64 = 20e6;

/// A new object has normally reached all of its hosts within this time.
const SETTLING_TIME: Duration = Duration::from_secs(2);

/// A copy that should be made.
type Missing = (Name, NodeId);

impl Repair {
    /// Whether some object has too few copies in two checks in a row. One check is not enough,
    /// because an object that is just being stored has too few for a moment.
    pub(super) async fn stays_short(
        &self,
        cell: &impl Cell,
        keepers: &[Keeper],
        partition: Partition,
    ) -> Result<bool> {
        let mut before = self.missing_copies(cell, keepers, partition).await?;
        if before.is_empty() {
            return Ok(false);
        }
        before.sort_unstable();
        tokio::time::sleep(SETTLING_TIME).await;
        for missing in self.missing_copies(cell, keepers, partition).await? {
            if before.binary_search(&missing).is_ok()
                && self.live_date(cell, missing.0).await?.is_some()
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Succeeds once each object that this host had in the partition is on enough machines and zones.
    pub(super) async fn restore_copies(
        &self,
        cell: &impl Cell,
        keepers: &[Keeper],
        partition: Partition,
    ) -> Result<()> {
        let mut missing = self.missing_copies(cell, keepers, partition).await?;
        fastrand::shuffle(&mut missing);
        // The first failure ends the attempt.
        missing.sort_by_cached_key(|&(_, host)| self.custody.core().monitor.is_full(host));
        let pacer = Pacer::default();
        let copies = stream::iter(missing).map(|missing| self.copy(cell, missing, &pacer));
        copies.buffer_unordered(COPIES_AT_ONCE).try_collect().await
    }

    async fn missing_copies(
        &self,
        cell: &impl Cell,
        keepers: &[Keeper],
        partition: Partition,
    ) -> Result<Vec<Missing>> {
        let names = self.store.list(partition).await?;
        let own = blocking(move || Ok(Holding::new(partition, names))).await?;
        let (summary, me) = (&own.summary(), cell.me());
        let compare = |keeper: Keeper| async move {
            if keeper.id == me {
                return anyhow::Ok((keeper, None));
            }
            let difference = cell.compare(keeper.id, summary).await;
            let difference = difference.with_context(|| format!("host {}", keeper.id))?;
            Ok((keeper, Some(difference)))
        };
        let mut hosts = try_join_all(keepers.iter().cloned().map(compare)).await?;
        hosts
            .iter_mut()
            .for_each(|(it, _)| it.is_suspect = self.custody.core().monitor.is_full(it.id));
        Ok(blocking(move || Ok(own.plan(hosts))).await?)
    }

    async fn copy(&self, cell: &impl Cell, (name, host): Missing, pacer: &Pacer) -> Result<()> {
        let Some(archived_unix_s) = self.live_date(cell, name).await? else { return Ok(()) };
        // Another holder may have been quicker.
        if cell.checksum_of(host, name).await?.found().is_some() {
            return Ok(());
        }
        let blob = self.store.get(name).await?.found().context("a file was damaged or deleted")?;
        pacer.book(Duration::from_secs_f64(blob.size() as f64 / COPY_BYTES_PER_S)).await;
        cell.repair(host, name, blob, archived_unix_s)
            .await
            .with_context(|| format!("host {host}"))?;
        metrics::counter!("ironfield_archive_copies_restored_total").increment(1);
        Ok(())
    }

    /// When the object was first archived, unless it has expired or is gone.
    pub(super) async fn live_date(&self, cell: &impl Cell, name: Name) -> Result<Option<u64>> {
        let date = self.store.in_folder(move |folder| folder.archived_unix_s(name)).await?;
        let keepers = cell.keepers();
        Ok(date.filter(|&date| !self.custody.core().is_expired(now(), &keepers, name, date)))
    }
}
