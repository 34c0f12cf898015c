//! An archive folder on a file system. Every method may block.

use crate::stamp::Stamp;
use crate::system;
use crate::system::{create_durably, is_missing, unless_missing};
use ironfield_core_archive::layout::{self, CUT_OFFS, FEED, FORKS, INDEX, Partition, REPLAYS};
use ironfield_core_archive::{FOLDERS, FOREIGN_FOLDER, Lookup, Name, Volume};
use ironfield_protocol::{CellId, NodeId};
use ironfield_server_storage::{Blob, is_shortage};
use object_store::local::LocalFileSystem;
use std::fs::{self, DirEntry, File};
use std::io::{self, Read, Write};
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};
use tempfile::NamedTempFile;

#[derive(Clone)]
pub struct Folder {
    root: PathBuf,
    cell: CellId,
    /// This host's own subfolder, for its canary and for files that are half written.
    private: PathBuf,
    /// The cluster's id and the host's stamp, unless the folder is used by itself.
    owner: Option<Arc<(String, Stamp)>>,
}

impl Folder {
    /// It does not touch the disk, since a host must start even if its folder is broken.
    pub fn open(root: &Path, cell: CellId, host: NodeId) -> io::Result<Folder> {
        let root = std::path::absolute(root)?;
        let private = root.join(format!("hosts/{cell}/{host}"));
        Ok(Folder { root, cell, private, owner: None })
    }

    pub fn settle_in(&mut self, cluster: &str, data: &Path) {
        let stamp = Stamp::new(self.private.with_extension("stamp"), data);
        self.owner = Some(Arc::new((cluster.into(), stamp)));
    }

    pub fn stamp(&self) -> Option<&Stamp> {
        self.owner.as_ref().map(|owner| &owner.1)
    }

    /// Whether no host with this one's number has written to it.
    pub fn is_unstamped(&self) -> io::Result<bool> {
        Ok(!self.private.with_extension("stamp").try_exists()?)
    }

    /// Deletes the working files of this host's last run.
    pub fn clear_private(&self) -> io::Result<()> {
        self.ensure_not_foreign()?;
        unless_missing(fs::remove_dir_all(&self.private)).map(drop)
    }

    /// Closes the objects to other users, whatever umask they were written or copied in with. The group's bits stay,
    /// since they also limit what an access list grants.
    pub fn close_to_others(&self) -> io::Result<()> {
        for path in [REPLAYS, FEED, INDEX].map(|section| self.root.join(section)) {
            if let Some(about) =
                unless_missing(fs::metadata(&path))?.filter(|it| it.mode() & 0o007 != 0)
            {
                fs::set_permissions(path, fs::Permissions::from_mode(about.mode() & !0o007))?;
            }
        }
        Ok(())
    }

    pub fn free_bytes(&self) -> io::Result<u64> {
        system::free_bytes(&self.root)
    }

    pub fn volume(&self) -> io::Result<Volume> {
        let path = fs::canonicalize(&self.root)?;
        Ok((fs::metadata(&path)?.dev(), path))
    }

    pub fn delete(&self, name: Name) -> io::Result<()> {
        self.delete_file(&layout::path(self.cell, name))
    }

    pub fn delete_file(&self, path: &str) -> io::Result<()> {
        unless_missing(fs::remove_file(self.root.join(path))).map(drop)
    }

    /// Reads a small file that is no object. One that is missing is empty.
    pub fn read_file(&self, path: &str) -> io::Result<Vec<u8>> {
        Ok(unless_missing(fs::read(self.root.join(path)))?.unwrap_or_default())
    }

    /// Writes such a file atomically. A power cut may undo that.
    pub fn replace_file(&self, path: &str, blob: &Blob, unix_s: u64) -> io::Result<()> {
        let path = self.root.join(path);
        create_durably(parent_of(&path))?;
        self.draft(blob, unix_s)?.persist(path)?;
        Ok(())
    }

    /// The folder as an object store.
    pub fn objects(&self) -> io::Result<LocalFileSystem> {
        Ok(LocalFileSystem::new_with_prefix(&self.root)?.with_automatic_cleanup(true))
    }

    /// The names in one of its directories.
    pub fn entries(&self, directory: &str) -> io::Result<Vec<String>> {
        let mut names = Vec::new();
        for_each_entry(&self.root.join(directory), |name, _| {
            names.push(name.into());
            Ok(())
        })?;
        Ok(names)
    }

    fn path(&self, name: Name) -> PathBuf {
        self.root.join(layout::path(self.cell, name))
    }

    /// Stores a new object atomically and durably, and fails if its name is taken.
    pub fn create(&self, name: Name, blob: &Blob, archived_unix_s: u64) -> io::Result<()> {
        let path = self.path(name);
        let draft = self.draft(blob, archived_unix_s)?;
        create_durably(parent_of(&path))?;
        draft.persist_noclobber(&path)?;
        File::open(parent_of(&path))?.sync_all()
    }

    pub fn create_empty(&self, path: &str) -> io::Result<()> {
        let path = self.root.join(path);
        create_durably(parent_of(&path))?;
        File::create(&path)?;
        path.ancestors().take(2).try_for_each(|path| File::open(path)?.sync_all())
    }

    /// Replaces a damaged object atomically and durably.
    pub fn replace(&self, name: Name, blob: &Blob, archived_unix_s: u64) -> io::Result<()> {
        self.draft(blob, archived_unix_s)?.persist(self.path(name))?;
        self.sync(name)
    }

    /// Makes sure that an object which is in the folder will outlast a power cut.
    pub fn sync(&self, name: Name) -> io::Result<()> {
        let path = self.path(name);
        let mut upwards = path.ancestors().take_while(|path| path.starts_with(&self.root));
        upwards.try_for_each(|path| File::open(path)?.sync_all())
    }

    /// Writes and syncs a file that has yet to be given its name. Its modification time records when
    /// it was first archived, so that neither a later copy nor this host's clock moves its expiry.
    fn draft(&self, blob: &Blob, archived_unix_s: u64) -> io::Result<NamedTempFile> {
        create_durably(&self.private)?;
        // As for any new file, the umask decides who may read it.
        let permissions = fs::Permissions::from_mode(0o666);
        let file = tempfile::Builder::new().permissions(permissions).tempfile_in(&self.private)?;
        io::copy(&mut io::BufReader::with_capacity(1 << 16, blob.reader()), &mut file.as_file())?;
        file.as_file().set_modified(UNIX_EPOCH + Duration::from_secs(archived_unix_s))?;
        file.as_file().sync_all()?;
        Ok(file)
    }

    /// Opens an object. It is unreadable if its directory lists it and it cannot be opened.
    pub fn read(&self, name: Name) -> io::Result<Lookup<Blob>> {
        let path = self.path(name);
        let error = match File::open(&path).and_then(load) {
            Ok(blob) => return Ok(Lookup::Found(blob)),
            Err(error) if is_shortage(&error) => return Err(error),
            Err(error) if is_missing(&error) && !path.is_symlink() => return Ok(Lookup::Absent),
            Err(error) => error,
        };
        let mut is_listed = false;
        for_each_entry(parent_of(&path), |_, entry| {
            is_listed |= entry.path() == path;
            Ok(())
        })?;
        if is_listed { Ok(Lookup::Unreadable) } else { Err(error) }
    }

    pub fn archived_unix_s(&self, name: Name) -> io::Result<Option<u64>> {
        let Some(file) = unless_missing(fs::symlink_metadata(self.path(name)))? else {
            return Ok(None);
        };
        Ok(Some(file.modified()?.duration_since(UNIX_EPOCH).unwrap_or_default().as_secs()))
    }

    /// The partitions of this cell, and of those that it has inherited.
    pub fn partitions(&self, inherited: &[CellId]) -> io::Result<Vec<Partition>> {
        let mut partitions = Vec::new();
        for &cell in [self.cell].iter().chain(inherited) {
            let section = |section| self.root.join(format!("{section}/{cell}"));
            for_each_entry(&section(REPLAYS), |name, _| {
                partitions.extend(name.parse().map(|group| Partition::Group(cell, group)));
                Ok(())
            })?;
            for_each_entry(&section(FEED), |name, _| {
                partitions.extend(name.parse().map(|stream| Partition::Stream(cell, stream)));
                Ok(())
            })?;
        }
        Ok(partitions)
    }

    /// Lists a partition's objects. It reads only directories and opens no object, which keeps it
    /// fast for millions of them.
    pub fn list(&self, partition: Partition) -> io::Result<Vec<Name>> {
        let mut names = Vec::new();
        let mut add = |file_name: &str, _: &DirEntry| {
            names.extend(partition.name_of(self.cell, file_name));
            Ok(())
        };
        let path = self.root.join(partition.path());
        match partition {
            Partition::Group(..) => {
                for_each_entry(&path, add)?;
                for subfolder in [CUT_OFFS, FORKS] {
                    for_each_entry(&path.join(subfolder), |file_name, _| {
                        names.extend(partition.name_in(self.cell, subfolder, file_name));
                        Ok(())
                    })?;
                }
            }
            Partition::Stream(..) => {
                for_each_entry(&path, |_, shelf| for_each_entry(&shelf.path(), &mut add))?;
            }
        }
        Ok(names)
    }

    /// Whether the folder is marked for this cell, and whether it is another cluster's. That cluster's other
    /// cells matter too, since they may have inherited one with this number.
    fn marks(&self) -> io::Result<(bool, bool)> {
        let marks_of = |cell| {
            let mut marks = self.entries(&layout::marks_path(cell))?;
            marks.retain(|name| name.bytes().all(|it| it.is_ascii_hexdigit()));
            io::Result::Ok(marks)
        };
        let mut marks = marks_of(self.cell)?;
        let is_marked = !marks.is_empty();
        if !is_marked {
            for cell in self.entries(layout::CELLS)?.iter().filter_map(|it| it.parse().ok()) {
                marks.extend(marks_of(cell)?);
            }
        }
        let is_foreign =
            self.owner.as_ref().is_some_and(|it| marks.iter().any(|mark| *mark != it.0));
        Ok((is_marked, is_foreign))
    }

    pub fn is_marked(&self) -> io::Result<bool> {
        Ok(self.marks()?.0)
    }

    /// A folder that is not the one which this host last wrote to counts as having no mark.
    pub fn read_mark(&self) -> io::Result<Option<&'static str>> {
        let (is_marked, is_foreign) = self.marks()?;
        if is_foreign {
            return Ok(Some(FOREIGN_FOLDER));
        }
        let is_right = is_marked && self.stamp().map_or(Ok(true), Stamp::is_current)?;
        Ok(is_right.then_some(FOLDERS))
    }

    /// Another cluster may have a host with the same number, and so with the same working files.
    fn ensure_not_foreign(&self) -> io::Result<()> {
        if self.marks()?.1 { Err(io::Error::other("it is another cluster's")) } else { Ok(()) }
    }

    /// Marks the folder as a part of the cell's archive. The file is empty, so it cannot be damaged.
    pub fn mark(&self) -> io::Result<()> {
        let Some((cluster, stamp)) = self.owner.as_deref() else { return Ok(()) };
        self.ensure_not_foreign()?;
        stamp.adopt()?;
        self.create_empty(&format!("{}/{cluster}", layout::marks_path(self.cell)))
    }

    /// A random number that tells this host's folder from any that it has had before. It is drawn when
    /// it is first asked for.
    pub fn id(&self) -> io::Result<u64> {
        let path = self.private.with_extension("id");
        if !path.try_exists()? {
            let new = Blob::Memory(system::random().to_le_bytes().to_vec().into());
            // Another thread may have been quicker.
            self.draft(&new, 0)?.persist_noclobber(&path).ok();
            File::open(parent_of(&self.private))?.sync_all()?;
        }
        // One that is damaged only seems to be another.
        Ok(fs::read(&path)?.try_into().map_or(0, u64::from_le_bytes))
    }

    /// Its id, if it holds no object.
    pub fn id_if_empty(&self, inherited: &[CellId]) -> io::Result<Option<u64>> {
        let id = self.id()?;
        // The volume may go in between.
        Ok((self.partitions(inherited)?.is_empty() && self.id()? == id).then_some(id))
    }

    /// Puts `new` in this host's canary file, and returns what was there. If that is not what the
    /// host wrote last, the folder has been emptied or restored while the host was running.
    pub fn swap_canary(&self, new: u64) -> io::Result<Option<u64>> {
        self.ensure_not_foreign()?;
        let path = self.private.join("canary");
        let old = unless_missing(fs::read(&path))?.and_then(|bytes| bytes.try_into().ok());
        create_durably(&self.private)?;
        // It is overwritten in place, which works on a full disk too.
        let mut file = File::options().create(true).write(true).truncate(false).open(path)?;
        file.write_all(&new.to_le_bytes())?;
        file.set_len(size_of::<u64>() as u64)?;
        Ok(old.map(u64::from_le_bytes))
    }
}

/// A small file is read at once, so that its later uses need no disk.
fn load(file: File) -> io::Result<Blob> {
    let (blob, mut bytes) = (Blob::of_file(file)?, Vec::new());
    if blob.size() > Blob::MEMORY_BYTES_MAX as u64 {
        return Ok(blob);
    }
    blob.reader().read_to_end(&mut bytes)?;
    Ok(Blob::Memory(bytes.into()))
}

/// A directory that is missing, or is a stray file, has no entries.
fn for_each_entry(
    directory: &Path,
    mut visit: impl FnMut(&str, &DirEntry) -> io::Result<()>,
) -> io::Result<()> {
    for entry in unless_missing(fs::read_dir(directory))?.into_iter().flatten() {
        let entry = entry?;
        if let Some(name) = entry.file_name().to_str() {
            visit(name, &entry)?;
        }
    }
    Ok(())
}

fn parent_of(object: &Path) -> &Path {
    object.parent().expect("an object is in a subfolder")
}
