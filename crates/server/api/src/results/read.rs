//! Reads results from a cursor, and never moves the cursor past a batch that it could not read.

use super::cursor::Cursor;
use crate::archive::failed;
use crate::health::GetReport;
use crate::http::Resource;
use crate::roll_call::KnownHosts;
use crate::rpc::Rpc;
use crate::{Error, Node, Result};
use bytes::Bytes;
use ironfield_protocol::api::{FeedEvent, FeedPage};
use ironfield_protocol::format::OptionalSince;
use ironfield_protocol::limits::SMALL_MATCH_SEATS;
use ironfield_protocol::{CellId, NodeId};
use ironfield_server_archive::{
    Batch, COPIES_NEEDED, Cell, Comparers, Name, Positions, with_failure_domains,
};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

/// A page ends with the batch that takes it past this many events. The result of a large match counts
/// once for every eight seats.
const PAGE_EVENTS: usize = 500;
/// A page that has events also ends with the batch that takes it past this time.
const PAGE_TIME: Duration = Duration::from_secs(15);
const BATCHES_PER_STREAM: usize = 64;

/// A stream's number, which is random, and the cell that wrote it.
type Stream = (u64, CellId);

/// Asks a host for the next page of results. The response is a `FeedPage`, already encoded as JSON.
#[derive(Clone, Serialize, Deserialize)]
pub struct ReadResults {
    /// The host's own cell, or a retired one of which that is the heir.
    cell: CellId,
    cursor: Cursor,
    /// The name of the reader's key, which pays for any bookmark.
    key: String,
    /// Whether the reader wants `cut_off` events. A host of format 1 has none.
    #[serde(default, with = "OptionalSince::<2>")]
    wants_cut_offs: bool,
}

impl ReadResults {
    pub fn from_cursor(
        cell: CellId,
        text: &str,
        key: String,
        wants_cut_offs: bool,
    ) -> Result<ReadResults> {
        Ok(ReadResults { cell, cursor: Cursor::parse(text)?, key, wants_cut_offs })
    }
}

impl Rpc for ReadResults {
    const NAME: &str = "feed";
    type Response = Bytes;

    async fn handle(self, node: &Node) -> Result<Bytes> {
        let _slot = node.limits.take(Resource::Survey).await?;
        let deadline = Instant::now() + PAGE_TIME;
        let mut place = self.cursor.clone().open(node).await?;
        loop {
            let before = place.positions.clone();
            let (events, streams) = self.read(node, &mut place.positions, deadline).await?;
            // Batches that hold nothing for this reader do not show that it has caught up.
            let has_moved =
                |(stream, &next): (_, &u64)| next > before.get(stream).copied().unwrap_or(0);
            if !events.is_empty() || !place.positions.iter().any(has_moved) {
                let cursor = place.into_text(node, &self.key, &streams).await?;
                let page = serde_json::to_vec(&FeedPage { events, cursor });
                return Ok(page.expect("events serialise").into());
            }
        }
    }
}

impl ReadResults {
    /// Reads the next few batches of each stream, and advances `cursor`. Returns their events, and the streams.
    async fn read(
        &self,
        node: &Node,
        cursor: &mut Positions,
        deadline: Instant,
    ) -> Result<(Vec<FeedEvent>, BTreeSet<u64>)> {
        let (cell, own) = (self.cell, node.info.cell);
        // An heir's feed includes those that it has inherited, since their cells are no longer listed.
        let cells = if cell == own { [vec![own], node.inherited()].concat() } else { vec![cell] };
        let (archive, survey) = (&node.host()?.archive, Survey::take(node, cells, cursor).await);
        let lists = &survey.lists;
        if let Some(Err(error)) = lists.first().filter(|_| lists.iter().all(Result::is_err)) {
            return Err(error.clone());
        }
        let mut listed: BTreeMap<Stream, BTreeSet<u64>> = BTreeMap::new();
        let mut held_up = Ok(());
        for (stream, numbers) in lists.iter().flatten().flat_map(|list| &list.streams) {
            listed.entry(*stream).or_default().extend(numbers.iter().flatten());
            if numbers.is_none() {
                held_up = Err(Error::unavailable("there was no time to list all of the feed"));
            }
        }
        let streams = BTreeSet::from_iter(listed.keys().map(|&(stream, _)| stream));
        if survey.silent.is_empty() {
            cursor.retain(|stream, _| streams.contains(stream));
        }
        let mut events = Vec::new();
        for ((stream, cell), numbers) in listed {
            let fetch = |number, date| async move {
                let name = Name::batch(own, cell, stream, number);
                let mut batch = archive.find_batch(node, name, date).await.map_err(failed)?;
                if let Some(batch) = batch.as_mut().filter(|_| self.wants_cut_offs) {
                    batch.events.append(&mut batch.cut_offs);
                }
                Ok(batch)
            };
            let next = cursor.entry(stream).or_default();
            held_up = held_up.and(read_stream(fetch, numbers, next, &mut events, deadline).await);
        }
        // An empty page would tell the caller that it has caught up.
        if events.is_empty() {
            held_up?;
            survey.ensure_is_whole(node).await?;
        }
        Ok((events, streams))
    }
}

/// What the hosts say that they have of the feed, and who has checked their folders.
pub struct Survey {
    asked: Vec<NodeId>,
    lists: Vec<Result<Listing>>,
    pub silent: Vec<NodeId>,
}

impl Survey {
    pub async fn take(node: &Node, cells: Vec<CellId>, cursor: &Positions) -> Survey {
        let keepers = node.archive_keepers();
        let lists = node.call_each(&keepers, &ListBatches { cells, cursor: cursor.clone() }).await;
        let asked = Vec::from_iter(keepers.iter().map(|host| host.id));
        let named = Vec::from_iter(lists.iter().flatten().flat_map(|list| &list.hosts).copied());
        let mut silent = node.left_out(&asked, named).await;
        silent.extend(asked.iter().zip(&lists).filter(|(_, list)| list.is_err()).map(|it| it.0));
        Survey { asked, lists, silent }
    }

    /// Fails unless the hosts that are not silent have all of the archive between them.
    pub async fn ensure_is_whole(&self, node: &Node) -> Result<()> {
        if node.host()?.archive.may_have_left_bucket(node).await {
            return Err(Error::unavailable(
                "the archive may have moved, or too few hosts answer to rule that out",
            ));
        }
        ensure_nothing_is_hidden(node, &self.silent).await?;
        ensure_others_are_current(node, &self.silent, &self.lists).await?;
        ensure_disks_are_checked(node, &self.asked, &self.lists).await
    }
}

fn weight(event: &FeedEvent) -> usize {
    match event {
        FeedEvent::Divergence { .. } => 1,
        FeedEvent::Result { status } | FeedEvent::CutOff { status } => {
            status.spec.seats.div_ceil(SMALL_MATCH_SEATS).into()
        }
    }
}

/// Keeps the events of a page whose match has `search` in its label or in a player's id.
pub fn narrow(page: &[u8], search: &str) -> Result<Bytes> {
    let mut page: FeedPage = serde_json::from_slice(page).map_err(Error::unavailable)?;
    page.events.retain(|event| match event {
        FeedEvent::Divergence { label, .. } => label.contains(search),
        FeedEvent::Result { status } | FeedEvent::CutOff { status } => {
            let seats = status.result.iter().flat_map(|result| &result.seats);
            let mut names = seats.flat_map(|seat| &seat.player).chain([&status.label]);
            names.any(|name| name.contains(search))
        }
    });
    Ok(serde_json::to_vec(&page).expect("events serialise").into())
}

/// Fails if a host that gave a listing may yet be shown by another to be on a backup.
async fn ensure_disks_are_checked(
    node: &Node,
    asked: &[NodeId],
    lists: &[Result<Listing>],
) -> Result<()> {
    let archive = &node.host()?.archive;
    let listed = || asked.iter().zip(lists).filter_map(|(&id, it)| Some((id, it.as_ref().ok()?)));
    let hosts = Vec::from_iter(listed().map(|(id, _)| id));
    // A host counts as having compared folders only once it has checked the disk too.
    let are_compared = listed()
        .all(|(id, list)| hosts.iter().all(|&other| other == id || list.comparers.include(other)));
    if are_compared || !archive.store().is_folder() || archive.are_disks_checked(node, &hosts).await
    {
        return Ok(());
    }
    Err(Error::unavailable(
        "a host has rebooted, and has yet to hear from the others that its disk is no backup",
    ))
}

/// Fails if a host that gave no listing could have shared a batch with one that may be on a backup of its whole
/// disk, whose folder looks current and lacks the batch.
async fn ensure_others_are_current(
    node: &Node,
    silent: &[NodeId],
    lists: &[Result<Listing>],
) -> Result<()> {
    if silent.is_empty() {
        return Ok(());
    }
    let (lost, mut others) = (node.lost_hosts().await?, node.archive_keepers());
    let mut awaited = silent.iter().filter(|host| !lost.contains(host));
    let Some(host) = awaited.clone().next() else { return Ok(()) };
    let is_owing = |&&host: &&NodeId| lists.iter().flatten().any(|it| !it.comparers.include(host));
    if let Some(host) = awaited.find(is_owing) {
        return Err(Error::unavailable(format_args!(
            "host {host} may have the next events, and has been silent since another host rebooted or \
             was restored; start it, or run `ironfield admin accept-loss {host}`"
        )));
    }
    // A host may also learn only from the others that its disk is old.
    others.retain(|other| !silent.contains(&other.id) && !lost.contains(&other.id));
    for (other, report) in others.iter().zip(node.call_each(&others, &GetReport).await) {
        if !report?.core.is_some_and(|core| core.ready) {
            return Err(Error::unavailable(format_args!(
                "host {host} may have the next events, and is silent while host {} catches up",
                other.id
            )));
        }
    }
    Ok(())
}

/// Fails if these hosts, which gave no listing, could have every copy of a batch between them.
async fn ensure_nothing_is_hidden(node: &Node, silent: &[NodeId]) -> Result<()> {
    let archive = &node.host()?.archive;
    let holders = Vec::from_iter(silent.iter().filter(|&&it| archive.may_have_last_copies(it)));
    if (silent.len() < COPIES_NEEDED || archive.are_covered(silent)) && holders.is_empty() {
        return Ok(());
    }
    let (lost, mut keepers) = (node.lost_hosts().await?, with_failure_domains(node.keepers()));
    keepers.retain(|keeper| silent.contains(&keeper.id));
    let machines: BTreeSet<_> = keepers.iter().map(|keeper| &keeper.machine).collect();
    // A host that is not among the members may be on a machine of its own.
    let machines = machines.len() + silent.len() - keepers.len();
    let are_too_few = machines < COPIES_NEEDED && holders.iter().all(|it| lost.contains(it));
    if are_too_few || silent.iter().all(|host| lost.contains(host)) {
        return Ok(());
    }
    let silent = crate::health::listed(silent);
    Err(Error::unavailable(format_args!("hosts {silent} may have the next events, and are silent")))
}

/// Appends one stream's batches to `events`, and advances `next`. Each batch names and dates the one
/// before it, which reveals any batch that the listing missed. `fetch` is given that date, and returns
/// `None` only for a batch that has expired.
async fn read_stream<F: Future<Output = Result<Option<Batch>>>>(
    fetch: impl Fn(u64, Option<u64>) -> F,
    listed: BTreeSet<u64>,
    next: &mut u64,
    events: &mut Vec<FeedEvent>,
    deadline: Instant,
) -> Result<()> {
    let mut unread: BTreeMap<_, _> = listed.into_iter().map(|number| (number, None)).collect();
    while events.iter().map(weight).sum::<usize>() < PAGE_EVENTS
        && (events.is_empty() || Instant::now() < deadline)
        && let Some((number, date)) = unread.pop_first()
    {
        if let Some(batch) = fetch(number, date).await? {
            if let Some(skipped) = batch.previous.filter(|&one| (*next..number).contains(&one)) {
                unread.extend([(skipped, Some(batch.previous_unix_s)), (number, date)]);
                continue;
            }
            events.extend(batch.events);
        }
        *next = number + 1;
    }
    Ok(())
}

/// Asks a host for every stream of `cells`, each with the numbers of its next few batches after
/// the cursor, unless time ran out.
#[derive(Clone, Serialize, Deserialize)]
pub struct ListBatches {
    cells: Vec<CellId>,
    cursor: Positions,
}

#[derive(Serialize, Deserialize)]
pub struct Listing {
    streams: Vec<(Stream, Option<Vec<u64>>)>,
    /// Any other host may have batches that this one has lost without knowing.
    comparers: Comparers,
    /// The hosts whose folders may have batches too.
    hosts: Vec<NodeId>,
}

impl Rpc for ListBatches {
    const NAME: &str = "batches";
    type Response = Listing;

    async fn handle(self, node: &Node) -> Result<Self::Response> {
        let archive = &node.host()?.archive;
        let comparers = archive.comparers();
        let streams = archive.store().next_batches(&self.cells, &self.cursor, BATCHES_PER_STREAM);
        let streams = streams.await.map_err(failed)?;
        let hosts =
            if archive.store().is_folder() { KnownHosts.handle(node).await? } else { vec![] };
        Ok(Listing { streams, comparers, hosts })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use ironfield_protocol::turn::Divergence;
    use ironfield_protocol::{MatchId, SeatSet};

    /// Batches 0, 2 and 3 were stored, and the write of 1 failed. Only 0 and 3 were listed.
    async fn read(two: Option<Result<Option<Batch>>>) -> (u64, Vec<String>) {
        read_within(Duration::from_secs(3600), two).await
    }

    async fn read_within(time: Duration, two: Option<Result<Option<Batch>>>) -> (u64, Vec<String>) {
        let two = &two;
        let fetch = |number: u64, _| async move {
            let previous = match (number, two) {
                (2, Some(instead)) => return instead.clone(),
                (0, _) => None,
                (2, _) => Some(0),
                _ => Some(2),
            };
            let divergence = Divergence { turn: 0, minority: SeatSet::EMPTY, hashes: vec![] };
            let (match_id, label) = (MatchId::default(), number.to_string());
            let events = vec![FeedEvent::Divergence { match_id, label, divergence }];
            Ok(Some(Batch { previous, events, ..Batch::default() }))
        };
        let (mut next, mut events) = (0, Vec::new());
        read_stream(fetch, [0, 3].into(), &mut next, &mut events, Instant::now() + time).await.ok();
        let label = |event| match event {
            FeedEvent::Divergence { label, .. } => label,
            _ => unreachable!(),
        };
        (next, events.into_iter().map(label).collect())
    }

    #[tokio::test]
    async fn a_page_that_is_out_of_time_ends_with_its_first_events() {
        assert_eq!(read_within(Duration::ZERO, None).await, (1, vec!["0".into()]));
    }

    #[tokio::test]
    async fn a_batch_that_was_not_listed_is_fetched_or_waited_for_unless_it_has_expired() {
        assert_eq!(read(None).await, (4, ["0", "2", "3"].map(String::from).into()));
        assert_eq!(
            read(Some(Err(Error::unavailable("")))).await,
            (1, ["0"].map(String::from).into())
        );
        assert_eq!(read(Some(Ok(None))).await, (4, ["0", "3"].map(String::from).into()));
    }
}
