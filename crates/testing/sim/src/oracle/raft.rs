//! Raft's safety invariants, checked across restarts and damaged disks.
//!
//! The other checks see only what clients see, and a bug in consensus reaches a client only if
//! several more rare things happen. These watch the messages between hosts and each replica's log,
//! so they fail at the first wrong step:
//!
//! - A host votes for one candidate in a term, and a term has one leader.
//! - Replicas agree on every committed entry, and a new leader has them all.
//! - A replica that takes part again has forgotten no vote, and no committed entry that it
//!   acknowledged: P19 (stale nodes wait).

use super::{Verdict, require, widen};
use crate::machine::node;
use ironfield_core_host::inspect::{ActiveReplica, Entry, Kind, Log, Position, RaftMessage};
use ironfield_protocol::{GroupId, NodeId, Time};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

/// Everything that has been seen of every group.
#[derive(Default)]
pub struct Raft {
    histories: BTreeMap<GroupId, History>,
    /// Every group that was founded as the cell's key group.
    pub key_groups: BTreeSet<GroupId>,
    /// The hosts that have had two processes. The superseded one goes on voting and acknowledging, to
    /// peers that must ignore it, so for these hosts only the outcomes are checked.
    pub twins: BTreeSet<NodeId>,
}

#[derive(Default)]
struct History {
    leaders: BTreeMap<u64, NodeId>,
    /// Whom each host voted for in each term.
    votes: BTreeMap<(NodeId, u64), NodeId>,
    /// Each host's newest acknowledgement: the leader's term, and the index up to which it matched.
    acknowledged: BTreeMap<NodeId, Position>,
    /// The committed entries by index, each with the term of the replica that first saw it
    /// committed, and the time.
    committed: BTreeMap<u64, (Entry, u64, Time)>,
    /// From the commit of the first entry that has been lost, until the group last went on without one.
    lost_time: Option<RangeInclusive<Time>>,
}

/// How far the active replicas of one process have been checked: each one's commit index.
#[derive(Default)]
pub struct Checked(BTreeMap<GroupId, u64>);

impl Raft {
    fn history(&mut self, group: GroupId) -> &mut History {
        self.histories.entry(group).or_default()
    }

    pub fn lost_time(&self, group: GroupId) -> Option<RangeInclusive<Time>> {
        self.histories.get(&group)?.lost_time.clone()
    }

    pub fn on_sealed(&mut self, group: GroupId, commit: u64, now: Time) {
        let history = self.history(group);
        if let Some((_, &(.., since))) = history.committed.range(commit + 1..).next() {
            widen(&mut history.lost_time, since..=now);
        }
    }

    /// Drops the votes and acknowledgements that backups have made the group's hosts forget.
    pub fn forget_votes(&mut self, group: GroupId) {
        let history = self.history(group);
        (history.leaders, history.votes, history.acknowledged) = Default::default();
    }

    pub fn on_sent(
        &mut self,
        from: NodeId,
        to: NodeId,
        group: GroupId,
        message: &RaftMessage,
    ) -> Verdict {
        let term = message.term;
        match (message.kind, message.reject) {
            _ if self.twins.contains(&from) => Ok(()),
            (Kind::Vote, None) => self.history(group).on_vote(from, term, to),
            (Kind::Appended, None) => {
                let newest = self.history(group).acknowledged.entry(from).or_default();
                *newest = Position { term, index: message.at.index }.max(*newest);
                Ok(())
            }
            _ => Ok(()),
        }
    }

    /// Checks one replica at the end of an iteration of its host's loop.
    pub fn check(
        &mut self,
        machine: usize,
        replica: &ActiveReplica,
        checked: &mut Checked,
        now: Time,
    ) -> Verdict {
        let (host, ActiveReplica { group, leads, log, .. }) = (node(machine), *replica);
        let known_commit = checked.0.insert(group, log.hard_state.commit);
        if known_commit.is_none() && log.checkpoint.key_group {
            self.key_groups.insert(group);
        }
        let has_twin = self.twins.contains(&host);
        let history = self.history(group);
        let is_back = known_commit.is_none() && !has_twin;
        let memory = if is_back { history.check_memory(host, log) } else { Ok(()) };
        let leader = if leads { history.check_leader(host, log, now) } else { Ok(()) };
        memory.and(leader).and(history.check_commits(host, log, known_commit.unwrap_or(0), now))
    }
}

impl History {
    fn on_vote(&mut self, voter: NodeId, term: u64, candidate: NodeId) -> Verdict {
        let first = *self.votes.entry((voter, term)).or_insert(candidate);
        require("raft", first == candidate, || {
            format!("node {voter} voted for both {first} and {candidate} in term {term}")
        })
    }

    fn check_leader(&mut self, host: NodeId, log: &Log, now: Time) -> Verdict {
        let term = log.hard_state.term;
        if let Some(other) = self.leaders.insert(term, host) {
            let both = || format!("nodes {other} and {host} both led in term {term}");
            return require("raft", other == host, both);
        }
        let earlier = self.committed.values().rev().filter(|(_, known_in, _)| *known_in < term);
        let lacking = earlier.take_while(|it| !holds(log, &it.0)).last().map(|it| it.0.at);
        lacking.into_iter().for_each(|at| self.lose_from(at.index, now));
        self.on_vote(host, term, host)?;
        require("raft", lacking.is_none(), || {
            format!("node {host} leads in term {term} without the committed {lacking:?}")
        })
    }

    fn check_commits(&mut self, host: NodeId, log: &Log, after: u64, now: Time) -> Verdict {
        let indexes = after.max(log.base().index) + 1..=log.hard_state.commit;
        let mut verdict = Ok(());
        for entry in indexes.filter_map(|index| log.get(index)) {
            if let Some((first, ..)) =
                self.committed.get(&entry.at.index).filter(|it| it.0 != *entry)
            {
                verdict = require("raft", false, || {
                    format!("node {host} committed {:?} in place of {:?}", entry.at, first.at)
                });
                self.lose_from(entry.at.index, now);
            }
            let first = || (entry.clone(), log.hard_state.term, now);
            self.committed.entry(entry.at.index).or_insert_with(first);
        }
        verdict
    }

    /// Notes that the group goes on without these committed entries. That ends the run, unless backups explain it.
    fn lose_from(&mut self, index: u64, now: Time) {
        if let Some((_, (.., since))) = self.committed.split_off(&index).pop_first() {
            widen(&mut self.lost_time, since..=now);
        }
    }

    /// Checks that a replica that has just begun to take part, after a start, has forgotten
    /// nothing.
    fn check_memory(&self, host: NodeId, log: &Log) -> Verdict {
        let last_vote = self.votes.range((host, 0)..=(host, u64::MAX)).next_back();
        // A candidate that has left the group is not asked, and can win nothing.
        let last_vote =
            last_vote.filter(|(_, candidate)| log.possible_members().contains(**candidate));
        if let Some((&(_, term), &candidate)) = last_vote {
            let is_spent =
                [candidate, host].iter().any(|to| u64::from(to.0) == log.hard_state.vote);
            require(
                "P19",
                log.hard_state.term > term || (log.hard_state.term == term && is_spent),
                || {
                    format!(
                        "node {host} voted in term {term}, and is back with {:?}",
                        log.hard_state
                    )
                },
            )?;
        }
        let Some(acknowledged) = self.acknowledged.get(&host) else { return Ok(()) };
        let newest = self.committed.range(..=acknowledged.index).next_back();
        match newest.filter(|(_, (entry, ..))| entry.at.term == acknowledged.term) {
            Some((_, (entry, ..))) => require("P19", holds(log, entry), || {
                format!("node {host} acknowledged {:?}, and is back without it", entry.at)
            }),
            None => Ok(()),
        }
    }
}

/// Whether the log has this entry, or has compacted it away.
fn holds(log: &Log, entry: &Entry) -> bool {
    entry.at.index <= log.base().index || log.get(entry.at.index) == Some(entry)
}
