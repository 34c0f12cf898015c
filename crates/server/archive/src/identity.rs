//! Makes sure that every host uses its cell's own store, and no other.
//!
//! A store holds a *mark*, and each host records its cell's URL and mark in its data directory. Hosts ask each other what
//! they find and have recorded. One whose store is not the recorded one, or has [lost writes](crate::store), stores,
//! expires and denies nothing until that is mended or an operator runs `accept-archive`.
//!
//! A copy of a store has its mark too. So a host that reaches the store by an endpoint which it has not used before
//! leaves a *token* there, and is let in only if a host that has the right store sees it.

mod acceptance;
mod failures;
mod messages;
mod moves;
mod upkeep;
mod verdict;

pub use messages::{Inquiry, News, Whereabouts};

use crate::store::{Mark, Standing, WRITES_LOOKED_FOR};
use crate::{Archive, Cell, Lookup, Result, Store, blocking, files};
use failures::Failures;
use futures_util::future::join_all;
use ironfield_protocol::{CellId, NodeId};
use messages::Record;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;
use tokio::time::Instant;
use tokio::time::{sleep, timeout};
use verdict::{Setting, Verdict, judge};

const RECORD_FILE: &str = "archive-id";

const IS_CHECKING: &str = "is checking that its archive is the cell's";

/// While a host is in doubt, the gap between its rounds of asking grows from the first to the second.
const DOUBT_GAP_MIN: Duration = Duration::from_millis(20);
const DOUBT_GAP_MAX: Duration = Duration::from_secs(1);
const ROUND_GAP: Duration = Duration::from_secs(5);

const MARK_TIMEOUT: Duration = Duration::from_secs(10);
const ANSWER_TIMEOUT: Duration = Duration::from_secs(3);

/// What ties a host to its cell's archive.
pub struct Home {
    pub cluster: String,
    /// The host's data directory.
    pub data: PathBuf,
    /// The free space that the host keeps for its matches, and that downloads may not take.
    pub reserve_bytes: u64,
}

pub struct Identity {
    pub home: Home,
    state: Mutex<State>,
    /// Held while the record is written, so that an older one never replaces a newer.
    saving: tokio::sync::Mutex<()>,
    /// Held while the others are asked about a move, so that readers share one round of that.
    asked: tokio::sync::Mutex<Option<moves::Asked>>,
}

/// The contents of the record's file.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Saved {
    #[serde(flatten)]
    record: Record,
    right_at: Option<u64>,
    /// By which endpoint it then reached the store, if that was recorded.
    endpoint: Option<String>,
    #[serde(default)]
    feed_expired_before: u64,
    #[serde(default)]
    tally: Tally,
    /// Whether the store has taken [the object that ends a copy](Store::end_path).
    #[serde(default)]
    has_end: bool,
    /// Format 3 cannot read the file without this.
    #[serde(skip_deserializing)]
    comparers: messages::Comparers,
    #[serde(skip_deserializing)]
    roster: messages::Roster,
}

/// The [check-in](crate::store::CheckIn) that the store acknowledged last.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Tally {
    disk: u64,
    serial: u64,
}

impl Default for Tally {
    fn default() -> Tally {
        Tally { disk: crate::random(), serial: 0 }
    }
}

#[derive(Default)]
struct State {
    own: Whereabouts,
    /// What the data directory has.
    saved: Option<Saved>,
    tally: Tally,
    /// How long each host that has answered this run would keep replays.
    retentions: BTreeMap<NodeId, Option<Duration>>,
    problem: Option<String>,
    failures: Failures,
    /// Whether this process has looked in the store for an earlier founding of its cell.
    has_checked_founding: bool,
    is_removed: bool,
    /// The retired cells whose objects this run's latest check-in stands for.
    inherited: Vec<CellId>,
    /// Whether this run has found the store without a mark, and has not used it since.
    was_emptied: bool,
    /// When this run began, until other hosts have had their say on the record that it began with.
    unconfirmed_since: Option<Instant>,
}

impl Identity {
    /// Reads the data directory, and so may block.
    pub fn new(store: &Store, home: Home, retention: Option<Duration>) -> Identity {
        store.proof.expected().standing = Standing::Doubted;
        let may_look_for_writes = retention.is_none_or(|it| it > 3 * WRITES_LOOKED_FOR);
        store.proof.expected().writes = may_look_for_writes.then(Vec::new);
        // A record that is damaged is learnt again from the other hosts.
        let saved = files::load::<Saved>(&home.data.join(RECORD_FILE));
        store.proof.expected().has_end = saved.as_ref().is_some_and(|it| it.has_end);
        let has_endpoint =
            |it: &&Saved| it.endpoint.as_ref().is_none_or(|it| it == store.endpoint());
        let own = Whereabouts {
            place: store.place.clone(),
            record: saved.clone().map(|it| it.record),
            right_at: saved.as_ref().filter(has_endpoint).and_then(|it| it.right_at),
            retention,
            feed_expired_before: saved.as_ref().map_or(0, |it| it.feed_expired_before),
            episode: crate::random(),
            ..Whereabouts::default()
        };
        let state = State {
            own,
            tally: saved.as_ref().map(|it| it.tally).unwrap_or_default(),
            problem: Some(IS_CHECKING.into()),
            unconfirmed_since: saved.is_some().then(Instant::now),
            saved,
            ..State::default()
        };
        let (saving, asked) = Default::default();
        Identity { home, state: Mutex::new(state), saving, asked }
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no holder panics")
    }

    pub fn problem(&self) -> Option<String> {
        let state = self.state();
        if state.is_removed {
            return Some("has been removed from its cell, and takes no match. Stop it".into());
        }
        let problem = state.problem.as_ref()?;
        Some(match &state.failures.cause {
            Some(cause) => format!("{problem}. The archive's last error: {cause}"),
            None => problem.clone(),
        })
    }

    /// Why the last check of the store failed, if it did.
    pub fn last_failure(&self) -> Option<String> {
        self.state().failures.cause.clone()
    }

    /// How often the archive has moved.
    pub fn moves(&self) -> u64 {
        self.state().own.record.as_ref().map_or(0, |record| record.moves)
    }

    /// The retention that `host` last told this one, if it has answered.
    pub fn retention_told_by(&self, host: NodeId) -> Option<Option<Duration>> {
        self.state().retentions.get(&host).copied()
    }

    pub fn feed_expired_before(&self) -> u64 {
        self.state().own.feed_expired_before
    }

    pub fn note_feed_expired_before(&self, unix_s: u64) {
        let known = &mut self.state().own.feed_expired_before;
        *known = unix_s.max(*known);
    }
}

impl Archive {
    /// Whether this host has told its cell of any earlier founding that the store shows.
    pub fn has_checked_founding(&self) -> bool {
        self.identity.state().has_checked_founding
    }

    /// Where this host keeps the archive.
    pub async fn whereabouts(&self, inquiry: Inquiry) -> Whereabouts {
        self.take_in(inquiry.record);
        if inquiry.afresh {
            self.read_mark().await;
        }
        let sees_token = self.store.has_token(inquiry.token).await;
        let anchor = self.store.proof.expected().anchor;
        let mut own = Whereabouts { sees_token, anchor, ..self.identity.state().own.clone() };
        own.roster = messages::Roster::after(self.identity.moves());
        // An operator's order may come before this host's next round.
        if inquiry.afresh && self.store.is_confirmed() {
            own.awaits_order = self.store.is_in_place().await.is_ok_and(|it| !it);
        }
        own
    }

    pub fn news(&self) -> News {
        News::of(self.identity.state().own.record.clone())
    }

    async fn read_mark(&self) {
        let moves = self.identity.moves();
        let expected = self.identity.state().own.record.clone().map(|it| it.mark);
        let mark = match self.attempt(self.store.read_mark(expected.as_deref())).await {
            Some(mark) => mark.map_or(Lookup::Absent, Lookup::Found),
            None => Lookup::Unreadable,
        };
        // The store has been given a new mark meanwhile.
        if moves != self.identity.moves() {
            return;
        }
        let State { own, was_emptied, .. } = &mut *self.identity.state();
        *was_emptied |= mark == Lookup::Absent && expected.is_some();
        if matches!(mark, Lookup::Found(_)) && own.mark == Lookup::Absent {
            own.episode = crate::random();
        }
        own.mark = mark;
    }

    pub(crate) async fn keep_identifying(&self, cell: &impl Cell) {
        let mut gap = DOUBT_GAP_MIN;
        loop {
            let awaited_listing = cell.awaits_listing();
            self.identify(cell).await;
            if let Err(error) = self.save_record().await {
                tracing::warn!(%error, "cannot record which archive the cell uses");
            }
            sleep(DOUBT_GAP_MIN).await;
            let is_settled =
                self.store.is_confirmed() && self.store.proof.expected().check_in.is_some();
            gap = if is_settled { DOUBT_GAP_MIN } else { DOUBT_GAP_MAX.min(gap * 5 / 4) };
            let rest = if is_settled { ROUND_GAP } else { gap };
            let news = async {
                while awaited_listing && cell.awaits_listing() {
                    sleep(DOUBT_GAP_MIN).await;
                }
                if !awaited_listing {
                    self.store.proof.review.notified().await;
                }
            };
            timeout(rest, news).await.ok();
        }
    }

    /// What each of the other hosts says, if it answers.
    async fn inquire(&self, cell: &impl Cell, token: Option<u64>) -> BTreeMap<NodeId, Whereabouts> {
        let record = self.identity.state().own.record.clone();
        let inquiry = Inquiry { token, record, ..Inquiry::default() };
        let patience = if token.is_some() { MARK_TIMEOUT } else { ANSWER_TIMEOUT };
        let ask = async |host| {
            let answer = timeout(patience, cell.whereabouts(host, inquiry.clone())).await;
            Some((host, answer.ok()?.ok()?))
        };
        let others = cell.keepers().into_iter().map(|it| it.id).filter(|&id| id != cell.me());
        join_all(others.map(ask)).await.into_iter().flatten().collect()
    }

    /// The same, with a token if this host has yet to show that its store is no copy.
    async fn inquire_with_proof(&self, cell: &impl Cell) -> BTreeMap<NodeId, Whereabouts> {
        let needs_proof = self.identity.state().own.needs_proof(&self.identity.home.cluster);
        let token = if needs_proof { self.attempt(self.store.post_token()).await } else { None };
        let answers = self.inquire(cell, token).await;
        timeout(MARK_TIMEOUT, self.store.withdraw_token(token)).await.ok();
        answers
    }

    /// Whether some other host can read the store now. Their word that they can may be from before an outage.
    async fn is_in_reach_of_others(
        &self,
        cell: &impl Cell,
        others: &BTreeMap<NodeId, Whereabouts>,
    ) -> bool {
        let in_reach = others.iter().filter(|(_, it)| it.mark != Lookup::Unreadable);
        let Some(host) = fastrand::choice(Vec::from_iter(in_reach.map(|it| *it.0))) else {
            return false;
        };
        let answer = cell.whereabouts(host, Inquiry { afresh: true, ..Inquiry::default() });
        matches!(timeout(ANSWER_TIMEOUT, answer).await, Ok(Ok(it)) if it.mark != Lookup::Unreadable)
    }

    /// One round: reads the mark, asks the other hosts, and decides whether the store may be used.
    async fn identify(&self, cell: &impl Cell) {
        // A host may be removed during the round, after the others have answered.
        let members = cell.keepers();
        let (_, others) = tokio::join!(self.read_mark(), self.inquire_with_proof(cell));
        others
            .values()
            .for_each(|it| self.identity.note_feed_expired_before(it.feed_expired_before));
        let (record, mut verdict) = {
            let mut state = self.identity.state();
            state.retentions.extend(others.iter().map(|(&host, it)| (host, it.retention)));
            let all = Vec::from_iter(others.values().chain([&state.own]));
            let (record, verdict) = judge(&state.own, &all, &self.setting(cell, &state));
            if record != state.own.record {
                self.doubt_store(&mut state, record.clone());
            }
            let is_confirmed = state.is_record_confirmed(cell.me(), &members, &others);
            let must_wait = verdict == Verdict::Right && !is_confirmed;
            (record, if must_wait { Verdict::Unconfirmed } else { verdict })
        };
        let is_readable = self.identity.state().own.mark != Lookup::Unreadable;
        let is_unwritable =
            is_readable && self.attempt_all(self.store.ensure_writable()).await.is_none();
        match (&verdict, &record) {
            (Verdict::Right, Some(record)) => {
                self.follow_move(record.moves);
                // This host may have missed the last batches, or have stopped before it saved that it had heard of them.
                let is_new = !self.store.is_confirmed();
                let same = others.values().filter(|it| it.record.as_ref() == Some(record));
                let anchors =
                    same.filter(|it| is_new || it.awaits_order).filter_map(|it| it.anchor);
                let anchors = Vec::from_iter(anchors);
                verdict = self
                    .attempt_all(self.review_store(cell, record, anchors))
                    .await
                    .unwrap_or(Verdict::Unknown);
            }
            // Another host may be quicker. The next round shows how it went.
            (Verdict::Unmarked, _) => {
                _ = self
                    .attempt(self.store.create_mark(Mark::first(&self.identity.home.cluster)))
                    .await
            }
            _ => {}
        }
        let is_cut_off = verdict == Verdict::Unknown
            && !is_readable
            && self.is_in_reach_of_others(cell, &others).await;
        // A store that was put right between a failed check and this review must not stay in doubt.
        if verdict == Verdict::Right && self.store.is_confirmed() && self.store.has_failed_check() {
            self.attempt(self.store.is_in_place()).await;
        }
        let mut state = self.identity.state();
        if state.own.record == record {
            self.heed(&mut state, verdict, is_cut_off);
            if is_unwritable
                || self.store.is_confirmed() && self.store.proof.expected().check_in.is_none()
            {
                state.problem = Some("cannot write to its archive".into());
            }
        }
        state.failures.on_verdict();
    }

    /// `accept-archive` accepts whatever the store lacks, so the host forgets what it knew to be there.
    fn follow_move(&self, moves: u64) {
        if self.feed.follow_move(moves) {
            self.gaps.clear();
            let mut expected = self.store.proof.expected();
            (expected.anchor, expected.check_in) = (None, None);
        }
    }

    fn setting(&self, cell: &impl Cell, state: &State) -> Setting<'_> {
        let hosts = cell.keepers().into_iter().filter(|keeper| !keeper.is_leaving);
        let hosts = Vec::from_iter(hosts.map(|keeper| keeper.id));
        let is_unheard = |host: &NodeId| {
            *host != cell.me() && cell.has_joined(*host) && !state.retentions.contains_key(host)
        };
        Setting {
            cluster: &self.identity.home.cluster,
            is_founded: cell.has_joined(cell.me()),
            hosts: hosts.len(),
            unheard: hosts.into_iter().find(is_unheard),
        }
    }

    /// `is_cut_off` says that this host cannot read the store, and that another can.
    fn heed(&self, state: &mut State, verdict: Verdict, is_cut_off: bool) {
        let was_confirmed = self.store.is_confirmed();
        state.own.awaits_order = matches!(verdict, Verdict::Incomplete(_));
        let problem = match verdict {
            Verdict::Right => {
                let record = state.own.record.as_ref().expect("it was judged by one");
                self.store.proof.expected().standing = Standing::Confirmed(record.mark.clone());
                (state.own.right_at, state.problem) = (Some(record.moves), None);
                if !was_confirmed {
                    state.own.episode = crate::random();
                    (state.was_emptied, self.store.proof.expected().has_failed_check) = (false, false);
                }
                return;
            }
            Verdict::Unknown if state.own.right_at.is_none() => {
                "has never been able to use its bucket".into()
            }
            Verdict::Unknown => {
                // An outage changes nothing of what was known, and makes no host harder to spare.
                let is_readable = state.own.mark != Lookup::Unreadable;
                let is_own_fault = is_cut_off || is_readable && !was_confirmed;
                state.problem = is_own_fault.then(|| "cannot read its archive".into());
                return;
            }
            Verdict::Unconfirmed => {
                "waits for another host to confirm that its bucket is still the cell's".into()
            }
            Verdict::Unproven => {
                "cannot show that its bucket is the cell's, and not a copy, since no host that is known \
                 to use the cell's sees what it writes. Until `AWS_ENDPOINT` is right and such a host \
                 runs, or `ironfield admin accept-archive` is run, it archives nothing"
                    .into()
            }
            Verdict::Unlisted => {
                // It is the store that the hosts have chosen, and each needs another's word for that.
                state.own.right_at = state.own.record.as_ref().map(|it| it.moves);
                "does not use its archive until etcd has listed its cell".into()
            }
            Verdict::Unmarked => "has yet to mark its archive as the cell's".into(),
            Verdict::InFolders => {
                "last used an archive in folders, and archives nothing. Copy every host's folder to the \
                 store with `ironfield archive import`, and then run `ironfield admin accept-archive`"
                    .into()
            }
            Verdict::Incomplete(why) => format!(
                "{why}. Until the store has all its objects again, or `ironfield admin accept-archive` \
                 is run, it archives nothing"
            ),
            Verdict::Wrong(why) => format!(
                "{why}. Until `--archive` is right, or `ironfield admin accept-archive` is run, it \
                 archives nothing"
            ),
        };
        if was_confirmed {
            tracing::error!(problem, "this host has stopped using its archive");
        }
        (self.store.proof.expected().standing, state.problem) = (Standing::Doubted, Some(problem));
    }

    pub(crate) async fn save_record(&self) -> Result<()> {
        let _alone = self.identity.saving.lock().await;
        let saved = {
            let state = self.identity.state();
            // An endpoint that was a slip must not replace the one that was right.
            let (right_at, endpoint) = match (state.own.right_at, &state.saved) {
                (None, Some(old)) => (old.right_at, old.endpoint.clone()),
                (right_at, _) => (right_at, Some(self.store.endpoint().into())),
            };
            let saved = |record: Record| Saved {
                roster: messages::Roster::after(record.moves),
                record,
                right_at,
                endpoint,
                feed_expired_before: state.own.feed_expired_before,
                tally: state.tally,
                has_end: self.store.proof.expected().has_end,
                comparers: Default::default(),
            };
            state.own.record.clone().map(saved).filter(|it| Some(it) != state.saved.as_ref())
        };
        if let Some(saved) = saved {
            let path = self.identity.home.data.join(RECORD_FILE);
            let saved = blocking(move || files::save(&path, &saved).map(|()| saved)).await?;
            self.identity.state().saved = Some(saved);
        }
        Ok(())
    }
}
