//! What a route knows of one connection.

use crate::output::ConnId;
use ironfield_protocol::client::Start;
use ironfield_protocol::{NodeId, Time};
use std::time::Duration;

/// How long an attempt may take to connect. A new attempt notices a repaired network sooner than
/// TCP's own retries do, which come after 1, 3 and 7 s.
pub(super) const CONNECT_TIMEOUT: Duration = Duration::from_millis(900);
/// How long a connected attempt may wait for an answer. Handshakes queue up when thousands of
/// clients fail over at once, and giving up early would only add to them.
pub(super) const ANSWER_TIMEOUT: Duration = Duration::from_millis(4000);

/// A connection to an edge: either an attempt in progress, or the current connection.
pub(crate) struct Conn {
    pub id: ConnId,
    pub node: NodeId,
    pub start: Start,
    /// The beginning of a frame whose end has not arrived.
    pub partial: Vec<u8>,
    pub(super) dialed: Time,
    pub(super) heard: Time,
    /// When it last spoke after it had counted as silent.
    pub(super) revived: Option<Time>,
    /// This silence's respite, until the first turn after it has run out. Otherwise it is zero.
    pub(super) respite: Duration,
    /// When an attempt is given up.
    pub(super) expires: Time,
    pub(super) round_trip: Option<Duration>,
    /// Whether the edge's own process has been heard, if only in a handshake.
    pub(super) is_answered: bool,
    /// When the last `Ping` that measures the path was sent, and whether it is still unanswered.
    pub(super) probe: Option<(Time, bool)>,
    /// Whether the edge has sent `Move`, and the client is still trying to follow it.
    pub(super) leaving: bool,
    /// It was the standby, so turns that were fetched there may come before its `Welcome`.
    pub was_standby: bool,
}

impl Conn {
    pub(super) fn new(now: Time, id: ConnId, node: NodeId, start: Start) -> Conn {
        Conn {
            id,
            node,
            start,
            partial: Vec::new(),
            dialed: now,
            heard: now,
            revived: None,
            respite: Duration::ZERO,
            expires: now + CONNECT_TIMEOUT,
            round_trip: None,
            is_answered: false,
            probe: None,
            leaving: false,
            was_standby: false,
        }
    }

    pub(super) fn measured(&mut self, sample: Duration) {
        self.round_trip = Some(self.round_trip.map_or(sample, |best| best.min(sample)));
    }
}
