//! How a route dials through a browser's WebSockets.
//!
//! A browser says nothing of a connection until all its handshakes are over, so a slow path looks like
//! a busy or a dead edge. It also opens only one connection at a time to each host and port, so behind
//! one proxy an attempt that hangs holds up the next. An attempt sends its `Hello` once it has opened.

use super::{ANSWER_TIMEOUT, ATTEMPT_ROUND_TRIPS, Conn, OUTAGE, Route, STAGGER, ms};
use crate::output::{ConnId, Output};
use crate::standby::share_an_address;
use ironfield_protocol::client::{Start, path_allowance};
use ironfield_protocol::{EdgeAddress, Time};
use std::time::Duration;

/// One attempt at a time has this long to open, in case the path is just slow, and twice as long once
/// such a one has failed. The others notice a repaired network sooner than TCP's own retries do.
const PATIENT_TIMEOUT: Duration = ms(8000);
/// A WebSocket takes up to this many round trips to open: TCP's, TLS's and its own.
const OPENING_ROUND_TRIPS: u32 = 3;
/// The time after which an attempt makes way for the next doubles with each that has. After this many it
/// begins short again, since the edges may have been down and not far.
const MAKE_WAY_DOUBLINGS: u32 = 6;

impl Route {
    pub fn in_a_browser(mut self) -> Route {
        // A browser's game is told when the first attempt fails.
        (self.browser, self.interrupted) = (Some(Box::default()), false);
        self
    }

    /// The edges of the attempts that have yet to open.
    pub fn opening(&self) -> impl Iterator<Item = (&Conn, &EdgeAddress)> {
        let address = |conn: &Conn| self.edges.iter().find(|it| it.address.node == conn.node);
        let opening = self.attempts.iter().filter(|conn| !conn.is_answered && !conn.was_standby);
        opening.filter_map(move |conn| Some((conn, &address(conn)?.address)))
    }

    /// Keeps the round trip of the current connection for the time after it.
    pub(super) fn note_path(&mut self) {
        if let (Some(browser), Some(conn)) = (&mut self.browser, &self.current) {
            browser.path = conn.round_trip.unwrap_or_default();
        }
    }

    /// Closes whatever would keep a connection to the edge `at` from opening, unless it is too soon for that.
    pub(super) fn clear_way(&mut self, now: Time, at: usize, out: &mut Output) -> bool {
        let in_the_way = self.opening().find(|it| share_an_address(it.1, &self.edges[at].address));
        let in_the_way = in_the_way.map(|(conn, _)| (conn.id, conn.dialed));
        let (Some(browser), Some((id, dialed))) = (&mut self.browser, in_the_way) else {
            return true;
        };
        let usual = STAGGER + ATTEMPT_ROUND_TRIPS * browser.path;
        let make_way_at = dialed + usual * (1 << (browser.made_way % MAKE_WAY_DOUBLINGS));
        if now < make_way_at {
            self.next_dial = make_way_at;
            return false;
        }
        (browser.made_way, browser.patient) = (browser.made_way + 1, None);
        out.setback = Some((id, "no answer came".into()));
        self.drop_conn(now, id, out);
        true
    }

    /// Sets the times of the attempt that has just been dialled.
    pub(super) fn await_opening(&mut self, now: Time) {
        let is_outage = self.is_outage(now);
        let (Some(browser), [others @ .., attempt]) = (&mut self.browser, &mut self.attempts[..])
        else {
            return;
        };
        attempt.expires = now + ANSWER_TIMEOUT + self.allowance;
        if browser.patient.is_none_or(|(id, _)| others.iter().all(|conn| conn.id != id)) {
            browser.has_lost_patience |= browser.patient.is_some_and(|(_, until)| now >= until);
            let patience = PATIENT_TIMEOUT * (1 + u32::from(browser.has_lost_patience));
            attempt.expires = now + patience + self.allowance;
            browser.patient = Some((attempt.id, attempt.expires));
        }
        // Its edge may be busy, and then deserves the whole wait of an outage, or dead, and then none.
        if is_outage {
            self.next_dial = self.next_dial.max(now + OUTAGE / 2 + self.allowance);
        }
    }

    /// Greets the edge of an attempt that has opened. That edge's own process has answered.
    pub fn opened(&mut self, now: Time, id: ConnId, ticket: &str, start: Start, out: &mut Output) {
        let attempt = self.attempts.iter_mut().find(|conn| conn.id == id && !conn.is_answered);
        let (Some(browser), Some(attempt)) = (&mut self.browser, attempt) else { return };
        if self.silence.is_zero() {
            browser.path = (now - attempt.dialed) / OPENING_ROUND_TRIPS;
            self.allowance = path_allowance(browser.path);
        }
        browser.patient.take_if(|patient| patient.0 == id);
        (browser.has_lost_patience, browser.made_way) = (false, 0);
        (attempt.start, attempt.dialed, attempt.heard) = (start, now, now);
        self.greet(now, id, ticket, start, out);
        self.answered(now, id);
        self.expire_attempts(now, out);
    }
}
