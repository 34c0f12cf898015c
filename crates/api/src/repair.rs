//! Brings a folder archive back to three copies after a machine is lost or replaced.
//!
//! Each folder has a random mark. When the marks in the cell change, every host goes through its own
//! folder, slowly, and offers whatever has too few copies to hosts that lack it.

use crate::archive::{Name, Stored};
use crate::question::{Question, rendezvous};
use crate::{Host, Node, Result};
use futures_util::{StreamExt, TryStreamExt};
use ironfield_protocol::{NodeId, NodeInfo};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

const COPIES: usize = 3;
const LOOK_EVERY: Duration = Duration::from_secs(5);

/// A host that is only restarting keeps its folder, so its copies still count.
const LOST_AFTER: Duration = Duration::from_secs(60);

/// 2,500 objects checked a second, and 20 MB copied.
const CHECKED_AT_ONCE: usize = 250;
const CHECK_GAP: Duration = Duration::from_millis(100);
const COPY_BYTES_PER_S: f64 = 20e6;

impl Node {
    pub(crate) async fn keep_repairing(&self) {
        let Some(host) = self.host.as_ref().filter(|host| host.archive.is_folder()) else { return };
        let (mut heard, mut repaired_for) = (BTreeMap::<NodeId, (u64, Instant)>::new(), Vec::new());
        let started = Instant::now();
        loop {
            tokio::time::sleep(LOOK_EVERY).await;
            let mut hosts = self.own_hosts();
            for (peer, mark) in hosts.iter().zip(self.ask_each(&hosts, &Mark).await) {
                heard.extend(mark.map(|mark| (peer.id, (mark, Instant::now()))));
            }
            let silence = |id| heard.get(&id).map_or(started, |&(_, at)| at).elapsed();
            hosts.retain(|peer| silence(peer.id) < LOST_AFTER);
            let marks = hosts.iter().map(|peer| (peer.id, heard.get(&peer.id).map(|it| it.0)));
            let marks: Vec<_> = marks.collect();
            if marks == repaired_for {
                continue;
            }
            match self.repair(host, &hosts).await {
                Ok(()) => {
                    repaired_for = marks;
                    host.is_repairing.store(false, Relaxed);
                }
                Err(error) => tracing::warn!(%error, "cannot check the archive's copies yet"),
            }
        }
    }

    async fn repair(&self, host: &Host, hosts: &[NodeInfo]) -> Result<()> {
        let mut batches = host.archive.everything()?.try_chunks(CHECKED_AT_ONCE);
        while let Some(batch) = batches.next().await {
            let batch = batch.map_err(|failure| failure.1)?;
            let question = Holds(batch.iter().map(|stored| stored.name).collect());
            let answers =
                self.ask_each(hosts, &question).await.into_iter().collect::<Result<Vec<_>>>()?;
            for (at, stored) in batch.into_iter().enumerate() {
                let holds = |answer: &Vec<bool>| answer.get(at) == Some(&true);
                let holders = hosts.iter().zip(&answers).filter(|(_, answer)| holds(answer));
                for keeper in new_keepers(stored.name, hosts, holders.map(|(peer, _)| peer)) {
                    self.copy(host, stored, keeper).await?;
                }
            }
            tokio::time::sleep(CHECK_GAP).await;
        }
        Ok(())
    }

    async fn copy(&self, host: &Host, stored: Stored, keeper: &NodeInfo) -> Result<()> {
        let Some(bytes) = host.archive.get(&stored.name).await? else { return Ok(()) };
        host.is_repairing.store(true, Relaxed);
        tokio::time::sleep(Duration::from_secs_f64(bytes.len() as f64 / COPY_BYTES_PER_S)).await;
        self.offer(keeper, stored.name, bytes, Some(stored.unix_s)).await
    }
}

/// Every holder picks the same ones, so that between them they make no copy too many.
fn new_keepers<'a>(
    name: Name,
    hosts: &'a [NodeInfo],
    holders: impl Iterator<Item = &'a NodeInfo>,
) -> Vec<&'a NodeInfo> {
    let mut machines: BTreeSet<_> = holders.map(|holder| &holder.machine).collect();
    if machines.len() >= COPIES {
        return Vec::new();
    }
    let (mut candidates, subject) = (hosts.iter().collect::<Vec<_>>(), format!("{name:?}"));
    candidates.sort_by_cached_key(|host| rendezvous(subject.as_bytes(), &host.id.0.to_be_bytes()));
    candidates.retain(|host| machines.len() < COPIES && machines.insert(&host.machine));
    candidates
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Mark;

impl Question for Mark {
    const NAME: &str = "mark";
    type Answer = u64;

    async fn answer(self, node: &Node) -> Result<u64> {
        node.host()?.archive.mark().await
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Holds(Vec<Name>);

impl Question for Holds {
    const NAME: &str = "holds";
    type Answer = Vec<bool>;

    async fn answer(self, node: &Node) -> Result<Vec<bool>> {
        let mut held = Vec::new();
        for name in &self.0 {
            held.push(node.host()?.archive.holds(name).await?);
        }
        Ok(held)
    }
}
