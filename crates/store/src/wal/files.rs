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

fn encode_floor(floor: u64) -> Vec<u8> {
    let floor = floor.to_le_bytes();
    [&floor[..], &crc32fast::hash(&floor).to_le_bytes()].concat()
}

/// The floor is how a lost first file is told from a trimmed one.
pub fn save_floor(disk: &Disk, dir: &Path, floor: u64) -> io::Result<()> {
    disk.replace(&dir.join("floor"), &encode_floor(floor))
}

/// A damaged floor reads as none, which at worst reports trimmed batches as lost.
pub fn load_floor(dir: &Path) -> io::Result<u64> {
    let bytes = read_if_there(&dir.join("floor"))?.unwrap_or_default();
    let floor = bytes.first_chunk().copied().map(u64::from_le_bytes);
    Ok(floor.filter(|&floor| encode_floor(floor) == bytes).unwrap_or(FIRST_BATCH))
}
