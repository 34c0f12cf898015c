//! Finds the batches that a reader has yet to read in a bucket, and asks the bucket only what the hosts cannot say.

use crate::store::Standing;
use crate::{Archive, Cell, Result};
use futures_util::future::join_all;
use ironfield_core_archive::{
    FinishedStreams, Head, Heads, HeadsReport, PAGE_EVENTS, Positions, Reliable, Stream, Unread,
};
use ironfield_protocol::format::Format;
use ironfield_protocol::{CellId, Digest, NodeId};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

/// While anybody reads the feed, one host of the cell lists its streams this often.
const CHECK_EVERY: Duration = Duration::from_secs(65);

const REVIEW_EVERY: Duration = Duration::from_millis(100);
const RETRY_AFTER: Duration = Duration::from_secs(5);

/// How long a reader waits for a host's report, and for that of a host whose last call failed.
const PATIENCE: Duration = Duration::from_secs(2);
const PATIENCE_WITH_SUSPECT: Duration = Duration::from_millis(100);

/// Every stream, with its next few batches. Those are `None` if they have yet to be listed.
pub type Backlog = BTreeMap<Stream, Option<Unread>>;

/// What this host knows of the feed.
pub struct Knowledge {
    pub writing: Stream,
    state: Mutex<State>,
    news: watch::Sender<()>,
}

#[derive(Default)]
struct State {
    heads: Heads,
    finished: FinishedStreams,
    /// The streams that the last look at the whole feed found. Some services list a stream that is empty.
    found: BTreeSet<Stream>,
    /// How things stood before that look.
    looked_in: Option<Situation>,
    /// How often another look has been called for.
    doubts: u64,
    checked_at: Option<Instant>,
}

/// After any change in this, the bucket may have batches of which no host that counts has heard.
#[derive(PartialEq)]
struct Situation {
    standing: Standing,
    format: Format,
    inherited: Vec<CellId>,
    hosts: BTreeSet<(NodeId, bool, String, String)>,
    doubts: u64,
}

impl Knowledge {
    pub fn new(cell: CellId) -> Knowledge {
        let (state, news) = Default::default();
        Knowledge { writing: (crate::random(), cell), state, news }
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no holder panics")
    }

    /// Calls for another look at the whole feed.
    pub fn doubt(&self) {
        self.state().doubts += 1;
    }

    /// One of the batches that were stored last.
    pub fn latest(&self) -> Option<(Stream, Head)> {
        self.state()
            .heads
            .0
            .iter()
            .map(|(&stream, &head)| (stream, head))
            .max_by_key(|it| it.1.unix_s)
    }
}

impl Archive {
    /// Takes a host's word that it has stored a batch.
    pub fn hear_head(&self, stream: u64, head: Head) {
        if !self.store.is_folder() {
            self.feed.state().heads.merge([((stream, self.store.cell), head)]);
        }
        self.feed.news.send_replace(());
    }

    /// It changes whenever this host hears of a batch.
    pub fn feed_news(&self) -> watch::Receiver<()> {
        self.feed.news.subscribe()
    }

    /// What to tell a host whose own heads have this digest.
    pub fn report_heads(&self, cell: &impl Cell, theirs: Digest) -> HeadsReport {
        let (heads, checked_at) = (self.unexpired_heads(), self.feed.state().checked_at);
        HeadsReport {
            heads: if heads.digest() == theirs { Heads::default() } else { heads },
            writing: self.feed.writing,
            // A host of format 1 tells nobody what it writes.
            has_looked: cell.format() >= Format(2) && self.has_looked_in(&self.situation(cell)),
            has_checked_lately: checked_at.is_some_and(|at| at.elapsed() < CHECK_EVERY),
        }
    }

    /// Hosts pass on only these, or they would never be rid of a stream.
    fn unexpired_heads(&self) -> Heads {
        let mut heads = self.feed.state().heads.clone();
        heads.0.retain(|_, head| !self.has_batch_expired(head.unix_s));
        heads
    }

    /// The batches of `cells` in the bucket, from `cursor` on.
    pub async fn backlog_in_bucket(
        &self,
        cell: &impl Cell,
        cells: &[CellId],
        cursor: &Positions,
    ) -> Result<Backlog> {
        self.store.reach_own()?;
        let (reliable, reports) = self.gather_heads(cell).await;
        let untold = self.untold_streams(cell, cells, &reliable, &reports).await?;
        self.backlog(cells, cursor, reliable, untold).await
    }

    /// The same, as far as this host has been told.
    pub(crate) async fn known_backlog(
        &self,
        cells: &[CellId],
        cursor: &Positions,
    ) -> Result<Backlog> {
        self.backlog(cells, cursor, Reliable::All, BTreeSet::new()).await
    }

    async fn backlog(
        &self,
        cells: &[CellId],
        cursor: &Positions,
        reliable: Reliable,
        mut to_list: BTreeSet<Stream>,
    ) -> Result<Backlog> {
        let mut heads = self.feed.state().heads.clone();
        heads.0.retain(|(_, owner), _| cells.contains(owner));
        let (mut backlog, next_in) =
            (Backlog::new(), |(stream, _): Stream| cursor.get(&stream).copied().unwrap_or(0));
        for (&stream, head) in &heads.0 {
            let known = head.batches_from(next_in(stream), PAGE_EVENTS);
            let known = known.filter(|it| it.is_empty() || !self.has_batch_expired(head.unix_s));
            match known.filter(|_| reliable.includes(stream)) {
                None => to_list.extend([stream]),
                known => backlog.extend([(stream, known)]),
            }
        }
        // The order is random, so that streams which are held up do not starve the others.
        let mut to_list = Vec::from_iter(to_list);
        fastrand::shuffle(&mut to_list);
        let later = to_list.split_off(heads.enough_for_a_page(&to_list, cursor));
        backlog.extend(later.into_iter().map(|stream| (stream, None)));
        for (stream, numbers) in self.store.next_batches_of(to_list, cursor, PAGE_EVENTS).await? {
            let mut unread: Option<Unread> =
                numbers.map(|numbers| numbers.into_iter().map(|it| (it, None)).collect());
            // A stream's last batch is missed too, though no other names it.
            if let Some(unread) = unread.as_mut().filter(|it| it.is_empty())
                && let Some(head) = heads.0.get(&stream).filter(|it| it.newest >= next_in(stream))
            {
                unread.insert(head.newest, Some(head.unix_s));
            }
            backlog.insert(stream, unread);
        }
        Ok(backlog)
    }

    /// Takes in the heads that the other hosts know.
    async fn gather_heads(&self, cell: &impl Cell) -> (Reliable, BTreeMap<NodeId, HeadsReport>) {
        let (before, keepers) = (self.feed.state().heads.clone(), cell.keepers());
        let digest = self.unexpired_heads().digest();
        let ask = async |host: &crate::Keeper| {
            let patience = if host.is_suspect { PATIENCE_WITH_SUSPECT } else { PATIENCE };
            Some((host.id, timeout(patience, cell.heads(host.id, digest)).await.ok()?.ok()?))
        };
        let others = keepers.iter().filter(|it| it.id != cell.me());
        let (reports, unlisted) = tokio::join!(join_all(others.map(ask)), cell.unlisted());
        let mut reports = BTreeMap::from_iter(reports.into_iter().flatten());
        let own = self.report_heads(cell, digest);
        let may_rely = own.has_looked && unlisted.is_empty();
        reports.insert(cell.me(), own);
        let mut state = self.feed.state();
        reports.values_mut().for_each(|it| state.heads.merge(std::mem::take(&mut it.heads.0)));
        let reliable = may_rely.then(|| state.finished.weigh(keepers, &before, &reports));
        (reliable.unwrap_or(Reliable::Only(BTreeSet::new())), reports)
    }

    /// The streams in the bucket that have no head here. It looks only if there is reason to, or it is time.
    async fn untold_streams(
        &self,
        cell: &impl Cell,
        cells: &[CellId],
        reliable: &Reliable,
        reports: &BTreeMap<NodeId, HeadsReport>,
    ) -> Result<BTreeSet<Stream>> {
        let own = self.store.cell;
        if !reports[&cell.me()].has_looked {
            return self.store.streams_of(cells).await;
        }
        let is_checked = reports.values().any(|it| it.has_checked_lately);
        if !cells.contains(&own) || is_checked && *reliable == Reliable::All {
            return Ok(BTreeSet::new());
        }
        self.feed.state().checked_at = Some(Instant::now());
        let mut streams = self.store.list_streams(own).await?;
        let mut state = self.feed.state();
        streams.retain(|it| !state.heads.0.contains_key(it) && !state.found.contains(it));
        streams.retain(|stream| reports.values().all(|it| it.writing != *stream));
        state.doubts += u64::from(!streams.is_empty());
        Ok(streams)
    }

    fn situation(&self, cell: &impl Cell) -> Situation {
        let hosts =
            cell.keepers().into_iter().map(|it| (it.id, it.is_leaving, it.machine, it.zone));
        let standing = self.store.standing().clone();
        let (format, inherited) = (cell.format(), cell.inherited());
        Situation {
            standing,
            format,
            inherited,
            hosts: hosts.collect(),
            doubts: self.feed.state().doubts,
        }
    }

    fn has_looked_in(&self, situation: &Situation) -> bool {
        self.feed.state().looked_in.as_ref() == Some(situation)
    }

    pub(crate) async fn keep_looking_at_feed(&self, cell: &impl Cell) {
        while !self.store.is_folder() {
            sleep(REVIEW_EVERY).await;
            let situation = self.situation(cell);
            if self.store.reach_own().is_ok() && !self.has_looked_in(&situation) {
                match self.look_at_feed(cell).await {
                    Ok(()) => self.feed.state().looked_in = Some(situation),
                    Err(_) => sleep(RETRY_AFTER).await,
                }
            }
        }
    }

    /// A cursor that has passed all that is in the bucket now.
    pub(crate) async fn end_of_feed(&self, cell: &impl Cell) -> Result<Positions> {
        self.look_at_feed(cell).await?;
        Ok(self.feed.state().heads.0.iter().map(|(it, head)| (it.0, head.newest + 1)).collect())
    }

    /// Lists the end of every stream.
    async fn look_at_feed(&self, cell: &impl Cell) -> Result<()> {
        let streams = self.store.streams_of(&self.cells(cell)).await?;
        let heads = self.store.heads_of(&streams).await?;
        let mut gone = self.feed.state().heads.0.clone();
        gone.retain(|it, head| !heads.0.contains_key(it) && self.has_batch_expired(head.unix_s));
        let mut state = self.feed.state();
        state.heads.0.retain(|stream, head| gone.get(stream) != Some(head));
        state.heads.merge(heads.0);
        state.found = streams;
        self.feed.news.send_replace(());
        Ok(())
    }
}
