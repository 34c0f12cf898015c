//! The part of a session that speaks beside the turns: signals, the hashes of parts, pings and stalls.

use super::state::Session;
use crate::output::ConnId;
use crate::signals::{Signal, SignalError};
use crate::smoothness::SeatStats;
use ironfield_protocol::client::Aside;
use ironfield_protocol::parts::PartsError;
use ironfield_protocol::signal::{Recipients, SIGNAL_BYTES_MAX, SignalRate};
use ironfield_protocol::{Seat, SeatSet, StateHash, Time, TurnNumber};
use std::time::Duration;

impl Session {
    /// Sends a signal. See [`Client::signal`](crate::Client::signal).
    pub fn signal(&mut self, now: Time, to: SeatSet, payload: &[u8]) -> Result<(), SignalError> {
        if self.seat.is_none() {
            return Err(SignalError::Spectator);
        }
        if payload.len() > SIGNAL_BYTES_MAX {
            return Err(SignalError::TooLarge);
        }
        if self.has_no_say() {
            return Err(SignalError::Over);
        }
        let conn = self.player_conn().ok_or(SignalError::NotConnected)?;
        if !self.signals.rate.accept(now, to, SignalRate::CLIENT_BURST) {
            return Err(SignalError::TooOften);
        }
        self.out.send_aside(now, conn, Aside::Signal { to: Recipients(to), payload });
        Ok(())
    }

    /// Returns the oldest unread signal. If a thousand go unread, the oldest are dropped.
    pub fn next_signal(&mut self) -> Option<Signal> {
        self.signals.unread.pop_front()
    }

    /// Gives the hashes of the world's parts. See [`Client::report_parts`](crate::Client::report_parts).
    pub fn report_parts(
        &mut self,
        turn: TurnNumber,
        hash: StateHash,
        parts: &[(impl AsRef<str>, StateHash)],
    ) -> Result<(), PartsError> {
        let turn_hz = self.seat.and(self.spec.as_ref()).map(|spec| spec.turn_hz);
        self.parts.keep(turn, hash, parts, turn_hz)
    }

    /// The ping and lag of a seat, this client's own included. A spectator is told of none.
    pub fn seat_stats(&self, seat: Seat) -> SeatStats {
        let known = self.smoothness.pings.get(seat.index()).zip(self.spec.as_ref());
        known.map_or(SeatStats::default(), |(it, spec)| SeatStats {
            ping: (it.round_trip_ms > 0).then(|| Duration::from_millis(it.round_trip_ms.into())),
            lag: spec.period() * it.lag_turns.into(),
        })
    }

    pub(super) fn ask_for_pings(&mut self, now: Time, conn: ConnId) {
        if self.seat.is_some() {
            self.smoothness.welcomed();
            self.out.send_aside(now, conn, Aside::WantPings);
        }
    }

    /// Adds what there is to tell, if a message is leaving anyway.
    pub(super) fn tell_of_smoothness(&mut self, now: Time, conn: ConnId) {
        let Some(spec) = self.spec.as_ref().filter(|_| self.out.is_sending_on(conn)) else {
            return;
        };
        let behind = self.head().saturating_sub(self.playback.played);
        self.smoothness.tell(
            now,
            conn,
            spec.period(),
            self.caught_up.then_some(behind),
            &mut self.out,
        );
    }
}
