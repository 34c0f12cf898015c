//! Detects divergence: compares the seats' hash reports, and flags the turn at which two seats
//! begin to disagree. A *flag* is a `Diverged` event.
//!
//! Whether a disagreement begins at a turn depends only on the reports within one hash interval of
//! that turn. The detector keeps the reports of recent turns in memory. A report about an older
//! turn is saved at once, and marks that turn as *uncompared*. It is compared later with the
//! reports on disk, on another thread: see `report_scan`.

use super::RoomEffect;
use super::flag_budget::FlagBudget;
use super::owed_flags::{OwedFlags, flag_len};
use super::record_builder::RecordBuilder;
use super::report_scan::{ReportScan, ScanResult, Spans};
use super::scan_schedule::ScanSchedule;
use super::turn_reports::{self, ReportsByTurn, TurnReports, Turns};
use crate::officials::ImposedPause;
use crate::record::{Note, ReportEntry};
use crate::seating::NewGames;
use crate::senders::{Source, Successor};
use crate::state::MatchState;
use crate::{Room, report_log};
use ironfield_prefetch::{self as prefetch, Depth};
use ironfield_protocol::api::Phase;
use ironfield_protocol::format::Needs;
use ironfield_protocol::limits::{WINDOW_REPORTS, reports_per_turn};
use ironfield_protocol::turn::Event;
use ironfield_protocol::{Seat, SeatSet, StateHash, Time, TurnNumber};
use std::collections::{BTreeSet, VecDeque};

/// How many turns a flag waits for more reports, so that it can name the minority. Even with hashes
/// 20 turns apart, a state that went wrong is then flagged within 32 turns.
const FLAG_WAIT_TURNS: TurnNumber = 12;

/// How many reports about the last few turns a seat may have saved in each tick, however many flags
/// are owed. So liars cannot hold up the inputs of a player that keeps up.
const PROMPT_REPORTS_MIN: usize = 2;

/// How many of a seat's reports about turns that do not exist yet are held until their turn comes.
/// Such a report can only be a guess.
const EARLY_MAX: usize = 8;

/// How many hash intervals a scan reads beyond a late seat's newest report, so that the seat's next
/// reports need no scan.
const READ_AHEAD_REPORTS: TurnNumber = 128;

/// How many turns' reports may be added before old ones are pruned, even if no time goes by. They
/// take 200 KB.
const TURNS_ADDED_MAX: usize = 2048;

/// How much space for unsaved entries is kept after a burst, so that an ordinary turn allocates
/// nothing.
const UNSAVED_CAPACITY: usize = 64;

#[derive(Debug)]
pub(super) struct DivergenceDetector {
    reporters: Vec<Reporter>,
    /// The seats that have reports waiting: either queued to be recorded, or held until their turn
    /// exists.
    reporting: SeatSet,
    pub new_games: NewGames,
    /// The seats whose flags have filled the match. Once they have left, they could still lie about earlier turns.
    pub ignored: SeatSet,
    reports: ReportsByTurn,
    /// `reports` holds every report about this turn and later ones. For older turns it is complete
    /// only within each seat's `read_ahead`, and the rest must be read from disk.
    complete_from: TurnNumber,
    /// The turns at which a divergence has been found but not yet flagged.
    owed: OwedFlags,
    budget: FlagBudget,
    /// The turns with new reports in this tick, in order. Each is compared once, not once for each seat.
    fresh: Vec<TurnNumber>,
    /// The turns of the late reports that wait for the next scan, and how many the present scan has.
    /// Each may turn out to need a flag.
    unjudged: BTreeSet<TurnNumber>,
    being_judged: usize,
    /// The turns with late reports that wait for the next scan.
    uncompared: Spans,
    uncompared_saved: Option<TurnNumber>,
    /// Whether a report has been dropped, or compared with only some of the others.
    has_given_up_a_report: bool,
    pub scans: ScanSchedule,
    scans_begun: u64,
    /// How many entries the report log will have once every record so far is saved.
    appended: u64,
    /// The last of those entries, which may not be saved yet. A scan is given these too, because
    /// turns go on closing while nothing can be saved, and a flag's deadline is counted in turns.
    unsaved: Vec<ReportEntry>,
    reports_per_turn: usize,
    hash_every: TurnNumber,
    window: TurnNumber,
    pruned_at: TurnNumber,
    len_after_pruning: usize,
}

#[derive(Clone, Copy, Debug)]
struct Report {
    turn: TurnNumber,
    hash: StateHash,
    /// Its sender's place among the seat's occupants, if that player came after `turn`.
    successor: Option<u16>,
}

/// The detector's state for one seat.
#[derive(Debug, Default)]
struct Reporter {
    queued: VecDeque<Report>,
    early: Vec<Report>,
    successor: Option<Successor>,
    /// Whether a copy from the seat's standby has found the queue full. No later copy is taken, of an
    /// input either, until the seat has a new connection.
    has_lost_a_copy: bool,
    /// How many late reports the seat has had saved. A late report cannot always be told from a
    /// repeat, so a seat may have only one for each turn of the match, plus a full queue. Otherwise
    /// it could fill the disk.
    late_recorded: u32,
    /// The last of those, so that resending them after each reconnect does not use up that allowance.
    recent_late: BTreeSet<(TurnNumber, StateHash)>,
    newest_late: Option<TurnNumber>,
    /// The old turns whose reports a scan has loaded into memory, because this seat is catching up
    /// and will report on them next.
    read_ahead: Option<Turns>,
}

impl DivergenceDetector {
    pub fn new(room: &Room) -> DivergenceDetector {
        let reporter =
            |seat| Reporter { successor: room.state.successor(seat), ..Reporter::default() };
        let mut detector = DivergenceDetector {
            reporters: SeatSet::all(room.spec().seats).iter().map(reporter).collect(),
            reporting: SeatSet::EMPTY,
            new_games: room.state.new_games(),
            ignored: SeatSet::EMPTY,
            reports: ReportsByTurn::new(),
            complete_from: room.report_log.complete_from(),
            owed: OwedFlags::new(room.spec().seats),
            budget: FlagBudget::default(),
            fresh: Vec::new(),
            unjudged: BTreeSet::new(),
            being_judged: 0,
            uncompared: Spans::default(),
            uncompared_saved: room.report_log.uncompared,
            has_given_up_a_report: false,
            scans: ScanSchedule::new(room.spec().period()),
            scans_begun: 0,
            appended: room.report_log.appended,
            unsaved: Vec::new(),
            reports_per_turn: reports_per_turn(room.spec().period()),
            hash_every: room.spec().hash_every_turns,
            window: report_log::window_turns(room.spec()),
            pruned_at: room.turns(),
            len_after_pruning: 0,
        };
        for entry in room.report_log.recent().filter(|entry| entry.turn() >= detector.complete_from)
        {
            detector.reports.entry(entry.turn()).or_default().add(entry);
        }
        match room.report_log.uncompared {
            Some(turn) if detector.knows_around(turn) => detector.compare(turn..=room.turns()),
            Some(turn) => detector.uncompared.insert(turn..=room.turns()),
            None => {}
        }
        detector
    }

    /// Notes that the seat has a new connection. What the earlier ones left waiting is kept, unless
    /// reconnecting has piled up so much that most must be repeats. None of it has had a receipt.
    pub fn attach(&mut self, seat: Seat, state: &MatchState) {
        let reporter = &mut self.reporters[seat.index()];
        reporter.successor = state.successor(seat);
        reporter.queued.truncate(2 * WINDOW_REPORTS);
        reporter.has_lost_a_copy = false;
    }

    /// Whether a copy that has come through the seat's standby may be taken. The connection that
    /// holds the seat has sent it too.
    pub fn admits_copy(&mut self, seat: Seat) -> bool {
        let reporter = &mut self.reporters[seat.index()];
        reporter.has_lost_a_copy |= reporter.queued.len() >= WINDOW_REPORTS;
        !reporter.has_lost_a_copy
    }

    /// Queues a report, in a match that now has `turns` turns. The queue needs no limit here, since
    /// an edge stops reading a player that has a window of reports without a receipt.
    pub fn receive(&mut self, seat: Seat, turn: TurnNumber, hash: StateHash, turns: TurnNumber) {
        let reporter = &mut self.reporters[seat.index()];
        let successor = reporter.successor.filter(|it| turn < it.from_turn).map(|it| it.occupancy);
        let report = Report { turn, hash, successor };
        if turn < turns {
            reporter.queued.push_back(report);
        } else if turn - turns < self.window && reporter.early.len() < EARLY_MAX {
            reporter.early.push(report);
        }
        self.reporting.insert(seat);
    }

    /// Forgets a seat's guesses about later turns, which another player will play.
    pub fn forget_early(&mut self, seat: Seat) {
        self.reporters[seat.index()].early.clear();
    }

    /// Notes that the seat's next reports come from another game, which continues no run of disagreement.
    pub fn note_new_game(&mut self, seat: Seat, record: &mut RecordBuilder) {
        if let Some(last) = record.state.reported[seat].max(self.newest_queued(seat)) {
            self.new_games.insert(seat, last + 1);
            record.note(Note::NewGame(seat, last + 1));
        }
    }

    /// Starts to load what recording the waiting reports appends to, and returns whether there are any.
    #[inline]
    pub fn prefetch_recording(&self) -> bool {
        let has_reports = !self.reporting.is_empty();
        if has_reports {
            prefetch::end(&self.unsaved);
            prefetch::end(&self.fresh);
        }
        has_reports
    }

    #[inline]
    pub fn prefetch(&self, seat: Seat, depth: Depth) {
        if depth == Depth::Entry {
            prefetch::value(&self.reporters);
            return prefetch::value(&self.reporting);
        }
        match (self.reporters.get(seat.index()), depth) {
            (Some(reporter), Depth::Child) => prefetch::value(reporter),
            (Some(it), Depth::Grandchild) => prefetch::end_of_ring(it.queued.as_slices()),
            _ => {}
        }
    }

    /// Whether some of a seat's reports are waiting for room in a record.
    pub fn has_backlog(&self, seat: Seat) -> bool {
        self.reporting.contains(seat) && !self.reporters[seat.index()].queued.is_empty()
    }

    /// The newest turn among those reports.
    pub fn newest_queued(&self, seat: Seat) -> Option<TurnNumber> {
        self.reporters[seat.index()].queued.iter().map(|it| it.turn).max()
    }

    /// Whether every report so far has been compared, and one turn can hold the flags that are owed.
    pub fn has_compared_all(&self) -> bool {
        !self.has_reports_to_compare() && self.owed.len() <= self.owed.per_turn
    }

    fn has_reports_to_compare(&self) -> bool {
        self.reporters.iter().any(|reporter| !reporter.queued.is_empty())
            || self.uncompared.first().is_some()
            || !self.scans.is_idle()
    }

    /// Saves and compares the reports received since the last tick.
    pub fn record_reports(&mut self, record: &mut RecordBuilder) {
        let turns = record.state.turns;
        let has_turns = matches!(record.state.phase, Phase::Playing | Phase::Ending);
        for (seat, share) in self.shares(turns) {
            let Reporter { queued, early, .. } = &mut self.reporters[seat.index()];
            early.retain(|&Report { turn, .. }| !record.state.roster.had_left_before(seat, turn));
            queued.extend(early.extract_if(.., |it| it.turn < turns));
            // A repeat takes no space in the record, so it is not counted.
            let before = self.appended;
            // The liars must not use up the room that a seat needs in order to end its own pause.
            let pause = record.state.officials.pause;
            let is_awaited =
                matches!(pause, Some(ImposedPause::Disconnection(it)) if it.contains(seat));
            // Half as many again take eight more turns, which the scans during the pause have saved.
            let ahead_max = self.owed.ahead_max() * if is_awaited { 3 } else { 2 } / 2;
            loop {
                let recorded = (self.appended - before) as usize;
                let is_rationed = self.flags_ahead() >= ahead_max;
                let queued = &mut self.reporters[seat.index()].queued;
                let is_prompt = |it: &Report| turns - it.turn <= self.window;
                let takes_prompt = !has_turns || queued.front().is_some_and(is_prompt);
                let share = if takes_prompt { share.max(PROMPT_REPORTS_MIN) } else { share };
                if recorded >= self.reports_per_turn || (is_rationed && recorded >= share) {
                    break;
                }
                // No flag goes out in a pause, but it may be waiting for a seat to catch up. So reports
                // about the last few turns are still taken, which can add only a few flags.
                let next = if is_rationed && !has_turns {
                    let at = queued.iter().position(is_prompt);
                    at.and_then(|at| queued.remove(at))
                } else {
                    queued.pop_front()
                };
                let Some(report) = next else { break };
                self.record_report(seat, report, record);
            }
            let Reporter { queued, early, .. } = &mut self.reporters[seat.index()];
            if queued.is_empty() && early.is_empty() {
                queued.shrink_to(EARLY_MAX);
                self.reporting.remove(seat);
            }
        }
        for at in 0..self.fresh.len() {
            self.compare(self.fresh[at]..=self.fresh[at]);
        }
        self.fresh.clear();
        self.fresh.shrink_to(EARLY_MAX);
        if turns - self.pruned_at >= self.window
            || self.reports.len() > self.len_after_pruning + TURNS_ADDED_MAX
        {
            self.prune(turns);
        }
    }

    /// The seats that have reports waiting, in the order in which to take them, each with its share of a
    /// tick in which too many flags may be owed.
    ///
    /// The seats with a burst share half of what one turn can flag. The others need no share, and among
    /// 250 they would leave next to none. A short burst goes first, so that a long one cannot hold it up.
    fn shares(&self, turns: TurnNumber) -> impl Iterator<Item = (Seat, usize)> + use<> {
        let queued = |seat: Seat| &self.reporters[seat.index()].queued;
        let has_burst = |&seat: &Seat| {
            queued(seat).len() > PROMPT_REPORTS_MIN
                || queued(seat).front().is_some_and(|it| turns - it.turn > self.window)
        };
        let bursting: SeatSet = self.reporting.iter().filter(has_burst).collect();
        let (shared, sharers) = (self.owed.per_turn / 2, bursting.len());
        // What cannot be divided goes to the seats in rotation.
        let share = |at| (shared + (at + turns as usize * shared) % sharers) / sharers;
        let mut bursts = Vec::from_iter(bursting.iter().zip((0..sharers).map(share)));
        bursts.sort_by_key(|&(seat, _)| queued(seat).len());
        (self.reporting - bursting).iter().map(|seat| (seat, 0)).chain(bursts)
    }

    /// How many flags are owed, or may be once the reports so far are compared.
    fn flags_ahead(&self) -> usize {
        self.owed.len() + self.fresh.len() + self.unjudged.len() + self.being_judged
    }

    fn record_report(
        &mut self,
        seat: Seat,
        Report { turn, hash, successor }: Report,
        record: &mut RecordBuilder,
    ) {
        let is_late = !self.knows_around(turn);
        let reporter = &self.reporters[seat.index()];
        let allowance = record.state.turns.saturating_add(WINDOW_REPORTS as u32);
        if is_late && reporter.recent_late.contains(&(turn, hash)) {
            return;
        }
        if self.ignored.contains(seat) || is_late && reporter.late_recorded >= allowance {
            self.has_given_up_a_report = true;
            return;
        }
        let reported = self.reports.entry(turn).or_default();
        if let Some(occupancy) = successor.filter(|_| !reported.reporters.contains(seat))
            && let Some(needs) = Needs::met_by(record.format)
        {
            let mark = ReportEntry::BySuccessor { needs, turn, seat, occupancy };
            reported.add(mark);
            self.append(mark, record);
        }
        // What a snapshot's backers said in the parent is compared only once one of them goes back on it. Otherwise
        // forgers would outvote a fork's players before an official could remove them, and for good.
        if let Some((backed, backers)) = record.state.inherited_word(turn)
            && backed != hash
            && backers.contains(seat)
        {
            for seat in backers.iter() {
                let former = ReportEntry::Report { turn, seat, hash: backed };
                if self.reports.entry(turn).or_default().add(former) {
                    self.append(former, record);
                }
            }
        }
        let entry = ReportEntry::Report { turn, seat, hash };
        if !self.reports.entry(turn).or_default().add(entry) {
            return;
        }
        self.append(entry, record);
        if is_late {
            let reporter = &mut self.reporters[seat.index()];
            reporter.late_recorded += 1;
            if reporter.recent_late.len() == WINDOW_REPORTS {
                reporter.recent_late.clear();
            }
            reporter.recent_late.insert((turn, hash));
            reporter.newest_late = Some(turn);
            self.uncompared.insert(turn..=turn);
            self.unjudged.insert(turn);
        } else if let Err(at) = self.fresh.binary_search(&turn) {
            self.fresh.insert(at, turn);
        }
    }

    fn append(&mut self, entry: ReportEntry, record: &mut RecordBuilder) {
        self.appended += 1;
        self.unsaved.push(entry);
        record.note(Note::Reported(entry));
    }

    fn forget_saved(&mut self, room: &Room) {
        if !self.unsaved.is_empty() {
            let unsaved = self.appended.saturating_sub(room.report_log.appended) as usize;
            self.unsaved.drain(..self.unsaved.len().saturating_sub(unsaved));
            self.unsaved.shrink_to(UNSAVED_CAPACITY.max(2 * unsaved));
        }
    }

    /// Whether every report within one hash interval of `turn` is in memory.
    fn knows_around(&self, turn: TurnNumber) -> bool {
        let (first, last) = (turn.saturating_sub(self.hash_every), turn + self.hash_every);
        let mut read_ahead = self.reporters.iter().filter_map(|seat| seat.read_ahead.as_ref());
        first >= self.complete_from || read_ahead.any(|r| r.contains(&first) && r.contains(&last))
    }

    fn compare(&mut self, turns: Turns) {
        self.owed.extend(turn_reports::owed_flags(
            &self.reports,
            &self.new_games,
            turns,
            self.hash_every,
        ));
    }

    /// Who sent a seat's first hash for `turn`, if that is `hash` and its report is in memory.
    pub fn source(&self, turn: TurnNumber, seat: Seat, hash: StateHash) -> Option<Source> {
        self.reports.get(&turn)?.source(seat, hash)
    }

    /// Puts the flags that are ready into the turn being written.
    pub fn flag(&mut self, record: &mut RecordBuilder) {
        if self.owed.is_empty() {
            return;
        }
        let (state, is_last_turn) = (&record.state, record.state.phase == Phase::Ended);
        // Each report about such a turn makes its flag owed again, so none need take the place of another.
        let awaits_a_majority = |turn: &TurnNumber| {
            self.reports[turn].is_flagged() && self.reports[turn].is_undecided(silent(state, *turn))
        };
        if self.owed.len() > self.owed.per_turn {
            self.owed.retain(|turn| !awaits_a_majority(turn));
        }
        let awaited = state.attendance.connected - state.roster.left;
        let is_ready = |turn: &TurnNumber| {
            let has_waited = state.turns - turn >= FLAG_WAIT_TURNS
                || self.reports[turn].reporters.covers(awaited);
            is_last_turn || has_waited && !awaits_a_majority(turn)
        };
        // Each liar can have a recent turn flagged once more, which could fill every turn of a large match.
        let is_fresh =
            |turn: &TurnNumber| *turn >= self.complete_from && !self.reports[turn].is_flagged();
        let is_crowded = self.owed.len() > self.owed.per_turn;
        let len = |turn: &TurnNumber| {
            let reports = &self.reports[turn];
            flag_len(self.budget.listed(reports, is_crowded), reports.reporters)
        };
        for turn in self.owed.take(is_fresh, is_ready, len) {
            let reported = self.reports.entry(turn).or_default();
            let is_undecided = reported.is_undecided(silent(&record.state, turn));
            let is_news = !is_undecided || !reported.new_suspects().is_empty();
            if !is_news {
                continue;
            }
            let listed = self.budget.listed(reported, is_crowded);
            self.budget.spend(flag_len(listed, reported.reporters));
            let suspects = if is_undecided { reported.reporters } else { reported.suspects() };
            let entry = ReportEntry::flagged(turn, suspects);
            reported.add(entry);
            let mut divergence = reported.divergence(turn, listed);
            // Those who were quick outvote nobody. Another flag names the minority once that is sure.
            if is_undecided && !std::mem::take(&mut divergence.minority).is_empty() {
                self.owed.extend([turn].into_iter());
            }
            self.append(entry, record);
            record.event(Event::Diverged(divergence));
        }
    }

    /// Saves the turn from which the next leader would have to compare reports, and whether some never will be.
    pub fn note_uncompared(&mut self, record: &mut RecordBuilder) {
        let late = [self.uncompared.first(), self.scans.first_uncompared()];
        let oldest = late.into_iter().flatten().chain(self.owed.first()).min();
        if oldest != self.uncompared_saved {
            self.uncompared_saved = oldest;
            record.note(Note::Uncompared(oldest));
        }
        let is_too_late = record.state.phase == Phase::Ended
            && (self.has_reports_to_compare()
                || self.owed.iter().any(|it| !self.reports[&it].is_flagged()));
        if (self.has_given_up_a_report || is_too_late)
            && !record.state.results.has_unjudged_reports
            && let Some(needs) = Needs::met_by(record.format)
        {
            record.note(Note::Unjudged(needs));
        }
    }

    pub fn poll(&mut self, now: Time, room: &Room) -> Option<RoomEffect> {
        self.forget_saved(room);
        if self.scans.is_idle() && self.uncompared.first().is_none() {
            return None;
        }
        self.scans.note_waiting(now, self.uncompared.first().is_some());
        if let Some(expired) = self.scans.expire(now) {
            expired.uncompared.iter().for_each(|span| self.uncompared.insert(span));
            self.prune(self.pruned_at.max(room.turns()));
        }
        // The allowance of late reports limits how often a seat can cause a scan in this way, and an
        // ending is short.
        let is_piling_up = self.unjudged.len() >= self.owed.ahead_max() / 2;
        let is_urgent = is_piling_up || room.phase() == Phase::Ending;
        if self.scans.may_begin(now) || (is_urgent && self.scans.is_idle()) {
            let request = self.next_request(room);
            self.scans.begin(now, request);
        }
        self.scans.poll(now).map(RoomEffect::ScanReports)
    }

    /// Hands every uncompared turn over to a new scan.
    fn next_request(&mut self, room: &Room) -> ReportScan {
        let mut uncompacted = room.uncompacted_reports().to_vec();
        self.unsaved.iter().for_each(|entry| entry.put(&mut uncompacted));
        let hash_every = self.hash_every;
        let read_ahead = (0..).map(Seat).zip(&mut self.reporters).filter_map(|(seat, reporter)| {
            let turn = reporter.newest_late.take()?;
            let first = Spans::span_of(turn).start().saturating_sub(hash_every);
            Some((seat, first..=turn.saturating_add(READ_AHEAD_REPORTS * hash_every)))
        });
        self.scans_begun += 1;
        self.being_judged += std::mem::take(&mut self.unjudged).len();
        ReportScan {
            serial: self.scans_begun,
            hash_every,
            uncompared: std::mem::take(&mut self.uncompared),
            read_ahead: read_ahead.collect(),
            uncompacted,
            new_games: self.new_games.clone(),
        }
    }

    pub fn scan_finished(&mut self, now: Time, answer: ScanResult, turns: TurnNumber) {
        let Some(request) = self.scans.finish(answer.serial) else {
            return self.scans.ask_again(now);
        };
        self.being_judged = 0;
        self.has_given_up_a_report |= answer.is_partial;
        for (turn, reported) in answer.reports {
            let mut reported = TurnReports::from(reported);
            let held = self.reports.entry(turn).or_default();
            reported.merge(held);
            *held = reported;
        }
        // A flag may have been raised while the scan read the disk.
        self.owed.extend(answer.owed.into_iter().filter(|turn| self.reports[turn].needs_a_flag()));
        for (seat, turns) in &request.read_ahead {
            self.reporters[seat.index()].read_ahead = Some(turns.clone());
        }
        // More late reports may have come too. Those within what was read ahead need no new scan.
        let meanwhile = std::mem::replace(&mut self.uncompared, answer.uncompared);
        for span in meanwhile.iter() {
            if span.clone().all(|turn| self.knows_around(turn)) {
                self.unjudged.extract_if(span.clone(), |_| true).for_each(drop);
                self.compare(span);
            } else {
                self.uncompared.insert(span);
            }
        }
        self.scans.note_waiting(now, self.uncompared.first().is_some());
        self.prune(turns);
    }

    /// Forgets the reports of old turns, except those that are still needed.
    fn prune(&mut self, turns: TurnNumber) {
        if !self.scans.is_idle() {
            return;
        }
        self.pruned_at = turns;
        self.complete_from = self.complete_from.max(turns.saturating_sub(self.window));
        let read_ahead = || self.reporters.iter().filter_map(|seat| seat.read_ahead.as_ref());
        self.reports.retain(|turn, _| {
            *turn >= self.complete_from
                || self.owed.contains(*turn)
                || read_ahead().any(|range| range.contains(turn))
        });
        self.len_after_pruning = self.reports.len();
    }
}

/// The seats in play whose reports have yet to reach `turn`.
fn silent(state: &MatchState, turn: TurnNumber) -> SeatSet {
    let is_silent =
        |&seat: &Seat| state.reported[seat] < Some(turn) && !state.came_after(seat, turn);
    state.roster.playing.iter().filter(is_silent).collect()
}
