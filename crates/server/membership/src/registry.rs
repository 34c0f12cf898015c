//! The registry: the keys in etcd through which cells find each other.
//!
//! ```text
//! /ironfield/nodes/<cell>/<node>   a member's Entry, which only that cell watches
//! /ironfield/cells/<cell>          a CellRecord, written once the cell is founded (see `listing`)
//! /ironfield/cells/roster          the cells of the last write-back that took several requests
//! ```
//!
//! etcd may come back empty or from an old backup, so a key that it lacks means nothing, and hosts
//! write back the records that they know. A record that the cluster has not signed counts as
//! lacking. There are no leases, so a cluster that does not change writes nothing to etcd.

mod published;

use crate::etcd::Etcd;
use crate::signed::Secrets;
use crate::{CellRecord, Membership, Ousted, View};
use anyhow::{Context, Result, ensure};

use ironfield_protocol::{CellId, NodeId};
use published::Published;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::Instant;

const CELLS: &str = "/ironfield/cells/";
const ROSTER: &str = "/ironfield/cells/roster";

const RETRY_MIN: Duration = Duration::from_millis(250);
const RETRY_MAX: Duration = Duration::from_secs(2);

const WARN_EVERY: Duration = Duration::from_secs(60);

/// If a first read takes longer than this, etcd was down, and did not just start along with this node.
const OUTAGE_MIN: Duration = Duration::from_secs(2);

/// How long other cells may take to write themselves back: a request that times out, a pause, and a turn.
const WRITE_BACK_TIME: Duration = Duration::from_secs(10);

/// Hosts take turns to publish, in order of id, so that one write usually does for the whole cell.
const PUBLISH_STAGGER: Duration = Duration::from_millis(400);

/// How often the secrets are looked at. When they have changed, everything is read again.
const SECRETS_CHECK_EVERY: Duration = Duration::from_millis(250);

/// The pause after reading a record that is not signed. Its writer may be a node with other keys,
/// which will in turn overwrite what this one writes.
const PAUSE_AFTER_IGNORING: Duration = Duration::from_millis(400);

fn nodes_prefix(cell: CellId) -> String {
    format!("/ironfield/nodes/{cell}/")
}

fn node_key(cell: CellId, node: NodeId) -> String {
    format!("{}{node}", nodes_prefix(cell))
}

fn cell_key(cell: CellId) -> String {
    format!("{CELLS}{cell}")
}

/// This node's link to etcd, if it has one.
#[derive(Clone)]
pub struct Registry {
    membership: Membership,
    etcd: Option<Etcd>,
    secrets: Arc<dyn Fn() -> Secrets + Send + Sync>,
}

/// A cell's record that an operator's command is changing.
pub struct Draft<'a> {
    registry: &'a Registry,
    etcd: &'a Etcd,
    published: Published,
    pub record: CellRecord,
}

impl Draft<'_> {
    /// Writes the record as its next version. It fails if anybody else has written one meanwhile.
    pub async fn save(&mut self) -> Result<()> {
        self.record.version = self.record.version.saturating_add(1);
        let written =
            self.registry.write(self.etcd, &mut self.published, vec![self.record.clone()]);
        ensure!(written.await?, "the cell's record has just changed; give the command again");
        Ok(())
    }
}

impl Registry {
    /// Keeps `membership` and `etcd` in step for as long as the current Tokio runtime lives.
    /// `secrets` gives those that records are signed with at present.
    pub fn follow(
        membership: Membership,
        etcd: Option<Etcd>,
        secrets: impl Fn() -> Secrets + Send + Sync + 'static,
    ) -> Registry {
        let registry = Registry { membership, etcd: etcd.clone(), secrets: Arc::new(secrets) };
        if let Some(etcd) = etcd {
            tokio::spawn(registry.clone().follow_for_ever(etcd));
        }
        registry
    }

    /// Reads the record of `cell` afresh, in order to change it. It reads the others too, since whoever hears
    /// of a retirement must know the cells that were listed before it.
    pub async fn draft(&self, cell: CellId) -> Result<Draft<'_>> {
        self.draft_or(cell, None).await
    }

    /// The same, with a blank record if the cell has none.
    pub async fn draft_unlisted(&self, cell: CellId) -> Result<Draft<'_>> {
        let identity = self.membership.view().identity_of(cell, None);
        self.draft_or(cell, Some(CellRecord { identity, ..CellRecord::default() })).await
    }

    /// Brings the view's records of cells up to date.
    pub async fn refresh(&self) -> Result<()> {
        self.read_cells().await.map(drop)
    }

    async fn read_cells(&self) -> Result<(&Etcd, Published)> {
        let etcd = self.etcd.as_ref().context("this host has no `--etcd`")?;
        let mut published = Published::new((self.secrets)());
        published.take_cells(&self.membership, etcd.get_all(CELLS).await?)?;
        Ok((etcd, published))
    }

    async fn draft_or(&self, cell: CellId, blank: Option<CellRecord>) -> Result<Draft<'_>> {
        let (etcd, published) = self.read_cells().await?;
        let record = self.membership.view().record(cell).cloned().or(blank);
        let record = record.with_context(|| format!("cell {cell} has not been published"))?;
        let there = published.record(cell).map(|it| it.record.identity);
        ensure!(there.is_none_or(|it| it == record.identity), "it lists another cell {cell}");
        Ok(Draft { registry: self, etcd, published, record })
    }

    async fn follow_for_ever(self, etcd: Etcd) {
        let (mut pause, began, mut warned_at) = (RETRY_MIN, Instant::now(), Instant::now());
        metrics::gauge!("ironfield_registry_up").set(0);
        loop {
            let Err(error) = self.follow_until_keys_change(&etcd, began, &mut pause).await else {
                continue;
            };
            metrics::gauge!("ironfield_registry_up").set(0);
            let error = format!("{error:#}");
            if pause == RETRY_MIN || warned_at.elapsed() > WARN_EVERY {
                tracing::warn!(error, "cannot follow etcd; going on without");
                warned_at = Instant::now();
            }
            self.note_error(Some(error));
            etcd.try_next_endpoint();
            tokio::time::sleep(pause.mul_f64(0.5 + fastrand::f64())).await;
            pause = RETRY_MAX.min(pause * 2);
        }
    }

    /// Nobody waits for it, so nobody is woken.
    fn note_error(&self, error: Option<String>) {
        self.membership.update(|view| {
            view.registry_error = error;
            false
        });
    }

    async fn follow_until_keys_change(
        &self,
        etcd: &Etcd,
        began: Instant,
        pause: &mut Duration,
    ) -> Result<()> {
        let (membership, cell) = (&self.membership, self.membership.me().cell);
        let (mut published, mut local) = (Published::new((self.secrets)()), membership.subscribe());
        let (nodes, mut node_watch) = etcd.watch(&nodes_prefix(cell)).await?;
        let (cells, mut cell_watch) = etcd.watch(CELLS).await?;
        published.take_cells(membership, cells)?;
        // After an outage or a change of keys, an etcd that lists no cell does not show that this is the first.
        let is_first = membership.view().awaits_registry && membership.view().records.is_empty();
        if is_first && (began.elapsed() > OUTAGE_MIN || published.ignored > 0) {
            tracing::info!("etcd lists no cell; waiting for other cells to write themselves back");
            // Records come back one at a time, and any of them may show that this cell's number is taken.
            let until = tokio::time::Instant::now() + WRITE_BACK_TIME;
            while let Ok(changes) = tokio::time::timeout_at(until, cell_watch.next()).await {
                published.take_cells(membership, changes?)?;
            }
        }
        published.take_nodes(membership, nodes)?;
        // A node may not start under a number that is taken. One that is running only reports it,
        // since the record in etcd may be the mistake, and matches do not depend on etcd.
        membership.update(|view| {
            let is_first_read = std::mem::take(&mut view.awaits_registry);
            let must_stop = is_first_read && published.forbids_start(view);
            if let Some(conflict) = published.conflict(view).filter(|_| must_stop) {
                view.oust(Ousted::NumberTaken(conflict));
            }
            is_first_read
        });
        let mut publish_at = None;
        loop {
            if let records @ 1.. = std::mem::take(&mut published.ignored) {
                tracing::warn!(records, "ignoring records in etcd that no accepted key has signed");
                tokio::time::sleep(PAUSE_AFTER_IGNORING).await;
            }
            let conflict = published.conflict(&membership.view());
            membership.update(|view| {
                std::mem::replace(&mut view.registry_conflict, conflict.clone()) != conflict
            });
            let view = local.borrow_and_update().clone();
            let may_write = conflict.is_none() && view.ousted.is_none();
            if let Some(entry) = published.missing_entry(&view).filter(|_| may_write) {
                let key = node_key(cell, entry.info.id);
                etcd.put(&key, &published.secrets.sign(&key, &entry)?).await?;
                published.note_written(entry);
            }

            for id in published.take_removed(&view).into_iter().filter(|_| may_write) {
                etcd.delete(&node_key(cell, id)).await?;
            }
            metrics::gauge!("ironfield_registry_up").set(1);
            if std::mem::replace(pause, RETRY_MIN) != RETRY_MIN {
                self.note_error(None);
            }
            let due = Some(published.missing_records(&view))
                .filter(|it| !it.is_empty())
                .zip(turn_to_publish(&view));
            let (due, now) = (due.filter(|_| may_write), tokio::time::Instant::now());
            publish_at = due.as_ref().map(|(_, wait)| publish_at.unwrap_or(now + *wait));
            tokio::select! {
                biased;
                () = self.until_secrets_differ(&published.secrets) => return Ok(()),
                changes = cell_watch.next() => published.take_cells(membership, changes?)?,
                changes = node_watch.next() => published.take_nodes(membership, changes?)?,
                _ = local.changed() => {}
                () = tokio::time::sleep_until(publish_at.unwrap_or(now)), if due.is_some() => {
                    if let Some((records, _)) = due && !self.write(etcd, &mut published, records).await? {
                        publish_at = None;
                    }
                }
            }
        }
    }

    async fn until_secrets_differ(&self, from: &Secrets) {
        while (self.secrets)() == *from {
            tokio::time::sleep(SECRETS_CHECK_EVERY).await;
        }
    }

    /// Writes `records` unless etcd's have changed meanwhile, and returns whether it did. So of two
    /// cells with one number only one is ever published, and no retirement is overwritten.
    async fn write(
        &self,
        etcd: &Etcd,
        published: &mut Published,
        records: Vec<CellRecord>,
    ) -> Result<bool> {
        let writes = published.writes(&self.membership.view(), &records)?;
        if !etcd.compare_and_put(writes).await? {
            return Ok(false);
        }
        // Whoever knows a record must know all earlier ones, and the watch may be behind. Otherwise two cells
        // could each take itself for the only one of its region.
        published.take_cells(&self.membership, etcd.get_all(CELLS).await?).map(|()| true)
    }
}

/// How long this node waits in case another host publishes first. A gateway never publishes.
fn turn_to_publish(view: &View) -> Option<Duration> {
    let me = &view.me().info;
    let rank = view.hosts(me.cell).iter().position(|host| host.id == me.id)?;
    Some(PUBLISH_STAGGER * (rank as u32 + 1))
}
