//! The file in a host's data directory that records its cell's archive. Every method may block.

use crate::envelope;
use ironfield_core_archive::{Recalled, Saved};
use std::fs::{self, File};
use std::io;
use std::path::PathBuf;
use std::sync::{Mutex, MutexGuard};

const RECORD_FILE: &str = "archive-id";

/// A *reminder* beside the record stands for a doubt about the disk that has yet to be saved in it.
pub struct RecordFile {
    data: PathBuf,
    /// How many reminders this run has left.
    reminders: Mutex<u64>,
}

impl RecordFile {
    pub fn new(data: PathBuf) -> RecordFile {
        RecordFile { data, reminders: Mutex::new(0) }
    }

    /// A record that is damaged is learnt again from the other hosts.
    pub fn recall(&self) -> Recalled {
        let file = fs::read(self.data.join(RECORD_FILE)).ok();
        Recalled {
            saved: file.and_then(|file| envelope::decode_checked(&file)),
            unsaved_doubt: [true, false].into_iter().find(|&is_old| self.reminder(is_old).exists()),
        }
    }

    pub fn reminders(&self) -> MutexGuard<'_, u64> {
        self.reminders.lock().expect("no holder panics")
    }

    /// Replaces the record atomically and durably. It was made after so many `reminders`, and clears no later one.
    pub fn save(&self, record: &Saved, reminders: u64) -> io::Result<()> {
        let file = envelope::with_checksum(&serde_json::to_vec(record)?);
        let mut draft = tempfile::Builder::new().suffix(".draft").tempfile_in(&self.data)?;
        io::copy(&mut file.reader(), &mut draft)?;
        draft.as_file().sync_all()?;
        draft.persist(self.data.join(RECORD_FILE))?;
        File::open(&self.data)?.sync_all()?;
        let left = self.reminders();
        if *left == reminders {
            // A reminder that stays only causes another comparison.
            [true, false]
                .into_iter()
                .for_each(|is_old| drop(fs::remove_file(self.reminder(is_old))));
        }
        Ok(())
    }

    /// Leaves a reminder, which works on a full disk too.
    pub fn remind(&self, is_old: bool) -> io::Result<()> {
        *self.reminders() += 1;
        let path = self.reminder(is_old);
        // A link takes neither a block nor an inode, but not every file system has links.
        if !path.exists() && fs::hard_link(self.data.join(RECORD_FILE), &path).is_err() {
            File::create(path)?;
        }
        // If a power cut undoes it, the next start is in doubt anyway.
        File::open(&self.data).and_then(|it| it.sync_all()).ok();
        Ok(())
    }

    fn reminder(&self, is_old: bool) -> PathBuf {
        self.data.join(if is_old { "archive-old" } else { "archive-unproven" })
    }
}
