//! Recovery when disks have lost parts of a log: protocol-aware recovery (Alagappan et al.,
//! FAST 2018). [journal/repair.md](../../../journal/repair.md) has the argument in full.
//!
//! A damaged replica answers a survey with the intact start of its log, and with the
//! [`Extent`] that the log really had. If no intact log reaches that far, the recovering replica
//! gathers what every disk has left and assembles the longest log that it can. What is still
//! missing then is given up only if it cannot have been committed. Otherwise the group waits, for a
//! host that has the piece or for an operator to seal it.

use crate::context::Context;
use crate::raft::log::Log;
use crate::raft::position::Position;
use crate::recovery::damage::{CheckpointPieces, Damage, Extent, Pieces, Remains};
use crate::recovery::survey::Survey;
use crate::wire::GroupMessage;
use ironfield_protocol::{GroupId, NodeId, Time};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// The first timeout for gathering pieces. It starts short because the first large message after a
/// start is often lost, and then doubles.
const GATHER_TIMEOUT_MIN: Duration = Duration::from_millis(500);
const GATHER_TIMEOUT_MAX: Duration = Duration::from_secs(8);

/// How often a group that waits for a missing piece looks for it again.
const SEARCH_EVERY: Duration = Duration::from_secs(5);

/// A survey that has all its answers.
pub struct Findings<'a> {
    pub group: GroupId,
    pub nonce: u64,
    pub survey: &'a Survey,
    pub own: Option<&'a Log>,
}

/// What recovery should do about the damage that its survey found.
pub enum Verdict {
    /// The best intact log has every entry that may have been committed.
    Proceed,
    Wait,
    /// The pieces make a better log than any disk had. It may have other members, who must be
    /// asked.
    Assembled(Box<Log>),
    AskAgain {
        at: Time,
    },
}

/// The hosts whose remains are wanted, and how long they have.
struct Gathering {
    hosts: BTreeSet<NodeId>,
    until: Time,
}

/// The pieces of all the group's disks.
#[derive(Default)]
struct Collection {
    logs: Vec<Log>,
    pieces: Pieces,
    checkpoints: CheckpointPieces,
    extents: Vec<Extent>,
}

impl Collection {
    fn take(&mut self, log: Option<Log>, damage: Option<Damage>) {
        if let Some(log) = log {
            self.pieces.add_log(&log);
            self.checkpoints.add_log(&log);
            self.extents.push(Extent::of(&log));
            self.logs.push(log);
        }
        if let Some(Damage { extent, pieces, checkpoints }) = damage {
            self.checkpoints.merge(checkpoints);
            self.pieces.merge(pieces);
            self.extents.push(extent);
        }
    }

    fn assemble(mut self) -> Option<Log> {
        self.logs.extend(self.checkpoints.assemble());
        let mut log = self.pieces.assemble(&self.logs)?;
        for extent in &self.extents {
            log.hard_state.term = log.hard_state.term.max(extent.term);
            // A commit index applies only to the log that it was saved with.
            if log.contains(extent.last) {
                log.hard_state.commit =
                    log.hard_state.commit.max(extent.commit.min(extent.last.index));
            }
        }
        Some(log)
    }
}

/// The part of a replica's recovery that deals with damaged logs.
#[derive(Default)]
pub struct Repair {
    /// The damage to this replica's own log. It is kept, on disk too, until the replica has a log
    /// that repairs it.
    damage: Option<Damage>,
    /// The latest entry that the tombstones of earlier surveys showed to be committed.
    known_commit: Position,
    gathering: Option<Gathering>,
    /// The remains that have come and are still unused. Those that missed one gathering serve the next.
    arrived: BTreeMap<NodeId, Remains>,
    timeout: Duration,
    blocked: bool,
}

impl Repair {
    pub fn new(damage: Option<Damage>) -> Repair {
        Repair { damage, ..Repair::default() }
    }

    pub fn damage(&self) -> Option<&Damage> {
        self.damage.as_ref()
    }

    /// Whether the last search found that something which may have been committed is on no disk.
    pub fn is_blocked(&self) -> bool {
        self.blocked
    }

    pub fn forget_answers(&mut self) {
        self.gathering = None;
    }

    pub fn on_remains(&mut self, from: NodeId, remains: Remains) {
        self.arrived.insert(from, remains);
    }

    /// Decides whether the best intact log is good enough, gathering pieces from the peers first if
    /// it may not be.
    pub fn judge(&mut self, findings: &Findings, cx: &mut Context) -> Verdict {
        let survey = findings.survey;
        if survey.best().is_some_and(|best| survey.is_vouched_for(best)) {
            self.blocked = false;
            return Verdict::Proceed;
        }
        let best = survey.best().map(|best| best.last).unwrap_or_default();
        let damaged = survey.damaged();
        if !damaged.is_empty()
            && survey.may_lack_a_committed_entry()
            && let Some(verdict) = self.gather(findings, best, &damaged, cx)
        {
            return verdict;
        }
        if survey.known_commit() > best.max(self.known_commit) {
            // The logs may only have been described before that entry was written.
            self.known_commit = survey.known_commit();
            return Verdict::AskAgain { at: cx.now };
        }
        // Should such a group have had matches after all, no disk has their turns, and their ids keep them from being denied.
        let is_abandoned = survey.shows_only_a_founding()
            && cx.cell.stands_by(findings.group)
            && cx.cell.last_leader(findings.group).is_none();
        self.blocked = survey.may_lack_a_committed_entry() && !is_abandoned;
        if !self.blocked {
            Verdict::Proceed
        } else {
            cov_mark::hit!(log_lost_on_every_disk);
            tracing::error!(group = %findings.group, ?best, ?damaged, "part of the log is on no disk; the group's matches are stalled");
            Verdict::AskAgain { at: cx.now + SEARCH_EVERY }
        }
    }

    /// Collects every replica's remains and tries to assemble them. Returns `None` once they are
    /// all in and make no log that goes beyond `best`.
    fn gather(
        &mut self,
        findings: &Findings,
        best: Position,
        damaged: &BTreeMap<NodeId, Extent>,
        cx: &mut Context,
    ) -> Option<Verdict> {
        let Some(gathering) = &self.gathering else {
            let timeout = (2 * self.timeout).clamp(GATHER_TIMEOUT_MIN, GATHER_TIMEOUT_MAX);
            if cx.start_transfer(findings.group, cx.now + timeout) {
                self.timeout = timeout;
                self.begin_gathering(findings, cx);
            }
            return Some(Verdict::Wait);
        };
        let is_complete = gathering.hosts.iter().all(|host| self.arrived.contains_key(host));
        if !is_complete && cx.now < gathering.until {
            return Some(Verdict::Wait);
        }
        cx.transfers.release(findings.group);
        if !is_complete {
            return Some(Verdict::AskAgain { at: cx.now });
        }
        let mut collection = Collection::default();
        if findings.survey.answers[&cx.me()].has_remains() {
            collection.take(findings.own.cloned(), self.damage.clone());
        }
        for remains in std::mem::take(&mut self.arrived).into_values() {
            collection.take(remains.intact.and_then(Log::from_image), remains.damage);
        }
        // Another replica may have assembled the same log since it answered. That does no harm.
        let log = collection.assemble().filter(|log| log.last() > best)?;
        cov_mark::hit!(log_assembled_from_pieces);
        tracing::info!(group = %findings.group, from = ?best, to = ?log.last(), "repaired the log from the pieces on several disks");
        // The replica keeps its damage: an assembled log does not tell it any more about what it
        // once held.
        let own = damaged.get(&cx.me()).map(|&extent| Damage { extent, ..Damage::default() });
        self.damage = self.damage.take().or(own);
        if let (Some(damage), Some(replaced)) = (&mut self.damage, findings.own) {
            damage.pieces.add_log(replaced);
        }
        Some(Verdict::Assembled(Box::new(log)))
    }

    fn begin_gathering(&mut self, findings: &Findings, cx: &mut Context) {
        let others = findings.survey.answers.iter().filter(|(host, _)| **host != cx.me());
        let hosts: BTreeSet<_> =
            others.filter(|(_, answer)| answer.has_remains()).map(|(&host, _)| host).collect();
        for &host in hosts.iter().filter(|host| !self.arrived.contains_key(host)) {
            cx.out.group(host, findings.group, GroupMessage::Gather { nonce: findings.nonce });
        }
        self.gathering = Some(Gathering { hosts, until: cx.now + self.timeout });
    }
}
