//! The log gives back what was saved, or says which batches it has lost.

use ironfield_protocol::{Mismatch, NodeId, frame};
use ironfield_server_storage::wal::{Found, Wal};
use ironfield_server_storage::{DataDir, Disk, OpenError, Switches};
use std::fs;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};

const PAGE: usize = 4096;

/// Batches from this number on have three records, and earlier ones have one.
const THREEFOLD_FROM: u64 = 128;

#[derive(Debug, Default, PartialEq)]
struct Read {
    batches: Vec<u64>,
    /// What is left of the batches in damaged frames, one after another.
    remains: Vec<u8>,
    gaps: Vec<Range<u64>>,
    summaries: Vec<(Range<u64>, Vec<u8>)>,
}

fn read(batches: impl IntoIterator<Item = u64>, gap: Option<Range<u64>>) -> Read {
    Read {
        batches: batches.into_iter().collect(),
        gaps: gap.into_iter().collect(),
        ..Read::default()
    }
}

fn batch(number: u64) -> Vec<u8> {
    let count = if number < THREEFOLD_FROM { 1 } else { 3 };
    (0..count).flat_map(|index| record(number, index)).collect()
}

fn record(batch: u64, index: u8) -> Vec<u8> {
    let mut record = Vec::new();
    frame::put_bytes(&mut record, format!("record {index} of {batch}. ").repeat(10).as_bytes());
    record
}

/// Opens the log with files that hold four frames each.
fn open_on(root: &Path, disk: Disk) -> (Wal, Read) {
    let mut read = Read::default();
    let dir = DataDir::open(root, NodeId(1), disk).unwrap();
    let wal = dir.recover().unwrap().replay(|found| match found {
        Found::Batch { number, bytes } => {
            assert_eq!(bytes, batch(number));
            read.batches.push(number);
        }
        Found::Remains { bytes, .. } => read.remains.extend(bytes),
        Found::Gap(gap) => read.gaps.push(gap),
        Found::Summary { numbers, bytes } => read.summaries.push((numbers, bytes.to_vec())),
    });
    (wal.unwrap().with_file_bytes(4 * PAGE as u64), read)
}

fn open(root: &Path) -> (Wal, Read) {
    open_on(root, Disk::default())
}

fn append(wal: &mut Wal, count: usize) {
    for _ in 0..count {
        wal.append(&[batch(wal.next_batch())]).unwrap();
    }
}

fn log_of(count: usize) -> tempfile::TempDir {
    let root = tempfile::tempdir().unwrap();
    append(&mut open(root.path()).0, count);
    root
}

fn files(root: &Path) -> Vec<PathBuf> {
    let entries = fs::read_dir(root.join("wal")).unwrap();
    let mut paths: Vec<_> = entries.map(|entry| entry.unwrap().path()).collect();
    paths.retain(|path| path.extension().is_some());
    paths.sort();
    paths
}

fn flip(path: &Path, offset: usize) {
    let mut bytes = fs::read(path).unwrap();
    bytes[offset] ^= 1;
    fs::write(path, bytes).unwrap();
}

#[test]
fn a_torn_tail_is_no_gap_even_after_more_is_written() {
    let root = log_of(7);
    flip(&files(root.path())[1], 2 * PAGE + 50);
    // A frame whose sync never returned has no receipt behind it.
    flip(&files(root.path())[1], 3 * PAGE);
    let (mut wal, found) = open(root.path());
    assert_eq!(found, read(1..7, None));
    append(&mut wal, 2);
    assert_eq!(open(root.path()).1, read(1..9, None));
}

/// A log whose last file has a frame of two batches with three records each, and then its receipt.
/// Returns that file, and the six records.
fn log_ending_in_six_records() -> (tempfile::TempDir, PathBuf, Vec<Vec<u8>>) {
    let root = log_of(0);
    open(root.path()).0.append(&Vec::from_iter((1..THREEFOLD_FROM).map(batch))).unwrap();
    let numbers = [THREEFOLD_FROM, THREEFOLD_FROM + 1];
    let mut wal = open(root.path()).0;
    wal.append_with_summary(&numbers.map(batch), Some(b"summary")).unwrap();
    wal.trim(THREEFOLD_FROM).unwrap();
    let records = numbers.into_iter().flat_map(|number| [0, 1, 2].map(|it| record(number, it)));
    let file = files(root.path()).pop().unwrap();
    (root, file, records.collect())
}

fn end_of(record: &[u8], file: &Path) -> usize {
    let bytes = fs::read(file).unwrap();
    bytes.windows(record.len()).position(|it| it == record).unwrap() + record.len()
}

#[test]
fn a_flipped_bit_costs_only_its_record_even_in_a_marker_a_length_or_a_label() {
    let (root, file, records) = log_ending_in_six_records();
    let ends: Vec<_> = records.iter().map(|record| end_of(record, &file)).collect();
    let opening_len = ends[0] - (ends[1] - ends[0]);
    for offset in 0..ends[5] {
        flip(&file, offset);
        let found = open(root.path()).1;
        flip(&file, offset);
        if offset < opening_len {
            assert_eq!(found, read([THREEFOLD_FROM, THREEFOLD_FROM + 1], None));
            continue;
        }
        let hit = ends.partition_point(|&end| end <= offset);
        let damaged = THREEFOLD_FROM + hit as u64 / 3;
        let remains = [&records[hit / 3 * 3..hit], &records[hit + 1..]].concat().concat();
        let summaries = vec![(damaged..THREEFOLD_FROM + 2, b"summary".to_vec())];
        let whole = read(THREEFOLD_FROM..damaged, None);
        assert_eq!(found, Read { remains, summaries, ..whole }, "at offset {offset}");
    }
}

#[test]
fn no_record_of_a_torn_batch_is_ever_read_though_later_ones_reached_the_disk() {
    for torn in 0..6 {
        let (root, file, records) = log_ending_in_six_records();
        flip(&file, end_of(&records[torn], &file) - 1);
        // A frame whose sync never returned has no receipt behind it, and no ceiling above it.
        flip(&file, PAGE);
        fs::remove_file(root.path().join("wal/ceiling")).unwrap();
        let end = THREEFOLD_FROM + torn as u64 / 3;
        let (mut wal, found) = open(root.path());
        assert_eq!(found, read(THREEFOLD_FROM..end, None));
        append(&mut wal, 3);
        assert_eq!(open(root.path()).1, read(THREEFOLD_FROM..end + 3, None));
    }
}

#[test]
fn a_page_that_was_written_to_the_wrong_place_is_only_damage() {
    let root = log_of(4);
    let file = &files(root.path())[0];
    let mut bytes = fs::read(file).unwrap();
    bytes.copy_within(3 * PAGE..4 * PAGE, PAGE);
    fs::write(file, bytes).unwrap();
    assert_eq!(open(root.path()).1, read([1, 3, 4], Some(2..3)));
}

#[test]
fn damage_to_the_newest_frame_is_not_taken_for_a_tear() {
    let root = log_of(7);
    flip(&files(root.path())[1], 2 * PAGE + 50);
    assert_eq!(open(root.path()).1, read(1..7, Some(7..8)));
}

#[test]
fn a_damaged_frame_is_replaced_by_its_summary_wherever_it_is() {
    let root = log_of(0);
    let mut wal = open(root.path()).0;
    for number in 1..8 {
        wal.append_with_summary(&[batch(number)], Some(&[number as u8])).unwrap();
    }
    let flip_frame = |number: u64| {
        let at = number as usize - 1;
        flip(&files(root.path())[at / 4], at % 4 * PAGE + 50);
    };
    for lost in 1..8 {
        flip_frame(lost);
        let summaries = vec![(lost..lost + 1, vec![lost as u8])];
        let rest = read((1..8).filter(|&number| number != lost), None);
        assert_eq!(open(root.path()).1, Read { summaries, ..rest });
        flip_frame(lost);
    }
    [2, 3].into_iter().for_each(flip_frame);
    assert_eq!(open(root.path()).1.summaries, [(2..3, vec![2]), (3..4, vec![3])]);
    // A summary is lost only with the opening of the next frame.
    flip(&files(root.path())[0], 2 * PAGE);
    let (summaries, rest) = (vec![(3..4, vec![3])], read([1, 4, 5, 6, 7], Some(2..3)));
    assert_eq!(open(root.path()).1, Read { summaries, ..rest });
}

#[test]
fn the_newest_file_is_missed_if_it_is_gone_or_its_name_is_damaged() {
    let root = log_of(7);
    let newest = &files(root.path())[1];
    let misnamed = newest.with_file_name("0000000001-5-0123456789abcdef.wal");
    fs::rename(newest, &misnamed).unwrap();
    assert_eq!(open(root.path()).1, read(1..5, Some(5..6)));
    fs::remove_file(misnamed).unwrap();
    assert_eq!(open(root.path()).1, read(1..5, Some(5..6)));
}

#[test]
fn a_damaged_floor_or_ceiling_loses_no_batch() {
    let root = log_of(14);
    open(root.path()).0.trim(6).unwrap();
    flip(&root.path().join("wal/ceiling"), 3);
    assert_eq!(open(root.path()).1, read(6..15, None));
    flip(&root.path().join("wal/floor"), 3);
    assert_eq!(open(root.path()).1, read(1..15, None));
}

#[test]
fn a_missing_file_is_a_gap_and_a_trimmed_one_is_not() {
    let root = log_of(14);
    open(root.path()).0.trim(6).unwrap();
    assert_eq!(open(root.path()).1, read(6..15, None));
    for file in &files(root.path())[..2] {
        fs::remove_file(file).unwrap();
    }
    assert_eq!(open(root.path()).1, read(9..15, Some(6..9)));
}

#[test]
fn a_recycled_file_gives_back_none_of_its_old_frames() {
    let root = log_of(0);
    let (mut wal, _) = open(root.path());
    for _ in 0..50 {
        append(&mut wal, 1);
        wal.trim(wal.next_batch().saturating_sub(5)).unwrap();
    }
    assert!(files(root.path()).len() <= 4, "files are not being used again");
    // Without a floor to hide them, old frames would show if they still passed their checksums.
    fs::remove_file(root.path().join("wal/floor")).unwrap();
    let found = open(root.path()).1;
    let first = found.batches[0];
    assert_eq!(found, read(first..51, Some(1..first)));
}

#[test]
fn a_full_disk_saves_nothing_and_the_retry_loses_nothing() {
    let root = log_of(0);
    let full = Arc::new(AtomicBool::new(false));
    let switch = full.clone();
    let disk = Disk::with_faults(move || Switches { slow: false, full: switch.load(Relaxed) });
    let (mut wal, _) = open_on(root.path(), disk);
    append(&mut wal, 2);
    full.store(true, Relaxed);
    for _ in 0..20 {
        assert!(wal.append(&[batch(3)]).is_err());
    }
    full.store(false, Relaxed);
    wal.append(&[batch(3), batch(4)]).unwrap();
    assert_eq!(files(root.path()).len(), 2);
    assert_eq!(open(root.path()).1, read(1..5, None));
}

#[test]
fn a_power_cut_at_any_step_keeps_all_that_was_reported_saved() {
    for step in 1..120 {
        let root = log_of(1);
        let (steps, cell) = (AtomicU32::new(0), Arc::new(std::sync::OnceLock::<Disk>::new()));
        let victim = cell.clone();
        let disk = cell.get_or_init(|| {
            Disk::with_faults(move || {
                if steps.fetch_add(1, Relaxed) + 1 == step {
                    victim.get().unwrap().cut_power().unwrap();
                }
                Switches::default()
            })
        });
        let (mut wal, _) = open_on(root.path(), disk.clone());
        while wal.append(&[batch(wal.next_batch())]).is_ok() {
            wal.trim(wal.next_batch().saturating_sub(6)).ok();
        }
        let found = open(root.path()).1;
        assert!(found.batches[0] <= wal.next_batch().saturating_sub(6).max(1));
        assert_eq!(found, read(found.batches[0]..wal.next_batch(), None), "cut at step {step}");
    }
}

#[test]
fn a_directory_stays_locked_whatever_files_are_deleted_from_it() {
    let root = tempfile::tempdir().unwrap();
    let open = || DataDir::open(root.path(), NodeId(1), Disk::default());
    let _first = open().unwrap();
    for entry in std::fs::read_dir(root.path()).unwrap() {
        std::fs::remove_file(entry.unwrap().path()).ok();
    }
    assert!(matches!(open(), Err(OpenError::InUse(_))), "two processes have it");
}

#[test]
fn a_directory_serves_one_process_and_one_host() {
    let root = tempfile::tempdir().unwrap();
    let open = |id| DataDir::open(root.path(), NodeId(id), Disk::default());
    let first = open(1).unwrap();
    assert!(matches!(open(1), Err(OpenError::InUse(_))));
    drop(first);
    assert!(matches!(open(2), Err(OpenError::OtherOwner(_, Mismatch::Node { .. }))));
    flip(&root.path().join("identity"), "host ".len());
    open(1).expect("a damaged identity is no reason to stay down");
}
