//! Ends a match in such a way that a fork can go on from it at once.
//!
//! One last turn asks for a snapshot and pauses the match. Once the snapshot is in the archive, or cannot be
//! had, the match ends as if the backend had asked. Clients see only events that they have always known. Nothing
//! that a seat says can end that pause, and each wait in it has a limit.

use super::Sequencer;
use super::lifecycle::RECONNECT_GRACE;
use crate::record::Note;
use crate::state::MatchState;
use crate::{OrderError, Room};
use ironfield_protocol::api::Phase;
use ironfield_protocol::turn::Event;
use ironfield_protocol::{Time, TurnNumber};
use std::task::Poll;
use std::time::Duration;

/// How long connected seats get to vouch, if no claim wins without them. A game may be some way behind.
const VOUCH_WAIT: Duration = Duration::from_secs(10);

/// The seats still have the two snapshots before the last, which serve a rewind, or a fork once the last is
/// withdrawn. No upload of those is begun after the pause has lasted this long.
const OLDER_SNAPSHOTS_WITHIN: Duration = Duration::from_secs(5);
const SNAPSHOTS_MAX: u8 = 3;

/// How far this leader has got with a suspension. The next one begins again.
#[derive(Debug)]
pub(super) struct Suspension {
    last_turn: TurnNumber,
    since: Time,
    /// The next snapshot to archive is of a turn below this one. It is 0 once there is no more to do.
    before: TurnNumber,
    archived: u8,
}

impl Suspension {
    pub fn of(state: &MatchState, now: Time) -> Option<Box<Suspension>> {
        let last_turn = state.saves.suspended_at.filter(|_| state.ending.is_none())?;
        Some(Box::new(Suspension { last_turn, since: now, before: last_turn + 1, archived: 0 }))
    }

    /// Lets the match end after its last turn of play, with the snapshots that are archived by now.
    pub fn cut_short(&mut self) {
        self.before = 0;
    }
}

impl Sequencer {
    /// Begins to suspend the match, unless that has begun. It is saved with the next record.
    pub fn suspend(&mut self, now: Time) -> Result<(), OrderError> {
        let state = &self.record.state;
        match state.phase {
            _ if state.saves.suspended_at.is_some() => return Ok(()),
            // An end that came first stands, unless it is lost with this leader. The caller asks again.
            Phase::Playing | Phase::Paused if self.lifecycle.is_end_requested() => return Ok(()),
            Phase::Playing | Phase::Paused => {}
            Phase::Loading | Phase::Waiting => return Err(OrderError::NotStarted),
            _ => return Err(OrderError::Over),
        }
        self.record.note(Note::Suspending);
        self.suspension = Suspension::of(&self.record.state, now);
        Ok(())
    }

    /// Takes the place of the lifecycle's review while the snapshot is collected, and then says whether the tick
    /// has a turn.
    pub(super) fn review_suspension(&mut self, now: Time) -> Option<bool> {
        let suspension = self.suspension.as_mut()?;
        let record = &mut self.record;
        if record.state.turns == suspension.last_turn {
            if record.state.phase == Phase::Paused {
                record.event(Event::Resumed);
            }
            record.add_announcements();
            for seat in (record.state.attendance.leaving - record.state.roster.left).iter() {
                record.event(Event::Left { seat });
            }
            record.event(Event::Paused);
            suspension.since = now;
            return Some(true);
        }
        if suspension.before == 0 {
            return None;
        }
        // A vote's time is counted in turns, and no more of those come.
        if now - suspension.since >= RECONNECT_GRACE {
            let open = record.state.snapshot_votes.iter().filter(|vote| !vote.is_closed());
            for turn in Vec::from_iter(open.map(|vote| vote.turn)) {
                record.note(Note::SnapshotVoteClosed(turn));
            }
        }
        Some(false)
    }

    /// Marks the turn that is being closed if it ends a suspended match, and returns whether it does. No fork has
    /// that turn, so it must hold no input.
    pub(super) fn conclude_suspension(&mut self) -> bool {
        let is_over = self.suspension.take_if(|_| self.record.state.ending.is_some()).is_some();
        if is_over {
            self.record.event(Event::SUSPENSION_MARK);
        }
        is_over
    }

    /// Archives one snapshot after another, and then has the match ended.
    pub(super) fn advance_suspension(&mut self, now: Time, room: &Room) {
        let Some(mut suspension) = self.suspension.take_if(|it| it.before > 0) else { return };
        if (suspension.archived > 0 || self.has_heard_enough(now, room, &suspension))
            && let Poll::Ready(turn) = self.archive_snapshot(now, room, suspension.before)
        {
            suspension.archived += 1;
            let goes_on = suspension.archived < SNAPSHOTS_MAX
                && now - suspension.since < OLDER_SNAPSHOTS_WITHIN;
            suspension.before = turn.filter(|_| goes_on).unwrap_or(0);
            if suspension.before == 0 {
                self.request_end();
            }
        }
        self.suspension = Some(suspension);
    }

    /// Whether to wait any longer could neither give the last turn a snapshot, nor bring back a seat that has it.
    fn has_heard_enough(&self, now: Time, room: &Room, suspension: &Suspension) -> bool {
        let state = &room.state;
        let Some(vote) = state.snapshot_votes.get(suspension.last_turn) else {
            return state.turns > suspension.last_turn;
        };
        let attached = self.lifecycle.attached();
        let just_lost = self.uploads.just_lost(now, room);
        let expected = (state.attendance.connected | attached | just_lost) - state.roster.left;
        let awaited = match vote.winner() {
            Some((_, backers)) if (backers & attached).is_empty() => backers & expected,
            Some(_) => return true,
            None => expected - vote.speakers(),
        };
        vote.is_closed() && (awaited.is_empty() || now - suspension.since >= VOUCH_WAIT)
    }
}
