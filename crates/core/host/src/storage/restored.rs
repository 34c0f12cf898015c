//! Reading the write-ahead log back at a start.
//!
//! None of it is trusted until `recovery` has asked the peers. The work here is to keep every entry
//! that survived, even behind a hole, and to know for each group how much is missing.

use crate::group::state::read_checkpoint;
use crate::ids::SegmentId;
use crate::raft::log::{Entry, HardState, Log};
use crate::raft::position::{NUMBER_MAX, Position};
use crate::recovery::damage::{Damage, Extent};
use crate::storage::doubt::{Doubt, Loss};
use crate::storage::due_age;
use crate::storage::notes::{FoundNotes, Marker, Note};
use crate::storage::wal::Record;
use bytes::Bytes;
use ironfield_protocol::format::{Format, FormatError, Unreadable};
use ironfield_protocol::{Digest, GroupId, frame};
use std::collections::{BTreeMap, BTreeSet};

/// What has been read of one group so far.
#[derive(Default)]
pub(crate) struct Found {
    /// The group's log, as far as its records fit together.
    log: Option<Log>,
    rest: Damage,
}

impl Found {
    /// Takes a newer start of the log. The entries beyond it that were found so far are kept as
    /// pieces, in case the records that repeat them are damaged.
    fn begin_again(&mut self, log: Log) {
        if let Some(older) = &self.log {
            let from = older.checkpoint.at.index.max(log.checkpoint.at.index);
            self.rest.pieces.add(older.before(from + 1), older.after(from).cloned());
        }
        self.rest.pieces.drop_up_to(log.checkpoint.at.index);
        self.rest.checkpoints.incomplete.clear();
        self.rest.extent = Extent::of(&log);
        self.log = Some(log);
    }

    fn append(&mut self, hard_state: HardState, previous: Position, entries: Vec<Entry>) {
        let last = entries.last().map_or(previous, |entry| entry.at);
        let HardState { term, commit, .. } = hard_state;
        self.rest.extent = Extent { term, last, commit, open_ended: false };
        let log = self.log.as_mut().filter(|log| log.contains(previous) && term <= NUMBER_MAX);
        if !log.is_some_and(|log| log.append(hard_state, entries.clone())) {
            self.rest.pieces.add(previous, entries);
        }
    }

    fn is_whole(&self) -> bool {
        let extent = self.rest.extent;
        let covers =
            |log: &Log| !extent.may_exceed(log.last()) && extent.term <= log.hard_state.term;
        self.log.as_ref().is_some_and(covers)
    }

    /// The intact part of the log, and the damage if there was or may have been more of it.
    pub(crate) fn into_parts(self) -> (Option<Log>, Option<Damage>) {
        let is_damaged = !self.is_whole();
        (self.log, is_damaged.then_some(self.rest))
    }
}

/// What a host finds on its disk at a start. The driver fills it in and passes it to
/// [`Host::new`](crate::Host::new).
#[derive(Default)]
pub struct Restored {
    pub(crate) groups: BTreeMap<GroupId, Found>,
    pub(crate) segments: BTreeSet<SegmentId>,
    pub(crate) tombstones: Vec<GroupId>,
    pub(crate) tablets: BTreeMap<GroupId, BTreeMap<Digest, Bytes>>,
    /// The doubt that the host had when it last wrote.
    doubt: Option<Doubt>,
    /// Set if batches were lost without a trace since the last list of groups, and no start has
    /// taken that into its doubt.
    has_lost_track: bool,
    pub(crate) notes: FoundNotes,
    /// The newest format that this host had adopted, and the newest that it had used.
    pub(crate) adopted: Format,
    pub(crate) in_use: Format,
    /// The error for the first record that this build could not read, if any.
    unreadable: Option<FormatError>,
}

impl Restored {
    /// Adds the next batch, or the records that are left of it. Batches must come oldest first, and
    /// [`summary`](Self::summary) or [`gap`](Self::gap) must follow those that lack a record.
    pub fn batch(&mut self, bytes: &[u8]) {
        for record in frame::each(bytes) {
            // The record passed its checksum, so what cannot be read here is not damage.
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

    /// Notes that the data directory is marked as needing this format.
    pub fn adopted(&mut self, format: Format) {
        self.adopted = self.adopted.max(format);
    }

    /// The newest format that this disk says its host has adopted.
    pub fn adopted_format(&self) -> Format {
        self.adopted
    }

    /// Checks that a host which speaks formats up to `newest` can read all of this.
    pub(crate) fn check(&self, newest: Format) -> Result<(), Unreadable> {
        let readable = self.unreadable.map_or(newest.can_read(self.adopted), Err);
        readable.map_err(|why| why.in_reading("the write-ahead log"))?;
        let mut logs =
            self.groups.iter().filter_map(|(&id, found)| Some((id, found.log.as_ref()?)));
        logs.try_for_each(|(id, log)| read_checkpoint(id, &log.checkpoint, newest).map(drop))
    }

    /// Adds the summary of the latest batches, which have lost some or all of their records.
    pub fn summary(&mut self, bytes: &[u8]) {
        self.notes.gap();
        self.batch(bytes);
    }

    /// Notes that the latest batches have lost some or all of their records, and their summaries.
    pub fn gap(&mut self) {
        self.leave_logs_open_ended();
        self.has_lost_track = true;
        self.notes.gap();
    }

    fn leave_logs_open_ended(&mut self) {
        self.groups.values_mut().for_each(|found| found.rest.extent.open_ended = true);
    }

    /// Decides, once everything has been read, whether the host starts in doubt. If the disk is old,
    /// each of its logs may have come further.
    pub(crate) fn find_doubt(&mut self) -> Option<Doubt> {
        let is_old = self.notes.is_behind_its_marker();
        if is_old {
            self.leave_logs_open_ended();
        }
        let is_damage = self.has_lost_track || self.doubt.as_ref().is_some_and(|it| it.is_damage);
        let has_forgotten = is_old || self.has_lost_track;
        let loss = if has_forgotten { Loss::BeforeTheDoubt } else { Loss::Unconfirmed };
        let is_new = has_forgotten || self.notes.is_blank();
        let mut earlier = self.doubt.clone();
        earlier.iter_mut().for_each(|doubt| doubt.may_be_restored |= !self.notes.is_proven());
        is_new.then(|| Doubt { is_damage, loss, ..Doubt::default() }).or(earlier)
    }

    /// Adds the marker that an earlier run on this machine left, if the driver has found one.
    pub fn marker(&mut self, marker: Option<Marker>) {
        self.notes.marker = marker;
    }

    /// Whether the marker shows that this disk is the one that the host last ran on, and not a backup of it.
    pub fn is_proven(&self) -> bool {
        self.notes.is_proven()
    }

    /// Whether the marker shows that it is a backup.
    pub fn is_old(&self) -> bool {
        self.notes.is_behind_its_marker()
    }

    /// Notes that this segment's file is on the disk.
    pub fn segment(&mut self, id: SegmentId) {
        self.segments.insert(id);
    }

    fn group(&mut self, group: GroupId) -> &mut Found {
        self.groups.entry(group).or_default()
    }

    fn record(&mut self, record: Record) {
        match record {
            Record::Base(group, image) => {
                let Some(mut log) = Log::from_image(*image) else { return };
                if log
                    .checkpoint
                    .fill_in_tablets(|name| self.tablets.get(&group)?.get(&name).cloned())
                {
                    self.group(group).begin_again(log);
                } else {
                    let rest = &mut self.group(group).rest;
                    rest.extent = Extent::of(&log);
                    log.checkpoint.leave_out_tablets(|_| true);
                    rest.checkpoints.incomplete.insert(log.checkpoint.at, log.image());
                }
            }
            Record::Tablet(group, name, bytes) if (group, name) == due_age::AS_TABLET => {
                match Format::REHEARSAL.read_tagged(&bytes) {
                    Ok((_, due_age)) => self.notes.notes.host.due_age = due_age,
                    Err(why) => self.unreadable = self.unreadable.or(Some(why)),
                }
            }
            Record::Tablet(group, name, bytes) => {
                self.tablets.entry(group).or_default().entry(name).or_insert(bytes);
            }
            Record::Append(group, hard_state, previous, entries) => {
                self.group(group).append(hard_state, previous, entries.into_owned());
            }
            Record::Adopted(format) => self.adopted(format),
            Record::Note(note) => {
                self.has_lost_track &= !matches!(note, Note::Unproven);
                self.notes.note(note);
            }
            Record::Tombstones(groups) => self.tombstones.extend(groups),
            Record::Forget(group) => {
                self.groups.remove(&group);
                self.notes.notes.forget(group);
            }
            Record::Damaged(group, damage) => {
                let (rest, damage) = (&mut self.group(group).rest, damage.into_owned());
                rest.extent = damage.extent;
                rest.pieces.merge(damage.pieces);
            }
            Record::Reached(group, extent) => self.group(group).rest.extent = extent,
            Record::Doubt(doubt) => self.doubt = Some(doubt),
            Record::Inventory(extents, doubt) => {
                // A host in doubt may have been unable to read what can be read now.
                self.groups.retain(|group, _| doubt.is_some() || extents.contains_key(group));
                (self.doubt, self.has_lost_track) = (doubt, false);
                for (group, extent) in extents {
                    self.group(group).rest.extent = extent;
                }
            }
        }
    }
}

#[cfg(test)]
mod tests;
