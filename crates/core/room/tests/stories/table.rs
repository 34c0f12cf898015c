//! One room with its sequencer, and as little of a host around them as the stories need.

use ironfield_core_room::{
    Evidence, EvidenceId, Order, OrderError, ReportScan, Room, RoomEffect, Sequencer, UploadPolicy,
    check_snapshot,
};
use ironfield_protocol::client::{Action, SnapshotClaim};
use ironfield_protocol::format::Format;
use ironfield_protocol::registration::{Policy, Registration};
use ironfield_protocol::turn::{Divergence, Event, Turn};
use ironfield_protocol::upstream::StoredSnapshot;
use ironfield_protocol::{Digest, MatchSpec, Seat, SeatSet, Time, TurnNumber, frame};
use std::sync::Arc;
use std::time::Duration;

pub const COMPACT_EVERY_TICKS: u32 = 300;

/// The wall clock when a story begins.
pub const EPOCH_S: u64 = 1_800_000_000;

pub struct Table {
    /// The format that the cell uses.
    pub format: Format,
    pub room: Room,
    pub sequencer: Sequencer,
    pub now: Time,
    pub turns: Vec<Vec<u8>>,
    /// The room's length at each compaction, and the reports that went into it.
    compacted: Vec<(TurnNumber, Vec<u8>)>,
    ticks: u32,
    pub scans: u32,
    pub disk_answers: bool,
    /// While this is set, records are closed but not saved.
    pub is_majority_lost: bool,
    unsaved: Vec<Vec<u8>>,
    /// The last request that was made while the disk did not answer.
    pub unanswered: Option<Arc<ReportScan>>,
    /// A measure of the most that one scan has given the sequencer to do.
    pub answer_size_max: usize,
    pub upload_len_max: u32,
    pub asked: Vec<(u8, TurnNumber)>,
    pub found: Vec<Option<TurnNumber>>,
    pub withdrawn: Vec<TurnNumber>,
    /// Whether the edge that asks for snapshots can be told to wait, as one of format 2 can.
    pub archive: Vec<StoredSnapshot>,
    pub evidence: Vec<(EvidenceId, Evidence)>,
    pub asked_for_parts: Vec<(u8, TurnNumber)>,
    pub is_archive_down: bool,
    pub ignores_reads: bool,
    /// The seats that must not be sent the snapshot which was found last.
    pub dissenters: SeatSet,
    /// Seats that report the true hash of each hash turn as it is saved.
    pub reporting: SeatSet,
}

pub fn spec(seats: u8) -> MatchSpec {
    MatchSpec { seats, ..MatchSpec::default() }
}

pub fn seats(list: &[u8]) -> SeatSet {
    list.iter().copied().map(Seat).collect()
}

pub const TRUE: u64 = 7;

pub fn claim(turn: TurnNumber, hash: u64, state: &[u8]) -> SnapshotClaim {
    SnapshotClaim { turn, hash: hash.into(), digest: Digest::of(state), len: state.len() as u32 }
}

impl Table {
    pub fn around(room: Room, policy: UploadPolicy) -> Table {
        Table {
            format: Format::NEWEST,
            sequencer: Sequencer::new(&room, Time::ZERO, policy, Format::NEWEST),
            room,
            now: Time::ZERO,
            turns: Vec::new(),
            compacted: Vec::new(),
            ticks: 0,
            scans: 0,
            disk_answers: true,
            is_majority_lost: false,
            unsaved: Vec::new(),
            unanswered: None,
            answer_size_max: 0,
            upload_len_max: u32::MAX,
            asked: Vec::new(),
            found: Vec::new(),
            withdrawn: Vec::new(),

            archive: Vec::new(),
            evidence: Vec::new(),
            asked_for_parts: Vec::new(),
            is_archive_down: false,
            ignores_reads: false,
            dissenters: SeatSet::EMPTY,
            reporting: SeatSet::EMPTY,
        }
    }

    pub fn waiting(spec: MatchSpec) -> Table {
        Table::around(Room::new(spec, false), UploadPolicy::OnDemand)
    }

    /// A waiting match with this policy, whose players have ids.
    pub fn registered(spec: MatchSpec, policy: Policy) -> Table {
        let players = (0..spec.seats).map(|seat| format!("player {seat}")).collect();
        let mut room = Room::new(spec, false);
        room.register(Registration { players, policy, ..Registration::default() }, Some(EPOCH_S));
        Table::around(room, UploadPolicy::OnDemand)
    }

    /// Everyone is in, and turn 0 is saved.
    pub fn playing(spec: MatchSpec) -> Table {
        let mut table = Table::waiting(spec);
        table.seat_everyone();
        table.run(1);
        table
    }

    /// Goes on in another format, as a leader does when its cell moves to one.
    pub fn use_format(&mut self, format: Format) {
        self.save_notes();
        self.format = format;
        self.sequencer.use_format(format);
    }

    pub fn seat_everyone(&mut self) {
        (0..self.room.spec().seats).for_each(|seat| self.join(seat));
    }

    pub fn join(&mut self, seat: u8) {
        self.sequencer.attach(self.now, Seat(seat));
        self.act(seat, Action::Ready);
    }

    pub fn vanish(&mut self, seat: u8) {
        self.sequencer.detach(self.now, Seat(seat));
        self.reporting.remove(Seat(seat));
    }

    pub fn act(&mut self, seat: u8, action: Action) {
        self.sequencer.act(self.now, Seat(seat), action);
        self.perform_effects();
    }

    pub fn report(&mut self, seat: u8, turn: TurnNumber, hash: u64) {
        self.act(seat, Action::Report { turn, hash: hash.into() });
    }

    pub fn say_outcome(&mut self, seat: u8, outcome: &[u8]) {
        self.sequencer.report_outcome(Seat(seat), outcome, false, None);
    }

    /// Sends a dated `Leave`, and returns whether it stands.
    pub fn leave_after(&mut self, seat: u8, played: TurnNumber) -> bool {
        self.sequencer.leave_after(self.now, Seat(seat), played)
    }

    pub fn finish_with(&mut self, seat: u8, outcome: &[u8]) {
        self.say_outcome(seat, outcome);
        self.act(seat, Action::Finish);
    }

    /// Gives an official's order, and saves its record.
    pub fn order(&mut self, order: Order) -> Result<(), OrderError> {
        let mut record = Vec::new();
        if self.sequencer.obey(self.now, &order, &mut record)? {
            assert_eq!(self.room.apply(&record, self.format), Ok(None));
        }
        Ok(())
    }

    /// Pauses the match for 600 s, as an official who has just read its status.
    pub fn pause(&mut self) -> Result<(), OrderError> {
        self.order(Order::Pause { limit_s: 600, after: self.room.status().pause_orders })
    }

    pub fn resume(&mut self) -> Result<(), OrderError> {
        self.order(Order::Resume { after: self.room.status().pause_orders })
    }

    /// A new leader, from a checkpoint of the room. Nobody is attached to it yet.
    pub fn fail_over(&mut self) {
        let mut checkpoint = Vec::new();
        self.format.scope(|| frame::put_value(&mut checkpoint, &self.room));
        self.room = self.format.decode(&checkpoint).unwrap();
        self.sequencer = Sequencer::new(&self.room, self.now, UploadPolicy::OnDemand, self.format);
    }

    pub fn run(&mut self, ticks: u32) {
        for _ in 0..ticks {
            self.now += self.room.spec().period();
            let mut record = Vec::new();
            let unix_s = EPOCH_S + (self.now - Time::ZERO).as_secs();
            if self.sequencer.close(self.now, unix_s, &mut record) {
                self.unsaved.push(record);
            }
            if !self.is_majority_lost {
                std::mem::take(&mut self.unsaved).iter().for_each(|record| self.save(record));
            }
            self.ticks += 1;
            if self.ticks.is_multiple_of(COMPACT_EVERY_TICKS) {
                self.compacted.push((self.room.turns(), self.room.take_reports()));
            }
            self.perform_effects();
        }
    }

    /// Saves the notes that would otherwise wait for the next tick, as a leader does for a welcome.
    pub fn save_notes(&mut self) {
        let mut record = Vec::new();
        if self.sequencer.write_notes(&mut record) {
            self.save(&record);
        }
    }

    /// Lets time go by with no tick, as on a leader that can save nothing.
    pub fn stall(&mut self, seconds: u64) {
        self.now += Duration::from_secs(seconds);
    }

    fn save(&mut self, record: &[u8]) {
        let Some(turn) = self.room.apply(record, self.format).unwrap() else { return };
        self.turns.push(turn.to_vec());
        let turn = self.room.turns() - 1;
        if turn.is_multiple_of(self.room.spec().hash_every_turns) {
            self.reporting.iter().for_each(|seat| self.report(seat.0, turn, TRUE));
        }
    }

    /// Runs until `turn` is saved.
    pub fn run_through(&mut self, turn: TurnNumber) {
        self.run(turn + 1 - self.room.turns());
    }

    pub fn find_snapshot(&mut self, before: TurnNumber) {
        self.sequencer.find_snapshot(self.now, &self.room, 0, before);
        self.perform_effects();
    }

    fn perform_effects(&mut self) {
        while let Some(effect) =
            self.sequencer.poll_within(self.now, &self.room, self.upload_len_max)
        {
            match effect {
                RoomEffect::AskUpload { seat, turn } => self.asked.push((seat.0, turn)),
                RoomEffect::Found { snapshot, .. } => {
                    self.dissenters = snapshot.map(|it| it.dissenters).unwrap_or_default();
                    self.found.push(snapshot.map(|stored| stored.header.claim.turn));
                }
                RoomEffect::StillFinding { .. } => {}
                RoomEffect::ReserveForArchive { .. } => self.sequencer.archive_reserved(),
                RoomEffect::WriteToArchive(stored) => {
                    let is_safe = !self.is_archive_down;
                    self.archive.extend(is_safe.then_some(stored));
                    self.sequencer.snapshot_written(self.now, stored.header, is_safe);
                }
                RoomEffect::ReadFromArchive { .. } if self.ignores_reads => {}
                RoomEffect::ReadFromArchive { claim, .. } => {
                    let stored = self.archive.iter().copied().find(|it| it.header.claim == claim);
                    self.sequencer.snapshot_read(
                        self.now,
                        claim.turn,
                        stored.filter(|_| !self.is_archive_down),
                    );
                }
                RoomEffect::AskParts { seat, turn } => self.asked_for_parts.push((seat.0, turn)),
                RoomEffect::ArchiveEvidence(id, evidence) => {
                    self.evidence.extend((!self.is_archive_down).then_some((id, *evidence)));
                    self.sequencer.evidence_archived(self.now, id, !self.is_archive_down);
                }
                RoomEffect::Withdraw(it) => self.withdrawn.push(it.turn),
                RoomEffect::Check { seat, header, packed } => {
                    let kept = check_snapshot(&header, &packed)
                        .map(|it| (it.name, it.repacked.unwrap_or(packed).len() as u32));
                    self.sequencer.snapshot_checked(header.claim.turn, seat, kept);
                }
                RoomEffect::ScanReports(request) if self.disk_answers => self.answer(&request),
                RoomEffect::ScanReports(request) => self.unanswered = Some(request),
            }
        }
    }

    pub fn answer(&mut self, request: &ReportScan) {
        self.scans += 1;
        let compacted = self.compacted.iter().filter(|(turns, _)| *turns > request.first_turn());
        let answer = request.run(compacted.map(|(_, reports)| reports)).unwrap();
        self.answer_size_max = self.answer_size_max.max(format!("{answer:?}").len());
        self.sequencer.scan_finished(self.now, answer);
    }

    fn parsed(&self) -> impl Iterator<Item = Turn<'_>> {
        self.turns.iter().map(|turn| Turn::parse(turn).unwrap())
    }

    /// Each input's turn, seat and number.
    pub fn inputs(&self) -> Vec<(TurnNumber, u8, u32)> {
        self.parsed().flat_map(|t| t.inputs().map(move |i| (t.number(), i.seat.0, i.seq))).collect()
    }

    pub fn events(&self) -> Vec<(TurnNumber, Event)> {
        self.parsed().flat_map(|t| t.events().map(move |event| (t.number(), event))).collect()
    }

    /// The turns that hold an event like this.
    pub fn when(&self, like: impl Fn(&Event) -> bool) -> Vec<TurnNumber> {
        self.events().into_iter().filter(|(_, event)| like(event)).map(|(turn, _)| turn).collect()
    }

    /// Each flag, with the turn that carried it.
    pub fn flags(&self) -> Vec<(TurnNumber, Divergence)> {
        let flag = |(at, event)| if let Event::Diverged(f) = event { Some((at, f)) } else { None };
        self.events().into_iter().filter_map(flag).collect()
    }

    pub fn flagged(&self) -> Vec<TurnNumber> {
        self.flags().iter().map(|(_, flag)| flag.turn).collect()
    }
}
