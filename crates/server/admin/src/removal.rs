//! Removing a node, and the evidence that no turn, replay or result is lost with a host.
//!
//! [`Inquiry`] judges what the hosts' cores say of the groups, and [`Testimony`] shows which hosts have restarted.

use crate::admin::Admin;
use crate::stopped::ensure_stopped;
use ironfield_core_control::health::evidence::Evidence;
use ironfield_core_control::removal::Inquiry;
use ironfield_protocol::NodeId;
use ironfield_protocol::api::ProblemCode;
use ironfield_server_archive::Testimony;
use ironfield_server_cell::health::gather;
use ironfield_server_matches::archive::error::failed;
use ironfield_server_membership::RunId;
use ironfield_server_rpc::error::{in_doubt, nothing_changed};
use ironfield_server_rpc::members::RunOf;
use ironfield_server_rpc::{Result, Rpc};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::time::Duration;
use tokio::time::timeout;

const STORE_PATIENCE: Duration = Duration::from_secs(5);

/// Removes a node that has stopped, if it has not run since `run`.
pub async fn remove(node: &Admin, id: NodeId, run: RunId) -> Result<()> {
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
    let inquiry = inquire(node, id).await;
    if !inquiry.case().is_surely_removed() {
        inquiry.objection().map_or(Ok(()), |why| Err(nothing_changed(why)))?;
        node.ensure_same_run(id, run).await?;
        record(node, &inquiry).await?;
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
pub async fn forget(node: &Admin, id: NodeId, run: RunId) -> Result<()> {
    if !inquire(node, id).await.case().is_recorded() {
        return Err(in_doubt(format_args!("not every host takes host {id} for removed")));
    }
    node.ensure_same_run(id, run).await?;
    node.host()?.archive.record_removal(id).await.map_err(failed)?;
    node.ensure_same_run(id, run).await?;
    node.membership.update(|view| view.forget(id));
    tracing::info!(host = %id, "a host has been removed");
    Ok(())
}

/// Asks every host what bears on the removal of host `id`.
pub async fn inquire(node: &Admin, id: NodeId) -> Inquiry {
    let (mut others, question) = (node.own_hosts(), Testify(id));
    others.retain(|host| host.id != id);
    let (mut evidence, answers) = tokio::join!(gather(node), node.call_each(&others, &question));
    let answers = others.iter().zip(answers);
    let testimonies = answers.filter_map(|(host, it)| Some((host.id, it.ok()?))).collect();
    excuse_stored_evidence(node, id, &mut evidence).await;
    let in_doubt = evidence.cores().filter(|(_, core)| core.is_in_doubt).map(|(host, _)| host);
    let restarted = Testimony::restarted(&testimonies, &Vec::from_iter(in_doubt));
    Inquiry { id, evidence, testified: testimonies.into_keys().collect(), restarted }
}

/// Has the cell's register record the removal.
pub async fn record(node: &Admin, inquiry: &Inquiry) -> Result<()> {
    let case = inquiry.case();
    if case.is_recorded() { Ok(()) } else { node.call_hosts(case.call()).await }
}

/// A host that has stopped cannot say that its evidence of divergences has been archived by another. The store can.
async fn excuse_stored_evidence(node: &Admin, id: NodeId, evidence: &mut Evidence) {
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
    type Server = Admin;
    type Response = Testimony;

    async fn handle(self, node: &Admin) -> Result<Testimony> {
        Ok(node.host()?.archive.testify(self.0))
    }
}
