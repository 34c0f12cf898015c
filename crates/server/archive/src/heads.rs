//! Finds the batches that a reader has yet to read in a bucket, and asks the bucket only what the hosts cannot say.

use crate::saved_heads::{HeadsFile, SavedHeads};
mod sharing;

use crate::store::Standing;
use crate::{Archive, Cell, Home, Result};
use anyhow::ensure;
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
const SAVE_EVERY: Duration = Duration::from_secs(1);
const RETRY_AFTER: Duration = Duration::from_secs(5);

/// How long a reader waits for a host's report, and for that of a host whose last call failed.
const PATIENCE: Duration = Duration::from_secs(2);
const PATIENCE_WITH_SUSPECT: Duration = Duration::from_millis(100);

const HAS_MOVED: &str = "the archive has just moved";

/// Every stream, with its next few batches. Those are `None` if they have yet to be listed.
pub type Backlog = BTreeMap<Stream, Option<Unread>>;

/// What this host knows of the feed.
pub struct Knowledge {
    state: Mutex<State>,
    news: watch::Sender<()>,
    saved: SavedHeads,
}

#[derive(Default)]
struct State {
    /// How often the archive had moved when this host last found it right.
    moves: u64,
    /// The stream that this host is to write, and the one in which it began its last batch.
    stream: u64,
    writing: u64,
    heads: Heads,
    /// How far each stream is known to have been heard of in two zones or machines.
    shared: Heads,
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
    pub fn new(home: &Home, moves: u64) -> Knowledge {
        let (stream, (saved, heads)) = (crate::random(), SavedHeads::open(home, moves));
        let state = State { moves, stream, writing: stream, heads, ..State::default() };
        Knowledge { state: Mutex::new(state), news: Default::default(), saved }
    }

    fn file(&self) -> HeadsFile {
        let state = self.state();
        HeadsFile::new(state.moves, &state.heads)
    }

    /// Forgets all and draws a new stream if the archive has moved, and returns whether it has.
    pub fn follow_move(&self, moves: u64) -> bool {
        let mut state = self.state();
        let has_moved = moves != state.moves;
        if has_moved {
            let (stream, writing, doubts) = (crate::random(), state.writing, state.doubts + 1);
            *state = State { moves, stream, writing, doubts, ..State::default() };
        }
        has_moved
    }

    pub fn stream(&self) -> u64 {
        self.state().stream
    }

    pub fn note_writing(&self, stream: u64) {
        self.state().writing = stream;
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
    /// Takes another host's word that a batch is stored.
    pub fn hear_head(&self, stream: u64, head: Head) {
        self.note_own_head(stream, head);
        if !self.store.is_folder() {
            self.note_shared((stream, self.store.cell), head);
        }
    }

    /// The same for a batch of which no other host need have heard.
    pub(crate) fn note_own_head(&self, stream: u64, head: Head) {
        if !self.store.is_folder() {
            self.merge_heads(&mut self.feed.state(), [((stream, self.store.cell), head)]);
        }
        self.feed.news.send_replace(());
    }

    fn merge_heads(&self, state: &mut State, heads: impl IntoIterator<Item = (Stream, Head)>) {
        let knew_none = state.heads.0.is_empty();
        state.heads.merge(heads);
        if knew_none && !state.heads.0.is_empty() {
            // Once the mark has been seen after a batch, it can be put back.
            self.identity.wake.notify_one();
        }
    }

    /// A failure is let pass: the data directory's disk may be full, and archiving is what frees it.
    pub(crate) async fn save_heads(&self) {
        if !self.store.is_folder() {
            self.feed.saved.save(|| self.feed.file()).await.ok();
        }
    }

    /// A host saves its own head before it releases a match. This saves the others', in case their disks are lost.
    pub(crate) async fn keep_saving_heads(&self) {
        while !self.store.is_folder() {
            sleep(SAVE_EVERY).await;
            self.save_heads().await;
        }
    }

    /// Leaves the heads in the bucket, for the heir of this cell.
    pub async fn bequeath_heads(&self, cell: &impl Cell) -> Result<()> {
        if self.store.is_folder() || cell.format() < Format(3) {
            return Ok(());
        }
        // Every host replaces the same object.
        let (_, reports) = self.gather_heads(cell).await?;
        let has_heard_all = cell.keepers().iter().all(|it| reports.contains_key(&it.id));
        ensure!(has_heard_all, "a host has yet to say where the feed ends");
        self.store.leave_heads(&self.feed.file()).await
    }

    /// It changes whenever this host hears of a batch.
    pub fn feed_news(&self) -> watch::Receiver<()> {
        self.feed.news.subscribe()
    }

    /// What to tell a host whose own heads have this digest.
    pub fn report_heads(&self, cell: &impl Cell, theirs: Digest) -> HeadsReport {
        let State { moves, writing, checked_at, .. } = *self.feed.state();
        let heads = self.unexpired_heads();
        // The asker may have heard of a move that this host has yet to follow.
        let are_stale = *self.store.standing() == Standing::Doubted;
        let are_stale = are_stale || moves != self.identity.moves();
        HeadsReport {
            heads: if are_stale || heads.digest() == theirs { Heads::default() } else { heads },
            writing: (writing, self.store.cell),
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
        let (reliable, reports) = self.gather_heads(cell).await?;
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
    async fn gather_heads(
        &self,
        cell: &impl Cell,
    ) -> Result<(Reliable, BTreeMap<NodeId, HeadsReport>)> {
        let moves = self.feed.state().moves;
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
        let hearers = sharing::own_hearers(cell);
        let mut state = self.feed.state();
        ensure!(state.moves == moves, HAS_MOVED);
        for report in hearers.iter().filter_map(|host| reports.get(host)) {
            state.shared.merge(report.heads.0.clone());
        }
        let heads = reports.values_mut().flat_map(|it| std::mem::take(&mut it.heads.0));
        self.merge_heads(&mut state, heads);
        let reliable = may_rely.then(|| state.finished.weigh(keepers, &before, &reports));
        Ok((reliable.unwrap_or(Reliable::Only(BTreeSet::new())), reports))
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
            let bequeathed = self.bequeathed_heads(cells).await?;
            self.merge_heads(&mut self.feed.state(), bequeathed);
            return self.store.streams_of(cells).await;
        }
        let is_checked = reports.values().any(|it| it.has_checked_lately);
        if !cells.contains(&own) || is_checked && *reliable == Reliable::All {
            return Ok(BTreeSet::new());
        }
        self.feed.state().checked_at = Some(Instant::now());
        let mut streams = self.store.list_streams(own).await?;
        // Unless the hosts know of every batch, this listing decides where the feed ends.
        let is_sound = *reliable == Reliable::All || self.store.is_in_place().await?;
        ensure!(is_sound, "the archive is not in its place");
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
                // Only the other hosts know of a stream's last batch that has vanished, and they may restart next.
                self.gather_heads(cell).await.ok();
                match self.look_at_feed(cell).await {
                    Ok(()) => self.feed.state().looked_in = Some(situation),
                    Err(_) => sleep(RETRY_AFTER).await,
                }
                // This host can then give out all that it has found, even if it is later left alone.
                self.share_heads(cell, self.unexpired_heads().0.into_keys().collect()).await;
            }
        }
    }

    /// A cursor that has passed all that is in the bucket now.
    pub(crate) async fn end_of_feed(&self, cell: &impl Cell) -> Result<Positions> {
        self.look_at_feed(cell).await?;
        Ok(self.feed.state().heads.0.iter().map(|(it, head)| (it.0, head.newest + 1)).collect())
    }

    /// The heads that these retired cells have left, but for those that have expired.
    async fn bequeathed_heads(&self, cells: &[CellId]) -> Result<Vec<(Stream, Head)>> {
        let mut heads = Vec::new();
        for &cell in cells.iter().filter(|&&it| it != self.store.cell) {
            heads.extend(self.store.heads_left_by(cell).await?.heads);
        }
        heads.retain(|(_, head)| !self.has_batch_expired(head.unix_s));
        Ok(heads)
    }

    /// Lists the end of every stream.
    async fn look_at_feed(&self, cell: &impl Cell) -> Result<()> {
        let moves = self.feed.state().moves;
        let streams = self.store.streams_of(&self.cells(cell)).await?;
        let mut heads = self.store.heads_of(&streams).await?;
        heads.merge(self.bequeathed_heads(&cell.inherited()).await?);
        let mut gone = self.feed.state().heads.0.clone();
        gone.retain(|it, head| !heads.0.contains_key(it) && self.has_batch_expired(head.unix_s));
        let mut state = self.feed.state();
        ensure!(state.moves == moves, HAS_MOVED);
        state.heads.0.retain(|stream, head| gone.get(stream) != Some(head));
        self.merge_heads(&mut state, heads.0);
        state.shared.0.retain(|stream, _| !gone.contains_key(stream));
        state.found = streams;
        self.feed.news.send_replace(());
        Ok(())
    }
}
