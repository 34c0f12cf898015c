//! The log's directory: its files, oldest first, and the floor that it was last trimmed to.

use super::FIRST_BATCH;
use crate::Disk;
use crate::data_dir::read_if_there;
use std::path::{Path, PathBuf};
use std::{fs, io};

/// `<serial>-<first batch>-<salt>.wal`. There is no header to be damaged, and one rename gives a
/// recycled file its place in the log and voids all that it held.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct FileName {
    pub serial: u64,
    /// Every batch below this was saved before the file was begun.
    pub first: u64,
    pub salt: u32,
}

impl FileName {
    pub fn path(self, dir: &Path) -> PathBuf {
        dir.join(format!("{:010}-{}-{:08x}.wal", self.serial, self.first, self.salt))
    }

    fn parse(name: &str) -> Option<FileName> {
        let mut parts = name.strip_suffix(".wal")?.splitn(3, '-');
        Some(FileName {
            serial: parts.next()?.parse().ok()?,
            first: parts.next()?.parse().ok()?,
            salt: u32::from_str_radix(parts.next()?, 16).ok()?,
        })
    }
}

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

/// The floor is how a lost first file is told from a trimmed one.
pub fn save_floor(disk: &Disk, dir: &Path, floor: u64) -> io::Result<()> {
    disk.replace(&dir.join("floor"), &encode_number(floor))
}

/// A damaged floor reads as none, which at worst reports trimmed batches as lost.
pub fn load_floor(dir: &Path) -> io::Result<u64> {
    load_number(&dir.join("floor"))
}

/// The ceiling is how a lost last file is told from one that was never begun. Every batch below it
/// was saved. It is not synced: an old ceiling is still true, and a damaged one reads as none.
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
