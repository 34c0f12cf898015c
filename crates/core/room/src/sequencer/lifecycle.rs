//! Decides a match's life: its start, who is in, pauses and its end.
//!
//! How long a seat has been away is known only to one leader. The next starts counting again, so a
//! failover can delay a drop or an abandonment but never cause one.

use super::draft::Draft;
use crate::SEATS;
use crate::life::{Life, Roll};
use crate::record::Note;
use ironfield_protocol::api::Phase;
use ironfield_protocol::turn::{EndReason, Event};
use ironfield_protocol::{MatchSpec, Seat, SeatSet, Time, TurnNumber};
use std::time::Duration;

/// A seat still counts as connected this long after its connection went: a failover and a margin.
pub(super) const RECONNECT_GRACE: Duration = Duration::from_secs(3);

/// After several machines fail together, clients may take this long to find the new leader.
const RECOVERY_GRACE: Duration = Duration::from_secs(30);

/// How long the last turn waits for final hashes.
const FINAL_HASH_WAIT: Duration = Duration::from_secs(2);

/// Each new leader starts that wait again, but no match goes on ending for more turns than fit in this.
const ENDING_MAX: Duration = Duration::from_secs(5);

/// While no seat comes, goes or asks for anything, timers are looked at only this often.
const REVIEW_EVERY: Duration = Duration::from_millis(500);

/// Time without turns is saved in steps of this, so a failover loses no more of it.
const IDLE_STEP: Duration = Duration::from_secs(1);

/// A seat lags once its reports are overdue by the first, until they are within the second.
const LAG_ENTER_S: TurnNumber = 3;
const LAG_LEAVE_S: TurnNumber = 1;

#[derive(Debug)]
pub(super) struct Lifecycle {
    roll: Roll,
    attached: SeatSet,
    /// Seats that are leaving once their last inputs are in a turn. That is not saved before the
    /// inputs are, or a failover would keep the goodbye and lose them.
    parting: SeatSet,
    away_since: [Time; SEATS],
    /// Until then, a seat's absence may be the last leader's fault.
    settled_at: Time,
    /// Abandonment is counted from no earlier than this.
    deserted_from: Time,
    /// When the present wait, pause or ending began, less what is already saved of it.
    since: Time,
    /// Reports are not overdue for turns before this one.
    lag_from: TurnNumber,
    next_review: Time,
    end_requested: bool,
}

fn seconds(count: u32) -> Duration {
    Duration::from_secs(count.into())
}

impl Lifecycle {
    pub fn new(life: &Life, now: Time) -> Lifecycle {
        let grace = |span| if life.roll.connected.is_empty() { now } else { now + span };
        Lifecycle {
            roll: life.roll,
            attached: SeatSet::EMPTY,
            parting: SeatSet::EMPTY,
            away_since: [now; SEATS],
            settled_at: grace(RECONNECT_GRACE),
            deserted_from: grace(RECOVERY_GRACE),
            since: now,
            lag_from: life.turns,
            next_review: now,
            end_requested: false,
        }
    }

    pub fn attached(&self) -> SeatSet {
        self.attached
    }

    pub fn has_seen(&self, seat: Seat) -> bool {
        self.roll.seen.contains(seat)
    }

    /// For changing it: the next tick will review the match.
    pub fn roll(&mut self) -> &mut Roll {
        self.next_review = Time::ZERO;
        &mut self.roll
    }

    pub fn attach(&mut self, seat: Seat) {
        self.attached.insert(seat);
        self.parting.remove(seat);
        self.roll().seen.insert(seat);
        self.roll().connected.insert(seat);
    }

    pub fn detach(&mut self, now: Time, seat: Seat) {
        self.attached.remove(seat);
        self.away_since[seat.index()] = now;
    }

    pub fn leave(&mut self, seat: Seat) {
        self.parting.insert(seat);
        self.next_review = Time::ZERO;
    }

    pub fn request_end(&mut self) {
        self.end_requested = true;
        self.next_review = Time::ZERO;
    }

    pub fn admits_input(&mut self, seat: Seat, life: &Life) -> bool {
        // A game must hear that a seat is in before it sees that seat's inputs.
        if life.phase != Phase::Waiting && !life.playing.contains(seat) {
            self.roll().ready.insert(seat);
        }
        life.ending.is_none() && self.staying(life).contains(seat)
    }

    /// Adds this tick's events to `draft`, and says whether it has a turn. `sending` are the seats
    /// with inputs still to go into one.
    pub fn review(
        &mut self,
        now: Time,
        spec: &MatchSpec,
        sending: SeatSet,
        draft: &mut Draft,
    ) -> bool {
        if draft.life.phase == Phase::Playing && now < self.next_review {
            return true;
        }
        self.roll.leaving = self.roll.leaving | (self.parting - sending);
        self.parting = self.parting & sending;
        self.next_review = if self.parting.is_empty() { now + REVIEW_EVERY } else { now };
        self.roll.connected = self.roll.connected - self.away_for(now, RECONNECT_GRACE);
        let has_turn = match draft.life.phase {
            Phase::Waiting => self.start(now, spec, draft),
            Phase::Paused => self.resume(now, spec, draft),
            _ => true,
        };
        match draft.life.phase {
            Phase::Playing => self.play(now, spec, sending, draft),
            Phase::Ending => self.conclude(now, spec, draft),
            _ => {}
        }
        if self.roll != draft.life.roll {
            draft.note(Note::Roll(self.roll));
        }
        has_turn
    }

    fn away_for(&self, now: Time, span: Duration) -> SeatSet {
        let away = (SeatSet(u8::MAX) - self.attached).iter();
        away.filter(|seat| now >= self.settled_at && now - self.away_since[seat.index()] >= span)
            .collect()
    }

    fn staying(&self, life: &Life) -> SeatSet {
        SeatSet(u8::MAX) - self.parting - self.roll.leaving - life.left
    }

    /// The seats that have a say in a pause, and whose hashes are worth waiting for.
    fn active(&self, life: &Life) -> SeatSet {
        self.roll.connected & self.staying(life)
    }

    /// Saves the time since the last call, if that is `step` or more.
    fn save_idle_time(&mut self, now: Time, step: Duration, draft: &mut Draft) {
        let idled = now - self.since;
        if idled >= step {
            draft.note(Note::Idled { ms: idled.as_millis().try_into().unwrap_or(u32::MAX) });
            self.since = now;
        }
    }

    fn start(&mut self, now: Time, spec: &MatchSpec, draft: &mut Draft) -> bool {
        self.save_idle_time(now, IDLE_STEP, draft);
        let expected = SeatSet::all(spec.seats) & self.staying(&draft.life);
        let present = expected & self.attached & self.roll.ready;
        let waited = Duration::from_millis(draft.life.waited_ms.into()) + (now - self.since);
        let timed_out = waited >= seconds(spec.start_timeout_s) && now >= self.settled_at;
        let starts = present == expected || timed_out || self.end_requested;
        if starts {
            draft.event(Event::Started { present });
            self.deserted_from = self.deserted_from.max(now);
        }
        starts
    }

    fn resume(&mut self, now: Time, spec: &MatchSpec, draft: &mut Draft) -> bool {
        self.save_idle_time(now, IDLE_STEP, draft);
        let active = self.active(&draft.life);
        let agreed = !active.is_empty() && (active & self.roll.want_pause).is_empty();
        let resumes = agreed
            || now - self.since >= pause_left(spec, &draft.life)
            || self.end_reason(now, spec, &draft.life).is_some();
        if resumes {
            self.save_idle_time(now, Duration::ZERO, draft);
            self.roll.want_pause = SeatSet::EMPTY;
            draft.event(Event::Resumed);
        }
        resumes
    }

    fn play(&mut self, now: Time, spec: &MatchSpec, sending: SeatSet, draft: &mut Draft) {
        self.update_seats(now, spec, sending, draft);
        let lagging = self.lagging(spec, &draft.life);
        if lagging != draft.life.lagging {
            draft.event(Event::Lagging { seats: lagging });
        }
        if let Some(reason) = self.end_reason(now, spec, &draft.life) {
            self.since = now;
            draft.event(Event::Ending { reason });
            return;
        }
        if pause_left(spec, &draft.life).is_zero() {
            self.roll.want_pause = SeatSet::EMPTY;
        }
        let active = self.active(&draft.life);
        let asking = active & self.roll.want_pause;
        if asking == active && asking.len() >= 2 {
            self.since = now;
            draft.event(Event::Paused);
        } else if asking != draft.life.pause_asked {
            draft.event(Event::PauseAsked { seats: asking });
        }
    }

    fn update_seats(&mut self, now: Time, spec: &MatchSpec, sending: SeatSet, draft: &mut Draft) {
        let Life { playing, left, .. } = draft.life;
        let leaving = self.roll.leaving - left;
        // No input comes before its seat's coming, or after its going.
        let coming = ((self.attached & self.roll.ready) - leaving) | sending;
        let gone = self.away_for(now, seconds(spec.drop_after_s)) - sending - leaving;
        (coming - playing - left).iter().for_each(|seat| draft.event(Event::Joined { seat }));
        (gone & playing).iter().for_each(|seat| draft.event(Event::Dropped { seat }));
        leaving.iter().for_each(|seat| draft.event(Event::Left { seat }));
    }

    fn lagging(&self, spec: &MatchSpec, life: &Life) -> SeatSet {
        let is_behind = |seat: &Seat| {
            let reported = life.reported[seat.index()].unwrap_or(0);
            let (newest, slack_s) = match life.lagging.contains(*seat) {
                true => (reported, LAG_LEAVE_S),
                false => (reported.max(self.lag_from), LAG_ENTER_S),
            };
            life.turns.saturating_sub(newest)
                > spec.hash_every_turns + slack_s * TurnNumber::from(spec.turn_hz)
        };
        life.playing.iter().filter(is_behind).collect::<SeatSet>()
            | (life.playing - self.roll.connected)
    }

    fn end_reason(&self, now: Time, spec: &MatchSpec, life: &Life) -> Option<EndReason> {
        let staying = SeatSet::all(spec.seats) - life.left;
        let limit = seconds(spec.abandon_after_s);
        if self.end_requested {
            Some(EndReason::Requested)
        } else if staying.is_empty()
            || (!life.playing.is_empty() && self.roll.finished.covers(life.playing))
        {
            Some(EndReason::Finished)
        } else if self.away_for(now, limit).covers(staying) && now >= self.deserted_from + limit {
            Some(EndReason::Abandoned)
        } else {
            None
        }
    }

    fn conclude(&mut self, now: Time, spec: &MatchSpec, draft: &mut Draft) {
        let hashes = &draft.life.final_hashes;
        let heard: SeatSet = hashes.iter().map(|&(seat, _)| seat).collect();
        let turns = draft.life.ending.map_or(0, |(last, _)| draft.life.turns - last);
        let is_overdue = now - self.since >= FINAL_HASH_WAIT || spec.period() * turns >= ENDING_MAX;
        if heard.covers(self.active(&draft.life)) || is_overdue {
            draft.event(Event::Ended { hashes: hashes.clone() });
        }
    }
}

fn pause_left(spec: &MatchSpec, life: &Life) -> Duration {
    seconds(spec.pause_limit_s).saturating_sub(Duration::from_millis(life.paused_ms.into()))
}
