//! The player-minutes that were counted in the last five minutes.
//!
//! They are kept in steps, to each of which only the host that began it adds. So copies merge by the greater count.

use super::minutes::MinuteCounts;
use ironfield_protocol::Time;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::time::Duration;

const KEPT_FOR: Duration = Duration::from_secs(300);
const STEP: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(crate) struct RecentMinutes {
    /// When each step expires, and its counts, by its id.
    steps: BTreeMap<u64, (Time, MinuteCounts)>,
    own_step_from: Option<Time>,
}

/// A step, as one replica tells another of it.
#[derive(Debug, Serialize, Deserialize)]
pub struct MinuteStep {
    /// When it began, in nanoseconds on the clock of the host that began it.
    id: u64,
    expires_in_ms: u32,
    counts: MinuteCounts,
}

impl RecentMinutes {
    pub fn add(&mut self, now: Time, counts: MinuteCounts) {
        if counts == MinuteCounts::default() {
            return;
        }
        if self.own_step_from.take_if(|from| now - *from >= STEP).is_some() {
            self.expire(now);
        }
        let from = *self.own_step_from.get_or_insert(now);
        *self.step(from.as_nanos(), from + KEPT_FOR) += counts;
    }

    pub fn total(&self, now: Time) -> MinuteCounts {
        let mut sum = MinuteCounts::default();
        self.steps(now).for_each(|step| sum += step.counts);
        sum
    }

    pub fn steps(&self, now: Time) -> impl Iterator<Item = MinuteStep> {
        self.steps.iter().filter_map(move |(&id, &(until, counts))| {
            let expires_in_ms = (until - now).as_millis() as u32;
            (expires_in_ms > 0).then_some(MinuteStep { id, expires_in_ms, counts })
        })
    }

    /// Takes in all the steps of another copy, and returns whether that lacks any of these.
    pub fn merge(&mut self, now: Time, theirs: &[MinuteStep]) -> bool {
        self.expire(now);
        for &MinuteStep { id, expires_in_ms, counts } in theirs {
            self.step(id, now + Duration::from_millis(expires_in_ms.into())).raise_to(counts);
        }
        self.steps(now).count() > theirs.len()
    }

    fn step(&mut self, id: u64, until: Time) -> &mut MinuteCounts {
        &mut self.steps.entry(id).or_insert((until, MinuteCounts::default())).1
    }

    fn expire(&mut self, now: Time) {
        self.steps.retain(|_, (until, _)| now < *until);
    }
}
