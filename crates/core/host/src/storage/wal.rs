//! What goes into the host's write-ahead log. `restored` reads it back at the next start.
//!
//! All groups share one log and one fsync. A group's `Base` makes everything before it obsolete, so
//! the log, and the time to restart, stay bounded.
//!
//! A host must know what it has lost if part of the log is damaged, so each group's [`Extent`] is
//! also stored apart from its entries, in two ways. Each batch has a summary, which the driver
//! keeps in another place. Against damage that takes both, an `Inventory` follows within a second.

use crate::cell::ages::{Age, Ages};
use crate::cell::incarnation::Incarnation;
use crate::cell::register::Register;
use crate::group::tablets::Tablet;
use crate::ids::BatchNumber;
use crate::interface::Effect;
use crate::outbox::Outbox;
use crate::raft::log::{Entry, HardState, Image, Log};
use crate::raft::position::Position;
use crate::recovery::answer::Tombstone;
use crate::recovery::caveats::Caveats;
use crate::recovery::damage::{Damage, Extent};
use crate::storage::doubt::{Doubt, Loss};
use crate::storage::due_age::{self, DueAge};
use crate::storage::logged_tablets::{Logged, LoggedTablets};
use crate::storage::notes::{Note, Notes, Stamp, Witnessed};
use bytes::Bytes;
use ironfield_protocol::format::Format;
use ironfield_protocol::{Digest, GroupId, NodeId, Time, frame};
use serde::{Deserialize, Serialize};
use std::borrow::Cow;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

/// The most bytes that may wait for the disk before a follower ignores new entries. That is one
/// second at 64 MB/s.
const UNLOGGED_BYTES_MAX: usize = 64 << 20;

/// One record in a batch of the write-ahead log.
#[derive(Serialize, Deserialize)]
pub enum Record<'a> {
    /// The start of a log that is written out whole. Its entries follow as `Append`s.
    Base(GroupId, Box<Image>),
    /// A group's new hard state, and entries that follow the one at that position.
    Append(GroupId, HardState, Position, Cow<'a, [Entry]>),
    Forget(GroupId),
    Note(Note),
    /// The format that a build must speak to start on this disk. It is the first record of every
    /// batch, so trimming never loses it.
    Adopted(Format),
    /// What is known of a log's damaged part, until it is repaired. It follows the log's `Base`, if
    /// there is one.
    Damaged(GroupId, Cow<'a, Damage>),
    /// How far a group had come. In a summary, it stands for the record that took the group this
    /// far.
    Reached(GroupId, Extent),
    /// The extent of every group of this host. It may lack some if the host is in doubt.
    Inventory(BTreeMap<GroupId, Extent>, Option<Doubt>),
    /// These groups have been disbanded, besides those in earlier records.
    Tombstones(Vec<GroupId>),
    /// The host is in doubt. This is in the summary too.
    Doubt(Doubt),
    /// The name and the bytes of a tablet, for that group's later `Base`s.
    Tablet(GroupId, Digest, Bytes),
}

fn put_record(format: Format, out: &mut Vec<u8>, record: &Record) {
    frame::put_with(out, |out| format.put_tagged(out, record));
}

/// A batch that the driver has been given and has not yet synced.
struct Unlogged {
    batch: BatchNumber,
    since: Time,
    bytes: usize,
    groups: Vec<GroupId>,
    /// The age that the batch gives its incarnation.
    age: (Incarnation, Age),
}

/// The core's side of the write-ahead log. It gathers records into batches, and tracks which
/// batches are on disk.
#[derive(Default)]
pub struct Wal {
    /// The format that the cell uses, in which records are encoded.
    pub format: Format,
    open: Vec<u8>,
    open_summary: Vec<u8>,
    open_groups: Vec<GroupId>,
    extents: BTreeMap<GroupId, Extent>,
    changed_since_inventory: bool,
    doubt: Option<Doubt>,
    /// Whether the open batch adds to this host's age.
    is_aging: bool,
    /// The ages that go into the next batch.
    unwritten_ages: Ages,
    /// The latest incarnation that has synced a batch, and its age on the disk.
    pub saved_age: (Incarnation, Age),
    issued: BatchNumber,
    logged: BatchNumber,
    unlogged: VecDeque<Unlogged>,
    unlogged_bytes: usize,
    bases: BTreeMap<GroupId, (BatchNumber, Time)>,
    pub tablets: LoggedTablets,
    /// The oldest batch that is needed for its tombstones, and when it was written.
    tombstones: Option<(BatchNumber, Time)>,
    /// A planned trim: the batches before the first number can go once the second is logged.
    trim: Option<(BatchNumber, BatchNumber)>,
    pub failing: bool,
    pub notes: Notes,
    /// The batch that first held each host's latest incarnation, if this run wrote it.
    incarnations_written: BTreeMap<NodeId, BatchNumber>,
    /// The batch that first held the latest register, if this run wrote it.
    register_written: Option<BatchNumber>,
    adopted: Format,
    /// The newest adopted format that the driver has been told of.
    announced: Format,
    /// When the last sync ended. `last_syncs` is how long it and the one before took.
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
        if self.open.is_empty() {
            self.open.reserve(1024);
            self.open_summary.reserve(256);
            put_record(self.format, &mut self.open, &Record::Adopted(self.adopted));
        }
        put_record(self.format, &mut self.open, record);
    }

    /// Writes a record that must outlive damage to its batch.
    fn put_with_summary(&mut self, record: &Record) {
        self.put(record);
        put_record(self.format, &mut self.open_summary, record);
    }

    /// Writes a group's whole log, which makes its earlier records obsolete. Returns the batch that
    /// it is in. Each entry gets a record of its own, so that one flipped bit costs one entry.
    pub fn base(&mut self, now: Time, group: GroupId, log: &Log) -> BatchNumber {
        let (hard_state, mut checkpoint) = (log.hard_state, log.checkpoint.clone());
        self.add_tablets(now, group, &checkpoint.tablets);
        self.tablets.on_base(group, &checkpoint.tablets);
        checkpoint.leave_out_tablets(|_| true);
        let image = Box::new(Image { hard_state, checkpoint, entries: Vec::new() });
        let batch = self.write(group, &Record::Base(group, image), Some(Extent::of(log)));
        for entry in log.after(log.checkpoint.at.index) {
            let (previous, entries) = (log.before(entry.at.index), std::slice::from_ref(entry));
            self.put(&Record::Append(group, hard_state, previous, entries.into()));
        }
        self.bases.insert(group, (batch, now));
        if let Some(&incarnation) = self.notes.took_part.get(&group) {
            self.note(Note::TookPart(group, incarnation));
        }
        self.note_caveats(group);
        self.note_witnessed(group);
        self.note_host();
        batch
    }

    /// Writes those of the tablets that have come with their bytes, and that the log lacks.
    pub fn add_tablets(&mut self, now: Time, group: GroupId, tablets: &[Tablet]) {
        for tablet in tablets.iter().filter(|it| !it.bytes.is_empty()) {
            if self.tablets.get(group, tablet.name).is_none() {
                self.write_tablet(now, group, tablet.name, tablet.bytes.clone());
            }
        }
    }

    /// Writes a few of the tablets from before `time` again, so that the log can be trimmed.
    pub fn renew_tablets(&mut self, now: Time, time: Time) {
        for (group, name, bytes) in self.tablets.stale(time, self.logged) {
            self.write_tablet(now, group, name, bytes);
        }
    }

    fn write_tablet(&mut self, now: Time, group: GroupId, name: Digest, bytes: Bytes) {
        self.put(&Record::Tablet(group, name, bytes.clone()));
        self.tablets.insert(group, name, Logged { bytes, batch: self.issued + 1, at: now });
    }

    /// Writes all that is left of a log, intact or not, in one batch, so that trimming destroys no
    /// piece of it.
    pub fn remains(
        &mut self,
        now: Time,
        group: GroupId,
        log: Option<&Log>,
        damage: Option<&Damage>,
    ) {
        if let Some(log) = log {
            self.base(now, group, log);
        }
        if let Some(&Damage { extent, ref pieces, ref checkpoints }) = damage {
            // Each of these gets a record of its own, so that one flipped bit does not cost them all.

            for (&name, bytes) in &checkpoints.tablets {
                self.put(&Record::Tablet(group, name, bytes.clone()));
            }
            for image in checkpoints.incomplete.values() {
                self.put(&Record::Base(group, Box::new(image.clone())));
            }
            let rest = Damage { extent, pieces: pieces.clone(), ..Damage::default() };
            let batch = self.write(group, &Record::Damaged(group, Cow::Owned(rest)), Some(extent));
            self.bases.insert(group, (batch, now));
        }
    }

    /// Writes `hard_state`, and the `entries` that are about to be appended to `log`.
    pub fn append(
        &mut self,
        group: GroupId,
        log: &Log,
        hard_state: HardState,
        entries: &[Entry],
    ) -> BatchNumber {
        let previous = entries.first().map_or(log.last(), |first| log.before(first.at.index));
        let last = entries.last().map_or(previous, |entry| entry.at);
        let extent =
            Extent { term: hard_state.term, last, commit: hard_state.commit, open_ended: false };
        self.write(
            group,
            &Record::Append(group, hard_state, previous, entries.into()),
            Some(extent),
        )
    }

    /// Whether the log has any record of this group.
    pub fn holds(&self, group: GroupId) -> bool {
        self.extents.contains_key(&group)
    }

    pub fn doubt(&self) -> Option<&Doubt> {
        self.doubt.as_ref()
    }

    /// Writes that the disk lacks something from before the present incarnation.
    pub fn begin_doubt(&mut self) {
        let undated = || Doubt { loss: Loss::Undated, ..Doubt::default() };
        let doubt = self.doubt.get_or_insert_with(undated);
        doubt.since = vec![self.notes.incarnation()];
        doubt.confirm_loss();
        if std::mem::take(&mut doubt.may_be_restored) {
            // This loss may be a newer one than the doubt was about.
            (doubt.loss, doubt.cleared) = (Loss::Undated, Default::default());
        }
        self.repeat_doubt();
        self.notes.host.owned_up = self.notes.incarnation();
        self.note_host();
    }

    /// Writes that this blank disk is a new host's, and knows nothing of the incarnations before `fence`.
    pub fn begin_anew(&mut self, fence: Incarnation) {
        self.amend_doubt(|doubt| {
            (doubt.loss, doubt.is_shared) = (Loss::Unconfirmed, false);
            doubt.shared_with.clear();
        });
        self.notes.host.owned_up = fence.max(self.notes.host.owned_up);
        self.note_host();
    }

    /// Changes the doubt, if there is one, and writes it if it then differs.
    pub fn amend_doubt(&mut self, amend: impl FnOnce(&mut Doubt)) {
        let before = self.doubt.clone();
        if let Some(doubt) = &mut self.doubt {
            amend(doubt);
        }
        if self.doubt != before {
            self.repeat_doubt();
        }
    }

    /// Notes that this host knows of every group that counts on it. The next inventory says so.
    pub fn end_doubt(&mut self) {
        self.changed_since_inventory |= self.doubt.take().is_some();
    }

    /// The extent to report for a group that this host has no record of, if it may have lost them.
    pub fn doubt_about(&self, group: GroupId) -> Option<Extent> {
        (self.doubt.is_some() && !self.holds(group)).then_some(Extent::UNKNOWN)
    }

    /// Writes every group's extent, unless none has changed since the last time. That ends the doubt which
    /// earlier damage would raise, so the tombstones of the dropped replicas go with it.
    pub fn take_inventory(&mut self) {
        if std::mem::take(&mut self.changed_since_inventory) {
            self.put(&Record::Inventory(self.extents.clone(), self.doubt.clone()));
            self.repeat_doubt();
            self.repeat_replicas_tombstones();
        }
    }

    fn repeat_doubt(&mut self) {
        if let Some(doubt) = self.doubt.clone() {
            self.put_with_summary(&Record::Doubt(doubt));
        }
    }

    /// Writes that this host no longer holds the group.
    pub fn forget(&mut self, group: GroupId) {
        self.write(group, &Record::Forget(group), None);
        self.bases.remove(&group);
        self.tablets.forget(group);
        self.notes.forget(group);
    }

    /// Begins a run with the notes of the last one.
    pub fn resume(&mut self, notes: Notes, is_proven: bool, doubt: Option<Doubt>) {
        self.saved_age = (notes.incarnation(), notes.age());
        (self.notes, self.doubt) = (notes, doubt);
        if !is_proven {
            self.note(Note::Unproven);
        }
    }

    pub fn set_incarnation(&mut self, incarnation: Incarnation) {
        if std::mem::replace(&mut self.notes.host.incarnation, incarnation) != incarnation {
            self.notes.host.due_age.begin_incarnation();
        }
        self.note_host();
        self.doubt.iter_mut().for_each(|doubt| doubt.add(incarnation));
        self.repeat_doubt();
    }

    /// Has the next batch, whenever there is one, hold what is new in `ages`.
    pub fn add_ages(&mut self, ages: &Ages) {
        ages.iter().for_each(|(host, incarnation, age)| self.add_age(host, incarnation, age));
        self.notes.host.register.ages.trim_like(ages);
    }

    fn add_age(&mut self, host: NodeId, incarnation: Incarnation, age: Age) {
        if self.notes.host.register.ages.note(host, incarnation, age) {
            self.unwritten_ages.note(host, incarnation, age);
        }
    }

    /// Writes the ages that were added, even if there is nothing else to write.
    pub fn write_ages(&mut self) {
        for (host, incarnation, age) in std::mem::take(&mut self.unwritten_ages).iter() {
            self.put_with_summary(&Record::Note(Note::Aged(host, incarnation, age)));
        }
    }

    /// Notes that the replica takes part in its group from its next `Base` on.
    pub fn take_part(&mut self, group: GroupId) {
        self.notes.took_part.insert(group, self.notes.host.incarnation);
    }

    /// Adds to the replica's caveats.
    pub fn add_caveats(&mut self, group: GroupId, caveats: &Caveats) {
        let before = self.notes.caveats(group);
        let mut merged = before.clone();
        merged.merge(caveats);
        if merged != before {
            self.notes.caveats.insert(group, merged);
            self.note_caveats(group);
        }
    }

    fn note_caveats(&mut self, group: GroupId) {
        if let Some(caveats) = self.notes.caveats.get(&group) {
            self.note(Note::Caveats(group, caveats.clone()));
        }
    }

    /// Writes what players have confirmed to a sealed replica, and returns the batch to wait for.
    pub fn set_witnessed(&mut self, group: GroupId, witnessed: Witnessed) -> BatchNumber {
        self.notes.witnessed.insert(group, witnessed);
        self.note_witnessed(group);
        self.newest_batch()
    }

    fn note_witnessed(&mut self, group: GroupId) {
        if let Some(witnessed) = self.notes.witnessed.get(&group) {
            self.note(Note::Witnessed(group, witnessed.clone()));
        }
    }

    pub fn set_register(&mut self, register: Register) {
        if register.differs_from(self.notes.register()) {
            self.register_written = Some(self.issued + 1);
        }
        for (host, incarnation) in register.incarnations.iter() {
            if incarnation != self.notes.host.register.incarnations.of(host) {
                self.incarnations_written.insert(host, self.issued + 1);
            }
        }
        self.notes.host.proposal.take_if(|it| it.generation() <= register.generation());
        self.add_ages(&register.ages);
        let ages = std::mem::take(&mut self.notes.host.register.ages);
        self.notes.host.register = Register { ages, ..register };
        self.note_host();
    }

    pub fn set_due_age(&mut self, due_age: DueAge) {
        if due_age != self.notes.host.due_age {
            self.notes.host.due_age = due_age;
            self.note_host();
        }
    }

    pub fn set_proposal(&mut self, proposal: Register) {
        self.notes.host.proposal = Some(proposal);
        self.note_host();
    }

    /// Whether the disk names this incarnation of that host, so that no restart of this host can let
    /// an earlier one back in.
    pub fn has_saved(&self, host: NodeId, incarnation: Incarnation) -> bool {
        self.notes.host.register.incarnations.of(host) == incarnation
            && self.incarnations_written.get(&host).is_none_or(|&batch| self.is_logged(batch))
    }

    /// Whether the disk has all that this register says.
    pub fn has_saved_register(&self, register: &Register) -> bool {
        !register.differs_from(self.notes.register())
            && self.register_written.is_none_or(|batch| self.is_logged(batch))
    }

    fn note_host(&mut self) {
        self.note(Note::Host(Box::new(self.notes.host.clone())));
        if self.format < Format(4) && self.notes.due_age() != DueAge::default() {
            let (group, name) = due_age::AS_TABLET;
            self.put(&Record::Tablet(
                group,
                name,
                self.format.tagged(&self.notes.due_age()).into(),
            ));
        }
        // Its own past goes into the summary too, or damage to the note would make the disk seem old.
        let me = self.notes.me;
        for (incarnation, age) in self.notes.host.register.ages.of(me).iter() {
            self.unwritten_ages.note(me, incarnation, age);
        }
    }

    fn note(&mut self, note: Note) {
        self.put(&Record::Note(note));
    }

    /// Writes that these groups have been disbanded.
    pub fn add_tombstones(&mut self, now: Time, groups: Vec<GroupId>) {
        groups.iter().for_each(|group| _ = self.notes.tombstones.remove(group));
        self.put(&Record::Tombstones(groups));
        self.note_host();
        self.tombstones.get_or_insert((self.issued + 1, now));
    }

    /// Writes the tombstone of this host's replica of a group.
    pub fn add_tombstone(&mut self, now: Time, group: GroupId, tombstone: Tombstone) {
        self.notes.tombstones.entry(group).or_default().merge(tombstone);
        self.put_with_summary(&Record::Note(Note::Tombstone(group, tombstone)));
        self.note_host();
        self.tombstones.get_or_insert((self.issued + 1, now));
    }

    /// Writes all the tombstones again, given the `disbanded` groups, so that the older batches which
    /// hold them can be trimmed. Any doubt about lost groups must outlive those batches too.
    pub fn renew_tombstones(&mut self, now: Time, disbanded: Vec<GroupId>) {
        self.tombstones = None;
        self.repeat_doubt();
        self.add_tombstones(now, disbanded);
        self.repeat_replicas_tombstones();
    }

    fn repeat_replicas_tombstones(&mut self) {
        for (group, tombstone) in self.notes.tombstones.clone() {
            self.put_with_summary(&Record::Note(Note::Tombstone(group, tombstone)));
        }
    }

    /// Whether the batch that holds the tombstones is on disk and is older than `time`, so that
    /// they must be written again before the log can be trimmed.
    pub fn has_tombstones_before(&self, time: Time) -> bool {
        self.tombstones.is_some_and(|(batch, at)| at < time && self.is_logged(batch))
    }

    /// Adds a record about a group to the open batch, and returns that batch's number. `extent`
    /// says how far the group's log will reach once the record is saved, and is `None` if the
    /// record deletes the group. It also goes in the batch's summary, which survives the loss of
    /// the batch.
    fn write(&mut self, group: GroupId, record: &Record, extent: Option<Extent>) -> BatchNumber {
        self.put(record);
        match extent {
            Some(extent) => {
                self.extents.insert(group, extent);
                put_record(self.format, &mut self.open_summary, &Record::Reached(group, extent));
            }
            None => {
                self.extents.remove(&group);
                put_record(self.format, &mut self.open_summary, record);
            }
        }
        self.changed_since_inventory = true;
        self.is_aging |= self.notes.has_taken_part(group);
        self.open_groups.push(group);
        self.issued + 1
    }

    /// Gives the driver the records since the last call, as one batch.
    pub fn flush(&mut self, now: Time, out: &mut Outbox) {
        if std::mem::replace(&mut self.announced, self.adopted) < self.adopted {
            out.push(Effect::Adopt(self.adopted));
        }
        if !self.open.is_empty() {
            let (incarnation, age) = (self.notes.incarnation(), self.notes.age());
            let is_aging = std::mem::take(&mut self.is_aging);
            if is_aging {
                self.add_age(self.notes.me, incarnation, age.saturating_add(1));
            }
            self.write_ages();
            self.issued += 1;
            let newest = Stamp { run: self.notes.run, batch: self.issued };
            self.put_with_summary(&Record::Note(Note::Stamp(newest)));
            let marker = self.notes.mark(newest, is_aging || self.doubt.is_none());
            let (batch, bytes) = (self.issued, std::mem::take(&mut self.open));
            let groups = std::mem::take(&mut self.open_groups);
            self.unlogged_bytes += bytes.len();
            let age = (incarnation, self.notes.age());
            self.unlogged.push_back(Unlogged {
                batch,
                since: now,
                bytes: bytes.len(),
                groups,
                age,
            });
            let summary = std::mem::take(&mut self.open_summary);
            out.push(Effect::Log { batch, bytes, summary, marker });
        }
        if let Some((before, _)) = self.trim.take_if(|(_, after)| *after <= self.logged) {
            out.push(Effect::Trim { before });
        }
    }

    /// Notes that the batches up to `batch` are on disk, and adds the groups that had records in
    /// them to `waiting`.
    pub fn on_logged(&mut self, now: Time, batch: BatchNumber, waiting: &mut impl Extend<GroupId>) {
        let took = self.stalled_for(now).min(now - self.last_synced);
        (self.last_synced, self.last_syncs) = (now, [took, self.last_syncs[0]]);
        self.logged = self.logged.max(batch);
        while let Some(done) = self.unlogged.pop_front_if(|unlogged| unlogged.batch <= batch) {
            self.unlogged_bytes -= done.bytes;
            self.saved_age = done.age;
            waiting.extend(done.groups);
        }
    }

    /// The batch that holds the last record written.
    pub fn newest_batch(&self) -> BatchNumber {
        self.issued + u64::from(self.has_open_batch())
    }

    /// Whether any record has yet to be given to the driver.
    pub fn has_open_batch(&self) -> bool {
        !self.open.is_empty()
    }

    pub fn is_logged(&self, batch: BatchNumber) -> bool {
        batch <= self.logged
    }

    /// How long the oldest unsynced batch has been waiting.
    pub fn stalled_for(&self, now: Time) -> Duration {
        self.unlogged.front().map_or(Duration::ZERO, |oldest| now - oldest.since)
    }

    /// How long a sync takes at present. One slow sync that is over does not count.
    pub fn sync_time(&self, now: Time) -> Duration {
        self.last_syncs[0].min(self.last_syncs[1]).max(self.stalled_for(now))
    }

    /// Whether so much is waiting for the disk that no more should be accepted.
    pub fn is_backed_up(&self) -> bool {
        self.unlogged_bytes > UNLOGGED_BYTES_MAX
    }

    /// The groups whose last `Base` is from before `time`, and so keeps the log from being trimmed.
    /// A `Base` that is still waiting for the disk is left out, since another would only queue
    /// behind it.
    pub fn bases_before(&self, time: Time) -> impl Iterator<Item = GroupId> + '_ {
        let is_stale = move |&(batch, at): &(BatchNumber, Time)| at < time && self.is_logged(batch);
        self.bases.iter().filter(move |(_, base)| is_stale(base)).map(|(&group, _)| group)
    }

    /// Plans to trim the log up to the oldest `Base` that is still needed, once all that has been
    /// written so far is on disk.
    pub fn plan_trim(&mut self) {
        let bases = self.bases.values().chain(&self.tombstones).map(|base| base.0);
        let oldest = bases.chain(self.tablets.needed_from()).min();
        if let (None, Some(oldest)) = (self.trim, oldest) {
            self.trim = Some((oldest, self.newest_batch()));
        }
    }
}

/// The name of an entry, a checkpoint or a tablet in a batch. It is the same on every replica of the group.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Stored {
    pub group: GroupId,
    pub is_checkpoint: bool,
    pub index: u64,
    pub term: u64,
    /// A tablet has only this and its group.
    pub tablet: Option<Digest>,
}

/// Lists what a batch holds. Tests use it to damage several disks and still leave one copy of
/// everything.
pub fn contents(batch: &[u8]) -> Vec<Stored> {
    let mut all = Vec::new();
    for record in records(batch) {
        let at = |entries: &[Entry]| entries.iter().map(|entry| entry.at).collect::<Vec<_>>();
        let (group, checkpoint, entries) = match record {
            Record::Base(group, image) => (group, Some(image.checkpoint.at), at(&image.entries)),
            Record::Append(group, _, _, entries) => (group, None, at(&entries)),
            Record::Damaged(group, damage) => (group, None, damage.pieces.positions().collect()),
            Record::Tablet(group, name, _) if (group, name) != due_age::AS_TABLET => {
                let (is_checkpoint, index, term) = Default::default();
                all.push(Stored { group, is_checkpoint, index, term, tablet: Some(name) });
                continue;
            }
            _ => continue,
        };
        let stored = |is_checkpoint| {
            move |Position { term, index }| Stored {
                group,
                is_checkpoint,
                index,
                term,
                tablet: None,
            }
        };
        all.extend(
            checkpoint.map(stored(true)).into_iter().chain(entries.into_iter().map(stored(false))),
        );
    }
    all
}

/// The groups that a batch drops. What the disk had of them before is no longer a copy.
pub fn forgotten(batch: &[u8]) -> impl Iterator<Item = GroupId> {
    records(batch)
        .filter_map(|record| if let Record::Forget(group) = record { Some(group) } else { None })
}

fn records(batch: &[u8]) -> impl Iterator<Item = Record<'_>> {
    let records = frame::each(batch).flatten().flat_map(|it| Format::REHEARSAL.read_tagged(it));
    records.map(|(_, record)| record)
}

#[cfg(test)]
mod tests;
