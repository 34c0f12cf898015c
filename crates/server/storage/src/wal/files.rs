//! The files in the log's directory. Besides the log itself they are the *floor*, the batch that
//! the log was last trimmed to, and the *ceiling*, a batch that it is known to have reached.

use super::FIRST_BATCH;
use super::frame::Salt;
use crate::Disk;
use crate::opening::read_if_there;
use std::path::{Path, PathBuf};
use std::{fs, io};

/// The name of a log file: `<serial>-<first batch>-<salt>.wal`. Keeping these in the name means
/// that there is no header to be damaged. It also means that one rename gives a recycled file its
/// place in the log, and invalidates all that it held.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct FileName {
    pub serial: u64,
    /// The number of the file's first batch. Every earlier batch was saved before the file was
    /// begun.
    pub first: u64,
    pub salt: Salt,
}

impl FileName {
    pub fn path(self, dir: &Path) -> PathBuf {
        dir.join(format!("{:010}-{}-{:016x}.wal", self.serial, self.first, self.salt.0))
    }

    fn parse(name: &str) -> Option<FileName> {
        let mut parts = name.strip_suffix(".wal")?.splitn(3, '-');
        Some(FileName {
            serial: parts.next()?.parse().ok()?,
            first: parts.next()?.parse().ok()?,
            salt: Salt(u64::from_str_radix(parts.next()?, 16).ok()?),
        })
    }
}

/// Lists the log's files, oldest first.
pub fn list(dir: &Path) -> io::Result<Vec<FileName>> {
    let mut names = Vec::new();
    for entry in fs::read_dir(dir)? {
        names.extend(entry?.file_name().to_str().and_then(FileName::parse));
    }
    names.sort();
    Ok(names)
}

fn encode_number(number: u64) -> Vec<u8> {
    let number = number.to_le_bytes();
    [&number[..], &crc32fast::hash(&number).to_le_bytes()].concat()
}

/// Saves the floor, by which a reader tells a lost first file from one that was trimmed.
pub fn save_floor(disk: &Disk, dir: &Path, floor: u64) -> io::Result<()> {
    disk.replace(&dir.join("floor"), &encode_number(floor))
}

/// Reads the floor. A damaged one counts as none, which at worst reports trimmed batches as lost.
pub fn load_floor(dir: &Path) -> io::Result<u64> {
    load_number(&dir.join("floor"))
}

/// Saves the ceiling, by which a reader tells a lost last file from one that was never begun. Every
/// batch below it was saved. It is not synced, because an old ceiling is still true, and a damaged
/// one counts as none.
pub fn save_ceiling(disk: &Disk, dir: &Path, ceiling: u64) -> io::Result<()> {
    disk.open(&dir.join("ceiling"))?.write_at(&encode_number(ceiling), 0)
}

pub fn load_ceiling(dir: &Path) -> io::Result<u64> {
    load_number(&dir.join("ceiling"))
}

fn load_number(path: &Path) -> io::Result<u64> {
    let bytes = read_if_there(path)?.unwrap_or_default();
    let number = bytes.first_chunk().copied().map(u64::from_le_bytes);
    Ok(number.filter(|&number| encode_number(number) == bytes).unwrap_or(FIRST_BATCH))
}
