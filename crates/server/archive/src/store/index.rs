//! The files of the search index. They can be made again, so they are replaced freely and never copied.

use super::{Place, Store};
use crate::layout::{self, INDEX, REPLAYS};
use crate::{Name, Result, checksum, streaming};
use anyhow::ensure;
use bytes::Bytes;
use ironfield_protocol::CellId;
use object_store::ObjectStoreExt;

/// A file that begins otherwise counts as missing, so a new layout needs only a new number here.
const MAGIC: &[u8] = b"IFSEARCH\x01";

impl Store {
    /// Hosts that share a folder do not know it, so each has an index of its own there.
    fn index_path(&self, name: &str) -> String {
        match self.is_folder() {
            true => format!("{INDEX}/{}/{}/{name}", self.cell, self.host),
            false => format!("{INDEX}/{}/{name}", self.cell),
        }
    }

    /// The contents, or `None` if the file is missing or damaged.
    pub(crate) async fn read_index_file(&self, name: &str) -> Result<Option<Bytes>> {
        let path = self.index_path(name);
        let file = match self.reach()? {
            Place::Folder(..) => self.in_folder(move |it| it.read_file(&path)).await?.into(),
            Place::Bucket(bucket) => match bucket.objects.get(&path.into()).await {
                Err(object_store::Error::NotFound { .. }) => Bytes::new(),
                found => found?.bytes().await?,
            },
        };
        let open = move || {
            let (covered, checksum) = file.split_last_chunk()?;
            Some(
                file.slice_ref(
                    covered
                        .strip_prefix(MAGIC)
                        .filter(|_| blake3::hash(covered) == blake3::Hash::from(*checksum))?,
                ),
            )
        };
        Ok(crate::blocking(move || Ok(open())).await?)
    }

    pub(crate) async fn write_index_file(
        &self,
        name: &str,
        contents: &[u8],
        unix_s: u64,
    ) -> Result<()> {
        ensure!(self.is_in_place().await?, "the archive is not in its place");
        let (path, file) =
            (self.index_path(name), checksum::with_trailer([MAGIC, contents].concat()));
        match self.reach()? {
            Place::Folder(..) => {
                self.in_folder(move |it| it.replace_file(&path, &file, unix_s)).await
            }
            Place::Bucket(bucket) => {
                bucket.replace(&path.into(), streaming::whole(file).await?).await
            }
        }
    }

    /// The numbers of the index's files, whether or not its manifest lists them.
    pub(crate) async fn index_files(&self) -> Result<Vec<u64>> {
        self.list_numbers(self.index_path(""), "").await
    }

    pub(crate) async fn delete_index_file(&self, name: &str) -> Result<()> {
        let path = self.index_path(name);
        match self.reach()? {
            Place::Folder(..) => self.in_folder(move |it| it.delete_file(&path)).await,
            Place::Bucket(bucket) => Ok(bucket.objects.delete(&path.into()).await?),
        }
    }

    /// Those of the matches' objects that are wanted, sound or not, each after the time when it was archived.
    pub(crate) async fn dated_names(
        &self,
        inherited: Vec<CellId>,
        mut is_wanted: impl FnMut(Name) -> bool,
    ) -> Result<Vec<(u64, Name)>> {
        self.reach_own()?;
        let mut dated = Vec::new();
        if !self.is_folder() {
            let add = |name, unix_s| dated.extend(is_wanted(name).then_some((unix_s, name)));
            return self.list_bucket(REPLAYS, &inherited, add).await.map(|()| dated);
        }
        let partitions = self.partitions(inherited).await?;
        for group in partitions.into_iter().filter(|it| matches!(it, layout::Partition::Group(..)))
        {
            let mut names = self.in_folder(move |folder| folder.list(group)).await?;
            names.retain(|&name| is_wanted(name));
            // No call to a folder may take long.
            for some in Vec::from_iter(names.chunks(100).map(Vec::from)) {
                let dates = self.in_folder(move |folder| {
                    let date = |name| Ok((folder.archived_unix_s(name)?.unwrap_or(0), name));
                    some.into_iter().map(date).collect::<std::io::Result<Vec<_>>>()
                });
                dated.extend(dates.await?);
            }
        }
        Ok(dated)
    }
}
