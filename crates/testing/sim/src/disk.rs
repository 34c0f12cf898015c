//! A host's disk, as the storage crate presents it to the core. A batch of the log may lose any of
//! its records, and its summary. A segment file is intact, missing, or damaged in some of its
//! blocks. The real files have checksums, so the core can see nothing else.

use crate::hangs::Hang;
use bytes::Bytes;
use fastrand::Rng;
use ironfield_core_host::inspect::{Ages, Past};
use ironfield_core_host::{
    BatchNumber, Block, Marker, Restored, SegmentFile, SegmentId, SegmentNumber,
};
use ironfield_protocol::{FoundingId, GroupId, MatchId, frame};
use std::cell::RefCell;
use std::collections::{BTreeMap, VecDeque};
use std::rc::Rc;
use std::time::Duration;

/// What can happen to a disk while its host is down.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Damage {
    Wipe,
    /// The log's files are gone, and the segments are still there.
    LostLog,
    /// The disk is as it was at some earlier time, and looks healthy.
    Rollback,
    /// Like `Rollback`, but to any time since the run began.
    OldBackup,
    /// Some records and segments fail their checksums, or are gone.
    Corruption,
}

#[derive(Clone)]
pub struct Batch {
    /// The batch's number in this run of the host, or 0 if an earlier run wrote it.
    number: BatchNumber,
    /// The batch's records that pass their checksums.
    pub bytes: Bytes,
    is_damaged: bool,
    /// Whether damage has taken the summary of the batch before, which is stored with this one.
    pub has_lost_opening: bool,
    /// Records that say how far this batch took each group's log, from which recovery learns what
    /// was lost if the batch is damaged. The real log stores them apart from the batch: with the
    /// next batch, or in a small trailing record if there is none.
    pub summary: Bytes,
}

/// The part of a batch that one piece of damage takes.
#[derive(Clone, Copy)]
pub enum Hit {
    /// A flipped bit takes the record with this index.
    Record(usize),
    /// A bad sector takes every record, and the summary of the batch before.
    Everything,
}

impl Batch {
    fn new(number: BatchNumber, bytes: Bytes, summary: Bytes) -> Batch {
        Batch { number, bytes, is_damaged: false, has_lost_opening: false, summary }
    }

    pub fn is_damaged(&self) -> bool {
        self.is_damaged
    }

    pub fn draw_hit(&self, rng: &mut Rng) -> Hit {
        match frame::each(&self.bytes).count() {
            records @ 1.. if rng.bool() => Hit::Record(rng.usize(..records)),
            _ => Hit::Everything,
        }
    }

    /// The batch as it is after this damage.
    pub fn after(&self, hit: Hit) -> Batch {
        let mut kept = Vec::new();
        for (index, record) in frame::each(&self.bytes).flatten().enumerate() {
            if matches!(hit, Hit::Record(lost) if lost != index) {
                frame::put_bytes(&mut kept, record);
            }
        }
        let has_lost_opening = self.has_lost_opening || matches!(hit, Hit::Everything);
        Batch { bytes: kept.into(), is_damaged: true, has_lost_opening, ..self.clone() }
    }
}

/// The damaged parts of one block of a segment, with one bit for each part.
pub type Flaws = u8;

pub type Segment = Vec<(Block, Flaws)>;

fn is_damaged(segment: &Segment) -> bool {
    segment.iter().any(|(_, flaws)| *flaws != 0)
}

#[derive(Clone, Default)]
pub struct Files {
    /// The founding that the directory's owner file names. It outlives any damage to the log.
    pub founding: Option<FoundingId>,
    /// What the host had heard long enough ago that it should have saved it. No host reads this.
    pub heard: Ages,
    pub log: VecDeque<Batch>,
    pub segments: BTreeMap<SegmentId, Segment>,
}

#[derive(Default)]
pub struct Disk {
    pub files: Files,
    /// The batches that are written and wait for a sync.
    unsynced: VecDeque<(BatchNumber, Bytes, Bytes)>,
    backups: Vec<Files>,
    /// The copy that was made of all disks at one moment.
    pub common_backup: Option<Files>,
    /// What `age_records` was at that moment.
    pub age_records_backup: BTreeMap<FoundingId, Bytes>,
    /// The restart marker. It is in the machine's memory, so no backup has it.
    pub marker: Option<Marker>,
    /// Whether the first run since the machine booted had no log, and no replica has saved anything since. Its marker
    /// may then require nothing of a backup.
    pub has_booted_blank: bool,
    /// The files and the marker that the host left behind when it moved to another machine.
    left_behind: Option<(Files, Option<Marker>)>,
    /// All that the host has synced, whatever has become of the files since.
    pub saved: Past,
    /// What the cell's store holds about this host. No fault of the disk touches it, and a double shares it.
    pub age_records: Rc<RefCell<BTreeMap<FoundingId, Bytes>>>,
    /// How long a sync takes, if the disk is slow.
    pub slow: Option<Duration>,
    pub stalls_segments: bool,
    pub hang: Option<Hang>,
    pub full: bool,
}

/// A segment as it is sent to a peer: its id, and its blocks with their damage.
type Exported = (SegmentId, Vec<(MatchId, u32, u32, Bytes, Bytes, Flaws)>);

impl Disk {
    pub fn append(&mut self, number: BatchNumber, bytes: Bytes, summary: Bytes) {
        self.unsynced.push_back((number, bytes, summary));
    }

    pub fn newest_unsynced(&self) -> Option<BatchNumber> {
        self.unsynced.back().map(|(number, ..)| *number)
    }

    /// Makes the batches up to `last` durable, and shows each to `durable`.
    pub fn sync(&mut self, last: BatchNumber, mut durable: impl FnMut(&Bytes)) {
        while let Some((number, bytes, summary)) =
            self.unsynced.pop_front_if(|(number, ..)| *number <= last)
        {
            durable(&bytes);
            self.files.log.push_back(Batch::new(number, bytes, summary));
        }
    }

    /// Drops batches before `before`. The real log deletes whole files, so some of them may be
    /// kept.
    pub fn trim(&mut self, before: BatchNumber, rng: &mut Rng) {
        let obsolete = self.files.log.partition_point(|batch| batch.number < before);
        self.files.log.drain(..if rng.bool() { obsolete } else { rng.usize(..=obsolete) });
    }

    /// Applies the death of the process. The first few of its unsynced writes may have reached the
    /// disk. If the power went, one of those may be torn, and the log then ends before it.
    pub fn crash(&mut self, power_lost: bool, rng: &mut Rng, mut durable: impl FnMut(&Bytes)) {
        let reached = if self.full { 0 } else { rng.usize(..=self.unsynced.len()) };
        let whole = self.unsynced.drain(..).take(reached).take_while(|_| !power_lost || rng.bool());
        for (number, bytes, summary) in whole {
            durable(&bytes);
            self.files.log.push_back(Batch::new(number, bytes, summary));
        }
    }

    /// Reads the disk for a new run, which numbers its batches from 1 again.
    pub fn restore(&mut self) -> Restored {
        self.files.log.iter_mut().for_each(|batch| batch.number = 0);
        self.read_log()
    }

    pub fn read_log(&self) -> Restored {
        let mut restored = Restored::default();
        restored.marker(self.marker.clone());
        let mut batches = self.files.log.iter().peekable();
        while let Some(batch) = batches.next() {
            restored.batch(&batch.bytes);
            let has_summary = batches.peek().is_none_or(|next| !next.has_lost_opening);
            match (batch.is_damaged, has_summary) {
                (false, _) => {}
                (true, true) => restored.summary(&batch.summary),
                (true, false) => restored.gap(),
            }
        }
        self.files.segments.keys().for_each(|&id| restored.segment(id));
        restored
    }

    /// Keeps a copy of the host's own directory.
    pub fn back_up(&mut self) {
        if !self.has_moved() {
            self.backups.push(self.files.clone());
        }
    }

    /// The host goes on from a copy of its files, on a machine that has no marker for them.
    pub fn move_away(&mut self) {
        self.left_behind = Some((self.files.clone(), self.marker.take()));
    }

    pub fn has_moved(&self) -> bool {
        self.left_behind.is_some()
    }

    /// The host is pointed at these files, and leaves its own behind.
    pub fn move_to(&mut self, files: Files) {
        self.move_away();
        self.files = files;
    }

    /// The host returns to the files that it left, which still match the restart marker beside
    /// them.
    pub fn move_back(&mut self) {
        (self.files, self.marker) = self.left_behind.take().expect("it has moved away");
    }

    pub fn apply_damage(&mut self, damage: Damage, rng: &mut Rng) {
        match damage {
            Damage::Wipe => self.files = Files::default(),
            Damage::LostLog => (self.files.log, self.files.heard) = Default::default(),
            Damage::Rollback => {
                let recent = &self.backups[self.backups.len().saturating_sub(5)..];
                self.files = rng.choice(recent).cloned().unwrap_or_default();
            }
            Damage::OldBackup => {
                self.files = rng.choice(&self.backups).cloned().unwrap_or_default()
            }
            Damage::Corruption => {
                let one_in = 1 << rng.u32(1..8);
                for batch in &mut self.files.log {
                    if rng.u32(..one_in) == 0 {
                        *batch = batch.after(batch.draw_hit(rng));
                    }
                }
                self.files.segments.retain(|_, _| rng.u32(..6) != 0);
                self.rot(rng);
            }
        }
    }

    pub fn rot(&mut self, rng: &mut Rng) {
        for segment in self.files.segments.values_mut().filter(|_| rng.u32(..3) == 0) {
            segment.iter_mut().for_each(|(_, flaws)| *flaws = Flaws::MAX);
        }
    }

    pub fn segment_ids(&self) -> impl Iterator<Item = SegmentId> {
        self.files.segments.keys().copied()
    }

    pub fn has_whole(&self, id: SegmentId) -> bool {
        self.files.segments.get(&id).is_some_and(|segment| !is_damaged(segment))
    }

    /// Whether the segment is here, and has no damage in whatever it holds of this room.
    pub fn has_sound(&self, room: MatchId, number: SegmentNumber) -> bool {
        let is_sound = |(block, flaws): &(Block, Flaws)| block.room != room || *flaws == 0;
        self.segment(room.group(), number).is_some_and(|segment| segment.iter().all(is_sound))
    }

    pub fn damaged_segments(&self) -> impl Iterator<Item = SegmentId> {
        self.files.segments.iter().filter(|(_, segment)| is_damaged(segment)).map(|(&id, _)| id)
    }

    pub fn write_segment(&mut self, id: SegmentId, blocks: Vec<Block>) {
        self.files.segments.insert(id, blocks.into_iter().map(|block| (block, 0)).collect());
    }

    /// Keeps only the blocks of these rooms, unless one of those is damaged.
    pub fn trim_segment(&mut self, id: SegmentId, rooms: &[MatchId]) {
        if rooms.iter().all(|&room| self.has_sound(room, id.number)) {
            let is_kept = |(block, _): &(Block, Flaws)| rooms.contains(&block.room);
            self.files.segments.entry(id).and_modify(|segment| segment.retain(is_kept));
        }
    }

    pub fn delete_segment(&mut self, id: SegmentId) {
        self.files.segments.remove(&id);
    }

    fn segment(&self, group: GroupId, number: SegmentNumber) -> Option<&Segment> {
        self.files.segments.get(&SegmentId { group, number })
    }

    pub fn read(
        &self,
        room: MatchId,
        segments: &[SegmentNumber],
    ) -> Result<Vec<Block>, SegmentNumber> {
        let block = |&number: &SegmentNumber| {
            let mut blocks = self.segment(room.group(), number).into_iter().flatten();
            let sound = blocks.find(|(block, flaws)| block.room == room && *flaws == 0);
            sound.map(|(block, _)| block.clone()).ok_or(number)
        };
        segments.iter().map(block).collect()
    }

    pub fn export(&self, id: SegmentId) -> Option<SegmentFile> {
        let segment = self.segment(id.group, id.number)?;
        let blocks = segment.iter().cloned();
        let blocks = blocks.map(|(b, flaws)| (b.room, b.first, b.count, b.turns, b.reports, flaws));
        let mut bytes = Vec::new();
        frame::put_value::<Exported>(&mut bytes, &(id, blocks.collect()));
        Some(SegmentFile { bytes, is_damaged: is_damaged(segment) })
    }

    pub fn install(&mut self, id: SegmentId, file: &[u8]) -> bool {
        let exported = frame::decode::<Exported>(file).ok().filter(|(named, _)| *named == id);
        let Some((_, blocks)) = exported else { return false };
        let block = |(room, first, count, turns, reports, flaws)| {
            (Block { room, first, count, turns, reports }, flaws)
        };
        let theirs: Segment = blocks.into_iter().map(block).collect();
        if !is_damaged(&theirs) {
            self.files.segments.insert(id, theirs);
            return true;
        }
        let own = self.files.segments.entry(id).or_insert_with(|| theirs.clone());
        // As in the real storage, a block is repaired only if the two copies together make the
        // whole of it.
        for (block, own) in own.iter_mut() {
            if theirs.iter().any(|(other, theirs)| other == block && *own & theirs == 0) {
                *own = 0;
            }
        }
        !is_damaged(own)
    }
}
