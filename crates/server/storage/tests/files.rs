//! How the log and the data directory use their files: sizes, reuse, and errors that are no damage.

use ironfield_protocol::{GroupId, NodeId};
use ironfield_server_storage::segment::SegmentId;
use ironfield_server_storage::wal::{Found, Wal};
use ironfield_server_storage::{DataDir, Disk};
use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

const PAGE: u64 = 4096;

fn open_dir(root: &Path) -> DataDir {
    DataDir::open(root, NodeId(1), Disk::default()).unwrap()
}

/// The log, and the batches in it.
fn open(root: &Path) -> (Wal, Vec<Vec<u8>>) {
    let mut batches = Vec::new();
    let wal = open_dir(root).recover().unwrap().replay(|found| match found {
        Found::Batch { bytes, .. } => batches.push(bytes.to_vec()),
        lost => panic!("{lost:?}"),
    });
    (wal.unwrap(), batches)
}

fn append(wal: &mut Wal, batch: &[u8]) {
    wal.append(&[batch]).unwrap();
}

fn files(root: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(root.join("wal")).unwrap().map(|entry| entry.unwrap().path());
    let mut paths: Vec<_> = paths.filter(|path| path.extension() == Some("wal".as_ref())).collect();
    paths.sort();
    paths
}

#[test]
fn batches_of_every_size_around_a_page_are_read_back() {
    let root = tempfile::tempdir().unwrap();
    let batches: Vec<_> = (4020..4100).chain([1, 20_000, 1]).map(|len| vec![7; len]).collect();
    let (mut wal, _) = open(root.path());
    batches.iter().for_each(|batch| append(&mut wal, batch));
    assert!(open(root.path()).1 == batches);
}

#[test]
fn a_file_grows_by_a_quarter_at_a_time_so_that_most_syncs_change_no_size() {
    let root = tempfile::tempdir().unwrap();
    let (mut wal, mut sizes) = (open(root.path()).0, BTreeSet::new());
    for pages in 1..=100 {
        append(&mut wal, b"one page");
        let [file] = &files(root.path())[..] else { panic!("400 KiB fit in one file") };
        let size = file.metadata().unwrap().len();
        // The receipt for the newest frame takes one page more.
        let size = size - PAGE;
        assert!((pages * PAGE..=pages * PAGE * 5 / 4).contains(&size) && size.is_multiple_of(PAGE));
        sizes.insert(size);
    }
    assert!(sizes.len() < 20, "{sizes:?}");
}

#[test]
fn a_trim_keeps_sixteen_files_to_use_again_and_deletes_the_rest() {
    let root = tempfile::tempdir().unwrap();
    let mut wal = open(root.path()).0.with_file_bytes(PAGE);
    (1..=30).for_each(|number| append(&mut wal, &[number]));
    wal.trim(29).unwrap();
    assert_eq!(files(root.path()).len(), 16 + 2);

    (31..=50).for_each(|number| append(&mut wal, &[number]));
    assert_eq!(files(root.path()).len(), 2 + 20);
    assert_eq!(open(root.path()).1.concat(), (29..=50).collect::<Vec<u8>>());
}

#[test]
fn a_frame_that_was_written_for_another_file_is_not_believed() {
    let (ours, theirs) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    append(&mut open(ours.path()).0, b"ours");
    let (mut wal, _) = open(theirs.path());
    (0..2).for_each(|_| append(&mut wal, b"theirs"));

    let (file, foreign) = (&files(ours.path())[0], fs::read(&files(theirs.path())[0]).unwrap());
    fs::write(file, [&fs::read(file).unwrap()[..], &foreign[PAGE as usize..]].concat()).unwrap();
    assert_eq!(open(ours.path()).1, [b"ours"]);
}

#[test]
fn a_file_that_cannot_be_read_or_deleted_is_not_taken_for_missing() {
    let root = tempfile::tempdir().unwrap();
    let (dir, id) =
        (open_dir(root.path()), SegmentId { group: GroupId([7; 6]), term: 2, count: 3 });
    fs::create_dir(root.path().join("note")).unwrap();
    assert!(dir.load("note").is_err());
    fs::create_dir(root.path().join(format!("segments/{id}.seg"))).unwrap();
    assert!(dir.segments().delete(id).is_err());
}
