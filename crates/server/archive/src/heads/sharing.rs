//! Keeps a batch from readers until a host outside this one's zone or machine has heard of it.
//!
//! The others do not list the bucket while only this host is silent. They would say that the feed ends before a result
//! which has been given out here.

use super::{Backlog, HAS_MOVED, PATIENCE};
use crate::{Archive, Cell, Result};
use anyhow::ensure;
use futures_util::stream::FuturesUnordered;
use futures_util::{StreamExt, stream};
use ironfield_core_archive::{Head, Heads, Stream, proxies, with_failure_domains};
use ironfield_protocol::NodeId;
use ironfield_protocol::format::Format;
use std::collections::BTreeSet;
use std::future::ready;
use tokio::time::timeout;

const STREAMS_AT_ONCE: usize = 16;

/// There are none in format 1, where every reader lists.
pub(super) fn own_hearers(cell: &impl Cell) -> BTreeSet<NodeId> {
    let keepers = with_failure_domains(cell.keepers());
    match cell.format() >= Format(2) {
        true => proxies(&keepers, cell.me()),
        false => BTreeSet::new(),
    }
}

fn reaches(heads: &Heads, stream: &Stream, number: u64) -> bool {
    heads.0.get(stream).is_some_and(|head| head.newest >= number)
}

impl Archive {
    pub(crate) fn note_shared(&self, stream: Stream, head: Head) {
        self.feed.state().shared.merge([(stream, head)]);
    }

    /// Tells another zone of the batches in `backlog`. If it cannot, it takes those out and fails.
    pub async fn share_backlog(&self, cell: &impl Cell, backlog: &mut Backlog) -> Result<()> {
        let unshared = self.streams_beyond(backlog, &self.feed.state().shared);
        if unshared.is_empty() || own_hearers(cell).is_empty() {
            return Ok(());
        }
        let learnt = self.learn_heads(backlog).await;
        self.share_heads(cell, unshared).await;
        let shared = &self.feed.state().shared;
        let withheld = self.streams_beyond(backlog, shared);
        for stream in &withheld {
            if let Some(Some(unread)) = backlog.get_mut(stream) {
                unread.retain(|&number, _| reaches(shared, stream, number));
            }
        }
        learnt?;
        ensure!(withheld.is_empty(), "too few hosts have heard of the next events");
        Ok(())
    }

    /// The streams whose backlog goes further than these heads. Nobody writes to an inherited one, so all know its end.
    fn streams_beyond(&self, backlog: &Backlog, heads: &Heads) -> BTreeSet<Stream> {
        let ends = backlog
            .iter()
            .filter_map(|(&it, unread)| Some((it, *unread.as_ref()?.last_key_value()?.0)));
        let beyond =
            ends.filter(|(it, last)| it.1 == self.store.cell && !reaches(heads, it, *last));
        beyond.map(|(stream, _)| stream).collect()
    }

    /// Takes in the batches that only a listing has shown.
    async fn learn_heads(&self, backlog: &Backlog) -> Result<()> {
        let moves = self.feed.state().moves;
        let untold = self.streams_beyond(backlog, &self.feed.state().heads);
        let heads = self.store.heads_of(&untold).await?;
        let mut state = self.feed.state();
        ensure!(state.moves == moves, HAS_MOVED);
        self.merge_heads(&mut state, heads.0);
        Ok(())
    }

    /// Tells another zone how far these streams have got, unless it is known to have heard.
    pub(super) async fn share_heads(&self, cell: &impl Cell, streams: BTreeSet<Stream>) {
        let (hearers, moves) = (&own_hearers(cell), self.feed.state().moves);
        let mut heads = self.feed.state().heads.0.clone();
        heads.retain(|it, _| it.1 == self.store.cell && streams.contains(it));
        heads.retain(|it, head| !reaches(&self.feed.state().shared, it, head.newest));
        if heads.is_empty() || hearers.is_empty() {
            return;
        }
        // Hosts that have moved to another bucket would miss these batches there.
        self.hear_news(cell).await;
        if self.store.reach_own().is_err() || moves != self.identity.moves() {
            return;
        }
        let tell = |(stream, head): (Stream, Head)| async move {
            let mut calls = FuturesUnordered::new();
            calls.extend(hearers.iter().map(|&host| cell.tell_head(host, stream.0, head)));
            if calls.any(|told| ready(told.is_ok())).await {
                self.note_shared(stream, head);
            }
        };
        timeout(PATIENCE, stream::iter(heads).for_each_concurrent(STREAMS_AT_ONCE, tell))
            .await
            .ok();
    }
}
