//! Compares hash reports, and flags the turn at which two seats begin to disagree.
//!
//! Whether a turn begins a disagreement depends only on the reports within one hash interval of
//! it. The judge holds those of recent turns. A report about an older turn is saved at once, marks
//! that turn *unjudged*, and is judged from the segments on another thread: see `late_reports`.

use super::RoomEffect;
use super::draft::Draft;
use super::late_reports::{RecallRequest, Recalled, Spans};
use super::recall::Recall;
use super::row::{self, Rows, Turns};
use crate::record::{Filing, Note};
use crate::{Room, ledger};
use ironfield_protocol::api::Phase;
use ironfield_protocol::turn::Event;
use ironfield_protocol::{Seat, SeatSet, StateHash, Time, TurnNumber};
use std::collections::{BTreeSet, VecDeque};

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

/// Once this many rows have been added, they are pruned even if no turns go by: 200 KB.
const ROWS_MAX: usize = 2048;

#[derive(Debug)]
pub(super) struct Judge {
    reporters: Vec<Reporter>,
    /// The seats with anything queued or early.
    talking: SeatSet,
    rows: Rows,
    /// `rows` lacks nothing from this turn on, nor within any reporter's `recalled`.
    complete_from: TurnNumber,
    /// Turns that are owed a flag.
    owed: BTreeSet<TurnNumber>,
    /// Turns with late reports that wait for the next recall.
    unjudged: Spans,
    unjudged_saved: Option<TurnNumber>,
    pub recall: Recall,
    recalls: u64,
    filed: u64,
    hash_every: TurnNumber,
    window: TurnNumber,
    pruned_at: TurnNumber,
    rows_after_pruning: usize,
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
            rows: Rows::new(),
            complete_from: room.ledger.complete_from(),
            owed: BTreeSet::new(),
            unjudged: Spans::default(),
            unjudged_saved: room.ledger.unjudged,
            recall: Recall::new(room.spec().period()),
            recalls: 0,
            filed: room.ledger.filed,
            hash_every: room.spec().hash_every_turns,
            window: ledger::window_turns(room.spec()),
            pruned_at: room.turns(),
            rows_after_pruning: 0,
        };
        for filing in room.ledger.recent().filter(|filing| filing.turn() >= judge.complete_from) {
            judge.rows.entry(filing.turn()).or_default().add(filing);
        }
        match room.ledger.unjudged {
            Some(turn) if judge.knows_around(turn) => judge.judge(turn..=room.turns()),
            Some(turn) => judge.unjudged.insert(turn..=room.turns()),
            None => {}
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
        if turns - self.pruned_at >= self.window
            || self.rows.len() > self.rows_after_pruning + ROWS_MAX
        {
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
            self.unjudged.insert(turn..=turn);
        } else {
            self.judge(turn..=turn);
        }
    }

    fn knows_around(&self, turn: TurnNumber) -> bool {
        let (first, last) = (turn.saturating_sub(self.hash_every), turn + self.hash_every);
        let mut recalled = self.reporters.iter().filter_map(|seat| seat.recalled.as_ref());
        first >= self.complete_from || recalled.any(|r| r.contains(&first) && r.contains(&last))
    }

    fn judge(&mut self, turns: Turns) {
        self.owed.extend(row::owed_flags(&self.rows, turns, self.hash_every));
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
        let late = [self.unjudged.first(), self.recall.first_unjudged()];
        let oldest = late.into_iter().flatten().chain(self.owed.first().copied()).min();
        if oldest != self.unjudged_saved {
            self.unjudged_saved = oldest;
            draft.note(Note::Unjudged(oldest));
        }
    }

    pub fn poll(&mut self, now: Time, room: &Room) -> Option<RoomEffect> {
        if self.recall.is_idle() && self.unjudged.first().is_none() {
            return None;
        }
        if let Some(expired) = self.recall.expire(now) {
            expired.unjudged.iter().for_each(|span| self.unjudged.insert(span));
            self.prune(self.pruned_at.max(room.turns()));
        }
        if self.recall.may_begin(now) {
            let request = self.next_request();
            self.recall.begin(request, self.filed);
        }
        self.recall.poll(now, room).map(RoomEffect::Recall)
    }

    /// Hands every unjudged turn over to a new request.
    fn next_request(&mut self) -> RecallRequest {
        let hash_every = self.hash_every;
        let read_ahead = (0..).map(Seat).zip(&mut self.reporters).filter_map(|(seat, reporter)| {
            let turn = reporter.newest_late.take()?;
            let first = Spans::span_of(turn).start().saturating_sub(hash_every);
            Some((seat, first..=turn.saturating_add(READ_AHEAD_ROWS * hash_every)))
        });
        self.recalls += 1;
        RecallRequest {
            serial: self.recalls,
            hash_every,
            unjudged: std::mem::take(&mut self.unjudged),
            read_ahead: read_ahead.collect(),
            uncompacted: Vec::new(),
        }
    }

    pub fn recalled(&mut self, answer: Recalled, turns: TurnNumber) {
        let Some(request) = self.recall.finish(answer.serial) else { return };
        for (turn, mut row) in answer.rows {
            let held = self.rows.entry(turn).or_default();
            row.merge(turn, held);
            *held = row;
        }
        // A flag may have been raised while the disk was read.
        self.owed.extend(answer.owed.into_iter().filter(|turn| self.rows[turn].has_new_suspect()));
        for (seat, turns) in &request.read_ahead {
            self.reporters[seat.index()].recalled = Some(turns.clone());
        }
        // So may more late reports have come. Those within what was read ahead need no more reading.
        let meanwhile = std::mem::replace(&mut self.unjudged, answer.unjudged);
        for span in meanwhile.iter() {
            if span.clone().all(|turn| self.knows_around(turn)) {
                self.judge(span);
            } else {
                self.unjudged.insert(span);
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
        self.rows_after_pruning = self.rows.len();
    }
}
