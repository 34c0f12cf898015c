//! The proof that the store is the cell's, and has all that was put in it.
//!
//! A mistyped prefix, an emptied bucket and a restored backup all answer "not found" like a sound store. So after each
//! such answer, and after each write, a host looks for four things that its store must have:
//!
//! - the cell's *mark*, which another store and an emptied one lack;
//! - the *anchor*, which is the last batch of the feed that this host has heard of, so any backup that lacks a result
//!   lacks it too;
//! - this host's latest [check-in](super::check_ins), which follows any other write of its own within seconds, and
//!   until then that write itself;
//! - the [end](Store::end_path), if this host has stored it. A copy that is under way has the others long before that.

use super::Store;
use super::mark::Mark;
use super::shared_check::SharedCheck;
use crate::{Lookup, Name, Result, layout};
use anyhow::{anyhow, ensure};
use futures_util::future::try_join_all;
use ironfield_protocol::CellId;
use serde::{Deserialize, Serialize};
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;
use tokio::sync::Notify;
use tokio::time::Instant;

/// An older anchor is not looked for, since the feed expires after 14 days.
const ANCHOR_AGE_MAX_S: u64 = 7 * 24 * 3600;

/// How long a write that no check-in has followed is looked for. After that it might have expired.
pub(crate) const WRITES_LOOKED_FOR: Duration = Duration::from_secs(600);

const IS_NOT_THE_CELLS: &str =
    "the store is not known to be the cell's; see `ironfield admin health`";

/// Whether a store is known to be the cell's. One that is not takes no object, and calls nothing absent. What it does
/// have can still be used, since each object says what it is.
#[derive(Clone, Debug, Default, PartialEq)]
pub enum Standing {
    /// It is used by a tool, and not by a host of a cell.
    #[default]
    Alone,
    /// It is, for as long as it has this mark.
    Confirmed(String),
    Doubted,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Anchor {
    pub batch: Name,
    pub stored_unix_s: u64,
}

#[derive(Default)]
pub struct Proof {
    expected: Mutex<Expected>,
    checked: SharedCheck<Result<bool, String>>,
    /// Has the store's standing reviewed at once.
    pub review: Notify,
}

#[derive(Clone, Default)]
pub struct Expected {
    pub standing: Standing,
    pub anchor: Option<Anchor>,
    /// The path of this run's latest check-in.
    pub check_in: Option<String>,
    /// Whether this host has ever stored the end. Version 0.4 and older store none.
    pub has_end: bool,
    /// Whether this host has stored an object since its check-in.
    pub has_written: bool,
    /// When those that no batch follows were stored, and their paths. It is `None` if objects expire too soon for this.
    pub writes: Option<Vec<(Instant, String)>>,
    /// Whether the latest check found one of these missing. The standing follows only after a review.
    pub has_failed_check: bool,
}

impl Proof {
    pub fn expected(&self) -> MutexGuard<'_, Expected> {
        self.expected.lock().expect("no holder panics")
    }
}

impl Store {
    pub(crate) fn standing(&self) -> Standing {
        self.proof.expected().standing.clone()
    }

    pub(crate) fn is_confirmed(&self) -> bool {
        self.standing() != Standing::Doubted
    }

    pub(crate) fn ensure_is_confirmed(&self) -> Result<()> {
        ensure!(self.is_confirmed(), IS_NOT_THE_CELLS);
        Ok(())
    }

    /// A number for the mark by which the store is confirmed. It is never 0, and `accept-archive` changes it.
    pub fn mark_number(&self) -> Option<u64> {
        let Standing::Confirmed(mark) = self.standing() else { return None };
        Some(Mark(&mark).number() | 1)
    }

    /// Whether the latest check found something missing, which the standing may not show yet.
    pub fn has_failed_check(&self) -> bool {
        self.proof.expected().has_failed_check
    }

    /// Succeeds if whatever the store lacked before this call was never stored, or has expired.
    pub async fn ensure_in_place(&self) -> Result<()> {
        ensure!(self.is_in_place().await?, IS_NOT_THE_CELLS);
        Ok(())
    }

    /// Lets `Absent` stand only if the store is in its place.
    pub(crate) async fn confirm_absence<T>(&self, lookup: Lookup<T>) -> Result<Lookup<T>> {
        Ok(match lookup {
            Lookup::Absent if !self.is_in_place().await? => Lookup::Unreadable,
            other => other,
        })
    }

    pub(crate) async fn is_in_place(&self) -> Result<bool> {
        let check = async { self.check().await.map_err(|it| crate::bucket::cause_of(&it)) };
        self.proof.checked.run(check).await.map_err(|cause| anyhow!(cause))
    }

    async fn check(&self) -> Result<bool> {
        let Standing::Confirmed(own) = self.standing() else { return Ok(self.is_confirmed()) };
        let anchor = Vec::from_iter(self.proof.expected().anchor);
        let (mark, lost, has_check_in, has_writes, has_end) = tokio::try_join!(
            self.read_mark(Some(&own)),
            self.first_lost(anchor),
            self.has_check_in(),
            self.has_latest_writes(),
            self.has_end()
        )?;
        let is_in_place =
            mark == Some(own) && lost.is_none() && has_check_in && has_writes && has_end;
        self.proof.expected().has_failed_check = !is_in_place;
        if !is_in_place {
            self.proof.review.notify_one();
        }
        Ok(is_in_place)
    }

    /// The first of these anchors that the store lacks.
    pub(crate) async fn first_lost(&self, mut anchors: Vec<Anchor>) -> Result<Option<Anchor>> {
        let now = ironfield_server_net::clock::unix_s();
        anchors.retain(|it| it.stored_unix_s + ANCHOR_AGE_MAX_S > now);
        anchors.dedup();
        let looks = anchors.iter().map(|it| self.has(layout::path(self.cell, it.batch)));
        let are_there = try_join_all(looks).await?;
        Ok(are_there.iter().position(|is_there| !is_there).map(|at| anchors[at]))
    }

    /// Whether the store has this run's latest check-in, if there has been one.
    pub(crate) async fn has_check_in(&self) -> Result<bool> {
        loop {
            let Some(path) = self.proof.expected().check_in.clone() else { return Ok(true) };
            let is_there = self.has(path.clone()).await?;
            // A later one may have replaced it meanwhile.
            if is_there || self.proof.expected().check_in == Some(path) {
                return Ok(is_there);
            }
        }
    }

    /// Whether the store has what this host has written since its check-in. The last that is found stands for the others
    /// from then on, since a store that goes back loses that first.
    pub(crate) async fn has_latest_writes(&self) -> Result<bool> {
        let mut writes = self.proof.expected().writes.clone().unwrap_or_default();
        writes.retain(|(at, _)| at.elapsed() < WRITES_LOOKED_FOR);
        let are_there = try_join_all(writes.iter().map(|(_, path)| self.has(path.clone()))).await?;
        let has_all = !are_there.contains(&false);
        if let Some((last, _)) = writes.last().filter(|_| has_all) {
            self.forget_writes_before(*last);
        }
        Ok(has_all)
    }

    pub(crate) fn forget_writes_before(&self, time: Instant) {
        self.proof.expected().writes.iter_mut().for_each(|all| all.retain(|(at, _)| *at >= time));
    }

    /// The store's mark, for a host that expects `own`. A store that has once had `own` and now has an earlier mark has
    /// carried out a write late. That is undone.
    pub(crate) async fn read_mark(&self, own: Option<&str>) -> Result<Option<String>> {
        let Some(found) = self.read_file(layout::mark_path(self.cell)).await? else {
            return Ok(None);
        };
        self.record_access.lock().unwrap().on_mark_read();
        let found = String::from_utf8_lossy(&found);
        if let Some(own) = own.filter(|own| Mark(&found).precedes(Mark(own)))
            && self.has(Mark(own).receipt_path(self.cell)).await?
        {
            tracing::warn!("the store has carried out a write of an earlier mark late");
            // The next read tries again.
            self.replace_mark(own.into()).await.ok();
            return Ok(Some(own.into()));
        }
        Ok(Some(found.into()))
    }

    /// Records that the store is about to be given this mark. No backup from before then has that record.
    pub(crate) async fn put_receipt(&self, mark: &str) -> Result<()> {
        self.put_empty(Mark(mark).receipt_path(self.cell)).await
    }

    pub async fn is_marked_by(&self, cell: CellId) -> Result<bool> {
        self.has(layout::mark_path(cell)).await
    }

    /// Marks a store, and fails if it has a mark.
    pub(crate) async fn create_mark(&self, text: String) -> Result<()> {
        let path = layout::mark_path(self.cell).into();
        self.bucket()?.create(&path, crate::Blob::Memory(text.into())).await
    }

    pub(crate) async fn replace_mark(&self, text: String) -> Result<()> {
        self.bucket()?.replace(&layout::mark_path(self.cell).into(), text.into()).await
    }

    /// The path of an empty object whose name comes after those of all matches, so that a copy in order of name ends
    /// with it.
    pub(crate) fn end_path(&self) -> String {
        format!("whole/{}", self.cell)
    }

    /// Whether the store has that object, if this host has stored it.
    pub(crate) async fn has_end(&self) -> Result<bool> {
        let is_expected = self.proof.expected().has_end;
        Ok(!is_expected || self.has(self.end_path()).await?)
    }

    /// Each founding of a cell leaves its number in the store, which may outlast all of the cell's disks.
    pub(crate) async fn foundings(&self) -> Result<Vec<u64>> {
        self.numbers_in(layout::foundings_path(self.cell), "").await
    }

    pub(crate) async fn record_founding(&self, founding: u64) -> Result<()> {
        self.put_empty(format!("{}/{founding}", layout::foundings_path(self.cell))).await
    }
}
