//! Lists the streams and batches of the results feed.

use super::Store;
use anyhow::{Result, ensure};
use futures_util::future::try_join_all;
use futures_util::{StreamExt, TryStreamExt, stream};
use ironfield_core_archive::layout::{self, BATCHES_PER_SHELF, BOOKMARKS, FEED, Partition};
use ironfield_core_archive::{Head, Heads, Name, NextBatches, Positions, Standing, Stream};
use ironfield_protocol::CellId;
use object_store::{ObjectMeta, ObjectStore};
use std::collections::BTreeSet;
use std::time::Duration;

/// Each run of each host leaves a stream of the feed, so there can be thousands. They are listed this
/// many at a time, and for no longer than leaves a request the time to be answered.
const LISTINGS_AT_ONCE: usize = 32;
const LISTING_TIME: Duration = Duration::from_secs(10);

impl Store {
    /// The streams of a cell's feed, in order.
    pub async fn streams(&self, cell: CellId) -> Result<Vec<u64>> {
        let streams = self.numbers_in(format!("{FEED}/{cell}"), "").await?;
        // A bucket that has streams is no empty stand-in, and each request to it costs.
        if streams.is_empty() || self.is_folder() {
            let standing = self.standing().clone();
            let why = match standing {
                Standing::Filling { .. } => "this folder is still being filled",
                _ => "the archive is not in its place",
            };
            ensure!(self.meets(standing.for_listing()).await?, why);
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
