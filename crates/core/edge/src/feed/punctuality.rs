//! Measures how late turns leave this edge. A punctual turn costs one comparison for its whole room.

use crate::feed::{Feed, FeedKey};
use crate::{Edge, LATE_BY_MS};
use ironfield_protocol::client::Stall;
use ironfield_protocol::smoothness::{STALL_OVER_PERIOD, is_stall, last_turn_of};
use ironfield_protocol::{Time, TurnNumber};
use std::time::Duration;

impl Feed {
    /// Notes that a turn which has yet to come will leave late, and returns whether that is news.
    pub fn note_overdue(&mut self, turn: TurnNumber) -> bool {
        self.late_turns.note(turn)
    }

    /// Whether a turn left late enough to have a part in this stall, as far as the feed remembers.
    pub fn was_late_in(&self, stall: Stall) -> bool {
        self.late_turns.touches(stall.turn.saturating_sub(1), last_turn_of(stall, self.period()))
    }
}

impl Edge {
    /// Notes that the feed's newest turn is being written to its players.
    #[inline]
    pub(crate) fn time_fan_out(&mut self, now: Time, key: FeedKey) {
        let Some(feed) = self.feeds.get_mut(key) else { return };
        let next_due = if feed.running { now + feed.period() } else { Time::NEVER };
        let due = std::mem::replace(&mut feed.fan_out_due, next_due);
        if now > due + Duration::from_millis(LATE_BY_MS[0]) {
            self.note_late_turn(now, key, now - due);
        }
    }

    #[cold]
    fn note_late_turn(&mut self, now: Time, key: FeedKey, lateness: Duration) {
        let feed = &mut self.feeds[key];
        let (players, turn) = (feed.players().count() as u64, feed.ring.next().saturating_sub(1));
        for (count, bound_ms) in self.counts.turns_late.iter_mut().zip(LATE_BY_MS) {
            *count += if lateness > Duration::from_millis(bound_ms) { players } else { 0 };
        }
        if lateness > STALL_OVER_PERIOD / 2 {
            feed.late_turns.note(turn);
        }
        let wait = lateness + feed.period();
        if is_stall(wait, feed.period(), false) {
            let stall = Stall { turn, wait_ms: wait.as_millis() as u32, ago_ms: 0 };
            self.report_stall_for_silent_players(now, key, stall);
        }
    }
}
