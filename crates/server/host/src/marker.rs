//! The restart marker's file: which batch of the log this host synced last.
//!
//! The core uses the marker to prove that a disk is current after a restart. That holds only if the
//! marker cannot be rolled back with the disk, so it is kept on a file system in memory, outside
//! the data directory, and is valid for one boot only. A host that has no such place runs without
//! it.

use ironfield_core_host::{Marker, Stamp};
use ironfield_protocol::{CellId, ClusterId, NodeId};
use rustix::fs::{FsWord, statfs};
use std::fs::{self, DirBuilder, File, TryLockError};
use std::io;
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::thread::sleep;
use std::time::{Duration, Instant};

const BOOT_ID: &str = "/proc/sys/kernel/random/boot_id";
const TMPFS_MAGIC: FsWord = 0x0102_1994;

/// A process that is exiting may let go of its data directory this long before its marker.
const EXITS_WITHIN: Duration = Duration::from_millis(500);

/// The open marker file of a running host.
pub struct MarkerFile {
    path: PathBuf,
    file: File,
    boot_id: String,
}

/// Where the marker of this host is kept: in systemd's runtime directory if the service has one, and
/// otherwise in a folder of this user's under `/dev/shm`.
///
/// The name does not depend on the data directory, since a backup may be restored into another. And no
/// marker is ever deleted, since it may be all that shows such a disk to be old.
pub fn path(cluster: ClusterId, cell: CellId, host: NodeId) -> PathBuf {
    let shared = || format!("/dev/shm/ironfield-{}", rustix::process::geteuid().as_raw()).into();
    let folder = std::env::var_os("RUNTIME_DIRECTORY").map_or_else(shared, PathBuf::from);
    folder.join(format!("host-{host}-{cell}-{cluster}.marker"))
}

impl MarkerFile {
    /// Opens the file, and returns it with the marker that an earlier run left.
    pub fn open(path: PathBuf) -> io::Result<(MarkerFile, Option<Marker>)> {
        let folder = path.parent().expect("a marker's path names its folder");
        prepare(folder)?;
        let boot_id = fs::read_to_string(BOOT_ID)?.trim().to_owned();
        let file =
            File::options().read(true).write(true).create(true).truncate(false).open(&path)?;
        lock(&file)?;
        let found = parse(&String::from_utf8_lossy(&fs::read(&path)?), &boot_id);
        Ok((MarkerFile { path, file, boot_id }, found))
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Makes the file again if it has been deleted, as logind does when its user logs out. A file that has taken its
    /// place is left alone, since it is another process's word.
    pub fn restore_if_gone(&mut self) -> io::Result<()> {
        if self.path.try_exists()? {
            return Ok(());
        }
        prepare(self.path.parent().expect("a marker's path names its folder"))?;
        let mut line = vec![0; self.file.metadata()?.len() as usize];
        self.file.read_exact_at(&mut line, 0)?;
        let file = File::create_new(&self.path)?;
        file.try_lock()?;
        file.write_all_at(&line, 0).inspect_err(|_| drop(fs::remove_file(&self.path)))?;
        self.file = file;
        tracing::warn!(path = %self.path.display(), "the restart marker was deleted, and has been made again");
        Ok(())
    }

    /// Stores the marker of a batch that is synced. It is one write of one line within one page, so a
    /// process that is killed leaves either the old marker or the new one.
    ///
    /// A marker that lags would let an old disk pass. So if it cannot be written it is removed, and
    /// `None` is returned. If it cannot even be removed, the host must not go on.
    #[must_use]
    pub fn store(self, marker: Marker) -> Option<MarkerFile> {
        let words = |it: Stamp| format!("{:016x} {:016x}", it.run, it.batch);
        let mut line =
            format!("{} {} {}", self.boot_id, words(marker.newest), words(marker.required));
        for (founding, required) in marker.by_founding {
            line += &format!(" {founding} {}", words(required));
        }
        line.push('\n');
        let Err(error) = self.file.write_all_at(line.as_bytes(), 0) else { return Some(self) };
        tracing::warn!(%error, "cannot store the restart marker; going on without it");
        let removed = self.file.set_len(0).or_else(|_| fs::remove_file(&self.path));
        removed.expect("a restart marker that cannot be written can be removed");
        None
    }
}

/// Imitates a loss of power. It leaves an empty file, so that the process does not make its marker again.
pub fn destroy(path: &Path) -> io::Result<()> {
    let empty = path.with_extension("empty");
    File::create(&empty).and_then(|_| fs::rename(&empty, path))
}

/// Takes the marker for this process. One that still holds it may yet promise more, even from a disk
/// of which this one has only a copy, so its marker proves nothing.
fn lock(file: &File) -> io::Result<()> {
    let deadline = Instant::now() + EXITS_WITHIN;
    loop {
        match file.try_lock() {
            Err(TryLockError::WouldBlock) if Instant::now() < deadline => sleep(EXITS_WITHIN / 50),
            Err(TryLockError::WouldBlock) => {
                return Err(io::Error::other("another process of this host holds the marker"));
            }
            locked => return Ok(locked?),
        }
    }
}

/// Reads a marker that another process holds, as a hung one may. It can show this disk to be old, but never
/// to be current, so its newest batch is replaced with one that no disk has.
pub fn read_held(path: &Path) -> Option<Marker> {
    prepare(path.parent()?).ok()?;
    let marker = parse(&fs::read_to_string(path).ok()?, fs::read_to_string(BOOT_ID).ok()?.trim())?;
    Some(Marker { newest: Stamp { batch: u64::MAX, ..marker.newest }, ..marker })
}

fn parse(text: &str, boot_id: &str) -> Option<Marker> {
    let words: Vec<_> = text.lines().next()?.strip_prefix(boot_id)?.split_whitespace().collect();
    let number = |at: usize| u64::from_str_radix(words.get(at)?, 16).ok();
    let stamp = |at| Some(Stamp { run: number(at)?, batch: number(at + 1)? });
    let of_founding = |at: usize| Some((words[at].parse().ok()?, stamp(at + 1)?));
    let by_founding = (4..words.len()).step_by(3).map_while(of_founding).collect();
    Some(Marker { newest: stamp(0)?, required: stamp(2)?, by_founding })
}

/// Makes the folder, and checks that it is in memory and that no other user can write to it.
fn prepare(folder: &Path) -> io::Result<()> {
    DirBuilder::new().recursive(true).mode(0o700).create(folder)?;
    let (about, name) = (fs::symlink_metadata(folder)?, folder.display());
    let is_own = about.is_dir() && about.uid() == rustix::process::geteuid().as_raw();
    if !is_own || about.mode() & 0o022 != 0 {
        return Err(io::Error::other(format!("{name} is not this user's alone")));
    }
    if statfs(folder)?.f_type != TMPFS_MAGIC {
        return Err(io::Error::other(format!("{name} is not on a tmpfs")));
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use ironfield_protocol::FoundingId;
    use std::os::unix::fs::PermissionsExt;

    fn at(batch: u64) -> Marker {
        let (newest, required) = (Stamp { run: 7, batch }, Stamp { run: 6, batch: 9 });
        let by_founding = vec![(FoundingId([1; 6]), required), (FoundingId([2; 6]), newest)];
        Marker { newest, required, by_founding }
    }

    #[test]
    fn a_marker_is_read_back_in_the_same_boot_only() {
        let folder = tempfile::tempdir_in("/dev/shm").unwrap();
        let path = folder.path().join("host.marker");
        let (file, found) = MarkerFile::open(path.clone()).unwrap();
        assert_eq!(found, None);
        assert!(file.store(at(300)).unwrap().store(at(301)).is_some());

        let (_, found) = MarkerFile::open(path.clone()).unwrap();
        assert_eq!(found, Some(at(301)));
        assert_eq!(parse(&fs::read_to_string(path).unwrap(), "another-boot"), None);
    }

    #[test]
    fn the_marker_of_a_living_process_proves_nothing_to_a_second_one() {
        let folder = tempfile::tempdir_in("/dev/shm").unwrap();
        let path = folder.path().join("host.marker");
        let first = MarkerFile::open(path.clone()).unwrap().0.store(at(300));
        assert!(MarkerFile::open(path.clone()).is_err());
        let held = read_held(&path).unwrap();
        assert!(held.required == at(300).required && held.newest.batch == u64::MAX);
        drop(first);
        assert_eq!(MarkerFile::open(path).unwrap().1, Some(at(300)));
    }

    #[test]
    fn a_marker_is_kept_however_long_its_host_has_been_stopped() {
        let folder = tempfile::tempdir_in("/dev/shm").unwrap();
        let path = folder.path().join("host.marker");
        let stopped = MarkerFile::open(path.clone()).unwrap().0.store(at(300)).unwrap();
        stopped.file.set_modified(std::time::UNIX_EPOCH).unwrap();
        drop(stopped);
        assert_eq!(MarkerFile::open(path).unwrap().1, Some(at(300)));
    }

    #[test]
    fn a_deleted_marker_is_made_again_but_not_one_that_a_power_cut_took() {
        let folder = tempfile::tempdir_in("/dev/shm").unwrap();
        let path = folder.path().join("run/host.marker");
        let mut file = MarkerFile::open(path.clone()).unwrap().0.store(at(300)).unwrap();
        for _ in 0..2 {
            fs::remove_dir_all(path.parent().unwrap()).unwrap();
            file.restore_if_gone().unwrap();
        }
        assert!(MarkerFile::open(path.clone()).is_err(), "it is not held");
        drop(file);
        let (mut file, found) = MarkerFile::open(path.clone()).unwrap();
        assert_eq!(found, Some(at(300)));
        destroy(&path).unwrap();
        file.restore_if_gone().unwrap();
        assert_eq!(MarkerFile::open(path).unwrap().1, None);
    }

    #[test]
    fn a_folder_that_others_can_write_to_is_refused() {
        let folder = tempfile::tempdir_in("/dev/shm").unwrap();
        fs::set_permissions(folder.path(), fs::Permissions::from_mode(0o777)).unwrap();
        assert!(MarkerFile::open(folder.path().join("host.marker")).is_err());
    }
}
