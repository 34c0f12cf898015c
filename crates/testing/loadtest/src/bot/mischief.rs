//! The ten ways in which a player misbehaves. All of them stop when the measured time does, so
//! that the match can be seen out.

use super::{Bot, Entry, Exit, record};
use crate::clock::seconds;
use crate::history::Pen;
use crate::plan::{MatchKey, Spell};
use crate::shard::Stage;
use crate::tally::Counts;
use crate::workload::Vice;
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

/// How often a misbehaving bot looks at its script when nothing else wakes it.
const LOOK_EVERY: Duration = Duration::from_millis(50);
const FLAG_TURNS_MAX: u32 = 40;
/// Those who desync in concert do it at the same turn: the next of every so many.
const DESYNC_EVERY: u32 = 7;
/// An upload that nobody asked for is cut off here, well inside what a socket will queue.
const UNASKED_BYTES_MAX: usize = 512 << 10;

const GARBAGE: [&[u8]; 5] = [
    &[3, 0x7f, 1, 2],                // No such message.
    &[0xff, 0xff, 0xff, 0xff, 0xff], // No such length.
    &[0xff, 0xff, 0xff, 0x7f],       // A frame of 256 MiB.
    &[4, 1, 0, 9, 200],              // An input that is cut short.
    &[0],                            // An empty frame.
];

pub struct Mischief {
    entry: Entry,
    spells: Vec<Spell<Vice>>,
    /// One bit for each vice that is in force.
    active: u16,
    rng: Rng,
    /// When `flaky`, `garbage` and `restart` next strike.
    timers: [Time; 3],
    plays_at: Time,
    desynced: bool,
    /// Read when an upload is asked for, which may be long after the snapshot was taken.
    uploads_wrong_bytes: Arc<AtomicBool>,
    /// The first wrong turn of each divergence that has not been flagged yet.
    unflagged: Vec<TurnNumber>,
}

impl Bot {
    pub(super) fn misbehave(&mut self, now: Time, stage: &Stage) {
        let Some(it) = &mut self.mischief else { return };
        it.follow_script(now, stage);
        self.session.hold_reading(now, it.does(Vice::Deaf));
        if it.is_silent() {
            self.session.forget_states();
        }
        if it.strikes(now, Vice::Flaky, 0, [1.0, 5.0]) {
            self.session.reconnect(now);
        }
        if it.strikes(now, Vice::Garbage, 1, [0.5, 1.5]) {
            self.session.send_raw(now, GARBAGE[it.rng.usize(..GARBAGE.len())]);
        }
        if self.session.is_over() {
            self.session.renew(now, it.entry.pass.clone());
        }
        if let Some(hands) = self.hands.as_mut().filter(|_| it.does(Vice::Flood)) {
            hands.flood(now, &mut self.session);
        }
        // The only cure for a wrong state is to load a right one.
        let cured = it.desynced && !it.does(Vice::Desync) && now < stage.timetable.end();
        if cured && it.unflagged.is_empty() || it.strikes(now, Vice::Restart, 2, [20.0, 40.0]) {
            self.exit = Some(Exit::Restarts);
        }
    }
}

impl Mischief {
    pub fn of(entry: &Entry) -> Option<Mischief> {
        let seat = entry.pass.seat?;
        let spells: Vec<_> = entry.game.vices_of(seat).collect();
        let seed = entry.game.spec.seed ^ u64::from(entry.life) << 8 ^ u64::from(seat.0);
        (!spells.is_empty()).then(|| Mischief {
            entry: entry.clone(),
            spells,
            active: 0,
            rng: Rng::with_seed(seed),
            timers: [Time::NEVER; 3],
            plays_at: Time::ZERO,
            desynced: false,
            uploads_wrong_bytes: Arc::default(),
            unflagged: Vec::new(),
        })
    }

    fn follow_script(&mut self, now: Time, stage: &Stage) {
        let at = |run_s| stage.timetable.at(run_s).min(stage.timetable.end());
        let in_force =
            self.spells.iter().filter(|it| (at(it.from_s)..at(it.until_s)).contains(&now));
        self.active = in_force.fold(0, |bits, spell| bits | 1 << spell.what as u16);
        self.uploads_wrong_bytes.store(self.does(Vice::BadSnapshot), Relaxed);
    }

    fn does(&self, vice: Vice) -> bool {
        self.active & 1 << vice as u16 != 0
    }

    /// Whether a vice that comes every `low` to `high` seconds is due.
    fn strikes(&mut self, now: Time, vice: Vice, timer: usize, [low, high]: [f64; 2]) -> bool {
        let due = self.does(vice) && now >= self.timers[timer];
        if !self.does(vice) {
            self.timers[timer] = Time::NEVER;
        } else if due || self.timers[timer] == Time::NEVER {
            self.timers[timer] = now + seconds(low + self.rng.f64() * (high - low));
        }
        due
    }

    pub fn wakes_at(&self, now: Time) -> Time {
        (now + LOOK_EVERY).min(if self.dawdles(now) { self.plays_at } else { Time::NEVER })
    }

    pub fn dawdles(&self, now: Time) -> bool {
        self.does(Vice::Slow) && now < self.plays_at
    }

    pub fn is_silent(&self) -> bool {
        self.does(Vice::Silent)
    }

    /// Whether it brought this failure on itself, and should simply connect again.
    pub fn earned(&self, failure: Failure) -> bool {
        let sends_garbage = self.spells.iter().any(|spell| spell.what == Vice::Garbage);
        sends_garbage && failure == Failure::Dismissed(CloseReason::Malformed)
    }

    pub fn played(&mut self, now: Time, turn: &Turn, world: &mut World, counts: &mut Counts) {
        let (game, number) = (self.entry.game.clone(), turn.number());
        self.plays_at = now + game.spec.period() * 2;
        if self.does(Vice::Desync) && !self.desynced && number.is_multiple_of(DESYNC_EVERY) {
            world.corrupt();
            self.desynced = true;
            self.plant(number);
        }
        for event in turn.events() {
            let Event::Diverged(flag) = event else { continue };
            let flagged = self.unflagged.extract_if(.., |wrong| *wrong <= flag.turn);
            counts.divergences.extend(flagged.map(|wrong| (game.key, wrong, Some(number - wrong))));
        }
    }

    /// Only a divergence that the server is shown in time can be held against it.
    fn plant(&mut self, turn: TurnNumber) {
        let hidden = [Vice::Silent, Vice::Slow, Vice::Deaf, Vice::Restart];
        let shown = !self.spells.iter().any(|spell| hidden.contains(&spell.what));
        if shown && self.entry.game.has_prompt_reporter() {
            self.unflagged.push(turn);
        }
    }

    /// Answers `Request::Save`.
    pub fn save(
        &mut self,
        now: Time,
        turn: TurnNumber,
        world: &World,
        session: &mut Session,
        pen: Option<&mut Pen>,
    ) {
        let mut vouched = world.clone();
        if self.does(Vice::ForgedSnapshot) {
            vouched.corrupt();
            if !self.desynced {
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
        let unasked =
            (self.does(Vice::ForgedSnapshot) || self.does(Vice::BadSnapshot)).then(&bytes);
        session.vouch(now, claim, SavedState::lazy(bytes));
        // A cheat does not wait to be asked: it wants its bytes to be first.
        if let Some(state) = unasked.filter(|_| session.edge().is_some()) {
            pen.into_iter()
                .for_each(|pen| pen.write(now, record::upload(turn, Digest::of(&state))));
            session.send_raw(now, &upload_frames(turn, &state));
        }
    }

    /// Counts as missed the flags that are overdue. The rest were no case.
    pub fn settle(&mut self, played: TurnNumber, key: MatchKey, counts: &mut Counts) {
        let overdue = self.unflagged.drain(..).filter(|wrong| played > wrong + FLAG_TURNS_MAX);
        counts.divergences.extend(overdue.map(|wrong| (key, wrong, None)));
    }

    pub fn next_life(&self) -> Entry {
        Entry { life: self.entry.life + 1, ..self.entry.clone() }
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
