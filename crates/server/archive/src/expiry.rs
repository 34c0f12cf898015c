//! Deletes the objects that the core says have expired.

use crate::cell::Cell;
use crate::custody::Custody;
use ironfield_core_archive::FEED_RETENTION;
use ironfield_core_archive::layout::{FEED, INDEX, REPLAYS};
use ironfield_server_net::clock::now;
use std::time::Duration;

const SWEEP_EVERY_MAX: Duration = Duration::from_secs(6 * 3600);

pub async fn keep_expiring(custody: &Custody, cell: &impl Cell) {
    let replays = async {
        if let Some(retention) = custody.own_retention() {
            let [replays, index] =
                [REPLAYS, INDEX].map(|it| keep_sweeping(custody, cell, it, retention));
            tokio::join!(replays, index);
        }
    };
    tokio::join!(replays, keep_sweeping(custody, cell, FEED, FEED_RETENTION));
}

async fn keep_sweeping(custody: &Custody, cell: &impl Cell, section: &str, retention: Duration) {
    loop {
        // The gap is random, so that hosts which share an archive do not all list it together.
        let gap = SWEEP_EVERY_MAX.min(retention / 2);
        tokio::time::sleep(gap.mul_f64(0.5 + fastrand::f64())).await;
        let sweep = async {
            let cutoff = match section {
                FEED => custody.core().advance_feed_expiry(now()).map_err(anyhow::Error::msg)?,
                _ => custody.match_cutoff(cell)?,
            };
            let mut deleted = anyhow::Ok(0);
            for owner in custody.cells(cell) {
                let more = custody.store.expire(section, owner, cutoff).await;
                let failures = u64::from(more.is_err());
                metrics::counter!("ironfield_archive_expiry_failures_total").increment(failures);
                deleted = deleted.and_then(|so_far| Ok(so_far + more?));
            }
            deleted
        };
        match sweep.await {
            Ok(0) => {}
            Ok(deleted) => tracing::info!(section, deleted, "expired old parts of the archive"),
            Err(error) => tracing::warn!(section, %error, "cannot expire the archive"),
        }
        if section == FEED {
            custody.core().tracker.doubt();
        }
    }
}
