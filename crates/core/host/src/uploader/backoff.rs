//! One back-off for all of a host's writes to the archive.
//!
//! Once every write has failed for a moment, only a *trial* may begin, at growing intervals. Any success ends that.

use ironfield_protocol::{MatchId, Time};
use std::time::Duration;

/// Failures must go on for this long, so that a single one slows nothing down.
const BEGINS_AFTER: Duration = Duration::from_secs(1);

const TRIALS_APART_MIN: Duration = Duration::from_millis(500);
const TRIALS_APART_MAX: Duration = Duration::from_secs(2);

/// Names a write by its kind and its match. Among equals, an earlier kind goes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Writer {
    Result(MatchId),
    Evidence(MatchId),
    Save(MatchId),
}

#[derive(Default)]
pub struct Backoff {
    /// The first failure since the last success.
    failing_since: Option<Time>,
    /// It is set while only trials may begin.
    next_trial: Option<Time>,
    trial: Option<Writer>,
}

impl Backoff {
    pub fn on_failure(&mut self, now: Time) {
        if now - *self.failing_since.get_or_insert(now) >= BEGINS_AFTER {
            self.next_trial.get_or_insert(now + TRIALS_APART_MIN);
        }
    }

    pub fn failing_since(&self) -> Option<Time> {
        self.failing_since
    }

    pub fn is_backing_off(&self) -> bool {
        self.next_trial.is_some()
    }

    pub fn wants_a_trial(&self, now: Time) -> bool {
        self.next_trial.is_some_and(|at| now >= at)
    }

    /// Lets this write begin as the next trial. The one after it does not wait for its end, since it may be slow.
    pub fn choose(&mut self, now: Time, writer: Writer) {
        let failing = now - self.failing_since.unwrap_or(now);
        self.next_trial = Some(now + (failing / 4).clamp(TRIALS_APART_MIN, TRIALS_APART_MAX));
        self.trial = Some(writer);
    }

    /// Whether this write may begin. If so, it must.
    pub fn admit(&mut self, writer: Writer) -> bool {
        self.next_trial.is_none() || self.trial.take_if(|it| *it == writer).is_some()
    }
}
