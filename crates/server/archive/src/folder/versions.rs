//! What a folder needs to tell its versions of matches from another's: see [`crate::versions`].

use super::{Folder, create_durably, parent_of, unless_missing};
use crate::identity::Tenure;
use crate::layout::SUPERSEDED;
use crate::{Name, checksum};
use ironfield_server_storage::is_shortage;
use std::fs::{self, File};
use std::io::{self, Read, Seek, SeekFrom};
use std::path::PathBuf;

/// A JSON object has its checksum within this many bytes of its start, and a replay of its end.
const END_BYTES: u64 = 128;

impl Folder {
    /// Tells the versions of an object apart, without reading all of it. A file that cannot be read has none.
    pub fn fingerprint(&self, name: Name) -> io::Result<Option<u64>> {
        let read = |mut file: File| {
            let mut hasher = blake3::Hasher::new();
            for start in [0, file.metadata()?.len().saturating_sub(END_BYTES)] {
                file.seek(SeekFrom::Start(start))?;
                io::copy(&mut (&file).take(END_BYTES), &mut hasher)?;
            }
            Ok(u64::from_le_bytes(*hasher.finalize().as_bytes().first_chunk().expect("it has 32")))
        };
        match File::open(self.path(name)).and_then(read) {
            Err(error) if is_shortage(&error) => Err(error),
            other => Ok(other.ok()),
        }
    }

    /// Moves these objects out of the archive, and returns the directory where they now are.
    pub fn set_aside(&self, names: &[Name]) -> io::Result<PathBuf> {
        let aside = self.root.join(format!("{SUPERSEDED}/{}/{}", self.cell, crate::random()));
        create_durably(&aside)?;
        for path in names.iter().map(|&name| self.path(name)) {
            let file_name = path.file_name().expect("an object is a file");
            unless_missing(fs::rename(&path, aside.join(file_name)))?;
            for directory in [aside.as_path(), parent_of(&path)] {
                File::open(directory)?.sync_all()?;
            }
        }
        Ok(aside)
    }

    /// The tenure in which it was last reconciled. A note that is damaged only causes another comparison.
    pub fn reconciled(&self) -> io::Result<Option<Tenure>> {
        match fs::read(self.private.with_extension("reconciled")) {
            Err(error) if is_shortage(&error) => Err(error),
            file => Ok(file.ok().and_then(|it| checksum::decode_checked(&it))),
        }
    }

    pub fn note_reconciled(&self, tenure: Tenure) -> io::Result<()> {
        if self.reconciled()? == Some(tenure) {
            return Ok(());
        }
        let note = checksum::with_checksum(&serde_json::to_vec(&tenure)?);
        self.draft(&note, 0)?.persist(self.private.with_extension("reconciled"))?;
        File::open(parent_of(&self.private))?.sync_all()
    }
}
