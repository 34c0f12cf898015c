//! Reads results from a cursor, and never moves the cursor past a batch that it could not read.

use crate::archive::error::failed;
use crate::matches::Matches;
use crate::results::cursor::Cursor;
use bytes::Bytes;
use ironfield_protocol::CellId;
use ironfield_protocol::api::{FeedEvent, FeedPage};
use ironfield_protocol::format::OptionalSince;
use ironfield_server_archive::Positions;
use ironfield_server_rpc::resource::Resource;
use ironfield_server_rpc::{Error, Result, Rpc};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::time::Duration;
use tokio::time::Instant;

/// A page that has events ends with the batch that takes it past this time.
const PAGE_TIME: Duration = Duration::from_secs(15);

/// Asks a host for the next page of results. The response is a `FeedPage`, already encoded as JSON.
#[derive(Clone, Serialize, Deserialize)]
pub struct ReadResults {
    /// The host's own cell, or a retired one of which that is the heir.
    cell: CellId,
    cursor: Cursor,
    /// The name of the reader's key, which pays for any bookmark.
    key: String,
    /// Whether the reader wants `cut_off` events.
    wants_cut_offs: bool,
    /// How long to wait for news, if there is none.
    wait: Duration,
    /// The retirements that the asking node knows of.
    heirs: Vec<(CellId, CellId)>,
    /// Whether the reader wants `sealed` events. A cell has none until it uses format 4.
    #[serde(default, with = "OptionalSince::<4>")]
    wants_seals: bool,
}

impl ReadResults {
    pub fn from_cursor(
        cell: CellId,
        text: &str,
        key: String,
        wants_cut_offs: bool,
        wants_seals: bool,
        wait: Duration,
        heirs: Vec<(CellId, CellId)>,
    ) -> Result<ReadResults> {
        Ok(ReadResults {
            cell,
            cursor: Cursor::parse(text)?,
            key,
            wants_cut_offs,
            wait,
            heirs,
            wants_seals,
        })
    }
}

impl Rpc for ReadResults {
    const NAME: &str = "feed";
    type Server = Matches;
    type Response = Bytes;

    fn is_shown(&self) -> bool {
        true
    }

    async fn handle(self, node: &Matches) -> Result<Bytes> {
        let (view, own) = (node.membership.view(), node.info.cell);
        if view.heir_of(self.cell) != own || !view.knows_its_inheritance(&self.heirs) {
            return Err(Error::unavailable(format_args!(
                "cell {own} has not taken over the retired cell yet"
            )));
        }
        let archive = &node.host()?.archive;
        let (until, mut news) = (Instant::now() + self.wait, archive.feed_news());
        // An heir's feed includes those that it has inherited, since their cells are no longer listed.
        let cells = if self.cell == own { archive.cells(node) } else { vec![self.cell] };
        let mut slot = node.limits.take(Resource::Survey).await?;
        let mut deadline = Instant::now() + PAGE_TIME;
        let mut place = self.cursor.clone().open(node).await?;
        // Events are given out on the hosts' hints. Only a listing of the store can show that there are none.
        let (mut must_list, mut has_listed) = (!archive.has_looked_at(&cells), false);
        loop {
            if must_list && !has_listed {
                archive.look_at_feed().await.map_err(failed)?;
                has_listed = true;
            }
            let backlog = archive.backlog(&cells, &place.positions).await.map_err(failed)?;
            let mut streams = BTreeSet::from_iter(backlog.keys().map(|&(stream, _)| stream));
            if has_listed {
                place.positions.retain(|stream, _| streams.contains(stream));
            }
            let before = place.positions.clone();
            let (mut events, held_up) =
                archive.read_page(node, backlog, &mut place.positions, deadline).await;
            events.retain(|it| match it {
                FeedEvent::CutOff { .. } => self.wants_cut_offs,
                FeedEvent::Sealed { .. } => self.wants_seals,
                FeedEvent::Result { .. } | FeedEvent::Divergence { .. } => true,
            });
            if events.is_empty() {
                // Batches that held nothing for this reader do not show that it has caught up.
                if has_advanced(&before, &place.positions) {
                    continue;
                }
                must_list = held_up.is_err() || Instant::now() >= until;
                if !must_list {
                    drop(slot);
                    tokio::time::timeout_at(until, news.changed()).await.ok();
                    slot = node.limits.take(Resource::Survey).await?;
                    (deadline, has_listed) = (Instant::now() + PAGE_TIME, false);
                    continue;
                }
                // A store that has been silent for a whole page is not waited for again.
                if !has_listed && (held_up.is_ok() || Instant::now() < deadline) {
                    continue;
                }
                held_up.map_err(failed)?;
                archive.ensure_has_not_moved(node).await.map_err(failed)?;
            }
            // A long cursor drops the streams that are gone, and the hints may only lack some.
            if !has_listed && place.short_text().is_none() {
                archive.look_at_feed().await.map_err(failed)?;
                let backlog = archive.backlog(&cells, &place.positions).await.map_err(failed)?;
                streams.extend(backlog.keys().map(|&(stream, _)| stream));
            }
            let cursor = place.into_text(node, &self.key, &streams).await?;
            let page = serde_json::to_vec(&FeedPage { events, cursor });
            return Ok(page.expect("events serialise").into());
        }
    }
}

fn has_advanced(before: &Positions, after: &Positions) -> bool {
    after.iter().any(|(stream, next)| next > before.get(stream).unwrap_or(&0))
}
