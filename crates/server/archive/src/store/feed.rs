//! Lists the streams and batches of the results feed.

use super::{Standing, Store};
use crate::bookmarks::BOOKMARKS;
use crate::folder::Folder;
use crate::layout::{self, BATCHES_PER_SHELF, FEED, Partition};
use crate::saved_heads::HeadsFile;
use crate::{Name, Result, checksum, streaming};
use anyhow::ensure;
use futures_util::future::try_join_all;
use futures_util::{StreamExt, TryStreamExt, stream};
use ironfield_core_archive::{Head, Heads, Positions, Stream};
use ironfield_protocol::CellId;
use object_store::{ObjectMeta, ObjectStore, ObjectStoreExt};
use std::collections::BTreeSet;
use std::time::Duration;

/// Each run of each host leaves a stream of the feed, so there can be thousands. They are listed this
/// many at a time, and for no longer than leaves a request the time to be answered.
const LISTINGS_AT_ONCE: usize = 32;
const LISTING_TIME: Duration = Duration::from_secs(10);

/// Streams, each with the next few of its batches. Those are `None` if time ran out.
pub type NextBatches = Vec<(Stream, Option<Vec<u64>>)>;

impl Store {
    /// The streams of a cell's feed, in order.
    pub async fn streams(&self, cell: CellId) -> Result<Vec<u64>> {
        let streams = self.numbers_in(format!("{FEED}/{cell}"), "").await?;
        let standing = self.standing().clone();
        if let Standing::Filling { only_id } = standing {
            let is_whole = only_id == Some(self.in_folder(Folder::id).await?);
            ensure!(is_whole, "this folder is still being filled");
        } else if streams.is_empty() || self.is_folder() {
            ensure!(self.is_in_place().await?, "the archive is not in its place");
        }
        Ok(streams)
    }

    /// The numbers of a stream's batches from `from` on: at least `enough` of them, or all.
    pub async fn batches(
        &self,
        cell: CellId,
        stream: u64,
        from: u64,
        enough: usize,
    ) -> Result<Vec<u64>> {
        let (path, mut numbers) = (Partition::Stream(cell, stream).path(), Vec::new());
        let mut shelves = self.numbers_in(path.clone(), "").await?;
        shelves.retain(|&shelf| shelf >= from / BATCHES_PER_SHELF);
        for some in shelves.chunks(enough.div_ceil(BATCHES_PER_SHELF as usize) + 1) {
            let lists =
                some.iter().map(|shelf| self.numbers_in(format!("{path}/{shelf}"), ".json"));
            numbers
                .extend(try_join_all(lists).await?.into_iter().flatten().filter(|&it| it >= from));
            if numbers.len() >= enough {
                break;
            }
        }
        Ok(numbers)
    }

    /// The streams of these cells that hold events.
    pub(crate) async fn streams_of(&self, cells: &[CellId]) -> Result<BTreeSet<Stream>> {
        let mut streams = BTreeSet::new();
        for &cell in cells {
            streams.extend(of_events(cell, self.streams(cell).await?));
        }
        Ok(streams)
    }

    /// The same for one cell, with one request. So it does not make sure that the archive is in its place.
    pub(crate) async fn list_streams(&self, cell: CellId) -> Result<BTreeSet<Stream>> {
        Ok(of_events(cell, self.numbers_in(format!("{FEED}/{cell}"), "").await?))
    }

    /// Every stream of `cells`, from its place in `cursor` on.
    pub async fn next_batches(
        &self,
        cells: &[CellId],
        cursor: &Positions,
        enough: usize,
    ) -> Result<NextBatches> {
        self.next_batches_of(self.streams_of(cells).await?, cursor, enough).await
    }

    /// The same for these streams. The order is random, so that the next call reaches others.
    pub(crate) async fn next_batches_of(
        &self,
        streams: impl IntoIterator<Item = Stream>,
        cursor: &Positions,
        enough: usize,
    ) -> Result<NextBatches> {
        let mut streams = Vec::from_iter(streams);
        fastrand::shuffle(&mut streams);
        let deadline = tokio::time::Instant::now() + LISTING_TIME;
        let list = |(stream, cell): Stream| async move {
            if tokio::time::Instant::now() >= deadline {
                return Ok(((stream, cell), None));
            }
            let from = cursor.get(&stream).copied().unwrap_or(0);
            Ok(((stream, cell), Some(self.batches(cell, stream, from, enough).await?)))
        };
        stream::iter(streams).map(list).buffer_unordered(LISTINGS_AT_ONCE).try_collect().await
    }

    /// The ends of those of a bucket's `streams` that have any batch.
    pub(crate) async fn heads_of(&self, streams: &BTreeSet<Stream>) -> Result<Heads> {
        let heads = stream::iter(streams.clone()).map(|stream| self.head_of(stream));
        let heads: Vec<_> = heads.buffer_unordered(LISTINGS_AT_ONCE).try_collect().await?;
        Ok(Heads(heads.into_iter().flatten().collect()))
    }

    pub(crate) async fn leave_heads(&self, heads: &HeadsFile) -> Result<()> {
        let file = streaming::whole(checksum::with_checksum(&serde_json::to_vec(heads)?)).await?;
        self.bucket()?.replace(&layout::heads_path(self.cell).into(), file).await
    }

    /// Where the streams ended when that cell was closed. There are none if it never was, or if the record is damaged.
    pub(crate) async fn heads_left_by(&self, cell: CellId) -> Result<HeadsFile> {
        match self.bucket()?.objects.get(&layout::heads_path(cell).into()).await {
            Err(object_store::Error::NotFound { .. }) => Ok(HeadsFile::default()),
            found => Ok(checksum::decode_checked(&found?.bytes().await?).unwrap_or_default()),
        }
    }

    async fn head_of(&self, stream: Stream) -> Result<Option<(Stream, Head)>> {
        let bucket = self.bucket()?;
        let head = |object: &ObjectMeta| {
            let name = layout::name_at(self.cell, object.location.as_ref())?;
            let Name::Batch { number, .. } = name.as_written() else { return None };
            Some(Head::after(None, number, object.last_modified.timestamp() as u64))
        };
        let path = Partition::Stream(stream.1, stream.0).path();
        for shelf in self.numbers_in(path.clone(), "").await?.into_iter().rev() {
            let shelf = format!("{path}/{shelf}").into();
            let shelved = bucket.objects.list_with_delimiter(Some(&shelf)).await?;
            if let Some(head) = shelved.objects.iter().filter_map(head).max() {
                return Ok(Some((stream, head)));
            }
        }
        Ok(None)
    }
}

fn of_events(cell: CellId, streams: Vec<u64>) -> BTreeSet<Stream> {
    streams.into_iter().filter(|&it| it != BOOKMARKS).map(|stream| (stream, cell)).collect()
}
