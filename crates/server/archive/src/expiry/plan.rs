//! Finds the objects that have expired, without listing the whole archive each time.
//!
//! An object's name does not have its date. So one listing sorts all objects into a *plan*, with a folder for each day, and
//! sweeps then read only the days that have expired. The next listing is due once the first one's own time has expired, so
//! each object is listed about once in its life. A plan that is lost is made again.
//!
//! ```text
//! expiry/<section>/<cell>/<day>/<number>   paths of objects that were stored on that day, one to a line
//! expiry/<section>/<cell>/progress         how far the listing has come
//! ```

use super::{Expired, STORE_CLOCK_ERROR_S};
use crate::layout::EXPIRY;
use crate::{Archive, Cell, Result};
use futures_util::TryStreamExt;
use ironfield_protocol::CellId;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::pin::pin;

const DAY_S: u64 = 24 * 3600;

/// A listing saves its progress after this many objects, whose paths take about 20 MB.
const OBJECTS_AT_ONCE: usize = 200_000;

#[derive(Default, Serialize, Deserialize)]
struct Progress {
    /// The plan has every object from before this time, once the listing is done.
    until_unix_s: u64,
    /// The last path that has been planned. It is `None` once the listing is done.
    after: Option<String>,
}

/// One cell's objects in one section of the store, and which of them a sweep deletes.
#[derive(Clone, Copy)]
struct Area<'a> {
    section: &'a str,
    owner: CellId,
    expired: Expired,
}

impl Area<'_> {
    fn objects(self) -> String {
        format!("{}/{}", self.section, self.owner)
    }

    fn plan(self) -> String {
        format!("{EXPIRY}/{}", self.objects())
    }
}

/// What a sweep has done.
pub(super) struct Swept {
    pub deleted: usize,
    /// Nothing from before this time is left, unless a younger object needs it.
    pub before_unix_s: u64,
}

impl Archive {
    /// Deletes the objects that have expired, but for those that must wait for the rest of their day.
    pub(super) async fn sweep(
        &self,
        cell: &impl Cell,
        section: &str,
        owner: CellId,
        expired: Expired,
    ) -> Result<Swept> {
        let (area, cutoff) = (Area { section, owner, expired }, expired.cutoff);
        let saved = self.store.read_file(format!("{}/progress", area.plan())).await?;
        let mut progress: Progress =
            saved.and_then(|it| serde_json::from_slice(&it).ok()).unwrap_or_default();
        // An object is dated by the store's clock, and perhaps by when its upload began.
        let settled = self.clock.now()?.earliest.saturating_sub(STORE_CLOCK_ERROR_S);
        let is_new = !(cutoff..=settled + DAY_S).contains(&progress.until_unix_s);
        if is_new {
            progress = Progress { until_unix_s: settled, after: Some(String::new()) };
        }
        // An object that cannot be deleted must not keep the others.
        let planned = self.sweep_planned_days(cell, area, cutoff / DAY_S).await;
        let listed = self.list_and_sweep(cell, area, cutoff, progress).await;
        let before_unix_s = if is_new { cutoff } else { cutoff / DAY_S * DAY_S };
        Ok(Swept { deleted: planned? + listed?, before_unix_s })
    }

    async fn sweep_planned_days(
        &self,
        cell: &impl Cell,
        area: Area<'_>,
        end_day: u64,
    ) -> Result<usize> {
        let mut outcome = Ok(0);
        let days = self.store.numbers_in(area.plan(), "").await?;
        for day in days.into_iter().filter(|&day| day < end_day) {
            let folder = format!("{}/{day}", area.plan());
            for number in self.store.numbers_in(folder.clone(), "").await? {
                let deleted = self.sweep_file(cell, area, format!("{folder}/{number}")).await;
                outcome = outcome.and_then(|so_far| Ok(so_far + deleted?));
            }
        }
        outcome
    }

    /// Deletes the objects that one file of the plan names. Those that are left stay in it, for the next sweep.
    async fn sweep_file(&self, cell: &impl Cell, area: Area<'_>, file: String) -> Result<usize> {
        let text = self.store.read_file(file.clone()).await?.unwrap_or_default();
        let (text, prefix) = (String::from_utf8_lossy(&text), area.objects() + "/");
        let paths =
            Vec::from_iter(text.lines().filter(|it| it.starts_with(&prefix)).map(String::from));
        let deletion = self.delete_expired(cell, paths, area.expired).await;
        if deletion.left.is_empty() {
            self.store.delete(file).await?;
        } else if deletion.deleted > 0 {
            self.store.write_file(file, deletion.left.join("\n").into()).await?;
        }
        deletion.outcome()
    }

    /// Goes on with the listing, if that is not done. It deletes what has expired, and plans the rest.
    async fn list_and_sweep(
        &self,
        cell: &impl Cell,
        area: Area<'_>,
        cutoff: u64,
        progress: Progress,
    ) -> Result<usize> {
        let Progress { until_unix_s, after: Some(after) } = progress else { return Ok(0) };
        let listing = self.store.list_after(area.objects(), after)?;
        let mut chunks = pin!(listing.try_chunks(OBJECTS_AT_ONCE).map_err(|error| error.1));
        // With a retention of minutes, a plan would have expired before it could be used.
        let is_worth_planning = until_unix_s > cutoff;
        let save = async |after| {
            let file = serde_json::to_vec(&Progress { until_unix_s, after })?;
            self.store.write_file(format!("{}/progress", area.plan()), file.into()).await
        };
        let (mut outcome, mut planned) = (Ok(0), Ok(()));
        while let Some(mut chunk) = chunks.try_next().await? {
            let last =
                chunk.last().filter(|_| chunk.len() == OBJECTS_AT_ONCE).map(|it| it.0.clone());
            let old = chunk.extract_if(.., |(_, unix_s)| *unix_s < cutoff).map(|it| it.0);
            let mut deletion = self.delete_expired(cell, old.collect(), area.expired).await;
            // A store that is full takes no plan, and must be swept all the same.
            if is_worth_planning && planned.is_ok() {
                chunk.retain(|(_, unix_s)| *unix_s < until_unix_s);
                chunk.extend(deletion.left.drain(..).map(|path| (path, cutoff)));
                planned = self.add_to_plan(area, chunk).await;
                if planned.is_ok() && last.is_some() {
                    planned = save(last).await;
                }
            }
            outcome = outcome.and_then(|so_far| Ok(so_far + deletion.outcome()?));
        }
        planned?;
        if is_worth_planning {
            save(None).await?;
        }
        outcome
    }

    async fn add_to_plan(&self, area: Area<'_>, objects: Vec<(String, u64)>) -> Result<()> {
        let mut days = BTreeMap::<u64, String>::new();
        for (path, unix_s) in objects {
            days.entry(unix_s / DAY_S).or_default().extend([&path[..], "\n"]);
        }
        for (day, paths) in days {
            let file = format!("{}/{day}/{}", area.plan(), crate::random());
            self.store.write_file(file, paths.into()).await?;
        }
        Ok(())
    }
}
