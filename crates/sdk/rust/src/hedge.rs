//! Decides when to ask the standby for turns, and to send it inputs too. This is a hedged request:
//! the first connection is not given up, and whichever answers first wins.
//!
//! A false alarm costs one small packet each way, so the alarm can be far quicker than the decision
//! that an edge is dead. It hides a dead edge, a stalled path, and a lost TCP packet alike.

use ironfield_protocol::{Time, TurnNumber};
use std::time::Duration;

/// A turn is late after this, plus three times the link's usual jitter.
const MARGIN_MIN: Duration = Duration::from_millis(25);
/// The margin stops growing here, since a later alarm could not hide a hitch.
const MARGIN_MAX: Duration = Duration::from_millis(130);

/// An unanswered `Fetch` may have been lost. It is repeated after this, and then after twice and
/// four times as long. By then the first connection has either spoken or been replaced.
const REPEAT_AFTER: Duration = Duration::from_millis(50);
const FETCHES_MAX: u32 = 4;

/// The first `Fetch` asks only for the turns of this span, because it is probably a false alarm.
const FIRST_SPAN: Duration = Duration::from_millis(100);
/// Later ones ask for enough to last until the next can arrive, even if that is lost once.
const LATER_SPAN: Duration = Duration::from_millis(400);

/// Turns that are late again and again mean that the servers are overloaded, and hedging would add
/// to that. So a client has a budget of quick alarms: this many at once, and then one in each
/// interval. Beyond it, a turn must be later than an overloaded edge would make it.
const QUICK_ALARMS_MAX: u32 = 2;
const QUICK_ALARM_EVERY: Duration = Duration::from_secs(3);
const MARGIN_OVER_BUDGET: Duration = Duration::from_millis(200);

#[derive(Default)]
pub(crate) struct Hedge {
    /// When the next turn is due, if the match is running.
    turn_due: Option<Time>,
    is_paused: bool,
    margin: Duration,
    /// When the first connection is due to bring a turn, whether or not the standby has already.
    primary_due: Time,
    /// How many times a `Fetch` has been sent since the last new turn, and when it last was.
    fetches: u32,
    fetched_at: Option<Time>,
    /// The standby is carrying the match, and should be asked for more at once.
    is_relied_on: bool,
    /// When the budget of quick alarms will be whole again.
    budget_whole_at: Time,
}

impl Hedge {
    /// The match has paused or resumed. No turn is late while it is paused.
    pub fn set_paused(&mut self, is_paused: bool) {
        self.is_paused = is_paused;
    }

    /// A live turn has arrived for the first time, on either connection.
    pub fn new_turn(&mut self, now: Time, period: Duration, jitter: Duration) {
        self.turn_due = (!self.is_paused).then_some(now + period);
        self.margin = MARGIN_MAX.min(MARGIN_MIN + 3 * jitter);
        self.is_relied_on = self.fetches > 0 && now >= self.primary_due + self.margin;
        self.fetches = 0;
        if self.budget_whole_at - now > QUICK_ALARM_EVERY * (QUICK_ALARMS_MAX - 1) {
            self.margin = MARGIN_OVER_BUDGET;
        }
    }

    /// The first connection has brought a turn, new or not. Call this after `new_turn`.
    pub fn primary_delivered(&mut self, now: Time, period: Duration) {
        (self.primary_due, self.is_relied_on) = (now + period, false);
    }

    /// Whether inputs should go to the standby as well, as they do for a while after each `Fetch`.
    pub fn is_active(&self, now: Time) -> bool {
        self.fetched_at.is_some_and(|at| now - at < LATER_SPAN)
    }

    /// When a `Fetch` should next be sent. `input_due` is when a turn should bring the oldest input
    /// that the standby has not been sent.
    pub fn deadline(&self, input_due: Time) -> Time {
        let Some(turn_due) = self.turn_due else { return Time::NEVER };
        match (self.fetches, self.fetched_at) {
            _ if self.is_relied_on => Time::ZERO,
            (FETCHES_MAX.., _) => Time::NEVER,
            (count @ 1.., Some(at)) => {
                (at + REPEAT_AFTER * (1 << (count - 1))).max(turn_due + self.margin)
            }
            _ => (turn_due + self.margin).min(input_due + 2 * self.margin),
        }
    }

    /// Notes that a `Fetch` is being sent, and returns how many turns it should ask for.
    pub fn fetch(&mut self, now: Time, period: Duration) -> TurnNumber {
        let is_alarm = self.fetches == 0 && !self.is_relied_on;
        if is_alarm && self.margin < MARGIN_OVER_BUDGET {
            self.budget_whole_at = self.budget_whole_at.max(now) + QUICK_ALARM_EVERY;
        }
        let span = if is_alarm { FIRST_SPAN } else { LATER_SPAN };
        (self.fetches, self.fetched_at, self.is_relied_on) = (self.fetches + 1, Some(now), false);
        span.div_duration_f32(period).ceil() as TurnNumber
    }
}
