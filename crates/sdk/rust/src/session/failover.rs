//! The part of a session that uses its standby: hedging while a turn is late, and moving there.

use super::receive::ProtocolViolation;
use super::{Position, Session};
use crate::output::ConnId;
use ironfield_protocol::Time;
use ironfield_protocol::client::{ClientMessage, CloseReason, ServerMessage, Start};
use ironfield_protocol::turn::Turn;
use std::cmp::Ordering;

impl Session {
    pub(super) fn tick_standby(&mut self, now: Time) {
        let Position::Flowing { next, .. } = self.position else { return };
        let is_wanted = self.route.wants_another(now)
            && self.standby.node().is_some_and(|node| self.route.may_go_to(now, node));
        if self.route.is_free_to_move()
            && (is_wanted || self.standby.is_time_to_return_home(now))
            && let Some(standby) = self.standby.take(now, &mut self.out)
        {
            self.route.promote(now, standby, &self.ticket, Start::Turn(next), &mut self.out);
            if !self.standby.is_beside_primary() {
                self.route.doubt_standby(now);
            }
        }
        if self.route.is_edge_overloaded(now) {
            self.standby.put_off_dial(now);
        }
        if self.route.is_free_to_move() {
            self.standby.tick(now, &self.ticket, self.route.allowance, &mut self.out);
        }
        if now >= self.hedge_deadline()
            && let (Some(conn), Some(spec)) = (self.standby.ready(), &self.spec)
        {
            let until = next.saturating_add(self.hedge.fetch(now, spec.period()));
            self.out.send_on_standby(conn, ClientMessage::Fetch { from: next, until });
        }
    }

    pub(super) fn standby_deadline(&self) -> Time {
        let is_kept =
            matches!(self.position, Position::Flowing { .. }) && self.route.is_free_to_move();
        self.hedge_deadline().min(if is_kept { self.standby.deadline() } else { Time::NEVER })
    }

    pub(super) fn hedge_deadline(&self) -> Time {
        let (Some(_), Some(_), Some(spec)) = (self.seat, self.standby.ready(), &self.spec) else {
            return Time::NEVER;
        };
        let sent_at = self.outbox.oldest_unhedged_sent_at().unwrap_or(Time::NEVER);
        let patience = self.route.patience.max(self.hedge.patience());
        self.hedge.deadline(sent_at + self.route.round_trip() + spec.period()) + patience
    }

    /// Sends the standby a copy of each input that is on its way, if a hedge is under way.
    pub(super) fn hedge_inputs(&mut self, now: Time) {
        if let Some(conn) = self.standby.ready().filter(|_| self.hedge.is_active(now)) {
            self.outbox.hedge_inputs(now, conn, &mut self.out);
        }
    }

    /// An edge that pushes turns can only guess where to begin, so it may begin too far ahead.
    pub(super) fn read_standby_turn(
        &mut self,
        now: Time,
        conn: ConnId,
        turn: &Turn,
    ) -> Result<(), ProtocolViolation> {
        match turn.number().cmp(&self.received_turns()) {
            Ordering::Greater => return Ok(()),
            Ordering::Equal => {
                if !self.hedge.is_active(now) {
                    self.hedge.push_began(now);
                }
                self.route.take_respite(self.spec.as_ref().map_or(0, |spec| spec.drop_after_s));
            }
            Ordering::Less => {}
        }
        let is_news = turn.number() >= self.head();
        self.read_turn(now, conn, turn, None)?;
        // Another game has taken the seat, and the primary has not said so. Further inputs would take that game's numbers.
        if is_news && self.outbox.foreign_turn == Some(turn.number()) {
            self.reconnect(now);
        }
        Ok(())
    }

    pub(super) fn read_standby_message(
        &mut self,
        now: Time,
        conn: ConnId,
        message: ServerMessage,
    ) -> Result<(), ProtocolViolation> {
        match message {
            ServerMessage::Turn(bytes) => {
                return self.read_standby_turn(now, conn, &Turn::parse(bytes)?);
            }
            ServerMessage::Alive | ServerMessage::Pong { .. } => {
                self.standby.answered(now, conn, &mut self.out);
            }
            ServerMessage::Bye { why: CloseReason::Overloaded, .. } => {
                self.standby.crowded_out(now, conn, &mut self.out);
            }
            // A `Bye` here is never final: the edge may be full, or too old to know of standbys.
            _ => self.standby.drop_connection(now, conn, &mut self.out),
        }
        Ok(())
    }
}
