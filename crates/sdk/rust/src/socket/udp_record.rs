//! Decides whether a session's next dial uses UDP, TLS or both, from how UDP has done so far.
//!
//! A silent edge may be dead, busy, or behind a firewall that drops UDP. Only in the last case does
//! TLS help. In the others it doubles the dials of thousands of clients just when the servers are
//! struggling. So TLS is tried only when UDP has brought nothing from any edge for a while, or when it
//! has brought bytes and then stalled, which no dead edge explains. An old connection may also outlive
//! its key, or a firewall's leave to open new ones. So after a dial that nobody answered, UDP only has a head start.

use ironfield_protocol::Time;
use std::time::Duration;

/// How long a session that is joining tries UDP alone.
pub(super) const PATIENCE_AT_FIRST: Duration = Duration::from_millis(900);

/// How long a session tries UDP alone after UDP last brought it bytes. A failover is over by then.
const PATIENCE_ONCE_HEARD: Duration = Duration::from_secs(2);

/// A connection that brings nothing for this long after its handshake has been cut short. An edge
/// answers any first message at once.
const CUT_SHORT_AFTER: Duration = Duration::from_secs(2);

/// While new connections are in doubt, a dial tries UDP alone for this long. A sound edge answers sooner, even
/// if the first packet is lost.
const PATIENCE_IN_DOUBT: Duration = Duration::from_millis(300);

/// A dial that has no answer casts that doubt if another connection is heard this long after it began.
const DOUBT_AFTER: Duration = Duration::from_millis(600);

/// After a connection was not heard, dials race for this long, though its turns keep coming.
const UNHEARD_RACE_FOR: Duration = Duration::from_secs(5);

/// If two connections stall within the first of these, UDP gets through a handshake and little more.
/// It would win every race, so it is left out for the second, or until a dial over TLS fails.
const STALLS_WITHIN: Duration = Duration::from_secs(10);
const SHUNNED_FOR: Duration = Duration::from_secs(600);

/// How to dial an edge that offers both transports.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Plan {
    /// UDP, and TLS only if the edge turns UDP away.
    Udp,
    /// UDP now, and TLS too from that time. By then a join may have no edge left for a new dial.
    RaceFrom(Time),
    /// Both at once. UDP needs a round trip less, so it wins if it works.
    Race,
    Tls,
}

#[derive(Default)]
pub(super) struct UdpRecord {
    /// From when dials race both transports. It is `None` until the first dial.
    race_from: Option<Time>,
    last_heard: Option<Time>,
    /// When a handshake last succeeded.
    opened_at: Time,
    /// Whether it may be that only old connections work.
    is_in_doubt: bool,
    /// Whether a connection was cut short. UDP would win a race, so the next dial leaves it out.
    was_cut_short: bool,
    stalled_at: Option<Time>,
    races_until: Time,
    shunned_until: Time,
}

impl UdpRecord {
    pub fn plan(&mut self, now: Time) -> Plan {
        if std::mem::take(&mut self.was_cut_short) || self.is_shunned(now) {
            Plan::Tls
        } else if now >= *self.race_from.get_or_insert(now + PATIENCE_AT_FIRST)
            || now < self.races_until
        {
            Plan::Race
        } else if self.is_in_doubt {
            Plan::RaceFrom(now + PATIENCE_IN_DOUBT)
        } else {
            self.race_from.filter(|_| self.last_heard.is_none()).map_or(Plan::Udp, Plan::RaceFrom)
        }
    }

    /// Whether UDP has brought bytes lately, and should for a new connection too. Ask only once the session has joined.
    pub fn is_working(&self, now: Time) -> bool {
        !self.was_cut_short
            && !self.is_in_doubt
            && now >= self.races_until.max(self.shunned_until)
            && self.race_from.is_some_and(|at| now < at)
    }

    /// Notes that a UDP connection has brought bytes.
    pub fn heard(&mut self, now: Time) {
        (self.race_from, self.was_cut_short) = (Some(now + PATIENCE_ONCE_HEARD), false);
        self.last_heard = Some(now);
    }

    /// Notes that a UDP handshake has succeeded.
    pub fn opened(&mut self, now: Time) {
        (self.opened_at, self.is_in_doubt) = (now, false);
    }

    /// Notes that a dial over UDP has been given up without any answer.
    pub fn went_unanswered(&mut self, dialed: Time) {
        self.is_in_doubt |=
            self.opened_at <= dialed && self.last_heard >= Some(dialed + DOUBT_AFTER);
    }

    /// Notes that the cell is congested, which explains a missing answer.
    pub fn congested(&mut self) {
        self.is_in_doubt = false;
    }

    /// Notes that a UDP connection which was welcomed is not heard, or has gone silent before any turn.
    pub fn stalled(&mut self, now: Time, is_unheard: bool) {
        if is_unheard {
            self.races_until = now + UNHEARD_RACE_FOR;
        }
        if self.stalled_at.replace(now).is_some_and(|at| now - at < STALLS_WITHIN) {
            self.shunned_until = now + SHUNNED_FOR;
        }
    }

    pub fn is_shunned(&self, now: Time) -> bool {
        now < self.shunned_until
    }

    pub fn stop_shunning(&mut self) {
        self.shunned_until = Time::ZERO;
    }

    /// Notes that a UDP connection has ended without bringing a byte, `age` after its handshake.
    pub fn ended_mute(&mut self, age: Duration, has_failed: bool) {
        self.was_cut_short |= has_failed || age >= CUT_SHORT_AFTER;
    }
}

#[test]
fn dials_to_a_dead_edge_race_tls_only_once_no_edge_is_heard_over_udp() {
    let (mut record, at) = (UdpRecord::default(), |s| Time::ZERO + Duration::from_secs(s));
    assert_eq!(record.plan(at(0)), Plan::RaceFrom(at(0) + PATIENCE_AT_FIRST));
    record.heard(at(0));
    for second in 1..60 {
        assert_eq!(record.plan(at(second)), Plan::Udp);
        record.heard(at(second));
    }
    assert_eq!([60, 61].map(|second| record.plan(at(second))), [Plan::Udp, Plan::Race]);
}
