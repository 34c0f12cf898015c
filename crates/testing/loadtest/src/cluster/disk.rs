//! Imitates disk faults (loss, rollback and corruption) by changing a host's data folder.

use fastrand::Rng;
use std::fs;
use std::io::{self, ErrorKind};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};

const FLIPS_PER_FILE: usize = 3;

/// Returns the files under `folder`, sorted by name. It tolerates a running host that adds and
/// removes files meanwhile.
pub fn files(folder: &Path) -> Vec<PathBuf> {
    let mut found = Vec::new();
    for entry in fs::read_dir(folder).into_iter().flatten().flatten() {
        match entry.file_type() {
            Ok(kind) if kind.is_dir() => found.extend(files(&entry.path())),
            Ok(kind) if kind.is_file() => found.push(entry.path()),
            _ => {}
        }
    }
    found.sort();
    found
}

pub fn bytes_used(folder: &Path) -> u64 {
    files(folder).iter().filter_map(|file| file.metadata().ok()).map(|it| it.blocks() * 512).sum()
}

pub fn wipe(folder: &Path) -> io::Result<()> {
    match fs::remove_dir_all(folder) {
        Err(error) if error.kind() != ErrorKind::NotFound => Err(error),
        _ => Ok(()),
    }
}

/// Makes `to` a copy of `from`, like a backup taken while the host runs.
pub fn copy(from: &Path, to: &Path) -> io::Result<()> {
    wipe(to)?;
    fs::create_dir_all(to)?;
    for file in files(from) {
        let copy = to.join(file.strip_prefix(from).map_err(io::Error::other)?);
        fs::create_dir_all(copy.parent().unwrap_or(to))?;
        match fs::copy(&file, copy) {
            Err(error) if error.kind() != ErrorKind::NotFound => return Err(error),
            _ => {}
        }
    }
    Ok(())
}

/// Flips a few bytes in every file.
pub fn corrupt(folder: &Path, rng: &mut Rng) -> io::Result<()> {
    for path in files(folder) {
        let bytes = fs::read(&path)?;
        // Damage to space that was reserved but never written would test nothing.
        let Some(last) = bytes.iter().rposition(|&byte| byte != 0) else { continue };
        let file = fs::File::options().write(true).open(&path)?;
        for at in (0..FLIPS_PER_FILE).map(|_| rng.usize(..=last)) {
            file.write_all_at(&[!bytes[at]], at as u64)?;
        }
    }
    Ok(())
}

/// Flips one bit of the write-ahead log, in a byte that is not padding.
pub fn flip_bit_in_log(folder: &Path, rng: &mut Rng) -> io::Result<()> {
    let mut logs = Vec::new();
    for path in files(folder).into_iter().filter(|it| it.extension().is_some_and(|it| it == "wal"))
    {
        logs.push((fs::read(&path)?, path));
    }
    let written = || {
        let bytes =
            logs.iter().flat_map(|(bytes, path)| (0..).zip(bytes).map(move |it| (path, it)));
        bytes.filter(|(_, (_, byte))| **byte != 0)
    };
    let chosen = written().nth(rng.usize(..written().count().max(1)));
    let Some((path, (at, byte))) = chosen else { return Ok(()) };
    fs::File::options().write(true).open(path)?.write_all_at(&[byte ^ 1 << rng.u8(..8)], at)
}
