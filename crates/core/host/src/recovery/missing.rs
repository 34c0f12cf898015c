//! Whether something that was committed may be on none of the disks that answered a survey.
//!
//! Like the rest of the survey this reads no state of the host, and the model checker runs it.

use crate::cell::incarnation::Incarnation;
use crate::raft::position::Position;
use crate::recovery::answer::Answer;
use crate::recovery::damage::Extent;
use crate::recovery::survey::{BestLog, Survey};
use ironfield_protocol::NodeId;
use std::collections::{BTreeMap, BTreeSet};

/// No entry is committed until this many replicas have saved it, in a group of three or four.
pub const COPIES_TO_COMMIT: usize = 2;

impl Survey {
    /// Whether the group must stand still, unless a better log is found or an operator seals it.
    pub fn may_lack_a_committed_entry(&self) -> bool {
        let best = self.best();
        if best.is_some_and(|best| self.is_vouched_for(best)) {
            return false;
        }
        let (last, mut damaged) = (best.map(|best| best.last).unwrap_or_default(), self.damaged());
        let holders = self.holdings().map(|(host, _)| host);
        let copies: BTreeSet<_> = holders.chain(damaged.keys().copied()).collect();
        if let Some(best) = best {
            dismiss_doubts_of_learners(best, &copies, &mut damaged);
        }
        self.known_commit() > last
            || may_be_short(best, &damaged)
            || copies.len() == 1 && damaged.values().any(|only| is_last_copy_short(only, last))
    }

    /// Whether some disk shows that the group was bootstrapped, and none that it ever saved anything.
    pub fn shows_only_a_bootstrap(&self) -> bool {
        let damaged = self.damaged();
        self.best().is_none()
            && self.known_commit() == Position::default()
            && damaged.values().all(is_empty)
            && damaged.values().any(|extent| extent.last >= Position::BOOTSTRAP)
    }

    /// The extents of the replicas whose disks have lost something that still matters. A voter that has not
    /// answered is among them, since it may have come any distance.
    pub fn damaged(&self) -> BTreeMap<NodeId, Extent> {
        let damage = |(&host, answer): (&NodeId, &Answer)| {
            // A host's doubt ends, but a group that was out of sight until then may still count on it.
            let is_forgotten = answer.holding.is_none()
                && self
                    .invited(host)
                    .is_some_and(|it| it < answer.owned_up.max(answer.past.horizon()));
            let mut extent = answer.damage.or(is_forgotten.then_some(Extent::UNKNOWN))?;
            extent.open_ended &= !self.is_past_its_doubt(host, answer);
            if extent.last == Position::default() {
                extent = extent.open_ended.then_some(Extent::UNKNOWN)?;
            }
            Some((host, extent))
        };
        let voters = self.best().into_iter().flat_map(|best| &best.members.voters);
        let unheard = voters.filter(|voter| !self.answers.contains_key(voter));
        let unheard = unheard.map(|&voter| (voter, Extent::UNKNOWN));
        self.answers.iter().filter_map(damage).chain(unheard).collect()
    }

    /// Whether all that this host's disk has forgotten is from before its replica was invited.
    fn is_past_its_doubt(&self, host: NodeId, answer: &Answer) -> bool {
        self.invited(host)
            .is_some_and(|it| it == answer.incarnation || answer.sound_since.contains(&it))
    }

    /// The incarnation of that host which the best log has invited.
    fn invited(&self, host: NodeId) -> Option<Incarnation> {
        Some(self.best()?.members.invitations.get(&host)?.incarnation)
    }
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

/// Whether an entry beyond the best intact log may have been committed.
///
/// No majority is current here, so a replica that shows less may be on an old disk that nobody has
/// found out. An entry that one replica is known to have lost may have had its second copy there.
/// One replica that merely cannot tell is no sign of a loss, or no wiped disk could be replaced
/// after a power cut.
fn may_be_short(best: Option<BestLog>, damaged: &BTreeMap<NodeId, Extent>) -> bool {
    // If no disk has a checkpoint, everything but the group's bootstrap is lost.
    let last = best.map_or(Position::BOOTSTRAP, |best| best.last);
    let in_doubt = damaged.iter().filter(|&(&host, extent)| {
        extent.open_ended && best.is_none_or(|best| best.members.contains(host))
    });
    damaged.values().any(|extent| extent.last > last && !(best.is_none() && is_empty(extent)))
        || in_doubt.count() >= COPIES_TO_COMMIT
}

/// The entry after a group's bootstrap only opens the first leader's term, and so holds nothing.
fn is_empty(extent: &Extent) -> bool {
    extent.last.index <= Position::BOOTSTRAP.index + 1 && extent.commit <= Position::BOOTSTRAP.index
}

/// Whether the only copy of a log may lack a committed entry. A group that has committed anything
/// had a second copy. So here the replicas that hold nothing cannot be believed: one of them has
/// lost it.
fn is_last_copy_short(only: &Extent, intact_to: Position) -> bool {
    let is_short = only.commit > Position::BOOTSTRAP.index && only.may_exceed(intact_to);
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
        may_be_short(Some(best(&members())), &damaged)
    }

    #[test]
    fn a_missing_entry_is_given_up_only_if_it_cannot_have_been_committed() {
        let (made_good, one_more) = (reached(at(2, 10), 10), reached(at(2, 11), 10));
        let unknown = Extent { open_ended: true, ..reached(at(2, 4), 4) };
        assert!(!must_wait(&[(1, made_good), (2, made_good), (3, made_good)]));
        assert!(must_wait(&[(1, one_more), (2, made_good)]), "host 2 or 3 may be on a backup");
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
        assert!(!is_last_copy_short(&reached(at(2, 2), 1), Position::BOOTSTRAP));
    }

    #[test]
    fn with_no_checkpoint_left_only_a_group_that_saved_nothing_is_given_up() {
        let alone = |extent| may_be_short(None, &[(NodeId(1), extent)].into());
        assert!(!alone(reached(Position::BOOTSTRAP, 1)));
        assert!(!alone(reached(at(2, 2), 1)));
        assert!(alone(reached(at(2, 3), 1)));
        assert!(alone(reached(at(2, 2), 2)));
    }
}
