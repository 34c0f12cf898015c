//! Drives a [`PageReader`]: fetches the batches that it asks for.

use crate::{Archive, Backlog, Cell, Name, Result};
use anyhow::anyhow;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use ironfield_core_archive::{PageReader, Positions};
use ironfield_protocol::api::FeedEvent;
use std::sync::atomic::Ordering::Relaxed;
use tokio::time::Instant;

impl Archive {
    /// Reads a page of the backlog, and advances `cursor` past it. A page that has events ends at the `deadline`.
    /// Beside them comes the reason why any stream is held up.
    pub async fn read_page(
        &self,
        cell: &impl Cell,
        backlog: Backlog,
        cursor: &mut Positions,
        deadline: Instant,
    ) -> (Vec<FeedEvent>, Result<()>) {
        let mut held_up = match backlog.values().all(Option::is_some) {
            true => Ok(()),
            false => Err(anyhow!("there was no time to list all of the feed")),
        };
        let unread = backlog.into_iter().filter_map(|(stream, it)| Some((stream, it?))).collect();
        let (mut page, mut fetches) = (PageReader::new(unread, cursor), FuturesUnordered::new());
        page.expect_weight(self.batch_weight.load(Relaxed));
        while !page.is_full() {
            while let Some((id @ ((stream, owner), number), date)) = page.next_fetch() {
                let name = Name::batch(self.store.cell, owner, stream, number);
                fetches.push(async move {
                    let _slot = self.small_reads.acquire().await;
                    (id, self.find_batch(cell, name, date).await)
                });
            }
            match fetches.next().await {
                Some((id, Ok(batch))) => page.on_fetched(id, batch.unwrap_or_default()),
                Some((id, Err(error))) => {
                    page.on_failed(id);
                    held_up = held_up.and(Err(error));
                }
                None => break,
            }
            if Instant::now() >= deadline {
                page.on_deadline();
            }
        }
        if let Some(weight) = page.mean_weight() {
            self.batch_weight.store(weight, Relaxed);
        }
        (page.into_events(), held_up)
    }
}
