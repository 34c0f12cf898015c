//! Decides when a match starts, who is in play and when it pauses, and applies the rules for
//! ending it, which are in `endings`.
//!
//! An absence is counted across leaders, but not while the match has none, or its leader has stalled.
//! After either, every seat gets some time to come back, so neither can cause a drop or an abandonment.

use super::absences::Absences;
use super::goodbyes::Goodbyes;
use super::record_builder::RecordBuilder;
use crate::endings::{ENDING_MAX, EndRule, EndWait, Standing};
use crate::officials::ImposedPause;
use crate::record::{LeagueNote, Note};
use crate::roster::Seats;
use crate::state::{Attendance, MatchState};
use ironfield_protocol::api::Phase;
use ironfield_protocol::turn::{EndReason, Event};
use ironfield_protocol::{InputSeq, MatchSpec, PerSeat, Seat, SeatSet, Time, TurnNumber};
use std::time::Duration;

/// How long a seat still counts as connected after its connection has gone. It is the length of a
/// failover, plus a margin.
pub(super) const RECONNECT_GRACE: Duration = Duration::from_secs(3);

/// How long clients may take to find the new leader after several machines fail together. No match
/// is abandoned in that time.
const RECOVERY_GRACE: Duration = Duration::from_secs(30);

/// How long the last turn waits for final hashes, and for the comparison of late reports.
const FINAL_HASH_WAIT: Duration = Duration::from_secs(2);

/// How often the timers are checked while no seat comes, goes or asks for anything.
const REVIEW_EVERY: Duration = Duration::from_millis(500);

/// How often the time spent without turns is saved. A failover forgets no more than this much of
/// it.
const IDLE_STEP: Duration = Duration::from_secs(1);

/// How long play must go on after a turn has said that a seat is not in play, before that seat may join.
/// The others' answer to that turn then finds it still absent, however it times its return. The seat's
/// inputs wait meanwhile, so a longer delay would break P7 (inputs are answered).
const REJOIN_DELAY: Duration = Duration::from_secs(1);

/// A seat gets the time to play a recorded log at this many times its speed, since it may have no snapshot. It gets
/// at least the time to download a large one.
const LOADING_SPEED_MIN: u32 = 3;
const LOADING_TIME_MIN: Duration = Duration::from_secs(120);

/// A tick that is later than this shows that the leader has stalled.
const STALL_MIN: Duration = Duration::from_secs(1);

/// A seat starts to lag when its hash reports are this many seconds overdue.
const LAG_ENTER_S: TurnNumber = 3;
/// A seat stops lagging when its reports are no more than this many seconds overdue.
const LAG_LEAVE_S: TurnNumber = 1;

#[derive(Debug)]
pub(super) struct Lifecycle {
    seats: u8,
    /// The attendance as it is now. The next review saves it if it has changed.
    attendance: Attendance,
    /// The seats that have a connection to this leader.
    attached: SeatSet,
    goodbyes: Goodbyes,
    absences: Absences,
    /// The seats whose edge has failed, and until when they may be looking for another.
    cut_off: SeatSet,
    cut_off_until: Time,
    /// For each seat that is not in play, the turns of its absence in which one in play was cut off.
    unanswerable_turns: PerSeat<TurnNumber>,
    /// The end of the time in which a seat's absence may be due to a failover or a stall.
    settled_at: Time,
    /// The same for the absence of all seats.
    recovered_at: Time,
    /// The start of the part of the present wait, pause or ending that is not yet saved.
    since: Time,

    /// The first turn for which a missing report counts as overdue.
    lag_from: TurnNumber,
    next_review: Time,
    last_tick: Time,
    end_requested: bool,
    /// Whether a seat is kept from joining because those in play are ending the match.
    is_anyone_shut_out: bool,
    /// For each kind of wait, the turn at which the match will end without the seats that play on.
    finish_turns: [Option<TurnNumber>; EndWait::ALL.len()],
}

fn seconds(count: u32) -> Duration {
    Duration::from_secs(count.into())
}

impl Lifecycle {
    pub fn new(spec: &MatchSpec, state: &MatchState, now: Time) -> Lifecycle {
        let is_new = state.phase == Phase::Waiting && state.attendance.seen.is_empty();
        let is_anyone_awaited =
            !state.attendance.connected.is_empty() || !state.timers.away_since_ms.is_empty();
        Lifecycle {
            seats: spec.seats,
            attendance: state.attendance,
            attached: SeatSet::EMPTY,
            goodbyes: Goodbyes::default(),
            absences: Absences::new(spec, state, now),
            cut_off: SeatSet::EMPTY,
            cut_off_until: now,
            unanswerable_turns: PerSeat::filled(spec.seats, 0),
            settled_at: if is_anyone_awaited { now + RECONNECT_GRACE } else { now },
            recovered_at: if is_new { now } else { now + RECOVERY_GRACE },
            since: now,

            lag_from: state.turns,
            next_review: now,
            last_tick: now,
            end_requested: false,
            is_anyone_shut_out: false,
            finish_turns: Default::default(),
        }
    }

    /// Starts to load what [`Lifecycle::admits_input`] reads.
    #[inline]
    pub fn prefetch_act(&self) {
        let Attendance { ready, leaving, .. } = &self.attendance;
        [&self.attached, ready, leaving, &self.goodbyes.leaving]
            .into_iter()
            .for_each(ironfield_prefetch::value);
    }

    pub fn attached(&self) -> SeatSet {
        self.attached
    }

    /// The attendance, to be changed. The next tick will review the match.
    pub fn attendance_mut(&mut self) -> &mut Attendance {
        self.next_review = Time::ZERO;
        &mut self.attendance
    }

    /// Whether the seat has a goodbye held back that a new connection cannot take back, because it has
    /// let turns close in an official's pause, or has kept another seat out.
    pub fn is_bound(&self, seat: Seat, spec: &MatchSpec, state: &MatchState) -> bool {
        let has_lifted_pause = || state.officials.has_paused() && self.is_everyone_out(spec, state);
        self.goodbyes.held().contains(seat) && (self.is_anyone_shut_out || has_lifted_pause())
    }

    pub fn forget_goodbye(&mut self, seat: Seat) {
        self.goodbyes.forget(seat);
    }

    pub fn attach(&mut self, now: Time, seat: Seat, state: &MatchState) {
        // Its game may have restarted, with everything still to load.
        let is_missed = state.phase == Phase::Paused && !self.attendance.connected.contains(seat);
        if is_missed || (state.phase != Phase::Waiting && !state.roster.playing.contains(seat)) {
            self.attendance.ready.remove(seat);
        }
        self.attached.insert(seat);
        self.absences.restart(seat, now);
        self.cut_off.remove(seat);
        self.attendance_mut().seen.insert(seat);
        self.attendance_mut().connected.insert(seat);
    }

    /// Takes the loss of a connection that was last heard at `heard`.
    pub fn detach(&mut self, heard: Time, seat: Seat, spec: &MatchSpec, state: &MatchState) {
        self.attached.remove(seat);
        let overdue = spec.period() * state.turns.saturating_sub(reported_until(seat, state));
        self.absences.begin(seat, heard, overdue, self.last_tick);
    }

    pub fn note_edge(&mut self, now: Time, seat: Seat, is_heard: bool) {
        if is_heard {
            self.cut_off.remove(seat);
        } else {
            self.cut_off.insert(seat);
            self.cut_off_until = now + RECONNECT_GRACE;
        }
    }

    /// An excused seat still stops counting as connected, so that the match can pause for it.
    pub fn excuse(&mut self, now: Time, seat: Seat) {
        if !self.attached.contains(seat) {
            self.absences.shorten(seat, RECONNECT_GRACE, now);
        }
    }

    /// Keeps a turn out of the [`REJOIN_DELAY`] if a seat in play could not have answered in it.
    fn discount_cut_off(&mut self, now: Time, state: &MatchState) {
        if self.cut_off.is_empty() || now > self.cut_off_until {
            self.cut_off = SeatSet::EMPTY;
        } else if state.phase == Phase::Playing && !(self.cut_off & state.roster.playing).is_empty()
        {
            self.unanswerable_turns.values_mut().for_each(|turns| *turns = turns.saturating_add(1));
        }
    }

    pub fn leave(&mut self, seat: Seat) {
        self.goodbyes.leaving.insert(seat);
        self.next_review = Time::ZERO;
    }

    /// Whether a `Leave` that was decided on after `played` turns would have ended the match then, and
    /// would now make its seat the quitter, because its only rivals have joined since. Their own `Leave` changes
    /// nothing: they can hold it back behind inputs, or take it back.
    pub fn is_leave_overtaken(&self, seat: Seat, played: TurnNumber, state: &MatchState) -> bool {
        let staying = state.roster.playing & self.staying(state);
        let is_back = |&it: &Seat| it != seat && state.joined_at.get(&it) >= Some(&played);
        let back: SeatSet = state.roster.playing.iter().filter(is_back).collect();
        let mut others = staying - back - self.out(state);
        others.remove(seat);
        matches!(state.phase, Phase::Playing | Phase::Paused)
            && staying.contains(seat)
            && !state.seats_with_outcomes().contains(seat)
            && !back.is_empty()
            && others.is_empty()
    }

    /// Takes the `Finish` of a seat whose inputs up to `last_input` still wait for a turn.
    pub fn finish(&mut self, seat: Seat, last_input: Option<InputSeq>) {
        if !self.attendance.finished.contains(seat) {
            self.goodbyes.finishing.insert(seat);
            self.hear_out(seat, last_input);
        }
    }

    /// Takes a seat's first outcome, which came after its inputs up to `last_input`. If it `is_early`,
    /// the seat owes more, until it says again that the game is over.
    pub fn outcome(&mut self, seat: Seat, last_input: Option<InputSeq>, is_early: bool) {
        if last_input.is_some() || is_early {
            self.attendance.owing_inputs.insert(seat);
        }
        if !is_early {
            self.hear_out(seat, last_input);
        }
        self.review_at_next_tick();
    }

    /// Takes an outcome that was sent again, after the inputs that its seat still wants.
    pub fn repeated_outcome(&mut self, seat: Seat, last_input: Option<InputSeq>) {
        if self.attendance.owing_inputs.contains(seat) {
            self.hear_out(seat, last_input);
        }
    }

    /// Keeps a seat from being done until its inputs up to `last_input` are in a turn.
    fn hear_out(&mut self, seat: Seat, last_input: Option<InputSeq>) {
        self.goodbyes.hear_out(seat, last_input);
        self.next_review = Time::ZERO;
    }

    pub fn review_at_next_tick(&mut self) {
        self.next_review = Time::ZERO;
    }

    /// Forgets what a seat's player has asked for, because that player no longer has the seat.
    pub fn forget_requests(&mut self, seat: Seat, state: &MatchState) {
        self.goodbyes.forget(seat);
        self.absences.save_again(seat);
        self.attendance.want_pause.remove(seat);
        self.attendance.finished.remove(seat);
        self.attendance.owing_inputs.remove(seat);
        // Until the match starts, `playing` is as a recorded log has left it.
        if state.phase == Phase::Waiting || !state.roster.playing.contains(seat) {
            self.attendance.ready.remove(seat);
        }
    }

    /// Counts a seat's absence from now, because the time so far was its former player's.
    pub fn restart_absence(&mut self, now: Time, seat: Seat, state: &MatchState) {
        if state.phase == Phase::Waiting {
            self.since = now;
        }
        self.absences.restart(seat, now);
    }

    /// Begins to wait for the player to whom a seat has just been assigned.
    pub fn expect_newcomer(&mut self, now: Time, seat: Seat, state: &MatchState) {
        if state.phase == Phase::Waiting {
            self.since = now;
        }
        let Attendance { seen, connected, leaving, .. } = &mut self.attendance;
        for seats in [seen, connected, leaving, &mut self.cut_off] {
            seats.remove(seat);
        }
        self.absences.restart(seat, now);
        self.unanswerable_turns[seat] = 0;
    }

    pub fn is_end_requested(&self) -> bool {
        self.end_requested
    }

    pub fn request_end(&mut self) {
        self.end_requested = true;
        self.next_review = Time::ZERO;
    }

    /// Whether an input from `seat` may go into a turn. An input also shows that its seat is ready.
    pub fn admits_input(&mut self, seat: Seat, state: &MatchState) -> bool {
        // A game must receive that a seat is in before it sees that seat's inputs.
        if state.phase != Phase::Waiting
            && !(state.roster.playing & self.attendance.ready).contains(seat)
        {
            self.attendance_mut().ready.insert(seat);
        }
        let gone = [self.goodbyes.leaving, self.attendance.leaving, state.roster.left];
        state.ending.is_none() && !gone.iter().any(|seats| seats.contains(seat))
    }

    /// Adds this tick's events to `record`, and returns whether the tick has a turn. `sending`
    /// holds the seats that have inputs waiting. The match does not end at once unless `is_compared`,
    /// which says that this turn can flag whatever the reports so far call for.
    pub fn review(
        &mut self,
        now: Time,
        spec: &MatchSpec,
        sending: SeatSet,
        is_compared: impl Fn() -> bool,
        record: &mut RecordBuilder,
    ) -> bool {
        self.discount_stall(now, spec);
        self.discount_cut_off(now, &record.state);
        let can_wait = now < self.next_review && !is_lagging_to_be_repeated(&record.state);
        if record.state.phase == Phase::Playing && can_wait {
            return true;
        }
        self.goodbyes.release(sending, &record.state, &mut self.attendance);
        self.next_review = if self.goodbyes.held().is_empty() { now + REVIEW_EVERY } else { now };
        self.attendance.connected = self.attendance.connected - self.away_for(now, RECONNECT_GRACE);
        self.time_the_finish(now, spec, &record.state);
        let may_join = !self.is_closing(&record.state);
        let has_turn = match record.state.phase {
            Phase::Waiting => self.start(now, spec, record),
            Phase::Paused => self.resume(now, spec, record),
            _ => true,
        };
        match record.state.phase {
            Phase::Playing => {
                record.add_announcements();
                self.update_seats(now, spec, sending, may_join, record);
                self.play(now, spec, record);
            }
            Phase::Ending => self.conclude(now, spec, is_compared(), record),
            _ => {}
        }
        self.save_attendance(record);
        self.save_absences(now, spec, record);
        has_turn
    }

    /// Most seats are back within a failover's time, and nobody is absent from a lobby that it never came to.
    fn save_absences(&mut self, now: Time, spec: &MatchSpec, record: &mut RecordBuilder) {
        let state = &record.state;
        let expected = match state.phase {
            _ if now < self.settled_at => SeatSet::EMPTY,
            Phase::Waiting => self.attendance.seen,
            Phase::Playing | Phase::Paused => SeatSet::all(self.seats) - state.roster.left,
            _ => return,
        };
        let is_idle = matches!(state.phase, Phase::Waiting | Phase::Paused);
        let clock = state.timers.clock(spec, state.turns)
            + if is_idle { now - self.since } else { Duration::ZERO };
        self.absences.save(expected - self.attached, clock, now, record);
    }

    /// Takes the time since the last tick out of every timer, if this leader has stalled. It could
    /// welcome nobody then, so its players get the same grace as after a failover.
    pub fn discount_stall(&mut self, now: Time, spec: &MatchSpec) {
        let gap = now - std::mem::replace(&mut self.last_tick, now);
        if gap > STALL_MIN + spec.period() {
            self.absences.discount(gap, now);
            self.since = now.min(self.since + gap);
            self.recovered_at = now + RECOVERY_GRACE;
            self.settled_at = now + RECONNECT_GRACE;
        }
    }

    pub fn save_attendance(&self, record: &mut RecordBuilder) {
        if self.attendance != record.state.attendance {
            record.note(Note::Attendance(Box::new(self.attendance)));
        }
    }

    /// Starts the count of turns to the finish when a rule calls for it, and stops it when none does.
    fn time_the_finish(&mut self, now: Time, spec: &MatchSpec, state: &MatchState) {
        let standing = self.standing(now, spec, state);
        let timeout = state.policy.finish_timeout_s * TurnNumber::from(spec.turn_hz);
        for wait in EndWait::ALL {
            let is_counting = standing.rules().any(|rule| rule.wait == wait);
            let finish_turn = &mut self.finish_turns[wait as usize];
            let from_now =
                state.turns.saturating_add(wait.timeouts(&standing).saturating_mul(timeout));
            *finish_turn = is_counting.then_some(finish_turn.unwrap_or(from_now).min(from_now));
        }
    }

    /// The seats that have been in play, and have said that the game is over.
    fn done(&self, state: &MatchState) -> SeatSet {
        let unheard = self.goodbyes.unheard | (self.attendance.owing_inputs & state.roster.playing);
        (self.attendance.finished & state.roster.played) | (state.seats_with_outcomes() - unheard)
    }

    /// The seats that are done or have left, or will be so once their inputs are in a turn.
    fn out(&self, state: &MatchState) -> SeatSet {
        let going = SeatSet::all(self.seats) - self.staying(state);
        self.done(state) | (self.goodbyes.unheard & state.roster.played) | going
    }

    /// Whether nobody would play on after a pause, which need then hold up their last inputs no
    /// longer. An official may be waiting for a seat that is not in play.
    fn is_everyone_out(&self, spec: &MatchSpec, state: &MatchState) -> bool {
        let is_anyone_awaited = state.officials.has_paused() || state.roster.playing.is_empty();
        let seats = if is_anyone_awaited { SeatSet::all(spec.seats) } else { state.roster.playing };
        let awaits_a_first = state.roster.playing.is_empty()
            && !state.roster.was_last_exit_chosen
            && !state.roster.open.is_empty();
        self.out(state).covers(seats) && !awaits_a_first
    }

    /// Whether the seats in play are ending the match. They chose that without the others, so
    /// a seat that comes back at the same moment is too late.
    fn is_closing(&self, state: &MatchState) -> bool {
        matches!(state.phase, Phase::Playing | Phase::Paused)
            && !state.officials.has_paused()
            && !state.roster.playing.is_empty()
            && (self.out(state) - state.roster.removed).covers(state.roster.playing)
    }

    /// The seats that the match should pause for: those that are away, far behind or still loading, are
    /// not done, and have some of their `disconnect_pause_s` left. What other seats say changes nothing here.
    pub fn awaited(&self, spec: &MatchSpec, state: &MatchState) -> SeatSet {
        let allowance_s = state.policy.disconnect_pause_s;
        if allowance_s == 0 {
            return SeatSet::EMPTY;
        }
        let missing = (self.lagging(spec, state) | (state.roster.playing - self.attendance.ready))
            - self.out(state);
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
        let away = (SeatSet::all(self.seats) - self.attached).iter();
        away.filter(|&seat| now >= self.settled_at && self.absences.of(seat, now) >= span).collect()
    }

    /// The seats with a player who has neither left nor asked to.
    fn staying(&self, state: &MatchState) -> SeatSet {
        let going = self.goodbyes.leaving | self.attendance.leaving;
        SeatSet::all(self.seats) - going - state.roster.left - state.roster.open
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

    /// How much longer a match that has not started will wait for its players.
    pub fn time_to_start(&self, now: Time, spec: &MatchSpec, state: &MatchState) -> Duration {
        let loading = (self.staying(state) & self.attendance.seen) - self.attendance.ready;
        let to_load =
            if loading.is_empty() { Duration::ZERO } else { loading_time(spec, state.turns) };

        let waited = Duration::from_millis(state.waited_ms.into()) + (now - self.since);
        (seconds(spec.start_timeout_s) + to_load).saturating_sub(waited)
    }

    /// Starts the match if it is time to, and returns whether it did.
    fn start(&mut self, now: Time, spec: &MatchSpec, record: &mut RecordBuilder) -> bool {
        self.save_idle_time(now, IDLE_STEP, record);
        let expected = SeatSet::all(spec.seats) & self.staying(&record.state);
        let mut present = expected & self.attached & self.attendance.ready;
        let seating = &record.state.seating;
        let is_time =
            self.time_to_start(now, spec, &record.state).is_zero() || seating.is_start_ordered;
        let awaits_a_first =
            expected.is_empty() && !self.attendance.leaving.covers(record.state.roster.open);
        let starts = (present == expected && !awaits_a_first)
            || (is_time && now >= self.settled_at)
            || self.end_requested;
        if starts {
            if record.state.policy.end_on_no_show {
                // A seat that is reconnecting at this very moment must not forfeit the match.
                present = expected & self.attendance.ready;
            }
            note_recorded_newcomers(expected - present, record);
            record.add_announcements();
            record.event(Event::Started { present });
            self.absences.restart_desertion(now);
        }
        starts
    }

    /// Ends the pause if it is time to, and returns whether it did.
    fn resume(&mut self, now: Time, spec: &MatchSpec, record: &mut RecordBuilder) -> bool {
        self.save_idle_time(now, IDLE_STEP, record);
        let (state, unsaved) = (&record.state, now - self.since);
        let ends = self.end_reason(now, spec, state).is_some() || self.is_everyone_out(spec, state);
        let is_over = match state.officials.pause {
            Some(ImposedPause::Official { left_ms }) => unsaved.as_millis() >= left_ms.into(),
            Some(ImposedPause::Disconnection(seats)) => self.awaited(spec, state) != seats,
            None => {
                let active = self.active(state);
                let agreed = carries(active - self.attendance.want_pause, active, spec);
                agreed || unsaved >= pause_left(spec, state)
            }
        };
        if !is_over && !ends {
            return false;
        }
        self.save_paused_time(now, record);
        if record.state.officials.has_paused() {
            // Players may walk away while an official holds the match. That is no abandonment.
            self.absences.restart_desertion(now);
        }
        let awaited = if ends { SeatSet::EMPTY } else { self.awaited(spec, &record.state) };
        // An official's pause stands until its time is over, in case a failover loses a goodbye.
        if is_over || !record.state.officials.has_paused() {
            wait_for(awaited, record);
        }
        if awaited.is_empty() {
            self.attendance.want_pause = SeatSet::EMPTY;
            record.event(Event::Resumed);
        }
        awaited.is_empty()
    }

    fn play(&mut self, now: Time, spec: &MatchSpec, record: &mut RecordBuilder) {
        let lagging = self.lagging(spec, &record.state);
        if lagging != record.state.lagging || is_lagging_to_be_repeated(&record.state) {
            record.event(Event::Lagging { seats: lagging });
        }
        if let Some(reason) = self.end_reason(now, spec, &record.state) {
            self.since = now;
            // `Ending` reads the attendance, and a replica applies all notes before the turn.
            self.save_attendance(record);
            record.event(Event::Ending { reason });
            return;
        }
        if pause_left(spec, &record.state).is_zero() {
            self.attendance.want_pause = SeatSet::EMPTY;
        }
        // A pause that nobody could play on from would keep every timer from ending the match.
        let is_everyone_out = self.is_everyone_out(spec, &record.state);
        if !record.state.officials.has_paused()
            || (is_everyone_out && self.goodbyes.held().is_empty())
        {
            wait_for(self.awaited(spec, &record.state), record);
        }
        let active = self.active(&record.state);
        let asking = active & self.attendance.want_pause;
        let occupied = usize::from(spec.seats) - record.state.roster.open.len();
        let is_called_for = record.state.officials.pause.is_some()
            || (carries(asking, active, spec) && asking.len() >= occupied.min(2));
        if is_called_for && !is_everyone_out {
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
        may_join: bool,
        record: &mut RecordBuilder,
    ) {
        let Seats { playing, left, .. } = *record.state.roster;
        let leaving = self.attendance.leaving - left;
        // A seat's inputs must come after its `Joined`, and before its `Dropped` or `Left`.
        let coming = ((self.attached & self.attendance.ready) - leaving) | sending;
        let gone = self.away_for(now, seconds(spec.drop_after_s)) - sending - leaving;
        let joining = coming - playing - left;
        self.is_anyone_shut_out = !may_join && !joining.is_empty();
        if self.is_anyone_shut_out {
            excuse_the_punctual(joining, spec, record);
        }
        for seat in joining.iter() {
            // A failover, a stall or a failed edge holds up the others' answer too.
            let delay = match now < self.settled_at {
                true => RECONNECT_GRACE,
                false => REJOIN_DELAY + spec.period() * self.unanswerable_turns[seat],
            };
            let delay = delay.min(RECONNECT_GRACE);
            let has_waited = |at| spec.period() * (record.state.turns - at) > delay;
            match may_join && record.state.absent_at[seat].is_none_or(has_waited) {
                true => {
                    record.note(Note::Joining(seat));
                    record.event(Event::Joined { seat });
                }
                false => self.next_review = now,
            }
        }
        for seat in self.first_to_go(now, gone & playing).iter() {
            self.unanswerable_turns[seat] = 0;
            record.event(Event::Dropped { seat });
        }
        leaving.iter().for_each(|seat| record.event(Event::Left { seat }));
    }

    /// Those of the seats that are `due` to be dropped that this turn drops. The drops that a failover has held back keep
    /// their order, since the last seat to go is no quitter.
    fn first_to_go(&mut self, now: Time, due: SeatSet) -> SeatSet {
        let away = |seat| self.absences.of(seat, now);
        let longest =
            due.iter().map(away).max().filter(|_| now < self.settled_at + RECONNECT_GRACE);
        let is_first = |&seat: &Seat| longest.is_none_or(|it| it <= away(seat) + REVIEW_EVERY);
        let first = due.iter().filter(is_first).collect();
        if first != due {
            self.next_review = now;
        }
        first
    }

    fn lagging(&self, spec: &MatchSpec, state: &MatchState) -> SeatSet {
        let is_behind = |seat: &Seat| {
            let reported = reported_until(*seat, state);
            let (newest, slack_s) = match state.lagging.contains(*seat) {
                true => (reported, LAG_LEAVE_S),
                false => (reported.max(self.lag_from), LAG_ENTER_S),
            };
            // A game leaves out one report after it has reloaded.
            let intervals = 1 + TurnNumber::from(state.outvoted().contains(*seat));
            state.turns.saturating_sub(newest)
                > intervals * spec.hash_every_turns + slack_s * TurnNumber::from(spec.turn_hz)
        };
        state.roster.playing.iter().filter(is_behind).collect::<SeatSet>()
            | (state.roster.playing - self.attendance.connected)
    }

    fn standing(&self, now: Time, spec: &MatchSpec, state: &MatchState) -> Standing {
        let limit = seconds(spec.abandon_after_s);
        let left_the_parent = (state.roster.left - self.attendance.leaving)
            | (state.roster.departed & self.attendance.leaving);
        Standing {
            seats: spec.seats,
            is_end_requested: self.end_requested,
            is_forfeited: state.policy.end_on_no_show
                && !state.seating.is_start_ordered
                && !(state.roster.removed | state.seating.due_after(0) | left_the_parent)
                    .covers(state.no_shows(spec.seats)),
            is_deserted: state.officials.pause.is_none()
                && now >= self.recovered_at
                && self.absences.desertion(now) >= limit
                && self.away_for(now, limit).covers(SeatSet::all(spec.seats) - state.roster.left),
            is_held: state.officials.has_paused() && !self.is_everyone_out(spec, state),
            was_last_exit_chosen: state.roster.was_last_exit_chosen,
            playing: state.roster.playing,
            left: state.roster.left,
            with_outcomes: state.seats_with_outcomes(),
            done: self.done(state),
        }
    }

    fn end_reason(&self, now: Time, spec: &MatchSpec, state: &MatchState) -> Option<EndReason> {
        // A pause may begin with the very turn that completes the count.
        let has_timed_out = |wait| {
            let finish_turn = self.finish_turns[wait as usize];
            let may_end = state.officials.pause.is_none() || self.is_everyone_out(spec, state);
            may_end && finish_turn.is_some_and(|turn| state.turns >= turn)
        };
        let is_due = |rule: &&EndRule| rule.wait == EndWait::None || has_timed_out(rule.wait);
        self.standing(now, spec, state).rules().find(is_due).map(|rule| rule.reason)
    }

    /// Writes the last turn once the final hashes are in and every report is compared, or that is overdue.
    fn conclude(
        &mut self,
        now: Time,
        spec: &MatchSpec,
        is_compared: bool,
        record: &mut RecordBuilder,
    ) {
        let hashes = &record.state.final_hashes;
        let heard: SeatSet = hashes.iter().map(|&(seat, _)| seat).collect();
        let turns = record.state.ending.map_or(0, |(last, _)| record.state.turns - last);
        let is_overdue = now - self.since >= FINAL_HASH_WAIT || spec.period() * turns >= ENDING_MAX;
        if (is_compared && heard.covers(self.active(&record.state))) || is_overdue {
            record.event(Event::Ended { hashes: hashes.clone() });
        }
    }
}

/// The turn up to which a seat owes no hash. It may have loaded a snapshot of the last turn before it came, and so have
/// had nothing to report.
fn reported_until(seat: Seat, state: &MatchState) -> TurnNumber {
    let came_at = state.seating.held_from(seat).max(state.recorded_turns());
    state.reported[seat].unwrap_or(0).max(came_at)
}

/// Keeps the seats that are ready in time, and are `shut_out`, from ever being no-shows. A rival can hold its goodbye
/// back for longer than they have to come.
fn excuse_the_punctual(shut_out: SeatSet, spec: &MatchSpec, record: &mut RecordBuilder) {
    let state = &record.state;
    let excused = state.seating.due_after(TurnNumber::MAX - 1);
    for seat in (shut_out - state.roster.played - state.no_shows(spec.seats) - excused).iter() {
        record.note(Note::Due(seat, TurnNumber::MAX));
    }
}

/// Keeps the players whom a recorded log assigned in mid-match, and who have yet to play, for newcomers.
fn note_recorded_newcomers(absent: SeatSet, record: &mut RecordBuilder) {
    let turns = record.state.turns;
    for seat in (absent - record.state.roster.played).iter() {
        if (1..turns).contains(&record.state.seating.held_from(seat)) {
            record.note(Note::Due(seat, turns));
        }
    }
}

/// How much longer the start waits for a seat that has come, and is still loading this many recorded turns.
fn loading_time(spec: &MatchSpec, turns: TurnNumber) -> Duration {
    let to_play = spec.period() * turns / LOADING_SPEED_MIN;
    if turns == 0 { Duration::ZERO } else { to_play.max(LOADING_TIME_MIN) }
}

/// Whether `ayes` are enough of the `voters` to begin or end a pause. A small match needs them all. In
/// a large one somebody never answers, so more than half decide.
fn carries(ayes: SeatSet, voters: SeatSet, spec: &MatchSpec) -> bool {
    if spec.is_large() { 2 * ayes.len() > voters.len() } else { ayes == voters && !ayes.is_empty() }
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

/// Whether the next turn must say who is lagging, for the clients that start from the last one's snapshot.
fn is_lagging_to_be_repeated(state: &MatchState) -> bool {
    let has_snapshot = |turn| state.snapshot_votes.get(turn).is_some();
    !state.lagging.is_empty() && state.turns.checked_sub(1).is_some_and(has_snapshot)
}
