//! What the store reports saved has really been synced, by the plain disk that production uses.
//!
//! The imitated power cut of `Disk::with_faults` trusts the store's own list of what it synced.
//! These tests trust only system calls. This program defines `fsync` and `fdatasync`, so the
//! standard library calls them in place of the C library's. Each records what the file or directory
//! holds at that moment, and a power cut keeps nothing else.

#![cfg(target_os = "linux")]

use ironfield_protocol::{GroupId, MatchId, NodeId};
use ironfield_server_storage::segment::{Block, SegmentId};
use ironfield_server_storage::wal::{Found, Wal};
use ironfield_server_storage::{DataDir, Disk};
use libc::{c_int, c_long};
use std::cell::RefCell;
use std::collections::HashMap;
use std::ffi::OsString;
use std::fs::{self, File};
use std::os::unix::fs::{DirEntryExt, MetadataExt};
use std::path::Path;
use tempfile::TempDir;

type Inode = u64;

/// What a power cut would leave of the files that this thread has written.
#[derive(Default)]
struct Platter {
    files: HashMap<Inode, Vec<u8>>,
    /// Each directory's entries, and whether each is a directory itself.
    directories: HashMap<Inode, Vec<(OsString, Inode, bool)>>,
    /// Open files keep their inode numbers from being used again.
    pinned: Vec<File>,
    /// The number of syncs that will still succeed before one fails and saves nothing.
    fails_after: Option<u32>,
}

thread_local!(static PLATTER: RefCell<Platter> = RefCell::default());

#[unsafe(no_mangle)]
extern "C" fn fsync(fd: c_int) -> c_int {
    sync(libc::SYS_fsync, fd)
}

#[unsafe(no_mangle)]
extern "C" fn fdatasync(fd: c_int) -> c_int {
    sync(libc::SYS_fdatasync, fd)
}

fn sync(call: c_long, fd: c_int) -> c_int {
    let works = PLATTER.with_borrow_mut(|platter| {
        let works = platter.fails_after != Some(0);
        platter.fails_after = platter.fails_after.and_then(|left| left.checked_sub(1));
        if works {
            platter.record(Path::new(&format!("/proc/self/fd/{fd}")));
        }
        works
    });
    // SAFETY: both calls take only a descriptor, and an invalid one is merely an error.
    unsafe { libc::syscall(call, if works { fd } else { -1 }) as c_int }
}

impl Platter {
    fn record(&mut self, path: &Path) {
        let metadata = fs::metadata(path).unwrap();
        if metadata.is_dir() {
            let entries: Vec<_> = fs::read_dir(path).unwrap().map(Result::unwrap).collect();
            self.pinned.extend(entries.iter().filter_map(|entry| File::open(entry.path()).ok()));
            let describe = |e: &fs::DirEntry| (e.file_name(), e.ino(), e.path().is_dir());
            self.directories.insert(metadata.ino(), entries.iter().map(describe).collect());
        } else {
            self.pinned.push(File::open(path).unwrap());
            self.files.insert(metadata.ino(), fs::read(path).unwrap());
        }
    }

    fn copy(&self, directory: Inode, to: &Path) {
        for (name, inode, is_dir) in self.directories.get(&directory).into_iter().flatten() {
            if *is_dir {
                fs::create_dir(to.join(name)).unwrap();
                self.copy(*inode, &to.join(name));
            } else {
                fs::write(to.join(name), self.files.get(inode).map_or(&[][..], |f| f)).unwrap();
            }
        }
    }
}

/// A copy of `parent` as a power cut at this moment would leave it.
fn after_a_power_cut(parent: &TempDir) -> TempDir {
    let (copy, inode) = (tempfile::tempdir().unwrap(), parent.path().metadata().unwrap().ino());
    PLATTER.with_borrow(|platter| platter.copy(inode, copy.path()));
    copy
}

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
    let (dir, id) = (open(&parent), SegmentId { group: GroupId([7; 6]), number: 3 });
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
