//! Carries the records of cells between nodes, where etcd's watches are not enough.

use crate::health::CheckHealth;
use crate::health::report::GetReport;
use crate::monitor::CellMonitor;
use futures_util::{StreamExt, stream};
use ironfield_protocol::CellId;
use ironfield_protocol::api::Cluster;
use ironfield_server_membership::CellRecord;
use ironfield_server_rpc::{Error, Result, Rpc};
use serde::{Deserialize, Serialize};
use std::time::Duration;
use tokio::time::Instant;
use tokio::time::timeout;

const CHECK_EVERY: Duration = Duration::from_millis(250);

/// How often a cell that could not be told is tried again.
const RETRY_EVERY: Duration = Duration::from_secs(5);

/// How long an answer about all cells waits for etcd, before it is given with the cells that are known.
const CONFIRM_TIMEOUT: Duration = Duration::from_secs(2);

const CELLS_AT_ONCE: usize = 8;

impl CellMonitor {
    /// Sees to it that every other cell has this one's record, and those of the cells that it has retired.
    /// One that is cut off from etcd would otherwise leave this cell's matches out of its answers.
    pub(crate) async fn keep_announcing_cell(&self) {
        let (mut told, mut untold, mut due) = (Vec::new(), Vec::new(), Instant::now());
        loop {
            tokio::time::sleep(CHECK_EVERY).await;
            let (view, own) = (self.membership.view(), self.info.cell);
            let ours = view.inherited_cells().into_iter().chain([own]);
            let news = Vec::from_iter(ours.filter_map(|it| Some((it, view.record(it)?.version))));
            if news != told {
                // A cell that is listed later has read all of this in etcd.
                (told, untold, due) = (news, view.cells(), Instant::now());
            }
            if !untold.is_empty() && Instant::now() >= due && self.speaks_for_cell() {
                let question = &HasVersions(told.clone());
                let tell = |cell| async move {
                    self.announce_to(cell, question).await.err().map(|_| cell)
                };
                let outcomes = stream::iter(untold).map(tell).buffer_unordered(CELLS_AT_ONCE);
                untold = outcomes.filter_map(std::future::ready).collect().await;
                due = Instant::now() + RETRY_EVERY;
            }
        }
    }

    /// Asks the confirmed cells whether this new one lacks any cell that etcd has lost. Never returns.
    pub(crate) async fn keep_asking_older_cells(&self) {
        loop {
            tokio::time::sleep(CHECK_EVERY).await;
            // One that has just returned from an outage may lack a cell too.
            let ask = |cell| async move { self.call_cell(cell, &CheckHealth).await.ok() };
            let answers = stream::iter(self.membership.view().cells_to_ask()).map(ask);
            let answers = answers.buffer_unordered(CELLS_AT_ONCE).filter_map(std::future::ready);
            let known = answers.map(|Cluster { cells, .. }| cells).concat().await;
            if !known.is_empty() {
                self.membership.update(|view| view.compare_cells(&known));
            }
        }
    }

    /// Whether this is the lowest host that runs.
    pub fn speaks_for_cell(&self) -> bool {
        let mut hosts = self.own_hosts().into_iter();
        let first = hosts.find(|it| self.is_me(it) || !self.membership.liveness().suspects(it));
        first.is_some_and(|it| self.is_me(&it))
    }

    async fn announce_to(&self, cell: CellId, question: &HasVersions) -> Result<()> {
        if self.call_cell(cell, question).await? {
            return Ok(());
        }
        self.call_cell(cell, &TakeRecords(self.membership.view().records())).await
    }

    /// Reads the list of cells from etcd, and returns whether the view now has every cell.
    ///
    /// A node that has not reached etcd may have missed a new cell. And if etcd has lost its data, a cell
    /// that is added meanwhile finds none of the older ones there.
    pub async fn confirm_cells(&self) -> bool {
        self.membership.view().registry_error.is_none()
            && matches!(timeout(CONFIRM_TIMEOUT, self.refresh_cells()).await, Ok(Ok(())))
            && self.membership.view().knows_a_confirmed_cell()
    }

    /// Learns which cells and regions there are at this moment, as it must before it denies one.
    pub async fn refresh_cells(&self) -> Result<()> {
        let (view, own) = (self.membership.view(), self.info.cell);
        if self.host.is_none() && view.record(own).is_none() {
            let region = self.call_cell(own, &GetReport).await?.region;
            self.membership.update(|view| {
                view.region_of_hosts = region;
                false
            });
        }
        if !view.is_only_cell() {
            let records = match view.me().has_registry {
                true => ReadRegistry.handle(self).await?,
                false => self.call_cell(own, &ReadRegistry).await?,
            };
            self.membership.update(|view| view.merge_records(records));
        }
        Ok(())
    }
}

/// Asks a host whether it has these cells' records, in these versions or later ones.
#[derive(Clone, Serialize, Deserialize)]
pub struct HasVersions(Vec<(CellId, u64)>);

impl Rpc for HasVersions {
    const NAME: &str = "has-records";
    type Server = CellMonitor;
    type Response = bool;

    async fn handle(self, node: &CellMonitor) -> Result<bool> {
        let view = node.membership.view();
        Ok(self
            .0
            .iter()
            .all(|&(cell, least)| view.record(cell).is_some_and(|it| it.version >= least)))
    }
}

/// Gives a host all the caller's records, since whoever knows one must know all earlier ones.
#[derive(Clone, Serialize, Deserialize)]
pub struct TakeRecords(Vec<CellRecord>);

impl Rpc for TakeRecords {
    const NAME: &str = "take-records";
    type Server = CellMonitor;
    type Response = ();

    async fn handle(self, node: &CellMonitor) -> Result<()> {
        node.membership.update(|view| view.merge_records(self.0));
        Ok(())
    }
}

/// Has a node read etcd, and give all its records.
#[derive(Clone, Serialize, Deserialize)]
pub struct ReadRegistry;

impl Rpc for ReadRegistry {
    const NAME: &str = "read-registry";
    type Server = CellMonitor;
    type Response = Vec<CellRecord>;

    async fn handle(self, node: &CellMonitor) -> Result<Vec<CellRecord>> {
        let failed =
            |why| Error::caused_by("etcd cannot say which cells and regions there are", why);
        node.registry.refresh().await.map_err(failed)?;
        Ok(node.membership.view().records())
    }
}
