//! Deletes old objects, by a time that no single host's clock decides.
//!
//! A fast clock would make every object look old, so the time is the median of the machines' clocks. Where there are
//! two medians, the one that keeps an object longer is taken. A slow clock would date every object too early, so each has
//! [two dates](dates).

mod dates;
mod plan;
mod retention;
mod sweep;

use crate::layout::{FEED, INDEX, REPLAYS};
use crate::store::Horizon;
use crate::{Archive, Cell, Result};
use anyhow::{Context, ensure};
use ironfield_protocol::CellId;
use ironfield_protocol::api::MatchStatus;
use std::sync::Mutex;
use std::time::Duration;
use sweep::Expired;
use tokio::time::Instant;

/// How long the results feed is kept, which is how long a studio's backend may be down without
/// missing a result.
const FEED_RETENTION: Duration = Duration::from_secs(14 * 24 * 3600);

/// For this long after the cell's time has jumped, the old time may still be the true one. All machines may
/// have taken the new one from a server that is wrong.
const JUMP_DOUBTED_FOR: Duration = Duration::from_secs(24 * 3600);

/// A smaller change is only a slow probe, and must not start that time early.
const JUMP_MIN_S: u64 = 60;

/// The feed expires in steps of this length, since each step is saved.
const FEED_STEP_S: u64 = 3600;

const SWEEP_EVERY_MAX: Duration = Duration::from_secs(6 * 3600);

/// How often a long sweep reads the retention again.
const CONFIRM_EVERY: Duration = Duration::from_secs(5);

/// S3 takes no request from a clock that is further than this from its own, by which it dates objects. No deletion relies
/// on that.
const STORE_CLOCK_ERROR_S: u64 = 900;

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

/// One reading of the cell's time, which is carried forward on the monotonic clock.
#[derive(Clone, Copy)]
struct Reading(u64, Instant);

impl Reading {
    fn at(self, now: Instant) -> u64 {
        self.0 + (now - self.1).as_secs()
    }
}

/// The earliest and the latest time that the cell's clocks have lately given.
#[derive(Default)]
pub struct CellClock(Mutex<Option<[Reading; 2]>>);

impl CellClock {
    /// Takes one reading from each machine that answered.
    pub fn set(&self, clocks: Vec<u64>) {
        let (Some(new), now) = (Bounds::of(clocks), Instant::now()) else { return };
        let mut readings = self.0.lock().expect("no holder panics");
        let [earliest, latest] = readings.map_or([None; 2], |both| {
            both.map(|old| (now - old.1 < JUMP_DOUBTED_FOR).then_some(old))
        });
        *readings = Some([
            earliest
                .filter(|old| old.at(now) + JUMP_MIN_S < new.earliest)
                .unwrap_or(Reading(new.earliest, now)),
            latest
                .filter(|old| old.at(now) > new.latest + JUMP_MIN_S)
                .unwrap_or(Reading(new.latest, now)),
        ]);
    }

    fn now(&self) -> Result<Bounds> {
        let readings = *self.0.lock().expect("no holder panics");
        let readings = readings.context("no other machine has confirmed the time yet")?;
        let [earliest, latest] = readings.map(|it| it.at(Instant::now()));
        Ok(Bounds { earliest, latest })
    }
}

impl Archive {
    /// A time that is not before the true one, if the cell's clocks have been compared.
    pub(crate) fn latest_unix_s(&self) -> u64 {
        self.clock.now().map_or_else(|_| ironfield_server_net::clock::unix_s(), |now| now.latest)
    }

    /// Whether a batch that cannot be found may have been swept. The cell's time may have been behind
    /// since, so this goes by how far the feed has ever expired, unless no recent time bears that out.
    pub(crate) fn has_batch_expired(&self, stored_unix_s: u64) -> bool {
        let Ok(now) = self.clock.now() else { return false };
        let [surely, perhaps] =
            [now.earliest, now.latest].map(|it| it.saturating_sub(FEED_RETENTION.as_secs()));
        stored_unix_s < self.identity.feed_expired_before().min(perhaps).max(surely)
    }

    /// Has the hosts remember how far the feed may be swept by now, and returns that.
    pub(crate) async fn advance_feed_expiry(&self) -> Result<u64> {
        let cutoff = self.cutoff(FEED_RETENTION)? / FEED_STEP_S * FEED_STEP_S;
        self.identity.note_feed_expired_before(cutoff);
        // A host with a full disk still sweeps. The others hear of it, and its next round tries again.
        self.save_record().await.ok();
        Ok(cutoff)
    }

    /// An object from before this time is older than `retention`.
    pub(crate) fn cutoff(&self, retention: Duration) -> Result<u64> {
        Ok(self.clock.now()?.earliest.saturating_sub(retention.as_secs()))
    }

    /// Has a cut-off say whether its match may have had a result that has expired. Call it after a look for that result.
    pub async fn qualify_cut_off(&self, status: &mut MatchStatus) -> Result<()> {
        let Some(cut_off) = &mut status.cut_off else { return Ok(()) };
        // A release that records no horizon may have swept by the same retention.
        let horizon = self.store.horizon(Horizon::Begun, status.id.cell()).await?;
        let by_retention = |it: Duration| self.latest_unix_s().saturating_sub(it.as_secs());
        let horizon = horizon.or(self.retention.map(by_retention));
        let created = status.result.as_ref().and_then(|it| it.created_unix_s).unwrap_or(0);
        cut_off.may_have_had_result = horizon.is_some_and(|it| created < it + STORE_CLOCK_ERROR_S);
        Ok(())
    }

    pub(crate) async fn keep_expiring(&self, cell: &impl Cell) {
        let replays = async {
            if let Some(retention) = self.retention {
                self.keep_sweeping(cell, REPLAYS, retention).await;
            }
        };
        tokio::join!(replays, self.keep_sweeping(cell, FEED, FEED_RETENTION));
    }

    async fn keep_sweeping(&self, cell: &impl Cell, section: &str, retention: Duration) {
        loop {
            // The gap is random, so that the cells do not all sweep the store together.
            let gap = SWEEP_EVERY_MAX.min(retention / 2);
            tokio::time::sleep(gap.mul_f64(0.5 + fastrand::f64())).await;
            for owner in self.cells(cell) {
                let sweep = async {
                    // Two hosts that sweep at once only repeat each other's work.
                    let is_sweeper = crate::indexers(cell).first() == Some(&cell.me());
                    match section {
                        FEED => {
                            let expired = Expired::before(self.advance_feed_expiry().await?);
                            match is_sweeper {
                                true => {
                                    Ok(self.sweep(cell, section, owner, expired).await?.deleted)
                                }
                                false => Ok(0),
                            }
                        }
                        _ if is_sweeper => self.sweep_replays(cell, owner).await,
                        _ => Ok(0),
                    }
                };
                match sweep.await.map_err(|error| crate::bucket::cause_of(&error)) {
                    Ok(0) => {}
                    Ok(deleted) => tracing::info!(section, %owner, deleted, "expired old objects"),
                    Err(error) => {
                        metrics::counter!("ironfield_archive_expiry_failures_total").increment(1);
                        tracing::warn!(section, %owner, error, "cannot expire the archive");
                    }
                }
            }
            if section == FEED {
                self.feed.doubt();
            }
        }
    }

    /// Sweeps the replays of `owner` for as long as the store confirms their retention.
    async fn sweep_replays(&self, cell: &impl Cell, owner: CellId) -> Result<usize> {
        // The time is read first, since this host may be frozen after it has read the retention.
        let now = self.clock.now()?.earliest;
        let retention = match self.retention_of(cell, owner).await {
            Ok(retention) => retention,
            Err(why) => {
                tracing::warn!(%owner, why = crate::bucket::cause_of(&why), "no replay expires");
                return Ok(0);
            }
        };
        let cutoff = now.saturating_sub(retention.as_secs());
        let sweep = async {
            // A full store takes no horizon. Deleting replays makes room for one, and the next sweep does the rest.
            let begun = self.store.raise(Horizon::Begun, owner, cutoff).await;
            let expired = Expired { spares_results: begun.is_err(), ..Expired::before(cutoff) };
            let swept = self.sweep(cell, REPLAYS, owner, expired).await;
            let swept = begun.and(swept)?;
            self.store.raise(Horizon::Swept, owner, swept.before_unix_s).await?;
            let mut deleted = swept.deleted;
            // Nobody keeps a retired cell's index, which has players' ids.
            if owner != self.store.cell {
                deleted += self.sweep(cell, INDEX, owner, expired).await?.deleted;
            }
            Ok(deleted)
        };
        let objection = async {
            loop {
                tokio::time::sleep(CONFIRM_EVERY).await;
                ensure!(
                    self.retention_of(cell, owner).await? <= retention,
                    "the retention has grown"
                );
            }
        };
        tokio::select! {
            biased;
            deleted = sweep => deleted,
            error = objection => error,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_jump_of_every_clock_shortens_no_objects_life_for_a_day() {
        let (start, day) = (1_000_000_000, JUMP_DOUBTED_FOR.as_secs());
        for jumped in [start - 30 * day, start + 30 * day] {
            let clock = CellClock::default();
            [start, jumped].into_iter().for_each(|time| clock.set(vec![time; 3]));
            let (earliest, latest) = (start.min(jumped), start.max(jumped));
            assert_eq!(clock.now().unwrap(), Bounds { earliest, latest });
            tokio::time::advance(JUMP_DOUBTED_FOR).await;
            clock.set(vec![jumped + day; 3]);
            assert_eq!(clock.now().ok(), Bounds::of(vec![jumped + day; 3]));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn that_day_begins_with_the_jump_though_an_earlier_reading_was_a_little_low() {
        let (clock, day) = (CellClock::default(), JUMP_DOUBTED_FOR.as_secs());
        clock.set(vec![0; 3]);
        tokio::time::advance(JUMP_DOUBTED_FOR - Duration::from_secs(10)).await;
        clock.set(vec![day - 9; 3]);
        tokio::time::advance(Duration::from_secs(20)).await;
        clock.set(vec![30 * day; 3]);
        assert_eq!(clock.now().unwrap().earliest, day + 11);
    }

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
