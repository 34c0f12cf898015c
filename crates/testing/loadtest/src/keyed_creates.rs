//! Creates matches as a backend does that leaves the choice of cell to the cluster.
//!
//! The matchmaker usually names a cell, to keep each match beside its bots. These creates have an
//! idempotency key and name none. Each is repeated later in another cell, and must get the same match.

use crate::api::{self, Api, ApiError};
use crate::clock::{self, RunMs};
use crate::context::{Assignment, ShardContext};
use crate::histogram::Histogram;
use crate::tally::KeyedCreate;
use ironfield_protocol::{MatchId, Time};
use serde::Serialize;
use std::time::Duration;

/// A create that has no match after this long has failed.
pub const RETRY_FOR: Duration = Duration::from_secs(15);

const PROMPT_MS: u32 = 1000;
const SLOW_LISTED_MAX: usize = 50;

/// The figures of a run's keyed creates. The times include retries.
#[derive(Debug, PartialEq, Serialize)]
pub struct Summary {
    pub made: u64,
    pub repeated: u64,
    pub retried: u64,
    pub failed: u64,
    pub duplicated: u64,
    /// The share of first creates that had their match within a second.
    pub prompt_share: f64,
    /// When the first of the others began, and how long each took.
    pub slow_ms: Vec<(RunMs, u32)>,
    pub p50_ms: Option<f64>,
    pub p99_ms: Option<f64>,
    pub max_ms: Option<f64>,
}

/// In each `period` from the ramp-up on, repeats the last create, makes a new one and ends its match.
pub fn run(context: &ShardContext, period: Duration) -> Vec<KeyedCreate> {
    let Assignment { layout, index, run, ramp, .. } = &context.assignment;
    let next_cell = layout.members((layout.cell_of(*index) + 1) % layout.cells, layout.shards);
    let rank = layout.rank(*index);
    let (near, far) = (context.api_of(*index, rank), context.api_of(next_cell.start, rank + 1));
    let offset = period.mul_f64(fastrand::f64());
    let (mut log, mut last) = (Vec::new(), None::<(String, MatchId)>);
    for round in 0.. {
        let due = Time::from_nanos(ramp.from_ns) + offset + period * round;
        if due.max(clock::now()) >= context.window.end() {
            break;
        }
        clock::sleep_until(due);
        let at_ms = context.window.run_ms(clock::now());
        if let Some((key, id)) = last.take() {
            log.push(create(&far, &key, Some(id), at_ms).0);
        }
        let key = format!("{run}-anywhere-{index}-{round}");
        let (entry, id) = create(&near, &key, None, at_ms);
        log.push(entry);
        // If this fails, the match ends by itself, since nobody joins it.
        id.filter(|&id| near.end(id).is_ok()).into_iter().for_each(|id| context.saw_end(id));
        last = id.map(|id| (key, id));
    }
    log
}

fn create(
    api: &Api,
    key: &str,
    earlier: Option<MatchId>,
    at_ms: RunMs,
) -> (KeyedCreate, Option<MatchId>) {
    let (began, mut attempts) = (clock::now(), 0);
    let attempt = || {
        attempts += 1;
        let explain = |error: &ApiError| eprintln!("the create {key} at {at_ms} ms: {error}");
        api.create_anywhere(key).inspect_err(explain)
    };
    let id = api::retry_for(RETRY_FOR, attempt).ok().map(|created| created.status.id);
    let entry = KeyedCreate {
        at_ms,
        took_ms: (clock::now() - began).as_millis() as u32,
        is_repeat: earlier.is_some(),
        was_retried: attempts > 1,
        has_failed: id.is_none(),
        is_duplicate: id.zip(earlier).is_some_and(|(id, earlier)| id != earlier),
    };
    (entry, id)
}

impl Summary {
    /// Returns `None` if there were no such creates.
    pub fn of<'a>(all: impl Iterator<Item = &'a KeyedCreate> + Clone) -> Option<Summary> {
        let count = |is: fn(&&KeyedCreate) -> bool| all.clone().filter(is).count() as u64;
        let mut times = Histogram::default();
        all.clone().for_each(|it| times.record(it.took_ms));
        let slow =
            all.clone().filter(|it| !it.is_repeat && (it.has_failed || it.took_ms > PROMPT_MS));
        (times.count() > 0).then(|| Summary {
            made: count(|it| !it.has_failed && !it.is_repeat),
            repeated: count(|it| !it.has_failed && it.is_repeat),
            retried: count(|it| it.was_retried),
            failed: count(|it| it.has_failed),
            duplicated: count(|it| it.is_duplicate),
            prompt_share: 1.0
                - slow.clone().count() as f64 / count(|it| !it.is_repeat).max(1) as f64,
            slow_ms: slow.map(|it| (it.at_ms, it.took_ms)).take(SLOW_LISTED_MAX).collect(),
            p50_ms: times.quantile(0.5),
            p99_ms: times.quantile(0.99),
            max_ms: times.quantile(1.0),
        })
    }

    pub fn sentence(&self) -> String {
        let Summary { made, repeated, retried, failed, duplicated, .. } = self;
        format!(
            "Creates that named no cell: {made} made and {repeated} repeated, with a p99 of {} ms, and {:.2}% within a second. \
             {retried} were retried, {failed} failed and {duplicated} made a second match.",
            self.p99_ms.unwrap_or(0.0),
            100.0 * self.prompt_share
        )
    }
}
