//! Compares hash reports, and flags the turn at which two seats begin to disagree.
//!
//! Whether a turn begins a disagreement depends only on the reports within one hash interval of
//! it. The judge holds those of recent turns. A report about an older turn is saved at once, marks
//! that turn *unjudged*, and is judged when its neighbours have been recalled from the segments.

use super::Duty;
use super::draft::Draft;
use super::recall::Recall;
use super::row::Row;
use crate::record::{self, Filing, Note};
use crate::{Room, ledger};
use ironfield_protocol::api::Phase;
use ironfield_protocol::turn::Event;
use ironfield_protocol::{Seat, SeatSet, StateHash, Time, TurnNumber};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::RangeInclusive;

/// How long after its turn a flag waits for more reports, so as to name the minority. With hashes
/// 20 turns apart, a state that went wrong is still flagged within 32.
const FLAG_WAIT_TURNS: TurnNumber = 12;

/// At under 100 bytes each, these fit in what `TURN_BYTES_MAX` leaves for events.
const FLAGS_PER_TURN_MAX: usize = 64;

/// A player that replays two hours from the seed sends 7,200 reports at once. A seat's reports
/// beyond this many are dropped, and it files at most 512 a tick: 7 KB of a record.
const QUEUED_MAX: usize = 8192;
const FILED_PER_TICK_MAX: usize = 512;

/// Reports about turns that do not exist yet are guesses. A few are held until their turn comes.
const EARLY_MAX: usize = 8;

/// Rows kept after a recall, from the late seat's newest report on, so that its next need none.
const READ_AHEAD_ROWS: TurnNumber = 128;

/// More rows than this are pruned even if no turns go by: 200 KB.
const ROWS_MAX: usize = 2048;

type Turns = RangeInclusive<TurnNumber>;

#[derive(Debug)]
pub(super) struct Judge {
    reporters: Vec<Reporter>,
    /// The seats with anything queued or early.
    talking: SeatSet,
    rows: BTreeMap<TurnNumber, Row>,
    /// `rows` lacks nothing from this turn on, nor within any reporter's `recalled`.
    complete_from: TurnNumber,
    /// Turns that are owed a flag.
    owed: BTreeSet<TurnNumber>,
    unjudged: Option<Turns>,
    unjudged_saved: Option<TurnNumber>,
    pub recall: Recall,
    filed: u64,
    hash_every: TurnNumber,
    window: TurnNumber,
    pruned_at: TurnNumber,
}

#[derive(Debug, Default)]
struct Reporter {
    queued: VecDeque<(TurnNumber, StateHash)>,
    early: Vec<(TurnNumber, StateHash)>,
    /// Late reports cannot be told from repeats, so a seat may file only one for each turn of the
    /// match, and a full queue besides. Otherwise it could fill the disk.
    late_filed: u32,
    newest_late: Option<TurnNumber>,
    recalled: Option<Turns>,
}

impl Judge {
    pub fn new(room: &Room) -> Judge {
        let mut judge = Judge {
            reporters: (0..room.spec().seats).map(|_| Reporter::default()).collect(),
            talking: SeatSet::EMPTY,
            rows: BTreeMap::new(),
            complete_from: room.ledger.complete_from(),
            owed: BTreeSet::new(),
            unjudged: None,
            unjudged_saved: room.ledger.unjudged,
            recall: Recall::new(room.spec().period()),
            filed: room.ledger.filed,
            hash_every: room.spec().hash_every_turns,
            window: ledger::window_turns(room.spec()),
            pruned_at: room.turns(),
        };
        judge.learn(room.ledger.recent(), judge.complete_from..=TurnNumber::MAX);
        match room.ledger.unjudged {
            Some(turn) if judge.knows_around(turn) => judge.judge(turn..=room.turns()),
            turn => judge.unjudged = turn.map(|turn| turn..=room.turns()),
        }
        judge
    }

    pub fn hear(&mut self, seat: Seat, turn: TurnNumber, hash: StateHash, turns: TurnNumber) {
        let reporter = &mut self.reporters[seat.index()];
        if turn < turns && reporter.queued.len() < QUEUED_MAX {
            reporter.queued.push_back((turn, hash));
        } else if turn >= turns && turn - turns < self.window && reporter.early.len() < EARLY_MAX {
            reporter.early.push((turn, hash));
        }
        self.talking.insert(seat);
    }

    /// Saves and compares the reports heard since the last tick.
    pub fn file_reports(&mut self, draft: &mut Draft) {
        let turns = draft.life.turns;
        for seat in self.talking.iter() {
            let Reporter { queued, early, .. } = &mut self.reporters[seat.index()];
            queued.extend(early.extract_if(.., |(turn, _)| *turn < turns));
            for _ in 0..queued.len().min(FILED_PER_TICK_MAX) {
                if let Some((turn, hash)) = self.reporters[seat.index()].queued.pop_front() {
                    self.file_report(seat, turn, hash, draft);
                }
            }
            let Reporter { queued, early, .. } = &mut self.reporters[seat.index()];
            if queued.is_empty() && early.is_empty() {
                queued.shrink_to(EARLY_MAX);
                self.talking.remove(seat);
            }
        }
        if turns - self.pruned_at >= self.window || self.rows.len() > ROWS_MAX {
            self.prune(turns);
        }
    }

    fn file_report(&mut self, seat: Seat, turn: TurnNumber, hash: StateHash, draft: &mut Draft) {
        let is_late = !self.knows_around(turn);
        let reporter = &mut self.reporters[seat.index()];
        if is_late && reporter.late_filed >= draft.life.turns.saturating_add(QUEUED_MAX as u32) {
            return;
        }
        let filing = Filing::Report { turn, seat, hash };
        if !self.rows.entry(turn).or_default().add(filing) {
            return;
        }
        self.filed += 1;
        draft.note(Note::Filed(filing));
        if is_late {
            reporter.late_filed += 1;
            reporter.newest_late = Some(turn);
            let (first, last) = self.unjudged.take().map_or((turn, turn), Turns::into_inner);
            self.unjudged = Some(first.min(turn)..=last.max(turn));
        } else {
            self.judge(turn..=turn);
        }
    }

    fn knows_around(&self, turn: TurnNumber) -> bool {
        let (first, last) = (turn.saturating_sub(self.hash_every), turn + self.hash_every);
        let mut recalled = self.reporters.iter().filter_map(|seat| seat.recalled.as_ref());
        first >= self.complete_from || recalled.any(|r| r.contains(&first) && r.contains(&last))
    }

    fn learn(&mut self, filings: impl Iterator<Item = Filing>, about: Turns) {
        for filing in filings.filter(|filing| about.contains(&filing.turn())) {
            self.rows.entry(filing.turn()).or_default().add(filing);
        }
    }

    /// Judges these turns, and the next few: an agreement can cut a run of disagreement in two.
    fn judge(&mut self, turns: Turns) {
        for (&turn, row) in self.rows.range(*turns.start()..=turns.end() + self.hash_every) {
            if row.has_new_suspect() && self.begins_a_run(turn, row) {
                self.owed.insert(turn);
            }
        }
    }

    /// Whether two seats differ at `turn` that did not when last compared. If a comparison is
    /// missing they may have agreed in it, so that begins a run too.
    fn begins_a_run(&self, turn: TurnNumber, row: &Row) -> bool {
        let earlier = self.rows.range(turn.saturating_sub(self.hash_every)..turn).rev();
        let seats = || row.reporters.iter();
        seats().flat_map(|a| seats().filter(move |b| a < *b).map(move |b| (a, b))).any(|(a, b)| {
            row.conflict(a, b) == Some(true)
                && earlier.clone().find_map(|(_, row)| row.conflict(a, b)) != Some(true)
        })
    }

    /// Puts the flags that are ready into the turn being written.
    pub fn flag(&mut self, draft: &mut Draft) {
        if self.owed.is_empty() {
            return;
        }
        let life = &draft.life;
        let awaited = life.roll.connected - life.left;
        let is_ready = |turn: &TurnNumber| {
            life.turns - turn >= FLAG_WAIT_TURNS
                || life.phase == Phase::Ended
                || self.rows[turn].reporters.covers(awaited)
        };
        // Newest first, so that a seat that lies about the whole past holds up no fresh flag.
        let ready = self.owed.iter().rev().copied().filter(is_ready).take(FLAGS_PER_TURN_MAX);
        for turn in ready.collect::<Vec<_>>().into_iter().rev() {
            self.owed.remove(&turn);
            let row = self.rows.entry(turn).or_default();
            let filing = Filing::Flagged { turn, suspects: row.suspects() };
            row.add(filing);
            self.filed += 1;
            draft.note(Note::Filed(filing));
            draft.event(Event::Diverged(row.divergence(turn)));
        }
    }

    /// Saves where the next leader would have to begin judging.
    pub fn note_unjudged(&mut self, draft: &mut Draft) {
        let late = self.unjudged.as_ref().map(Turns::start);
        let oldest = late.into_iter().chain(self.owed.first()).min().copied();
        if oldest != self.unjudged_saved {
            self.unjudged_saved = oldest;
            draft.note(Note::Unjudged(oldest));
        }
    }

    pub fn poll(&mut self, now: Time, room: &Room) -> Option<Duty> {
        let from = self.unjudged.as_ref()?.start().saturating_sub(self.hash_every);
        if self.recall.expire(now) {
            self.prune(self.pruned_at.max(room.turns()));
        }
        self.recall.poll(now, room, from, self.filed).map(|from| Duty::Recall { from })
    }

    pub fn recalled(&mut self, from: TurnNumber, sealed: &[Vec<u8>], turns: TurnNumber) {
        let Some(unsealed) = self.recall.finish(from) else { return };
        let Some((first, last)) = self.unjudged.take().map(Turns::into_inner) else { return };
        let read_ahead = READ_AHEAD_ROWS * self.hash_every;
        let filings = sealed.iter().chain([&unsealed]).flat_map(|blob| record::values(blob));
        self.learn(filings, from..=last.saturating_add(read_ahead));

        // An even older report may have come while the disk was read.
        let reach = if from == 0 { 0 } else { from + self.hash_every };
        self.unjudged = (first < reach).then_some(first..=reach);
        self.judge(first.max(reach)..=last.max(reach));
        for reporter in &mut self.reporters {
            if let Some(turn) = reporter.newest_late.take_if(|turn| *turn >= reach) {
                let first = turn.saturating_sub(self.hash_every);
                reporter.recalled = Some(first..=turn.saturating_add(read_ahead));
            }
        }
        self.prune(turns);
    }

    fn prune(&mut self, turns: TurnNumber) {
        if !self.recall.is_idle() {
            return;
        }
        self.pruned_at = turns;
        self.complete_from = self.complete_from.max(turns.saturating_sub(self.window));
        let recalled = || self.reporters.iter().filter_map(|seat| seat.recalled.as_ref());
        self.rows.retain(|turn, _| {
            *turn >= self.complete_from
                || self.owed.contains(turn)
                || recalled().any(|range| range.contains(turn))
        });
    }
}
