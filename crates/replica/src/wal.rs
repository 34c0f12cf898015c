//! What goes into the host's write-ahead log, and what is made of it at the next start.
//!
//! All groups share one log and one fsync. A group's `Base` makes everything before it obsolete, so
//! the log, and the time to restart, stay bounded.

use crate::group::read_checkpoint;
use crate::log::{Ballot, Entry, Image, Log, NUMBER_MAX};
use crate::outbox::Outbox;
use crate::restart::{FoundNotes, HostNote, Marker, Note, Notes, Standing};
use crate::{BatchNumber, Effect, SegmentId};
use ironfield_protocol::format::{Format, FormatError, Unreadable};
use ironfield_protocol::{GroupId, Time, frame};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

/// With this much waiting for the disk, a follower ignores new entries: a second at 64 MB/s.
const UNLOGGED_BYTES_MAX: usize = 64 << 20;

#[derive(Serialize, Deserialize)]
enum Record<'a> {
    Base(GroupId, Box<Image>),
    Append(GroupId, Ballot, std::borrow::Cow<'a, [Entry]>),
    Forget(GroupId),
    Note(Note),
    /// Opens every batch: the format that a build must speak to start on this disk. Trimming
    /// keeps the newest batches, so this is never lost.
    Adopted(Format),
}

struct Unlogged {
    batch: BatchNumber,
    since: Time,
    bytes: usize,
    groups: Vec<GroupId>,
}

#[derive(Default)]
pub struct Wal {
    open: Vec<u8>,
    open_groups: Vec<GroupId>,
    issued: BatchNumber,
    logged: BatchNumber,
    unlogged: VecDeque<Unlogged>,
    unlogged_bytes: usize,
    bases: BTreeMap<GroupId, (BatchNumber, Time)>,
    /// Trim before the first batch, once the second is logged.
    trim: Option<(BatchNumber, BatchNumber)>,
    pub failing: bool,
    pub notes: Notes,
    adopted: Format,
    /// What the driver has been told of `adopted`.
    announced: Format,
    /// When the last sync ended, and how long it and the one before took.
    last_synced: Time,
    last_syncs: [Duration; 2],
}

impl Wal {
    /// Notes that no build older than `format` may start on this disk again.
    pub fn adopt(&mut self, format: Format) -> BatchNumber {
        self.adopted = format;
        self.put(&Record::Adopted(format));
        self.issued + 1
    }

    fn put(&mut self, record: &Record) {
        frame::put_with(&mut self.open, |out| Format::current().put_tagged(out, record));
    }

    pub fn base(&mut self, now: Time, group: GroupId, log: &Log) -> BatchNumber {
        let batch = self.write(group, &Record::Base(group, Box::new(log.image())));
        self.bases.insert(group, (batch, now));
        self.note(Note::Standing(group, self.notes.standing(group)));
        self.note(Note::Host(self.notes.host.clone()));
        batch
    }

    pub fn append(&mut self, group: GroupId, ballot: Ballot, entries: &[Entry]) -> BatchNumber {
        self.write(group, &Record::Append(group, ballot, entries.into()))
    }

    pub fn forget(&mut self, group: GroupId) {
        self.write(group, &Record::Forget(group));
        self.bases.remove(&group);
        self.notes.standings.remove(&group);
    }

    pub fn set_standing(&mut self, group: GroupId, standing: Standing) -> BatchNumber {
        self.notes.standings.insert(group, standing);
        self.note(Note::Standing(group, standing))
    }

    /// Returns the batch that the note is in, unless it is the same as the last one.
    pub fn set_host_note(&mut self, note: HostNote) -> Option<BatchNumber> {
        (note != self.notes.host).then(|| {
            self.notes.host = note.clone();
            self.note(Note::Host(note))
        })
    }

    fn note(&mut self, note: Note) -> BatchNumber {
        self.write_record(&Record::Note(note))
    }

    fn write(&mut self, group: GroupId, record: &Record) -> BatchNumber {
        self.open_groups.push(group);
        self.write_record(record)
    }

    fn write_record(&mut self, record: &Record) -> BatchNumber {
        if self.open.is_empty() {
            self.put(&Record::Adopted(self.adopted));
        }
        self.put(record);
        self.issued + 1
    }

    pub fn flush(&mut self, now: Time, out: &mut Outbox) {
        if std::mem::replace(&mut self.announced, self.adopted) < self.adopted {
            out.push(Effect::Adopt(self.adopted));
        }
        if !self.open.is_empty() {
            self.note(Note::Stamp(Marker { run: self.notes.run, batch: self.issued + 1 }));
            self.issued += 1;
            let (batch, bytes) = (self.issued, std::mem::take(&mut self.open));
            let groups = std::mem::take(&mut self.open_groups);
            self.unlogged_bytes += bytes.len();
            self.unlogged.push_back(Unlogged { batch, since: now, bytes: bytes.len(), groups });
            out.push(Effect::Log { batch, bytes });
        }
        if let Some((before, _)) = self.trim.take_if(|(_, after)| *after <= self.logged) {
            out.push(Effect::Trim { before });
        }
    }

    /// Adds to `waiting` the groups that had something in those batches.
    pub fn on_logged(&mut self, now: Time, batch: BatchNumber, waiting: &mut impl Extend<GroupId>) {
        let took = self.stalled_for(now).min(now - self.last_synced);
        (self.last_synced, self.last_syncs) = (now, [took, self.last_syncs[0]]);
        self.logged = self.logged.max(batch);
        while let Some(done) = self.unlogged.pop_front_if(|unlogged| unlogged.batch <= batch) {
            self.unlogged_bytes -= done.bytes;
            waiting.extend(done.groups);
        }
    }

    pub fn is_logged(&self, batch: BatchNumber) -> bool {
        batch <= self.logged
    }

    pub fn stalled_for(&self, now: Time) -> Duration {
        self.unlogged.front().map_or(Duration::ZERO, |oldest| now - oldest.since)
    }

    /// How long a sync takes at present. One slow sync that is over does not count.
    pub fn sync_time(&self, now: Time) -> Duration {
        self.last_syncs[0].min(self.last_syncs[1]).max(self.stalled_for(now))
    }

    pub fn is_backed_up(&self) -> bool {
        self.unlogged_bytes > UNLOGGED_BYTES_MAX
    }

    /// The groups whose last `Base` is from before `time`, and so holds the whole log back.
    /// One that is still waiting for the disk is left out: another would only queue behind it.
    pub fn bases_before(&self, time: Time) -> impl Iterator<Item = GroupId> + '_ {
        let is_stale = move |&(batch, at): &(BatchNumber, Time)| at < time && self.is_logged(batch);
        self.bases.iter().filter(move |(_, base)| is_stale(base)).map(|(&group, _)| group)
    }

    /// Lets go of what every group has replaced, once those replacements are themselves on disk.
    pub fn plan_trim(&mut self) {
        let newest = self.issued + u64::from(!self.open.is_empty());
        let oldest = self.bases.values().map(|base| base.0).min();
        if let (None, Some(oldest)) = (self.trim, oldest) {
            self.trim = Some((oldest, newest));
        }
    }
}

/// What a host finds on its disk. None of it is trusted until `recovery` has asked the peers, so
/// damage needs no cleverness here: a group simply ends where its records stop fitting together.
#[derive(Default)]
pub struct Restored {
    pub(crate) logs: BTreeMap<GroupId, Log>,
    /// The groups with nothing missing since their last `Base`.
    unbroken: BTreeSet<GroupId>,
    pub(crate) segments: BTreeSet<SegmentId>,
    notes: FoundNotes,
    /// The newest format that this host had adopted, and the newest that it had used.
    pub(crate) adopted: Format,
    pub(crate) in_use: Format,
    /// Why the first record that could not be read was not.
    unreadable: Option<FormatError>,
}

impl Restored {
    /// The next intact batch, oldest first.
    pub fn batch(&mut self, bytes: &[u8]) {
        for record in frame::each(bytes) {
            // The batch passed its checksum, so what cannot be read here is not damage.
            let record = record.map_err(|_| FormatError::Mismatch(self.in_use));
            match record.and_then(|record| Format::REHEARSAL.read_tagged(record)) {
                Ok((format, record)) => {
                    self.in_use = self.in_use.max(format);
                    self.adopted(format);
                    self.record(record);
                }
                Err(why) => self.unreadable = self.unreadable.or(Some(why)),
            }
        }
    }

    /// The data directory says that this format had been adopted.
    pub fn adopted(&mut self, format: Format) {
        self.adopted = self.adopted.max(format);
    }

    /// Whether a host that speaks formats up to `newest` can read all of this.
    pub(crate) fn check(&self, newest: Format) -> Result<(), Unreadable> {
        let readable = self.unreadable.map_or(newest.can_read(self.adopted), Err);
        readable.map_err(|why| why.in_reading("the write-ahead log"))?;
        let mut logs = self.logs.iter();
        logs.try_for_each(|(&id, log)| read_checkpoint(id, &log.checkpoint, newest).map(drop))
    }

    /// Something is missing between the last batch and the next.
    pub fn gap(&mut self) {
        self.unbroken.clear();
        self.notes.gap();
    }

    /// The marker that an earlier run on this machine left, if the driver has found one.
    pub fn marker(&mut self, marker: Option<Marker>) {
        self.notes.marker = marker;
    }

    /// The notes that the new run begins with, among them which logs are proven current.
    pub(crate) fn take_notes(&mut self, run: u64) -> Notes {
        let is_whole = |group| self.unbroken.contains(&group) && self.logs.contains_key(&group);
        std::mem::take(&mut self.notes).conclude(run, is_whole)
    }

    pub fn segment(&mut self, id: SegmentId) {
        self.segments.insert(id);
    }

    fn record(&mut self, record: Record) {
        match record {
            Record::Base(group, image) => {
                self.unbroken.remove(&group);
                if let Some(log) = Log::from_image(*image) {
                    self.logs.insert(group, log);
                    self.unbroken.insert(group);
                }
            }
            Record::Append(group, ballot, entries) => {
                let log = self
                    .logs
                    .get_mut(&group)
                    .filter(|_| self.unbroken.contains(&group) && ballot.term <= NUMBER_MAX);
                if !log.is_some_and(|log| log.append(ballot, entries.into_owned())) {
                    self.unbroken.remove(&group);
                }
            }
            Record::Adopted(format) => self.adopted(format),
            Record::Note(note) => self.notes.note(note),
            Record::Forget(group) => drop(self.logs.remove(&group)),
        }
    }
}
