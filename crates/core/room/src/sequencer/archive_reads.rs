//! Decides when to read a snapshot from the archive, and when to do without it.

use ironfield_protocol::{Time, TurnNumber};
use std::collections::BTreeMap;
use std::time::Duration;

const RETRY_AFTER: Duration = Duration::from_millis(250);

/// Once a read has taken this long, the seats that have its snapshot are asked as well.
const SLOW_AFTER: Duration = Duration::from_secs(2);

/// Reads that have failed for this long are given up. An archive needs a moment after its hosts have restarted.
const RETRIED_FOR: Duration = Duration::from_secs(5);

/// How long joiners then do without that snapshot, unless a seat has it.
const GIVEN_UP_FOR: Duration = Duration::from_secs(15);

/// The reads that have not succeeded, by their snapshot's turn.
#[derive(Debug, Default)]
pub(super) struct ArchiveReads(BTreeMap<TurnNumber, Read>);

#[derive(Debug)]
struct Read {
    since: Time,
    /// When the latest try began.
    tried_at: Time,
    /// When the last try failed, unless another is under way.
    failed_at: Option<Time>,
}

impl ArchiveReads {
    pub fn is_given_up(&self, now: Time, turn: TurnNumber) -> bool {
        self.0.get(&turn).is_some_and(|read| {
            read.failed_at
                .is_some_and(|at| at - read.since >= RETRIED_FOR && now - at < GIVEN_UP_FOR)
        })
    }

    pub fn is_slow(&self, now: Time, turn: TurnNumber) -> bool {
        self.0.get(&turn).is_some_and(|read| now - read.since >= SLOW_AFTER)
    }

    /// Whether one try has been under way for that long.
    pub fn is_silent(&self, now: Time, turn: TurnNumber) -> bool {
        self.0
            .get(&turn)
            .is_some_and(|read| read.failed_at.is_none() && now - read.tried_at >= SLOW_AFTER)
    }

    /// Returns whether the caller must begin a read, of a snapshot that is not given up.
    pub fn begin(&mut self, now: Time, turn: TurnNumber) -> bool {
        self.0.retain(|_, read| read.failed_at.is_none_or(|at| now - at < GIVEN_UP_FOR));
        match self.0.get_mut(&turn) {
            Some(read) => {
                let is_due = read.failed_at.take_if(|at| now - *at >= RETRY_AFTER).is_some();
                read.tried_at = if is_due { now } else { read.tried_at };
                is_due
            }
            None => {
                self.0.insert(turn, Read { since: now, tried_at: now, failed_at: None }).is_none()
            }
        }
    }

    pub fn finish(&mut self, now: Time, turn: TurnNumber, has_succeeded: bool) {
        if has_succeeded {
            self.0.remove(&turn);
        } else if let Some(read) = self.0.get_mut(&turn) {
            read.failed_at = Some(now);
        }
    }
}
