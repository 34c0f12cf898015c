//! Keeps a server's packets within what its own network can carry.
//!
//! There is no limit until the clients' losses show a common bottleneck. Under a limit, connections
//! wait in one queue, and each sends all that it has when it reaches the front. So turns share
//! packets and come later, but none is lost, and the hosts' own traffic gets through.
//!
//! `journal/congestion.md` has the measurements behind the constants.

use super::bursts::Bursts;
use super::outages::{LastPassed, Outages};
use super::shared_loss::{Overload, SharedLoss, Witness};
use crate::loss::Losses;
use crate::redundancy::Supply;
use ironfield_protocol::Time;
use std::time::Duration;

const MEASURE_EVERY: Duration = Duration::from_millis(200);

/// A cut sets the limit to this share of what was getting through.
const HEADROOM: f64 = 0.87;
/// Clients that miss a packet report sooner than others, so a new loss reads high. One cut
/// therefore leaves at least this share of the packets that were needed and sent.
const CUT_DEEPEST: f64 = 0.6;
/// A cut shows in the reports only once the packets from before it have been acknowledged.
const CUT_SHOWS_AFTER: Duration = Duration::from_millis(200);

/// The limit is at least this share of the demand, so a wrong cut delays a turn by two periods.
const FLOOR_SHARE: f64 = 1.0 / 3.0;
/// It is also at least this many packets a second, which leaves room for handshakes.
const FLOOR: f64 = 500.0;
/// The limit is lifted once it has grown to this many times the use.
const LIFTED_AT: f64 = 4.0;

/// A server is short of packets while its limit is under this many times the demand.
const SHORT_UNDER: f64 = 1.2;
/// It stays short for this long after the last sign, so that all its clients hear of it.
const SHORT_FOR: Duration = Duration::from_secs(2);

/// How much sending may be saved up. An edge that has clients wakes more often than this.
const BURST: Duration = Duration::from_millis(20);

/// How a server's sending stands, in packets a second.
#[derive(Clone, Copy, Debug, Default)]
pub struct Pacing {
    /// The most that it sends, or `None` while it knows of no bottleneck.
    pub limit: Option<f64>,
    /// What it would take to send each write in a packet of its own.
    pub demand: f64,
    /// What it has lately sent.
    pub sent: f64,
    /// Whether it is telling its clients that it is congested.
    pub is_congested: bool,
}

/// How old a connection must be for its losses to count. One pass can make new connections without
/// end, but each displaces the last.
const BELIEVED_AFTER: Duration = Duration::from_secs(1);

/// One connection's part in the evidence of congestion.
#[derive(Default)]
pub struct Witnesses {
    /// When it first gave any.
    since: Option<Time>,
    inbound: Witness,
    outbound: Witness,
    passed_in: LastPassed,
    passed_out: LastPassed,
    pub bursts: Bursts,
}

#[derive(Clone, Copy)]
struct Cut {
    at: Time,
    to: f64,
}

impl Cut {
    /// The limit creeps back to the bottleneck's rate in about 3 s and then leaves it behind quickly, as
    /// CUBIC's window does. It grows by shares of the demand, and not of itself, so that threads
    /// behind one bottleneck even out.
    fn limit(self, now: Time, demand: f64) -> f64 {
        let age = (now - self.at).as_secs_f64();
        self.to + demand.max(FLOOR) * (0.01 * age + 0.0004 * age.powi(4))
    }
}

#[derive(Default)]
pub struct Pacer {
    pacing: Pacing,
    cut: Option<Cut>,
    short_until: Time,
    inbound: SharedLoss,
    outbound: SharedLoss,
    outages_in: Outages,
    outages_out: Outages,
    /// How many packets may be sent now, under a limit.
    tokens: f64,
    refilled_at: Time,
    measured_at: Time,
    /// The packets and the writes since then.
    sent: u32,
    writes: u32,
}

impl Pacer {
    pub fn pacing(&self) -> Pacing {
        self.pacing
    }

    pub fn note_write(&mut self) {
        self.writes += 1;
    }

    pub fn note_sent(&mut self) {
        self.sent += 1;
        self.tokens -= 1.0;
    }

    pub fn note_losses(&mut self, now: Time, witnesses: &mut Witnesses, losses: Losses) {
        // A new connection's packets still show that there is no outage.
        let is_believed = now - *witnesses.since.get_or_insert(now) >= BELIEVED_AFTER;
        let Some(losses) = witnesses.bursts.sift(now, losses) else { return };
        if let Some(loss) = self.outages_in.sift(&mut witnesses.passed_in, losses.inbound)
            && is_believed
        {
            self.inbound.note(now, &mut witnesses.inbound, loss);
        }
        if let Some(loss) = self.outages_out.sift(&mut witnesses.passed_out, losses.outbound)
            && is_believed
            && self.cut.is_none_or(|cut| loss.since >= cut.at + CUT_SHOWS_AFTER)
        {
            self.outbound.note(now, &mut witnesses.outbound, loss);
        }
    }

    pub fn note_shortage(&mut self, now: Time) {
        self.short_until = now + SHORT_FOR;
    }

    pub fn may_send(&self) -> bool {
        self.pacing.limit.is_none() || self.tokens >= 1.0
    }

    /// When a packet may next be sent.
    pub fn may_send_at(&self) -> Time {
        let wait = |limit| Duration::from_secs_f64((1.0 - self.tokens).max(0.0) / limit);
        self.pacing.limit.map_or(Time::ZERO, |limit| self.refilled_at + wait(limit))
    }

    pub fn supply(&self) -> Supply {
        match self.pacing.limit {
            _ if self.pacing.is_congested => Supply::Short,
            Some(limit) if self.tokens < limit * BURST.as_secs_f64() / 2.0 => Supply::Enough,
            _ => Supply::Spare,
        }
    }

    pub fn advance(&mut self, now: Time) {
        if now <= self.refilled_at {
            return;
        }
        if now - self.measured_at >= MEASURE_EVERY {
            self.measure(now);
        }
        if let Some(overload) = self.outbound.judge(now, self.cut.is_some()) {
            self.cut(now, overload);
        }
        // Sending less would not mend a loss on the way in, but clients can stop their duplicates.
        if self.inbound.judge(now, false).is_some() {
            self.note_shortage(now);
        }
        let Pacing { demand, sent, .. } = self.pacing;
        self.cut = self.cut.filter(|cut| cut.limit(now, demand) < LIFTED_AT * demand.max(sent));
        let limit = self.cut.map(|cut| cut.limit(now, demand).max(self.floor()));
        if limit.is_some_and(|limit| limit < SHORT_UNDER * demand) {
            self.note_shortage(now);
        }
        (self.pacing.limit, self.pacing.is_congested) = (limit, now < self.short_until);

        let passed = now - std::mem::replace(&mut self.refilled_at, now);
        let rate = limit.unwrap_or_default();
        self.tokens = (self.tokens + rate * passed.as_secs_f64()).min(rate * BURST.as_secs_f64());
    }

    fn measure(&mut self, now: Time) {
        let seconds = (now - std::mem::replace(&mut self.measured_at, now)).as_secs_f64();
        let per_s = |count: &mut u32| f64::from(std::mem::take(count)) / seconds;
        self.pacing.sent = per_s(&mut self.sent);
        self.pacing.demand += (per_s(&mut self.writes) - self.pacing.demand) / 4.0;
    }

    fn cut(&mut self, now: Time, overload: Overload) {
        let Pacing { demand, sent, .. } = self.pacing;
        let to = (sent * (1.0 - overload.loss) * HEADROOM).max(CUT_DEEPEST * sent.min(demand));
        self.cut = Some(Cut { at: now, to: to.max(self.floor()) });
        // Send nothing until the bottleneck's queue has drained. Turns would wait there anyway, and
        // here they can share packets and hold up nothing between hosts.
        self.tokens = -to * overload.queueing.as_secs_f64();
        self.outages_out.note_pause(now + overload.queueing);
        self.note_shortage(now);
    }

    fn floor(&self) -> f64 {
        FLOOR.max(FLOOR_SHARE * self.pacing.demand)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::loss::Loss;

    #[test]
    fn the_pause_after_a_cut_is_not_an_outage() {
        let (mut pacer, mut connection) = (Pacer::default(), LastPassed::default());
        let at = |ms| Time::ZERO + Duration::from_millis(ms);
        let run = |ms| Loss { passed_at: at(ms), packets: 1, ..Loss::default() };
        pacer.outages_out.sift(&mut connection, run(10));
        pacer.cut(at(10), Overload { loss: 0.3, queueing: Duration::from_millis(150) });
        assert!(pacer.outages_out.sift(&mut connection, run(170)).is_some());
    }
}
