//! Puts together what the hosts say of each group.

use crate::evidence::Evidence;
use ironfield_core_host::{GroupView, Role};
use ironfield_protocol::api::GroupStatus;
use ironfield_protocol::{GroupId, MatchId, NodeId};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// With this many current voters, a majority of them is left when one is taken away.
pub const CURRENT_VOTERS_MIN: usize = 3;

/// A running host whose API has not answered this long after the start is not waited for.
const PEERS_ANSWER_WITHIN: Duration = Duration::from_secs(10);

/// What the hosts that hold one group say of it. There is at least one view.
pub struct Group<'a> {
    pub views: BTreeMap<NodeId, &'a GroupView>,
}

impl<'a> Group<'a> {
    pub fn all(evidence: &'a Evidence) -> impl Iterator<Item = Group<'a>> {
        let mut groups: BTreeMap<GroupId, BTreeMap<_, _>> = BTreeMap::new();
        for (host, core) in evidence.cores() {
            for view in &core.groups {
                groups.entry(view.id).or_default().insert(host, view);
            }
        }
        groups.into_values().map(|views| Group { views })
    }

    /// The view of the latest term, which is its leader's if it has one.
    pub fn newest(&self) -> (NodeId, &'a GroupView) {
        let rank = |view: &GroupView| (view.term, view.role == Role::Leader);
        let newest = self.views.iter().max_by_key(|(_, view)| rank(view));
        newest.map(|(&host, &view)| (host, view)).expect("a group is known from a view")
    }

    pub fn leader(&self) -> Option<NodeId> {
        let (host, view) = self.newest();
        (view.role == Role::Leader).then_some(host)
    }

    /// A replica is current if it says that it takes part in the latest term, and the leader says
    /// that it keeps up. Either word alone may be from before a restart of the other.
    fn is_current(&self, host: NodeId) -> bool {
        let (_, newest) = self.newest();
        let takes_part =
            |view: &&GroupView| view.role != Role::Recovering && view.term == newest.term;
        let lags = newest.role == Role::Leader && newest.waiting_for.contains(&host);
        self.views.get(&host).is_some_and(takes_part) && !lags
    }

    pub fn has_enough_current_voters(&self) -> bool {
        let (_, newest) = self.newest();
        let voters = newest.replicas.len() - newest.learners.len();
        voters >= CURRENT_VOTERS_MIN && newest.replicas.iter().all(|&host| self.is_current(host))
    }

    /// The matches that any replica knows, if the group has stopped.
    fn stopped_matches(&self) -> Option<Vec<MatchId>> {
        let views = self.views.values();
        let matches = BTreeSet::from_iter(views.clone().flat_map(|view| &view.stopped_matches));
        let has_stopped = views.clone().any(|view| view.log_lost) && self.leader().is_none();
        has_stopped.then(|| matches.into_iter().copied().collect())
    }

    fn status(&self) -> GroupStatus {
        let ((_, newest), leader) = (self.newest(), self.leader());
        let recovering = self.views.values().filter(|view| view.role == Role::Recovering);
        let waiting_for: BTreeSet<_> = match leader {
            Some(_) => BTreeSet::new(),
            None => recovering.flat_map(|view| view.waiting_for.iter().copied()).collect(),
        };
        let most_rooms = self.views.values().map(|view| view.rooms).max().unwrap_or(0);
        GroupStatus {
            id: newest.id,
            leader,
            term: newest.term,
            replicas: newest.replicas.clone(),
            rooms: if leader.is_some() { newest.rooms } else { most_rooms }.into(),
            stalled: !newest.commits,
            behind: newest.replicas.iter().copied().filter(|&id| !self.is_current(id)).collect(),
            waiting_for: waiting_for.into_iter().collect(),
            stopped: self.stopped_matches(),
        }
    }
}

impl Evidence {
    pub fn groups(&self) -> Vec<GroupStatus> {
        Group::all(self).map(|group| group.status()).collect()
    }

    /// Whether each group of a `host` that has just started counts it as current. Only their leaders can say that,
    /// and it may not yet know all its groups.
    pub fn has_caught_up(&self, host: NodeId, uptime: Duration) -> bool {
        let is_untold = |id| self.report_of(id).is_none() && !self.hosts_that_hear(id).is_empty();
        let mut hosts = self.cores().flat_map(|(_, core)| &core.hosts);
        let is_too_soon = uptime < PEERS_ANSWER_WITHIN && hosts.any(|it| is_untold(it.id));
        !is_too_soon && self.groups().iter().all(|group| !group.behind.contains(&host))
    }
}
