//! Makes sure that every host uses its cell's own archive, and no other.
//!
//! A mistyped prefix, or a volume that is not mounted, looks like an archive that is empty. So an
//! archive holds a *mark*, and each host records its cell's place and mark in its data directory.
//! Hosts ask each other what they find and have recorded. One whose store is not the recorded archive
//! stores, expires and denies nothing, until that is mended or an operator accepts the move.
//!
//! A copy of a bucket has its mark too. So a host that reaches the bucket by an endpoint which it has not
//! used before leaves a *token* there, and is let in only if a host that has the right bucket sees it. A
//! copy of a folder is told apart by its [stamp](crate::stamp), and then counts as an empty one.

mod absence;
mod acceptance;
mod backups;
mod exposure;
mod failures;
mod news;
mod renewal;
mod restores;
mod retention;
mod roster;
mod verdict;
mod zones;

pub use acceptance::OldDisk;
pub use backups::Comparers;
pub use news::News;
pub use roster::{Roster, Stage, Versions};
pub use verdict::Whereabouts;

use crate::folder::Folder;
use crate::store::{FOLDERS, Standing};
use crate::{Archive, Cell, Keeper, Lookup, Result, Store, blocking, checksum};
use absence::Absence;
use exposure::{Checkers, have_checked_each_other};
use failures::Failures;
use futures_util::future::join_all;
use ironfield_protocol::NodeId;
use restores::Restore;
use retention::Retentions;
use roster::History;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};
use tokio::sync::Notify;
use tokio::time::timeout;
use verdict::{Record, Setting, Verdict, judge};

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
    /// The free space that the host keeps for its matches, and that neither repair nor downloads may take.
    pub reserve_bytes: u64,
}

/// What one host asks another.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Inquiry {
    /// A bucket charges for each request, so its mark is read again only if that is asked for.
    afresh: bool,
    /// The asker has just left this in its bucket.
    token: Option<u64>,
    record: Option<Record>,
    roster: Roster,
}

pub struct Identity {
    pub home: Home,
    state: Mutex<State>,
    /// Held while the record is written, so that an older one never replaces a newer.
    saving: tokio::sync::Mutex<()>,
    /// How many reminders this run has left. A record clears none that is newer than itself.
    reminders: Arc<Mutex<u64>>,
    /// Held while the others are asked for news, so that readers share one round of that.
    asked: tokio::sync::Mutex<Option<news::Asked>>,
    /// Begins the next round at once.
    pub wake: Notify,
}

/// The contents of the record's file.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Saved {
    #[serde(flatten)]
    record: Record,
    right_at: Option<u64>,
    /// By which endpoint it then reached the bucket, if that was recorded.
    endpoint: Option<String>,
    #[serde(default)]
    roster: Roster,
    #[serde(default)]
    feed_expired_before: u64,
    comparers: Comparers,
    restore: Option<Restore>,
}

struct State {
    own: Whereabouts,
    /// What the data directory has.
    saved: Option<Saved>,
    /// The roster, with what has yet to be saved.
    roster: Roster,
    retentions: Retentions,
    problem: Option<String>,
    failures: Failures,
    /// Whether this process has looked in the archive for an earlier founding of its cell.
    has_checked_founding: bool,
    /// Whether the store may have no record of the present one.
    owes_founding: bool,
    renewal: renewal::Renewal,
    absence: Absence,
    /// Whether the folder has the cell's mark, and counts as having none since it is not the last that was written to.
    is_earlier_copy: bool,
    /// The id of a folder that held no object at that stage.
    empty_at: Option<(u64, Stage)>,
    comparers: Comparers,
    /// The hosts that have told this run how far its disk had come.
    checked_by: BTreeSet<NodeId>,
    began_with_record: bool,
    /// When this run began, until other hosts have had their say on the record that it began with.
    unconfirmed_since: Option<Instant>,
    is_restored_in_this_run: bool,
    /// Whether this run has found that an order gave up the host's folders, and that it had had none since.
    has_begun_life: bool,
    /// Since when the other hosts have made up for the restore.
    made_up_at: Option<Instant>,
    /// Whether this run has come upon a folder that the host used before it lost its count.
    has_met_used_folder: bool,
}

impl Identity {
    /// Reads the data directory, and so may block.
    pub fn new(store: &Store, home: Home, retention: Option<Duration>) -> Identity {
        *store.standing() = Standing::Doubted;
        // A record that is damaged is learnt again from the other hosts.
        let saved = fs::read(home.data.join(RECORD_FILE)).ok();
        let saved: Option<Saved> = saved.and_then(|file| checksum::decode_checked(&file));
        let (place, record) = (store.place_name.clone(), saved.clone().map(|it| it.record));
        let right_at = saved
            .as_ref()
            .filter(|it| it.endpoint.as_ref().is_none_or(|it| it == store.endpoint()));
        let right_at = right_at.and_then(|it| it.right_at);
        let roster = saved.as_ref().map(|it| it.roster.clone()).unwrap_or_default();
        let own = Whereabouts {
            place,
            mark: Lookup::Unreadable,
            folder: None,
            record,
            right_at,
            retention,
            retentions: Retentions::default(),
            feed_expired_before: saved.as_ref().map_or(0, |it| it.feed_expired_before),
            sees_token: false,
            episode: crate::random(),
            history: History::Unwitnessed,
            may_have_last_copies: false,
            is_beside_lost_host: false,
            is_beside_old_disk: false,
            comparers: Comparers::All,
            checkers: Checkers::All,
            restore: backups::recall_restore(&home.data, saved.as_ref().and_then(|it| it.restore))
                .filter(|_| store.is_folder()),
            awaits_order: false,
            roster: roster.clone(),
            is_covered: false,
        };
        let problem = Some(IS_CHECKING.into());
        // Without a record, nothing shows that the folder is not an earlier copy. So it counts as old, unless it proves new here.
        let comparers = saved.as_ref().map_or(Comparers::unrecorded(), |it| it.comparers.clone());
        let state = State {
            comparers: backups::recall(&home.data, comparers),
            checked_by: BTreeSet::new(),
            began_with_record: saved.is_some(),
            unconfirmed_since: (saved.is_some() && !store.is_folder()).then(Instant::now),
            is_restored_in_this_run: false,
            has_begun_life: false,
            made_up_at: None,
            has_met_used_folder: false,
            own,
            saved,
            roster,
            retentions: Retentions::default(),
            problem,
            failures: Failures::default(),
            is_earlier_copy: false,
            has_checked_founding: false,
            owes_founding: true,
            renewal: Default::default(),
            absence: Absence::default(),
            empty_at: None,
        };
        let (saving, reminders, asked, wake) = Default::default();
        Identity { home, state: Mutex::new(state), saving, reminders, asked, wake }
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no holder panics")
    }

    pub fn problem(&self) -> Option<String> {
        let state = self.state();
        let problem = state.problem.as_ref()?;
        Some(match &state.failures.cause {
            Some(cause) => format!("{problem}. The archive's last error: {cause}"),
            None => problem.clone(),
        })
    }

    pub fn is_recorded_as_folders(&self) -> bool {
        self.state().own.record.as_ref().is_some_and(|record| record.place == FOLDERS)
    }

    /// How often the archive has moved.
    pub fn moves(&self) -> u64 {
        self.state().own.record.as_ref().map_or(0, |record| record.moves)
    }

    pub fn stage(&self, me: NodeId) -> Stage {
        self.state().roster.stage(me)
    }

    /// Whether this host has yet to hear of a folder of `host` that may have last copies. If so, it asks at once.
    pub fn lacks_folder_of(&self, host: NodeId) -> bool {
        let is_lacking = self.state().roster.lacks_folder_of(host);
        if is_lacking {
            self.wake.notify_one();
        }
        is_lacking
    }

    /// Whether that folder would be missed, even after a restart of this host.
    pub fn has_saved_folder_of(&self, host: NodeId) -> bool {
        !self.lacks_folder_of(host) && !self.state().own.roster.lacks_folder_of(host)
    }

    /// Notes that all of this host's objects were on others too, at that stage.
    pub fn note_copied(&self, me: NodeId, stage: Stage) {
        if self.state().roster.note_copied(me, stage) {
            self.wake.notify_one();
        }
    }

    pub fn unread_move(&self) -> Option<u64> {
        self.state().roster.unread_move()
    }

    pub fn note_read_back(&self, moves: u64) {
        self.state().roster.note_read_back(moves);
        self.wake.notify_one();
    }

    pub fn feed_expired_before(&self) -> u64 {
        self.state().own.feed_expired_before
    }

    pub fn note_feed_expired_before(&self, unix_s: u64) {
        let known = &mut self.state().own.feed_expired_before;
        if unix_s > *known {
            *known = unix_s;
            self.wake.notify_one();
        }
    }
}

impl Archive {
    /// Whether this host has told its cell of any earlier founding that the archive shows.
    pub fn has_checked_founding(&self) -> bool {
        self.identity.state().has_checked_founding
    }

    /// What to tell a host of format 1 that asks for this folder's versions of some matches.
    pub fn versions(&self) -> Versions {
        let is_in_use = self.store.reach_own().is_ok();
        self.identity.state().roster.versions(self.store.host, is_in_use)
    }

    /// Whether a loss or a move may have left `host` with the only copy of an object.
    pub fn may_have_last_copies(&self, host: NodeId) -> bool {
        self.store.is_folder() && self.identity.state().roster.may_have_last_copies(host)
    }

    /// What is known of the hosts' folders at this moment.
    pub fn roster(&self) -> Roster {
        self.identity.state().roster.clone()
    }

    /// Where this host keeps the archive.
    pub async fn whereabouts(
        &self,
        Inquiry { afresh, token, record, roster }: Inquiry,
    ) -> Whereabouts {
        self.take_in(record, &roster);
        if afresh || self.store.is_folder() {
            self.look_at_store().await;
        }
        let sees_token = self.store.has_token(token).await;
        let state = self.identity.state();
        let (comparers, checkers) = (state.comparers.clone(), state.checkers());
        let retentions = state.retentions.clone();
        Whereabouts { sees_token, comparers, checkers, retentions, ..state.own.clone() }
    }

    async fn look_at_store(&self) {
        let is_unrecorded = self.identity.state().saved.is_none();
        let look = async {
            let before = self.store.in_folder(Folder::volume).await.ok();
            let mark = self.read_renewed_mark().await?;
            let needs_id = mark.is_none() && self.store.is_folder();
            let id = if needs_id { self.store.in_folder(Folder::id).await.ok() } else { None };
            // If the volume goes in between, it is the one that had the mark.
            let volume =
                if needs_id { self.store.in_folder(Folder::volume).await.ok() } else { before };
            let is_new_here =
                is_unrecorded && self.store.in_folder(Folder::is_unstamped).await.unwrap_or(false);
            let is_earlier_copy = needs_id && self.store.in_folder(Folder::is_marked).await?;
            anyhow::Ok((mark, id, volume, is_new_here, is_earlier_copy))
        };
        let found = self.attempt(look).await;
        let state = &mut *self.identity.state();
        let Some((mark, id, volume, is_new_here, is_earlier_copy)) = found else {
            return state.own.mark = Lookup::Unreadable;
        };
        state.is_earlier_copy = is_earlier_copy;
        let State { own, roster, absence, comparers, has_met_used_folder, has_begun_life, .. } =
            state;
        if self.store.has_inherited_stamp() && !std::mem::replace(has_met_used_folder, true) {
            // Its volume may have been mounted late, after the empty mount point had passed for new.
            *comparers = Comparers::unrecorded();
            self.monitor.renew_epoch();
        } else if is_new_here && !*has_met_used_folder {
            *comparers = Comparers::All;
        }
        if volume.is_some_and(|it| absence.note(it, mark.as_deref() == Some(FOLDERS))) {
            // Copies may have gone under the mount point, in an absence too short for the canary.
            self.monitor.renew_epoch();
        }
        if id.is_some() && id != own.folder {
            // It was another folder that has been filled, and the canary may not have shown that yet.
            self.monitor.renew_epoch();
        }
        if mark.is_some() && own.mark == Lookup::Absent {
            own.episode = crate::random();
        }
        (own.mark, own.folder) = (mark.map_or(Lookup::Absent, Lookup::Found), id);
        *has_begun_life |= roster.has_no_folder(self.store.host);
        // A backup goes by the number of its restore, which shows whether the host had a folder before it.
        let known_as =
            if own.mark == Lookup::Absent { id } else { own.restore.map(|it| it.number) };
        if self.store.is_folder() && roster.note(self.store.host, known_as) {
            self.identity.wake.notify_one();
        }
        if matches!(own.history, History::New(_)) && roster.only_folder(self.store.host).is_none() {
            own.history = History::Used;
        }
    }

    pub(crate) async fn keep_identifying(&self, cell: &impl Cell) {
        let mut gap = DOUBT_GAP_MIN;
        loop {
            self.identify(cell).await;
            let is_restored = self.identity.state().own.restore.is_some();
            if is_restored || !matches!(*self.store.standing(), Standing::Confirmed(_)) {
                tokio::time::sleep(gap).await;
                gap = DOUBT_GAP_MAX.min(gap * 5 / 4);
            } else {
                gap = DOUBT_GAP_MIN;
                timeout(ROUND_GAP, self.identity.wake.notified()).await.ok();
            }
        }
    }

    /// What each of the other hosts says, if it answers.
    async fn inquire(&self, cell: &impl Cell) -> BTreeMap<NodeId, Whereabouts> {
        let needs_proof = self.identity.state().own.needs_proof(&self.identity.home.cluster);
        let token =
            if needs_proof { self.attempt(self.store.post_token()).await.flatten() } else { None };
        let inquiry = {
            let state = self.identity.state();
            Inquiry {
                afresh: false,
                token,
                record: state.own.record.clone(),
                roster: state.roster.clone(),
            }
        };
        let patience = if token.is_some() { MARK_TIMEOUT } else { ANSWER_TIMEOUT };
        let ask = async |host| {
            Some((
                host,
                timeout(patience, cell.whereabouts(host, inquiry.clone())).await.ok()?.ok()?,
            ))
        };
        let others = cell.keepers().into_iter().map(|it| it.id).filter(|&id| id != cell.me());
        let answers = join_all(others.map(ask)).await;
        timeout(MARK_TIMEOUT, self.store.withdraw_token(token)).await.ok();
        answers.into_iter().flatten().collect()
    }

    /// If this host cannot read the bucket, the others' word that they can may be from before an outage.
    async fn confirm_others_reach_bucket(
        &self,
        cell: &impl Cell,
        hosts: &mut BTreeMap<NodeId, Whereabouts>,
    ) {
        if self.store.is_folder() || self.identity.state().own.mark != Lookup::Unreadable {
            return;
        }
        let in_reach = hosts.iter().filter(|(_, it)| it.mark != Lookup::Unreadable);
        let Some(host) = fastrand::choice(Vec::from_iter(in_reach.map(|it| *it.0))) else { return };
        let answer = cell.whereabouts(host, Inquiry { afresh: true, ..Inquiry::default() });
        if !matches!(timeout(ANSWER_TIMEOUT, answer).await, Ok(Ok(it)) if it.mark != Lookup::Unreadable)
        {
            hosts.values_mut().for_each(|it| it.mark = Lookup::Unreadable);
        }
    }

    async fn identify(&self, cell: &impl Cell) {
        // A host may be removed during the round, after the others have answered.
        let members = cell.keepers();
        let (_, mut hosts) = tokio::join!(self.look_at_store(), self.inquire(cell));
        self.confirm_others_reach_bucket(cell, &mut hosts).await;
        let is_empty = self.identity.state().own.mark == Lookup::Absent;
        let is_old = self.identity.state().is_old();
        let lost = if is_empty || is_old { cell.lost().await } else { Vec::new() };
        hosts
            .values()
            .for_each(|it| self.identity.note_feed_expired_before(it.feed_expired_before));
        self.check_founding(cell, &hosts).await;
        self.record_founding(cell, &hosts).await;
        let empty_folder = if is_empty { self.folder_that_stays_empty(cell).await } else { None };
        let is_readable = self.identity.state().own.mark != Lookup::Unreadable;
        let is_unwritable =
            is_readable && self.attempt(self.store.ensure_writable()).await.is_none();
        let verdict = {
            let mut state = self.identity.state();
            for (&host, answer) in &hosts {
                state.roster.hear(cell.me(), host, &answer.roster);
            }
            state.own.history = state.roster.history(cell.me(), cell.keepers());
            let stage = state.roster.stage(cell.me());
            state.empty_at = empty_folder.map(|id| (id, stage)).or(state.empty_at);
            // A host whose only folder was empty after a loss was left with no last copy by it.
            if let Some((id, stage)) = state.empty_at
                && state.own.history == History::New(id)
            {
                state.roster.note_copied(cell.me(), stage);
            }
            state.own.may_have_last_copies = state.roster.may_have_last_copies(cell.me());
            state.own.is_beside_lost_host =
                members.iter().any(|it| it.id != cell.me() && lost.contains(&it.id));
            let doubted = backups::doubted_by(cell.me(), &members, &hosts);
            state.own.is_beside_old_disk = !doubted.is_empty();
            state.own.checkers = state.checkers();
            self.review_covers(&mut state, &members, &hosts, &doubted);
            hosts.insert(cell.me(), state.own.clone());
            state.retentions.hear(&hosts);
            let all: Vec<_> = hosts.values().collect();
            let (record, mut verdict) = judge(&state.own, &all, &self.setting(cell, &state));
            if verdict == Verdict::Right && !state.has_checked_founding {
                verdict = Verdict::Unknown;
            }
            state.roster.begin_move(record.as_ref().map_or(0, |record| record.moves));
            state.own.record = record;
            if verdict == Verdict::Right {
                verdict = state.judge_restore(cell.me(), &members, &hosts, &lost);
            }
            if !state.is_record_confirmed(cell.me(), &members, &hosts) && verdict == Verdict::Right
            {
                verdict = Verdict::Unconfirmed;
            }
            // A move accepts whatever the archive lacks, so the host forgets what a restart would have it forget.
            let moves = state.own.record.as_ref().map_or(0, |record| record.moves);
            if verdict == Verdict::Right && self.feed.follow_move(moves) {
                self.gaps.clear();
                (state.renewal, state.owes_founding) = (Default::default(), true);
            }
            state.own.awaits_order = verdict == Verdict::Restored;
            self.heed(&mut state, &verdict, &all);
            if is_unwritable {
                state.problem = Some("cannot write to its archive".into());
            }
            state.failures.on_verdict();
            verdict
        };
        if verdict == Verdict::Right && self.may_have_last_copies(cell.me()) {
            self.monitor.begin_round();
        }
        if verdict == Verdict::Right {
            self.store.begin_stamping().await;
        }
        if verdict == Verdict::Unmarked
            || verdict == Verdict::Unfilled && self.may_mark(cell, &members, &hosts, &lost)
        {
            // Another host may be quicker. The next round shows how it went.
            self.attempt(self.store.write_mark(self.new_mark())).await;
        }
        if let Err(error) = self.save_record().await {
            tracing::warn!(%error, "cannot record which archive the cell uses");
        }
    }

    /// The folder's id, if it holds no object and can take none before this round's verdict.
    async fn folder_that_stays_empty(&self, cell: &impl Cell) -> Option<u64> {
        if *self.store.standing() != Standing::Doubted {
            return None;
        }
        let inherited = cell.inherited();
        let look = self.store.in_folder(move |folder| folder.id_if_empty(&inherited));
        timeout(MARK_TIMEOUT, look).await.ok()?.ok()?
    }

    /// If all of a cell's disks are wiped, only its archive shows that it is not new. The cell must hear
    /// that before this host calls anything absent.
    async fn check_founding(&self, cell: &impl Cell, others: &BTreeMap<NodeId, Whereabouts>) {
        let is_due = {
            let state = self.identity.state();
            let all = Vec::from_iter(others.values().chain([&state.own]));
            !state.has_checked_founding
                && judge(&state.own, &all, &self.setting(cell, &state)).1 == Verdict::Right
        };
        let Some(founding) = cell.founding().filter(|_| is_due) else { return };
        let check = async {
            if self.store.foundings().await?.iter().any(|&other| other != founding) {
                cell.note_refounding(founding).await?;
            }
            anyhow::Ok(())
        };
        let is_done = self.attempt(check).await.is_some();
        self.identity.state().has_checked_founding = is_done;
    }

    /// A full archive can still be read, so a failure only has this tried again in the next round.
    async fn record_founding(&self, cell: &impl Cell, others: &BTreeMap<NodeId, Whereabouts>) {
        let is_due = {
            let state = self.identity.state();
            let all = Vec::from_iter(others.values().chain([&state.own]));
            // This round may be the one that chooses the archive, and then health passes before the next.
            let (record, _) = judge(&state.own, &all, &self.setting(cell, &state));
            let is_its_own = record.is_some_and(|it| state.own.mark == Lookup::Found(it.mark));
            state.owes_founding && state.has_checked_founding && is_its_own
        };
        if let Some(founding) = cell.founding().filter(|_| is_due)
            && self.attempt(self.store.record_founding(founding)).await.is_some()
        {
            self.identity.state().owes_founding = false;
        }
    }

    /// Whether the folder has been filled. What a lost folder had may now be only on a silent host, even
    /// one that has been given up. Or its other copy was on a backup that has yet to be exposed.
    fn may_mark(
        &self,
        cell: &impl Cell,
        members: &[Keeper],
        heard: &BTreeMap<NodeId, Whereabouts>,
        lost: &[NodeId],
    ) -> bool {
        if self.identity.state().absence.is_recent() {
            return false;
        }
        let is_filled = self.monitor.is_filled(cell);
        let history = self.identity.state().own.history;
        let is_accounted_for = |host| heard.contains_key(&host) || lost.contains(&host);
        let checkers = heard.iter().map(|(&host, it)| (host, &it.checkers));
        let is_sure = members.iter().all(|it| is_accounted_for(it.id))
            && have_checked_each_other(checkers, lost);
        is_filled && (history != History::Used || is_sure)
    }

    fn setting(&self, cell: &impl Cell, state: &State) -> Setting<'_> {
        let hosts = cell.keepers().into_iter().filter(|keeper| !keeper.is_leaving);
        let hosts = Vec::from_iter(hosts.map(|keeper| keeper.id));
        let is_unheard =
            |host: &NodeId| cell.has_joined(*host) && !state.retentions.has_heard(*host);
        Setting {
            cluster: &self.identity.home.cluster,
            is_founded: cell.has_joined(cell.me()),
            hosts: hosts.len(),
            unheard: hosts.into_iter().find(is_unheard),
        }
    }

    fn heed(&self, state: &mut State, verdict: &Verdict, all: &[&Whereabouts]) {
        let is_any_in_reach = all.iter().any(|host| host.mark != Lookup::Unreadable);
        let mut standing = self.store.standing();
        let recorded = state.own.record.as_ref().map(|it| Standing::Confirmed(it.mark.clone()));
        let is_let_in = matches!(
            verdict,
            Verdict::Right
                | Verdict::Unfilled
                | Verdict::Wiped
                | Verdict::Restored
                | Verdict::Unheard
        ) || matches!(verdict, Verdict::Displaced(_)) && state.is_earlier_copy;
        if is_let_in && *standing == Standing::Doubted && self.store.is_folder() {
            // The folder has been compared with no other meanwhile.
            self.monitor.renew_epoch();
        }
        let problem = match verdict {
            Verdict::Right => {
                if Some(&*standing) != recorded.as_ref() {
                    state.own.episode = crate::random();
                }
                state.own.right_at = state.own.record.as_ref().map(|record| record.moves);
                (*standing, state.problem) = (recorded.expect("it was judged by one"), None);
                return;
            }
            Verdict::Unfilled => {
                let only_id =
                    if let History::New(id) = state.own.history { Some(id) } else { None };
                let waits = "finds its folder empty and on another volume, and waits a minute for its own";
                let problem = state.absence.is_recent().then(|| waits.into());
                (*standing, state.problem) = (Standing::Filling { only_id }, problem);
                return;
            }
            Verdict::Wiped => {
                let problem = "has lost its archive folder, beside another host's loss or reboot, or soon after a move. \
                               The only copies of some matches may be gone. Bring a disk back, or run \
                               `ironfield admin accept-archive`";
                (*standing, state.problem) =
                    (Standing::Filling { only_id: None }, Some(problem.into()));
                return;
            }
            Verdict::Restored => {
                let problem = "is on a backup, beside another old disk, or after a loss or a move. The only \
                               copies of some archived matches may be gone. Bring a newer disk back, or run \
                               `ironfield admin accept-archive`";
                (*standing, state.problem) =
                    (Standing::Filling { only_id: None }, Some(problem.into()));
                return;
            }
            Verdict::Displaced(why) if state.is_earlier_copy => {
                let problem = format!(
                    "{why}. Archiving goes on, but the folder that it used last may have the only copies of some \
                     matches. Copy them in, and run `ironfield admin accept-archive`"
                );
                (*standing, state.problem) = (Standing::Filling { only_id: None }, Some(problem));
                return;
            }
            Verdict::Unheard => {
                (*standing, state.problem) = (Standing::Filling { only_id: None }, None);
                return;
            }
            // An outage changes nothing of what was known.
            Verdict::Unknown if Some(&*standing) == recorded.as_ref() => {
                let is_cut_off = is_any_in_reach && !self.store.is_folder();
                state.problem = is_cut_off.then(|| "cannot read its archive".into());
                return;
            }
            Verdict::Unknown if state.own.right_at.is_none() && !self.store.is_folder() => {
                Some("has never been able to use its bucket".into())
            }
            // A bucket that is down for all makes no host harder to spare.
            Verdict::Unknown if !is_any_in_reach && !self.store.is_folder() => None,
            Verdict::Unknown => Some("cannot read its archive".into()),
            Verdict::Unwitnessed => Some("waits for other hosts to record its empty folder".into()),
            Verdict::Unconfirmed => {
                Some("waits for another host to confirm that its bucket is still the cell's".into())
            }
            Verdict::Unproven => Some(
                "cannot show that its bucket is the cell's, and not a copy, since no host that is known \
                 to use the cell's sees what it writes. Until `AWS_ENDPOINT` is right and such a host \
                 runs, or `ironfield admin accept-archive` is run, it archives nothing"
                    .into(),
            ),
            Verdict::Unmarked => Some("has yet to mark its archive as the cell's".into()),
            // A write under a bare mount point would turn the volume that belongs there into an earlier copy.
            Verdict::Wrong(why) | Verdict::Displaced(why) => Some(format!(
                "{why}. Until `--archive` is right, or `ironfield admin accept-archive` is run, it \
                 archives nothing"
            )),
        };
        // A host that has heard no other yet may only have an empty folder, which they will fill.
        let is_sure = recorded.is_some() && all.len() > 1;
        if matches!(verdict, Verdict::Wrong(_) | Verdict::Displaced(_))
            && is_sure
            && problem != state.problem
        {
            tracing::error!(problem, "this host's archive is not the cell's");
        }
        (*standing, state.problem) = (Standing::Doubted, problem);
    }

    fn new_mark(&self) -> String {
        format!("{} {:016x}\n", self.identity.home.cluster, crate::random())
    }

    async fn save_record(&self) -> Result<()> {
        let _alone = self.identity.saving.lock().await;
        let reminders = self.identity.reminders.clone();
        let covered = *reminders.lock().expect("no holder panics");
        let record = {
            let state = self.identity.state();
            // An endpoint that was a slip must not replace the one that was right.
            let (right_at, endpoint) = match (state.own.right_at, &state.saved) {
                (None, Some(old)) => (old.right_at, old.endpoint.as_deref()),
                (right_at, _) => (right_at, Some(self.store.endpoint())),
            };
            let saved = |record| Saved {
                record,
                right_at,
                endpoint: endpoint.map(String::from),
                roster: state.roster.clone(),
                feed_expired_before: state.own.feed_expired_before,
                comparers: state.comparers.clone(),
                restore: state.own.restore,
            };
            state.own.record.clone().map(saved).filter(|it| Some(it) != state.saved.as_ref())
        };
        let Some(record) = record else { return Ok(()) };
        let (data, copy) = (self.identity.home.data.clone(), record.clone());
        blocking(move || {
            save(&data, RECORD_FILE, &copy)?;
            let left = reminders.lock().expect("no holder panics");
            if *left == covered {
                backups::clear_reminders(&data);
            }
            Ok(())
        })
        .await?;
        let mut state = self.identity.state();
        (state.own.roster, state.saved) = (record.roster.clone(), Some(record));
        Ok(())
    }
}

/// Replaces the record atomically and durably.
/// Replaces a small file of the data directory, atomically and durably.
pub(crate) fn save(data: &Path, name: &str, record: &impl Serialize) -> io::Result<()> {
    let file = checksum::with_checksum(&serde_json::to_vec(record)?);
    let mut draft = tempfile::Builder::new().suffix(".draft").tempfile_in(data)?;
    io::copy(&mut file.reader(), &mut draft)?;
    draft.as_file().sync_all()?;
    draft.persist(data.join(name))?;
    File::open(data)?.sync_all()
}
