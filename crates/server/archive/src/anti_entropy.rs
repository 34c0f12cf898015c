//! Compares this host's folder with the others, and copies whatever too few machines or zones have.
//!
//! Nothing is ever deleted here, so a wrong answer from a peer can cost space but not an object.

use crate::inventory::fingerprints;
use crate::layout::Partition;
use crate::{Archive, Blob, Cell, Difference, Name, Pacer, Result, Summary, blocking};
use anyhow::Context;
use futures_util::future::try_join_all;
use futures_util::{StreamExt, TryStreamExt, stream};
use ironfield_core_archive::{Keeper, missing_copies};
use ironfield_protocol::{NodeId, frame};
use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::time::Duration;

/// How many copies are sent at once. Copying a small object mostly waits for a sync, so one at a
/// time would be slow.
const COPIES_AT_ONCE: usize = 4;
pub const COPY_BYTES_PER_S: f64 = 20e6;

/// A new object has normally reached all of its hosts within this time.
const SETTLING_TIME: Duration = Duration::from_secs(2);

/// A copy that should be made.
type Missing = (Name, NodeId);

impl Archive {
    /// Whether some object has too few copies in two checks in a row. One check is not enough,
    /// because an object that is just being stored has too few for a moment.
    pub(crate) async fn stays_short(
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

    /// Puts each object that this host has in the partition on enough machines and zones, and returns whether it
    /// could. A host that fails to take a copy joins the `failures`. Those get no more, and hold up no other.
    pub(crate) async fn restore_copies(
        &self,
        cell: &impl Cell,
        keepers: &[Keeper],
        partition: Partition,
        failures: &mut BTreeMap<NodeId, anyhow::Error>,
    ) -> Result<bool> {
        let mut missing = self.missing_copies(cell, keepers, partition).await?;
        fastrand::shuffle(&mut missing);
        missing.sort_by_key(|&(_, host)| host);
        let pacer = Pacer::default();
        for of_host in missing.chunk_by(|one, next| one.1 == next.1) {
            let Entry::Vacant(failure) = failures.entry(of_host[0].1) else { continue };
            let copies = stream::iter(of_host.to_vec()).map(|it| self.copy(cell, it, &pacer));
            if let Err(error) = copies.buffer_unordered(COPIES_AT_ONCE).try_collect::<()>().await {
                failure.insert(error);
            }
        }
        Ok(missing.iter().all(|(_, host)| !failures.contains_key(host)))
    }

    async fn missing_copies(
        &self,
        cell: &impl Cell,
        keepers: &[Keeper],
        partition: Partition,
    ) -> Result<Vec<Missing>> {
        let names = self.store.list(partition).await?;
        let (prints, names) = blocking(move || Ok((fingerprints(&names), names))).await?;
        let (summary, me) = (&Summary::new(partition, &prints), cell.me());
        let compare = |keeper: Keeper| async move {
            if keeper.id == me {
                return anyhow::Ok((keeper, None));
            }
            let difference = cell.compare(keeper.id, summary).await;
            let difference = difference.with_context(|| format!("host {}", keeper.id))?;
            Ok((keeper, Some(difference)))
        };
        let mut holdings = try_join_all(keepers.iter().cloned().map(compare)).await?;
        holdings.sort_by_cached_key(|(keeper, _)| rank(partition, keeper.id));
        holdings.iter_mut().for_each(|(it, _)| it.is_suspect = self.monitor.is_full(it.id));
        Ok(blocking(move || Ok(plan(&names, &prints, holdings))).await?)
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

    /// Stores a copy that repair has sent. New objects need no such room, since storing them frees their
    /// segments.
    pub async fn take_repair(&self, name: Name, blob: Blob, archived_unix_s: u64) -> Result<()> {
        self.ensure_room(blob.size()).await?;
        self.store.put_copy(name, blob.clone(), archived_unix_s).await?;
        self.note_arrival(name, blob).await;
        Ok(())
    }

    /// The free space that further copies leave. They may share the data directory's disk, so that is well over its reserve.
    pub(crate) fn kept_free_by_copies(&self) -> u64 {
        self.store.reserve_bytes / 2 * 3
    }

    pub(crate) async fn ensure_room(&self, bytes: u64) -> Result<()> {
        let free = self.store.in_folder(|folder| folder.free_bytes()).await?;
        let kept = self.kept_free_by_copies();
        anyhow::ensure!(free >= kept + bytes, "its disk has no room for more copies");
        Ok(())
    }

    /// When the object was first archived, unless it has expired or is gone.
    pub(crate) async fn live_date(&self, cell: &impl Cell, name: Name) -> Result<Option<u64>> {
        let date = self.store.in_folder(move |folder| folder.archived_unix_s(name)).await?;
        Ok(match date {
            Some(date) if self.is_expired(cell, name, date).await => None,
            date => date,
        })
    }
}

/// Ranks a host as a target for a partition's new copies, by rendezvous hashing. Every holder of an
/// object puts the hosts in the same order, so together they make no more copies than are needed,
/// and a partition's objects stay together.
fn rank(partition: Partition, host: NodeId) -> [u8; 32] {
    let mut bytes = Vec::new();
    frame::put_value(&mut bytes, &(partition, host));
    blake3::hash(&bytes).into()
}

/// Returns the copies that should be made. `holdings` lists the hosts in the order in which they
/// get new copies, each with how its folder differs from ours. For this host that is `None`.
fn plan(
    names: &[Name],
    prints: &[u64],
    holdings: Vec<(Keeper, Option<Difference>)>,
) -> Vec<Missing> {
    let (keepers, differences): (Vec<_>, Vec<_>) = holdings.into_iter().unzip();
    let of_object = |(&name, &fingerprint): (&Name, &u64)| {
        let has_it = |host: usize| differences[host].as_ref().is_none_or(|it| it.has(fingerprint));
        missing_copies(&keepers, has_it).into_iter().map(move |host| (name, host))
    };
    names.iter().zip(prints).flat_map(of_object).collect()
}
