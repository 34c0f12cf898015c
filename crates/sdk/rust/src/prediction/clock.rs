//! The shown world's clock. It guesses each turn one lead before that turn would arrive, and changes its speed too
//! little to see when the path or the lead changes. Turns' arrivals are all that it needs.

use ironfield_protocol::{Time, TurnNumber};
use std::collections::VecDeque;
use std::time::Duration;

/// The earliest arrival within this time counts. The others were held up on their way, or by the game's frames.
const WINDOW: Duration = Duration::from_millis(500);
/// The clock runs at most this much fast or slow.
const SLEW: f64 = 0.1;
/// A clock that is this many seconds behind jumps instead, since its inputs would all be late meanwhile.
const JUMP_S: f64 = 0.1;
/// How many seconds the shown world plays on when turns stop coming. That hides a failover.
const COAST_S: f64 = 0.3;
/// The room holds an input for a second at most.
const AHEAD_MAX_S: f64 = 1.0;

#[derive(Default)]
pub(super) struct Clock {
    /// When each recent turn arrived, and when turn 0 would have at that pace, in seconds.
    origins: VecDeque<(Time, f64)>,
    /// When the clock was last read, and the time in the match that it showed, in seconds.
    reading: Option<(Time, f64)>,
}

impl Clock {
    pub fn arrived(&mut self, now: Time, turn: TurnNumber, period: Duration) {
        let origin = (now - Time::ZERO).as_secs_f64() - f64::from(turn) * period.as_secs_f64();
        while self.origins.pop_front_if(|(at, _)| now - *at > WINDOW).is_some() {}
        while self.origins.pop_back_if(|(_, later)| *later >= origin).is_some() {}
        self.origins.push_back((now, origin));
    }

    /// How many turns should have been guessed by now, or `None` if no turn has arrived.
    pub fn due(
        &mut self,
        now: Time,
        lead: Duration,
        played: TurnNumber,
        period: Duration,
    ) -> Option<TurnNumber> {
        let (lead, period) = (lead.as_secs_f64(), period.as_secs_f64());
        let wanted = (now - Time::ZERO).as_secs_f64() - self.origins.front()?.1 + lead;
        let time = self.reading.map_or(wanted, |(at, time)| {
            let elapsed = (now - at).as_secs_f64();
            let error = wanted - (time + elapsed);
            time + elapsed
                + if error > JUMP_S { error } else { error.clamp(-SLEW * elapsed, SLEW * elapsed) }
        });
        let time =
            time.min(f64::from(played) * period + (lead + COAST_S).min(AHEAD_MAX_S - period));
        self.reading = Some((now, time));
        Some(((time / period) as TurnNumber).saturating_add(1))
    }
}
