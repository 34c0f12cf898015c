//! Tests of reading a write-ahead log that has lost batches, alone and together with other disks.

use super::*;
use crate::interface::Effect;
use crate::outbox::Outbox;
use crate::raft::log::{Body, Checkpoint, Image};
use crate::raft::members::{Change, Members};
use crate::recovery::answer::Tombstone;
use crate::recovery::damage::Pieces;
use crate::storage::wal::{Stored, Wal, contents};
use ironfield_protocol::{NodeId, Time};

const GROUP: GroupId = GroupId([1; _]);
const IDLE: GroupId = GroupId([2; _]);

fn at(term: u64, index: u64) -> Position {
    Position { term, index }
}

fn entry(at: Position) -> Entry {
    Entry { at, body: Body::Command(format!("{at:?}").into()) }
}

/// A log with a checkpoint at `start`, and no entries.
fn log_from(start: Position) -> Log {
    let members = Members { voters: vec![NodeId(1)], ..Members::default() };
    let (segments, state) = Default::default();
    let checkpoint = Checkpoint {
        tablets: Vec::new(),
        at: start,
        members,
        lineage: Default::default(),
        key_group: false,
        segments,
        state,
    };
    let hard_state = HardState { term: start.term, vote: 0, commit: start.index };
    Log::from_image(Image { hard_state, checkpoint, entries: Vec::new() }).unwrap()
}

/// A host's log with one batch for each record. Batch 0 has `IDLE`, and batch 1 founds `GROUP`.
struct Disk {
    wal: Wal,
    log: Log,
    /// Each batch, with its summary.
    batches: Vec<(Vec<u8>, Vec<u8>)>,
}

impl Disk {
    /// Batch `n` holds entry `n` of term 2, from 2 to `last`.
    fn with_entries_to(last: u64) -> Disk {
        let log = log_from(Position::FOUNDING);
        let mut disk = Disk { wal: Wal::default(), log, batches: Vec::new() };
        for group in [IDLE, GROUP] {
            disk.wal.base(Time::ZERO, group, &disk.log);
            disk.flush();
        }
        (2..=last).for_each(|index| disk.append(2, &[entry(at(2, index))]));
        disk
    }

    fn append(&mut self, term: u64, entries: &[Entry]) {
        let commit = entries.first().map_or(1, |first| first.at.index - 1);
        let hard_state = HardState { term, vote: 1, commit };
        self.wal.append(GROUP, &self.log, hard_state, entries);
        assert!(self.log.append(hard_state, entries.to_vec()));
        self.flush();
    }

    fn flush(&mut self) {
        let mut out = Outbox::default();
        self.wal.flush(Time::ZERO, &mut out);
        if let Some(Effect::Log { bytes, summary, .. }) = out.pop() {
            self.batches.push((bytes, summary));
        }
    }

    /// Restores the log without these batches. As on a real disk, a lost batch's summary is lost
    /// too if the next batch is.
    fn without(&self, lost: &[usize]) -> Restored {
        let mut restored = Restored::default();
        for (number, (bytes, summary)) in self.batches.iter().enumerate() {
            match (lost.contains(&number), lost.contains(&(number + 1))) {
                (false, _) => restored.batch(bytes),
                (true, false) => restored.summary(summary),
                (true, true) => restored.gap(),
            }
        }
        restored
    }

    fn read(&self, group: GroupId, lost: &[usize]) -> (Option<Log>, Option<Damage>) {
        self.without(lost).groups.remove(&group).unwrap().into_parts()
    }
}

fn assemble(disks: impl IntoIterator<Item = (Option<Log>, Option<Damage>)>) -> Option<Log> {
    let (mut pieces, mut logs) = (Pieces::default(), Vec::new());
    for (log, damage) in disks {
        pieces.merge(damage.unwrap_or_default().pieces);
        log.iter().for_each(|log| pieces.add_log(log));
        logs.extend(log);
    }
    pieces.assemble(&logs)
}

#[test]
fn a_hole_leaves_the_start_of_the_log_the_entries_behind_it_and_its_true_length() {
    let disk = Disk::with_entries_to(6);
    assert!(disk.read(GROUP, &[]).1.is_none());
    let (log, damage) = disk.read(GROUP, &[4]);
    let Damage { extent, pieces, .. } = damage.unwrap();
    assert_eq!(log.unwrap().last(), at(2, 3));
    assert_eq!(pieces.positions().collect::<Vec<_>>(), [at(2, 5), at(2, 6)]);
    assert_eq!(extent, Extent::of(&disk.log));
    assert!(disk.read(IDLE, &[4]).1.is_none(), "the summary says that it lost nothing");
}

#[test]
fn the_loss_of_the_newest_batch_is_known_be_it_an_entry_or_only_a_vote() {
    let mut disk = Disk::with_entries_to(4);
    assert_eq!(disk.read(GROUP, &[4]).1.unwrap().extent.last, at(2, 4));
    disk.append(7, &[]);
    assert_eq!(disk.read(GROUP, &[5]).1.unwrap().extent.term, 7);
}

#[test]
fn a_loss_with_no_summary_leaves_doubt_until_the_next_record_or_inventory() {
    let mut disk = Disk::with_entries_to(6);
    assert!(!disk.read(GROUP, &[3, 4]).1.unwrap().extent.open_ended);
    assert!(disk.read(IDLE, &[3, 4]).1.unwrap().extent.open_ended);
    for _ in 0..2 {
        disk.wal.take_inventory();
        disk.flush();
    }
    assert_eq!(disk.batches.len(), 8, "an idle host writes no second inventory");
    assert!(disk.read(IDLE, &[3, 4]).1.is_none());
    let (log, damage) = disk.read(IDLE, &[0, 1]);
    assert_eq!((log.is_none(), damage.unwrap().extent.last), (true, Position::FOUNDING));
}

#[test]
fn a_host_that_may_have_lost_a_whole_group_remembers_that_until_told_otherwise() {
    let mut disk = Disk::with_entries_to(2);
    assert!(
        disk.without(&[1, 2]).find_doubt().is_some() && disk.without(&[1]).find_doubt().is_none()
    );
    let unheard_of = GroupId([3; _]);
    for (may_lack_groups, newest) in [(true, 3), (false, 4)] {
        if may_lack_groups {
            disk.wal.begin_doubt()
        } else {
            disk.wal.end_doubt()
        }
        disk.wal.take_inventory();
        disk.flush();
        assert_eq!(disk.wal.doubt_about(unheard_of).is_some(), may_lack_groups);
        assert_eq!(disk.wal.doubt_about(GROUP), None);
        assert_eq!(disk.without(&[]).find_doubt().is_some(), may_lack_groups);
        assert!(
            disk.without(&[newest]).find_doubt().is_some(),
            "its summary, or the one before, says so"
        );
    }
}

#[test]
fn the_doubt_about_lost_groups_outlives_the_trim_that_renewed_tombstones_allow() {
    let mut disk = Disk::with_entries_to(2);
    disk.wal.begin_doubt();
    disk.wal.take_inventory();
    disk.flush();
    disk.batches.clear();
    disk.wal.renew_tombstones(Time::ZERO, Vec::new());
    disk.flush();
    assert!(disk.without(&[]).find_doubt().is_some());
}

#[test]
fn a_group_stays_forgotten_if_the_record_of_that_is_lost() {
    let mut disk = Disk::with_entries_to(2);
    assert!(disk.wal.holds(IDLE));
    disk.wal.forget(IDLE);
    disk.flush();
    assert!(!disk.wal.holds(IDLE));
    assert!(!disk.without(&[3]).groups.contains_key(&IDLE));
    disk.append(2, &[entry(at(2, 3))]);
    disk.wal.take_inventory();
    disk.flush();
    assert!(!disk.without(&[3, 4]).groups.contains_key(&IDLE));
}

#[test]
fn writing_a_damaged_log_out_again_keeps_every_piece_and_every_doubt() {
    for lost in [&[1][..], &[4], &[5, 6]] {
        let (log, damage) = Disk::with_entries_to(6).read(GROUP, lost);
        let mut next = Disk { batches: Vec::new(), ..Disk::with_entries_to(1) };
        next.wal.remains(Time::ZERO, GROUP, log.as_ref(), damage.as_ref());
        next.flush();
        let (log_again, damage_again) = next.read(GROUP, &[]);
        assert_eq!(log_again.map(|log| log.image()), log.map(|log| log.image()));
        assert_eq!(format!("{damage_again:?}"), format!("{damage:?}"));
        assert_eq!(next.read(GROUP, &[0]).1.unwrap().extent, damage.unwrap().extent);
    }
}

#[test]
fn three_damaged_disks_make_one_whole_log_as_far_as_each_piece_is_on_one() {
    let disk = Disk::with_entries_to(8);
    let of = |losses: [&[usize]; 3]| assemble(losses.map(|lost| disk.read(GROUP, lost)));
    let whole = of([&[1, 3, 8], &[1, 5, 8], &[3, 5, 7]]).unwrap();
    assert_eq!(whole.image().entries, disk.log.image().entries);
    assert_eq!(of([&[3, 6], &[6], &[4, 6]]).unwrap().last(), at(2, 5));
    assert!(of([&[1], &[1], &[1]]).is_none(), "no checkpoint is left");
}

#[test]
fn an_entry_that_was_overwritten_does_not_fill_the_hole_of_its_successor() {
    let deposed = Disk::with_entries_to(5);
    let mut disk = Disk::with_entries_to(5);
    (4..=6).for_each(|index| disk.append(3, &[entry(at(3, index))]));
    // Batch 6 held the entry that replaced entry 4 of term 2.
    let (log, damage) = disk.read(GROUP, &[6]);
    assert_eq!(damage.as_ref().unwrap().extent.last, at(3, 6));
    assert_eq!(assemble([(log, damage), deposed.read(GROUP, &[])]).unwrap().last(), at(2, 5));
    assert_eq!(disk.read(GROUP, &[]).0.unwrap().image(), disk.log.image());
}

#[test]
fn a_later_checkpoint_bridges_a_hole_and_an_earlier_one_is_preferred() {
    let (disk, later) = (Disk::with_entries_to(8), || (Some(log_from(at(2, 5))), None));
    let bridged = assemble([disk.read(GROUP, &[3]), later()]).unwrap();
    assert_eq!((bridged.checkpoint.at, bridged.last()), (at(2, 5), at(2, 8)));
    let whole = assemble([disk.read(GROUP, &[]), later()]).unwrap();
    assert_eq!((whole.checkpoint.at, whole.last()), (Position::FOUNDING, at(2, 8)));
    assert_eq!(whole.hard_state.commit, 1, "a commit index may belong to another branch");
}

#[test]
fn an_assembled_log_counts_all_but_its_last_change_of_members_as_committed() {
    for (changes_at, commit) in [(&[][..], 1), (&[3], 1), (&[3, 5], 3), (&[3, 5, 7], 5)] {
        let mut disk = Disk::with_entries_to(2);
        for index in 3..=8 {
            let mut entry = entry(at(2, index));
            if changes_at.contains(&index) {
                let change = Change::AddLearner(NodeId(index as u32), Default::default());
                entry.body = Body::Members(change);
            }
            disk.append(2, &[entry]);
        }
        let log = assemble([disk.read(GROUP, &[2]), disk.read(GROUP, &[3])]).unwrap();
        assert_eq!((log.last(), log.hard_state.commit), (at(2, 8), commit));
    }
}

#[test]
fn a_piece_that_does_not_follow_its_predecessor_is_refused() {
    let mut pieces = Pieces::default();
    pieces.add(at(2, 3), [entry(at(2, 5))]);
    pieces.add(at(2, NUMBER_MAX), [entry(at(2, NUMBER_MAX + 1))]);
    assert_eq!(pieces.positions().count(), 0);
}

#[test]
fn the_contents_of_a_batch_are_its_checkpoints_and_entries() {
    let mut disk = Disk::with_entries_to(4);
    let (log, damage) = disk.read(GROUP, &[3]);
    disk.wal.remains(Time::ZERO, GROUP, log.as_ref(), damage.as_ref());
    disk.flush();
    let stored = |is_checkpoint, term, index| Stored {
        group: GROUP,
        is_checkpoint,
        index,
        term,
        tablet: None,
    };
    assert_eq!(contents(&disk.batches[3].0), [stored(false, 2, 3)]);
    let rewritten = [stored(true, 1, 1), stored(false, 2, 2), stored(false, 2, 4)];
    assert_eq!(contents(&disk.batches[5].0), rewritten);
}

#[test]
fn a_log_is_proven_current_only_if_it_is_whole_and_reaches_the_marker() {
    let disk = Disk::with_entries_to(3);
    let is_current = |lost: &[usize], batch| {
        let mut restored = disk.without(lost);
        let newest = crate::Stamp { run: 0, batch };
        restored.marker(Some(Marker { newest, required: newest, by_founding: Vec::new() }));
        restored.notes.is_proven()
    };
    assert!(is_current(&[], 4));
    assert!(!is_current(&[], 5));
    assert!(!is_current(&[2], 4));
}

#[test]
fn a_checkpoint_says_how_far_its_group_had_come() {
    let (_, damage) = Disk::with_entries_to(3).read(IDLE, &[2, 3]);
    let founded = Extent::of(&log_from(Position::FOUNDING));
    assert_eq!(damage.unwrap().extent, Extent { open_ended: true, ..founded });
}

#[test]
fn segments_are_noted_and_a_format_that_is_too_new_is_refused() {
    let (mut restored, id) =
        (Restored::default(), SegmentId { group: GROUP, number: Default::default() });
    restored.segment(id);
    assert!(restored.segments.contains(&id) && restored.check(Format::FLOOR).is_ok());
    restored.adopted(Format::REHEARSAL);
    assert!(restored.check(Format::FLOOR).is_err());
}

/// Without it the host would pass for a voter that had never saved anything.
#[test]
fn a_dropped_replicas_tombstone_outlives_damage_to_its_batch() {
    let (mut disk, tombstone) = (Disk::with_entries_to(2), Tombstone { at: at(2, 2), term: 2 });
    disk.wal.forget(GROUP);
    disk.wal.add_tombstone(Time::ZERO, GROUP, tombstone);
    disk.flush();
    assert_eq!(disk.without(&[3]).notes.notes.tombstone(GROUP), Some(tombstone));
    disk.batches.clear();
    disk.wal.renew_tombstones(Time::ZERO, Vec::new());
    disk.flush();
    assert_eq!(disk.without(&[0]).notes.notes.tombstone(GROUP), Some(tombstone));
}

#[test]
fn a_tombstone_that_is_lost_with_its_summary_is_missed_or_comes_back_with_the_inventory() {
    let mut disk = Disk::with_entries_to(2);
    disk.wal.forget(GROUP);
    disk.wal.add_tombstone(Time::ZERO, GROUP, Tombstone { at: at(2, 2), term: 2 });
    disk.flush();
    disk.wal.base(Time::ZERO, IDLE, &log_from(Position::FOUNDING));
    disk.flush();
    let is_kept_or_missed = |mut restored: Restored| {
        restored.notes.notes.tombstone(GROUP).is_some()
            || restored.find_doubt().is_some_and(|doubt| doubt.is_damage)
    };
    assert!(is_kept_or_missed(disk.without(&[3, 4])));
    disk.wal.take_inventory();
    disk.flush();
    assert!(is_kept_or_missed(disk.without(&[3])));
    assert!(
        is_kept_or_missed(disk.without(&[3, 4])),
        "the host passes for one that never had the replica"
    );
}

/// No record is left of the replica, so nothing shows that it has been dropped.
#[test]
fn a_renewed_tombstone_that_is_lost_with_its_summary_comes_back_with_the_inventory() {
    let (mut disk, tombstone) = (Disk::with_entries_to(2), Tombstone { at: at(2, 2), term: 2 });
    disk.wal.add_tombstone(Time::ZERO, IDLE, tombstone);
    disk.wal.forget(IDLE);
    disk.wal.take_inventory();
    disk.flush();
    disk.batches.clear();
    disk.wal.renew_tombstones(Time::ZERO, Vec::new());
    (3..=4).for_each(|index| disk.append(2, &[entry(at(2, index))]));
    disk.wal.take_inventory();
    disk.flush();
    assert_eq!(disk.without(&[0, 1]).find_doubt(), None);
    for lost in [&[0, 1][..], &[0, 1, 2]] {
        assert_eq!(disk.without(lost).notes.notes.tombstone(IDLE), Some(tombstone));
    }
}
