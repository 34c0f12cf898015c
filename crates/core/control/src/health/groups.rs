//! The checks on groups: each has a lasting leader that saves turns, and three current replicas.

use super::problem::{Problem, ProblemName};
use crate::evidence::Evidence;
use crate::groups::{CURRENT_VOTERS_MIN, Group};
use ironfield_core_host::RECENT_ELECTIONS;
use ironfield_protocol::NodeId;
use std::collections::{BTreeMap, BTreeSet};

/// One fault causes an election, and its end may cause another. This many are a loop.
const ELECTIONS_IN_A_LOOP: u32 = 3;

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
        "with no leader, whose matches stand still",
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
