//! Reads results from a cursor, and never moves the cursor past a batch that it could not read.

use super::cursor::Cursor;
use crate::cell::health::GetReport;
use crate::matches::archive::failed;
use crate::rpc::Rpc;
use crate::rpc::resource::Resource;
use crate::rpc::roll_call::KnownHosts;
use crate::{Error, Node, Result};
use bytes::Bytes;
use ironfield_protocol::api::{FeedEvent, FeedPage};
use ironfield_protocol::format::{Format, OptionalSince};
use ironfield_protocol::{CellId, NodeId, NodeInfo};
use ironfield_server_archive::{
    Backlog, COPIES_NEEDED, Cell, Comparers, NextBatches, PAGE_EVENTS, Positions, Roster,
    with_failure_domains,
};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::time::{Duration, Instant};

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
    /// Whether the reader wants `cut_off` events. A host of format 1 has none.
    #[serde(default, with = "OptionalSince::<2>")]
    wants_cut_offs: bool,
    /// How long to wait for news, if there is none. A cell of format 1 answers at once.
    #[serde(default, with = "OptionalSince::<2>")]
    wait: Duration,
    /// The retirements that the asking node knows of.
    #[serde(default, with = "OptionalSince::<3>")]
    heirs: Vec<(CellId, CellId)>,
}

impl ReadResults {
    pub fn from_cursor(
        cell: CellId,
        text: &str,
        key: String,
        wants_cut_offs: bool,
        wait: Duration,
        heirs: Vec<(CellId, CellId)>,
    ) -> Result<ReadResults> {
        Ok(ReadResults { cell, cursor: Cursor::parse(text)?, key, wants_cut_offs, wait, heirs })
    }
}

impl Rpc for ReadResults {
    const NAME: &str = "feed";
    type Response = Bytes;

    fn is_shown(&self) -> bool {
        true
    }

    async fn handle(self, node: &Node) -> Result<Bytes> {
        let (view, own) = (node.membership.view(), node.info.cell);
        if view.heir_of(self.cell) != own || !view.knows_its_inheritance(&self.heirs) {
            return Err(Error::unavailable(format_args!(
                "cell {own} has yet to hear that it is an heir"
            )));
        }
        let wait = if node.format() >= Format(2) { self.wait } else { Duration::ZERO };
        let (until, mut news) = (Instant::now() + wait, node.host()?.archive.feed_news());
        let mut slot = node.limits.take(Resource::Survey).await?;
        let mut deadline = Instant::now() + PAGE_TIME;
        let mut place = self.cursor.clone().open(node).await?;
        loop {
            let Some((events, streams)) = self.read(node, &mut place.positions, deadline).await?
            else {
                continue;
            };
            if !events.is_empty() || Instant::now() >= until {
                let cursor = place.into_text(node, &self.key, &streams).await?;
                let page = serde_json::to_vec(&FeedPage { events, cursor });
                return Ok(page.expect("events serialise").into());
            }
            drop(slot);
            tokio::time::timeout_at(until.into(), news.changed()).await.ok();
            slot = node.limits.take(Resource::Survey).await?;
            deadline = Instant::now() + PAGE_TIME;
        }
    }
}

impl ReadResults {
    /// Reads the next few batches of each stream, and advances `cursor`. Returns their events and the streams, or
    /// `None` if they held nothing for this reader, which does not show that it has caught up.
    async fn read(
        &self,
        node: &Node,
        cursor: &mut Positions,
        deadline: Instant,
    ) -> Result<Option<(Vec<FeedEvent>, BTreeSet<u64>)>> {
        let archive = &node.host()?.archive;
        // An heir's feed includes those that it has inherited, since their cells are no longer listed.
        let cells = if self.cell == node.info.cell { archive.cells(node) } else { vec![self.cell] };
        let (backlog, shared, survey) = if archive.store().is_folder() {
            let survey = Survey::take(node, cells, cursor).await;
            (survey.backlog()?, Ok(()), survey)
        } else {
            let mut backlog =
                archive.backlog_in_bucket(node, &cells, cursor).await.map_err(failed)?;
            let shared = archive.share_backlog(node, &mut backlog).await;
            (backlog, shared, Survey::take(node, vec![], &Positions::new()).await)
        };
        let streams = BTreeSet::from_iter(backlog.keys().map(|&(stream, _)| stream));
        if survey.silent.is_empty() {
            cursor.retain(|stream, _| streams.contains(stream));
        }
        let before = cursor.clone();
        let (mut events, held_up) = archive.read_page(node, backlog, cursor, deadline).await;
        events.retain(|it| self.wants_cut_offs || !matches!(it, FeedEvent::CutOff { .. }));
        // An empty page would tell the caller that it has caught up.
        if events.is_empty() {
            if cursor.iter().any(|(stream, next)| next > before.get(stream).unwrap_or(&0)) {
                return Ok(None);
            }
            held_up.and(shared).map_err(failed)?;
            survey.ensure_is_whole(node).await?;
        }
        Ok(Some((events, streams)))
    }
}

/// What the hosts say that they have of the feed, and who has checked their folders.
pub struct Survey {
    asked: Vec<NodeId>,
    lists: Vec<Result<Listing>>,
    pub silent: Vec<NodeId>,
    /// The roster from before they were asked. What a silent host has passed on since may be in no listing.
    before: Roster,
}

impl Survey {
    pub async fn take(node: &Node, cells: Vec<CellId>, cursor: &Positions) -> Survey {
        Survey::of(node, &node.archive_keepers(), cells, cursor).await
    }

    /// The same, in which any host but these counts as silent.
    pub async fn of(
        node: &Node,
        keepers: &[NodeInfo],
        cells: Vec<CellId>,
        cursor: &Positions,
    ) -> Survey {
        let before = node.host.as_ref().map(|it| it.archive.roster()).unwrap_or_default();
        let lists = node.call_each(keepers, &ListBatches { cells, cursor: cursor.clone() }).await;
        let asked = Vec::from_iter(keepers.iter().map(|host| host.id));
        let named = Vec::from_iter(lists.iter().flatten().flat_map(|list| &list.hosts).copied());
        let mut silent = node.left_out(&asked, named).await;
        silent.extend(asked.iter().zip(&lists).filter(|(_, list)| list.is_err()).map(|it| it.0));
        Survey { asked, lists, silent, before }
    }

    /// Whether the other hosts had all of the archive between them ever since the roster was as it was `before`.
    pub async fn can_spare(node: &Node, spared: &[NodeId], before: Roster) -> bool {
        let mut others = node.own_hosts();
        others.retain(|it| !spared.contains(&it.id));
        let survey = Survey::of(node, &others, vec![], &Positions::new()).await;
        let silent = BTreeSet::from_iter(survey.silent.iter().chain(spared).copied());
        let survey = Survey { silent: silent.into_iter().collect(), before, ..survey };
        survey.ensure_is_whole(node).await.is_ok()
    }

    /// All that any host has listed. It fails if none has listed anything.
    fn backlog(&self) -> Result<Backlog> {
        if let Some(Err(error)) =
            self.lists.first().filter(|_| self.lists.iter().all(Result::is_err))
        {
            return Err(error.clone());
        }
        let listed = || self.lists.iter().flatten().flat_map(|list| &list.streams);
        let mut backlog = Backlog::new();
        for (stream, numbers) in listed() {
            let unread = backlog.entry(*stream).or_default().get_or_insert_default();
            unread.extend(numbers.iter().flatten().map(|&number| (number, None)));
        }
        for (stream, _) in listed().filter(|(_, numbers)| numbers.is_none()) {
            backlog.entry(*stream).or_default().take_if(|unread| unread.is_empty());
        }
        Ok(backlog)
    }

    /// Fails unless the hosts that are not silent have all of the archive between them.
    pub async fn ensure_is_whole(&self, node: &Node) -> Result<()> {
        if node.host()?.archive.may_have_left_bucket(node).await {
            return Err(Error::unavailable(
                "the archive may have moved, or too few hosts answer to rule that out",
            ));
        }
        ensure_nothing_is_hidden(node, &self.silent, &self.before).await?;
        ensure_others_are_current(node, &self.silent, &self.lists).await?;
        ensure_disks_are_checked(node, &self.asked, &self.lists).await
    }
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
async fn ensure_nothing_is_hidden(node: &Node, silent: &[NodeId], before: &Roster) -> Result<()> {
    let rosters = [before, &node.host()?.archive.roster()];
    let is_holder = |host: &&NodeId| rosters.iter().any(|it| it.may_have_last_copies(**host));
    let holders = Vec::from_iter(silent.iter().filter(is_holder));
    let are_covered = rosters.iter().all(|it| it.are_covered(silent));
    if (silent.len() < COPIES_NEEDED || are_covered) && holders.is_empty() {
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
    let silent = crate::cell::health::listed(silent);
    Err(Error::unavailable(format_args!("hosts {silent} may have the next events, and are silent")))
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
    streams: NextBatches,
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
        let streams = archive.store().next_batches(&self.cells, &self.cursor, PAGE_EVENTS);
        let streams = streams.await.map_err(failed)?;
        let hosts =
            if archive.store().is_folder() { KnownHosts.handle(node).await? } else { vec![] };
        Ok(Listing { streams, comparers, hosts })
    }
}
