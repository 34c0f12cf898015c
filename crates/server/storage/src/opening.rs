//! What the readers of a data directory share.

use ironfield_protocol::Mismatch;
use ironfield_protocol::format::Unreadable;
use std::path::{Path, PathBuf};
use std::{fs, io};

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

pub(crate) fn read_if_there(path: &Path) -> io::Result<Option<Vec<u8>>> {
    match fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        other => other.map(Some),
    }
}
