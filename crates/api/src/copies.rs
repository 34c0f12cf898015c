//! Makes a folder archive outlive its machine, and keeps it from growing for ever.
//!
//! Nobody tells us whether hosts share the folder. So each object is offered to two more hosts, who
//! find that they have it already if they do, and a read that misses here asks the rest of the cell.

use crate::archive::Name;
use crate::question::Question;
use crate::{Error, Node, Result};
use bytes::Bytes;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use ironfield_protocol::api::ProblemCode;
use ironfield_protocol::{Digest, NodeId, NodeInfo};
use serde::{Deserialize, Serialize};
use std::time::Duration;

const SWEEP_EVERY_MAX: Duration = Duration::from_secs(6 * 3600);

pub enum Search {
    Found(Bytes),
    /// `silent` hosts could not say whether they have it.
    Missing {
        silent: usize,
    },
}

impl Search {
    /// "Not found" is said only if everyone who might have it has looked.
    pub fn found_or(self, otherwise: Error) -> Result<Bytes> {
        match self {
            Search::Found(bytes) => Ok(bytes),
            Search::Missing { silent: 1.. } if otherwise.code() == ProblemCode::NotFound => {
                Err(Error::unavailable(
                    "no such match is live, and part of the archive is out of reach",
                ))
            }
            Search::Missing { .. } => Err(otherwise),
        }
    }
}

impl Node {
    /// Succeeds once losing any one machine cannot lose the object.
    pub(crate) async fn store(&self, name: &Name, bytes: Bytes, keepers: &[NodeId]) -> Result<()> {
        let archive = &self.host()?.archive;
        archive.put(name, bytes.clone()).await?;
        if !archive.is_folder() {
            return Ok(());
        }
        let mut others = self.own_hosts();
        // A cell that is all on one machine has nowhere safer, and must still let matches go.
        let is_alone = others.iter().all(|host| host.machine == self.info.machine);
        others.retain(|host| {
            if is_alone { host.id != self.info.id } else { host.machine != self.info.machine }
        });
        others.sort_by_key(|host| (self.liveness.suspects(host), !keepers.contains(&host.id)));
        let mut failure = Error::unavailable("there is no other machine to keep a copy");
        for pair in others.chunks(2) {
            let offers = pair.iter().map(|host| self.offer(host, *name, bytes.clone(), None));
            let results = futures_util::future::join_all(offers).await;
            match results.into_iter().reduce(Result::or).expect("a chunk is never empty") {
                Ok(()) => return Ok(()),
                Err(error) => failure = error,
            }
        }
        Err(failure)
    }

    pub(crate) async fn offer(
        &self,
        host: &NodeInfo,
        name: Name,
        bytes: Bytes,
        first_stored_unix_s: Option<u64>,
    ) -> Result<()> {
        if self.ask(host, &Has(name, Digest::of(&bytes))).await? {
            return Ok(());
        }
        self.ask(host, &Keep { name, bytes, first_stored_unix_s }).await
    }

    pub(crate) async fn find(&self, name: &Name) -> Search {
        let question = Fetch(*name);
        let mut silent = match self.ask(&self.info, &question).await {
            Ok(Some(bytes)) => return Search::Found(bytes),
            here => usize::from(here.is_err()),
        };
        let others = self.archive_keepers().into_iter().filter(|host| host.id != self.info.id);
        let others: Vec<_> = others.collect();
        let mut answers: FuturesUnordered<_> =
            others.iter().map(|host| self.ask(host, &question)).collect();
        while let Some(answer) = answers.next().await {
            match answer {
                Ok(Some(bytes)) => return Search::Found(bytes),
                other => silent += usize::from(other.is_err()),
            }
        }
        Search::Missing { silent }
    }

    /// The hosts that between them see all of the cell's archive.
    pub(crate) fn archive_keepers(&self) -> Vec<NodeInfo> {
        match self.host().is_ok_and(|host| host.archive.is_folder()) {
            true => self.own_hosts(),
            false => vec![self.info.clone()],
        }
    }

    pub(crate) async fn keep_expiring(&self, section: &str, retention: Duration) {
        let Ok(host) = self.host() else { return };
        loop {
            // At random, so that hosts which share an archive do not all list it together.
            let gap = SWEEP_EVERY_MAX.min(retention / 2);
            tokio::time::sleep(gap.mul_f64(0.5 + fastrand::f64())).await;
            let before = ironfield_net::clock::unix_s().saturating_sub(retention.as_secs());
            match host.archive.expire(section, before).await {
                Ok(0) => {}
                Ok(deleted) => tracing::info!(section, deleted, "expired old parts of the archive"),
                Err(error) => tracing::warn!(section, %error, "cannot expire the archive"),
            }
        }
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Has(Name, Digest);

impl Question for Has {
    const NAME: &str = "has";
    type Answer = bool;

    async fn answer(self, node: &Node) -> Result<bool> {
        Ok(node.host()?.archive.get(&self.0).await?.is_some_and(|kept| Digest::of(&kept) == self.1))
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Keep {
    name: Name,
    bytes: Bytes,
    first_stored_unix_s: Option<u64>,
}

impl Question for Keep {
    const NAME: &str = "keep";
    type Answer = ();

    async fn answer(self, node: &Node) -> Result<()> {
        let archive = &node.host()?.archive;
        archive.put(&self.name, self.bytes).await?;
        if let Some(unix_s) = self.first_stored_unix_s {
            archive.backdate(&self.name, unix_s).await;
        }
        Ok(())
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Fetch(Name);

impl Question for Fetch {
    const NAME: &str = "fetch";
    type Answer = Option<Bytes>;

    async fn answer(self, node: &Node) -> Result<Option<Bytes>> {
        node.host()?.archive.get(&self.0).await
    }
}
