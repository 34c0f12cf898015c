//! The objects that one host can reach by itself: its folder, or the cell's bucket.

mod feed;
mod foundings;
mod index;
mod marks;
mod sweep;
mod tokens;
mod witness;
mod writes;

pub use feed::NextBatches;
pub(crate) use marks::{BucketMark, Watch};
pub(crate) use sweep::Files;

use crate::bucket::Bucket;
use crate::folder::Folder;
use crate::layout::{self, FEED, Partition, REPLAYS};
use crate::watchdog::Watchdog;
use crate::{
    Blob, Checksum, Difference, Home, Lookup, Name, Result, Summary, blocking, checksum, streaming,
};
use anyhow::{Context, bail, ensure};
use futures_util::TryStreamExt;
use ironfield_core_archive::Storage;
use ironfield_protocol::api::Relative;
use ironfield_protocol::{CellId, MatchId, NodeId};
use ironfield_server_net::{Faults, Traffic};
use object_store::{ObjectStore, ObjectStoreExt};
use std::collections::BTreeSet;
use std::io;
use std::path::PathBuf;
use std::sync::{Mutex, MutexGuard};

const FOLDER_THREADS: usize = 16;

enum Place {
    Folder(Folder, Watchdog),
    Bucket(Bucket),
}

/// Whether a store is known to be the cell's archive. One that is not takes no object, lists nothing,
/// and calls nothing absent. What it does find can still be used, since each object says what it is.
#[derive(Clone, Debug, PartialEq)]
pub enum Standing {
    /// It is used by itself, and not as a part of a cell.
    Alone,
    /// It is, for as long as it has this mark.
    Confirmed(String),
    /// It is a folder that the others are filling. It takes objects, and cannot yet say what exists.
    Filling {
        /// Its id, if the host is known never to have had another folder. It has then lost nothing, so
        /// its list of the feed hides nothing.
        only_id: Option<u64>,
    },
    Doubted,
}

/// The place and the mark of every archive that is kept in folders, whatever their paths.
pub const FOLDERS: &str = "folders";
/// What is found in place of that mark in another cluster's folder.
pub const FOREIGN_FOLDER: &str = "foreign";

pub struct Location<'a> {
    /// A folder, or `s3://bucket/prefix`. S3 takes the usual `AWS_*` variables.
    pub archive: &'a str,
    pub cell: CellId,
    pub host: NodeId,
    /// A folder for large objects on their way from S3.
    pub scratch: PathBuf,
}

pub struct Store {
    place: Place,
    /// [`FOLDERS`], or the bucket with its prefix.
    pub(crate) place_name: String,
    standing: Mutex<Standing>,
    /// A watched batch that has expired. A bucket that refuses to replace its mark goes on naming it.
    expired_watch: Mutex<Option<Name>>,
    record_access: Mutex<witness::Access>,
    pub(crate) cell: CellId,
    pub(crate) host: NodeId,
    scratch: PathBuf,
    /// The free space that objects on their way must leave there.
    pub reserve_bytes: u64,
    faults: Faults,
    /// Held while a damaged file is replaced, so that its replacement is not replaced in turn.
    repairing: tokio::sync::Mutex<()>,
    /// Files in the folder that failed their checksum, or could not be opened. Each stays until a
    /// good copy replaces it.
    damaged: Mutex<BTreeSet<Name>>,
}

impl Store {
    /// Opens the folder or the bucket. For S3, the process must already have a default provider for
    /// `rustls`.
    pub fn open(location: Location, faults: Faults) -> Result<Store> {
        let Location { archive, cell, host, scratch } = location;
        let place = match archive.strip_prefix("s3://") {
            Some(place) => {
                let probe = format!("{}/{}", layout::tokens_path(cell), crate::random());
                Place::Bucket(Bucket::open(place, probe.into())?)
            }
            None => {
                ensure!(!archive.contains("://"), "only folders and s3:// are supported");
                Place::Folder(
                    Folder::open(archive.as_ref(), cell, host)?,
                    Watchdog::new(FOLDER_THREADS),
                )
            }
        };
        let (repairing, damaged) = Default::default();
        let is_bucket = matches!(place, Place::Bucket(_));
        let place_name = if is_bucket { archive.trim_end_matches('/') } else { FOLDERS }.into();
        let standing = Mutex::new(Standing::Alone);
        Ok(Store {
            place,
            place_name,
            standing,
            expired_watch: Mutex::default(),
            record_access: Mutex::default(),
            cell,
            host,
            scratch,
            reserve_bytes: 0,
            faults,
            repairing,
            damaged,
        })
    }

    /// Makes the store a part of a cell. It reads the data directory, and so may block.
    pub(crate) fn settle_in(&mut self, home: &Home) {
        self.reserve_bytes = home.reserve_bytes;
        if let Place::Folder(folder, _) = &mut self.place {
            folder.settle_in(home);
        }
    }

    /// Whether the objects are in a folder. Unlike a bucket, a folder may die with this machine.
    pub fn is_folder(&self) -> bool {
        matches!(self.place, Place::Folder(..))
    }

    pub(crate) fn endpoint(&self) -> &str {
        if let Place::Bucket(bucket) = &self.place { &bucket.endpoint } else { "" }
    }

    pub(crate) fn storage(&self) -> Storage {
        if self.is_folder() { Storage::Folders } else { Storage::Bucket }
    }

    /// Fails while a fault test has made the archive unreachable.
    fn reach(&self) -> Result<&Place> {
        let traffic = if self.is_folder() { Traffic::Local } else { Traffic::Peer };
        let is_up = !self.faults.archive_down() && self.faults.can_send(traffic);
        ensure!(is_up, "the archive does not answer");
        Ok(&self.place)
    }

    fn bucket(&self) -> Result<&Bucket> {
        let Place::Bucket(bucket) = self.reach()? else { bail!("this archive is not a bucket") };
        Ok(bucket)
    }

    /// Fails unless the store can be reached, and is known to be the cell's archive.
    pub(crate) fn reach_own(&self) -> Result<()> {
        self.reach()?;
        ensure!(*self.standing() != Standing::Doubted, "it is not known to be the cell's archive");
        Ok(())
    }

    pub(crate) fn standing(&self) -> MutexGuard<'_, Standing> {
        self.standing.lock().expect("no holder panics")
    }

    pub(crate) fn is_confirmed(&self) -> bool {
        matches!(*self.standing(), Standing::Confirmed(_))
    }

    pub(crate) async fn in_folder<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Folder) -> io::Result<T> + Send + 'static,
    ) -> Result<T> {
        self.with_bytes(0, work).await
    }

    /// The same, for work that reads or writes this many bytes.
    async fn with_bytes<T: Send + 'static>(
        &self,
        bytes: u64,
        work: impl FnOnce(&Folder) -> io::Result<T> + Send + 'static,
    ) -> Result<T> {
        let Place::Folder(folder, watchdog) = &self.place else {
            bail!("this archive is not a folder")
        };
        let folder = folder.clone();
        watchdog.run(bytes, move || work(&folder)).await.context("the archive folder failed")
    }

    pub(crate) fn damaged(&self) -> MutexGuard<'_, BTreeSet<Name>> {
        self.damaged.lock().expect("no holder panics")
    }

    /// Reads an object, and checks it against its checksum.
    pub async fn get(&self, name: Name) -> Result<Lookup<Blob>> {
        Ok(self.get_verified(name, self.reserve_bytes).await?.map(|(blob, _)| blob))
    }

    /// The same for the archive's own work, which may use the disk's reserve since it frees more.
    pub async fn get_for_archiving(&self, name: Name) -> Result<Lookup<Blob>> {
        Ok(self.get_verified(name, 0).await?.map(|(blob, _)| blob))
    }

    pub async fn checksum_of(&self, name: Name) -> Result<Lookup<Checksum>> {
        Ok(self.get_verified(name, 0).await?.map(|(_, checksum)| checksum))
    }

    async fn get_verified(&self, name: Name, keep_free: u64) -> Result<Lookup<(Blob, Checksum)>> {
        match self.verified(name, keep_free).await? {
            Lookup::Absent if !self.is_in_place().await? => Ok(Lookup::Unreadable),
            other => Ok(other),
        }
    }

    async fn verified(&self, name: Name, keep_free: u64) -> Result<Lookup<(Blob, Checksum)>> {
        let read = self.read(name, keep_free).await?;
        if let Lookup::Absent = read {
            return Ok(Lookup::Absent);
        }
        if let Lookup::Found(blob) = read
            && let Some(checksum) = self.check(name, blob.clone()).await?
        {
            // An operator, or a host that shares the folder, may have put a good copy back.
            self.damaged().remove(&name);
            return Ok(Lookup::Found((blob, checksum)));
        }
        if !self.is_folder() || self.damaged().insert(name) {
            let path = layout::path(self.cell, name);
            tracing::error!(%path, "an object in the archive is damaged");
            metrics::counter!("ironfield_archive_objects_damaged_total").increment(1);
        }
        Ok(Lookup::Unreadable)
    }

    async fn check(&self, name: Name, blob: Blob) -> Result<Option<Checksum>> {
        if !self.is_folder() {
            return Ok(checksum::verify(name, &blob).await);
        }
        let waiter = streaming::Waiter::default();
        let reader = waiter.guard(blob.reader());
        self.with_bytes(blob.size(), move |_| Ok(checksum::check(name, &blob, reader))).await
    }

    async fn read(&self, name: Name, keep_free: u64) -> Result<Lookup<Blob>> {
        let Place::Bucket(Bucket { objects, .. }) = self.reach()? else {
            return self.in_folder(move |folder| folder.read(name)).await;
        };
        match objects.get(&layout::path(self.cell, name).into()).await {
            Err(object_store::Error::NotFound { .. }) => Ok(Lookup::Absent),
            found => {
                let chunks = found?.into_stream().err_into::<anyhow::Error>();
                streaming::spool(chunks, &self.scratch, keep_free).await.map(Lookup::Found)
            }
        }
    }

    pub(crate) async fn partitions(&self, inherited: Vec<CellId>) -> Result<Vec<Partition>> {
        self.in_folder(move |folder| folder.partitions(&inherited)).await
    }

    /// Every object of this cell, and of those that it has inherited.
    pub(crate) async fn all_names(&self, inherited: Vec<CellId>) -> Result<Vec<Name>> {
        let mut names = Vec::new();
        if self.is_folder() {
            self.reach()?;
            for partition in self.partitions(inherited).await? {
                names.extend(self.in_folder(move |folder| folder.list(partition)).await?);
            }
            return Ok(names);
        }
        for section in [REPLAYS, FEED] {
            self.list_bucket(section, &inherited, |name, _| names.push(name)).await?;
        }
        Ok(names)
    }

    /// Visits each object that the same cells have in this section of a bucket, with its date.
    async fn list_bucket(
        &self,
        section: &str,
        inherited: &[CellId],
        mut visit: impl FnMut(Name, u64),
    ) -> Result<()> {
        for cell in [&[self.cell], inherited].concat() {
            let mut listing =
                self.bucket()?.objects.list(Some(&format!("{section}/{cell}").into()));
            while let Some(object) = listing.try_next().await? {
                if let Some(name) = layout::name_at(self.cell, object.location.as_ref()) {
                    visit(name, object.last_modified.timestamp() as u64);
                }
            }
        }
        Ok(())
    }

    /// The partition's objects in this host's folder, less those that are known to be damaged.
    pub(crate) async fn list(&self, partition: Partition) -> Result<Vec<Name>> {
        self.reach_own()?;
        let mut names = self.in_folder(move |folder| folder.list(partition)).await?;
        let damaged = self.damaged();
        if !damaged.is_empty() {
            names.retain(|name| !damaged.contains(name));
        }
        Ok(names)
    }

    /// How this host's folder differs from the one that `summary` describes.
    pub async fn compare(&self, summary: Summary) -> Result<Difference> {
        let names = self.list(summary.partition).await?;
        Ok(blocking(move || Ok(summary.difference(&names))).await?)
    }

    /// The objects of a match's cut-offs, sound or not. Its result's status is listed too, if it is here.
    pub async fn cut_offs(&self, id: MatchId) -> Result<Vec<Name>> {
        let mut names = self.names_in(layout::CUT_OFFS, id).await?;
        if !matches!(self.read(Name::Status(id), 0).await?, Lookup::Absent) {
            names.push(Name::Status(id));
        }
        ensure!(self.is_in_place().await?, "the archive is not in its place");
        Ok(names)
    }

    /// When the newest of a match's cut-offs in this folder was first archived, or 0 if it has none.
    pub async fn date_of_cut_offs(&self, id: MatchId) -> Result<u64> {
        let names = self.names_in(layout::CUT_OFFS, id).await?;
        let dates = self.in_folder(move |folder| {
            names.iter().map(|&name| folder.archived_unix_s(name)).collect::<io::Result<Vec<_>>>()
        });
        Ok(dates.await?.into_iter().flatten().max().unwrap_or(0))
    }

    /// The forks of a match that this store has notes of.
    pub async fn forks(&self, id: MatchId) -> Result<Vec<Relative>> {
        let names = self.names_in(layout::FORKS, id).await?;
        ensure!(self.is_in_place().await?, "the archive is not in its place");
        let fork = |name| if let Name::Fork(.., fork) = name { Some(fork) } else { None };
        Ok(names.into_iter().filter_map(fork).collect())
    }

    /// A match's objects in a subfolder of its group's.
    async fn names_in(&self, subfolder: &str, id: MatchId) -> Result<Vec<Name>> {
        self.reach_own()?;
        let partition = Partition::Group(id.cell(), id.group());
        let files = self.entries(format!("{}/{subfolder}", partition.path())).await?;
        let names = files.iter().filter_map(|file| partition.name_in(self.cell, subfolder, file));
        Ok(names.filter(|name| name.match_id() == Some(id)).collect())
    }

    async fn numbers_in(&self, path: String, suffix: &str) -> Result<Vec<u64>> {
        self.reach_own()?;
        self.list_numbers(path, suffix).await
    }

    /// The names of the files and subfolders at this path.
    async fn entries(&self, path: String) -> Result<Vec<String>> {
        Ok(match self.reach()? {
            Place::Folder(..) => self.in_folder(move |folder| folder.entries(&path)).await?,
            Place::Bucket(bucket) => {
                let listed = bucket.objects.list_with_delimiter(Some(&path.into())).await?;
                let files = listed.objects.iter().map(|object| &object.location);
                let paths = listed.common_prefixes.iter().chain(files);
                paths.filter_map(|path| Some(path.filename()?.to_owned())).collect()
            }
        })
    }

    async fn list_numbers(&self, path: String, suffix: &str) -> Result<Vec<u64>> {
        let names = self.entries(path).await?;
        let number = |name: &String| name.strip_suffix(suffix)?.parse().ok();
        let mut numbers: Vec<u64> = names.iter().filter_map(number).collect();
        numbers.sort_unstable();
        Ok(numbers)
    }
}
