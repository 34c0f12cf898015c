//! Decides when the current edge counts as dead: it has gone silent, or it does not hear the client.

use super::conn::{ANSWER_TIMEOUT, Conn};
use super::lateness::Lateness;
use ironfield_protocol::Time;
use std::ops::Range;
use std::time::Duration;

/// How much longer a client may stay with a silent edge while its standby is pushing turns. That
/// machine's whole crowd would otherwise move in one period, and delay everybody else.
pub(super) const RESPITE_MS: Range<u64> = 1..600;
/// That ends once a turn is this late, since the standby may have failed too.
const RESPITE_ENDS_WHEN_LATE: Duration = Duration::from_millis(200);
/// An edge that speaks with less than this left of the silence that it announced is slow.
const SLOW_WITHIN: Duration = Duration::from_millis(100);
/// An edge that advises that it is congested may be silent for this much longer. So are the others,
/// probably, and moving would only add to their work. An edge that has only been slow gets that for a
/// while from a client that has a standby, or has just fled to it. A cold crowd needs the time for its
/// handshakes.
const SLOW_PATIENCE: Duration = Duration::from_millis(600);
const SLOW_FOR: Duration = Duration::from_millis(10_000);
/// After an outage both ways, what waited during it has this long to be acknowledged.
const REVIVAL_GRACE: Duration = Duration::from_millis(2500);
/// A congested edge loses packets on their way in, so it is this many times as slow to acknowledge.
const UNHEARD_PATIENCES: u32 = 5;
const SLACK_MIN: Duration = Duration::from_millis(50);
const JITTER_SLACK_MAX: Duration = Duration::from_millis(300);

#[derive(Default)]
pub(crate) struct Liveness {
    /// The longest silence that the edge has announced. It is zero until the first `Welcome`.
    silence: Duration,
    /// How much longer than usual the edge may be silent, because it is congested.
    pub patience: Duration,
    /// How much longer it may be silent, because it may be sending a snapshot, which a move would begin again.
    pub download_patience: Duration,
    /// From when the transport takes the edge not to hear this client.
    pub unheard_from: Time,
    /// What the edge has last advised.
    pub is_congested: bool,
    pub has_standby: bool,
    /// Until when edges count as slow.
    slow_until: Time,
    /// Until when the client counts as having just fled to its standby from a silent edge.
    fled_until: Time,
    jitter: Duration,
}

impl Liveness {
    pub(super) fn welcomed(&mut self, silence: Duration) {
        (self.silence, self.unheard_from, self.is_congested) = (silence, Time::NEVER, false);
    }

    pub(super) fn was_ever_welcomed(&self) -> bool {
        !self.silence.is_zero()
    }

    /// Notes that an edge has spoken after a silence which the client was awake for.
    pub(super) fn silence_ended(&mut self, now: Time, silent_for: Duration) {
        if self.was_ever_welcomed() && silent_for + SLOW_WITHIN > self.silence {
            self.slow_until = now + SLOW_FOR;
        }
    }

    pub(super) fn fled(&mut self, now: Time) {
        self.fled_until = now + SLOW_FOR;
    }

    pub(super) fn turn_arrived(&mut self, now: Time, conn: Option<&mut Conn>, jitter: Duration) {
        self.jitter = jitter;
        // A move that begins just after a turn is over before the next closes, and so delays nothing.
        if let Some(conn) = conn.filter(|conn| now >= conn.heard + self.silence + conn.respite) {
            conn.respite = Duration::ZERO;
        }
    }

    pub(super) fn unheard_at(&self, conn: &Conn, allowance: Duration) -> Time {
        let from =
            conn.revived.map_or(self.unheard_from, |at| self.unheard_from.max(at + REVIVAL_GRACE));
        from + UNHEARD_PATIENCES * self.patience + self.download_patience + allowance
    }

    pub(super) fn silent_at(&self, conn: &Conn, lateness: &Lateness) -> Time {
        let path = conn.round_trip.unwrap_or_default().min(ANSWER_TIMEOUT);
        let slack = SLACK_MIN + path + (4 * self.jitter).min(JITTER_SLACK_MAX);
        let usual = conn.heard + self.silence + self.download_patience + slack;
        let usual = if conn.respite.is_zero() {
            usual
        } else {
            usual.max(lateness.turn_due() + RESPITE_ENDS_WHEN_LATE)
        };
        let can_wait = self.has_standby || conn.heard < self.fled_until;
        let is_slow = self.is_congested || (can_wait && conn.heard < self.slow_until);
        let if_slow = if is_slow { SLOW_PATIENCE } else { Duration::ZERO };
        // That patience ends while there is still time for an attempt within P8.
        let at = (usual + self.patience).max((usual + if_slow).min(lateness.race_from));
        debug_assert!(at > conn.heard + self.silence, "an edge may be as silent as it announced");
        at
    }
}
