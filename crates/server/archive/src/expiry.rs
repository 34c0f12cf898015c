//! Deletes old objects, by a time that no single host's clock decides.
//!
//! A wrong clock could destroy replays in two ways: a fast one makes every object look old, and a
//! slow one dates a new object in the past. So both use the median of the machines' clocks. Where
//! there are two medians, each takes the one that keeps the object longer.

use crate::layout::{FEED, REPLAYS};
use crate::{Archive, Cell, Name, Result};
use anyhow::{Context, ensure};
use std::sync::Mutex;
use std::time::{Duration, Instant};

/// How long the results feed is kept, which is how long a studio's backend may be down without
/// missing a result.
const FEED_RETENTION: Duration = Duration::from_secs(14 * 24 * 3600);

/// Nothing is deleted for this long after the clock has been put ahead. All machines may have taken
/// that time from one server that is wrong.
const WAIT_AFTER_LEAP: Duration = Duration::from_secs(24 * 3600);

const SWEEP_EVERY_MAX: Duration = Duration::from_secs(6 * 3600);

/// The cell's time, in seconds since 1970. The true time is within it if at most one clock is
/// wrong.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Bounds {
    earliest: u64,
    latest: u64,
}

impl Bounds {
    /// Takes the medians of the machines' clocks. A single clock gives `None`, because nothing
    /// would show that it is wrong.
    fn of(mut clocks: Vec<u64>) -> Option<Bounds> {
        clocks.sort_unstable();
        let count = clocks.len();
        (count >= 2)
            .then(|| Bounds { earliest: clocks[(count - 1) / 2], latest: clocks[count / 2] })
    }
}

/// The last reading of the cell's clocks, carried forward on the monotonic clock.
#[derive(Default)]
pub struct CellClock(Mutex<Option<(Bounds, Instant)>>);

impl CellClock {
    /// Takes one reading from each machine that answered.
    pub fn set(&self, clocks: Vec<u64>) {
        if let Some(bounds) = Bounds::of(clocks) {
            *self.0.lock().expect("no holder panics") = Some((bounds, Instant::now()));
        }
    }

    fn now(&self) -> Result<Bounds> {
        let reading = *self.0.lock().expect("no holder panics");
        let (bounds, at) = reading.context("no other machine has confirmed the time yet")?;
        let elapsed = at.elapsed().as_secs();
        Ok(Bounds { earliest: bounds.earliest + elapsed, latest: bounds.latest + elapsed })
    }
}

impl Archive {
    pub(crate) fn date_of_new_object(&self) -> Result<u64> {
        // A bucket ignores the date, so writing to one does not wait for the other hosts.
        if self.store.is_folder() { Ok(self.clock.now()?.latest) } else { Ok(0) }
    }

    /// A time that is not before the true one, if the cell's clocks have been compared.
    pub(crate) fn latest_unix_s(&self) -> u64 {
        self.clock.now().map_or_else(|_| ironfield_server_net::clock::unix_s(), |now| now.latest)
    }

    /// Whether the next sweep will delete the object. If so, repair must not bring it back.
    pub(crate) fn is_expired(&self, cell: &impl Cell, name: Name, archived_unix_s: u64) -> bool {
        let section = if matches!(name.as_written(), Name::Batch { .. }) { FEED } else { REPLAYS };
        self.cutoff(cell, section).is_ok_and(|cutoff| archived_unix_s < cutoff)
    }

    fn cutoff(&self, cell: &impl Cell, section: &str) -> Result<u64> {
        let retention =
            if section == FEED { FEED_RETENTION } else { self.identity.retention(cell)? };
        Ok(self.clock.now()?.earliest.saturating_sub(retention.as_secs()))
    }

    pub(crate) async fn keep_expiring(&self, cell: &impl Cell) {
        let replays = async {
            if let Some(retention) = self.identity.own_retention() {
                self.keep_sweeping(cell, REPLAYS, retention).await;
            }
        };
        tokio::join!(replays, self.keep_sweeping(cell, FEED, FEED_RETENTION));
    }

    async fn keep_sweeping(&self, cell: &impl Cell, section: &str, retention: Duration) {
        loop {
            // The gap is random, so that hosts which share an archive do not all list it together.
            let gap = SWEEP_EVERY_MAX.min(retention / 2);
            tokio::time::sleep(gap.mul_f64(0.5 + fastrand::f64())).await;
            let sweep = async {
                let has_leapt = ironfield_server_net::clock::has_leapt_within(WAIT_AFTER_LEAP);
                ensure!(!has_leapt, "the clock has been put ahead within the last day");
                let (cutoff, mut deleted) = (self.cutoff(cell, section)?, 0);
                for owner in [self.store.cell].into_iter().chain(cell.inherited()) {
                    deleted += self.store.expire(section, owner, cutoff).await?;
                }
                anyhow::Ok(deleted)
            };
            match sweep.await {
                Ok(0) => {}
                Ok(deleted) => tracing::info!(section, deleted, "expired old parts of the archive"),
                Err(error) => tracing::warn!(section, %error, "cannot expire the archive"),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_wrong_clock_never_shortens_an_objects_life() {
        let bounds = |clocks: &[u64]| Bounds::of(clocks.into()).map(|it| (it.earliest, it.latest));
        assert_eq!(bounds(&[9999]), None);
        assert_eq!(bounds(&[9999, 500]), Some((500, 9999)));
        assert_eq!(bounds(&[500, 1]), Some((1, 500)));
        assert_eq!(bounds(&[9999, 500, 501]), Some((501, 501)));
        assert_eq!(bounds(&[500, 1, 501, 502]), Some((500, 501)));
    }
}
