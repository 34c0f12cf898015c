//! Finds where each stream of the feed ends, and so which batches a reader has yet to read.
//!
//! Hosts tell each other of the batches that they store. Those *heads* are hints: they wake readers, spare a listing
//! while there are events to give out, and reveal a last batch that has vanished. Only a listing of the store can show
//! that a reader has caught up.

use crate::bucket::cause_of;
use crate::saved_heads::{HeadsFile, SavedHeads};
use crate::store::Anchor;
use crate::{Archive, Cell, Home, Name, Result, Store};
use anyhow::{Context, anyhow, ensure};
use futures_util::future::{join_all, try_join_all};
use ironfield_core_archive::{Head, Heads, HeadsReport, PAGE_EVENTS, Positions, Stream, Unread};
use ironfield_protocol::format::Format;
use ironfield_protocol::{CellId, Digest};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

const REVIEW_EVERY: Duration = Duration::from_millis(200);
const RETRY_AFTER: Duration = Duration::from_secs(2);
const SAVE_EVERY: Duration = Duration::from_secs(1);
const GATHER_EVERY: Duration = Duration::from_secs(5);

/// How long a host's report is waited for.
const PATIENCE: Duration = Duration::from_secs(2);

/// How long a reader waits for a listing of the feed.
const LOOK_TIME: Duration = Duration::from_secs(22);

const HAS_MOVED: &str = "the archive has just moved";

/// Every stream, with its next few batches. Those are `None` if they have yet to be listed.
pub type Backlog = BTreeMap<Stream, Option<Unread>>;

/// What this host knows of the feed.
pub struct Knowledge {
    state: Mutex<State>,
    news: watch::Sender<()>,
    /// How many looks at the store have been asked for.
    asked: watch::Sender<u64>,
    /// How many had been when the last look began, and why that failed.
    answered: watch::Sender<(u64, Option<String>)>,
    saved: SavedHeads,
}

#[derive(Default)]
struct State {
    /// How often the archive had moved when this host last found it right.
    moves: u64,
    /// The stream that this host writes.
    stream: u64,
    heads: Heads,
    /// The streams that have been listed since their writers left them, and so need not be listed again.
    finished: BTreeSet<Stream>,
    /// What the last listing showed of imports, which add to finished streams too.
    imports: u64,
    /// The cells whose streams have all been listed once.
    looked_at: Vec<CellId>,
}

impl Knowledge {
    pub fn new(store: &Store, home: &Home, moves: u64) -> Knowledge {
        let (saved, HeadsFile { heads, anchor, .. }) = SavedHeads::open(home, moves);
        store.proof.expected().anchor = anchor;
        let heads = Heads(heads.into_iter().collect());
        let state = State { moves, stream: crate::random(), heads, ..State::default() };
        let (news, asked, answered) = Default::default();
        Knowledge { state: Mutex::new(state), news, asked, answered, saved }
    }

    /// Forgets all and draws a new stream if the archive has moved, and returns whether it has.
    pub fn follow_move(&self, moves: u64) -> bool {
        let mut state = self.state();
        let has_moved = moves != state.moves;
        if has_moved {
            *state = State { moves, stream: crate::random(), ..State::default() };
        }
        has_moved
    }

    pub fn stream(&self) -> u64 {
        self.state().stream
    }

    /// A number that changes when a look finds that there has been an import.
    pub fn imports(&self) -> u64 {
        self.state().imports
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no holder panics")
    }

    /// Has the next look list every stream.
    pub fn doubt(&self) {
        self.state().finished.clear();
    }
}

impl Archive {
    /// Takes a host's word that it has just stored a batch.
    pub fn hear_head(&self, stream: u64, head: Head) {
        if self.merge_heads([((stream, self.store.cell), head)]) {
            let batch = Name::Batch { stream, number: head.newest };
            self.store.proof.expected().anchor = Some(Anchor { batch, stored_unix_s: head.unix_s });
        }
    }

    /// Returns whether any of them is news, and if so wakes the readers who wait.
    fn merge_heads(&self, heads: impl IntoIterator<Item = (Stream, Head)>) -> bool {
        let is_news = self.feed.state().heads.merge(heads);
        if is_news {
            self.feed.news.send_replace(());
        }
        is_news
    }

    fn heads_file(&self) -> HeadsFile {
        let (anchor, state) = (self.store.proof.expected().anchor, self.feed.state());
        HeadsFile { moves: state.moves, heads: state.heads.0.clone().into_iter().collect(), anchor }
    }

    /// A failure is let pass: the data directory's disk may be full, and archiving is what frees it.
    pub(crate) async fn save_heads(&self) {
        self.feed.saved.save(|| self.heads_file()).await.ok();
    }

    /// A host saves its own head before it releases a match. This saves the others', in case their disks are lost.
    pub(crate) async fn keep_saving_heads(&self) {
        loop {
            sleep(SAVE_EVERY).await;
            self.save_heads().await;
        }
    }

    /// Leaves the heads in the store, for the heir of this cell.
    pub async fn bequeath_heads(&self, cell: &impl Cell) -> Result<()> {
        // Every host replaces the same object.
        ensure!(self.gather_heads(cell).await, "a host has yet to say where the feed ends");
        self.store.leave_heads(&self.heads_file()).await
    }

    /// It changes whenever this host hears of a batch.
    pub fn feed_news(&self) -> watch::Receiver<()> {
        self.feed.news.subscribe()
    }

    /// What to tell a host whose own heads have this digest.
    pub fn report_heads(&self, theirs: Digest) -> HeadsReport {
        let State { moves, stream, .. } = *self.feed.state();
        let heads = self.unexpired_heads();
        // The asker may have heard of a move that this host has yet to follow.
        let are_stale = !self.store.is_confirmed() || moves != self.identity.moves();
        let heads = if are_stale || heads.digest() == theirs { Heads::default() } else { heads };
        HeadsReport::new(heads, (stream, self.store.cell))
    }

    /// Hosts pass on only these, or they would never be rid of a stream.
    fn unexpired_heads(&self) -> Heads {
        let mut heads = self.feed.state().heads.clone();
        heads.0.retain(|_, head| !self.has_batch_expired(head.unix_s));
        heads
    }

    /// Makes up for the batches that this host was not told of, as when it was down.
    pub(crate) async fn keep_gathering_heads(&self, cell: &impl Cell) {
        loop {
            let has_heard_all = self.store.is_confirmed() && self.gather_heads(cell).await;
            sleep(if has_heard_all { GATHER_EVERY } else { RETRY_AFTER }).await;
        }
    }

    /// Takes in the heads that the other hosts know, and returns whether they all answered.
    async fn gather_heads(&self, cell: &impl Cell) -> bool {
        let moves = self.feed.state().moves;
        let digest = self.unexpired_heads().digest();
        let ask = async |host| {
            let report = timeout(PATIENCE, cell.heads(host, digest)).await.ok()?.ok()?;
            (self.feed.state().moves == moves).then_some(())?;
            Some(self.merge_heads(report.heads.0))
        };
        let others = cell.keepers().into_iter().map(|it| it.id).filter(|&it| it != cell.me());
        join_all(others.map(ask)).await.iter().all(Option::is_some)
    }

    /// The batches of `cells` from `cursor` on, as far as this host has heard. After a [look](Self::look_at_feed), that
    /// is all that the store had before.
    pub async fn backlog(&self, cells: &[CellId], cursor: &Positions) -> Result<Backlog> {
        self.store.ensure_is_confirmed()?;
        let mut heads = self.feed.state().heads.clone();
        heads.0.retain(|(_, owner), _| cells.contains(owner));
        let (mut backlog, mut to_list) = (Backlog::new(), Vec::new());
        let next_in = |(stream, _): Stream| cursor.get(&stream).copied().unwrap_or(0);
        for (&stream, head) in &heads.0 {
            let known = head.batches_from(next_in(stream), PAGE_EVENTS);
            match known.filter(|it| it.is_empty() || !self.has_batch_expired(head.unix_s)) {
                None => to_list.push(stream),
                known => backlog.extend([(stream, known)]),
            }
        }
        // The order is random, so that streams which are held up do not starve the others.
        fastrand::shuffle(&mut to_list);
        let later = to_list.split_off(heads.enough_for_a_page(&to_list, cursor));
        backlog.extend(later.into_iter().map(|stream| (stream, None)));
        for (stream, numbers) in self.store.next_batches(to_list, cursor, PAGE_EVENTS).await? {
            let mut unread: Option<Unread> =
                numbers.map(|numbers| numbers.into_iter().map(|it| (it, None)).collect());
            // A stream's last batch is missed too, though no other names it.
            if let Some(unread) = unread.as_mut().filter(|it| it.is_empty()) {
                let head = heads.0[&stream];
                unread.insert(head.newest, Some(head.unix_s));
            }
            backlog.insert(stream, unread);
        }
        Ok(backlog)
    }

    /// Whether this run has listed every stream of these cells, so that its hints leave none out.
    pub fn has_looked_at(&self, cells: &[CellId]) -> bool {
        cells.iter().all(|it| self.feed.state().looked_at.contains(it))
    }

    /// Learns where every stream ends, from a listing that begins after this call. Callers that wait together share one.
    pub async fn look_at_feed(&self) -> Result<()> {
        let mut ticket = 0;
        self.feed.asked.send_modify(|asked| (*asked, ticket) = (*asked + 1, *asked + 1));
        let mut answered = self.feed.answered.subscribe();
        let answer = timeout(LOOK_TIME, answered.wait_for(|it| it.0 >= ticket)).await;
        let failure = answer.context("there was no time to list all of the feed")??.1.clone();
        failure.map_or(Ok(()), |cause| Err(anyhow!(cause)))
    }

    pub(crate) async fn keep_looking_at_feed(&self, cell: &impl Cell) {
        let mut asked = self.feed.asked.subscribe();
        loop {
            let (ticket, mut gap) = (*asked.borrow_and_update(), REVIEW_EVERY);
            let is_first = self.store.is_confirmed() && !self.has_looked_at(&self.cells(cell));
            if is_first {
                // Only the other hosts know of a stream's last batch that has vanished, and they may restart next.
                self.gather_heads(cell).await;
            }
            if is_first || ticket > self.feed.answered.borrow().0 {
                let failure = self.list_heads(cell).await.err();
                gap = failure.as_ref().map_or(gap, |_| RETRY_AFTER);
                self.feed.answered.send_replace((ticket, failure.as_ref().map(cause_of)));
            }
            timeout(gap, asked.changed()).await.ok();
        }
    }

    /// A cursor that has passed all that is in the store now.
    pub(crate) async fn end_of_feed(&self) -> Result<Positions> {
        self.look_at_feed().await?;
        Ok(self.feed.state().heads.0.iter().map(|(it, head)| (it.0, head.newest + 1)).collect())
    }

    /// Lists the end of every stream that may have grown.
    async fn list_heads(&self, cell: &impl Cell) -> Result<()> {
        self.store.ensure_is_confirmed()?;
        let (moves, cells, own) = (self.feed.state().moves, self.cells(cell), self.store.cell);
        // A host of format 3 writes batches without checking in.
        let do_all_check_in = cell.format() >= Format(4);
        // In this order, a listed stream that no check-in names has been left for good.
        let feeds = self.store.feeds_of(&cells).await?;
        let (streams, imports) = (feeds.streams, feeds.imports);
        if imports != self.feed.imports() {
            self.feed.doubt();
        }
        // A lost cell may only be cut off, and its hosts then go on archiving.
        let writers = [vec![own], cell.inherited_losses()].concat();
        let check_ins =
            try_join_all(writers.into_iter().map(|it| self.store.check_ins(it))).await?;
        let written = BTreeSet::from_iter(
            check_ins.into_iter().flatten().filter_map(|it| Some(it.run?.stream)),
        );
        let mut finished = streams.clone();
        finished.retain(|(it, owner)| (*owner != own || do_all_check_in) && !written.contains(it));
        let to_list = &streams - &(&finished & &self.feed.state().finished);
        let mut heads = self.store.heads_of(to_list.clone()).await?;
        for &retired in cells.iter().filter(|&&it| it != own && !self.has_looked_at(&[it])) {
            let left = self.store.heads_left_by(retired).await?.heads.into_iter();
            heads.merge(left.filter(|(_, head)| !self.has_batch_expired(head.unix_s)));
        }
        self.store.ensure_in_place().await?;
        let mut gone = self.feed.state().heads.0.clone();
        gone.retain(|it, head| {
            let is_empty = !streams.contains(it) || to_list.contains(it);
            is_empty && !heads.0.contains_key(it) && self.has_batch_expired(head.unix_s)
        });
        {
            let mut state = self.feed.state();
            ensure!(state.moves == moves, HAS_MOVED);
            state.heads.0.retain(|stream, head| gone.get(stream) != Some(head));
            (state.finished, state.looked_at, state.imports) = (finished, cells, imports);
        }
        self.merge_heads(heads.0);
        Ok(())
    }
}
