//! Checks the timeline that goes to the archive with a match, against the times at which its turns were written.

use super::model::MatchModel;
use super::{Oracle, Verdict, require};
use crate::edge::UNIX_S;
use crate::scenario::FaultMode;
use ironfield_core_host::timeline::data::Timeline;
use ironfield_protocol::timeline::{Cause, FindingKind, TimelineReport};
use ironfield_protocol::{MatchId, Seat, Time};

/// A wait that is this much over the period is a stall for certain.
const CERTAIN_STALL_MS: u64 = 300;

impl Oracle {
    pub fn on_timeline(&mut self, id: MatchId, timeline: &Timeline) {
        let room = self.models.iter().position(|model| model.id == Some(id));
        let Some(room) =
            room.filter(|&it| !self.may_have_forgotten(it) && !self.models[it].is_stored())
        else {
            return;
        };
        // Time that was skipped is a stall by the servers' clocks, but is not in the oracle's.
        if !self.disks.skipped.is_zero() {
            return;
        }
        self.judge(invents_no_stall(&self.models[room], timeline));
        let report = timeline.report(None, u64::MAX);
        self.judge(calls_no_stall_smooth(&report));
        if self.fault_mode == FaultMode::OneAtATime {
            self.judge(misses_no_stall(&self.models[room], timeline));
        }
        let wrong = self.troubles.wrong_blame(&report);
        self.judge(require("timeline", wrong.is_empty(), || {
            format!("servers that had no trouble are blamed in match {room}, for {wrong:?}")
        }));
        if self.timelines_tallied.contains(&room) {
            return;
        }
        self.timelines_tallied.push(room);
        let (tally, Timeline { stalls, leaders, seats, .. }) = (&mut self.tally, timeline);
        let lens_ms = stalls.iter().map(|it| it.len_ms());
        tally.add("timelines checked", 1);
        tally.peak("ms of a room's stall at most", lens_ms.clone().max().unwrap_or(0));
        tally.add(
            "stalls of over a minute in timelines",
            lens_ms.filter(|&ms| ms > 60_000).count() as u64,
        );
        for (name, is_failover) in
            [("failovers in timelines", true), ("handovers in timelines", false)]
        {
            tally.add(
                name,
                leaders.iter().skip(1).filter(|it| it.is_failover == is_failover).count() as u64,
            );
        }
        let spans = seats.iter().flat_map(|seat| seat.spans.iter());
        tally.add("samples in timelines", spans.map(|(_, span)| u64::from(span.samples)).sum());
        tally.add(
            "rough minutes in timelines",
            seats.iter().map(|it| it.minutes.total().rough).sum(),
        );
        for (name, cause) in [
            ("stalls put down to a room", Cause::Room),
            ("stalls put down to an edge", Cause::Edge),
            ("stalls of unknown cause", Cause::Unknown),
        ] {
            let felt = report.seats.iter().flat_map(|seat| &seat.stalls);
            tally.add(name, felt.filter(|it| it.cause == cause).count() as u64);
        }
        for (name, kind) in [
            ("findings of an outage", FindingKind::Outage),
            ("findings of a lost record", FindingKind::RecordLost),
            ("findings of a lossy line", FindingKind::LineStall),
            ("findings of a game behind", FindingKind::GameBehind),
            ("findings of a silent player", FindingKind::Silent),
        ] {
            tally.add(name, report.findings.iter().filter(|it| it.kind == kind).count() as u64);
        }
        let unexplained = report.findings.iter().filter(|it| !it.server_fault);
        tally.add("findings that no server's fault explains", unexplained.count() as u64);
    }
}

fn unix_ms(time: Time) -> u64 {
    1000 * UNIX_S + time.as_nanos() / 1_000_000
}

fn calls_no_stall_smooth(report: &TimelineReport) -> Verdict {
    let is_servers = report.findings.iter().any(|it| it.server_fault);
    let is_told = (0..=u8::MAX).map(Seat).zip(&report.seats).all(|(seat, line)| {
        let is_named = report.findings.iter().any(|it| it.seat == Some(seat));
        line.stalls.iter().all(|it| is_named || is_servers && it.cause == Cause::Room)
    });
    require("timeline", is_told && (is_servers || report.stalls.is_empty()), || {
        format!("a stall is in no finding: {report:?}")
    })
}

fn invents_no_stall(model: &MatchModel, timeline: &Timeline) -> Verdict {
    timeline.stalls.iter().filter(|stall| stall.turn < model.turns()).try_for_each(|stall| {
        let is_within = |time| (stall.from_ms + 1..stall.until_ms).contains(&unix_ms(time));
        let received = model.received.iter();
        let served =
            received.filter(|&(&turn, &at)| is_within(model.closed(turn)) && is_within(at)).count();
        // The replica that saw a standstill begin may have missed its last half second.
        let unknown = if stall.len_ms() < 2000 { 1 } else { model.spec.turn_hz / 2 + 2 };
        let is_true = served <= unknown.into() && model.was_awaited(stall.turn);
        require("timeline", is_true, || {
            format!("{stall:?} was none: {served} turns were closed and received in it")
        })
    })
}

fn misses_no_stall(model: &MatchModel, timeline: &Timeline) -> Verdict {
    (model.fresh + 1..model.turns()).filter(|&turn| model.was_awaited(turn)).try_for_each(|turn| {
        // A turn may seem to have closed early, if another match has one with the same bytes.
        let since = model.received.get(&(turn - 1)).copied().unwrap_or(Time::NEVER);
        let gap_ms = (model.closed(turn) - since).as_millis() as u64;
        let shown_ms =
            timeline.stalls.iter().find(|it| it.turn == turn).map_or(0, |it| it.len_ms());
        let unshown_ms =
            gap_ms.saturating_sub(shown_ms.max(model.spec.period().as_millis() as u64));
        require("timeline", unshown_ms <= CERTAIN_STALL_MS, || {
            format!("turn {turn} came after {gap_ms} ms, of which the timeline shows {shown_ms}")
        })
    })
}
