//! The notes that a host writes in its write-ahead log for its next start, and how that start
//! decides whether it has forgotten anything.
//!
//! Nothing on a disk can prove that the disk is whole, because the proof would be rolled back with
//! it. So the log is compared with a [`Marker`] that is kept in the machine's memory. If they match
//! and the log has no damage, the run inherits its incarnation, and otherwise it begins a new one.
//! `journal/safe-restart.md` has the argument for why an old disk cannot pass.

use crate::cell::ages::{Age, INCARNATIONS_KEPT};
use crate::cell::incarnation::Incarnation;
use crate::cell::register::Register;
use crate::ids::BatchNumber;
use crate::recovery::answer::Tombstone;
use crate::recovery::caveats::Caveats;
use crate::storage::due_age::DueAge;
use ironfield_protocol::format::OptionalSince;
use ironfield_protocol::{FoundingId, GroupId, Link, MatchId, NodeId, TurnNumber};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// How many foundings a marker remembers. A disk of any other passes as after a reboot.
const FOUNDINGS_KEPT: usize = 16;

/// Names one batch of one run of a host.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stamp {
    /// The run's [`Config::seed`](crate::Config::seed), which differs at every start.
    pub run: u64,
    pub batch: BatchNumber,
}

impl Stamp {
    /// Batches are numbered from 1, so every disk has come this far.
    const NONE: Stamp = Stamp { run: 0, batch: 0 };
}

/// How far a host's log has come.
///
/// The driver keeps the marker of the newest synced batch in storage that outlives the process, is
/// lost with the machine's memory, and is no part of any backup. It must store the marker *before*
/// it reports the batch as logged, so that nothing is ever promised from a batch beyond it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Marker {
    pub newest: Stamp,
    /// A disk that lacks both this batch and the newest is old. While a host is in doubt, only a batch that
    /// adds to its age replaces it. So a run on the wrong disk does not make the right one seem old. If that
    /// was the first run since a reboot, any disk passes as it would have then, and its groups hold.
    pub required: Stamp,
    /// The last batch that was required in each founding, with the latest last. A disk of one of those needs
    /// that batch in place of `required`, since what its host has saved in another cell is no loss to its own.
    pub by_founding: Vec<(FoundingId, Stamp)>,
}

/// One note in the write-ahead log.
#[derive(Serialize, Deserialize)]
pub enum Note {
    /// The name of a batch. It is the last record of every batch, and of its summary.
    Stamp(Stamp),
    /// A run has begun without a proof. No marker from before this note matches the disk any more,
    /// and no damage before it counts against the new incarnation.
    Unproven,
    /// It follows every `Base`, so that no trim removes the last copy, and is written again when it
    /// changes.
    Host(Box<HostNote>),
    /// The replica last took part in its group under this incarnation. It follows each `Base`.
    TookPart(GroupId, Incarnation),
    Tombstone(GroupId, Tombstone),
    /// An age to add to the register, this host's own or a peer's. It is in the summary too.
    Aged(NodeId, Incarnation, Age),
    /// The replica's caveats. It follows each `Base`, and is written again when they change.
    Caveats(GroupId, Caveats),
    /// The last turns that players have confirmed to a sealed replica. It follows each `Base`.
    Witnessed(GroupId, Witnessed),
}

/// How many turns the players of each room have shown to be committed, and the link of the last.
pub type Witnessed = BTreeMap<MatchId, (TurnNumber, Link)>;

/// What a host remembers that belongs to no group.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct HostNote {
    pub incarnation: Incarnation,
    pub register: Register,
    /// A register with a new key group, which this host proposes until it hears of one.
    pub proposal: Option<Register>,
    /// The incarnation that last heard from a witness that the disk is old. It has made up for
    /// whatever the earlier ones saved.
    pub owned_up: Incarnation,
    /// The last batch of each of the latest runs before this one.
    pub earlier_runs: Vec<Stamp>,
    #[serde(default, with = "OptionalSince::<4>")]
    pub due_age: DueAge,
}

/// What the notes of a running host say, as they were last written.
#[derive(Default)]
pub struct Notes {
    pub(super) me: NodeId,
    pub(super) run: u64,
    /// The [`Marker::required`] of the last batch, which an earlier run may have written.
    required: Option<Stamp>,
    by_founding: Vec<(FoundingId, Stamp)>,
    pub(super) host: HostNote,
    pub(super) took_part: BTreeMap<GroupId, Incarnation>,
    pub(super) caveats: BTreeMap<GroupId, Caveats>,
    pub(crate) witnessed: BTreeMap<GroupId, Witnessed>,
    pub(crate) tombstones: BTreeMap<GroupId, Tombstone>,
}

impl Notes {
    /// The marker of the batch `newest`. `is_required` says whether a disk that lacks the batch is old.
    pub(super) fn mark(&mut self, newest: Stamp, is_required: bool) -> Marker {
        if let (true, Some(founding)) = (is_required, self.host.register.founding) {
            self.by_founding.retain(|it| it.0 != founding);
            self.by_founding.push((founding, newest));
            self.by_founding.drain(..self.by_founding.len().saturating_sub(FOUNDINGS_KEPT));
        }
        self.required = is_required.then_some(newest).or(self.required);
        let required = self.required.unwrap_or(Stamp::NONE);
        Marker { newest, required, by_founding: self.by_founding.clone() }
    }

    pub fn incarnation(&self) -> Incarnation {
        self.host.incarnation
    }

    /// The age of the present incarnation, with the batches that are still to be synced.
    pub fn age(&self) -> Age {
        self.host.register.ages.of(self.me).age_of(self.host.incarnation)
    }

    pub fn due_age(&self) -> DueAge {
        self.host.due_age
    }

    pub fn owned_up(&self) -> Incarnation {
        self.host.owned_up
    }

    pub fn register(&self) -> &Register {
        &self.host.register
    }

    pub fn proposal(&self) -> Option<&Register> {
        self.host.proposal.as_ref()
    }

    /// Whether this host's replica has taken part in the group under the present incarnation.
    pub fn has_taken_part(&self, group: GroupId) -> bool {
        self.took_part.get(&group) == Some(&self.host.incarnation)
    }

    /// The earliest incarnation in which some replica last took part.
    pub fn oldest_incarnation_needed(&self) -> Incarnation {
        self.took_part.values().copied().min().unwrap_or(self.host.incarnation)
    }

    /// Whether the replica last took part so many incarnations ago that no witness could show it to be old.
    pub fn is_beyond_witnesses(&self, group: GroupId) -> bool {
        let horizon = self.host.register.ages.of(self.me).horizon();
        self.took_part.get(&group).is_some_and(|&last| last < horizon)
            && !self.has_taken_part(group)
    }

    pub fn caveats(&self, group: GroupId) -> Caveats {
        self.caveats.get(&group).cloned().unwrap_or_default()
    }

    pub fn hold_from(&self, group: GroupId) -> u64 {
        self.caveats.get(&group).map_or(0, |caveats| caveats.hold_from)
    }

    pub(super) fn forget(&mut self, group: GroupId) {
        self.took_part.remove(&group);
        self.caveats.remove(&group);
        self.witnessed.remove(&group);
    }

    pub fn tombstone(&self, group: GroupId) -> Option<Tombstone> {
        self.tombstones.get(&group).copied()
    }
}

/// The notes that are found while the log is read at a start.
#[derive(Default)]
pub struct FoundNotes {
    pub marker: Option<Marker>,
    pub notes: Notes,
    /// The last batch of each run, since the last one that began without a proof.
    reached: BTreeMap<u64, BatchNumber>,
    /// Whether anything has been lost since that run began.
    has_gap: bool,
    last_stamp: Option<Stamp>,
}

impl FoundNotes {
    pub fn note(&mut self, note: Note) {
        let notes = &mut self.notes;
        match note {
            Note::Stamp(stamp) => {
                let follows = |last: Stamp| last.run == stamp.run && last.batch + 1 == stamp.batch;
                // Otherwise files from two different histories of this disk have been put together.
                self.has_gap |= stamp.batch != 1 && !self.last_stamp.is_none_or(follows);
                self.reached.insert(stamp.run, stamp.batch);
                self.last_stamp = Some(stamp);
            }
            Note::Unproven => {
                self.reached.clear();
                self.has_gap = false;
            }
            Note::Host(mut host) => {
                // A run that could not read the earlier notes may have known less.
                host.register.merge(std::mem::take(&mut notes.host.register));
                notes.host = *host;
            }
            Note::Aged(host, incarnation, age) => {
                notes.host.register.ages.note(host, incarnation, age);
            }
            Note::TookPart(group, incarnation) => _ = notes.took_part.insert(group, incarnation),
            Note::Caveats(group, caveats) => {
                notes.caveats.entry(group).or_default().merge(&caveats);
            }
            Note::Witnessed(group, witnessed) => _ = notes.witnessed.insert(group, witnessed),
            Note::Tombstone(group, tombstone) => {
                notes.tombstones.entry(group).or_default().merge(tombstone);
            }
        }
    }

    /// Notes that something is missing from the log here.
    pub fn gap(&mut self) {
        self.has_gap = true;
    }

    /// Whether the log has nothing at all, as that of a new host or a wiped one.
    pub fn is_blank(&self) -> bool {
        self.last_stamp.is_none()
    }

    /// Whether the marker requires a batch of which the log has no trace, not even a summary.
    pub fn is_behind_its_marker(&self) -> bool {
        self.marker.as_ref().is_some_and(|marker| {
            !self.has_a_trace_of(marker.newest) && !self.has_a_trace_of(self.required_by(marker))
        })
    }

    /// The batch that the marker requires of this disk. It knows nothing of a founding in which its host has
    /// not run since the reboot.
    fn required_by(&self, marker: &Marker) -> Stamp {
        let Some(founding) = self.notes.host.register.founding else { return marker.required };
        marker.by_founding.iter().find(|it| it.0 == founding).map_or(Stamp::NONE, |it| it.1)
    }

    fn has_a_trace_of(&self, stamp: Stamp) -> bool {
        let mut ends = self.notes.host.earlier_runs.iter().chain(&self.last_stamp);
        stamp == Stamp::NONE
            || ends.any(|end| end.run == stamp.run && end.batch >= stamp.batch)
            || self.reached.get(&stamp.run) >= Some(&stamp.batch)
    }

    /// The notes with which the run `run` of host `me` begins.
    pub fn into_notes(mut self, me: NodeId, run: u64) -> Notes {
        let runs = &mut self.notes.host.earlier_runs;
        runs.extend(self.last_stamp);
        runs.drain(..runs.len().saturating_sub(INCARNATIONS_KEPT));
        let required = self.marker.as_ref().map(|marker| self.required_by(marker));
        let by_founding = self.marker.map(|marker| marker.by_founding).unwrap_or_default();
        Notes { me, run, required, by_founding, ..self.notes }
    }

    /// Whether the log holds everything that its last incarnation ever promised.
    pub fn is_proven(&self) -> bool {
        // The disk may hold more than the marker names, if the process died between a sync and
        // storing the marker. Nothing was promised from those batches, so they do not matter.
        let is_on_disk =
            |Marker { newest, .. }: &Marker| self.reached.get(&newest.run) >= Some(&newest.batch);
        self.marker.as_ref().is_some_and(is_on_disk) && !self.has_gap
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// What a start finds, in order: the batch of this number of this run, the start of a run that
    /// had no proof, or damage.
    enum Found {
        Batch(u64, BatchNumber),
        Unproven,
        Gap,
    }
    use Found::*;

    /// Whether a disk passes against the marker of this batch of this run.
    fn passes(disk: &[Found], run: u64, batch: BatchNumber) -> bool {
        let newest = Stamp { run, batch };
        let marker = Some(Marker { newest, required: newest, by_founding: Vec::new() });
        let mut notes = FoundNotes { marker, ..FoundNotes::default() };
        for found in disk {
            match *found {
                Batch(run, batch) => notes.note(Note::Stamp(Stamp { run, batch })),
                Unproven => notes.note(Note::Unproven),
                Gap => notes.gap(),
            }
        }
        notes.is_proven()
    }

    #[test]
    fn a_disk_passes_only_if_it_holds_the_batch_that_the_marker_names() {
        assert!(passes(&[Batch(1, 1), Batch(1, 2)], 1, 2));
        assert!(!passes(&[Batch(1, 1)], 1, 2));
        assert!(!passes(&[], 1, 1));
        assert!(!passes(&[Batch(1, 1), Batch(1, 2)], 2, 1), "another run's batch of that number");
    }

    #[test]
    fn a_crash_between_a_sync_and_the_marker_costs_nothing() {
        assert!(passes(&[Batch(1, 1), Batch(1, 2)], 1, 1));
        assert!(passes(&[Batch(1, 1), Batch(2, 1)], 1, 1), "in the first sync of the next run");
    }

    #[test]
    fn a_marker_is_stale_once_the_disk_has_run_without_it() {
        assert!(!passes(&[Batch(1, 1), Unproven, Batch(2, 1), Batch(2, 2)], 1, 1));
    }

    #[test]
    fn a_log_pieced_together_from_two_histories_does_not_pass() {
        assert!(!passes(&[Batch(1, 1), Batch(1, 2), Batch(2, 3)], 2, 3));
    }

    #[test]
    fn damage_voids_the_proof_unless_it_is_from_before_the_incarnation() {
        assert!(!passes(&[Batch(1, 1), Gap, Batch(1, 2)], 1, 2));
        assert!(passes(&[Batch(1, 1), Gap, Unproven, Batch(2, 1)], 2, 1));
    }
}
