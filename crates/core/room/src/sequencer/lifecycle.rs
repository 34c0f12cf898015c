//! Decides when a match starts, who is in play and when it pauses, and applies the rules for
//! ending it, which are in `endings`.
//!
//! Only the present leader knows how long a seat has been away. The next leader starts counting
//! again, so a failover can delay a drop or an abandonment but never cause one.

use super::record_builder::RecordBuilder;
use crate::SEATS;
use crate::endings::{EndRule, EndWait, Standing};
use crate::officials::ImposedPause;
use crate::record::{LeagueNote, Note};
use crate::state::{Attendance, MatchState};
use ironfield_protocol::api::Phase;
use ironfield_protocol::turn::{EndReason, Event};
use ironfield_protocol::{MatchSpec, Seat, SeatSet, Time, TurnNumber};
use std::time::Duration;

/// How long a seat still counts as connected after its connection has gone. It is the length of a
/// failover, plus a margin.
pub(super) const RECONNECT_GRACE: Duration = Duration::from_secs(3);

/// How long clients may take to find the new leader after several machines fail together. No match
/// is abandoned in that time.
const RECOVERY_GRACE: Duration = Duration::from_secs(30);

/// How long the last turn waits for final hashes.
const FINAL_HASH_WAIT: Duration = Duration::from_secs(2);

/// The longest that a match spends ending, measured in turns. It bounds the wait for final hashes,
/// which each new leader would otherwise begin again.
const ENDING_MAX: Duration = Duration::from_secs(5);

/// How often the timers are checked while no seat comes, goes or asks for anything.
const REVIEW_EVERY: Duration = Duration::from_millis(500);

/// How often the time spent without turns is saved. A failover forgets no more than this much of
/// it.
const IDLE_STEP: Duration = Duration::from_secs(1);

/// A seat starts to lag when its hash reports are this many seconds overdue.
const LAG_ENTER_S: TurnNumber = 3;
/// A seat stops lagging when its reports are no more than this many seconds overdue.
const LAG_LEAVE_S: TurnNumber = 1;

#[derive(Debug)]
pub(super) struct Lifecycle {
    /// The attendance as it is now. The next review saves it if it has changed.
    attendance: Attendance,
    /// The seats that have a connection to this leader.
    attached: SeatSet,
    /// The seats that will leave once their last inputs are in a turn. Their request is not saved
    /// before those inputs are, or a failover could keep the request and lose the inputs.
    leaving_after_inputs: SeatSet,
    away_since: [Time; SEATS],
    /// The end of the time in which a seat's absence may be due to the failover.
    settled_at: Time,
    /// The earliest time from which abandonment is counted.
    abandoned_from: Time,
    /// The start of the part of the present wait, pause or ending that is not yet saved.
    since: Time,
    /// The first turn for which a missing report counts as overdue.
    lag_from: TurnNumber,
    next_review: Time,
    end_requested: bool,
    /// The turn at which the match will end without the seats that play on.
    finish_turn: Option<TurnNumber>,
}

fn seconds(count: u32) -> Duration {
    Duration::from_secs(count.into())
}

impl Lifecycle {
    pub fn new(state: &MatchState, now: Time) -> Lifecycle {
        let grace = |span| if state.attendance.connected.is_empty() { now } else { now + span };
        Lifecycle {
            attendance: state.attendance,
            attached: SeatSet::EMPTY,
            leaving_after_inputs: SeatSet::EMPTY,
            away_since: [now; SEATS],
            settled_at: grace(RECONNECT_GRACE),
            abandoned_from: grace(RECOVERY_GRACE),
            since: now,
            lag_from: state.turns,
            next_review: now,
            end_requested: false,
            finish_turn: None,
        }
    }

    pub fn attached(&self) -> SeatSet {
        self.attached
    }

    /// The attendance, to be changed. The next tick will review the match.
    pub fn attendance_mut(&mut self) -> &mut Attendance {
        self.next_review = Time::ZERO;
        &mut self.attendance
    }

    pub fn attach(&mut self, seat: Seat) {
        self.attached.insert(seat);
        self.leaving_after_inputs.remove(seat);
        self.attendance_mut().seen.insert(seat);
        self.attendance_mut().connected.insert(seat);
    }

    pub fn detach(&mut self, now: Time, seat: Seat) {
        self.attached.remove(seat);
        self.away_since[seat.index()] = now;
    }

    pub fn leave(&mut self, seat: Seat) {
        self.leaving_after_inputs.insert(seat);
        self.next_review = Time::ZERO;
    }

    pub fn review_at_next_tick(&mut self) {
        self.next_review = Time::ZERO;
    }

    /// Forgets what a seat's player has asked for, because that player no longer has the seat.
    pub fn forget_requests(&mut self, seat: Seat, state: &MatchState) {
        self.leaving_after_inputs.remove(seat);
        self.attendance.want_pause.remove(seat);
        self.attendance.finished.remove(seat);
        if !state.playing.contains(seat) {
            self.attendance.ready.remove(seat);
        }
    }

    pub fn request_end(&mut self) {
        self.end_requested = true;
        self.next_review = Time::ZERO;
    }

    /// Whether an input from `seat` may go into a turn. An input also shows that its seat is ready.
    pub fn admits_input(&mut self, seat: Seat, state: &MatchState) -> bool {
        // A game must receive that a seat is in before it sees that seat's inputs.
        if state.phase != Phase::Waiting && !state.playing.contains(seat) {
            self.attendance_mut().ready.insert(seat);
        }
        state.ending.is_none() && self.staying(state).contains(seat)
    }

    /// Adds this tick's events to `record`, and returns whether the tick has a turn. `sending`
    /// holds the seats that have inputs waiting.
    pub fn review(
        &mut self,
        now: Time,
        spec: &MatchSpec,
        sending: SeatSet,
        record: &mut RecordBuilder,
    ) -> bool {
        if record.state.phase == Phase::Playing && now < self.next_review {
            return true;
        }
        self.attendance.leaving = self.attendance.leaving | (self.leaving_after_inputs - sending);
        self.leaving_after_inputs = self.leaving_after_inputs & sending;
        self.next_review =
            if self.leaving_after_inputs.is_empty() { now + REVIEW_EVERY } else { now };
        self.attendance.connected = self.attendance.connected - self.away_for(now, RECONNECT_GRACE);
        self.time_the_finish(now, spec, &record.state);
        let has_turn = match record.state.phase {
            Phase::Waiting => self.start(now, spec, record),
            Phase::Paused => self.resume(now, spec, record),
            _ => true,
        };
        match record.state.phase {
            Phase::Playing => self.play(now, spec, sending, record),
            Phase::Ending => self.conclude(now, spec, record),
            _ => {}
        }
        self.save_attendance(record);
        has_turn
    }

    pub fn save_attendance(&self, record: &mut RecordBuilder) {
        if self.attendance != record.state.attendance {
            record.note(Note::Attendance(self.attendance));
        }
    }

    /// Starts the count of turns to the finish when a rule calls for it, and stops it when none does.
    fn time_the_finish(&mut self, now: Time, spec: &MatchSpec, state: &MatchState) {
        let standing = self.standing(now, spec, state);
        let is_counting = standing.rules().any(|rule| rule.wait == EndWait::FinishTimeout);
        let turns = state.policy.finish_timeout_s * TurnNumber::from(spec.turn_hz);
        let finish_turn = self.finish_turn.unwrap_or(state.turns.saturating_add(turns));
        self.finish_turn = is_counting.then_some(finish_turn);
    }

    /// The seats that have been in play, and have said that the game is over.
    fn done(&self, state: &MatchState) -> SeatSet {
        (self.attendance.finished & state.played) | state.seats_with_outcomes()
    }

    /// The seats that the match should pause for: those that are away or far behind, are not done,
    /// and have some of their `disconnect_pause_s` left. What other seats say changes nothing here.
    pub fn awaited(&self, spec: &MatchSpec, state: &MatchState) -> SeatSet {
        let allowance_s = state.policy.disconnect_pause_s;
        if allowance_s == 0 {
            return SeatSet::EMPTY;
        }
        let missing = (self.lagging(spec, state) & self.staying(state)) - self.done(state);
        missing.iter().filter(|&seat| state.officials.may_wait_for(seat, allowance_s)).collect()
    }

    /// Charges the time of the present pause, if there is one, before its cause changes.
    pub fn save_paused_time(&mut self, now: Time, record: &mut RecordBuilder) {
        if record.state.phase == Phase::Paused {
            self.save_idle_time(now, Duration::ZERO, record);
        }
    }

    /// The seats that have had no connection for at least `span`.
    fn away_for(&self, now: Time, span: Duration) -> SeatSet {
        let away = (SeatSet(u8::MAX) - self.attached).iter();
        away.filter(|seat| now >= self.settled_at && now - self.away_since[seat.index()] >= span)
            .collect()
    }

    /// The seats that have neither left nor asked to.
    fn staying(&self, state: &MatchState) -> SeatSet {
        SeatSet(u8::MAX) - self.leaving_after_inputs - self.attendance.leaving - state.left
    }

    /// The seats that have a say in a pause, and whose hashes are worth waiting for.
    fn active(&self, state: &MatchState) -> SeatSet {
        self.attendance.connected & self.staying(state)
    }

    /// Saves the time since the last call, if that is `step` or more.
    fn save_idle_time(&mut self, now: Time, step: Duration, record: &mut RecordBuilder) {
        let idled = now - self.since;
        if idled >= step {
            record.note(Note::Idled { ms: idled.as_millis().try_into().unwrap_or(u32::MAX) });
            self.since = now;
        }
    }

    /// Starts the match if it is time to, and returns whether it did.
    fn start(&mut self, now: Time, spec: &MatchSpec, record: &mut RecordBuilder) -> bool {
        self.save_idle_time(now, IDLE_STEP, record);
        let expected = SeatSet::all(spec.seats) & self.staying(&record.state);
        let mut present = expected & self.attached & self.attendance.ready;
        let waited = Duration::from_millis(record.state.waited_ms.into()) + (now - self.since);
        let timed_out = waited >= seconds(spec.start_timeout_s) && now >= self.settled_at;
        let starts = present == expected || timed_out || self.end_requested;
        if starts {
            if record.state.policy.end_on_no_show {
                // A seat that is reconnecting at this very moment must not forfeit the match.
                present = expected & self.attendance.ready;
            }
            record.event(Event::Started { present });
            self.abandoned_from = self.abandoned_from.max(now);
        }
        starts
    }

    /// Ends the pause if it is time to, and returns whether it did.
    fn resume(&mut self, now: Time, spec: &MatchSpec, record: &mut RecordBuilder) -> bool {
        self.save_idle_time(now, IDLE_STEP, record);
        let (state, unsaved) = (&record.state, now - self.since);
        let ends = self.end_reason(now, spec, state).is_some();
        let is_over = match state.officials.pause {
            Some(ImposedPause::Official { left_ms }) => unsaved.as_millis() >= left_ms.into(),
            Some(ImposedPause::Disconnection(seats)) => self.awaited(spec, state) != seats,
            None => {
                let active = self.active(state);
                let agreed = !active.is_empty() && (active & self.attendance.want_pause).is_empty();
                agreed || unsaved >= pause_left(spec, state)
            }
        };
        if !is_over && !ends {
            return false;
        }
        self.save_paused_time(now, record);
        if record.state.officials.has_paused() {
            // Players may walk away while an official holds the match. That is no abandonment.
            self.abandoned_from = self.abandoned_from.max(now);
        }
        let awaited = if ends { SeatSet::EMPTY } else { self.awaited(spec, &record.state) };
        wait_for(awaited, record);
        if awaited.is_empty() {
            self.attendance.want_pause = SeatSet::EMPTY;
            record.event(Event::Resumed);
        }
        awaited.is_empty()
    }

    fn play(&mut self, now: Time, spec: &MatchSpec, sending: SeatSet, record: &mut RecordBuilder) {
        self.update_seats(now, spec, sending, record);
        let lagging = self.lagging(spec, &record.state);
        if lagging != record.state.lagging {
            record.event(Event::Lagging { seats: lagging });
        }
        if let Some(reason) = self.end_reason(now, spec, &record.state) {
            self.since = now;
            record.event(Event::Ending { reason });
            return;
        }
        if pause_left(spec, &record.state).is_zero() {
            self.attendance.want_pause = SeatSet::EMPTY;
        }
        if !record.state.officials.has_paused() {
            wait_for(self.awaited(spec, &record.state), record);
        }
        let active = self.active(&record.state);
        let asking = active & self.attendance.want_pause;
        if record.state.officials.pause.is_some() || (asking == active && asking.len() >= 2) {
            self.since = now;
            record.event(Event::Paused);
        } else if asking != record.state.pause_asked {
            record.event(Event::PauseAsked { seats: asking });
        }
    }

    fn update_seats(
        &mut self,
        now: Time,
        spec: &MatchSpec,
        sending: SeatSet,
        record: &mut RecordBuilder,
    ) {
        let MatchState { playing, left, .. } = record.state;
        let leaving = self.attendance.leaving - left;
        // A seat's inputs must come after its `Joined`, and before its `Dropped` or `Left`.
        let coming = ((self.attached & self.attendance.ready) - leaving) | sending;
        let gone = self.away_for(now, seconds(spec.drop_after_s)) - sending - leaving;
        (coming - playing - left).iter().for_each(|seat| record.event(Event::Joined { seat }));
        (gone & playing).iter().for_each(|seat| record.event(Event::Dropped { seat }));
        leaving.iter().for_each(|seat| record.event(Event::Left { seat }));
    }

    fn lagging(&self, spec: &MatchSpec, state: &MatchState) -> SeatSet {
        let is_behind = |seat: &Seat| {
            let reported = state.reported[seat.index()].unwrap_or(0);
            let (newest, slack_s) = match state.lagging.contains(*seat) {
                true => (reported, LAG_LEAVE_S),
                false => (reported.max(self.lag_from), LAG_ENTER_S),
            };
            state.turns.saturating_sub(newest)
                > spec.hash_every_turns + slack_s * TurnNumber::from(spec.turn_hz)
        };
        state.playing.iter().filter(is_behind).collect::<SeatSet>()
            | (state.playing - self.attendance.connected)
    }

    fn standing(&self, now: Time, spec: &MatchSpec, state: &MatchState) -> Standing {
        let limit = seconds(spec.abandon_after_s);
        Standing {
            seats: spec.seats,
            is_end_requested: self.end_requested,
            is_forfeited: state.policy.end_on_no_show
                && !state.officials.removed.covers(state.no_shows(spec.seats)),
            is_deserted: state.officials.pause.is_none()
                && now >= self.abandoned_from + limit
                && self.away_for(now, limit).covers(SeatSet::all(spec.seats) - state.left),
            playing: state.playing,
            left: state.left,
            with_outcomes: state.seats_with_outcomes(),
            done: self.done(state),
        }
    }

    fn end_reason(&self, now: Time, spec: &MatchSpec, state: &MatchState) -> Option<EndReason> {
        // A pause may begin with the very turn that completes the count.
        let has_timed_out = state.officials.pause.is_none()
            && self.finish_turn.is_some_and(|finish_turn| state.turns >= finish_turn);
        let is_due = |rule: &&EndRule| rule.wait == EndWait::None || has_timed_out;
        self.standing(now, spec, state).rules().find(is_due).map(|rule| rule.reason)
    }

    /// Writes the last turn once the final hashes are in, or are overdue.
    fn conclude(&mut self, now: Time, spec: &MatchSpec, record: &mut RecordBuilder) {
        let hashes = &record.state.final_hashes;
        let heard: SeatSet = hashes.iter().map(|&(seat, _)| seat).collect();
        let turns = record.state.ending.map_or(0, |(last, _)| record.state.turns - last);
        let is_overdue = now - self.since >= FINAL_HASH_WAIT || spec.period() * turns >= ENDING_MAX;
        if heard.covers(self.active(&record.state)) || is_overdue {
            record.event(Event::Ended { hashes: hashes.clone() });
        }
    }
}

/// Makes the imposed pause one that waits for `seats`, or ends it if there are none.
fn wait_for(seats: SeatSet, record: &mut RecordBuilder) {
    let pause = (!seats.is_empty()).then_some(ImposedPause::Disconnection(seats));
    if pause != record.state.officials.pause {
        record.league_note(LeagueNote::Pause(pause));
    }
}

/// How much of its allowance for pauses the match has left.
fn pause_left(spec: &MatchSpec, state: &MatchState) -> Duration {
    seconds(spec.pause_limit_s).saturating_sub(Duration::from_millis(state.paused_ms.into()))
}
