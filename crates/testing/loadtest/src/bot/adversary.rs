//! Makes a player misbehave in the ways that a workload's `[[misbehave]]` blocks ask for.
//!
//! All misbehaviour stops at the end of the measured time, so that the match can finish normally.

use super::record;
use super::sender::InputSender;
use crate::clock::seconds;
use crate::context::{BotSpec, ShardContext};
use crate::history::ClientRecorder;
use crate::plan::{Interval, MatchKey};
use crate::tally::Counts;
use crate::workload::Misbehaviour;
use fastrand::Rng;
use ironfield_client::{Failure, SavedState, Session, claim};
use ironfield_demo_game::World;
use ironfield_protocol::client::{Action, ClientMessage, CloseReason};
use ironfield_protocol::limits::CHUNK_BYTES_MAX;
use ironfield_protocol::turn::{Event, Turn};
use ironfield_protocol::{Digest, Time, TurnNumber, frame};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

/// How often a misbehaving bot checks its schedule when nothing else wakes it.
const LOOK_EVERY: Duration = Duration::from_millis(50);
/// The number of turns within which the server promises to flag a divergence.
const FLAG_TURNS_MAX: u32 = 40;
/// A player corrupts its state only at a multiple of this many turns, so that players who act
/// together corrupt theirs at the same turn.
const DESYNC_EVERY: u32 = 7;
/// An unrequested upload is cut off at this size, which is well below what a socket will queue.
const UNASKED_BYTES_MAX: usize = 512 << 10;

const GARBAGE: [&[u8]; 5] = [
    &[3, 0x7f, 1, 2],                // No such message.
    &[0xff, 0xff, 0xff, 0xff, 0xff], // No such length.
    &[0xff, 0xff, 0xff, 0x7f],       // A frame of 256 MiB.
    &[4, 1, 0, 9, 200],              // An input that is cut short.
    &[0],                            // An empty frame.
];

pub struct Adversary {
    bot_spec: BotSpec,
    intervals: Vec<Interval<Misbehaviour>>,
    /// One bit for each kind of misbehaviour that is active now.
    active: u16,
    rng: Rng,
    /// When `flaky`, `garbage` and `restart`, in that order, are next due.
    timers: [Time; 3],
    plays_at: Time,
    desynced: bool,
    /// The turn of its last forged snapshot.
    forged_at: Option<TurnNumber>,
    /// Whether `bad_snapshot` is active. It is shared because the upload may be requested long
    /// after the snapshot was taken.
    uploads_wrong_bytes: Arc<AtomicBool>,
    /// The first wrong turn of each divergence that has not been flagged yet.
    unflagged: Vec<TurnNumber>,
}

impl Adversary {
    pub fn of(bot_spec: &BotSpec) -> Option<Adversary> {
        let seat = bot_spec.pass.seat?;
        let intervals: Vec<_> = bot_spec.match_plan.misbehaviours_of(seat).collect();
        let seed = bot_spec.match_plan.spec.seed
            ^ u64::from(bot_spec.incarnation) << 8
            ^ u64::from(seat.0);
        (!intervals.is_empty()).then(|| Adversary {
            bot_spec: bot_spec.clone(),
            intervals,
            active: 0,
            rng: Rng::with_seed(seed),
            timers: [Time::NEVER; 3],
            plays_at: Time::ZERO,
            desynced: false,
            forged_at: None,
            uploads_wrong_bytes: Arc::default(),
            unflagged: Vec::new(),
        })
    }

    /// Does whatever misbehaviour is due. Returns whether the bot must now lose its state and
    /// rejoin.
    pub fn act(
        &mut self,
        now: Time,
        session: &mut Session,
        sender: Option<&mut InputSender>,
        context: &ShardContext,
    ) -> bool {
        self.follow_schedule(now, context);
        session.hold_reading(now, self.does(Misbehaviour::Deaf));
        if self.is_silent() {
            session.forget_states();
        }
        if self.is_due(now, Misbehaviour::Flaky, 0, [1.0, 5.0]) {
            session.reconnect(now);
        }
        if self.is_due(now, Misbehaviour::Garbage, 1, [0.5, 1.5]) {
            session.send_raw(now, GARBAGE[self.rng.usize(..GARBAGE.len())]);
        }
        if session.is_over() {
            session.renew(now, self.bot_spec.pass.clone()).expect("it is the same pass");
        }
        if let Some(sender) = sender.filter(|_| self.does(Misbehaviour::Flood)) {
            sender.flood(now, session);
        }
        // A bot whose `desync` has ended restarts, since only loading a snapshot can repair its
        // state.
        let cured = self.desynced && !self.does(Misbehaviour::Desync) && now < context.window.end();
        cured && self.unflagged.is_empty()
            || self.is_due(now, Misbehaviour::Restart, 2, [20.0, 40.0])
    }

    fn follow_schedule(&mut self, now: Time, context: &ShardContext) {
        let at = |run_s| context.window.at(run_s).min(context.window.end());
        let in_force =
            self.intervals.iter().filter(|it| (at(it.from_s)..at(it.until_s)).contains(&now));
        self.active = in_force.fold(0, |bits, interval| bits | 1 << interval.what as u16);
        self.uploads_wrong_bytes.store(self.does(Misbehaviour::BadSnapshot), Relaxed);
    }

    fn does(&self, misbehaviour: Misbehaviour) -> bool {
        self.active & 1 << misbehaviour as u16 != 0
    }

    /// Returns whether a misbehaviour that recurs every `low` to `high` seconds is due, and if so
    /// schedules the next.
    fn is_due(
        &mut self,
        now: Time,
        misbehaviour: Misbehaviour,
        timer: usize,
        [low, high]: [f64; 2],
    ) -> bool {
        let due = self.does(misbehaviour) && now >= self.timers[timer];
        if !self.does(misbehaviour) {
            self.timers[timer] = Time::NEVER;
        } else if due || self.timers[timer] == Time::NEVER {
            self.timers[timer] = now + seconds(low + self.rng.f64() * (high - low));
        }
        due
    }

    pub fn wakes_at(&self, now: Time) -> Time {
        (now + LOOK_EVERY).min(if self.is_lagging(now) { self.plays_at } else { Time::NEVER })
    }

    pub fn is_lagging(&self, now: Time) -> bool {
        self.does(Misbehaviour::Slow) && now < self.plays_at
    }

    pub fn has_desynced(&self) -> bool {
        self.desynced
    }

    pub fn is_silent(&self) -> bool {
        self.does(Misbehaviour::Silent)
    }

    /// Returns whether the bot's own misbehaviour caused this failure, in which case it simply
    /// connects again.
    pub fn caused(&self, failure: Failure) -> bool {
        let sends_garbage =
            self.intervals.iter().any(|interval| interval.what == Misbehaviour::Garbage);
        sends_garbage && failure == Failure::Closed(CloseReason::Malformed)
    }

    pub fn played(&mut self, now: Time, turn: &Turn, world: &mut World, counts: &mut Counts) {
        let (match_plan, number) = (self.bot_spec.match_plan.clone(), turn.number());
        self.plays_at = now + match_plan.spec.period() * 2;
        if self.does(Misbehaviour::Desync) && !self.desynced && number.is_multiple_of(DESYNC_EVERY)
        {
            world.corrupt();
            self.desynced = true;
            self.plant(number);
        }
        for event in turn.events() {
            let Event::Diverged(flag) = event else { continue };
            let flagged = self.unflagged.extract_if(.., |wrong| *wrong <= flag.turn);
            counts
                .divergences
                .extend(flagged.map(|wrong| (match_plan.key, wrong, Some(number - wrong))));
        }
    }

    /// Notes that the server must flag a divergence at `turn`, unless the hashes that would reveal
    /// it may not be reported in time.
    fn plant(&mut self, turn: TurnNumber) {
        let hidden =
            [Misbehaviour::Silent, Misbehaviour::Slow, Misbehaviour::Deaf, Misbehaviour::Restart];
        let shown = !self.intervals.iter().any(|interval| hidden.contains(&interval.what));
        if shown && self.bot_spec.match_plan.has_prompt_reporter() {
            self.unflagged.push(turn);
        }
    }

    /// Saves a snapshot when the SDK asks for one, with a forged hash or wrong bytes if the
    /// schedule says so.
    pub fn save(
        &mut self,
        now: Time,
        turn: TurnNumber,
        world: &World,
        session: &mut Session,
        recorder: Option<&mut ClientRecorder>,
    ) {
        let mut vouched = world.clone();
        if self.does(Misbehaviour::ForgedSnapshot) {
            vouched.corrupt();
            // With no true report since the last forgery, this is the same run of disagreement, which has one flag.
            let every = self.bot_spec.match_plan.spec.hash_every_turns;
            let is_new = self
                .forged_at
                .replace(turn)
                .is_none_or(|last| (last + 1).next_multiple_of(every) < turn);
            if !self.desynced && is_new {
                self.plant(turn);
            }
        }
        let claim = claim(turn, vouched.hash(), &vouched.encode());
        let wrong_bytes = self.uploads_wrong_bytes.clone();
        let bytes = move || {
            let mut uploaded = vouched.clone();
            if wrong_bytes.load(Relaxed) {
                uploaded.corrupt();
            }
            uploaded.encode()
        };
        let unasked = (self.does(Misbehaviour::ForgedSnapshot)
            || self.does(Misbehaviour::BadSnapshot))
        .then(&bytes);
        session.vouch(now, claim, SavedState::lazy(bytes));
        // A cheat uploads without being asked, in the hope that the server takes its bytes first.
        if let Some(state) = unasked.filter(|_| session.edge().is_some()) {
            recorder
                .into_iter()
                .for_each(|recorder| recorder.write(now, record::upload(turn, Digest::of(&state))));
            session.send_raw(now, &upload_frames(turn, &state));
        }
    }

    /// Counts each divergence whose flag is overdue as missed. Those that are not yet overdue are
    /// forgotten. No flag can be among the turns that the match was created with.
    pub fn settle(&mut self, played: TurnNumber, key: MatchKey, counts: &mut Counts) {
        let age = self.bot_spec.match_plan.age;
        let overdue =
            self.unflagged.drain(..).filter(|&wrong| played > wrong.max(age) + FLAG_TURNS_MAX);
        counts.divergences.extend(overdue.map(|wrong| (key, wrong, None)));
    }

    pub fn next_incarnation(&self) -> BotSpec {
        BotSpec { incarnation: self.bot_spec.incarnation + 1, ..self.bot_spec.clone() }
    }
}

fn upload_frames(turn: TurnNumber, state: &[u8]) -> Vec<u8> {
    let (packed, mut frames) = (lz4_flex::compress(state), Vec::new());
    let offsets = (0..UNASKED_BYTES_MAX as u32).step_by(CHUNK_BYTES_MAX);
    for (bytes, offset) in packed.chunks(CHUNK_BYTES_MAX).zip(offsets) {
        let upload = Action::Upload { turn, packed_len: packed.len() as u32, offset, bytes };
        frame::put(&mut frames, &ClientMessage::Act(upload));
    }
    frames
}

#[cfg(test)]
mod tests {
    use super::*;
    use ironfield_protocol::{CellId, GroupId, MatchId, Pass, Seat};

    /// How many divergences a forger has missed that forged turn `wrong` of a match created with 6,000 turns.
    fn missed(wrong: TurnNumber, played: TurnNumber) -> usize {
        let plan = crate::plan::tests::plan(
            "matches = [{ name = 'ladder', players = { 2 = 1.0 }, age_turns = [6000, 6000] }]
             misbehave = [{ share = 1.0, players = 1, kind = 'forged_snapshot' }]",
        );
        let (key, mut counts) = (MatchKey::first(0), Counts::default());
        let match_plan = Arc::new(plan.match_plan(key));
        let pass = Pass {
            match_id: MatchId::new(CellId(0), GroupId([1; 6]), 1),
            seat: Some(Seat(1)),
            occupancy: None,
            ticket: String::new(),
            edges: Vec::new(),
            caches: Vec::new(),
        };
        let spec = BotSpec { match_plan, pass, visit: None, recorded: false, incarnation: 0 };
        let mut forger = Adversary::of(&spec).unwrap();
        forger.plant(wrong);
        forger.settle(played, key, &mut counts);
        counts.divergences.len()
    }

    #[test]
    fn a_flag_is_overdue_only_among_the_turns_that_follow_a_matchs_creation() {
        assert_eq!([missed(4800, 6000), missed(4800, 6041)], [0, 1]);
        assert_eq!([missed(6600, 6640), missed(6600, 6641)], [0, 1]);
    }
}
