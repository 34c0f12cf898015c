//! Lists the streams and batches of the results feed.

use super::Store;
use crate::bookmarks::BOOKMARKS;
use crate::layout::{self, BATCHES_PER_SHELF, FEED, IMPORT_NOTE, Partition};
use crate::saved_heads::HeadsFile;
use crate::{Name, Result, checksum, streaming};
use futures_util::future::try_join_all;
use futures_util::{StreamExt, TryStreamExt, stream};
use ironfield_core_archive::{Head, Heads, Positions, Stream};
use ironfield_protocol::CellId;
use object_store::{ObjectMeta, ObjectStore};
use std::collections::BTreeSet;
use std::time::Duration;

/// Each run of each host leaves a stream of the feed, so there can be thousands. They are listed this
/// many at a time, and for no longer than leaves a request the time to be answered.
const LISTINGS_AT_ONCE: usize = 32;
const LISTING_TIME: Duration = Duration::from_secs(10);

/// Streams, each with the next few of its batches. Those are `None` if time ran out.
type NextBatches = Vec<(Stream, Option<Vec<u64>>)>;

#[derive(Default)]
pub struct Feeds {
    /// The streams that hold events.
    pub streams: BTreeSet<Stream>,
    /// A number that every import changes. It is 0 once their notes have expired.
    pub imports: u64,
}

impl Store {
    /// The numbers of a stream's batches from `from` on: at least `enough` of them, or all.
    pub async fn batches(
        &self,
        (stream, cell): Stream,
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

    /// Lists the top of these cells' feeds.
    pub async fn feeds_of(&self, cells: &[CellId]) -> Result<Feeds> {
        let mut feeds = Feeds::default();
        for &cell in cells {
            for name in self.entries(format!("{FEED}/{cell}")).await? {
                let stream = name.parse().ok().filter(|&it| it != BOOKMARKS);
                feeds.streams.extend(stream.map(|it| (it, cell)));
                let import = name.strip_suffix(IMPORT_NOTE).and_then(|it| it.parse().ok());
                feeds.imports ^= import.unwrap_or(0_u64);
            }
        }
        Ok(feeds)
    }

    /// Each of these streams, from its place in `cursor` on.
    pub async fn next_batches(
        &self,
        streams: Vec<Stream>,
        cursor: &Positions,
        enough: usize,
    ) -> Result<NextBatches> {
        let deadline = tokio::time::Instant::now() + LISTING_TIME;
        let list = |stream: Stream| async move {
            if tokio::time::Instant::now() >= deadline {
                return Ok((stream, None));
            }
            let from = cursor.get(&stream.0).copied().unwrap_or(0);
            Ok((stream, Some(self.batches(stream, from, enough).await?)))
        };
        stream::iter(streams).map(list).buffer_unordered(LISTINGS_AT_ONCE).try_collect().await
    }

    /// The ends of those of these streams that have any batch.
    pub(crate) async fn heads_of(&self, streams: BTreeSet<Stream>) -> Result<Heads> {
        let heads = stream::iter(streams).map(|stream| self.head_of(stream));
        let heads: Vec<_> = heads.buffer_unordered(LISTINGS_AT_ONCE).try_collect().await?;
        Ok(Heads(heads.into_iter().flatten().collect()))
    }

    pub(crate) async fn leave_heads(&self, heads: &HeadsFile) -> Result<()> {
        let file = streaming::whole(checksum::with_checksum(&serde_json::to_vec(heads)?)).await?;
        self.bucket()?.replace(&layout::heads_path(self.cell).into(), file).await
    }

    /// Where the streams ended when that cell was closed. There are none if it never was, or if the record is damaged.
    pub(crate) async fn heads_left_by(&self, cell: CellId) -> Result<HeadsFile> {
        let file = self.read_file(layout::heads_path(cell)).await?;
        Ok(file.and_then(|it| checksum::decode_checked(&it)).unwrap_or_default())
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
