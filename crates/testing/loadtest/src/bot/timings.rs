//! Measures how long one bot waits for its turns and for its commands.
//!
//! Ordinary waits are added to the shard's totals. A late turn is kept in the bot's own log, and so
//! is a stall together with the commands around it, so that the report can attribute them to
//! faults.

use super::env::BotEnv;
use crate::command_waits::CommandWaits;
use crate::context::ShardContext;
use crate::histogram::tenths_of_ms;
use crate::late_turns::{LateTurns, ON_TIME_OVER_PERIOD_MS};
use crate::plan::MatchPlan;
use crate::tally::{ClientLog, Disruption, Fingerprint};
use ironfield_protocol::smoothness::is_stall;
use ironfield_protocol::{MatchId, NodeId, Seat, Time, TurnNumber};
use std::time::Duration;

/// A disruption lasts at least this long from the start of a stall, which covers the 5 s in which
/// bystanders of a fault are judged.
const DISRUPTION_FROM_STALL: Duration = Duration::from_secs(6);
/// A disruption also lasts this long after the stall ends, which covers catching up.
const DISRUPTION_FROM_RECOVERY: Duration = Duration::from_secs(2);
/// The latency recorded for a command that never arrives. It is worse than that of any command that
/// does.
pub const NEVER_ARRIVED: Duration = Duration::from_secs(3600);
/// The bucket width of the per-second latency histograms, in tenths of a millisecond.
const SECOND_STEP: u32 = 20;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    Joining,
    Live,
    /// Turns are not timed, because the match is ending or because this is a spectator, whose turns
    /// may come in batches.
    Untimed,
}

pub struct Timings {
    log: ClientLog,
    period: Duration,
    phase: Phase,
    last_turn_at: Time,
    /// The arrival time and number of the last turn before the measured time, and of the newest
    /// turn since. They give the match's pace.
    span: Option<[(Time, TurnNumber); 2]>,
    interrupted: bool,
    disruption_until: Time,
    snapshot_age: Option<u32>,
    pub predicts: bool,
}

impl Timings {
    pub fn new(
        match_plan: &MatchPlan,
        id: MatchId,
        seat: Option<Seat>,
        honest: bool,
        roams: bool,
    ) -> Timings {
        let log = ClientLog {
            key: match_plan.key,
            group: id.group(),
            seat,
            honest,
            dropped: false,
            roams,
            from_ms: 0,
            until_ms: 0,
            pace: (0, 0),
            edges: Vec::new(),
            disruptions: Vec::new(),
            late_turns: LateTurns::default(),
            awaited: Vec::new(),
            commands: CommandWaits::default(),
            fingerprints: Vec::new(),
        };
        Timings {
            log,
            period: match_plan.spec.period(),
            phase: Phase::Joining,
            last_turn_at: Time::ZERO,
            span: None,
            interrupted: false,
            disruption_until: Time::ZERO,
            snapshot_age: None,
            predicts: false,
        }
    }

    pub fn is_live(&self) -> bool {
        self.phase == Phase::Live
    }

    pub fn has_joined(&self) -> bool {
        self.phase != Phase::Joining
    }

    pub fn had_turn_since(&self, time: Time) -> bool {
        self.last_turn_at >= time
    }

    pub fn connected(&mut self, now: Time, node: NodeId, context: &ShardContext) {
        let at_ms = context.window.run_ms(now);
        if at_ms == 0 {
            self.log.edges.clear();
        }
        self.log.edges.push((at_ms, node));
    }

    pub fn interrupted(&mut self) {
        self.interrupted = true;
    }

    pub fn restored(&mut self, age_turns: u32) {
        self.snapshot_age = Some(age_turns);
    }

    /// Starts timing a player that has caught up with its running match.
    pub fn go_live(&mut self, now: Time, context: &ShardContext) {
        (self.phase, self.last_turn_at, self.interrupted) = (Phase::Live, now, false);
        self.log.from_ms = context.window.run_ms(now);
    }

    /// Records the join time of a spectator that has caught up with its match.
    pub fn joined(&mut self, now: Time, asked_at: Time, env: &mut BotEnv) {
        self.phase = Phase::Untimed;
        self.log.from_ms = env.context.window.run_ms(now);
        let asked = env.counts.second(env.context.window.run_ms(asked_at));
        asked.joins.record(tenths_of_ms(now - asked_at));
        self.snapshot_age.into_iter().for_each(|age| env.counts.snapshot_ages.record(age));
    }

    pub fn stop(&mut self) {
        if self.is_live() {
            self.phase = Phase::Untimed;
        }
    }

    pub fn turn(&mut self, now: Time, number: TurnNumber, env: &mut BotEnv) {
        let since = std::mem::replace(&mut self.last_turn_at, now);
        let window = &env.context.window;
        if !self.is_live() || !self.log.honest || since >= window.end() {
            return;
        }
        match &mut self.span {
            Some([_, last]) if now > window.start() => *last = (now, number),
            span => *span = Some([(now, number); 2]),
        }
        let interrupted = std::mem::take(&mut self.interrupted);
        if now <= window.start() {
            return;
        }
        let gap_ms = (now - since).as_micros().div_ceil(1000) as u32;
        if gap_ms > self.period.as_millis() as u32 + ON_TIME_OVER_PERIOD_MS {
            self.log.awaited.push((window.run_ms(since), number as u8));
        }
        if is_stall(now - since, self.period, interrupted) {
            if since > self.disruption_until {
                self.log.disruptions.push(Disruption::default());
            }
            self.disruption_until =
                (since + DISRUPTION_FROM_STALL).max(now + DISRUPTION_FROM_RECOVERY);
            let stall = (window.run_ms(since), gap_ms);
            self.log
                .disruptions
                .last_mut()
                .into_iter()
                .for_each(|disruption| disruption.stalls.push(stall));
        } else {
            let began_ms = window.run_ms(since);
            self.log.late_turns.record(began_ms, gap_ms, self.period.as_millis() as u32);
            let second = env.counts.second(began_ms);
            second.gap_max_ms = second.gap_max_ms.max(gap_ms);
        }
    }

    pub fn command(&mut self, intended_at: Time, landed_at: Option<Time>, env: &mut BotEnv) {
        let BotEnv { context, counts, .. } = env;
        if !self.log.honest || !context.window.measures(intended_at) {
            return;
        }
        let wait = tenths_of_ms(landed_at.map_or(NEVER_ARRIVED, |at| at - intended_at));
        let at_ms = context.window.run_ms(intended_at);
        counts.inputs_offered += 1;
        counts.inputs_delivered += u64::from(landed_at.is_some());
        if self.predicts {
            return counts.aimed_commands.record(wait);
        }
        counts.commands.record(wait);
        self.log.commands.record(at_ms, wait, tenths_of_ms(self.period));
        // The report reads only the high quantiles of each second, so short waits share one bucket.
        // That keeps the tallies of a thousand shards small.
        let coarse = wait.max(tenths_of_ms(self.period) * 9 / 10).next_multiple_of(SECOND_STEP);
        match self.log.disruptions.last_mut().filter(|_| intended_at <= self.disruption_until) {
            Some(disruption) => disruption.commands.push((at_ms - at_ms % 1000, coarse / 10)),
            None => counts.second(at_ms).commands.record(coarse),
        }
    }

    pub fn finish(
        mut self,
        now: Time,
        dropped: bool,
        fingerprints: Vec<Fingerprint>,
        env: &mut BotEnv,
    ) -> ClientLog {
        let window = &env.context.window;
        if let Some([_, (_, number)]) = self.span.filter(|_| dropped) {
            // The turn that it was still waiting for counts as a gap.
            self.turn(now.max(window.end()), number, env);
        }
        let until = if self.has_joined() { now.min(window.end()) } else { Time::ZERO };
        let pace = self.span.map_or((0, 0), |[(from, first), (until, last)]| {
            (last.saturating_sub(first), (until - from).as_millis() as u32)
        });
        // A spectator that never got in counts as a failed join, so it must not count as a dropped
        // client too.
        let dropped = dropped && (self.has_joined() || self.log.seat.is_some());
        ClientLog { until_ms: window.run_ms(until), dropped, pace, fingerprints, ..self.log }
    }
}
