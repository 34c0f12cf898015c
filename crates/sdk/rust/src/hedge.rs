//! Decides when to ask the standby for turns, and to send it inputs too. This is a hedged request:
//! the first connection is not given up, and whichever answers first wins.
//!
//! When a machine dies, the survivors push turns to its players' standbys unasked. The alarm here is
//! for what the servers cannot see, such as one player's stalled path. It is slow on purpose: a
//! quick one would have every client of an overloaded edge ask for more.

use crate::stalls::Stalls;
use ironfield_protocol::{Time, TurnNumber};
use std::time::Duration;

/// A turn is late after this, which is longer than an overloaded edge or an election holds it.
const MARGIN: Duration = Duration::from_millis(140);

/// An edge whose turns are late again and again is given this much longer, as one is that says it is
/// congested. Otherwise all its players would ask another edge, which is as busy, for every turn.
const OVERLOADED_PATIENCE: Duration = Duration::from_millis(600);

/// An edge is given as long for this span after it names a node that has gone down. That node's clients are keeping
/// every edge busy, and the servers would notice if this one went down too.
const CROWD_EXPECTED_FOR: Duration = Duration::from_secs(2);

/// An alarm asks only for the turns of this span, because it may be a false one.
const ALARM_SPAN: Duration = Duration::from_millis(300);

/// A standby that is carrying the match is asked for this span of turns, which is as long as it
/// stays active.
const CARRYING_SPAN: Duration = Duration::from_millis(1000);
/// It is asked again after this, so that the request is in time even if TCP has to resend it.
const RENEW_AFTER: Duration = Duration::from_millis(500);
/// A push is renewed later, when most of the crowd has moved and need not ask.
const RENEW_PUSH_AFTER: Duration = Duration::from_millis(750);

#[derive(Default)]
pub(crate) struct Hedge {
    /// When the next turn is due, if the match is running.
    turn_due: Option<Time>,
    is_paused: bool,
    /// When the first connection is due to bring a turn, whether or not the standby has already.
    primary_due: Time,
    /// Whether a `Fetch` has been sent since the last new turn. Streams lose nothing, so one will do.
    has_fetched: bool,
    /// Whether the standby should bring every turn, because the first connection is late or lossy.
    is_carrying: bool,
    /// When a standby that is carrying the match must be asked for more.
    renew_at: Time,
    /// Until when the standby forwards inputs.
    active_until: Time,
    stalls: Stalls,
    crowd_until: Time,
}

impl Hedge {
    /// The match has paused or resumed. No turn is late while it is paused.
    pub fn set_paused(&mut self, is_paused: bool) {
        self.is_paused = is_paused;
    }

    pub fn turn_due(&self) -> Option<Time> {
        self.turn_due
    }

    /// A live turn has arrived for the first time, on either connection.
    pub fn new_turn(&mut self, now: Time, period: Duration) {
        self.turn_due = (!self.is_paused).then_some(now + period);
        self.is_carrying = now >= self.primary_due + MARGIN || self.stalls.is_lossy(now);
        self.has_fetched = false;
    }

    /// The first connection has brought a turn, new or not. Call this after `new_turn`.
    pub fn primary_delivered(&mut self, now: Time, period: Duration, round_trip: Duration) {
        self.stalls.turn_arrived(now, period, round_trip);
        (self.primary_due, self.is_carrying) = (now + period, self.stalls.is_lossy(now));
    }

    /// The first connection's edge has named a node that has just gone down.
    pub fn expect_a_crowd(&mut self, now: Time) {
        self.crowd_until = now + CROWD_EXPECTED_FOR;
    }

    pub fn forget_stalls(&mut self) {
        self.stalls = Stalls::default();
    }

    /// The standby has brought a new turn that was not asked for, so its edge has begun to push.
    pub fn push_began(&mut self, now: Time) {
        (self.renew_at, self.active_until) = (now + RENEW_PUSH_AFTER, now + RENEW_PUSH_AFTER);
    }

    /// Whether inputs should go to the standby as well.
    pub fn is_active(&self, now: Time) -> bool {
        now < self.active_until
    }

    /// When a `Fetch` should next be sent. `input_due` is when a turn should bring the oldest input
    /// that the standby has not been sent.
    pub fn deadline(&self, input_due: Time) -> Time {
        let Some(turn_due) = self.turn_due.filter(|_| !self.has_fetched) else {
            return Time::NEVER;
        };
        let alarm_at = turn_due.min(input_due + MARGIN) + MARGIN;
        if self.is_carrying { alarm_at.min(self.renew_at) } else { alarm_at }
    }

    /// How much the deadline should be put off, because the first connection seems overloaded.
    pub fn patience(&self) -> Duration {
        let is_busy =
            self.stalls.is_overloaded(self.primary_due) || self.primary_due < self.crowd_until;
        if is_busy && !self.is_carrying { OVERLOADED_PATIENCE } else { Duration::ZERO }
    }

    /// Notes that a `Fetch` is being sent, and returns how many turns it should ask for.
    pub fn fetch(&mut self, now: Time, period: Duration) -> TurnNumber {
        let span = if self.is_carrying { CARRYING_SPAN } else { ALARM_SPAN };
        self.renew_at = if self.is_carrying { now + RENEW_AFTER } else { now };
        (self.has_fetched, self.active_until) = (true, now + RENEW_AFTER);
        span.div_duration_f32(period).ceil() as TurnNumber
    }
}
