//! Tells the servers what only this end knows: when the player has waited for a turn, and how far the game is
//! behind. Neither costs a packet, since they wait for the next message. In return come all seats' pings.

use super::Session;
use crate::output::ConnId;
use ironfield_protocol::client::{Aside, SeatPing, Stall};
use ironfield_protocol::smoothness::is_stall;
use ironfield_protocol::turn::Event;
use ironfield_protocol::{Seat, Time, TurnNumber};
use std::time::Duration;

const UNSENT_STALLS_MAX: usize = 4;

const TELL_LAG_EVERY: Duration = Duration::from_secs(2);

/// A game is not behind if one turn and this much more wait for it, as they may in the jitter buffer.
const LAG_MIN: Duration = Duration::from_millis(250);

/// A lag that is over is still told if it was this long, besides the one turn that any game may have waiting.
const PAST_LAG_MIN: Duration = Duration::from_secs(1);

/// How one seat's player is doing. It is renewed every 5 s.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SeatStats {
    /// The round trip between that player and its edge, or `None` if it is not connected.
    pub ping: Option<Duration>,
    /// How far its game is behind the match. It is zero for a game that keeps up.
    pub lag: Duration,
}

#[derive(Default)]
pub(super) struct Smoothness {
    /// When the last turn came, unless none is expected.
    last_turn_at: Option<Time>,
    is_halted: bool,
    /// Each stall's turn, start and end.
    unsent: Vec<(TurnNumber, Time, Time)>,
    /// Whether the connection that holds the seat has worked since the last stall. If not, a report would be lost.
    pub is_primary_working: bool,
    told_lag: u16,
    /// The most turns that have waited for the game since its lag was last told.
    most_behind: TurnNumber,
    tell_lag_at: Time,
    pub pings: Vec<SeatPing>,
}

impl Smoothness {
    pub fn welcomed(&mut self) {
        (self.is_primary_working, self.told_lag) = (true, 0);
    }

    pub fn note_event(&mut self, event: &Event) {
        match event {
            Event::Paused | Event::Ending { .. } => self.is_halted = true,
            Event::Resumed | Event::Started { .. } => self.is_halted = false,
            _ => {}
        }
    }

    /// Stops the clock until the next live turn. The wait for another world says nothing of the player's line.
    pub fn expect_no_turn(&mut self) {
        self.last_turn_at = None;
    }

    /// Times a new turn, after its events. Old turns do not start the clock, but may end a wait.
    pub fn turn_arrived(
        &mut self,
        now: Time,
        turn: TurnNumber,
        period: Duration,
        is_live: bool,
        was_interrupted: bool,
    ) {
        if let Some(since) = self.last_turn_at
            && is_stall(now - since, period, was_interrupted)
        {
            self.unsent.drain(..self.unsent.len().saturating_sub(UNSENT_STALLS_MAX - 1));
            self.unsent.push((turn, since, now));
            self.is_primary_working = false;
        }
        let is_timed = !self.is_halted && (is_live || self.last_turn_at.is_some());
        self.last_turn_at = is_timed.then_some(now);
    }
}

impl Session {
    /// The ping and lag of a seat, this client's own included. A spectator is told of none.
    pub fn seat_stats(&self, seat: Seat) -> SeatStats {
        let known = self.smoothness.pings.get(seat.index()).zip(self.spec.as_ref());
        known.map_or(SeatStats::default(), |(it, spec)| SeatStats {
            ping: (it.round_trip_ms > 0).then(|| Duration::from_millis(it.round_trip_ms.into())),
            lag: spec.period() * it.lag_turns.into(),
        })
    }

    /// Notes how many turns wait for the game. It may have caught up again before the next message leaves.
    pub(super) fn note_lag(&mut self, period: Duration) {
        let behind = self.head().saturating_sub(self.playback.played);
        if self.caught_up && period * behind.saturating_sub(1) >= PAST_LAG_MIN {
            self.smoothness.most_behind = self.smoothness.most_behind.max(behind);
        }
    }

    /// Adds what there is to tell, if a message is leaving anyway.
    pub(super) fn tell_of_smoothness(&mut self, now: Time, conn: ConnId) {
        let Some(spec) = self.spec.as_ref().filter(|_| self.out.is_sending_on(conn)) else {
            return;
        };
        let behind = self.head().saturating_sub(self.playback.played);
        let it = &mut self.smoothness;
        if it.is_primary_working {
            let ms = |span: Duration| span.as_millis().try_into().unwrap_or(u32::MAX);
            for (turn, from, until) in it.unsent.drain(..) {
                let stall = Stall { turn, wait_ms: ms(until - from), ago_ms: ms(now - until) };
                self.out.send_aside(now, conn, Aside::Stall(stall));
            }
        }
        if now >= it.tell_lag_at && self.caught_up {
            it.tell_lag_at = now + TELL_LAG_EVERY;
            let lags = spec.period() * behind.saturating_sub(1) > LAG_MIN;
            let present = if lags { behind } else { 0 };
            let past = std::mem::take(&mut it.most_behind);
            let past = Some(past).filter(|&turns| turns > present.max(it.told_lag.into()));
            for turns in past.into_iter().chain([present]) {
                let lag = turns.try_into().unwrap_or(u16::MAX);
                if std::mem::replace(&mut it.told_lag, lag) != lag {
                    self.out.send_aside(now, conn, Aside::Lag(lag));
                }
            }
        }
    }
}
