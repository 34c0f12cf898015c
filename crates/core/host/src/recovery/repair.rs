//! Recovery when disks have lost parts of a log: protocol-aware recovery (Alagappan et al.,
//! FAST 2018). [journal/repair.md](../../../journal/repair.md) has the argument in full.
//!
//! A damaged replica answers a survey with the intact start of its log, and with the
//! [`Extent`] that the log really had. If no intact log reaches that far, the recovering replica
//! gathers what every disk has left and assembles the longest log that it can. What is still
//! missing then is given up only if it cannot have been committed. Otherwise the group waits, for a
//! host that has the piece or for an operator to accept the loss.

use crate::context::Context;
use crate::raft::log::Log;
use crate::raft::position::{Position, TERMS_PER_ERA, era};
use crate::recovery::damage::{Damage, Extent, Pieces, Remains};
use crate::recovery::survey::{BestLog, Survey};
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

/// No entry is committed until this many replicas have saved it, in a group of three or four.
const COPIES_TO_COMMIT: usize = 2;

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
    /// The best log may lack committed entries, and an operator has accepted that.
    ProceedAfterLoss,
    Wait,
    /// The pieces make a better log than any disk had. It may have other members, who must be
    /// asked.
    Assembled(Box<Log>),
    AskAgain {
        at: Time,
    },
}

/// The pieces that have been collected from the group's disks so far.
struct Gathering {
    awaited: BTreeSet<NodeId>,
    until: Time,
    logs: Vec<Log>,
    pieces: Pieces,
    extents: Vec<Extent>,
}

impl Gathering {
    fn take(&mut self, log: Option<Log>, damage: Option<Damage>) {
        if let Some(log) = log {
            self.pieces.add_log(&log);
            self.extents.push(Extent::of(&log));
            self.logs.push(log);
        }
        if let Some(Damage { extent, pieces }) = damage {
            self.pieces.merge(pieces);
            self.extents.push(extent);
        }
    }

    fn assemble(&self) -> Option<Log> {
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
    timeout: Duration,
    blocked: bool,
    loss_accepted: bool,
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

    pub fn accept_loss(&mut self) {
        self.loss_accepted = true;
    }

    pub fn forget_answers(&mut self) {
        self.gathering = None;
    }

    pub fn on_remains(&mut self, from: NodeId, remains: Remains) {
        if let Some(gathering) = &mut self.gathering
            && gathering.awaited.remove(&from)
        {
            gathering.take(remains.intact.and_then(Log::from_image), remains.damage);
        }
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
        let mut damaged = damaged(survey);
        if damaged.values().any(|extent| extent.last > best)
            && let Some(verdict) = self.gather(findings, best, &damaged, cx)
        {
            return verdict;
        }
        let has_moved_on = survey.known_commit() > best;
        if has_moved_on && survey.known_commit() > self.known_commit {
            // The logs may only have been described before that entry was written.
            self.known_commit = survey.known_commit();
            return Verdict::AskAgain { at: cx.now };
        }
        let holders = survey.holdings().map(|(host, _)| host);
        let copies: BTreeSet<_> = holders.chain(damaged.keys().copied()).collect();
        if let Some(best) = survey.best() {
            dismiss_doubts_of_learners(best, &copies, &mut damaged);
        }
        self.blocked = has_moved_on
            || may_lack_a_committed_entry(survey.best(), &damaged)
            || copies.len() == 1 && damaged.values().any(|only| is_last_copy_short(only, best));
        if !self.blocked {
            Verdict::Proceed
        } else if self.loss_accepted {
            cov_mark::hit!(loss_of_log_accepted);
            tracing::warn!(group = %findings.group, ?best, "going on without the lost part of the log");
            self.blocked = false;
            Verdict::ProceedAfterLoss
        } else {
            cov_mark::hit!(log_lost_on_every_disk);
            tracing::error!(group = %findings.group, ?best, ?damaged, "part of the log is on no disk; the group's matches stand still");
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
        let is_complete = gathering.awaited.is_empty();
        if !is_complete && cx.now < gathering.until {
            return Some(Verdict::Wait);
        }
        cx.transfers.release(findings.group);
        if !is_complete {
            return Some(Verdict::AskAgain { at: cx.now });
        }
        // Another replica may have assembled the same log since it answered. That does no harm.
        let log = gathering.assemble().filter(|log| log.last() > best)?;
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
        let awaited: BTreeSet<_> =
            others.filter(|(_, answer)| answer.has_remains()).map(|(&host, _)| host).collect();
        for &host in &awaited {
            cx.out.group(host, findings.group, GroupMessage::Gather { nonce: findings.nonce });
        }
        let (logs, pieces, extents) = Default::default();
        let mut gathering =
            Gathering { awaited, until: cx.now + self.timeout, logs, pieces, extents };
        gathering.take(findings.own.cloned(), self.damage.clone());
        self.gathering = Some(gathering);
    }
}

/// The extents of the damaged replicas. Damage from before an accepted loss no longer counts.
fn damaged(survey: &Survey) -> BTreeMap<NodeId, Extent> {
    let term = survey.log_term();
    // A host that has lost all trace of the group cannot say in which era. Its doubt is set aside
    // while an accepted loss is the last thing that has happened, before any election. Nor can it
    // have held a group that a running host has only just founded.
    let is_new_era = term > 0 && term.is_multiple_of(TERMS_PER_ERA);
    let is_new_group =
        survey.holdings().any(|(_, held)| held.has_taken_part && held.last == Position::FOUNDING);
    let counts = |extent: &Extent| match *extent {
        Extent::UNKNOWN => !is_new_era && !is_new_group,
        _ => era(extent.term) >= era(term),
    };
    let answers = survey.answers.iter();
    answers.filter_map(|(&host, answer)| Some((host, answer.damage.filter(counts)?))).collect()
}

/// Sets aside the damage of learners that merely cannot tell how far they had come, if a majority
/// of the voters have undamaged logs. `copies` are the hosts that have a log, damaged or not.
///
/// A learner's copy commits nothing until its promotion is committed, and one of that majority
/// would then have the promotion in its log. Without such a majority the promotion may itself be
/// lost, so the doubt stands. A learner that is known to have come further always counts.
fn dismiss_doubts_of_learners(
    BestLog { last, members, .. }: BestLog,
    copies: &BTreeSet<NodeId>,
    damaged: &mut BTreeMap<NodeId, Extent>,
) {
    let is_intact = |voter: &&NodeId| copies.contains(voter) && !damaged.contains_key(voter);
    if members.voters.iter().filter(is_intact).count() >= members.majority() {
        damaged.retain(|host, extent| !members.learners.contains(host) || extent.last > last);
    }
}

/// Whether an entry beyond the best intact log was committed, or may have been.
///
/// A replica that holds nothing and shows no damage is believed, because it cannot be told from one
/// that has yet to join. If it did hold more, the commit index of a damaged replica shows that.
fn may_lack_a_committed_entry(best: Option<BestLog>, damaged: &BTreeMap<NodeId, Extent>) -> bool {
    // If no disk has a checkpoint, everything but the group's founding is lost.
    let last = best.map_or(Position::FOUNDING, |best| best.last);
    let is_member = |host, extent: &Extent| {
        best.map_or(*extent != Extent::UNKNOWN, |best| best.members.contains(host))
    };
    let was_committed = |extent: &Extent| extent.last > last && extent.commit > last.index;
    let holders = damaged
        .iter()
        .filter(|&(&host, extent)| is_member(host, extent) && extent.may_exceed(last));
    damaged.values().any(was_committed) || holders.count() >= COPIES_TO_COMMIT
}

/// Whether the only copy of a log may lack a committed entry. A group that has committed anything
/// had a second copy. So here the replicas that hold nothing cannot be believed: one of them has
/// lost it.
fn is_last_copy_short(only: &Extent, intact_to: Position) -> bool {
    let is_short = only.commit > Position::FOUNDING.index && only.may_exceed(intact_to);
    if is_short {
        cov_mark::hit!(last_copy_of_a_log_is_damaged);
    }
    is_short
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::raft::consensus::rig::{at, members};
    use crate::raft::members::Members;

    fn best(members: &Members) -> BestLog<'_> {
        BestLog { holder: NodeId(3), last: at(2, 10), members }
    }

    fn reached(last: Position, commit: u64) -> Extent {
        Extent { term: last.term, last, commit, open_ended: false }
    }

    /// Whether recovery must wait, given this damage. Hosts 1 to 3 are the members, and the best
    /// log ends at index 10 of term 2.
    fn must_wait(damaged: &[(u32, Extent)]) -> bool {
        let damaged = damaged.iter().map(|&(host, extent)| (NodeId(host), extent)).collect();
        may_lack_a_committed_entry(Some(best(&members())), &damaged)
    }

    #[test]
    fn a_missing_entry_is_given_up_only_if_it_cannot_have_been_committed() {
        let (made_good, one_more) = (reached(at(2, 10), 10), reached(at(2, 11), 10));
        let unknown = Extent { open_ended: true, ..reached(at(2, 4), 4) };
        assert!(!must_wait(&[(1, made_good), (2, made_good), (3, made_good)]));
        assert!(!must_wait(&[(1, one_more), (2, made_good)]));
        assert!(!must_wait(&[(1, unknown), (2, made_good)]));
        assert!(must_wait(&[(1, one_more), (2, one_more)]));
        assert!(must_wait(&[(1, one_more), (2, unknown)]));
        assert!(must_wait(&[(1, unknown), (2, unknown)]));
        assert!(!must_wait(&[(1, unknown), (4, unknown)]), "host 4 has been replaced");
    }

    #[test]
    fn only_a_learners_doubt_is_dismissed_and_only_by_a_majority_of_undamaged_voters() {
        let members = Members { learners: vec![NodeId(4)], ..members() };
        let remaining = |voters: &[u32], learner| {
            let voters = voters.iter().map(|&host| (NodeId(host), Extent::UNKNOWN));
            let mut damaged = voters.chain([(NodeId(4), learner)]).collect();
            dismiss_doubts_of_learners(best(&members), &members.all().collect(), &mut damaged);
            damaged.into_keys().map(|host| host.0).collect::<Vec<_>>()
        };
        assert_eq!(remaining(&[1], Extent::UNKNOWN), [1]);
        assert_eq!(remaining(&[1, 2], Extent::UNKNOWN), [1, 2, 4]);
        assert_eq!(remaining(&[1], reached(at(2, 11), 10)), [1, 4]);
    }

    #[test]
    fn one_replica_that_knows_of_a_commit_outweighs_two_that_look_sound() {
        assert!(must_wait(&[(1, reached(at(2, 11), 11))]));
    }

    #[test]
    fn the_lost_tail_of_the_only_copy_may_have_been_committed_with_a_copy_that_is_gone() {
        assert!(is_last_copy_short(&reached(at(3, 25), 23), at(2, 24)));
        assert!(!is_last_copy_short(&reached(at(2, 24), 23), at(2, 24)));
        assert!(!is_last_copy_short(&reached(at(2, 2), 1), Position::FOUNDING));
    }

    #[test]
    fn with_no_checkpoint_left_only_a_group_that_saved_nothing_is_given_up() {
        let alone = |extent| may_lack_a_committed_entry(None, &[(NodeId(1), extent)].into());
        assert!(!alone(reached(at(2, 2), 1)));
        assert!(alone(reached(at(2, 2), 2)));
    }
}
