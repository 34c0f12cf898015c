//! A host's data directory. Only one process may use it at a time, and it always belongs to the
//! same host.

use crate::segment::Segments;
use crate::wal::Recovery;
use crate::{Disk, format_file};
use ironfield_protocol::NodeId;
use ironfield_protocol::format::{Format, Unreadable};
use std::fs::{self, File, TryLockError};
use std::io;
use std::path::{Path, PathBuf};

/// The reason why a data directory cannot be opened.
#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    #[error("the data directory {0} is in use by another process")]
    InUse(PathBuf),
    #[error("the data directory {dir} belongs to host {owner}, not to host {opener}")]
    OtherHost { dir: PathBuf, owner: NodeId, opener: NodeId },
    #[error(transparent)]
    Unreadable(#[from] Unreadable),
    #[error("cannot use the data directory {0}: {1}")]
    Io(PathBuf, io::Error),
}

/// An open data directory. It holds the directory's lock until it is dropped.
pub struct DataDir {
    root: PathBuf,
    disk: Disk,
    segments: Segments,
    format: Option<Format>,
    _lock: File,
}

impl DataDir {
    /// Opens and locks the directory for `host`, creating it if it is not there.
    pub fn open(root: &Path, host: NodeId, disk: Disk) -> Result<DataDir, OpenError> {
        DataDir::open_speaking(root, host, disk, Format::NEWEST)
    }

    /// Like [`open`](Self::open), for a host that speaks only the formats up to `newest`.
    pub fn open_speaking(
        root: &Path,
        host: NodeId,
        disk: Disk,
        newest: Format,
    ) -> Result<DataDir, OpenError> {
        let format = format_file::check_format(root, newest)?;
        let failed = |error| OpenError::Io(root.to_owned(), error);
        fs::create_dir_all(root).map_err(failed)?;
        let lock = File::create(root.join("lock")).map_err(failed)?;
        lock.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => OpenError::InUse(root.to_owned()),
            TryLockError::Error(error) => failed(error),
        })?;
        let owner = owner(root).map_err(failed)?;
        if let Some(owner) = owner.filter(|&owner| owner != host) {
            return Err(OpenError::OtherHost { dir: root.to_owned(), owner, opener: host });
        }
        for dir in [&root.join("wal"), &root.join("segments"), root] {
            disk.prepare_dir(dir).map_err(failed)?;
        }
        // The parent is synced, so that the directory's own name survives a power cut too.
        File::open(root.join("..")).and_then(|parent| parent.sync_all()).ok();
        let segments = Segments::new(root.join("segments"), disk.clone());
        let dir = DataDir { root: root.to_owned(), disk, segments, format, _lock: lock };
        if dir.load(format_file::NAME).map_err(failed)?.is_none() {
            dir.save_format(Format::FIRST).map_err(failed)?;
        }
        if owner.is_none() {
            dir.save("identity", identity(host).as_bytes()).map_err(failed)?;
        }
        Ok(dir)
    }

    /// The format that the directory required when it was opened. It is `None` if the directory was
    /// new, or its format file was damaged.
    pub fn format(&self) -> Option<Format> {
        self.format
    }

    /// Marks the directory, so that only a build that speaks `format` may open it from now on.
    pub fn save_format(&self, format: Format) -> io::Result<()> {
        self.save(format_file::NAME, format_file::encode(format).as_bytes())
    }

    /// Starts to read the log, which must be read to its end before it can be written.
    pub fn recover(&self) -> io::Result<Recovery> {
        Recovery::start(self.root.join("wal"), self.disk.clone())
    }

    pub fn segments(&self) -> &Segments {
        &self.segments
    }

    /// Replaces a small file, atomically and durably.
    pub fn save(&self, name: &str, bytes: &[u8]) -> io::Result<()> {
        self.disk.replace(&self.root.join(name), bytes)
    }

    /// Reads a file that [`save`](Self::save) wrote, or returns `None` if there is none.
    pub fn load(&self, name: &str) -> io::Result<Option<Vec<u8>>> {
        read_if_there(&self.root.join(name))
    }
}

pub(crate) fn read_if_there(path: &Path) -> io::Result<Option<Vec<u8>>> {
    match fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        other => other.map(Some),
    }
}

/// The content of the `identity` file. Its checksum keeps one flipped bit from locking a host out
/// of its own directory.
fn identity(host: NodeId) -> String {
    format!("host {host} {:08x}\n", crc32fast::hash(&host.0.to_le_bytes()))
}

/// The host that owns the directory, or `None` if the directory is new or its identity is damaged.
fn owner(root: &Path) -> io::Result<Option<NodeId>> {
    let bytes = read_if_there(&root.join("identity"))?.unwrap_or_default();
    let text = String::from_utf8_lossy(&bytes);
    let host = text.split(' ').nth(1).and_then(|word| word.parse().ok());
    Ok(host.filter(|&host| identity(host) == text))
}
