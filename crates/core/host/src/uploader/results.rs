//! The ended matches and cut-offs that wait for the archive, or are being written to it.

use super::backoff::Writer;
use ironfield_protocol::{MatchId, Time};
use std::collections::BTreeMap;
use std::time::Duration;

const WRITES_MAX: usize = 16;

/// A group asks about a match twice a second, except for 3 s after its write has begun. If it has not asked for
/// longer, this host no longer leads it.
const ASKS_WITHIN: Duration = Duration::from_secs(1);
const FORGOTTEN_AFTER: Duration = Duration::from_secs(5);

/// A new leader offers its lingering matches again, though the archive may have them. So the time before that counts
/// only once a match has waited this long here.
const EARLIER_WAIT_COUNTS_AFTER: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Results {
    all: BTreeMap<MatchId, Unarchived>,
    writes: usize,
}

struct Unarchived {
    since: Time,
    /// How long before that the match had ended.
    earlier_wait: Duration,
    /// When its group last asked, or its last write ended.
    heard_at: Time,
    is_asking: bool,
    tried_at: Option<Time>,
    is_being_written: bool,
}

impl Results {
    /// Notes that a match waits, and returns whether there is a slot for it.
    pub fn ask(&mut self, now: Time, room: MatchId, age: impl FnOnce() -> Duration) -> bool {
        let result = self.all.entry(room).or_insert_with(|| Unarchived {
            since: now,
            earlier_wait: age(),
            heard_at: now,
            is_asking: true,
            tried_at: None,
            is_being_written: false,
        });
        (result.heard_at, result.is_asking) = (now, !result.is_being_written);
        result.is_asking && self.writes < WRITES_MAX
    }

    pub fn begin(&mut self, now: Time, room: MatchId) -> bool {
        let Some(result) = self.all.get_mut(&room) else { return false };
        (result.tried_at, result.is_asking, result.is_being_written) = (Some(now), false, true);
        self.writes += 1;
        true
    }

    pub fn finish(&mut self, now: Time, room: MatchId, is_safe: bool) {
        let Some(result) = self.all.get_mut(&room).filter(|it| it.is_being_written) else { return };
        (result.heard_at, result.is_being_written) = (now, false);
        self.writes -= 1;
        if is_safe {
            self.all.remove(&room);
        }
    }

    pub fn is_full(&self) -> bool {
        self.writes >= WRITES_MAX
    }

    /// Those that would begin if they were let, each with the time of its last try.
    pub fn waiting(&self, now: Time) -> impl Iterator<Item = (Option<Time>, Writer)> {
        let asking =
            self.all.iter().filter(move |(_, it)| it.is_asking && now - it.heard_at < ASKS_WITHIN);
        asking.map(|(&room, it)| (it.tried_at, Writer::Result(room)))
    }

    pub fn forget_unasked(&mut self, now: Time) {
        self.all.retain(|_, it| it.is_being_written || now - it.heard_at < FORGOTTEN_AFTER);
    }

    pub fn oldest(&self) -> Option<Time> {
        self.all.values().map(|it| it.since).min()
    }

    /// The longest time for which one of them has waited, at this host and before.
    pub fn longest_wait(&self, now: Time) -> Duration {
        let wait = |it: &Unarchived| match now - it.since {
            here if here < EARLIER_WAIT_COUNTS_AFTER => here,
            here => here + it.earlier_wait,
        };
        self.all.values().map(wait).max().unwrap_or_default()
    }
}
