//! Times what one bot gets. Ordinary turns and commands go into its shard's sums. A late turn is
//! kept with the bot, as is a hitch with the commands around it, to be set against the faults later.

use super::Surroundings;
use crate::histogram::tenths_of_ms;
use crate::late_turns::LateTurns;
use crate::plan::MatchPlan;
use crate::shard::Stage;
use crate::tally::{ClientLog, Episode, Mark};
use ironfield_protocol::{MatchId, NodeId, Seat, Time, TurnNumber};
use std::time::Duration;

/// A wait of a period and more than this is a hitch.
const HITCH_OVER_PERIOD: Duration = Duration::from_millis(150);
/// Past the 5 s after a fault in which bystanders are judged, and past the catching up.
const EPISODE_FROM_HITCH: Duration = Duration::from_secs(6);
const EPISODE_FROM_RECOVERY: Duration = Duration::from_secs(2);
/// What a command that never arrives counts as: worse than any that does.
const NEVER_ARRIVED: Duration = Duration::from_secs(3600);
/// The precision of each second's commands, in tenths of a millisecond.
const SECOND_STEP: u32 = 20;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    Joining,
    Live,
    /// The match is ending, or this is a spectator, whose turns may come in batches.
    Untimed,
}

pub struct Meter {
    log: ClientLog,
    period: Duration,
    phase: Phase,
    last_turn_at: Time,
    /// The turns that arrived last before the measured time, and first after it.
    span: Option<[(Time, TurnNumber); 2]>,
    interrupted: bool,
    episode_until: Time,
    snapshot_age: Option<u32>,
}

impl Meter {
    pub fn new(game: &MatchPlan, id: MatchId, seat: Option<Seat>, honest: bool) -> Meter {
        let log = ClientLog {
            key: game.key,
            group: id.group(),
            seat,
            honest,
            dropped: false,
            from_ms: 0,
            until_ms: 0,
            pace: (0, 0),
            edges: Vec::new(),
            episodes: Vec::new(),
            late_turns: LateTurns::default(),
            marks: Vec::new(),
        };
        Meter {
            log,
            period: game.spec.period(),
            phase: Phase::Joining,
            last_turn_at: Time::ZERO,
            span: None,
            interrupted: false,
            episode_until: Time::ZERO,
            snapshot_age: None,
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

    pub fn connected(&mut self, now: Time, node: NodeId, stage: &Stage) {
        let at_ms = stage.timetable.run_ms(now);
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

    /// A player is level with its running match.
    pub fn go_live(&mut self, now: Time, stage: &Stage) {
        (self.phase, self.last_turn_at, self.interrupted) = (Phase::Live, now, false);
        self.log.from_ms = stage.timetable.run_ms(now);
    }

    /// A spectator is level with its match.
    pub fn joined(&mut self, now: Time, asked_at: Time, around: &mut Surroundings) {
        self.phase = Phase::Untimed;
        self.log.from_ms = around.stage.timetable.run_ms(now);
        around.counts.joins.record(tenths_of_ms(now - asked_at));
        self.snapshot_age.into_iter().for_each(|age| around.counts.snapshot_ages.record(age));
    }

    pub fn stop(&mut self) {
        if self.is_live() {
            self.phase = Phase::Untimed;
        }
    }

    pub fn turn(&mut self, now: Time, number: TurnNumber, around: &mut Surroundings) {
        let since = std::mem::replace(&mut self.last_turn_at, now);
        let timetable = &around.stage.timetable;
        if !self.is_live() || !self.log.honest || since >= timetable.end() {
            return;
        }
        match &mut self.span {
            Some([_, last]) if now > timetable.start() => *last = (now, number),
            span => *span = Some([(now, number); 2]),
        }
        let interrupted = std::mem::take(&mut self.interrupted);
        if now <= timetable.start() {
            return;
        }
        let gap_ms = (now - since).as_micros().div_ceil(1000) as u32;
        if interrupted || now - since > self.period + HITCH_OVER_PERIOD {
            if since > self.episode_until {
                self.log.episodes.push(Episode::default());
            }
            self.episode_until = (since + EPISODE_FROM_HITCH).max(now + EPISODE_FROM_RECOVERY);
            let hitch = (timetable.run_ms(since), gap_ms);
            self.log
                .episodes
                .last_mut()
                .into_iter()
                .for_each(|episode| episode.hitches.push(hitch));
        } else {
            let began_ms = timetable.run_ms(since);
            self.log.late_turns.record(began_ms, gap_ms, self.period.as_millis() as u32);
            let second = around.counts.second(began_ms);
            second.gap_max_ms = second.gap_max_ms.max(gap_ms);
        }
    }

    pub fn command(&mut self, meant_at: Time, landed_at: Option<Time>, around: &mut Surroundings) {
        let Surroundings { stage, counts, .. } = around;
        if !self.log.honest || !stage.timetable.measures(meant_at) {
            return;
        }
        let wait = tenths_of_ms(landed_at.map_or(NEVER_ARRIVED, |at| at - meant_at));
        let at_ms = stage.timetable.run_ms(meant_at);
        counts.inputs_offered += 1;
        counts.inputs_delivered += u64::from(landed_at.is_some());
        counts.commands.record(wait);
        // Only the tail of a second is ever read, and a thousand shards' tallies must stay small.
        let coarse = wait.max(tenths_of_ms(self.period) * 9 / 10).next_multiple_of(SECOND_STEP);
        match self.log.episodes.last_mut().filter(|_| meant_at <= self.episode_until) {
            Some(episode) => episode.commands.push((at_ms - at_ms % 1000, coarse / 10)),
            None => counts.second(at_ms).commands.record(coarse),
        }
    }

    pub fn finish(
        mut self,
        now: Time,
        dropped: bool,
        marks: Vec<Mark>,
        around: &mut Surroundings,
    ) -> ClientLog {
        let timetable = &around.stage.timetable;
        if let Some([_, (_, number)]) = self.span.filter(|_| dropped) {
            // The turn that it was still waiting for counts as a gap.
            self.turn(now.max(timetable.end()), number, around);
        }
        let until = if self.has_joined() { now.min(timetable.end()) } else { Time::ZERO };
        let pace = self.span.map_or((0, 0), |[(from, first), (until, last)]| {
            (last.saturating_sub(first), (until - from).as_millis() as u32)
        });
        // A spectator that never got in is a failed join, and not a dropped client as well.
        let dropped = dropped && (self.has_joined() || self.log.seat.is_some());
        ClientLog { until_ms: timetable.run_ms(until), dropped, pace, marks, ..self.log }
    }
}
