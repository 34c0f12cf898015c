//! Removing a node, and the evidence that no turn, replay or result is lost with a host.
//!
//! [`RemovalCase`] judges what the hosts' cores say of the groups, and [`Testimony`] shows which hosts have restarted.

use crate::admin::{ensure_stopped, in_doubt, nothing_changed};
use crate::cell::health::{Evidence, listed};
use crate::matches::archive::failed;
use crate::rpc::Rpc;
use crate::rpc::members::RunOf;
use crate::{Node, Result};
use ironfield_core_host::{Obstacle, RemovalCase};
use ironfield_protocol::api::ProblemCode;
use ironfield_protocol::{GroupId, NodeId};
use ironfield_server_archive::Testimony;
use ironfield_server_membership::RunId;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use tokio::time::timeout;

const STORE_PATIENCE: Duration = Duration::from_secs(5);

/// Removes a node that has stopped, if it has not run since `run`.
pub async fn remove(node: &Node, id: NodeId, run: RunId) -> Result<()> {
    RunOf(id).handle(node).await?;
    ensure_stopped(node, id).await?;
    if node.own_host(id).is_none() {
        node.ensure_same_run(id, run).await?;
        node.membership.update(|view| {
            let was_host = view.entry(id).is_some_and(|it| it.was_host);
            if was_host { view.remove(id) } else { view.forget(id) }
        });
        return Ok(());
    }
    let inquiry = Inquiry::hold(node, id).await;
    if !inquiry.case().is_surely_removed() {
        inquiry.objection().map_or(Ok(()), |why| Err(nothing_changed(why)))?;
        node.ensure_same_run(id, run).await?;
        inquiry.record(node).await?;
    }
    match forget(node, id, run).await {
        // The hosts finish a recorded removal by themselves, and one may have been quicker.
        Err(error) if error.code() == ProblemCode::NotFound => Ok(()),
        Err(error) if error.code() == ProblemCode::Conflict => {
            Err(in_doubt(format_args!("host {id} has restarted while it was being removed")))
        }
        outcome => outcome,
    }
}

/// Takes a stopped host, whose removal has been decided, out of the list of members, and tells the store.
pub async fn forget(node: &Node, id: NodeId, run: RunId) -> Result<()> {
    if !Inquiry::hold(node, id).await.case().is_recorded() {
        return Err(in_doubt(format_args!("not every host takes host {id} for removed")));
    }
    node.ensure_same_run(id, run).await?;
    node.host()?.archive.record_removal(id).await.map_err(failed)?;
    node.ensure_same_run(id, run).await?;
    node.membership.update(|view| view.forget(id));
    tracing::info!(host = %id, "a host has been removed");
    Ok(())
}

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
    id: NodeId,
    pub evidence: Evidence,
    testimonies: BTreeMap<NodeId, Testimony>,
}

impl Inquiry {
    pub async fn hold(node: &Node, id: NodeId) -> Inquiry {
        let (mut others, question) = (node.own_hosts(), Testify(id));
        others.retain(|host| host.id != id);
        let (mut evidence, answers) =
            tokio::join!(Evidence::gather(node), node.call_each(&others, &question));
        let answers = others.iter().zip(answers);
        let testimonies = answers.filter_map(|(host, it)| Some((host.id, it.ok()?))).collect();
        excuse_stored_evidence(node, id, &mut evidence).await;
        Inquiry { id, evidence, testimonies }
    }

    pub fn case(&self) -> RemovalCase<'_> {
        let members = self.evidence.reports.iter().map(|report| &report.status.info);
        let has_answered = |host| host == self.id || self.testimonies.contains_key(&host);
        let in_doubt = self.evidence.cores().filter(|(_, core)| core.is_in_doubt);
        RemovalCase {
            host: self.id,
            asked: members.filter(|it| it.peer_address.is_some()).map(|it| it.id).collect(),
            cores: self.evidence.cores().filter(|it| has_answered(it.0)).collect(),
            restarted: Testimony::restarted(
                &self.testimonies,
                &Vec::from_iter(in_doubt.map(|it| it.0)),
            ),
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
                "host {id} may hold a group that its other hosts have forgotten, or that was lost with them"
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

    /// Has the cell's register record the removal.
    pub async fn record(&self, node: &Node) -> Result<()> {
        let case = self.case();
        if case.is_recorded() { Ok(()) } else { node.call_hosts(case.call()).await }
    }
}

/// A host that has stopped cannot say that its evidence of divergences has been archived by another. The store can.
async fn excuse_stored_evidence(node: &Node, id: NodeId, evidence: &mut Evidence) {
    let (Ok(host), None) = (node.host(), evidence.report_of(id)) else { return };
    let views = evidence.cores().map(|(_, core)| &core.departures);
    let views = views.filter(|it| it.needed_for_evidence.contains(&id));
    let names = views.map(|it| it.evidence_names.get(&id).filter(|names| !names.is_empty()));
    let Some(lists) = names.collect::<Option<Vec<_>>>() else { return };
    let names = Vec::from_iter(BTreeSet::from_iter(lists.into_iter().flatten().cloned()));
    if timeout(STORE_PATIENCE, host.archive.has_all(&names)).await == Ok(true) {
        for core in evidence.reports.iter_mut().filter_map(|it| it.core.as_mut()) {
            core.departures.needed_for_evidence.retain(|&it| it != id);
        }
    }
}

/// Asks a host what it knows that bears on the removal of another.
#[derive(Clone, Serialize, Deserialize)]
pub struct Testify(NodeId);

impl Rpc for Testify {
    const NAME: &str = "archive-testify";
    type Response = Testimony;

    async fn handle(self, node: &Node) -> Result<Testimony> {
        Ok(node.host()?.archive.testify(self.0))
    }
}
