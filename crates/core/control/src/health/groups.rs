//! The checks on groups: each has a lasting leader that saves turns, and three current replicas.

use crate::health::evidence::Evidence;
use crate::health::problem::{Problem, ProblemName};
use crate::health::records;
use ironfield_core_host::{GroupView, RECENT_ELECTIONS, Role};
use ironfield_protocol::api::GroupStatus;
use ironfield_protocol::{GroupId, MatchId, NodeId};
use std::collections::{BTreeMap, BTreeSet};

/// With this many current voters, a majority of them is left when one is taken away.
const CURRENT_VOTERS_MIN: usize = 3;

/// One fault causes an election, and its end may cause another. This many are a loop.
const ELECTIONS_IN_A_LOOP: u32 = 3;

/// What the hosts that hold one group say of it. There is at least one view.
pub(crate) struct Group<'a> {
    views: BTreeMap<NodeId, &'a GroupView>,
}

impl<'a> Group<'a> {
    pub(crate) fn all(evidence: &'a Evidence) -> impl Iterator<Item = Group<'a>> {
        let mut groups: BTreeMap<GroupId, BTreeMap<_, _>> = BTreeMap::new();
        for (host, core) in evidence.cores() {
            for view in &core.groups {
                groups.entry(view.id).or_default().insert(host, view);
            }
        }
        groups.into_values().map(|views| Group { views })
    }

    /// The view of the latest term, which is its leader's if it has one. Otherwise it is that of the replica
    /// which most views of that term name, since one that has been replaced may not have heard of it.
    fn newest(&self) -> (NodeId, &'a GroupView) {
        let newest = self.views.iter().max_by_key(|(host, view)| {
            let of_its_term = self.views.values().filter(|it| it.term == view.term);
            let naming = of_its_term.filter(|it| it.replicas.contains(host)).count();
            (view.term, view.role == Role::Leader, naming)
        });
        newest.map(|(&host, &view)| (host, view)).expect("a group is known from a view")
    }

    fn leader(&self) -> Option<NodeId> {
        let (host, view) = self.newest();
        (view.role == Role::Leader).then_some(host)
    }

    /// A replica is current if it says that it takes part in the latest term, and the leader says
    /// that it keeps up. Either word alone may be from before a restart of the other.
    pub(crate) fn is_current(&self, host: NodeId) -> bool {
        let (_, newest) = self.newest();
        let takes_part =
            |view: &&GroupView| view.role != Role::Recovering && view.term == newest.term;
        let lags = newest.role == Role::Leader && newest.waiting_for.contains(&host);
        self.views.get(&host).is_some_and(takes_part) && !lags
    }

    /// A learner is left out, since a whole group has one while a replica moves to even out the load.
    pub(crate) fn voters(&self) -> Vec<NodeId> {
        voters_in(self.newest().1)
    }

    /// Each host whose survey has found that the group has stopped, with the voters that it names, if any.
    pub(crate) fn surveyed_voters(&self) -> impl Iterator<Item = (NodeId, Vec<NodeId>)> {
        let surveys =
            self.views.iter().filter(|(_, it)| it.log_lost && it.role == Role::Recovering);
        surveys.map(|(&host, view)| (host, voters_in(view))).filter(|it| !it.1.is_empty())
    }

    pub(crate) fn has_stopped(&self) -> bool {
        self.views.values().any(|view| view.log_lost) && self.leader().is_none()
    }

    fn has_enough_current_voters(&self) -> bool {
        let voters = self.voters();
        voters.len() >= CURRENT_VOTERS_MIN && voters.iter().all(|&host| self.is_current(host))
    }

    /// The matches that any replica knows, if the group has stopped.
    fn stopped_matches(&self) -> Option<Vec<MatchId>> {
        let matches =
            BTreeSet::from_iter(self.views.values().flat_map(|view| &view.stopped_matches));
        self.has_stopped().then(|| matches.into_iter().copied().collect())
    }

    pub(crate) fn status(&self) -> GroupStatus {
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

fn voters_in(view: &GroupView) -> Vec<NodeId> {
    view.replicas.iter().copied().filter(|it| !view.learners.contains(it)).collect()
}

impl Evidence {
    /// The voters of each group that any host reports.
    pub(super) fn voters(&self) -> Vec<Vec<NodeId>> {
        Group::all(self).map(|group| group.voters()).collect()
    }

    /// The status of each group that any host reports.
    pub fn groups(&self) -> Vec<GroupStatus> {
        Group::all(self).map(|group| group.status()).collect()
    }
}

/// A sentence that counts the groups with a fault, unless there are none.
fn tally(
    evidence: &Evidence,
    name: ProblemName,
    fault: &str,
    has_it: impl Fn(&Group) -> bool,
) -> Vec<Problem> {
    match Group::all(evidence).filter(has_it).count() {
        0 => Vec::new(),
        count => vec![name.says(format!("Groups {fault}: {count}."))],
    }
}

pub fn cell_is_founded(evidence: &Evidence) -> Vec<Problem> {
    let problem = "The cell has no key group. A new cell founds one when all its hosts are running. \
                   To go on without an absent host, or without keys that are on no disk, run \
                   `ironfield admin init`.";
    let awaits_init = evidence.cores().any(|(_, core)| core.awaits_init);
    awaits_init.then(|| ProblemName::CellUnfounded.says(problem)).into_iter().collect()
}

pub fn none_waits_for_a_host(evidence: &Evidence) -> Vec<Problem> {
    let mut awaited: BTreeMap<NodeId, usize> = BTreeMap::new();
    for id in evidence.groups().into_iter().flat_map(|group| group.waiting_for) {
        *awaited.entry(id).or_default() += 1;
    }
    awaited.retain(|&host, _| !records::is_unread_by(evidence, host));
    let problems = awaited.into_iter().map(|(id, count)| {
        let advice = match evidence.hosts_that_hear(id).is_empty() {
            true => format!(
                "Start it; or, if its disk is gone for good, run `ironfield admin accept-loss {id}`."
            ),
            false => "It is running. If this lasts, check that it can be reached.".into(),
        };
        ProblemName::GroupsWaiting.says(format!("Groups waiting to hear from host {id}: {count}. {advice}"))
    });
    problems.collect()
}

pub fn all_make_progress(evidence: &Evidence) -> Vec<Problem> {
    if Group::all(evidence).next().is_none() {
        return vec![
            ProblemName::NoGroups
                .says("No host reports any group, so the cell cannot take matches yet."),
        ];
    }
    let leaderless = tally(
        evidence,
        ProblemName::GroupsLeaderless,
        "with no leader, whose matches are stalled",
        |group| group.leader().is_none(),
    );
    let stuck =
        tally(evidence, ProblemName::GroupsStuck, "whose leader cannot save turns", |group| {
            group.leader().is_some() && !group.newest().1.commits
        });
    [leaderless, stuck].concat()
}

pub fn all_have_three_current_replicas(evidence: &Evidence) -> Vec<Problem> {
    tally(evidence, ProblemName::GroupsDegraded, "short of a replica", |group| {
        group.leader().is_some() && !group.has_enough_current_voters()
    })
}

/// With fewer machines than replicas, the cell is a development setup, and they have to share.
pub fn replicas_are_on_different_machines(evidence: &Evidence) -> Vec<Problem> {
    let hosts =
        evidence.reports.iter().map(|it| &it.status.info).filter(|it| it.peer_address.is_some());
    let machines: BTreeMap<_, _> = hosts.map(|host| (host.id, &host.machine)).collect();
    let has_enough = machines.values().collect::<BTreeSet<_>>().len() >= CURRENT_VOTERS_MIN;
    tally(
        evidence,
        ProblemName::ReplicasTogether,
        "with two replicas on one machine, of which one is yet to move",
        |group| {
            let used: Vec<_> =
                group.newest().1.replicas.iter().filter_map(|id| machines.get(id)).collect();
            has_enough && used.iter().collect::<BTreeSet<_>>().len() < used.len()
        },
    )
}

/// A group in an election loop has a leader most of the time, so one look would not show it.
pub fn leaders_last(evidence: &Evidence) -> Vec<Problem> {
    let seconds = RECENT_ELECTIONS.as_secs();
    let fault = format!("with {ELECTIONS_IN_A_LOOP} or more elections in the last {seconds} s");
    tally(evidence, ProblemName::Elections, &fault, |group| {
        group.views.values().map(|view| view.recent_elections).sum::<u32>() >= ELECTIONS_IN_A_LOOP
    })
}
