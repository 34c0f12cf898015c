//! The file `format` in a data directory: the oldest format that a build must speak to open it.
//!
//! It is read before anything else is, and before anything is written, because a build that took
//! a newer log's layout for damage would go on to repair it away.

use crate::OpenError;
use crate::opening::read_if_there;
use ironfield_protocol::format::{Format, FormatError};
use std::path::Path;
use std::{fs, io};

pub(crate) const NAME: &str = "format";

/// The content of the file. Its checksum keeps one flipped bit from locking a host out of its own
/// directory.
pub(crate) fn encode(format: Format) -> String {
    format!("format {format} {:08x}\n", crc32fast::hash(&[format.0]))
}

fn decode(bytes: &[u8]) -> Option<Format> {
    let text = str::from_utf8(bytes).ok()?;
    let format = Format(text.split(' ').nth(1)?.parse().ok()?);
    (encode(format) == text).then_some(format)
}

/// Refuses a directory that a node speaking formats up to `newest` cannot read. It writes nothing.
///
/// Returns the directory's format, or `None` if the directory is new or the file is damaged. Each
/// record of the log names its own format too, so a damaged file hides nothing.
pub fn check_format(root: &Path, newest: Format) -> Result<Option<Format>, OpenError> {
    let failed = |error| OpenError::Io(root.to_owned(), error);
    let refused =
        |why: FormatError| why.in_reading(format_args!("the data directory {}", root.display()));
    match read_if_there(&root.join(NAME)).map_err(failed)? {
        Some(bytes) => {
            let format = decode(&bytes);
            format.map_or(Ok(()), |format| newest.can_read(format)).map_err(refused)?;
            Ok(format)
        }
        None if holds_data(root).map_err(failed)? => Err(refused(FormatError::Unversioned).into()),
        None => Ok(None),
    }
}

fn holds_data(root: &Path) -> io::Result<bool> {
    for folder in ["wal", "segments"] {
        match fs::read_dir(root.join(folder)).map(|mut files| files.next().is_some()) {
            Ok(false) => {}
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            found => return found,
        }
    }
    Ok(false)
}
