//! The files of a host's [stamp](ironfield_core_archive::stamp): one in its folder, and one in its data directory.

use crate::system;
use crate::system::{create_durably, unless_missing};
use ironfield_core_archive::stamp::{is_current, next};
use ironfield_server_storage::is_shortage;
use std::fs::{self, File};
use std::io::{self, Read};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};

pub struct Stamp {
    in_folder: PathBuf,
    in_data: PathBuf,
    /// The count that a folder must have to be current.
    count: AtomicU64,
    /// How often the count has been asked to rise, and how many of those requests it has risen for.
    asked: AtomicU64,
    answered: Mutex<u64>,
    /// Whether a folder had a count while the data directory had none to judge it by.
    is_inherited: AtomicBool,
}

impl Stamp {
    /// Reads the data directory, and so may block.
    pub fn new(in_folder: PathBuf, data: &Path) -> Stamp {
        let in_data = data.join("archive-stamp");
        let count = File::open(&in_data).ok().and_then(|file| read(&file).ok()?).unwrap_or(0);
        Stamp {
            in_folder,
            in_data,
            count: count.into(),
            asked: 0.into(),
            answered: 0.into(),
            is_inherited: false.into(),
        }
    }

    pub fn is_unused(&self) -> bool {
        self.count.load(SeqCst) == 0
    }

    pub fn is_inherited(&self) -> bool {
        self.is_inherited.load(SeqCst)
    }

    /// Whether the folder has the last count. One that is damaged or unreadable is no evidence against it.
    pub fn is_current(&self) -> io::Result<bool> {
        // The host's own first count must not be taken for an earlier one.
        let _alone = self.is_unused().then(|| self.answered.lock().expect("no holder panics"));
        let count = self.count.load(SeqCst);
        match unless_missing(File::open(&self.in_folder).and_then(|file| read(&file))) {
            Ok(Some(found)) => {
                self.is_inherited.fetch_or(count == 0 && found.is_some(), SeqCst);
                Ok(is_current(found, count))
            }
            Ok(None) => Ok(count == 0),
            Err(error) if is_shortage(&error) => Err(error),
            Err(_) => Ok(true),
        }
    }

    /// Counts a write. Writes that finish together share the syncs. A folder that is out of date stays so.
    /// If the write `is_stray`, as it may be under a mount point, the folder that was current falls behind too.
    pub fn advance(&self, is_stray: bool) -> io::Result<()> {
        let request = self.asked.fetch_add(1, SeqCst) + 1;
        let mut answered = self.answered.lock().expect("no holder panics");
        if *answered >= request {
            return Ok(());
        }
        let (asked, count) = (self.asked.load(SeqCst), self.count.load(SeqCst));
        // It is read and written through one descriptor, since the volume may go in between.
        let file = match count {
            0 => Some(open(&self.in_folder)?),
            _ => unless_missing(File::options().read(true).write(true).open(&self.in_folder))?,
        };
        let found = file.as_ref().map(read).transpose()?;
        match file.zip(found).filter(|&(_, found)| is_current(found, count)) {
            Some((file, found)) => self.raise(Some(&file), found)?,
            None if is_stray => self.raise(None, None)?,
            None => return Ok(()),
        }
        *answered = asked;
        Ok(())
    }

    /// Makes the folder the current one, whatever it has.
    pub fn adopt(&self) -> io::Result<()> {
        let _alone = self.answered.lock().expect("no holder panics");
        let file = open(&self.in_folder)?;
        self.raise(Some(&file), read(&file)?)
    }

    fn raise(&self, in_folder: Option<&File>, found: Option<u64>) -> io::Result<()> {
        self.is_inherited.fetch_or(self.is_unused() && found.is_some(), SeqCst);
        let count = next(found, self.count.load(SeqCst), system::random);
        in_folder.map_or(Ok(()), |file| write(file, count))?;
        self.count.store(count, SeqCst);
        write(&open(&self.in_data)?, count)
    }
}

/// Opens a count's file, and creates it durably if there is none.
fn open(path: &Path) -> io::Result<File> {
    let (is_new, directory) = (!fs::exists(path)?, path.parent().expect("it is in a folder"));
    create_durably(directory)?;
    let file = File::options().read(true).write(true).create(true).truncate(false).open(path)?;
    if is_new {
        File::open(directory)?.sync_all()?;
    }
    Ok(file)
}

/// A count is followed by its complement, which shows damage.
fn read(mut file: &File) -> io::Result<Option<u64>> {
    let mut bytes = Vec::new();
    file.read_to_end(&mut bytes)?;
    let half = |half: Option<&[u8; 8]>| half.copied().map(u64::from_le_bytes);
    let check = half(bytes.get(8..).and_then(<[u8]>::first_chunk));
    Ok(half(bytes.first_chunk()).filter(|&count| check == Some(!count)))
}

/// It is overwritten in place, which works on a full disk too.
fn write(file: &File, count: u64) -> io::Result<()> {
    file.write_all_at([count, !count].map(u64::to_le_bytes).as_flattened(), 0)?;
    file.sync_data()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_volume_from_before_its_host_was_wiped_is_not_current_however_much_was_written_to_it() {
        let [root, old_data, data] = [(); 3].map(|()| tempfile::tempdir().unwrap());
        let stamp = |volume, data: &Path| Stamp::new(root.path().join(volume), data);
        (0..3).for_each(|_| stamp("old", old_data.path()).advance(false).unwrap());
        stamp("new", data.path()).advance(false).unwrap();
        assert!(stamp("new", data.path()).is_current().unwrap());
        assert!(!stamp("old", data.path()).is_current().unwrap());
    }

    #[test]
    fn a_count_that_cannot_be_read_does_not_take_its_folder_out_of_use() {
        let root = tempfile::tempdir().unwrap();
        let stamp = Stamp::new(root.path().join("stamp"), root.path());
        stamp.adopt().unwrap();
        fs::remove_file(&stamp.in_folder).unwrap();
        fs::create_dir(&stamp.in_folder).unwrap();
        assert!(stamp.is_current().unwrap());
    }
}
