//! Copies the archive folders of earlier releases into a store. It only reads the folders.
//!
//! Each host of a cell kept its own folder, with most objects in three of them. An object is stored if its sound copies
//! agree, and is then read back. Nothing in the store is ever replaced, so an import can be repeated at any point.

use crate::bucket::{Bucket, Uploads, cause_of, unless_missing};
use crate::layout::{self, CELLS, FEED, REPLAYS};
use crate::{Blob, Checksum, Name, Result, blocking, checksum, streaming};
use anyhow::{Context, anyhow, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use ironfield_protocol::CellId;
use ironfield_server_net::Keys;
use object_store::ObjectStoreExt;
use std::collections::BTreeSet;
use std::fs::File;
use std::io::{self, Read};
use std::path::{Path, PathBuf};
use walkdir::WalkDir;

const OBJECTS_AT_ONCE: usize = 16;

/// What became of one file name.
#[derive(Debug, PartialEq)]
pub enum Fate {
    Stored,
    AlreadyThere,
    /// No release has written an object with such a name.
    NotAnObject,
    NoSoundCopy,
    /// The sound copies differ, and the store has none. Which is right is the operator's choice.
    CopiesDiffer,
    /// The store has a sound object, and these files have another version.
    StoreDiffers(Vec<PathBuf>),
    DamagedInStore,
}

pub struct Outcome {
    /// The name, below a folder or the store's prefix.
    pub key: String,
    pub fate: Fate,
    /// The files that could not be read, or failed their checksum.
    pub damaged: Vec<PathBuf>,
}

/// A file that has passed its checksum.
struct SoundCopy {
    path: PathBuf,
    blob: Blob,
    checksum: Checksum,
}

/// Imports the folders into the store at `url`, and reports each name's outcome. It stops at the store's first error.
pub async fn import(
    folders: &[PathBuf],
    url: &str,
    keys: Option<&Keys>,
    mut report: impl FnMut(Outcome),
) -> Result<()> {
    let cluster = keys.map(Keys::cluster).transpose()?.map(|id| id.to_string());
    let files = Files::of(folders, cluster)?;
    let probe = format!("{CELLS}/import-{}", crate::random());
    let bucket =
        Bucket::at(url, keys, probe.into(), Uploads::new(layout::UPLOADS.into(), "import".into()))?;
    let copy_all = async {
        files.ensure_no_other_owner(&bucket).await?;
        bucket.ensure_writable().await?;
        // A founding keeps a new cell from giving out the ids of the imported matches again.
        for key in &files.foundings {
            bucket.replace(&key.as_str().into(), "".into()).await?;
        }
        // Replays go before the feed, whose events name them.
        for section in [files.replays, files.feed] {
            let outcomes = stream::iter(section).map(|key| import_one(&bucket, folders, key));
            let mut outcomes = outcomes.buffered(OBJECTS_AT_ONCE);
            while let Some(outcome) = outcomes.try_next().await? {
                report(outcome);
            }
        }
        // The note has the hosts list the whole feed again, and compare the search index with the store.
        for cell in &files.cells {
            let note = format!("{FEED}/{cell}/{}{}", crate::random(), layout::IMPORT_NOTE);
            bucket.replace(&note.into(), "".into()).await?;
        }
        anyhow::Ok(())
    };
    copy_all.await.map_err(|error| anyhow!("the import stopped: {}", cause_of(&error)))
}

/// The names of the files that any of the folders has.
#[derive(Default)]
struct Files {
    replays: BTreeSet<String>,
    feed: BTreeSet<String>,
    foundings: BTreeSet<String>,
    /// The cells that have objects.
    cells: BTreeSet<CellId>,
    /// The cluster that they belong to, if the keys or a folder name it.
    cluster: Option<String>,
}

impl Files {
    /// Fails unless every folder is an archive, and all belong to `cluster`, or else to one cluster.
    fn of(folders: &[PathBuf], mut cluster: Option<String>) -> Result<Files> {
        let mut files = Files::default();
        for folder in folders {
            let shown = folder.display();
            folder.read_dir().with_context(|| format!("cannot read {shown}"))?;
            let (replays, feed) = (keys_in(folder, REPLAYS)?, keys_in(folder, FEED)?);
            let objects = replays.iter().chain(&feed).filter_map(|key| object_at(key));
            let cells = BTreeSet::from_iter(objects.map(|(cell, _)| cell));
            // A host put a canary in its folder even if no match ever ended.
            ensure!(
                !cells.is_empty()
                    || keys_in(folder, "hosts")?.iter().any(|key| key.ends_with("/canary")),
                "{shown} is not an archive folder: it has no file that a host wrote. Nothing was \
                 imported"
            );
            for key in keys_in(folder, CELLS)? {
                match Vec::from_iter(key.split('/'))[..] {
                    [_, _, "marks", mark] if mark.bytes().all(|it| it.is_ascii_hexdigit()) => {
                        let expected = cluster.get_or_insert_with(|| mark.into());
                        ensure!(
                            expected == mark,
                            "{shown} belongs to the cluster {mark}, and the keys or an earlier \
                             folder to {expected}. Nothing was imported"
                        );
                    }
                    [_, _, "foundings", number] if number.parse::<u64>().is_ok() => {
                        files.foundings.insert(key);
                    }
                    _ => {}
                }
            }
            files.cells.extend(cells);
            files.replays.extend(replays);
            files.feed.extend(feed);
        }
        Ok(Files { cluster, ..files })
    }

    /// Fails if another cluster keeps one of these cells in the store, since its feed would then give these results.
    async fn ensure_no_other_owner(&self, bucket: &Bucket) -> Result<()> {
        let Some(cluster) = &self.cluster else { return Ok(()) };
        for &cell in &self.cells {
            let mark = bucket.objects.get(&layout::mark_path(cell).into()).await;
            if let Some(mark) = unless_missing(mark)? {
                ensure!(
                    mark.bytes().await?.starts_with(cluster.as_bytes()),
                    "the store has the archive of another cluster than {cluster}. Nothing was \
                     imported"
                );
            }
        }
        Ok(())
    }
}

/// Every file in one section of a folder. A folder that cannot be listed is an error, since it could hide objects.
fn keys_in(folder: &Path, section: &str) -> Result<Vec<String>> {
    let (top, mut keys) = (folder.join(section), Vec::new());
    if top.is_symlink() || top.try_exists()? {
        for entry in WalkDir::new(top).follow_links(true) {
            let entry = entry?;
            if entry.file_type().is_file() {
                keys.push(entry.path().strip_prefix(folder)?.to_string_lossy().into());
            }
        }
    }
    Ok(keys)
}

/// The object that a file holds and its cell, if any release has written such a name.
fn object_at(key: &str) -> Option<(CellId, Name)> {
    let cell = key.split('/').nth(1)?.parse().ok()?;
    let name = layout::name_at(cell, key).filter(|&name| layout::path(cell, name) == key)?;
    Some((cell, name))
}

async fn import_one(bucket: &Bucket, folders: &[PathBuf], key: String) -> Result<Outcome> {
    let Some((_, name)) = object_at(&key) else {
        return Ok(Outcome { key, fate: Fate::NotAnObject, damaged: vec![] });
    };
    let paths = Vec::from_iter(folders.iter().map(|folder| folder.join(&key)));
    let (sound, damaged) = blocking(move || read_copies(name, paths)).await?;
    let fate = store(bucket, name, &key, sound).await.with_context(|| key.clone())?;
    Ok(Outcome { key, fate, damaged })
}

fn read_copies(name: Name, paths: Vec<PathBuf>) -> io::Result<(Vec<SoundCopy>, Vec<PathBuf>)> {
    let (mut sound, mut damaged) = (Vec::new(), Vec::new());
    for path in paths {
        match load(&path).map(|blob| (checksum::check(name, &blob, blob.reader()), blob)) {
            Ok((Some(checksum), blob)) => sound.push(SoundCopy { path, blob, checksum }),
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            Err(error) if ironfield_server_storage::is_shortage(&error) => return Err(error),
            Ok((None, _)) | Err(_) => damaged.push(path),
        }
    }
    Ok((sound, damaged))
}

/// A small file is read into memory, so that it goes to the store in one request.
fn load(path: &Path) -> io::Result<Blob> {
    let (blob, mut bytes) = (Blob::of_file(File::open(path)?)?, Vec::new());
    if blob.size() > Blob::MEMORY_BYTES_MAX as u64 {
        return Ok(blob);
    }
    blob.reader().read_to_end(&mut bytes)?;
    Ok(Blob::Memory(bytes.into()))
}

async fn store(bucket: &Bucket, name: Name, key: &str, copies: Vec<SoundCopy>) -> Result<Fate> {
    // Two replicas that kept the same turns of a cut-off may give different reasons. Either is true.
    let others_than = |checksum| {
        let differs = |copy: &&SoundCopy| copy.checksum != checksum && name.turns_kept().is_none();
        Vec::from_iter(copies.iter().filter(differs).map(|copy| copy.path.clone()))
    };
    let (path, mut fate) = (key.into(), Fate::AlreadyThere);
    let mut stored = fetch(bucket, &path).await?;
    if stored.is_none() {
        // Copies of a status may differ in whether they enclose an attachment.
        let Some(fullest) = copies.iter().max_by_key(|copy| copy.blob.size()) else {
            return Ok(Fate::NoSoundCopy);
        };
        if !others_than(fullest.checksum).is_empty() {
            return Ok(Fate::CopiesDiffer);
        }
        // A write may fail because its first try, or another import, has stored the object.
        let created = bucket.create(&path, fullest.blob.clone()).await;
        (stored, fate) = (fetch(bucket, &path).await?, Fate::Stored);
        if stored.is_none() {
            created?;
        }
    }
    let stored = stored.context("the store denies an object that it has just taken")?;
    Ok(match checksum::verify(name, &stored).await.map(others_than) {
        None => Fate::DamagedInStore,
        Some(others) if others.is_empty() => fate,
        Some(others) => Fate::StoreDiffers(others),
    })
}

async fn fetch(bucket: &Bucket, path: &object_store::path::Path) -> Result<Option<Blob>> {
    match bucket.objects.get(path).await {
        Err(object_store::Error::NotFound { .. }) => Ok(None),
        found => {
            let chunks = found?.into_stream().err_into::<anyhow::Error>();
            streaming::spool(chunks, &std::env::temp_dir(), 0).await.map(Some)
        }
    }
}
