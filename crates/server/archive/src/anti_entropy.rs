//! Compares this host's folder with the others, and copies whatever too few machines have.
//!
//! Nothing is ever deleted here, so a wrong answer from a peer can cost space but not an object.

use crate::inventory::fingerprints;
use crate::layout::Partition;
use crate::{Archive, Blob, Cell, Difference, Name, Pacer, Result, Summary, blocking};
use anyhow::Context;
use futures_util::future::try_join_all;
use futures_util::{StreamExt, TryStreamExt, stream};
use ironfield_core_archive::{COPIES_WANTED, Keeper};
use ironfield_protocol::{NodeId, frame};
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

    /// Succeeds once each object that this host had in the partition is on enough machines.
    pub(crate) async fn restore_copies(
        &self,
        cell: &impl Cell,
        keepers: &[Keeper],
        partition: Partition,
    ) -> Result<()> {
        let mut missing = self.missing_copies(cell, keepers, partition).await?;
        fastrand::shuffle(&mut missing);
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
        holdings.sort_by_cached_key(|(keeper, _)| {
            (self.monitor.is_full(keeper.id), rank(partition, keeper.id))
        });
        Ok(blocking(move || Ok(plan(&names, &prints, &holdings))).await?)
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
        self.store.put_copy(name, blob, archived_unix_s).await
    }

    /// The folder may share its disk with the data directory, so repair stays well clear of the reserve.
    pub(crate) async fn ensure_room(&self, bytes: u64) -> Result<()> {
        let free = self.store.in_folder(|folder| folder.free_bytes()).await?;
        let kept = self.store.reserve_bytes / 2 * 3;
        anyhow::ensure!(free >= kept + bytes, "its disk has no room for more copies");
        Ok(())
    }

    /// When the object was first archived, unless it has expired or is gone.
    pub(crate) async fn live_date(&self, cell: &impl Cell, name: Name) -> Result<Option<u64>> {
        let date = self.store.in_folder(move |folder| folder.archived_unix_s(name)).await?;
        Ok(date.filter(|&date| !self.is_expired(cell, name, date)))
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
fn plan(names: &[Name], prints: &[u64], holdings: &[(Keeper, Option<Difference>)]) -> Vec<Missing> {
    let (mut missing, mut machines) = (Vec::new(), Vec::new());
    for (&name, &fingerprint) in names.iter().zip(prints) {
        machines.clear();
        for (keeper, difference) in holdings {
            let has_it = difference.as_ref().is_none_or(|difference| difference.has(fingerprint));
            if has_it && !machines.contains(&&keeper.machine) {
                machines.push(&keeper.machine);
            }
        }
        for (keeper, _) in holdings {
            if machines.len() < COPIES_WANTED && !machines.contains(&&keeper.machine) {
                machines.push(&keeper.machine);
                missing.push((name, keeper.id));
            }
        }
    }
    missing
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Host 1 has an object, and so do the hosts whose machine has a capital letter.
    fn new_keepers(machines: &str) -> Vec<u32> {
        let names = [Name::Batch { stream: 1, number: 0 }];
        let prints = fingerprints(&names);
        let summary = Summary::new(Partition::Stream(ironfield_protocol::CellId(0), 1), &prints);
        let holding = |(id, letter): (u32, char)| {
            let machine = letter.to_ascii_lowercase().into();
            let theirs = if letter.is_uppercase() { &names[..] } else { &[] };
            let keeper = Keeper { id: NodeId(id), machine, is_suspect: false, is_leaving: false };
            (keeper, (id != 1).then(|| summary.difference(theirs)))
        };
        let holdings: Vec<_> = (1..).zip(machines.chars()).map(holding).collect();
        plan(&names, &prints, &holdings).iter().map(|(_, host)| host.0).collect()
    }

    #[test]
    fn copies_are_added_until_three_machines_have_one() {
        assert_eq!(new_keepers("Abcd"), [2, 3]);
        assert_eq!(new_keepers("AbcD"), [2]);
        assert_eq!(new_keepers("AbCD"), [0; 0]);
        assert_eq!(new_keepers("AAAbbc"), [4, 6]);
        assert_eq!(new_keepers("Ab"), [2]);
    }
}
