//! The leader's half of a match. It receives the seats' actions, decides what happens, and writes
//! one record for each tick.
//!
//! A record is saved a little after it is written, so the sequencer keeps its own copy of the
//! match's state, which runs ahead of the [`Room`]. Anything that leaves the server must rest on
//! saved state, which is why some methods also take the `Room`.

mod absences;
mod announcing;
mod archive_reads;
mod archive_writes;
mod divergence;
mod evidence;
mod flag_budget;
mod goodbyes;
mod inputs;
mod lifecycle;
mod logins;
mod orders;
mod owed_flags;
mod record_builder;
mod report_scan;
mod scan_schedule;
mod snapshot_requests;
mod suspension;
mod turn_reports;
mod uploads;

pub use archive_writes::ArchiveNeeds;
pub use evidence::Evidence;
pub use report_scan::{ReportScan, ScanResult};
pub use snapshot_requests::upload_awaited_for;

use crate::record::{LeagueNote, Note};
use crate::{EvidenceId, Room, snapshot_vote};
use divergence::DivergenceDetector;
use evidence::Collection;
use inputs::Inputs;
use ironfield_prefetch::{self as prefetch, Depth};
use ironfield_protocol::api::Phase;
use ironfield_protocol::client::{Action, SnapshotClaim, SnapshotHeader};
use ironfield_protocol::format::Format;
use ironfield_protocol::limits::{OUTCOME_BYTES_MAX, voting_turns};
use ironfield_protocol::turn::Event;
use ironfield_protocol::upstream::{Epoch, StoredSnapshot, Withdrawal};
use ironfield_protocol::{
    InputSeq, Link, MatchSpec, Outcome, PackedDigest, PerSeat, Seat, SeatSet, Time, TurnNumber,
};
use lifecycle::Lifecycle;
use record_builder::RecordBuilder;
use serde::{Deserialize, Serialize};
use snapshot_requests::Asker;

use std::sync::Arc;
use suspension::Suspension;
use uploads::Uploads;

/// When to ask a player for the bytes of a snapshot that has won its vote.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum UploadPolicy {
    /// When a client wants to join from that snapshot.
    #[default]
    OnDemand,
    /// As soon as the snapshot has won.
    Periodic,
}

/// Work that the sequencer asks its host to do.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum RoomEffect {
    /// Ask this seat to upload a snapshot.
    AskUpload { seat: Seat, turn: TurnNumber },
    /// Run [`check_snapshot`](crate::check_snapshot), keep the bytes if they pass, and answer with
    /// [`Sequencer::snapshot_checked`].
    Check { seat: Seat, header: SnapshotHeader, packed: Vec<u8> },
    /// The answer to [`Sequencer::find_snapshot`].
    Found { requester: u64, before: TurnNumber, snapshot: Option<StoredSnapshot> },
    /// That answer is still to come.
    StillFinding { requester: u64, before: TurnNumber },
    /// Set memory aside for a snapshot of up to `len` bytes, in place of any that the room has asked for before. Call
    /// [`Sequencer::archive_reserved`] once there is room.
    ReserveForArchive { len: u32 },
    /// Keep this snapshot in that memory, put it in the archive, and answer with [`Sequencer::snapshot_written`].
    WriteToArchive(StoredSnapshot),
    /// Read this snapshot from the archive, check and keep it as for a `Check`, and answer with
    /// [`Sequencer::snapshot_read`].
    ReadFromArchive { claim: SnapshotClaim, link: Link },
    /// Ask this seat for the parts of its state, and answer with [`Sequencer::report_parts`].
    AskParts { seat: Seat, turn: TurnNumber },
    /// Put this in the archive, and answer with [`Sequencer::evidence_archived`].
    ArchiveEvidence(EvidenceId, Box<Evidence>),
    /// Tell every edge that a snapshot has lost its backing, for good.
    Withdraw(Withdrawal),
    /// Run [`ReportScan::run`] on another thread, and answer with [`Sequencer::scan_finished`]. A
    /// scan that is not answered is asked for again.
    ScanReports(Arc<ReportScan>),
}

/// Turns the actions of a match's players into records. It lasts for one leader's term.
#[derive(Debug)]
pub struct Sequencer {
    spec: MatchSpec,
    record: RecordBuilder,
    inputs: Inputs,
    lifecycle: Lifecycle,
    detector: DivergenceDetector,

    /// How many reports and vouches each seat's present connection has sent.
    reports_received: PerSeat<u64>,
    /// The seats that have sent one since their last receipt.
    owed_receipts: SeatSet,
    /// The seats whose present connection has been owed a receipt since they were given up.
    told_of_departure: SeatSet,
    uploads: Box<Uploads>,
    /// Whether nobody has asked for a recent snapshot, and no evidence is sought. Most polls then need not touch `uploads`.
    uploads_idle: bool,
    /// The first turn that this sequencer wrote. A snapshot vote that a failover cut short gets its
    /// full time again, counted from here.
    first_turn: TurnNumber,
    snapshot_every: TurnNumber,
    /// Whether every snapshot vote is closed. Most ticks then need not look at them.
    all_votes_closed: bool,
    /// How many of the match's withdrawals of snapshots the edges have been told of.
    withdrawals_told: usize,
    suspension: Option<Box<Suspension>>,
    collections: Vec<Collection>,
}

impl Sequencer {
    /// Takes over a match. `room` must have finished loading, and must have applied every record
    /// that earlier leaders wrote.
    pub fn new(room: &Room, now: Time, policy: UploadPolicy, format: Format) -> Sequencer {
        let spec = room.spec().clone();
        Sequencer {
            record: RecordBuilder::new(room.state.clone(), format),
            inputs: Inputs::new(&spec, &room.state),
            lifecycle: Lifecycle::new(&spec, &room.state, now),
            detector: DivergenceDetector::new(room),

            reports_received: PerSeat::default(),
            owed_receipts: SeatSet::EMPTY,
            told_of_departure: SeatSet::EMPTY,
            uploads: Box::new(Uploads::new(policy, now, room.state.attendance.connected)),
            uploads_idle: false,
            first_turn: room.turns(),
            snapshot_every: snapshot_vote::interval(&spec),
            all_votes_closed: false,
            withdrawals_told: room.state.snapshot_votes.withdrawals.count,
            suspension: Suspension::of(&room.state, now),
            collections: Collection::unfinished(room, now),
            spec,
        }
    }

    /// Writes its records in `format` from now on. Call [`Sequencer::write_notes`] first, since a note must be saved in
    /// the format in which it was made.
    pub fn use_format(&mut self, format: Format) {
        self.record.format = format;
    }

    /// Gives `seat` to a new connection, which will now send every input that it has not seen
    /// saved. Returns the number from which the client should count its inputs if it remembers
    /// none. Tell the client only once the next record is saved, or a new leader could give that
    /// number to another client. [`Sequencer::write_notes`] writes such a record at once.
    pub fn attach(&mut self, now: Time, seat: Seat) -> InputSeq {
        if seat.0 >= self.spec.seats {
            return 0;
        }
        self.detach(now, seat);
        self.lifecycle.attach(now, seat, &self.record.state);
        self.uploads.attach(now, seat);
        self.detector.attach(seat, &self.record.state);
        self.reports_received[seat] = 0;
        self.told_of_departure.remove(seat);
        let first_seq = self.inputs.first_seq(seat, &self.record.state);
        if !self.lifecycle.is_bound(seat, &self.spec, &self.record.state) {
            self.lifecycle.forget_goodbye(seat);
            self.inputs.restart(seat, &self.record.state);
        }
        // A match that has ended takes no inputs, and gets no more records.
        if self.record.state.phase != Phase::Ended {
            self.record.note(Note::FirstSeq(seat, first_seq));
        }
        first_seq
    }

    /// The highest epoch that has held the seat, under any leader, before the match ended.
    pub fn epoch(&self, seat: Seat) -> Option<Epoch> {
        self.record.state.epochs.get(&seat).copied()
    }

    /// Saves the epoch of the connection that has just been attached, along with its first number.
    pub fn save_epoch(&mut self, seat: Seat, epoch: Epoch) {
        if self.epoch(seat) < Some(epoch) && self.record.state.phase != Phase::Ended {
            self.record.note(Note::Seated(seat, epoch));
        }
    }

    /// Appends to `out` a record of the notes that would otherwise wait for the next tick, or
    /// returns `false` if there are none.
    pub fn write_notes(&mut self, out: &mut Vec<u8>) -> bool {
        self.record.state.phase != Phase::Ended && self.record.finish_without_turn(out)
    }

    /// Notes that the seat's connection has gone, and was last heard at `heard`.
    pub fn detach(&mut self, heard: Time, seat: Seat) {
        if self.lifecycle.attached().contains(seat) {
            self.lifecycle.detach(heard, seat, &self.spec, &self.record.state);
            self.uploads.detach(heard, seat);
        }
    }

    /// Notes that the edge which holds the seat has failed or fallen silent, or `is_heard` again.
    pub fn note_edge(&mut self, now: Time, seat: Seat, is_heard: bool) {
        self.lifecycle.note_edge(now, seat, is_heard);
        self.uploads.note_edge(now, seat, is_heard);
    }

    /// Takes a seat's absence so far out of the time until it is dropped, since the servers are keeping it out.
    pub fn excuse(&mut self, now: Time, seat: Seat) {
        self.lifecycle.excuse(now, seat);
    }

    /// Takes a copy of an input or a report that came through the player's standby, and not from the
    /// connection that holds the seat. An input counts only if it directly follows the seat's last
    /// one, so it can neither skip an input nor take the first number that a newly started client was told
    /// to use.
    pub fn act_by_standby(&mut self, seat: Seat, action: Action) {
        let state = &self.record.state;
        if !state.roster.playing.contains(seat)
            || state.phase == Phase::Ended
            || !self.detector.admits_copy(seat)
        {
            return;
        }
        match action {
            Action::Input { seq, payload, not_before }
                if self.inputs.is_next(seat, seq, payload)
                    && !self.may_have_two_games(seat)
                    && self.lifecycle.admits_input(seat, state) =>
            {
                cov_mark::hit!(hedged_input_taken);
                self.inputs.offer(seat, seq, payload, not_before, state);
            }
            Action::Report { turn, hash } if !state.came_after(seat, turn) => {
                self.detector.receive(seat, turn, hash, state.turns);
                self.note_report_by_standby(seat, turn);
            }
            _ => {}
        }
    }

    /// Starts to load what [`Sequencer::act`] touches for an input or a report.
    #[inline]
    pub fn prefetch_act(&self, seat: Seat, action: &Action, depth: Depth) {
        if depth == Depth::Entry {
            let state = &self.record.state;
            prefetch::value(&state.phase);
            prefetch::value(&state.roster.playing);
            prefetch::value(&state.roster.left);
            prefetch::value(&state.ending);
            self.lifecycle.prefetch_act();
        }
        if let Action::Input { .. } = action {
            self.inputs.prefetch(seat, depth);
        } else {
            self.detector.prefetch(seat, depth);
        }
    }

    /// Starts to load what [`Sequencer::close`] touches.
    #[inline]
    pub fn prefetch_close(&self, depth: Depth) {
        if depth == Depth::Entry {
            prefetch::value(self);
        } else if depth == Depth::Child && self.detector.prefetch_recording() {
            self.record.prefetch_notes();
        }
    }

    /// Takes a player's action. An action that the seat has no right to is ignored: the edge has
    /// already told the client why.
    pub fn act(&mut self, now: Time, seat: Seat, action: Action) {
        let state = &self.record.state;
        if !self.lifecycle.attached().contains(seat) || state.phase == Phase::Ended {
            return;
        }
        if matches!(action, Action::Report { .. } | Action::Vouch(_)) {
            self.reports_received[seat] += 1;
            self.owed_receipts.insert(seat);
        }
        match action {
            Action::Input { seq, payload, not_before } => {
                if self.lifecycle.admits_input(seat, state) {
                    self.inputs.offer(seat, seq, payload, not_before, state);
                }
            }
            // A seat that has left may still watch, but it has no say about the turns after that. Nor has a
            // new occupant about those before it came.
            Action::Report { turn, .. } | Action::Vouch(SnapshotClaim { turn, .. })
                if state.roster.had_left_before(seat, turn) || state.came_after(seat, turn) => {}
            Action::Finish if state.roster.left.contains(seat) => {}
            Action::Report { turn, hash } => self.detector.receive(seat, turn, hash, state.turns),
            Action::Vouch(claim) => self.vouch(seat, claim),
            Action::Upload { turn, packed_len, offset, bytes } => {
                self.uploads.receive(now, seat, turn, uploads::Chunk { packed_len, offset, bytes });
            }
            Action::CannotUpload { turn } => self.uploads.decline(now, seat, turn),
            Action::Ready => self.lifecycle.attendance_mut().ready.insert(seat),
            Action::WantPause(true) => self.lifecycle.attendance_mut().want_pause.insert(seat),
            Action::WantPause(false) => self.lifecycle.attendance_mut().want_pause.remove(seat),
            Action::Finish => self.lifecycle.finish(seat, self.inputs.last_waiting(seat)),
            Action::Leave => self.lifecycle.leave(seat),
        }
    }

    /// Takes a `Leave` that the game decided on after `played` turns, and returns whether it stands.
    pub fn leave_after(&mut self, now: Time, seat: Seat, played: TurnNumber) -> bool {
        let stands = !self.lifecycle.is_leave_overtaken(seat, played, &self.record.state);
        if stands {
            self.act(now, seat, Action::Leave);
        }
        stands
    }

    /// Takes what a seat says that the outcome was. Only its first counts, so that it cannot change
    /// its story. If it `is_early`, inputs that came before it are still to be sent. The seat may say
    /// how many turns its game had `played`.
    pub fn report_outcome(
        &mut self,
        seat: Seat,
        outcome: &[u8],
        is_early: bool,
        played: Option<TurnNumber>,
    ) {
        let state = &self.record.state;
        if !(self.lifecycle.attached() - state.roster.left).contains(seat)
            || state.phase == Phase::Ended
            || outcome.len() > OUTCOME_BYTES_MAX
        {
            return;
        }
        let last_input = self.inputs.last_waiting(seat);
        if state.results.outcomes.contains_key(&seat) {
            if !is_early {
                self.lifecycle.repeated_outcome(seat, last_input);
            }
            return;
        }
        let reported = state.reported[seat].max(self.detector.newest_queued(seat));
        let outcome = Outcome(outcome.to_vec());
        self.record.league_note(LeagueNote::Outcome { seat, outcome, reported });
        if let Some(played) = played {
            self.record.note(Note::OutcomeDated(seat, played));
        }
        self.lifecycle.outcome(seat, last_input, is_early);
        // The next record may be written before the next tick, and must hold both or neither.
        self.lifecycle.save_attendance(&mut self.record);
    }

    fn vouch(&mut self, seat: Seat, claim: SnapshotClaim) {
        let state = &self.record.state;
        self.detector.receive(seat, claim.turn, claim.hash, state.turns);
        if state.snapshot_votes.get(claim.turn).is_some_and(|vote| vote.is_new(seat, claim))
            && !self.would_pass_for_evidence(seat, claim.turn)
        {
            self.record.note(Note::Vouched(seat, claim));
        }
    }

    /// Ends the match at the matchmaker's request. The request is lost if the leader fails before
    /// the next record is saved.
    pub fn request_end(&mut self) {
        self.lifecycle.request_end();
        self.suspension.iter_mut().for_each(|it| it.cut_short());
    }

    /// Acts on a match whose turns take `bytes`, which is over the limit of `bytes_max`. It is ended
    /// by the time that it has half as much again.
    pub fn limit_size(&mut self, bytes: u64, bytes_max: u64) {
        let overgrowth = self.record.state.overgrowth(bytes, bytes_max, self.spec.seats);
        self.detector.ignored = overgrowth.liars;
        for seat in overgrowth.liars.iter().chain(overgrowth.culprit) {
            self.inputs.restart(seat, &self.record.state);
            self.lifecycle.attendance_mut().leaving.insert(seat);
        }
        if overgrowth.must_end {
            self.request_end();
        }
    }

    /// Closes a tick: appends one record to `out`, or returns `false` if there is nothing to save.
    /// Call it once a period, in every phase. `unix_s` is the wall clock, which dates the match's
    /// start and end and decides nothing.
    pub fn close(&mut self, now: Time, unix_s: u64, out: &mut Vec<u8>) -> bool {
        if matches!(self.record.state.phase, Phase::Loading | Phase::Ended) {
            return false;
        }
        if self.detector.scans.holds_turns_back(now) {
            cov_mark::hit!(turns_wait_for_old_reports_to_be_repaired);
            return false;
        }
        self.detector.record_reports(&mut self.record);
        self.close_snapshot_votes();
        let phase = self.record.state.phase;
        if phase == Phase::Paused {
            self.review_pause(now);
        }
        let suspending = self.review_suspension(now);
        let (sending, is_compared) = (self.inputs.waiting(), || self.detector.has_compared_all());
        let has_turn = suspending.unwrap_or_else(|| {
            self.lifecycle.review(now, &self.spec, sending, is_compared, &mut self.record)
        });
        let took_inputs = !self.conclude_suspension() && phase != Phase::Ending;
        if self.record.state.phase != phase {
            self.note_times(phase, unix_s);
        }
        if has_turn {
            self.detector.flag(&mut self.record);

            let has_diverged = self.review_flags(now);
            self.announce_snapshot(has_diverged);
        }
        self.detector.note_uncompared(&mut self.record);
        let departed = self.departed() & self.lifecycle.attached();
        self.owed_receipts = self.owed_receipts | (departed - self.told_of_departure);
        self.told_of_departure = departed;
        if !has_turn {
            return self.record.finish_without_turn(out);
        }
        let announced_bytes = std::mem::take(&mut self.record.announced_bytes);
        self.record.finish(&self.spec, out, |turn, state| {
            if took_inputs {
                let playing = state.roster.playing;
                let must_wait = |seat| !playing.contains(seat) || self.detector.has_backlog(seat);
                self.inputs.take(turn, state, announced_bytes, must_wait);
            }
        });
        true
    }

    /// How many turns have closed, whether or not they are saved yet.
    pub fn turns_closed(&self) -> TurnNumber {
        self.record.state.turns
    }

    /// Takes the next receipt that is due after [`Sequencer::close`]: a seat, and how many reports and
    /// vouches it has sent since it was attached. Send it once every record so far is saved.
    pub fn next_receipt(&mut self) -> Option<(Seat, u64)> {
        let seat = self.owed_receipts.iter().find(|&seat| !self.detector.has_backlog(seat))?;
        self.owed_receipts.remove(seat);
        Some((seat, self.reports_received[seat]))
    }

    /// If the seat has been given up, a turn after all of its inputs. It goes with the seat's receipts.
    pub fn departure(&self, seat: Seat) -> Option<TurnNumber> {
        self.departed().contains(seat).then_some(self.record.state.turns)
    }

    /// The seats that have left, or will in the next turn. One that asks to while the match is ending
    /// stays to the end, which is near.
    pub fn departed(&self) -> SeatSet {
        let state = &self.record.state;
        if state.ending.is_some() {
            state.roster.left
        } else {
            state.roster.left | state.attendance.leaving
        }
    }

    /// Dates the start or the end of play, in a match that has just left phase `before`.
    fn note_times(&mut self, before: Phase, unix_s: u64) {
        if before == Phase::Waiting {
            self.record.league_note(LeagueNote::Started { unix_s });
        }
        if self.record.state.phase == Phase::Ending {
            self.record.league_note(LeagueNote::Ended { unix_s });
        }
    }

    fn announce_snapshot(&mut self, has_diverged: bool) {
        let state = &self.record.state;
        let is_last = self.suspension.is_some() && self.snapshot_every > 0;
        let due = is_last || state.turns > 0 && state.turns.is_multiple_of(self.snapshot_every);
        if (due || has_diverged)
            && state.ending.is_none()
            && state.snapshot_votes.withdrawals.has_room_for_more_wins()
        {
            self.record.event(Event::SnapshotDue);
            self.all_votes_closed = false;
        }
    }

    fn close_snapshot_votes(&mut self) {
        while !self.all_votes_closed {
            let state = &self.record.state;
            let electorate = SeatSet::all(self.spec.seats) - state.roster.left - state.roster.open;
            let mut open = state.snapshot_votes.iter().filter(|vote| !vote.is_closed()).peekable();
            self.all_votes_closed = open.peek().is_none();
            let complete = open.find(|vote| {
                let waited = state.turns - vote.turn.max(self.first_turn);
                vote.voters().covers(electorate) || waited > voting_turns(self.spec.turn_hz)
            });
            let Some(turn) = complete.map(|vote| vote.turn) else { return };
            drop(open);
            self.record.note(Note::SnapshotVoteClosed(turn));
        }
    }

    /// Looks for the newest snapshot of a turn below `before`, on behalf of `requester`. The answer
    /// is a [`RoomEffect::Found`], and until then the requester is sent
    /// [`RoomEffect::StillFinding`] twice a second.
    pub fn find_snapshot(&mut self, now: Time, room: &Room, requester: u64, before: TurnNumber) {
        self.uploads.find(now, room, Asker::Edge { requester }, before);
        self.uploads_idle = false;
    }

    /// The last snapshots that were withdrawn, of which a new feed must be told.
    pub fn withdrawn_snapshots(&self) -> impl Iterator<Item = Withdrawal> {
        let state = &self.record.state;
        state.snapshot_votes.withdrawals.after(0).map(|it| state.seating.for_present_occupants(it))
    }

    /// Takes the next withdrawal that the edges have not been told of. It need not be saved, so a
    /// leader that can save nothing still heeds the disputes that it hears.
    fn next_withdrawal(&mut self) -> Option<RoomEffect> {
        let withdrawals = &self.record.state.snapshot_votes.withdrawals;
        let mut untold = withdrawals.after(self.withdrawals_told);
        let next = untold.next()?;
        self.withdrawals_told = withdrawals.count - untold.len();
        Some(RoomEffect::Withdraw(self.record.state.seating.for_present_occupants(next)))
    }

    /// Takes the answer to a [`RoomEffect::Check`]: the name and length of the bytes that are kept, if
    /// it passed.
    pub fn snapshot_checked(
        &mut self,
        turn: TurnNumber,
        seat: Seat,
        kept: Option<(PackedDigest, u32)>,
    ) {
        self.uploads.checked(turn, seat, kept);
    }

    /// Takes the answer to a [`RoomEffect::ReadFromArchive`]: the snapshot that is kept, if it could be read.
    pub fn snapshot_read(&mut self, now: Time, turn: TurnNumber, kept: Option<StoredSnapshot>) {
        self.uploads.read(now, turn, kept);
    }

    /// Notes that the caller no longer holds the bytes of this name.
    pub fn snapshot_evicted(&mut self, name: PackedDigest) {
        self.uploads.evicted(name);
    }

    /// Takes the answer to a [`RoomEffect::ScanReports`].
    pub fn scan_finished(&mut self, now: Time, answer: ScanResult) {
        self.detector.scan_finished(now, answer, self.record.state.turns);
    }

    /// Notes that a scan met a shortage, or a damaged segment that the host is now fetching from a peer.
    /// Returns how often that scan has failed, or 0 if it is over.
    pub fn scan_failed(&mut self, now: Time) -> u32 {
        self.detector.scans.failed(now)
    }

    /// Notes whether the scan under way is behind a read that hangs. If no follower answers it either, turns wait.
    pub fn scan_stalled(&mut self, is_stalled: bool) {
        self.detector.scans.stalled(is_stalled);
    }

    /// Returns the next piece of work for the host. Call it until it returns `None`, after every
    /// call to another method. Only an input needs no poll after it.
    pub fn poll(&mut self, now: Time, room: &Room) -> Option<RoomEffect> {
        self.poll_within(now, room, u32::MAX)
    }

    /// How many bytes have arrived of the snapshots that are being uploaded or checked.
    pub fn upload_len(&self) -> u32 {
        if self.uploads_idle { 0 } else { self.uploads.len_under_way() }
    }

    /// Gives up uploads until those of `rooms` hold no more than `len_max` bytes, and returns how many
    /// they then hold. Spare uploads of a snapshot go first, and then those that are furthest from their end.
    pub fn shed_uploads(rooms: &mut [&mut Sequencer], now: Time, len_max: u32) -> u32 {
        let (mut len, mut burdens) = (0u32, Vec::new());
        for (at, room) in rooms.iter().enumerate() {
            len = len.saturating_add(room.upload_len());
            burdens.extend(room.uploads.burdens(now).map(|(seat, burden)| (burden, at, seat)));
        }
        burdens.sort_unstable();
        while let Some((_, at, seat)) = burdens.pop().filter(|_| len > len_max) {
            len = len.saturating_sub(rooms[at].uploads.shed(now, seat));
        }
        len
    }

    /// As [`Sequencer::poll`], but asks for no snapshot larger than `upload_len_max`.
    pub fn poll_within(
        &mut self,
        now: Time,
        room: &Room,
        upload_len_max: u32,
    ) -> Option<RoomEffect> {
        self.advance_suspension(now, room);
        let effect = self.next_withdrawal().or_else(|| self.detector.poll(now, room));
        if effect.is_some() || self.uploads_idle {
            return effect;
        }
        self.uploads.len_max = upload_len_max;
        let effect = self.uploads.poll(now, room, &self.record.state.snapshot_votes);
        let effect = effect.or_else(|| self.collect_evidence(now, room));
        self.uploads_idle = self.uploads.is_idle() && self.collections.is_empty();
        effect
    }
}
