//! The checks that make it safe to take the next step of a rotation.

use crate::health::evidence::Evidence;
use crate::health::problem::{Problem, ProblemName};
use crate::health::report::NodeReport;
use ironfield_core_host::listed;
use ironfield_protocol::{CellId, NodeId};
use std::collections::BTreeMap;

/// For each kind of key, a digest of those that a process has.
pub type Digests = BTreeMap<String, String>;

const AT_THE_STORE: &str = "store's ";

/// The name under which a host reports the digest of that kind of key at `ironfield store`.
pub fn at_the_store(kind: &str) -> String {
    format!("{AT_THE_STORE}{kind}")
}

pub fn all_are_read(evidence: &Evidence) -> Vec<Problem> {
    let problem = |report: &NodeReport| {
        let (id, why) = (report.status.info.id, report.keys.failure.as_ref()?);
        Some(ProblemName::KeysUnreadable.says(format!(
            "Node {id} cannot read its keys, and still uses the earlier ones: {why}."
        )))
    };
    evidence.reports.iter().filter_map(problem).collect()
}

pub fn all_are_the_same(evidence: &Evidence) -> Vec<Problem> {
    let mut kinds: BTreeMap<&str, BTreeMap<_, Vec<NodeId>>> = BTreeMap::new();
    for report in &evidence.reports {
        for (kind, digest) in
            report.keys.digests.iter().filter(|it| !it.0.starts_with(AT_THE_STORE))
        {
            kinds.entry(kind).or_default().entry(digest).or_default().push(report.status.info.id);
        }
    }
    let problems = kinds.into_iter().filter(|(_, camps)| camps.len() > 1).map(|(kind, camps)| {
        let camps = Vec::from_iter(camps.values().map(|nodes| listed(nodes)));
        ProblemName::KeysDiffer.says(format!(
            "The `{kind}` keys differ between node(s) {}. Copy the keys to every node.",
            camps.join(" and node(s) ")
        ))
    });
    problems.collect()
}

pub fn store_has_the_same(evidence: &Evidence) -> Vec<Problem> {
    let mut kinds: BTreeMap<&str, Vec<NodeId>> = BTreeMap::new();
    for NodeReport { keys, status, .. } in &evidence.reports {
        for (kind, own) in &keys.digests {
            if keys.digests.get(&at_the_store(kind)).is_some_and(|stores| stores != own) {
                kinds.entry(kind).or_default().push(status.info.id);
            }
        }
    }
    let problem = |(kind, hosts): (&str, Vec<_>)| {
        ProblemName::KeysDiffer.says(format!(
            "When `ironfield store` last answered host(s) {}, its `{kind}` keys were not theirs. Copy the keys to the store and to every node.",
            listed(&hosts)
        ))
    };
    kinds.into_iter().map(problem).collect()
}

/// The problems of another cell, whose keys are `theirs`, as seen from `cell`.
pub fn unlike_those_of(cell: CellId, ours: &Digests, theirs: &Digests) -> Vec<Problem> {
    let differing =
        ours.iter().filter(|&(kind, ours)| theirs.get(kind).is_some_and(|it| it != ours));
    let problem = |(kind, _)| {
        ProblemName::KeysDiffer.says(format!(
            "Its `{kind}` keys are not those of cell {cell}. Copy the keys to every node of every cell."
        ))
    };
    differing.map(problem).collect()
}
