//! The cell's object store, as one host reaches it.

mod check_ins;
mod feed;
mod horizon;
mod ids;
mod index;
mod live;
mod mark;
mod marks;
mod shared_check;
mod tokens;
mod witness;
mod writes;

pub(crate) use check_ins::{CheckIn, Run};
pub(crate) use horizon::Horizon;
pub(crate) use mark::Mark;
pub(crate) use marks::{Anchor, Standing, WRITES_LOOKED_FOR};

use crate::bucket::{Bucket, Clients, Objects, Uploads, unless_missing};
use crate::layout::{self, Partition};
use crate::outline::Outline;
use crate::{Blob, Checksum, Lookup, Name, Result, checksum, streaming};
use anyhow::ensure;
use bytes::Bytes;
use futures_util::{Stream, TryStreamExt};
use ironfield_protocol::api::Relative;
use ironfield_protocol::{CellId, MatchId, NodeId};
use ironfield_server_net::{Faults, Keys, Traffic};
use object_store::{ObjectMeta, ObjectStore, ObjectStoreExt};
use std::path::PathBuf;
use std::sync::Mutex;
use tokio_util::io::{StreamReader, SyncIoBridge};

pub struct Location<'a> {
    /// The store's URL, such as `s3://bucket/prefix`. S3 takes the usual `AWS_*` variables.
    pub archive: &'a str,
    /// What opens an `ironfield://` store.
    pub keys: Option<&'a Keys>,
    pub cell: CellId,
    pub host: NodeId,
    /// A folder for large objects on their way from the store.
    pub scratch: PathBuf,
}

pub struct Store {
    bucket: Bucket,
    /// Its URL.
    pub(crate) place: String,
    pub(crate) proof: marks::Proof,
    record_access: Mutex<witness::Access>,
    /// The path of the version of this host's record that it stored last, if it has left no other behind.
    record_version: Mutex<Option<String>>,
    pub(crate) cell: CellId,
    pub(crate) host: NodeId,
    scratch: PathBuf,
    /// The free space that objects on their way must leave there.
    pub reserve_bytes: u64,
    faults: Faults,
}

impl Store {
    /// Makes no request, and touches no disk. The process must already have a default provider for `rustls`.
    pub fn open(location: Location, faults: Faults) -> Result<Store> {
        Ok(Store::with_clients(
            crate::bucket::clients(location.archive, location.keys)?,
            location,
            faults,
        ))
    }

    /// A store that is not reached over HTTP, such as that of a simulation.
    pub fn over(objects: std::sync::Arc<dyn Objects>, location: Location) -> Store {
        let clients =
            Clients { parts: objects.clone(), objects, rules: None, endpoint: String::new() };
        Store::with_clients(clients, location, Faults::none())
    }

    fn with_clients(clients: Clients, location: Location, faults: Faults) -> Store {
        let Location { archive, cell, host, scratch, .. } = location;
        let probe = format!("{}/{}", layout::tokens_path(cell), crate::random());
        let uploads = Uploads::new(layout::UPLOADS.into(), format!("{cell}-{host}"));
        Store {
            bucket: Bucket::new(clients, probe.into(), uploads),
            place: archive.trim_end_matches('/').into(),
            proof: Default::default(),
            record_access: Mutex::default(),
            record_version: Mutex::default(),
            cell,
            host,
            scratch,
            reserve_bytes: 0,
            faults,
        }
    }

    pub(crate) fn endpoint(&self) -> &str {
        &self.bucket.endpoint
    }

    /// Fails while a fault test has made the store unreachable.
    fn bucket(&self) -> Result<&Bucket> {
        let is_up = !self.faults.archive_down() && self.faults.can_send(Traffic::Peer);
        ensure!(is_up, "the archive does not answer");
        Ok(&self.bucket)
    }

    /// Reads an object, and checks it against its checksum.
    pub async fn get(&self, name: Name) -> Result<Lookup<Blob>> {
        self.confirm_absence(self.peek(name, self.reserve_bytes).await?).await
    }

    pub async fn checksum_of(&self, name: Name) -> Result<Lookup<Checksum>> {
        self.confirm_absence(self.verified(name, 0).await?.map(|(_, checksum)| checksum)).await
    }

    /// Like [`get`](Self::get), but `Absent` says only that this store lacks the object, whichever store that is. A large
    /// object must leave `keep_free` bytes on the disk.
    pub(crate) async fn peek(&self, name: Name, keep_free: u64) -> Result<Lookup<Blob>> {
        Ok(self.verified(name, keep_free).await?.map(|(blob, _)| blob))
    }

    async fn verified(&self, name: Name, keep_free: u64) -> Result<Lookup<(Blob, Checksum)>> {
        let path = layout::path(self.cell, name);
        let Some(found) = unless_missing(self.bucket()?.objects.get(&path[..].into()).await)?
        else {
            return Ok(Lookup::Absent);
        };
        let chunks = found.into_stream().err_into::<anyhow::Error>();
        let blob = streaming::spool(chunks, &self.scratch, keep_free).await?;
        let Some(checksum) = checksum::verify(name, &blob).await else {
            report_damage(&path);
            return Ok(Lookup::Unreadable);
        };
        Ok(Lookup::Found((blob, checksum)))
    }

    /// Like [`peek`](Self::peek) for a replay of any size, with no temporary file. It returns the replay's outline.
    pub(crate) async fn peek_at_replay(&self, name: Name) -> Result<Lookup<Option<Outline>>> {
        let path = layout::path(self.cell, name);
        let Some(found) = unless_missing(self.bucket()?.objects.get(&path[..].into()).await)?
        else {
            return Ok(Lookup::Absent);
        };
        let len = found.meta.size;
        // A simulation has no other thread that could wait for the stream.
        if crate::runtime::may_block() {
            return Ok(Outline::of_stored(name, std::io::Cursor::new(found.bytes().await?), len)?);
        }
        let chunks = found.into_stream().map_err(std::io::Error::from);
        let waiter = streaming::Waiter::default();
        let file = waiter.guard(SyncIoBridge::new(StreamReader::new(chunks)));
        let outline = crate::blocking(move || Outline::of_stored(name, file, len)).await?;
        if let Lookup::Unreadable = outline {
            report_damage(&path);
        }
        Ok(outline)
    }

    /// Reads a small file, with no check of its contents or of the store.
    pub(crate) async fn read_file(&self, path: String) -> Result<Option<Bytes>> {
        match unless_missing(self.bucket()?.objects.get(&path.into()).await)? {
            Some(found) => Ok(Some(found.bytes().await?)),
            None => Ok(None),
        }
    }

    /// Stores a small file that can be made again, in the place of any other.
    pub(crate) async fn write_file(&self, path: String, file: Bytes) -> Result<()> {
        self.ensure_in_place().await?;
        self.bucket()?.replace(&path.into(), file).await
    }

    pub(crate) async fn has(&self, path: String) -> Result<bool> {
        Ok(unless_missing(self.bucket()?.objects.head(&path.into()).await)?.is_some())
    }

    /// Stores a file that says all that it has to say by its name.
    pub(crate) async fn put_empty(&self, path: String) -> Result<()> {
        self.bucket()?.replace(&path.into(), Bytes::new()).await
    }

    pub(crate) async fn delete(&self, path: String) -> Result<()> {
        unless_missing(self.bucket()?.objects.delete(&path.into()).await).map(drop)
    }

    /// The bucket's lifecycle configuration, which is empty if it has none. It is `None` if hosts may not read it.
    pub(crate) async fn lifecycle_rules(&self) -> Result<Option<String>> {
        let Some(rules) = &self.bucket()?.rules else { return Ok(None) };
        rules.read().await
    }

    /// The path and the date of each file in this folder and below, whose path comes after `after`.
    pub(crate) fn list_after(
        &self,
        folder: String,
        after: String,
    ) -> Result<impl Stream<Item = Result<(String, u64)>> + use<>> {
        self.ensure_is_confirmed()?;
        let (objects, folder) = (&self.bucket()?.objects, folder.into());
        let listing = match after.is_empty() {
            true => objects.list(Some(&folder)),
            false => objects.list_with_offset(Some(&folder), &after.into()),
        };
        let dated =
            |file: ObjectMeta| (file.location.into(), file.last_modified.timestamp().max(0) as u64);
        Ok(listing.map_ok(dated).err_into())
    }

    /// The forks of a match that this store has notes of.
    pub(crate) async fn forks(&self, id: MatchId) -> Result<Vec<Relative>> {
        let fork = |name| if let Name::Fork(.., fork) = name { Some(fork) } else { None };
        Ok(self.names_in(layout::FORKS, id).await?.into_iter().filter_map(fork).collect())
    }

    /// The objects of a match's cut-offs that this store has, sound or not.
    pub(crate) async fn cut_offs(&self, id: MatchId) -> Result<Vec<Name>> {
        self.names_in(layout::CUT_OFFS, id).await
    }

    /// A match's objects in a subfolder of its group's.
    async fn names_in(&self, subfolder: &str, id: MatchId) -> Result<Vec<Name>> {
        let names = self.names_beside(subfolder, id).await?.into_iter();
        Ok(names.filter(|name| name.match_id() == Some(id)).collect())
    }

    /// All the objects in that subfolder.
    pub(crate) async fn names_beside(&self, subfolder: &str, id: MatchId) -> Result<Vec<Name>> {
        let partition = Partition::Group(id.cell(), id.group());
        let files = self.entries(format!("{}/{subfolder}", partition.path())).await?;
        let names = files.iter().filter_map(|file| partition.name_in(self.cell, subfolder, file));
        Ok(names.collect())
    }

    /// The names of the files and subfolders at this path.
    async fn entries(&self, path: String) -> Result<Vec<String>> {
        let listed = self.bucket()?.objects.list_with_delimiter(Some(&path.into())).await?;
        let files = listed.objects.iter().map(|object| &object.location);
        let paths = listed.common_prefixes.iter().chain(files);
        Ok(paths.filter_map(|path| Some(path.filename()?.to_owned())).collect())
    }

    /// Those of them that are a number with this suffix, in order.
    pub(crate) async fn numbers_in(&self, path: String, suffix: &str) -> Result<Vec<u64>> {
        let names = self.entries(path).await?;
        let number = |name: &String| name.strip_suffix(suffix)?.parse().ok();
        let mut numbers: Vec<u64> = names.iter().filter_map(number).collect();
        numbers.sort_unstable();
        Ok(numbers)
    }
}

fn report_damage(path: &str) {
    tracing::error!(%path, "an object in the archive is damaged");
    metrics::counter!("ironfield_archive_objects_damaged_total").increment(1);
}
