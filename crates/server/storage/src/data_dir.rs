//! A host's data directory. Only one process may use it at a time, and it always belongs to the
//! same host.

use crate::segment::Segments;
use crate::wal::Recovery;
use crate::{Disk, format_file, owner};
use ironfield_protocol::format::{Format, Unreadable};
use ironfield_protocol::{Identity, Mismatch, NodeId};
use std::fs::{self, File, TryLockError};
use std::io;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

/// The reason why a data directory cannot be opened.
#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    #[error("the data directory {0} is in use by another process")]
    InUse(PathBuf),
    #[error("the data directory {0} belongs to {1}")]
    OtherOwner(PathBuf, Mismatch),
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
    /// Opens a test's directory, for a host of the default cluster and cell.
    pub fn open(root: &Path, host: NodeId, disk: Disk) -> Result<DataDir, OpenError> {
        let host = Identity { node: Some(host), ..Identity::default() };
        DataDir::open_speaking(root, host, disk, Format::NEWEST)
    }

    /// Opens and locks the directory for `host`, which speaks the formats up to `newest`. It
    /// creates the directory if it is not there.
    pub fn open_speaking(
        root: &Path,
        host: Identity,
        disk: Disk,
        newest: Format,
    ) -> Result<DataDir, OpenError> {
        let format = format_file::check_format(root, newest)?;
        let failed = |error| OpenError::Io(root.to_owned(), error);
        fs::create_dir_all(root).map_err(failed)?;
        // The lock is on the directory, since a file could be deleted and made again.
        let lock = File::open(root).map_err(failed)?;
        lock.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => OpenError::InUse(root.to_owned()),
            TryLockError::Error(error) => failed(error),
        })?;
        let owner = owner::check_owner(root, host)?;
        for dir in [&root.join("wal"), &root.join("segments"), root] {
            disk.prepare_dir(dir).map_err(failed)?;
        }
        for dir in ["wal", "segments"] {
            // It may be a copy, made with another umask. Not every file system has modes.
            fs::set_permissions(root.join(dir), fs::Permissions::from_mode(0o700)).ok();
        }
        // The parent is synced, so that the directory's own name survives a power cut too.
        File::open(root.join("..")).and_then(|parent| parent.sync_all()).ok();
        let segments = Segments::new(root.join("segments"), disk.clone());
        let dir = DataDir { root: root.to_owned(), disk, segments, format, _lock: lock };
        if dir.load(format_file::NAME).map_err(failed)?.is_none() {
            dir.save_format(Format::FLOOR).map_err(failed)?;
        }
        if owner.is_none() {
            dir.save_owner(host).map_err(failed)?;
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

    /// Records whose the directory is. A host does so again when it learns its cell's founding.
    pub fn save_owner(&self, host: Identity) -> io::Result<()> {
        self.save(owner::NAME, owner::encode(host).as_bytes())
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
