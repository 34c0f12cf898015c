//! Whether a host can be removed with no turn, replay or result lost.
//!
//! [`RemovalCase`] judges what the hosts' cores say of the groups, and [`Archives`] has what their archives say.

use crate::evidence::{Evidence, listed};
use ironfield_core_host::{Obstacle, RemovalCase};
use ironfield_protocol::NodeId;
use std::collections::BTreeSet;

/// What every host has just said that bears on the removal of host `id`.
pub struct Inquiry {
    pub id: NodeId,
    pub evidence: Evidence,
    pub archives: Archives,
}

/// What the other hosts' archives say of the host in question.
#[derive(Default)]
pub struct Archives {
    pub answered: BTreeSet<NodeId>,
    pub is_any_a_folder: bool,
    /// As [`RemovalCase::restarted`].
    pub restarted: Vec<Vec<NodeId>>,
    /// `None` if all its objects are elsewhere too. Otherwise the hosts that cannot show that, of which there are
    /// none if no host has compared folders with it.
    pub last_copies: Option<Vec<NodeId>>,
}

impl Inquiry {
    pub fn case(&self) -> RemovalCase<'_> {
        let members = self.evidence.reports.iter().map(|report| &report.status.info);
        let has_answered = |host| host == self.id || self.archives.answered.contains(&host);
        RemovalCase {
            host: self.id,
            asked: members.filter(|it| it.peer_address.is_some()).map(|it| it.id).collect(),
            cores: self.evidence.cores().filter(|it| has_answered(it.0)).collect(),
            restarted: self.archives.restarted.clone(),
        }
    }

    /// Says what to wait for, or what to do, unless the host can be removed.
    pub fn objection(&self) -> Option<String> {
        let (id, case) = (self.id, self.case());
        let of_groups = match case.obstacle() {
            Some(Obstacle::Groups(held)) => {
                let advice = match case.is_requested() {
                    true => "they move once a spare host has room",
                    false => "give it up, and let them be replaced first",
                };
                return Some(format!("{held} group(s) still count on host {id}; {advice}"));
            }
            Some(Obstacle::Silent(hosts)) => {
                return Some(format!(
                    "host(s) {} do not answer, and may share a group with host {id}; start them, or \
                     accept their loss",
                    listed(&hosts)
                ));
            }
            Some(Obstacle::TooFew(hosts)) => {
                return Some(format!(
                    "host(s) {} do not answer, so too few would record the removal of host {id}; start \
                     them, or accept their loss",
                    listed(&hosts)
                ));
            }
            Some(Obstacle::Forgotten) => Some(format!(
                "host {id} may hold a group that its other hosts have forgotten, or that was lost with them"
            )),
            Some(Obstacle::OnlyLog(group)) => {
                Some(format!("host {id} may have the only log of group {group}"))
            }
            None if case.has_nothing_to_lose() => return None,
            None => None,
        };
        let of_archive = self.archives.last_copies.as_ref().map(|hosts| {
            let why = match hosts.is_empty() {
                true => "no running host has compared its folder with it".into(),
                false => format!(
                    "the folders of host(s) {} are damaged, gone or not in use, or may have been replaced since it last checked them",
                    listed(hosts)
                ),
            };
            format!("host {id} may have the last copies of archived matches, since {why}")
        });
        let why = of_archive.or(of_groups);
        let Some(own) = self.evidence.report_of(id) else {
            return why.map(|why| {
                format!(
                    "{why}. Start it until `health` has nothing to say of the archive; or, if its disk is \
                     gone for good, run `ironfield admin accept-loss {id}` first"
                )
            });
        };
        own.archive_problem
            .as_ref()
            .filter(|_| self.archives.is_any_a_folder)
            .map(|it| format!("host {id} {it}"))
            .or(why)
    }
}
