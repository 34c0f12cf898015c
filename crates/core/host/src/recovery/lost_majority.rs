//! Going on with a group after an operator has accepted the loss of most of its voters.
//!
//! Raft cannot change the members without a majority of the old ones. So the surviving replicas
//! stop and recover, and the one with the best log writes the change into it by itself. The others
//! wait until they can copy that log. This is what etcd calls forcing a new cluster.

use crate::cell::Cell;
use crate::cell::placement;
use crate::context::Context;
use crate::raft::log::{Body, Entry, HardState, Log};
use crate::raft::members::Change;
use crate::raft::position::{Position, TERMS_PER_ERA};
use crate::recovery::survey::{BestLog, Survey};
use ironfield_protocol::NodeId;

/// The fewest voters that a group may be left with. With one, a turn would be delivered from a
/// single disk, against P1 (saved before seen).
const VOTERS_MIN: usize = 2;

/// Whether the voters that are not lost are too few ever to elect a leader.
pub fn is_lost(voters: &[NodeId], cell: &Cell) -> bool {
    voters.iter().filter(|&&voter| !cell.is_lost(voter)).count() <= voters.len() / 2
}

/// The same for the best log of a survey. A promotion helps only if one of that log's holders knows it
/// to be committed, since it would take a leader to commit it.
pub fn is_lost_for(survey: &Survey, best: BestLog, cell: &Cell) -> bool {
    let mut holders = survey.holdings().filter(|(_, held)| held.last == best.last);
    is_lost(&best.members.voters, cell)
        || holders.all(|(_, held)| is_lost(&held.committed_voters, cell))
}

/// The changes that leave the group with this host, any other surviving voters, and if need be a
/// spare host. `None` while there is no such host.
pub fn changes(log: &Log, cx: &mut Context) -> Option<Vec<Change>> {
    let mut committed = log.clone();
    committed.hard_state.commit = log.last().index;
    let members = committed.possible_members();
    let lost: Vec<_> = members.all().filter(|&host| cx.cell.is_lost(host)).collect();
    let mut voters = members.voters.clone();
    voters.retain(|voter| !lost.contains(voter));
    if !voters.contains(&cx.me()) {
        voters.push(cx.me());
    }
    if voters.len() < VOTERS_MIN {
        voters.push(placement::spare(&cx.cell, cx.now, &mut cx.rng, &voters, |_| ())?);
    }
    let mut changes = Vec::new();
    for host in voters.into_iter().filter(|voter| !members.voters.contains(voter)) {
        changes.extend([
            Change::AddLearner(host, cx.cell.incarnation_of(host)),
            Change::Promote(host, cx.cell.register.incarnations.clone()),
        ]);
    }
    // The second removal ends the wait for a host that is leaving.
    changes.extend(lost.into_iter().flat_map(|host| [Change::Remove(host), Change::Remove(host)]));
    Some(changes)
}

/// Appends `changes` in the log's term, which must be the first of a new era, and commits the whole
/// log. Its last entries may have been delivered, so none can be dropped. But they may be on
/// this disk alone: see [`is_unconfirmed`].
pub fn force(log: &mut Log, changes: Vec<Change>) {
    let (term, last) = (log.hard_state.term, log.last().index);
    let entry =
        |(index, change)| Entry { at: Position { term, index }, body: Body::Members(change) };
    let entries: Vec<_> = (last + 1..).zip(changes).map(entry).collect();
    let hard_state = HardState { commit: last + entries.len() as u64, ..log.hard_state };
    assert!(log.append(hard_state, entries), "the changes follow the log's last entry");
}

/// Whether the log was committed by [`force`], and no leader has committed anything since. Until
/// one has, its last turns may be on one disk only, so they are not relayed and stay in the log.
pub fn is_unconfirmed(log: &Log) -> bool {
    // No leader is ever elected in the first term of an era.
    log.get(log.hard_state.commit).is_some_and(|entry| entry.at.term.is_multiple_of(TERMS_PER_ERA))
}
