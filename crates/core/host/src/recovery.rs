//! Recovery: what a replica must do before it may vote or answer. This keeps P19 (stale nodes
//! wait).
//!
//! A disk that was rolled back looks healthy, so no start trusts its disk. A replica asks the other
//! hosts what they hold, until the [`survey`] has the answers that it needs. It copies the best log
//! if that is not its own, fetches that log's segments, takes the highest term and gives up its vote
//! in it. Until then it has no Raft node at all, so it cannot vote.
//!
//! If some of those logs are damaged, [`repair`] decides whether the best one is good enough.
//!
//! The same steps serve a restart, a wiped disk, a power cut of all and a replacement.

pub mod answer;
pub mod caveats;
pub mod damage;
pub mod missing;
pub mod repair;
mod salvage;
pub mod survey;
pub mod transfers;

use crate::api::call::RecordWait;

use crate::cell::sealed_holdings::{Prefix, SealedHolding};
use crate::context::Context;
use crate::ids::SegmentId;
use crate::raft::log::{Image, Log};
use crate::raft::members::Members;
use crate::raft::position::Position;
use crate::recovery::answer::{Answer, Holding};
use crate::recovery::caveats::Caveats;
use crate::recovery::damage::{Damage, Extent, Remains};
use crate::recovery::repair::{Findings, Repair, Verdict};
use crate::recovery::survey::{Absence, Survey};
use crate::wire::GroupMessage;
use ironfield_protocol::{GroupId, NodeId, Time};
use rustc_hash::FxBuildHasher;
use std::collections::{BTreeMap, BTreeSet};
use std::hash::BuildHasher;
use std::time::Duration;

const ASK_EVERY: Duration = Duration::from_millis(100);

/// While a survey waits, the hosts that have answered are asked again this often. One that has
/// recovered meanwhile may make the wait needless.
const REFRESH_EVERY: Duration = Duration::from_secs(1);

/// The first timeout for copying a log. Just after a start or a partition the copy is often lost,
/// because the sender has not dialled its bulk connection again yet. So the timeout starts short,
/// and doubles for a log that really takes longer.
const TRANSFER_TIMEOUT_MIN: Duration = Duration::from_millis(500);
const TRANSFER_TIMEOUT_MAX: Duration = Duration::from_secs(8);

/// If the disks are backups, the next terms may have been used. Terms name entries and segments, which may
/// be left on a host that is absent or has lost its log. So a replica that holds skips a random number of them.
const TERMS_SKIPPED_MAX: u64 = 1 << 20;

const NUDGE_EVERY: Duration = Duration::from_millis(500);
const WARN_EVERY: Duration = Duration::from_secs(10);

/// The three steps of recovery: asking the peers what they hold, copying the best log, and fetching
/// its segments.
enum Step {
    Asking {
        answers: BTreeMap<NodeId, Answer>,
        next_ask: Time,
        next_refresh: Time,
    },
    /// Copying the log of `source`. `until` is `None` while this replica waits for other transfers
    /// to finish.
    Transferring {
        source: NodeId,
        until: Option<Time>,
    },
    Fetching,
}

impl Step {
    fn asking(at: Time) -> Step {
        Step::Asking { answers: BTreeMap::new(), next_ask: at, next_refresh: at + REFRESH_EVERY }
    }
}

/// The nonce of every replica that only fell behind. It has forgotten nothing, so a copy that it
/// asked for at any time will do, if that is no shorter than its own log.
const BEHIND_NONCE: u64 = 0;

/// The result of one tick of recovery.
pub enum Progress {
    Waiting,
    Recovered(Box<Log>),
    /// This host holds nothing of the group and is not a member, so the replica is to be dropped.
    Unwanted,
}

/// What a survey knows of a group that has stopped.
struct Stop {
    /// Those of the best log.
    members: Members,
    /// The hosts that it did without, since their loss was accepted.
    passed_over: Vec<NodeId>,
}

/// A replica that is recovering.
pub struct Recovery {
    group: GroupId,
    /// Tells the answers to the present survey from those to any earlier one.
    nonce: u64,
    /// The same for copies of logs and of their pieces. It outlasts a survey, because on a slow link a
    /// copy takes longer than any timeout.
    copy_nonce: u64,
    /// Any copy that reaches this far will do, as the surveys so far have found.
    requested: Option<Position>,
    log: Option<Log>,
    /// Whether that is the log as it was read from the disk.
    is_saved: bool,
    /// An entry that a survey has shown to be committed.
    committed: Option<Position>,
    /// The segments that it has made from a log which it gave up. That stays on disk until they are.
    salvaged: Vec<SegmentId>,
    repair: Repair,
    term: u64,
    /// Set if this replica has been running all along, and only fell behind. Its own log is then
    /// still safe to vote with.
    only_fell_behind: bool,
    /// The caveats that come with the log which it goes on from.
    caveats: Caveats,
    /// Whether this host is no member of the best log that a complete survey has approved.
    is_left_out: bool,
    /// Set if the latest survey was complete, and found that the group cannot go on.
    stopped: Option<Stop>,
    step: Step,
    /// What each host has last said that it holds, in case the group is sealed.
    holdings_heard: BTreeMap<NodeId, SealedHolding>,
    waiting_for: BTreeSet<NodeId>,
    timeout: Duration,
    next_nudge: Time,
    next_warning: Time,
}

/// This host's answer to a survey, given what it has of the group.
pub fn answer(
    group: GroupId,
    log: Option<&Log>,
    damage: Option<&Damage>,
    is_active: bool,
    is_saved: bool,
    cx: &Context,
) -> Answer {
    let notes = &cx.wal.notes;
    let holding = log.map(|log| Holding {
        term: log.hard_state.term,
        last: log.last(),
        members: log.possible_members(),
        committed_voters: log.committed_voters(),
        lineage: log.checkpoint.lineage.clone(),
        has_taken_part: notes.has_taken_part(group),
        is_active,
        is_saved,
        committed: log.before(log.hard_state.commit + 1),
    });
    let doubt = cx.wal.doubt_about(group).filter(|_| log.is_none());
    let mut extent = damage.map(|damage| damage.extent);
    // Nothing can show how much such a log lacks, so it counts as one that has lost an unknown amount.
    if notes.is_beyond_witnesses(group) || cx.record_wait(group) == Some(RecordWait::Overdue) {
        extent = extent.or(log.map(Extent::of)).map(|it| Extent { open_ended: true, ..it });
    }
    Answer {
        incarnation: notes.incarnation(),
        holding,
        damage: extent.or(doubt),
        tombstone: notes.tombstone(group),
        past: notes.register().ages.of(cx.me()).clone(),
        owned_up: notes.owned_up(),
        sound_since: cx.wal.doubt().map(|doubt| doubt.since.clone()).unwrap_or_default(),
        forgiven: Default::default(),
        caveats: notes.caveats(group),
    }
}

impl Recovery {
    /// Starts recovery from whatever this host has of the group: the intact part of its log, and
    /// what is known of the rest.
    pub fn new(
        group: GroupId,
        log: Option<Log>,
        damage: Option<Damage>,
        cx: &mut Context,
    ) -> Box<Recovery> {
        let nonce = cx.rng.u64(..);
        Box::new(Recovery {
            group,
            nonce,
            copy_nonce: nonce,
            requested: None,
            term: log.as_ref().map_or(0, |log| log.hard_state.term),
            log,
            is_saved: false,
            committed: None,
            salvaged: Vec::new(),
            repair: Repair::new(damage),
            only_fell_behind: false,
            caveats: Caveats::default(),
            is_left_out: false,
            stopped: None,
            step: Step::asking(cx.now),
            holdings_heard: BTreeMap::new(),
            waiting_for: BTreeSet::new(),
            timeout: TRANSFER_TIMEOUT_MIN,
            next_nudge: cx.now,
            next_warning: cx.now + WARN_EVERY / 2,
        })
    }

    /// Starts recovery from what has just been read from the disk.
    pub fn restored(
        group: GroupId,
        log: Option<Log>,
        damage: Option<Damage>,
        cx: &mut Context,
    ) -> Box<Recovery> {
        Box::new(Recovery { is_saved: true, ..*Recovery::new(group, log, damage, cx) })
    }

    /// Starts recovery for a running replica whose leader no longer has the entries that it lacks.
    /// It copies the leader's log, and need not ask anyone else.
    pub fn behind(group: GroupId, log: Log, leader: NodeId, cx: &mut Context) -> Box<Recovery> {
        let step = Step::Transferring { source: leader, until: None };
        let requested = Some(log.last());
        let recovery = Recovery::new(group, Some(log), None, cx);
        Box::new(Recovery {
            only_fell_behind: true,
            copy_nonce: BEHIND_NONCE,
            requested,
            step,
            ..*recovery
        })
    }

    pub fn log(&self) -> Option<&Log> {
        self.log.as_ref()
    }

    pub fn is_saved(&self) -> bool {
        self.is_saved
    }

    /// The highest term that this replica has heard of.
    pub fn term(&self) -> u64 {
        self.term
    }

    pub fn holdings_heard(&self) -> &BTreeMap<NodeId, SealedHolding> {
        &self.holdings_heard
    }

    pub fn repair(&self) -> &Repair {
        &self.repair
    }

    /// The group's members, if it has stopped: a part of its log may be on no disk, or most of its voters are lost.
    pub fn stopped(&self, cx: &Context) -> Option<&Members> {
        let stands = |it: &&Stop| it.passed_over.iter().all(|&host| cx.cell.is_lost(host));
        self.stopped.as_ref().filter(stands).map(|it| &it.members)
    }

    /// Whether it only waits to be dismissed, and so will never apply its log.
    pub fn awaits_its_dismissal(&self) -> bool {
        self.is_left_out
    }

    /// The hosts without whose answer it is not safe to go on.
    pub fn waiting_for(&self) -> &BTreeSet<NodeId> {
        &self.waiting_for
    }

    /// Whether this replica is waiting for other transfers to finish before it starts its own.
    pub fn waits_for_transfer(&self) -> bool {
        matches!(self.step, Step::Transferring { until: None, .. })
    }

    /// Takes a peer's answer to the survey.
    pub fn on_answer(&mut self, from: NodeId, nonce: u64, answer: Answer) {
        if let (Step::Asking { answers, .. }, true) = (&mut self.step, nonce == self.nonce) {
            let log = answer.holding.as_ref().map(|it| {
                let (last, commit) = (it.last, it.committed.index);
                SealedHolding::Log(Prefix { last, commit, witnessed_at: None })
            });
            match log.or(answer.has_remains().then_some(SealedHolding::Files)) {
                Some(holding) => self.holdings_heard.insert(from, holding),
                None => self.holdings_heard.remove(&from),
            };
            answers.insert(from, answer);
        }
    }

    /// Takes a leader's heartbeat. A replica that only fell behind stops waiting for an earlier leader's log, since
    /// that host may have left the group.
    pub fn on_heartbeat(&mut self, leader: NodeId, term: u64, cx: &mut Context) {
        let asks_another =
            matches!(self.step, Step::Transferring { source, .. } if source != leader);
        if self.only_fell_behind && asks_another && term > self.term {
            self.give_up_transfer(cx);
        }
    }

    /// Takes the pieces of a damaged log that a peer has sent.
    pub fn on_remains(&mut self, from: NodeId, nonce: u64, remains: Remains) {
        if nonce == self.copy_nonce {
            self.repair.on_remains(from, remains);
        }
    }

    /// Takes the log that this replica asked a peer for.
    pub fn on_log_copy(&mut self, nonce: u64, mut image: Image, cx: &mut Context) {
        let Some(requested) = self.requested.filter(|_| nonce == self.copy_nonce) else { return };
        let known_tablets = cx.wal.tablets.names(self.group).len();
        cx.wal.add_tablets(cx.now, self.group, &image.checkpoint.tablets);
        if !image.checkpoint.fill_in_tablets(|name| cx.wal.tablets.get(self.group, name)) {
            // An answer that brings nothing new is a repeat, and a later request is under way.
            if let Step::Transferring { until, .. } = &mut self.step
                && cx.wal.tablets.names(self.group).len() > known_tablets
            {
                cov_mark::hit!(log_copied_in_several_parts);
                (*until, self.timeout) = (None, (self.timeout / 2).max(TRANSFER_TIMEOUT_MIN));
            }
            return;
        }
        // The peer may itself have restarted since it answered, and now hold less than it said.
        let Some(log) = Log::from_image(image).filter(|log| log.last() >= requested) else {
            return;
        };
        let log = match &self.log {
            Some(own) => log.grafted_onto(own),
            None => log,
        };
        self.salvage(&log, cx);
        self.adopt(log, cx);
    }

    /// Writes the segments that this replica's log can make, before `successor` takes its place.
    fn salvage(&mut self, successor: &Log, cx: &mut Context) {
        if let Some(own) = &self.log {
            self.salvaged.extend(salvage::write_segments(
                self.group,
                own,
                &successor.checkpoint,
                cx,
            ));
        }
    }

    /// Moves recovery on as far as it can.
    pub fn tick(&mut self, cx: &mut Context) -> Progress {
        if let Some(survey) = self.survey(cx)
            && self.has_all_answers(&survey, cx)
            && !self.waits_for_witness(&survey, cx)
            && self.is_repaired(&survey, cx)
            && !self.choose_log(&survey, cx)
        {
            return Progress::Unwanted;
        }
        self.request_log(cx);
        if matches!(self.step, Step::Fetching) && !self.waits_for_segments(cx) {
            cx.wal.add_caveats(self.group, &self.caveats);
            return self.log.take().map(Box::new).map_or(Progress::Unwanted, Progress::Recovered);
        }
        self.nudge(cx);
        Progress::Waiting
    }

    /// A voter goes on once no peer has a whole copy of what it lacks, since matches wait for its
    /// vote. A learner also waits for repairs, because the voter that it replaces will throw its
    /// own pieces away.
    fn waits_for_segments(&self, cx: &Context) -> bool {
        cx.segments.is_fetching(self.group, &cx.cell)
            || self.salvaged.iter().any(|&id| cx.segments.is_storing(id))
            || cx.segments.may_be_mended(cx.now, self.group, &cx.cell)
                && self.log.as_ref().is_some_and(|log| is_learner(log, cx))
    }

    /// The survey so far, if that is the present step. An answer counts only for as long as the
    /// incarnation that gave it is its host's latest, and no witness knows that its disk is older
    /// than it thought. Such a host is asked again, and learns that from the register.
    fn survey(&mut self, cx: &Context) -> Option<Survey> {
        let Step::Asking { answers, .. } = &mut self.step else { return None };
        answers.retain(|&host, Answer { incarnation, past, .. }| {
            *incarnation >= cx.cell.incarnation_of(host)
                && past.forgotten(cx.cell.register.ages.of(host), *incarnation).is_empty()
        });
        let mut answers = answers.clone();
        let own =
            answer(self.group, self.log.as_ref(), self.repair.damage(), false, self.is_saved, cx);
        answers.insert(cx.me(), own);
        let mut survey = Survey { me: cx.me(), answers };
        survey.set_aside_refused_logs();
        Some(survey)
    }

    /// Whether the survey is complete. If it is not, this asks the hosts that have yet to answer.
    fn has_all_answers(&mut self, survey: &Survey, cx: &mut Context) -> bool {
        let absence = |host| match cx.cell.is_about_to_answer(cx.now, host) {
            _ if cx.cell.is_lost(host) && !cx.cell.may_be_alive(cx.now, host) => Absence::Accepted,
            true => Absence::Brief,
            false => Absence::Unexplained,
        };
        let mut missing = survey.needed(cx.cell.others().map(|host| (host, absence(host))));
        missing.retain(|host| !survey.answers.contains_key(host));
        // If no host knows anything of the group, there is nothing to protect. Should it exist, its
        // members will get in touch again.
        let is_unknown = survey.has_found_nothing();
        // An old disk may bring back a loss that has been withdrawn. So just after a start, even a
        // lost host is given the time to be heard.

        let is_awaited = |&host: &NodeId| {
            cx.cell.may_be_alive(cx.now, host) || !(is_unknown || cx.cell.is_lost(host))
        };
        self.waiting_for = missing.iter().copied().filter(is_awaited).collect();
        if self.waiting_for.is_empty() && cx.cell.get(cx.me()).is_some() {
            return true;
        }
        let is_outdone = survey.best().is_some_and(|best| best.holder != cx.me());
        if is_outdone && self.waiting_for.iter().all(|&host| !cx.cell.may_be_alive(cx.now, host)) {
            cov_mark::hit!(stale_replica_waits_for_an_absent_voter);
        }
        self.ask(cx);
        false
    }

    fn ask(&mut self, cx: &mut Context) {
        let Step::Asking { answers, next_ask, next_refresh } = &mut self.step else { return };
        if cx.now < *next_ask {
            return;
        }
        *next_ask = cx.now + ASK_EVERY;
        let mut hosts = self.waiting_for.clone();
        if cx.now >= *next_refresh {
            *next_refresh = cx.now + REFRESH_EVERY;
            hosts.extend(answers.keys());
            // The host that keeps this survey waiting may have what the last one missed.
            self.stopped = None;
        }
        for host in hosts {
            cx.out.group(host, self.group, GroupMessage::Query { nonce: self.nonce });
        }
        if cx.now >= self.next_warning {
            self.next_warning = cx.now + WARN_EVERY;
            tracing::warn!(group = %self.group, waiting_for = ?self.waiting_for, "cannot recover until these hosts answer");
        }
    }

    /// Whether only the store could tell this start from one on backups, and has yet to answer.
    fn waits_for_witness(&self, survey: &Survey, cx: &Context) -> bool {
        survey.best().is_some_and(|best| !survey.is_vouched_for(best))
            && cx.record_wait(self.group) == Some(RecordWait::Unread)
    }

    /// Whether the best log of a complete survey is good enough to go on from. If it is not, this
    /// takes the next step of its repair.
    fn is_repaired(&mut self, survey: &Survey, cx: &mut Context) -> bool {
        if survey.has_found_nothing() {
            self.stopped = None;
            return true;
        }
        self.term = self.term.max(survey.highest_term());
        let own = self.log.as_ref().filter(|_| survey.holdings().any(|(host, _)| host == cx.me()));
        let (group, nonce) = (self.group, self.copy_nonce);
        let best = survey.best().and_then(|best| survey.answers[&best.holder].holding.as_ref());
        let has_lost_most = best
            .is_some_and(|it| cx.cell.has_lost_most_of([&it.members.voters, &it.committed_voters]));
        // Only the pieces of damaged logs could make a log with other voters.
        let verdict = match has_lost_most && survey.answers.values().all(|it| it.damage.is_none()) {
            true => Verdict::Proceed,
            false => self.repair.judge(&Findings { group, nonce, survey, own }, cx),
        };
        let lacks_voters = has_lost_most && matches!(verdict, Verdict::Proceed);
        self.stopped = (self.repair.is_blocked() || lacks_voters).then(|| Stop {
            members: best.map(|it| it.members.clone()).unwrap_or_default(),
            passed_over: cx.cell.others().filter(|&it| cx.cell.is_lost(it)).collect(),
        });
        match verdict {
            Verdict::Proceed if lacks_voters => self.ask_again(cx.now + REFRESH_EVERY, cx),
            Verdict::Proceed => return true,
            Verdict::Wait => {}
            // A log that this host assembled would be refused like its own, so that is left to the others.
            Verdict::Assembled(_) if self.is_refused_by(survey, cx) => {
                self.ask_again(cx.now + REFRESH_EVERY, cx);
            }
            Verdict::Assembled(log) => {
                self.salvage(&log, cx);
                (self.log, self.is_saved) = (Some(*log), false);
                self.ask_again(cx.now, cx);
            }
            Verdict::AskAgain { at } => self.ask_again(at, cx),
        }
        self.requested = None;
        false
    }

    /// Decides which log to go on from. Returns false if this host has no part in the group.
    fn choose_log(&mut self, survey: &Survey, cx: &mut Context) -> bool {
        let Some(best) = survey.best() else { return false };
        let earlier = self.requested.take();
        let is_member = best.members.contains(cx.me());
        self.is_left_out = !is_member;
        let is_obsolete = self.is_refused_by(survey, cx) && survey.is_vouched_for(best);
        if !is_member && (self.log.is_none() || is_obsolete) {
            return false;
        }
        if !is_member {
            // This replica was replaced while it was away. It keeps its copy until a member that is
            // active says so. If it has the last copy, nobody else can draw the voters in.
            if !survey.holdings().any(|(host, _)| best.members.contains(host)) {
                for &voter in &best.members.voters {
                    cx.out.group(voter, self.group, GroupMessage::Stray(best.last));
                }
            }
            self.ask_again(cx.now + REFRESH_EVERY, cx);
            return true;
        }
        // A lost host that returns from now on must hear of this, even before the log has been copied.
        self.caveats = survey.caveats_after();
        self.committed = survey.committed_before_a_hold();
        cx.wal.add_caveats(self.group, &self.caveats.clone().except_of(cx.me()));
        if !survey.is_vouched_for(best) {
            if cx.cell.others().any(|host| !survey.answers.contains_key(&host)) {
                cov_mark::hit!(recovered_without_a_host);
            }
            // Incarnations are random, and replicas that recover together see the same ones.
            let answered = Vec::from_iter(survey.answers.values().map(|it| it.incarnation));
            let skipped = FxBuildHasher.hash_one(answered) % TERMS_SKIPPED_MAX;
            self.term = self.term.max(self.caveats.hold_from + skipped);
        }
        if let Some(own) = self.log.take_if(|_| best.holder == cx.me()) {
            self.adopt(own, cx);
        } else {
            // A group that is playing would otherwise stay ahead of every copy.
            self.requested = Some(earlier.map_or(best.last, |it| it.min(best.last)));
            self.step = Step::Transferring { source: best.holder, until: None };
        }
        true
    }

    /// Whether the survey has set aside what this replica has.
    fn is_refused_by(&self, survey: &Survey, cx: &Context) -> bool {
        let own =
            answer(self.group, self.log.as_ref(), self.repair.damage(), false, self.is_saved, cx);
        own.is_refused(cx.me(), &survey.caveats())
    }

    fn request_log(&mut self, cx: &mut Context) {
        let Step::Transferring { source, until, .. } = &mut self.step else { return };
        let is_late = until.is_some_and(|until| cx.now >= until);
        let is_alive = cx.cell.may_be_alive(cx.now, *source);
        if is_late && is_alive {
            cov_mark::hit!(copied_log_timed_out);
        }
        if is_late && is_alive && self.only_fell_behind && self.timeout < TRANSFER_TIMEOUT_MAX {
            // The source is the leader, so there is nobody better to ask. Try it again.
            cx.transfers.release(self.group);
            *until = None;
        } else if is_late || !is_alive {
            self.give_up_transfer(cx);
        } else if until.is_none() && cx.start_transfer(self.group, cx.now + self.timeout) {
            *until = Some(cx.now + self.timeout);
            self.timeout = TRANSFER_TIMEOUT_MAX.min(2 * self.timeout);
            let (nonce, known_tablets) = (self.copy_nonce, cx.wal.tablets.names(self.group));
            cx.out.group(*source, self.group, GroupMessage::RequestLog { nonce, known_tablets });
        }
    }

    fn give_up_transfer(&mut self, cx: &mut Context) {
        cx.transfers.release(self.group);
        if self.only_fell_behind {
            // This replica's own log is still safe to vote with, and the group may need that vote.
            (self.step, self.requested) = (Step::Fetching, None);
        } else {
            self.ask_again(cx.now, cx);
        }
    }

    /// While segments are missing, tells the peers that this log's checkpoint is committed. A peer
    /// may have the entries for a missing segment, and no leader to say that they are committed,
    /// because electing one would take this replica's vote.
    fn nudge(&mut self, cx: &mut Context) {
        if let (Step::Fetching, Some(log), true) =
            (&self.step, &self.log, cx.now >= self.next_nudge)
        {
            self.next_nudge = cx.now + NUDGE_EVERY;
            for peer in log.possible_members().all().filter(|&peer| peer != cx.cell.me) {
                cx.out.group(peer, self.group, GroupMessage::Committed(log.checkpoint.at));
            }
        }
    }

    fn ask_again(&mut self, at: Time, cx: &mut Context) {
        cx.transfers.release(self.group);
        self.repair.forget_answers();
        self.nonce = cx.rng.u64(..);
        self.step = Step::asking(at);
    }

    fn adopt(&mut self, mut log: Log, cx: &mut Context) {
        cx.transfers.release(self.group);
        (self.repair, self.requested) = (Repair::default(), None);
        // This replica may have voted in the highest term and forgotten it. So it records a vote
        // for itself in that term, which nobody counts and which stops it from voting again.
        let hold_from = self.caveats.hold_from.max(cx.wal.notes.hold_from(self.group));
        log.hard_state.term = log.hard_state.term.max(self.term).max(hold_from);
        log.hard_state.vote = cx.me().0.into();
        if let Some(at) =
            self.committed.filter(|&at| log.get(at.index).is_some_and(|it| it.at == at))
        {
            log.hard_state.commit = log.hard_state.commit.max(at.index);
        }
        let holders: Vec<_> = log.possible_members().all().collect();
        tracing::debug!(group = %self.group, last = ?log.last(), log.hard_state.commit, ?holders, "taking up a log");
        if !self.only_fell_behind && is_learner(&log, cx) {
            // Files left from an earlier stay may have rotted unseen, and are about to be relied on.
            cx.segments.distrust(self.group);
        }
        let numbers: Vec<_> = log.checkpoint.segments.keys().copied().collect();
        cx.segments.require(self.group, &numbers, &holders);
        if cx.segments.is_fetching(self.group, &cx.cell)
            && let Some(given_up) = salvage::segments_given_up(self.group, &log, cx)
        {
            cx.segments.set_given_up(self.group, &given_up);
        }
        (self.log, self.is_saved) = (Some(log), false);
        self.step = Step::Fetching;
    }
}

fn is_learner(log: &Log, cx: &Context) -> bool {
    log.possible_members().learners.contains(&cx.me())
}

#[cfg(test)]
mod tests;
