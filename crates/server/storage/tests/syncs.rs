//! What the store reports saved has really been synced, by the plain disk that production uses.
//!
//! The imitated power cut of `Disk::with_faults` trusts the store's own list of what it synced.
//! These tests trust only system calls, as `platter` explains.

#![cfg(target_os = "linux")]

mod platter;

use ironfield_protocol::{GroupId, MatchId, NodeId};
use ironfield_server_storage::segment::{Block, SegmentId};
use ironfield_server_storage::wal::{Found, Wal};
use ironfield_server_storage::{DataDir, Disk};
use platter::{PLATTER, after_a_power_cut};
use tempfile::TempDir;

/// Reads a copy without remembering the syncs that reading it makes.
fn read_after_a_power_cut<T>(parent: &TempDir, read: impl FnOnce(&DataDir) -> T) -> T {
    let (copy, platter) = (after_a_power_cut(parent), PLATTER.take());
    let found = read(&open(&copy));
    PLATTER.set(platter);
    found
}

fn open(parent: &TempDir) -> DataDir {
    DataDir::open(&parent.path().join("data"), NodeId(1), Disk::default()).unwrap()
}

/// The log, with files of three frames each, and the numbers of the batches in it.
fn read_log(dir: &DataDir) -> (Wal, Vec<u64>) {
    let mut numbers = Vec::new();
    let wal = dir.recover().unwrap().replay(|found| match found {
        Found::Batch { number, .. } => numbers.push(number),
        lost => panic!("{lost:?}"),
    });
    (wal.unwrap().with_file_bytes(3 * 4096), numbers)
}

fn append(wal: &mut Wal) -> std::io::Result<()> {
    wal.append(&[wal.next_batch().to_le_bytes()])
}

fn assert_log_outlives_a_power_cut(parent: &TempDir, batches: std::ops::Range<u64>) {
    let found = read_after_a_power_cut(parent, |dir| read_log(dir).1);
    assert!(batches.clone().all(|batch| found.contains(&batch)), "{found:?} lacks {batches:?}");
}

#[test]
fn every_batch_is_synced_before_it_is_reported_saved_even_if_a_sync_fails() {
    for fails_after in 0..12 {
        let parent = tempfile::tempdir().unwrap();
        let mut wal = read_log(&open(&parent)).0;
        PLATTER.with_borrow_mut(|platter| platter.fails_after = Some(fails_after));
        let mut failures = 0;
        for _ in 0..12 {
            let kept = wal.next_batch().saturating_sub(2).max(1);
            failures += u32::from(append(&mut wal).is_err());
            assert_log_outlives_a_power_cut(&parent, kept..wal.next_batch());
            failures += u32::from(wal.trim(kept).is_err());
            assert_log_outlives_a_power_cut(&parent, kept..wal.next_batch());
        }
        assert_eq!(failures, 1, "a failed sync must be reported");
    }
}

#[test]
fn a_batch_that_a_killed_process_left_unsynced_is_synced_before_it_is_read_back() {
    // The sync that fails is that of the new file's name, or that of the batch.
    for fails_after in 0..2 {
        let parent = tempfile::tempdir().unwrap();
        let mut wal = read_log(&open(&parent)).0;
        PLATTER.with_borrow_mut(|platter| platter.fails_after = Some(fails_after));
        append(&mut wal).unwrap_err();
        let (wal, _) = read_log(&open(&parent));
        assert_eq!(wal.next_batch(), 1 + u64::from(fails_after));
        assert_log_outlives_a_power_cut(&parent, 1..wal.next_batch());
    }
}

#[test]
fn segments_and_small_files_are_synced_before_they_are_reported_saved() {
    let parent = tempfile::tempdir().unwrap();
    let (dir, id) = (open(&parent), SegmentId { group: GroupId([7; 6]), term: 2, count: 3 });
    let read_segment = |dir: &DataDir| dir.segments().read_raw(id).ok();
    let (room, turns) = (MatchId([1; 16]), &b"turns"[..]);
    dir.segments().write(id, [Block { room, first: 0, count: 1, turns, reports: &[] }]).unwrap();
    let file = read_after_a_power_cut(&parent, read_segment).expect("it was reported saved");

    dir.segments().delete(id).unwrap();
    drop(dir);
    let dir = open(&parent);
    assert_eq!(read_after_a_power_cut(&parent, read_segment), None);
    dir.segments().install(id, &file).unwrap();
    assert_eq!(read_after_a_power_cut(&parent, read_segment), Some(file));

    assert_eq!(dir.load("note").unwrap(), None);
    for note in [b"old", b"new"] {
        dir.save("note", note).unwrap();
        assert_eq!(read_after_a_power_cut(&parent, |dir| dir.load("note").unwrap()).unwrap(), note);
    }
}

#[test]
fn a_long_frame_reaches_the_disk_in_pieces_and_is_saved_only_if_they_all_do() {
    let batch = vec![0xff; 14 << 20];
    for fails_after in 0..5 {
        let parent = tempfile::tempdir().unwrap();
        let mut wal = read_log(&open(&parent)).0;
        append(&mut wal).unwrap();
        PLATTER.with_borrow_mut(|platter| platter.fails_after = Some(fails_after));
        assert_eq!(wal.append(&[&batch]).is_ok(), fails_after == 4, "it takes four syncs");
        let found = read_after_a_power_cut(&parent, |dir| read_log(dir).1);
        assert_eq!(found, Vec::from_iter(1..wal.next_batch()));
    }
}
