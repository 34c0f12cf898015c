//! A thread that cannot keep up with its turns writes them in pairs for a while, which halves their cost.
//!
//! Turns that queue for long enough share a write by themselves. But that saves only as much as the
//! thread lacks, so it stays full, and any hiccup then comes on top of a long wait. Holding every other
//! turn on purpose makes it wait no longer than that, and leaves time to spare.

use crate::Edge;
use crate::feed::FeedKey;
use crate::overload::scheduler::TURN_WAIT_MAX;
use crate::sweep::SWEEP;
use ironfield_protocol::Time;
use std::time::Duration;

/// A thread is behind once every time slice has left turns unwritten for this long.
const BEHIND_AFTER: Duration = Duration::from_millis(100);

/// The most that one slice counts for. A thread that was stopped in it may have had time to spare.
const SLICE_MAX: Duration = Duration::from_millis(20);

/// How long it goes on writing pairs after it was last behind.
const PAIRS_FOR: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Pairing {
    /// If the last slice left turns, when it ended, and for how long the thread has been leaving them.
    behind: Option<(Time, Duration)>,
    until: Time,
}

impl Pairing {
    pub fn note_slice(&mut self, now: Time, has_left_turns: bool) {
        let span =
            self.behind.map_or(Duration::ZERO, |(at, span)| span + (now - at).min(SLICE_MAX));
        self.behind = has_left_turns.then_some((now, span));
        if has_left_turns && span >= BEHIND_AFTER {
            self.until = now + PAIRS_FOR;
        }
    }
}

impl Edge {
    /// Whether a feed's newest turn should wait for the next. One that came late goes at once.
    pub(crate) fn holds_for_a_pair(&self, now: Time, key: FeedKey) -> bool {
        let feed = &self.feeds[key];
        now < self.pairing.until
            // Half of the feeds write in each period.
            && (feed.head as usize + key.0).is_multiple_of(2)
            && feed.period() <= TURN_WAIT_MAX
            && feed.lateness < SWEEP
            && feed.next_turn_due().is_some()
    }

    /// Lets a held turn go if the next has not come in time. The sweep calls this.
    pub(crate) fn release_held_turn(&mut self, now: Time, key: FeedKey) {
        if self.feeds[key].held_since.is_some_and(|since| now - since >= TURN_WAIT_MAX) {
            self.pass_on_newest_turn(now, key);
        }
    }
}
