//! A host's disk, as the store shows it to the core: log batches that are intact or missing, and
//! segment files that are intact, damaged or missing. The store's checksums allow nothing else.

use bytes::Bytes;
use fastrand::Rng;
use ironfield_protocol::{GroupId, MatchId, frame};
use ironfield_replica::{BatchNumber, Block, Marker, Restored, SegmentId, SegmentNumber};
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

/// What can happen to a disk while its host is down.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Damage {
    Wipe,
    /// It is as it was at some earlier time, and looks healthy.
    Rollback,
    /// Some batches and segments fail their checksums, or are gone.
    Corruption,
}

#[derive(Clone)]
struct Batch {
    /// 0 for one from an earlier start.
    number: BatchNumber,
    /// `None` if it fails its checksum.
    bytes: Option<Bytes>,
}

#[derive(Clone, Default)]
struct Files {
    log: VecDeque<Batch>,
    segments: BTreeMap<SegmentId, Option<Vec<Block>>>,
}

#[derive(Default)]
pub struct Disk {
    files: Files,
    /// Written, and waiting for a sync.
    unsynced: VecDeque<(BatchNumber, Bytes)>,
    backups: Vec<Files>,
    /// The restart marker. It is in the machine's memory, so no backup has it.
    pub marker: Option<Marker>,
    /// The files and the marker that the host left behind when it moved to another machine.
    left_behind: Option<(Files, Option<Marker>)>,
    /// How long a sync takes while the disk is slow.
    pub slow: Option<Duration>,
    pub full: bool,
}

/// A segment on its way to a peer.
type Exported = (SegmentId, Vec<(MatchId, u32, u32, Bytes, Bytes)>);

impl Disk {
    pub fn append(&mut self, number: BatchNumber, bytes: Bytes) {
        self.unsynced.push_back((number, bytes));
    }

    pub fn newest_unsynced(&self) -> Option<BatchNumber> {
        self.unsynced.back().map(|(number, _)| *number)
    }

    /// Makes the batches up to `last` durable, and shows each to `durable`.
    pub fn sync(&mut self, last: BatchNumber, mut durable: impl FnMut(&Bytes)) {
        while let Some((number, bytes)) = self.unsynced.pop_front_if(|(number, _)| *number <= last)
        {
            durable(&bytes);
            self.files.log.push_back(Batch { number, bytes: Some(bytes) });
        }
    }

    /// The store deletes whole files, so it may keep more than it has to.
    pub fn trim(&mut self, before: BatchNumber, rng: &mut Rng) {
        let obsolete = self.files.log.partition_point(|batch| batch.number < before);
        self.files.log.drain(..if rng.bool() { obsolete } else { rng.usize(..=obsolete) });
    }

    /// The process dies. Of its unsynced writes some may have reached the disk and, if the power
    /// went, not only the first few, and not whole.
    pub fn crash(&mut self, power_lost: bool, rng: &mut Rng, mut durable: impl FnMut(&Bytes)) {
        let reached = if self.full { 0 } else { rng.usize(..=self.unsynced.len()) };
        for (number, bytes) in self.unsynced.drain(..).take(reached) {
            let bytes = Some(bytes).filter(|_| !power_lost || rng.bool());
            bytes.iter().for_each(&mut durable);
            self.files.log.push_back(Batch { number, bytes });
        }
    }

    pub fn restore(&mut self) -> Restored {
        let mut restored = Restored::default();
        restored.marker(self.marker);
        for batch in &mut self.files.log {
            batch.number = 0;
            match &batch.bytes {
                Some(bytes) => restored.batch(bytes),
                None => restored.gap(),
            }
        }
        self.files.segments.keys().for_each(|&id| restored.segment(id));
        restored
    }

    pub fn back_up(&mut self) {
        self.backups.push(self.files.clone());
    }

    /// The host goes on from a copy of its files, on a machine that has no marker for them.
    pub fn move_away(&mut self) {
        self.left_behind = Some((self.files.clone(), self.marker.take()));
    }

    /// It returns to the files that it left, which still match the marker beside them.
    pub fn move_back(&mut self) {
        (self.files, self.marker) = self.left_behind.take().expect("it has moved away");
    }

    pub fn suffer(&mut self, damage: Damage, rng: &mut Rng) {
        match damage {
            Damage::Wipe => self.files = Files::default(),
            Damage::Rollback => {
                let recent = &self.backups[self.backups.len().saturating_sub(5)..];
                self.files = rng.choice(recent).cloned().unwrap_or_default();
            }
            Damage::Corruption => {
                let one_in = 1 << rng.u32(1..8);
                for batch in &mut self.files.log {
                    batch.bytes.take_if(|_| rng.u32(..one_in) == 0);
                }
                self.files.segments.retain(|_, _| rng.u32(..6) != 0);
                self.rot(rng);
            }
        }
    }

    pub fn rot(&mut self, rng: &mut Rng) {
        for blocks in self.files.segments.values_mut() {
            blocks.take_if(|_| rng.u32(..3) == 0);
        }
    }

    pub fn damaged_segments(&self) -> impl Iterator<Item = SegmentId> {
        self.files.segments.iter().filter(|(_, blocks)| blocks.is_none()).map(|(&id, _)| id)
    }

    pub fn write_segment(&mut self, id: SegmentId, blocks: Vec<Block>) {
        self.files.segments.insert(id, Some(blocks));
    }

    pub fn delete_segment(&mut self, id: SegmentId) {
        self.files.segments.remove(&id);
    }

    fn segment(&self, group: GroupId, number: SegmentNumber) -> Option<&[Block]> {
        self.files.segments.get(&SegmentId { group, number })?.as_deref()
    }

    pub fn read(
        &self,
        room: MatchId,
        segments: &[SegmentNumber],
    ) -> Result<Vec<Block>, SegmentNumber> {
        let block = |&number: &SegmentNumber| {
            let blocks = self.segment(room.group(), number).unwrap_or_default();
            blocks.iter().find(|block| block.room == room).cloned().ok_or(number)
        };
        segments.iter().map(block).collect()
    }

    pub fn export(&self, id: SegmentId) -> Option<Vec<u8>> {
        let blocks = self.segment(id.group, id.number)?.iter().cloned();
        let blocks = blocks.map(|b| (b.room, b.first, b.count, b.turns, b.reports));
        let mut file = Vec::new();
        frame::put_value::<Exported>(&mut file, &(id, blocks.collect()));
        Some(file)
    }

    pub fn install(&mut self, id: SegmentId, file: &[u8]) -> bool {
        let exported = frame::decode::<Exported>(file).ok().filter(|(named, _)| *named == id);
        let Some((_, blocks)) = exported else { return false };
        let block =
            |(room, first, count, turns, reports)| Block { room, first, count, turns, reports };
        self.write_segment(id, blocks.into_iter().map(block).collect());
        true
    }
}
