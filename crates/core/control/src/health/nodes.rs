//! The checks on nodes: every member answers and is ready, and every host hears every other.

use crate::health::evidence::Evidence;
use crate::health::problem::{Problem, ProblemName};
use crate::health::report::NodeReport;
use ironfield_core_host::listed;
use ironfield_core_host::{Health, Overview};
use ironfield_protocol::NodeId;
use ironfield_protocol::api::NodeState;
use std::collections::BTreeSet;

const CLOCK_ERROR_MAX_S: u64 = 60;

/// By this time after a host's start, the calls that failed while it was down have been repeated.
const CALLED_AGAIN_WITHIN_S: u64 = 10;

pub fn nobody_clashes(evidence: &Evidence) -> Vec<Problem> {
    let clashes: BTreeSet<_> = evidence.reports.iter().flat_map(|it| &it.clashes).collect();
    clashes
        .into_iter()
        .map(|clash| ProblemName::IdentitiesClash.says(format!("Identities clash: {clash}.")))
        .collect()
}

pub fn cell_is_listed(evidence: &Evidence) -> Vec<Problem> {
    let reasons: BTreeSet<_> = evidence.reports.iter().flat_map(|it| &it.unlisted).collect();
    let others: BTreeSet<_> = evidence.reports.iter().flat_map(|it| &it.unrecorded_cells).collect();
    let others = others.into_iter().map(|cell| {
        ProblemName::CellUnlisted.says(format!(
            "Keyed creates fail, since cell {cell} may hold their keys and etcd does not list it. Start \
             that cell, or, if it is gone for good, run `ironfield admin retire-cell {cell} --accept-loss` in this one."
        ))
    });
    reasons
        .into_iter()
        .map(|why| {
            ProblemName::CellUnlisted.says(format!("The cell has not joined its cluster: {why}."))
        })
        .chain(others)
        .collect()
}

pub fn all_are_ready(evidence: &Evidence) -> Vec<Problem> {
    let members: BTreeSet<_> = evidence.reports.iter().map(|it| it.status.info.id).collect();
    let known_to_cores: BTreeSet<_> =
        evidence.cores().flat_map(|(_, core)| &core.hosts).map(|host| host.id).collect();
    let unasked = known_to_cores.difference(&members).map(|id| {
        ProblemName::NodeUnknown.says(format!(
            "Host {id} is known to other hosts but not to this node, so it was not asked."
        ))
    });
    evidence.reports.iter().filter_map(|report| problem(report, evidence)).chain(unasked).collect()
}

fn problem(report: &NodeReport, evidence: &Evidence) -> Option<Problem> {
    let (id, is_host) = (report.status.info.id, report.status.info.peer_address.is_some());
    let unable = unable_to_reach(id, evidence);
    if !unable.is_empty() {
        return Some(ProblemName::HostUnreachable.says(format!(
            "Host {id} can dial out, but host(s) {} cannot reach it, and treat it as down. Check \
             its `--advertise` address and its firewall.",
            listed(&unable)
        )));
    }
    let is_seen_as = |health| {
        // To a host that cannot be reached, all the others look dead.
        let sound = evidence.cores().filter(|(id, _)| unable_to_reach(*id, evidence).is_empty());
        let mut views = sound.flat_map(|(_, core)| &core.hosts);
        // A gateway may have the id of a host that was given up and removed.
        report.status.info.peer_address.is_some()
            && views.any(|host| host.id == id && host.health == health)
    };
    let (name, problem) = match report.status.state {
        _ if is_seen_as(Health::GivenUp) => (ProblemName::HostGivenUp, "has been given up"),
        NodeState::Unreachable => (ProblemName::NodeDown, "does not answer"),
        NodeState::Draining => (ProblemName::NodeDraining, "is draining"),
        _ if is_seen_as(Health::Degraded) => (
            ProblemName::HostDegraded,
            "has a slow or full disk, or a slow network, or no gateway reaches it",
        ),
        NodeState::Unready => (
            ProblemName::NodeNotReady,
            "is not ready: it is catching up, or is in contact with too few hosts",
        ),
        NodeState::Ready => return None,
    };
    let is_dead = name == ProblemName::HostGivenUp && report.core.is_none();
    let advice = if is_dead { why_it_stays(id, evidence) } else { String::new() };
    Some(name.says(format!("{} {id} {problem}.{advice}", if is_host { "Host" } else { "Gateway" })))
}

/// Says so if other hosts' disks keep the cell from removing a silent host.
fn why_it_stays(id: NodeId, evidence: &Evidence) -> String {
    let changed = evidence.cores().flat_map(|(_, core)| &core.departures.changed_disks);
    let changed = BTreeSet::from_iter(changed.copied().filter(|&it| it != id));
    let mut views = evidence.cores().flat_map(|(_, core)| &core.hosts);
    if changed.is_empty() || views.any(|it| it.id == id && it.lost) {
        return String::new();
    }
    format!(
        " The cell will not remove it by itself, since it may have data that host(s) {} had before \
         they rebooted or lost their disks. Start it, or, if its machine is destroyed, run `ironfield \
         admin destroyed {id}`.",
        listed(&Vec::from_iter(changed))
    )
}

/// A shunned host still saves turns and votes, so it makes no other harder to spare.
pub fn notices(evidence: &Evidence) -> Vec<String> {
    let notice = |report: &NodeReport| {
        let id = report.status.info.id;
        format!(
            "Node {id} is shunned: its machine is not getting its processor time, so its matches and clients go to \
             the others. If that lasts, replace the machine."
        )
    };
    evidence.reports.iter().filter(|it| it.status.shunned).map(notice).collect()
}

/// If a second disk forgot meanwhile, nobody could rule out that a group had gone with the two.
pub fn none_doubts_its_disk(evidence: &Evidence) -> Vec<Problem> {
    let problem = |(id, _)| {
        ProblemName::NodeNotReady.says(format!(
            "Host {id} has a blank or an old disk, and is asking the other hosts which groups it must copy."
        ))
    };
    evidence.cores().filter(|(_, core)| core.is_in_doubt).map(problem).collect()
}

/// The hosts that get the messages of host `id`, while it does not get theirs.
fn unable_to_reach(id: NodeId, evidence: &Evidence) -> Vec<NodeId> {
    let finds_it_deaf = |core: &Overview| core.hosts.iter().any(|host| host.id == id && host.deaf);
    evidence.cores().filter(|(_, core)| finds_it_deaf(core)).map(|(host, _)| host).collect()
}

/// A broken link between two hosts does no harm until a third is taken away and they need it.
pub fn hosts_hear_each_other(evidence: &Evidence) -> Vec<Problem> {
    let answering: Vec<NodeId> = evidence.cores().map(|(id, _)| id).collect();
    let problems = evidence.cores().filter_map(|(id, core)| {
        let hears = |other: NodeId| core.hosts.iter().any(|host| host.id == other && host.heard);
        // A link that works one way only has been reported already, with its likely cause.
        let is_one_way = |other| {
            unable_to_reach(id, evidence).contains(&other)
                || unable_to_reach(other, evidence).contains(&id)
        };
        let is_unheard = |&other: &NodeId| other != id && !hears(other) && !is_one_way(other);
        let unheard: Vec<_> = answering.iter().copied().filter(is_unheard).collect();
        (!unheard.is_empty()).then(|| {
            ProblemName::HostsUnheard
                .says(format!("Host {id} does not hear host(s) {}.", listed(&unheard)))
        })
    });
    problems.collect()
}

impl Evidence {
    /// The hosts that have given a report, and whose API host `id` cannot call.
    pub fn apis_cut_off_from(&self, id: NodeId) -> Vec<NodeId> {
        let is_up = |&host: &NodeId| {
            self.report_of(host).is_some_and(|it| it.status.uptime_s >= CALLED_AGAIN_WITHIN_S)
        };
        let unanswering = self.report_of(id).into_iter().flat_map(|it| &it.unanswering_apis);
        unanswering.copied().filter(is_up).collect()
    }
}

/// Only the two ends notice a broken path between their APIs, and they need it once a third host is taken away.
pub fn hosts_can_call_each_other(evidence: &Evidence) -> Vec<Problem> {
    let problems = evidence.cores().filter_map(|(id, _)| {
        let hosts = evidence.apis_cut_off_from(id);
        (!hosts.is_empty()).then(|| {
            ProblemName::HostsUnheard
                .says(format!("Host {id} cannot call the API of host(s) {}.", listed(&hosts)))
        })
    });
    problems.collect()
}

pub fn hosts_are_admitted(evidence: &Evidence) -> Vec<Problem> {
    let waiting = evidence.cores().filter(|(_, core)| !core.awaited_witnesses.is_empty());
    let problem = |(id, core): (NodeId, &Overview)| {
        ProblemName::HostNew.says(format!(
            "Host {id} is new, and takes no match until two earlier hosts have recorded it. Start one of \
             host(s) {}; or, for each whose disk is gone for good, run `ironfield admin accept-loss ID`. \
             A host that was removed or accepted as lost counts as new.",
            listed(&core.awaited_witnesses)
        ))
    };
    waiting.map(problem).collect()
}

/// A node whose public certificate has expired can take over no browser from another.
pub fn certificates_are_valid(evidence: &Evidence) -> Vec<Problem> {
    let problem = |report: &NodeReport| {
        let id = report.status.info.id;
        ProblemName::CertificateExpired.says(format!(
            "Node {id} has a public certificate that has expired, so browsers cannot connect."
        ))
    };
    evidence.reports.iter().filter(|it| it.has_expired_certificate).map(problem).collect()
}

/// A node with a wrong clock refuses good passes or issues bad ones, so it can take over no client.
pub fn clocks_agree(evidence: &Evidence) -> Vec<Problem> {
    let read = |report: &NodeReport| Some((report.unix_s?, report.status.info.id));
    let mut clocks = Vec::from_iter(evidence.reports.iter().filter_map(read));
    clocks.sort_unstable();
    let Some(&(median, _)) = clocks.get(clocks.len() / 2) else { return Vec::new() };
    clocks.retain(|(clock, _)| clock.abs_diff(median) > CLOCK_ERROR_MAX_S);
    let problem = |(clock, id): (i64, NodeId)| {
        ProblemName::ClockSkewed.says(format!(
            "The clock of node {id} is {} s from the others'. Set its machine's clock, and restart \
             the node if that does not help.",
            clock.abs_diff(median)
        ))
    };
    clocks.into_iter().map(problem).collect()
}
