//! The checks that make it safe to take the next step of a rotation.

use crate::health::evidence::Evidence;
use crate::health::problem::{Problem, ProblemName};
use crate::health::report::NodeReport;
use ironfield_core_host::listed;
use ironfield_protocol::NodeId;
use std::collections::BTreeMap;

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
        for (kind, digest) in &report.keys.digests {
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
