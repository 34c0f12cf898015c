//! The attempts that are under way: how long each has, and when another may begin beside them.

use super::conn::{ANSWER_TIMEOUT, CONNECT_TIMEOUT, Conn};
use super::lateness::{Lateness, OUTAGE};
use crate::output::ConnId;
use ironfield_protocol::Time;
use ironfield_protocol::client::path_allowance;
use std::time::Duration;

/// The least time for which an attempt runs alone before the next edge is tried as well.
pub(super) const STAGGER: Duration = Duration::from_millis(250);
/// How long a session's first attempt runs alone. Nobody is missing a turn yet, and thousands of clients
/// may be joining at once, so an edge that is slow to answer is more likely busy than dead. A
/// spectator waits that long only once it has connected, since a `Hello` that loses costs it no seat.
pub(super) const FIRST_STAGGER: Duration = Duration::from_millis(900);
/// How long an attempt runs alone after each answer from its edge. That edge is working through
/// handshakes or waiting for a leader election, and any other edge would be too.
const ANSWERED_STAGGER: Duration = Duration::from_millis(1000);
/// How long an attempt runs alone at an edge that has reported a second displacement.
pub(super) const DISPLACED_STAGGER: Duration = Duration::from_millis(1500);

#[derive(Default)]
pub(super) struct Dialing {
    /// The connections that have not been welcomed yet.
    attempts: Vec<Conn>,
    pub next_dial: Time,
    /// Whether an attempt has begun since a connection was last seen to work.
    pub has_tried_one: bool,
    /// What the round trip of the last connection that was welcomed adds to each wait. The other edges
    /// are probably as far. An attempt counts only until there has been one, since it may only have met
    /// a busy edge.
    pub allowance: Duration,
}

impl Dialing {
    pub fn attempts(&self) -> &[Conn] {
        &self.attempts
    }

    pub fn attempt(&mut self, id: ConnId) -> Option<&mut Conn> {
        self.attempts.iter_mut().find(|conn| conn.id == id)
    }

    pub fn begin(&mut self, now: Time, attempt: Conn, lateness: &Lateness) {
        self.attempts.push(Conn { expires: attempt.expires + self.allowance, ..attempt });
        self.has_tried_one = true;
        self.next_dial = lateness.race_from.max(now + STAGGER + self.allowance);
    }

    /// Begins no other attempt for `stagger`, or for longer in an outage.
    pub fn hold_off(&mut self, now: Time, stagger: Duration, lateness: &Lateness) {
        let stagger = if lateness.is_outage(now) { OUTAGE } else { stagger };
        self.next_dial = self.next_dial.max(now + stagger + self.allowance);
    }

    /// Notes that an attempt's edge is alive, so that no other edge is dialled for a while.
    pub fn answered(&mut self, now: Time, id: ConnId, knows_path: bool, lateness: &Lateness) {
        let usual = self.allowance;
        let Some(conn) = self.attempt(id) else { return };
        let allowance = conn.round_trip.map_or(usual, path_allowance);
        (conn.expires, conn.is_answered) = (now + ANSWER_TIMEOUT + allowance, true);
        if !knows_path {
            self.allowance = allowance;
        }
        self.hold_off(now, ANSWERED_STAGGER, lateness);
        // On a long path the attempts that no edge has answered were begun too soon, and their `Hello`s
        // would only displace this one.
        let is_far = !self.allowance.is_zero();
        let slower = self.attempts.iter_mut().filter(|conn| is_far && !conn.is_answered);
        slower.for_each(|conn| conn.expires = now);
    }

    /// Takes out an attempt that has ended or been welcomed. With none left, the next need not wait.
    pub fn remove(&mut self, id: ConnId) -> Option<Conn> {
        let attempt = self.attempts.extract_if(.., |conn| conn.id == id).next();
        if self.attempts.is_empty() {
            self.next_dial = Time::ZERO;
        }
        attempt
    }

    /// Until when a standby may be taking over, so that the game is not told of an interruption.
    pub fn promoting_until(&self) -> Option<Time> {
        let promoted = self.attempts.iter().find(|conn| conn.was_standby);
        promoted.map(|conn| conn.heard + CONNECT_TIMEOUT + self.allowance)
    }

    pub fn check(&self) {
        let at = |node| self.attempts.iter().filter(|conn| conn.node == node).count();
        debug_assert!(self.attempts.iter().all(|conn| at(conn.node) == 1), "two at one edge");
        debug_assert!(self.attempts.iter().skip(1).all(|conn| !conn.was_standby));
        debug_assert!(self.attempts.is_empty() || self.has_tried_one);
    }
}
