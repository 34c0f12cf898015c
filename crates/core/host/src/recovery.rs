//! Recovery: what a replica must do before it may vote or answer. This keeps P19 (stale nodes
//! wait).
//!
//! A disk that was rolled back looks healthy, so no start trusts its disk. A replica asks the
//! others what they hold, and waits until it has heard from a majority without itself, which with
//! three replicas is both. Anything that it ever acknowledged or voted for is then known to one of
//! them. It copies the best log if that is not its own, fetches that log's segments, takes the
//! highest term and gives up its vote in it. Until then it has no Raft node at all, so it cannot
//! vote. If its disk is proven current (see `restart`), it counts itself towards that majority.
//!
//! If some of those logs are damaged, `repair` decides whether the best one is good enough.
//!
//! The same steps serve a restart, a wiped disk, a power cut of all, a new group and a replacement.

pub mod damage;
pub mod lost_majority;
pub mod repair;
pub mod restart;

use crate::context::Context;
use crate::raft::log::{Image, Log, NUMBER_MAX, Position, TERMS_PER_ERA};
use crate::raft::members::Members;
use crate::recovery::damage::{Damage, Extent, Remains};
use crate::recovery::repair::{Findings, Repair, Verdict};
use crate::wire::{GroupMessage, Holding};
use ironfield_protocol::{GroupId, NodeId, Time};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

const ASK_EVERY: Duration = Duration::from_millis(100);

/// The first timeout for copying a log. Just after a start or a partition the copy is often lost,
/// because the sender has not dialled its bulk connection again yet. So the timeout starts short,
/// and doubles for a log that really takes longer.
const TRANSFER_TIMEOUT_MIN: Duration = Duration::from_millis(500);
const TRANSFER_TIMEOUT_MAX: Duration = Duration::from_secs(8);

const NUDGE_EVERY: Duration = Duration::from_millis(500);
const WARN_EVERY: Duration = Duration::from_secs(10);

/// The three steps of recovery: asking the peers what they hold, copying the best log, and fetching
/// its segments.
enum Step {
    Asking {
        answers: BTreeMap<NodeId, Option<Holding>>,
        next_ask: Time,
    },
    /// Copying the log of `source`. `until` is `None` while this replica waits for other transfers
    /// to finish.
    Transferring {
        source: NodeId,
        at_least: Position,
        until: Option<Time>,
    },
    Fetching,
}

/// The result of one tick of recovery.
pub enum Progress {
    Waiting,
    Recovered(Log),
    /// This host holds nothing of the group and is not a member, so the replica is to be dropped.
    Unwanted,
}

/// A replica that is recovering.
pub struct Recovery {
    group: GroupId,
    /// Tells the answers to the present query from those to any earlier one.
    nonce: u64,
    log: Option<Log>,
    repair: Repair,
    /// The highest term that this replica has heard of.
    term: u64,
    /// Set if this replica has been running all along, and only fell behind. Its own log is then
    /// still safe to vote with.
    trusted: bool,
    /// Set if it goes on without a host that it needed, because an operator has accepted the loss.
    after_loss: bool,
    step: Step,
    timeout: Duration,
    next_nudge: Time,
    next_warning: Time,
}

impl Recovery {
    /// Starts recovery from `log`, which is whatever this host's disk had of the group.
    pub fn new(group: GroupId, log: Option<Log>, cx: &mut Context) -> Box<Recovery> {
        Box::new(Recovery {
            group,
            nonce: cx.rng.u64(..),
            term: log.as_ref().map_or(0, |log| log.hard_state.term),
            log,
            repair: Repair::default(),
            trusted: false,
            after_loss: false,
            step: Step::Asking { answers: BTreeMap::new(), next_ask: cx.now },
            timeout: TRANSFER_TIMEOUT_MIN,
            next_nudge: cx.now,
            next_warning: cx.now + WARN_EVERY / 2,
        })
    }

    /// Adds what is known about the part of the log that this replica's disk has lost.
    pub fn with_damage(mut self: Box<Self>, damage: Option<Damage>) -> Box<Recovery> {
        self.repair = Repair::new(damage);
        self
    }

    /// Adds a term in which this replica may have voted, so that it does not vote there again.
    pub fn having_heard_of(mut self: Box<Self>, term: u64) -> Box<Recovery> {
        self.term = self.term.max(term);
        self
    }

    pub fn repair(&self) -> &Repair {
        &self.repair
    }

    /// Goes on from the longest log that can be assembled, because an operator has accepted the
    /// damage.
    pub fn accept_damage(&mut self, cx: &mut Context) {
        self.repair.accept_loss();
        self.ask_again(cx.now, cx);
    }

    /// Starts recovery for a running replica whose leader no longer has the entries that it lacks.
    /// It copies the leader's log, and need not ask anyone else.
    pub fn behind(group: GroupId, log: Log, leader: NodeId, cx: &mut Context) -> Box<Recovery> {
        let step = Step::Transferring { source: leader, at_least: log.last(), until: None };

        Box::new(Recovery { trusted: true, step, ..*Recovery::new(group, Some(log), cx) })
    }

    pub fn log(&self) -> Option<&Log> {
        self.log.as_ref()
    }

    /// Whether this replica is waiting for other transfers to finish before it starts its own.
    pub fn waits_for_transfer(&self) -> bool {
        matches!(self.step, Step::Transferring { until: None, .. })
    }

    /// Takes a peer's answer to the query.
    pub fn on_holds(
        &mut self,
        from: NodeId,
        nonce: u64,
        holding: Option<Holding>,
        damaged: Option<Extent>,
    ) {
        if let (Step::Asking { answers, .. }, true) = (&mut self.step, nonce == self.nonce) {
            answers.insert(from, holding);
            self.repair.on_answer(from, damaged);
        }
    }

    /// Takes the pieces of a damaged log that a peer has sent.
    pub fn on_remains(&mut self, from: NodeId, nonce: u64, remains: Remains) {
        if nonce == self.nonce {
            self.repair.on_remains(from, remains);
        }
    }

    /// Takes the log that this replica asked a peer for.
    pub fn on_log_copy(&mut self, nonce: u64, image: Image, cx: &mut Context) {
        let (Step::Transferring { at_least, .. }, true) = (&self.step, nonce == self.nonce) else {
            return;
        };
        // The peer may itself have restarted since it answered, and now hold less than it said.
        match Log::from_image(image).filter(|log| log.last() >= *at_least) {
            Some(log) => match self.log.take() {
                Some(own) => self.adopt(log.grafted_onto(&own), cx),
                None => self.adopt(log, cx),
            },
            None => self.give_up_transfer(cx),
        }
    }

    /// Moves recovery on as far as it can.
    pub fn tick(&mut self, cx: &mut Context) -> Progress {
        if matches!(self.step, Step::Asking { .. }) && !self.query(cx) {
            return Progress::Unwanted;
        }
        self.request_log(cx);
        if matches!(self.step, Step::Fetching) && !cx.segments.is_fetching(self.group, &cx.cell) {
            return self.log.take().map_or(Progress::Unwanted, Progress::Recovered);
        }
        self.nudge(cx);
        Progress::Waiting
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

    /// The most up-to-date log among the answers and this disk: its holder, its end and its
    /// members. A holder of `None` means this disk.
    fn best(&self) -> Option<(Option<NodeId>, Position, Members)> {
        let Step::Asking { answers, .. } = &self.step else { return None };
        let theirs = answers.iter().filter_map(|(&host, holding)| {
            holding.as_ref().map(|held| (Some(host), held.last, held.members.clone()))
        });
        let ours = self.log.as_ref().map(|log| (None, log.last(), log.possible_members()));
        // This disk comes last, because `max_by_key` picks the last of equals and that saves
        // copying a log.
        let accounts: Vec<_> = theirs.chain(ours).collect();
        let &(holder, last, _) = accounts.iter().max_by_key(|(_, last, _)| *last)?;
        // Equally long logs may differ in how much is known to be committed. A restarted disk is
        // often behind in that, and would make us wait for a host whose removal the others know to
        // be final.
        let equals = accounts.into_iter().filter(|account| account.1 == last);
        let (.., members) = equals.min_by_key(|(.., members)| members.voters.len())?;
        Some((holder, last, members))
    }

    /// The hosts without whose answer it is not safe to go on.
    pub fn waiting_for(&self, cx: &Context) -> BTreeSet<NodeId> {
        let mut needed = self.unanswered(cx);
        // An old disk may bring back a loss that has been withdrawn. So just after a start, even a
        // lost host is given the time to be heard.
        needed.retain(|&host| !cx.cell.is_lost(host) || cx.cell.may_be_alive(cx.now, host));
        needed
    }

    /// The hosts whose answer is needed and missing, including those whose loss was accepted.
    fn unanswered(&self, cx: &Context) -> BTreeSet<NodeId> {
        let Step::Asking { answers, .. } = &self.step else { return BTreeSet::new() };
        let members = self.best().map(|(.., members)| members).unwrap_or_default();
        let held = |voter: &NodeId| answers.get(voter).and_then(Option::as_ref);
        let trusted = members.voters.iter().filter_map(held).filter(|held| held.trusted).count();
        let standing = cx.wal.notes.standing(self.group);
        let is_current = self.log.as_ref().is_some_and(|log| standing.proves(log, answers));
        let trusted = trusted + usize::from(is_current && members.voters.contains(&cx.me()));

        // Any live host may know of a change of members that the others have missed.
        let alive = |host: &NodeId| cx.cell.may_be_alive(cx.now, *host);
        let mut needed: BTreeSet<_> = cx.cell.others().filter(alive).collect();
        if trusted < members.majority() {
            needed.extend(&members.voters);
        }
        // If no other replica holds anything, the group may have moved on to hosts that are down,
        // so every host must answer. Damage can destroy the list of members too, and then any host
        // may be one. If nothing at all is known of the group, there is nothing to protect, and its
        // members will get in touch.
        let is_known = !members.voters.is_empty() || self.repair.knows_of_damage();
        if is_known && members.voters.iter().all(|voter| held(voter).is_none()) {
            needed.extend(cx.cell.others());
        }
        needed.retain(|host| *host != cx.me() && !answers.contains_key(host));
        needed
    }

    /// Asks the hosts that have yet to answer, and chooses the next step once all have. Returns
    /// false if this host turns out to have no part in the group.
    fn query(&mut self, cx: &mut Context) -> bool {
        let (waiting_for, best) = (self.waiting_for(cx), self.best());
        let is_lone_founding = self.is_lone_founding(cx);
        self.after_loss = waiting_for.is_empty() && !self.unanswered(cx).is_empty();
        let Step::Asking { answers, next_ask } = &mut self.step else { return true };
        if !waiting_for.is_empty() || cx.cell.get(cx.me()).is_none() {
            if cx.now >= *next_ask {
                *next_ask = cx.now + ASK_EVERY;
                let incarnation = cx.wal.notes.host.incarnation;
                let is_outdone = best.as_ref().is_some_and(|(holder, ..)| holder.is_some());
                if is_outdone && waiting_for.iter().all(|&host| !cx.cell.may_be_alive(cx.now, host))
                {
                    cov_mark::hit!(stale_replica_waits_for_an_absent_voter);
                }
                for &host in &waiting_for {
                    let member = !is_lone_founding
                        && best.as_ref().is_some_and(|(.., members)| members.contains(host));
                    cx.out.group(
                        host,
                        self.group,
                        GroupMessage::Query { nonce: self.nonce, member, incarnation },
                    );
                }
            }
            if cx.now >= self.next_warning {
                self.next_warning = cx.now + WARN_EVERY;
                tracing::warn!(group = %self.group, ?waiting_for, "cannot recover until these hosts answer");
                if self.log.is_none() && best.is_some_and(|best| best.1 == Position::FOUNDING) {
                    // The group's founder may have abandoned it since it answered, so ask afresh.
                    self.ask_again(cx.now, cx);
                }
            }
            return true;
        }

        let is_proven = |log| cx.wal.notes.standing(self.group).proves(log, answers);
        if self.log.as_ref().is_some_and(is_proven) {
            cov_mark::hit!(disk_was_proven_current);
        }
        let terms =
            answers.values().flatten().map(|held| held.term).filter(|&term| term <= NUMBER_MAX);
        self.term = terms.fold(self.term.max(self.repair.term().min(NUMBER_MAX)), u64::max);
        let findings = Findings {
            group: self.group,
            nonce: self.nonce,
            answers,
            own: self.log.as_ref(),
            best: best.as_ref().map(|(_, last, members)| (*last, members)),
        };
        match self.repair.judge(&findings, cx) {
            Verdict::Proceed => {}
            Verdict::ProceedAfterLoss => self.after_loss = true,
            Verdict::Wait => return true,
            Verdict::Assembled(log) => {
                self.log = Some(*log);
                self.ask_again(cx.now, cx);
                return true;
            }
            Verdict::QueryAgain { at } => {
                self.ask_again(at, cx);
                return true;
            }
        }
        match best {
            _ if is_lone_founding => {
                cov_mark::hit!(forgotten_founding_dropped);
                return false;
            }
            Some((_, last, members))
                if lost_majority::is_lost(&members, &cx.cell)
                    && (self.log.is_some() || members.contains(cx.me())) =>
            {
                self.go_on_without_majority(last, cx);
            }
            Some((Some(source), at_least, members)) if members.contains(cx.me()) => {
                self.step = Step::Transferring { source, at_least, until: None };
            }
            Some((None, ..)) => self.log.take().into_iter().for_each(|log| self.adopt(log, cx)),
            // This replica was replaced while it was away. It keeps its copy until a leader
            // tells it that it is no longer a member.
            _ if self.log.is_some() => self.ask_again(cx.now + ASK_EVERY * 10, cx),
            _ => return false,
        }
        true
    }

    /// Recovers a group whose majority is lost. Of the hosts whose logs end at `best`, the lowest
    /// forces a change of members. The rest copy nothing until it has, so that no second host can
    /// come to think that the task is its own.
    fn go_on_without_majority(&mut self, best: Position, cx: &mut Context) {
        let Step::Asking { answers, .. } = &self.step else { return };
        let mut lower = answers.range(..cx.me()).flat_map(|(_, holding)| holding);
        let is_first = !lower.any(|holding| holding.last == best);
        let own = self.log.as_ref().filter(|log| is_first && log.last() == best);
        let Some(changes) = own.and_then(|log| lost_majority::changes(log, cx)) else {
            return self.ask_again(cx.now + ASK_EVERY * 2, cx);
        };
        cov_mark::hit!(members_were_forced);
        tracing::warn!(group = %self.group, ?changes, "going on without a lost majority");
        self.after_loss = true;
        self.log.take().into_iter().for_each(|log| self.adopt(log, cx));
        if let Some(log) = &mut self.log {
            lost_majority::force(log, changes);
        }
    }

    fn request_log(&mut self, cx: &mut Context) {
        let Step::Transferring { source, until, .. } = &mut self.step else { return };
        let is_late = until.is_some_and(|until| cx.now >= until);
        let is_alive = cx.cell.may_be_alive(cx.now, *source);
        if is_late && is_alive {
            cov_mark::hit!(copied_log_timed_out);
        }
        if is_late && is_alive && self.trusted && self.timeout < TRANSFER_TIMEOUT_MAX {
            // The source is the leader, so there is nobody better to ask. Try it again.
            cx.transfers.remove(&self.group);
            *until = None;
        } else if is_late || !is_alive {
            self.give_up_transfer(cx);
        } else if until.is_none() && cx.may_start_transfer() {
            cx.transfers.insert(self.group);
            *until = Some(cx.now + self.timeout);
            self.timeout = TRANSFER_TIMEOUT_MAX.min(2 * self.timeout);
            cx.out.group(*source, self.group, GroupMessage::RequestLog { nonce: self.nonce });
        }
    }

    /// Whether a disk that may be old has only the group's founding, and no answer so far has more.
    /// The others may have voted in the group and then abandoned it, so it must not be revived.
    fn is_lone_founding(&self, cx: &Context) -> bool {
        let Step::Asking { answers, .. } = &self.step else { return false };
        self.log.as_ref().is_some_and(|log| log.last() == Position::FOUNDING)
            && !cx.wal.notes.standing(self.group).current
            && answers.values().all(Option::is_none)
    }

    fn give_up_transfer(&mut self, cx: &mut Context) {
        cx.transfers.remove(&self.group);
        if self.trusted {
            // This replica's own log is still safe to vote with, and the group may need that vote.
            self.step = Step::Fetching;
        } else {
            self.ask_again(cx.now, cx);
        }
    }

    fn ask_again(&mut self, next_ask: Time, cx: &mut Context) {
        cx.transfers.remove(&self.group);
        self.repair.forget_answers();
        self.nonce = cx.rng.u64(..);
        self.step = Step::Asking { answers: BTreeMap::new(), next_ask };
    }

    fn adopt(&mut self, mut log: Log, cx: &mut Context) {
        cx.transfers.remove(&self.group);
        self.repair = Repair::default();
        // This replica may have voted in the highest term and forgotten it. So it records a vote
        // for itself in that term, which nobody counts and which stops it from voting again.
        log.hard_state.term = log.hard_state.term.max(self.term);
        if self.after_loss {
            cov_mark::hit!(recovered_after_a_loss);
            log.hard_state.term = (log.hard_state.term / TERMS_PER_ERA + 1) * TERMS_PER_ERA;
        }
        log.hard_state.vote = cx.me().0.into();
        let holders: Vec<_> = log.possible_members().all().collect();
        tracing::debug!(group = %self.group, last = ?log.last(), log.hard_state.commit, ?holders, "taking up a log");
        cx.segments.require(self.group, &log.checkpoint.segments, &holders);
        self.log = Some(log);
        self.step = Step::Fetching;
    }
}

#[cfg(test)]
mod query_tests;
