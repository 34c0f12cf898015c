//! The archive's files in the host's data directory. Every function may block.

use crate::{Blob, checksum};
use serde::Serialize;
use serde::de::DeserializeOwned;
use std::fs::{self, File};
use std::io;
use std::path::Path;

/// Reads what [`save`] wrote, unless it is missing or damaged.
pub fn load<T: DeserializeOwned>(path: &Path) -> Option<T> {
    checksum::decode_checked(&fs::read(path).ok()?)
}

pub fn save(path: &Path, record: &impl Serialize) -> io::Result<()> {
    let data = path.parent().expect("it is in the data directory");
    write(data, path, &checksum::with_checksum(&serde_json::to_vec(record)?))
}

/// Replaces a file at any depth under the `data` directory, atomically and durably. A start deletes the drafts that a
/// crash has left.
pub fn write(data: &Path, path: &Path, file: &Blob) -> io::Result<()> {
    let mut draft = tempfile::Builder::new().suffix(".draft").tempfile_in(data)?;
    io::copy(&mut file.reader(), &mut draft)?;
    draft.as_file().sync_all()?;
    let mut parents = path.ancestors().skip(1).take_while(|it| it.starts_with(data)).peekable();
    parents.peek().map_or(Ok(()), fs::create_dir_all)?;
    draft.persist(path)?;
    parents.try_for_each(|parent| File::open(parent)?.sync_all())
}
