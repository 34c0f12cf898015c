//! What `health` says while the archive takes no writes.
//!
//! An outage harms no match and makes no host harder to spare, so at first it is only a notice. It becomes a problem
//! once results are overdue, or the ended matches leave no room for new ones.

use crate::health::evidence::Evidence;
use crate::health::problem::{Problem, ProblemName};
use crate::health::report::{Archiving, NodeReport};
use ironfield_protocol::NodeId;

/// A write takes well under a second, so one that has waited this long is worth a notice.
const NOTICED_AFTER_S: u64 = 10;
const RESULTS_OVERDUE_AFTER_S: u64 = 600;

/// A new match needs this many hosts with room, if the cell has them.
const REPLICAS: usize = 3;

fn by_host(evidence: &Evidence) -> impl Iterator<Item = (NodeId, &Archiving)> {
    evidence.reports.iter().map(|it| (it.status.info.id, &it.archiving))
}

pub fn notices(evidence: &Evidence) -> Vec<String> {
    let notice = |(id, it): (NodeId, &Archiving)| {
        let Archiving { results_waiting: results, oldest_write_wait_s: wait_s, .. } = *it;
        let backlog = (wait_s >= NOTICED_AFTER_S).then(|| {
            format!("Host {id} has waited {wait_s} s to write to the archive. Ended matches that wait there: {results}.")
        });
        let outage = it
            .outage
            .as_ref()
            .map(|cause| format!("Host {id} cannot use the archive at present: {cause}"));
        outage.into_iter().chain(backlog)
    };
    by_host(evidence).flat_map(notice).collect()
}

pub fn no_result_is_overdue(evidence: &Evidence) -> Vec<Problem> {
    let overdue =
        by_host(evidence).filter(|(_, it)| it.oldest_result_wait_s >= RESULTS_OVERDUE_AFTER_S);
    let problem = |(id, it): (NodeId, &Archiving)| {
        ProblemName::ResultsOverdue.says(format!(
            "A result at host {id} has waited {} minutes for the archive. Ended matches that wait there: {}.",
            it.oldest_result_wait_s / 60,
            it.results_waiting
        ))
    };
    overdue.map(problem).collect()
}

pub fn ended_matches_leave_room(evidence: &Evidence) -> Vec<Problem> {
    let hosts =
        Vec::from_iter(evidence.reports.iter().filter(|it| it.status.info.peer_address.is_some()));
    let is_full = |it: &&&NodeReport| (1..=it.status.rooms_held).contains(&it.load.limits.rooms);
    let with_room = hosts.len() - hosts.iter().filter(is_full).count();
    let is_refusing =
        with_room < REPLICAS.min(hosts.len()) || by_host(evidence).any(|(_, it)| it.is_cell_full);
    let late = by_host(evidence).filter(|(_, it)| it.oldest_result_wait_s >= NOTICED_AFTER_S);
    let waiting: u64 = late.map(|(_, it)| it.results_waiting).sum();
    Vec::from_iter((is_refusing && waiting > 0).then(|| {
        ProblemName::FullOfResults.says(format!(
            "New matches are refused, because ended ones fill the hosts while they wait for the archive: {waiting}. \
             Repair the archive, or raise `rooms_max`."
        ))
    }))
}
