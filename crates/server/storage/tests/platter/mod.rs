//! A power cut that trusts only system calls.
//!
//! A test program that includes this module defines `fsync` and `fdatasync`, so the standard
//! library calls them in place of the C library's. Each records what the file or directory holds at
//! that moment, and a power cut keeps nothing else.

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
pub struct Platter {
    files: HashMap<Inode, Vec<u8>>,
    /// Each directory's entries, and whether each is a directory itself.
    directories: HashMap<Inode, Vec<(OsString, Inode, bool)>>,
    /// Open files keep their inode numbers from being used again.
    pinned: Vec<File>,
    /// The number of syncs that will still succeed before one fails and saves nothing.
    pub fails_after: Option<u32>,
}

thread_local!(pub static PLATTER: RefCell<Platter> = RefCell::default());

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
        // A write that outlives its test makes the test's directory again. What lies beside that is not the test's.
        if path.canonicalize().ok() == std::env::temp_dir().canonicalize().ok() {
            return;
        }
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
pub fn after_a_power_cut(parent: &TempDir) -> TempDir {
    let (copy, inode) = (tempfile::tempdir().unwrap(), parent.path().metadata().unwrap().ino());
    PLATTER.with_borrow(|platter| platter.copy(inode, copy.path()));
    copy
}
