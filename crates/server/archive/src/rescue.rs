//! Watches the live copies that have no leader: those of a lost cell, and those of this cell's sealed groups.
//!
//! The store alone records how far their rescue has come, and each step may be repeated. So all of the cell's hosts work
//! at it, in an order of their own, and none depends on another. [`CopyWatch`] decides what is due.

mod group;

use crate::{Archive, Cell, Result, cause_of, indexers, layout};
use ironfield_core_archive::{CopyWatch, PieceName, Rescued};
use ironfield_protocol::format::Format;
use ironfield_protocol::{CellId, GroupId, MatchId, Time};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep};

const REVIEW_EVERY: Duration = Duration::from_millis(250);

/// Each host begins this much later than the one before it, so that a small cell is rescued by one.
const STAGGER: Duration = Duration::from_secs(2);

/// Running hosts hear of a seal within this time, and of the matches that its replicas have to archive.
const HEARD_WITHIN: Duration = Duration::from_secs(2);

/// Copies are looked at this often. If there are none, they are still looked for, since their writers may return.
const LOOK_EVERY: Duration = Duration::from_secs(2);
const IDLE_LOOK_EVERY: Duration = Duration::from_secs(30);

/// A pass may fail once, as when two hosts write the same batch.
const REPORTED_AFTER: Duration = Duration::from_secs(5);

/// A request about a match that has no status reads a piece, and this many do so at once.
const LOOKUPS_AT_ONCE: usize = 8;

pub struct Rescues {
    cells: Mutex<BTreeMap<CellId, State>>,
    lookups: Semaphore,
}

impl Default for Rescues {
    fn default() -> Rescues {
        Rescues { cells: Mutex::default(), lookups: Semaphore::new(LOOKUPS_AT_ONCE) }
    }
}

/// What this host knows of one cell's copies.
#[derive(Default)]
struct State {
    watch: CopyWatch,
    /// Whether a request has come upon a copy since the last look.
    is_awaited: bool,
    /// The groups whose last pass has failed, with since when and why.
    failures: BTreeMap<GroupId, (Instant, String)>,
}

/// The copies of a cell that have no leader.
#[derive(Clone, PartialEq)]
enum Orphans {
    OfLostCell,
    OfGroups(BTreeSet<GroupId>),
}

impl Orphans {
    fn include(&self, group: GroupId) -> bool {
        match self {
            Orphans::OfLostCell => true,
            Orphans::OfGroups(groups) => groups.contains(&group),
        }
    }
}

impl Rescues {
    fn all(&self) -> MutexGuard<'_, BTreeMap<CellId, State>> {
        self.cells.lock().expect("no holder panics")
    }

    fn with<T>(&self, cell: CellId, act: impl FnOnce(&mut State) -> T) -> T {
        act(self.all().entry(cell).or_default())
    }
}

impl Archive {
    /// Whether a match that no replica has may yet get a status from its group's live copy.
    pub async fn awaits_rescue(&self, cell: &impl Cell, id: MatchId) -> Result<bool> {
        let pieces = self.store.pieces(id.cell(), id.group()).await?;
        let list = {
            let _slot = self.rescues.lookups.acquire().await;
            self.newest_list(id.cell(), id.group(), &pieces).await?
        };
        if list.iter().all(|it| it.status.id != id) {
            return Ok(false);
        }
        let is_watched =
            || self.orphans(cell).get(&id.cell()).is_some_and(|it| it.include(id.group()));
        // The host that has just denied the match may have heard of an order sooner than this one.
        if !is_watched() {
            sleep(HEARD_WITHIN).await;
        }
        self.rescues.with(id.cell(), |it| it.is_awaited = true);
        Ok(is_watched())
    }

    /// Whether every match that a copy with no leader lists is in the archive and in the feed.
    pub async fn has_rescued_all(&self, cell: &impl Cell) -> Result<bool> {
        for (owner, orphans) in self.orphans(cell) {
            let mut groups = self.store.copied_groups(owner).await?;
            let is_done = self.rescues.with(owner, |state| {
                groups.retain(|&it| orphans.include(it) && !state.watch.is_rescued(it));
                state.is_awaited |= !groups.is_empty();
                groups.is_empty()
            });
            if !is_done {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// The end of a sentence that begins "Host 1", while a rescue keeps failing.
    pub(crate) fn rescue_problem(&self) -> Option<String> {
        self.rescues.all().iter().find_map(|(cell, state)| {
            let mut failures = state.failures.iter();
            let (group, (_, why)) = failures.find(|(_, it)| it.0.elapsed() >= REPORTED_AFTER)?;
            Some(format!("cannot rescue the matches of group {group} of cell {cell}: {why}"))
        })
    }

    fn orphans(&self, cell: &impl Cell) -> BTreeMap<CellId, Orphans> {
        let lost = cell.inherited_losses().into_iter().map(|it| (it, Orphans::OfLostCell));
        let stopped = Some(cell.stopped_groups().groups).filter(|it| !it.is_empty());
        lost.chain(stopped.map(|it| (self.store.cell, Orphans::OfGroups(it)))).collect()
    }

    pub(crate) async fn keep_rescuing(&self, cell: &impl Cell) {
        tokio::join!(self.keep_watching_copies(cell), self.keep_clearing_closed_cells(cell));
    }

    async fn keep_watching_copies(&self, cell: &impl Cell) {
        // For each cell, what is watched, and the earliest and the latest time of the next look.
        let mut due = BTreeMap::<CellId, (Orphans, Instant, Instant)>::new();
        let began = Instant::now();
        loop {
            sleep(REVIEW_EVERY).await;
            let mut all = self.orphans(cell);
            // A host of format 3 would pass over the event about a whole cell.
            all.retain(|_, _| cell.format() >= Format(4));
            all.retain(|&it, _| it != self.store.cell || cell.stopped_groups().are_disks_done);
            due.retain(|owner, it| all.get(owner) == Some(&it.0));
            for (owner, orphans) in all {
                let (orphans, earliest, latest) = due.entry(owner).or_insert_with(|| {
                    let earlier = cell.keepers().into_iter().filter(|it| it.id < cell.me());
                    let for_disks = HEARD_WITHIN * u32::from(owner == self.store.cell);
                    let at = Instant::now() + for_disks + STAGGER * earlier.count() as u32;
                    (orphans, at, at)
                });
                let is_awaited = self.rescues.with(owner, |it| it.is_awaited);
                if Instant::now() < if is_awaited { *earliest } else { *latest } {
                    continue;
                }
                if !self.store.is_confirmed() {
                    self.rescues.with(owner, |it| it.watch.on_doubt());
                    continue;
                }
                let outcome = self.watch_copies(cell, owner, orphans, began).await;
                if let Err(error) = &outcome {
                    let error = cause_of(error);
                    tracing::warn!(cell = %owner, error, "cannot rescue matches from live copies yet");
                }
                let is_idle =
                    outcome.is_ok() && !self.rescues.with(owner, |it| it.watch.has_copies());
                *earliest = Instant::now() + LOOK_EVERY;
                *latest = Instant::now() + if is_idle { IDLE_LOOK_EVERY } else { LOOK_EVERY };
            }
        }
    }

    /// Looks at a cell's copies, and does what is due. It goes on past a group that fails, and fails afterwards.
    async fn watch_copies(
        &self,
        cell: &impl Cell,
        owner: CellId,
        orphans: &Orphans,
        began: Instant,
    ) -> Result<()> {
        let is_first = indexers(cell).first() == Some(&cell.me());
        let found = self.look_for(owner, orphans).await;
        let (mut due, mut failures) = self.rescues.with(owner, |state| {
            state.is_awaited = false;
            let failures = std::mem::take(&mut state.failures);
            let pieces = found.inspect_err(|_| state.watch.on_doubt())?;
            state.failures.clone_from(&failures);
            let now = Time::ZERO + began.elapsed();
            anyhow::Ok((state.watch.on_look(now, pieces, is_first), failures))
        })?;
        fastrand::shuffle(&mut due);
        let (mut outcome, mut failed) = (Ok(()), BTreeMap::new());
        for (group, pass) in due {
            let watched = self.rescues.with(owner, |it| it.watch.pieces_of(group));
            match self.rescue_group(owner, group, pass, &watched).await {
                Ok(()) => self.rescues.with(owner, |it| it.watch.on_done(group, pass)),
                Err(error) => {
                    let since = failures.remove(&group).map_or_else(Instant::now, |it| it.0);
                    failed.insert(group, (since, cause_of(&error)));
                    outcome = Err(error);
                }
            }
        }
        self.rescues.with(owner, |it| it.failures = failed);
        outcome?;
        if *orphans == Orphans::OfLostCell {
            self.announce_loss(owner).await?;
            // Hosts that play on tell nobody here of their batches, and readers may be waiting for those.
            if is_first {
                self.look_at_feed().await?;
            }
        }
        Ok(())
    }

    async fn look_for(
        &self,
        owner: CellId,
        orphans: &Orphans,
    ) -> Result<BTreeSet<(GroupId, PieceName)>> {
        let mut pieces = BTreeSet::new();
        if *orphans == Orphans::OfLostCell {
            pieces = self.store.all_pieces(owner).await?;
        } else {
            let groups = self.store.copied_groups(owner).await?;
            for group in groups.into_iter().filter(|&it| orphans.include(it)) {
                let names = self.store.pieces(owner, group).await?;
                pieces.extend(names.into_iter().map(|name| (group, name)));
            }
        }
        self.store.ensure_in_place().await.map(|()| pieces)
    }

    async fn announce_loss(&self, lost: CellId) -> Result<()> {
        // The batch expires, and must not then be written again.
        if !self.store.has(layout::rescued_path(lost)).await? {
            let (heir, what) = (self.store.cell, Rescued::Cell(lost));
            self.announce_rescue(vec![(what.batch_name(heir), what.batch(heir, Vec::new()))])
                .await?;
            self.store.put_empty(layout::rescued_path(lost)).await?;
        }
        Ok(())
    }

    /// A cell that has archived every match may have been stopped just before it deleted their copies.
    async fn keep_clearing_closed_cells(&self, cell: &impl Cell) {
        let mut cleared = BTreeSet::new();
        loop {
            sleep(LOOK_EVERY).await;
            // In this order, a cell that is given up meanwhile is not taken for a closed one.
            let (retired, lost) = (cell.inherited(), cell.inherited_losses());
            for closed in retired.into_iter().filter(|it| !lost.contains(it)) {
                if !cleared.contains(&closed) && self.delete_copies(closed).await.is_ok() {
                    cleared.insert(closed);
                }
            }
        }
    }

    async fn delete_copies(&self, closed: CellId) -> Result<()> {
        for (group, name) in self.store.all_pieces(closed).await? {
            self.store.delete_pieces(closed, group, &[name]).await?;
        }
        Ok(())
    }
}
