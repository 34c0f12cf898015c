//! The objects on disk. Each is the plain file `<bucket>/<key>`, so any tool can back them up.
//!
//! An object is written to a draft in `.drafts`, which is synced and then renamed. The name is locked until its
//! folder has been synced too, so nobody reads an object, or loses a race to it, that a power cut could undo.
//! Every function here blocks.

use std::fs::{self, File, Metadata};
use std::hash::{BuildHasher, RandomState};
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::RwLock;
use std::time::SystemTime;
use tempfile::NamedTempFile;

/// No bucket's name can begin with a dot.
const DRAFTS: &str = ".drafts";

/// Names share this many locks, so writes of different names seldom wait for each other.
const NAME_LOCKS: usize = 4096;

/// The longest file name that Linux takes.
const PART_BYTES_MAX: usize = 255;

const UNPOISONED: &str = "no holder panics";

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("there is no such bucket")]
    NoBucket,
    #[error("there is no such object")]
    NoObject,
    #[error("a key is made of names of 1 to 255 bytes between slashes, and none may be . or ..")]
    BadKey,
    #[error("an object's key cannot also be a folder of other keys")]
    KeyIsFolder,
    #[error("the condition does not hold")]
    ConditionFails,
    #[error("the store's disk failed: {0}")]
    Disk(#[from] io::Error),
}

pub type Result<T> = std::result::Result<T, Error>;

/// What a write expects to find under its name.
pub enum Condition {
    Any,
    Absent,
    Present,
    Version(String),
}

/// One line of a listing. A folder's key ends with a slash, and it has no metadata.
pub struct Entry {
    pub key: String,
    pub metadata: Option<Metadata>,
}

/// Which keys a listing wants.
pub struct Query {
    pub prefix: String,
    pub after: String,
    /// Whether a folder below the prefix is one entry, in place of its objects.
    pub folds: bool,
    pub limit: usize,
}

/// Tells an object from every other that has had its name. S3 calls this the ETag.
pub fn version(metadata: &Metadata) -> String {
    format!("{:x}.{:x}.{:x}", metadata.mtime(), metadata.mtime_nsec(), metadata.len())
}

pub struct Directory {
    root: PathBuf,
    /// Holds the lock that keeps a second process out.
    _lock: File,
    names: Box<[RwLock<()>]>,
    hasher: RandomState,
    /// Shared for a rename, and exclusive while a folder is made, removed or read. So a folder that a rename
    /// finds has been synced, and a listing cannot miss an object that is being replaced. It is taken after a
    /// name's lock.
    folders: RwLock<()>,
}

impl Directory {
    /// Opens the directory, and makes it and its first bucket if they are missing.
    pub fn open(root: &Path, bucket: &str) -> io::Result<Directory> {
        fs::create_dir_all(root)?;
        let lock = File::open(root)?;
        lock.try_lock().map_err(|error| match error {
            fs::TryLockError::WouldBlock => io::Error::other("another store is using it"),
            fs::TryLockError::Error(error) => error,
        })?;
        for folder in [DRAFTS, bucket] {
            fs::create_dir_all(root.join(folder))?;
        }
        fs::read_dir(root.join(DRAFTS))?.try_for_each(|draft| fs::remove_file(draft?.path()))?;
        // The last process may have been killed between a rename and its sync.
        rustix::fs::syncfs(&lock)?;
        Ok(Directory {
            root: root.into(),
            _lock: lock,
            names: (0..NAME_LOCKS).map(|_| RwLock::default()).collect(),
            hasher: RandomState::new(),
            folders: RwLock::default(),
        })
    }

    pub(crate) fn create_bucket(&self, bucket: &str) -> Result<()> {
        let (path, _folders) = (join(&self.root, bucket)?, self.folders.write().expect(UNPOISONED));
        let root = File::open(&self.root)?;
        fs::create_dir_all(path)?;
        sync_or_abort(&root);
        Ok(())
    }

    /// The folder of a bucket that exists.
    pub(crate) fn bucket(&self, bucket: &str) -> Result<PathBuf> {
        let path = join(&self.root, bucket)?;
        found(fs::metadata(&path))?.filter(Metadata::is_dir).map(|_| path).ok_or(Error::NoBucket)
    }

    pub(crate) fn path(&self, bucket: &str, key: &str) -> Result<PathBuf> {
        join(&self.bucket(bucket)?, key)
    }

    fn lock_of(&self, path: &Path) -> &RwLock<()> {
        &self.names[self.hasher.hash_one(path) as usize % NAME_LOCKS]
    }

    /// A new file that is deleted when dropped, unless it has been published.
    pub(crate) fn draft(&self) -> Result<NamedTempFile> {
        Ok(NamedTempFile::new_in(self.root.join(DRAFTS))?)
    }

    /// Makes the draft an object with this date, durably, if the condition holds. Returns its version.
    pub(crate) fn publish(
        &self,
        bucket: &str,
        key: &str,
        draft: NamedTempFile,
        date: SystemTime,
        condition: &Condition,
    ) -> Result<String> {
        let (top, path) = (self.bucket(bucket)?, self.path(bucket, key)?);
        // The kernel's own dates are too coarse to tell two versions apart.
        draft.as_file().set_modified(date)?;
        draft.as_file().sync_all()?;
        let new_version = version(&draft.as_file().metadata()?);
        let _name = self.lock_of(&path).write().expect(UNPOISONED);
        match (condition, object_at(&path)?) {
            (Condition::Any, _) | (Condition::Absent, None) | (Condition::Present, Some(_)) => {}
            (Condition::Version(wanted), Some(old)) if version(&old) == *wanted => {}
            _ => return Err(Error::ConditionFails),
        }
        let folder = path.parent().expect("it is in a bucket");
        let rename_into = |opened: File| {
            draft.persist(&path).map(|_| opened).map_err(|failure| match failure.error.kind() {
                ErrorKind::IsADirectory | ErrorKind::NotADirectory => Error::KeyIsFolder,
                _ => Error::Disk(failure.error),
            })
        };
        let shared = self.folders.read().expect(UNPOISONED);
        let opened = match found(File::open(folder))? {
            Some(opened) => (rename_into(opened)?, drop(shared)).0,
            None => {
                drop(shared);
                let _exclusive = self.folders.write().expect(UNPOISONED);
                rename_into(make_folder(&top, folder)?)?
            }
        };
        sync_or_abort(&opened);
        Ok(new_version)
    }

    /// Opens an object. The file keeps its contents even if the object is replaced or deleted.
    pub(crate) fn read(&self, bucket: &str, key: &str) -> Result<(File, Metadata)> {
        let path = self.path(bucket, key)?;
        let _name = self.lock_of(&path).read().expect(UNPOISONED);
        let metadata = object_at(&path)?.ok_or(Error::NoObject)?;
        Ok((File::open(&path)?, metadata))
    }

    /// Deletes an object if it exists, and then the folders that this leaves empty.
    pub(crate) fn delete(&self, bucket: &str, key: &str) -> Result<()> {
        let (top, path) = (self.bucket(bucket)?, self.path(bucket, key)?);
        let _name = self.lock_of(&path).write().expect(UNPOISONED);
        if object_at(&path)?.is_some() {
            let folder = File::open(path.parent().expect("it is in a bucket"))?;
            fs::remove_file(&path)?;
            sync_or_abort(&folder);
            let _folders = self.folders.write().expect(UNPOISONED);
            let mut above = path.ancestors().skip(1).take_while(|folder| *folder != top);
            above.try_for_each(fs::remove_dir).ok();
        }
        Ok(())
    }

    /// The first entries that fit the query, in the order of their keys' bytes.
    pub(crate) fn list(&self, bucket: &str, query: &Query) -> Result<Vec<Entry>> {
        let (top, mut entries) = (self.bucket(bucket)?, Vec::new());
        match query.prefix.rsplit_once('/') {
            None => self.walk(&top, "", query, &mut entries)?,
            Some((above, _)) => {
                self.walk(&join(&top, above)?, &format!("{above}/"), query, &mut entries)?
            }
        }
        Ok(entries)
    }

    /// Adds the entries of `folder`, whose keys all begin with `stem`.
    fn walk(&self, folder: &Path, stem: &str, query: &Query, out: &mut Vec<Entry>) -> Result<()> {
        let mut children = self.children(folder, stem)?;
        children.retain(|(key, _)| {
            let holds_the_start =
                !query.folds && key.ends_with('/') && query.after.starts_with(key);
            key.starts_with(&query.prefix) && (*key > query.after || holds_the_start)
        });
        children.sort_unstable();
        for (key, path) in children {
            if out.len() >= query.limit {
                break;
            } else if !key.ends_with('/') {
                let _name = self.lock_of(&path).read().expect(UNPOISONED);
                out.extend(object_at(&path)?.map(|it| Entry { key, metadata: Some(it) }));
            } else if query.folds {
                // S3 has no empty folders.
                let any = Query { prefix: "".into(), after: "".into(), folds: false, limit: 1 };
                let mut first = Vec::new();
                self.walk(&path, &key, &any, &mut first)?;
                out.extend(first.first().map(|_| Entry { key, metadata: None }));
            } else {
                self.walk(&path, &key, query, out)?;
            }
        }
        Ok(())
    }

    /// The key and path of everything in `folder`. A name that is not UTF-8 is no key.
    fn children(&self, folder: &Path, stem: &str) -> Result<Vec<(String, PathBuf)>> {
        let (_folders, mut children) = (self.folders.write().expect(UNPOISONED), Vec::new());
        for child in found(fs::read_dir(folder))?.into_iter().flatten() {
            let child = child?;
            let kind = found(child.file_type())?;
            let is_folder =
                kind.is_some_and(|it| it.is_dir() || it.is_symlink() && child.path().is_dir());
            if let Some(name) = child.file_name().to_str() {
                let slash = if is_folder { "/" } else { "" };
                children.push((format!("{stem}{name}{slash}"), child.path()));
            }
        }
        Ok(children)
    }
}

/// The path of `key` under `folder`. No key leads out of it, and no two keys have one path.
fn join(folder: &Path, key: &str) -> Result<PathBuf> {
    let is_name = |part: &str| {
        !matches!(part, "" | "." | "..") && part.len() <= PART_BYTES_MAX && !part.contains('\0')
    };
    key.split('/').all(is_name).then(|| folder.join(key)).ok_or(Error::BadKey)
}

/// Tells a path that is absent from one that cannot be read.
fn found<T>(outcome: io::Result<T>) -> io::Result<Option<T>> {
    match outcome {
        Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) => {
            Ok(None)
        }
        other => other.map(Some),
    }
}

fn object_at(path: &Path) -> io::Result<Option<Metadata>> {
    Ok(found(fs::metadata(path))?.filter(Metadata::is_file))
}

/// Opens `folder`, after making and syncing whatever is missing between it and `top`.
fn make_folder(top: &Path, folder: &Path) -> Result<File> {
    if folder != top {
        let above = make_folder(top, folder.parent().expect("it is below the top"))?;
        match fs::create_dir(folder) {
            Ok(()) => sync_or_abort(&above),
            Err(error) if error.kind() != ErrorKind::AlreadyExists => return Err(error.into()),
            Err(_) if folder.is_dir() => {}
            Err(_) => return Err(Error::KeyIsFolder),
        }
    }
    Ok(File::open(folder)?)
}

/// If a folder's sync fails, it shows a change that may not be on disk, and that cannot be taken back. Stopping
/// keeps clients from relying on it.
fn sync_or_abort(folder: &File) {
    if let Err(error) = folder.sync_all() {
        eprintln!("error: the store's disk cannot sync a folder: {error}");
        std::process::abort();
    }
}

#[test]
fn no_key_or_bucket_leads_out_of_its_folder() {
    let outer = tempfile::tempdir().unwrap();
    let secret = outer.path().join("secret");
    fs::write(&secret, "kept").unwrap();
    let disk = Directory::open(&outer.path().join("store"), "bucket").unwrap();
    for (bucket, key) in [
        ("bucket", "../../secret"),
        ("bucket", "a/../../../secret"),
        ("bucket", "./a"),
        ("bucket", secret.to_str().unwrap()),
        ("..", "secret"),
    ] {
        let query = Query { prefix: key.into(), after: "".into(), folds: false, limit: 9 };
        let outcomes = [
            disk.publish(bucket, key, disk.draft().unwrap(), SystemTime::now(), &Condition::Any)
                .err(),
            disk.read(bucket, key).err(),
            disk.list(bucket, &query).err(),
            disk.delete(bucket, key).err(),
        ];
        assert!(outcomes.iter().all(|it| matches!(it, Some(Error::BadKey))), "{key}: {outcomes:?}");
    }
    assert_eq!(fs::read(secret).unwrap(), b"kept");
}
