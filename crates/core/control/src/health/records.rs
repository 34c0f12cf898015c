//! The check for hosts that have rebooted, and need their record in the store to show that their disks are not backups.

use crate::health::evidence::Evidence;
use crate::health::problem::{Problem, ProblemName};
use ironfield_core_host::RecordWait;
use ironfield_protocol::{GroupId, NodeId};

pub fn disks_are_vouched_for(evidence: &Evidence) -> Vec<Problem> {
    let problems = evidence.cores().filter_map(|(host, core)| {
        Some(match core.record_wait? {
            RecordWait::Unread => ProblemName::RecordUnread.says(format!(
                "Host {host} has rebooted, and waits to read its record in the store, which shows whether its disk \
                 is a backup. A group whose other hosts rebooted too is stalled until then. Make the store reachable \
                 from that host. If the store is gone for good, give the hosts a new one, run \
                 `ironfield admin accept-archive`, and look at `health` again."
            )),
            RecordWait::Overdue => ProblemName::RecordOverdue.says(format!(
                "Host {host} has rebooted, and its record in the store is missing or too old to show whether its \
                 disk is a backup. A group with two such hosts is stalled. If no disk was restored from a backup, run \
                 `ironfield admin accept-archive`, and the matches resume. If one was, run \
                 `ironfield admin accept-damage --all`."
            )),
        })
    });
    problems.collect()
}

/// Whether a replica of this group waits for a record. The group may then have lost nothing, whatever it reports.
pub fn is_awaited_by(evidence: &Evidence, group: GroupId) -> bool {
    let mut waiting = evidence.cores().filter(|(_, core)| core.record_wait.is_some());
    waiting.any(|(_, core)| core.groups.iter().any(|view| view.id == group))
}

/// Whether this host answers no recovering replica because it has yet to read its record.
pub fn is_unread_by(evidence: &Evidence, host: NodeId) -> bool {
    evidence.cores().any(|(id, core)| id == host && core.record_wait == Some(RecordWait::Unread))
}
