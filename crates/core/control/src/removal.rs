//! Whether a host may be removed for good, and what an operator must do if not.

use crate::health::evidence::Evidence;
use ironfield_core_host::{Obstacle, RemovalCase, listed};
use ironfield_protocol::{GroupId, NodeId};
use std::collections::BTreeSet;

/// The end of a sentence about a host that cannot go yet.
pub const UNARCHIVED_EVIDENCE: &str =
    "has evidence of a divergence, which it has yet to archive; if this lasts, mend the archive";

/// Says what to do about a host that keeps files for the lost turns of a sealed group.
pub fn last_files(group: GroupId) -> String {
    format!(
        "keeps files of the sealed group {group}, which may have turns that the archive lacks; mend the \
         disks and start the hosts that are down, or run `ironfield admin accept-damage {group}` while \
         that host is given up, which deletes them"
    )
}

/// What every host has just said that bears on the removal of host `id`.
pub struct Inquiry {
    pub id: NodeId,
    pub evidence: Evidence,
    /// The other hosts that have said which runs of its peers that host last knew.
    pub testified: BTreeSet<NodeId>,
    /// What follows from that, as [`RemovalCase::restarted`].
    pub restarted: Vec<Vec<NodeId>>,
}

impl Inquiry {
    /// What the hosts' cores say of the groups.
    pub fn case(&self) -> RemovalCase<'_> {
        let members = self.evidence.reports.iter().map(|report| &report.status.info);
        let has_answered = |host| host == self.id || self.testified.contains(&host);
        RemovalCase {
            host: self.id,
            asked: members.filter(|it| it.peer_address.is_some()).map(|it| it.id).collect(),
            cores: self.evidence.cores().filter(|it| has_answered(it.0)).collect(),
            restarted: self.restarted.clone(),
        }
    }

    /// Says what to wait for, or what to do, unless the host can be removed.
    pub fn objection(&self) -> Option<String> {
        let (id, case) = (self.id, self.case());
        let is_in_no_group = self.evidence.cores().all(|(host, core)| {
            core.groups.iter().all(|it| host != id && !it.replicas.contains(&id))
        });
        let of_groups = match case.obstacle() {
            Some(Obstacle::Groups(_)) if is_in_no_group && case.is_requested() => {
                return Some(match self.evidence.report_of(id) {
                    Some(own) if own.has_unarchived_evidence => {
                        format!("host {id} {UNARCHIVED_EVIDENCE}")
                    }
                    _ => format!(
                        "host {id} may have sealed matches or a divergence's files to archive; if this \
                         lasts, mend the archive or its disk, or give up a sealed group's unreadable \
                         files with `ironfield admin accept-damage GROUP`"
                    ),
                });
            }
            Some(Obstacle::Groups(held)) => {
                let advice = match case.is_requested() {
                    _ if self.lacks_a_spare() => "first add a host, to take its place in them",
                    true => "they move once a spare host has room",
                    false => "give it up, and let them be replaced first",
                };
                return Some(format!("{held} group(s) still count on host {id}; {advice}"));
            }
            Some(Obstacle::LastFiles(group)) => {
                return Some(format!("host {id} {}", last_files(group)));
            }
            Some(Obstacle::Unarchived(group)) => {
                return Some(format!(
                    "host {id} does not answer, and may have turns of the sealed group {group} that the \
                     archive lacks; start it, or, if its disk is gone for good, run `ironfield admin \
                     accept-loss {id}`"
                ));
            }
            Some(Obstacle::Evidence) => {
                return Some(format!(
                    "host {id} does not answer, and had evidence of a divergence that the archive may \
                     lack; start it, or, if its disk is gone for good, run `ironfield admin accept-loss {id}`"
                ));
            }
            Some(Obstacle::Silent(hosts)) => {
                return Some(format!(
                    "host(s) {} do not answer, and may share a group with host {id}; start them, or \
                     accept their loss",
                    listed(&hosts)
                ));
            }
            Some(Obstacle::TooFewWouldStay) => {
                return Some("fewer than three hosts would stay; add one, or take back one that is being decommissioned".into());
            }
            Some(Obstacle::TooFew(hosts)) => {
                return Some(format!(
                    "host(s) {} do not answer, so too few would record the removal; start them, remove \
                     those that are lost, or add hosts",
                    listed(&hosts)
                ));
            }
            Some(Obstacle::Forgotten) => Some(format!(
                "host {id} may hold a group that is on no other disk, because its other hosts have lost their data"
            )),
            Some(Obstacle::Outlived(hosts)) => Some(format!(
                "host {id} may hold a group that it made with host(s) {}, which have lost their data since it was last heard",
                listed(&hosts)
            )),
            Some(Obstacle::OnlyLog(group)) => {
                Some(format!("host {id} may have the only log of group {group}"))
            }
            None if case.has_nothing_to_lose() => return None,
            None => None,
        };
        let why = of_groups?;
        Some(match self.evidence.report_of(id) {
            Some(_) => why,
            None => format!(
                "{why}. Start it; or, if its disk is gone for good, run `ironfield admin accept-loss {id}` first"
            ),
        })
    }

    /// A group drops a replica only once a fourth host has taken its place.
    fn lacks_a_spare(&self) -> bool {
        self.case().asked.len() <= 3
    }
}
