//! The notes that a host writes in its write-ahead log for its next start, and what that start
//! concludes from them.

use crate::cell::decisions::Decisions;
use crate::ids::BatchNumber;
use crate::recovery::restart::peers::{Incarnation, Incarnations};
use crate::recovery::restart::standing::Standing;
use ironfield_protocol::GroupId;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// Names one batch of one run of a host.
///
/// The driver keeps the marker of the newest synced batch in storage that outlives the process, is
/// lost with the machine's memory, and is no part of any backup. It must store the marker *before*
/// it reports the batch as logged, so that nothing is ever promised from a batch beyond it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Marker {
    /// The run's [`Config::seed`](crate::Config::seed), which differs at every start.
    pub run: u64,
    pub batch: BatchNumber,
}

/// One note in the write-ahead log.
#[derive(Serialize, Deserialize)]
pub enum Note {
    /// The name of a batch. It is the last record of every batch.
    Stamp(Marker),
    /// A replica's standing. It follows each `Base` of that group, and is written again when it
    /// changes.
    Standing(GroupId, Standing),
    /// The host's own note. It follows every `Base`, so that no trim removes the last copy, and is
    /// written again when it changes.
    Host(HostNote),
}

/// What a host remembers that belongs to no group.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HostNote {
    pub incarnation: Incarnation,
    pub peers: Incarnations,
    pub decisions: Decisions,
}

/// The notes of a running host, as they were last written.
#[derive(Default)]
pub struct Notes {
    pub run: u64,
    pub host: HostNote,
    pub standings: BTreeMap<GroupId, Standing>,
}

impl Notes {
    pub fn standing(&self, group: GroupId) -> Standing {
        self.standings.get(&group).copied().unwrap_or_default()
    }
}

/// The notes that are found while the log is read at a start.
#[derive(Default)]
pub struct FoundNotes {
    pub marker: Option<Marker>,
    host: HostNote,
    standings: BTreeMap<GroupId, Standing>,
    /// The last batch of each run of the newest incarnation.
    reached: BTreeMap<u64, BatchNumber>,
    last_stamp: Option<Marker>,
}

impl FoundNotes {
    pub fn note(&mut self, note: Note) {
        match note {
            Note::Stamp(stamp) => {
                let follows = |last: Marker| last.run == stamp.run && last.batch + 1 == stamp.batch;
                if stamp.batch != 1 && self.last_stamp.is_some_and(|last| !follows(last)) {
                    // Files from two different histories of this disk have been put together.
                    self.gap();
                }
                self.reached.insert(stamp.run, stamp.batch);
                self.last_stamp = Some(stamp);
            }
            Note::Standing(group, standing) => _ = self.standings.insert(group, standing),
            Note::Host(host) => {
                if host.incarnation.id != self.host.incarnation.id {
                    // The host ran on without an earlier run's marker, which is therefore stale.
                    self.reached.clear();
                }
                self.host = host;
            }
        }
    }

    /// Notes that something is missing from the log here, so that nothing before this point proves
    /// anything.
    pub fn gap(&mut self) {
        self.standings.clear();
        self.reached.clear();
        self.last_stamp = None;
    }

    /// Compares the log with the marker, and returns the notes that the run `run` begins with.
    /// `is_whole` tells which groups have an unbroken log.
    pub fn conclude(mut self, run: u64, is_whole: impl Fn(GroupId) -> bool) -> Notes {
        // The disk may hold more than the marker names, if the process died between a sync and
        // storing the marker. Nothing was promised from those batches, so they do not matter.
        let is_on_disk = |marker: Marker| self.reached.get(&marker.run) >= Some(&marker.batch);
        let matches = self.marker.is_some_and(is_on_disk);
        match (self.marker, matches) {
            (_, true) => tracing::info!("the restart marker proves that the disk is current"),
            (None, _) => tracing::info!("no restart marker: this is a first start or a reboot"),
            (Some(_), _) => {
                cov_mark::hit!(marker_is_ahead_of_the_disk);
                tracing::warn!("the disk lacks what this host last saved: it is old or damaged");
            }
        }
        self.standings.retain(|&group, _| is_whole(group));
        // The result is written back to the disk. Otherwise an old disk would pass at its second
        // start, when the marker matches it again.
        self.standings.values_mut().for_each(|standing| standing.current &= matches);
        let id = if matches { self.host.incarnation.id } else { run };
        self.host.incarnation = Incarnation { id, inherited: matches };
        Notes { run, host: self.host, standings: self.standings }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const GROUP: GroupId = GroupId([7; _]);

    /// One batch in which a replica of `incarnation` is current.
    fn batch(found: &mut FoundNotes, incarnation: u64, run: u64, batch: BatchNumber) {
        let incarnation = Incarnation { id: incarnation, inherited: false };
        found.note(Note::Standing(GROUP, Standing::CURRENT));
        found.note(Note::Host(HostNote { incarnation, ..HostNote::default() }));
        found.note(Note::Stamp(Marker { run, batch }));
    }

    /// Whether a disk with these batches (incarnation, run, number) passes against this marker.
    fn passes(batches: &[(u64, u64, BatchNumber)], run: u64, number: BatchNumber) -> bool {
        let marker = Some(Marker { run, batch: number });
        let mut found = FoundNotes { marker, ..FoundNotes::default() };
        batches.iter().for_each(|&(life, run, number)| batch(&mut found, life, run, number));
        found.conclude(99, |_| true).standing(GROUP).current
    }

    #[test]
    fn a_disk_passes_only_if_it_holds_the_batch_that_the_marker_names() {
        assert!(passes(&[(1, 1, 1), (1, 1, 2)], 1, 2));
        assert!(!passes(&[(1, 1, 1)], 1, 2));
        assert!(!passes(&[], 1, 1));
        assert!(!passes(&[(1, 1, 1), (1, 1, 2)], 2, 1), "another run's batch of the same number");
    }

    #[test]
    fn a_crash_between_a_sync_and_the_marker_costs_nothing() {
        assert!(passes(&[(1, 1, 1), (1, 1, 2)], 1, 1));
        assert!(passes(&[(1, 1, 1), (1, 2, 1)], 1, 1), "in the first sync of the next run");
    }

    #[test]
    fn a_marker_is_stale_once_the_disk_has_run_without_it() {
        assert!(!passes(&[(1, 1, 1), (2, 2, 1), (2, 2, 2)], 1, 1));
    }

    #[test]
    fn a_log_pieced_together_from_two_histories_does_not_pass() {
        assert!(!passes(&[(1, 1, 1), (1, 1, 2), (1, 2, 3)], 2, 3));
    }

    #[test]
    fn a_gap_voids_the_proof_until_the_replica_is_written_out_again() {
        for (rewritten, current) in [(false, false), (true, true)] {
            let marker = Some(Marker { run: 1, batch: 3 });
            let mut found = FoundNotes { marker, ..FoundNotes::default() };
            batch(&mut found, 1, 1, 1);
            found.gap();
            match rewritten {
                true => batch(&mut found, 1, 1, 3),
                false => found.note(Note::Stamp(Marker { run: 1, batch: 3 })),
            }
            assert_eq!(found.conclude(99, |_| true).standing(GROUP).current, current);
        }
    }
}
