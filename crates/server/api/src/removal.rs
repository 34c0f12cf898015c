//! Removes a node, once an [`Inquiry`] has shown that nothing is lost with it.

use crate::archive::failed;
use crate::error::{Error, Result, nothing_changed};
use crate::hosts::ensure_stopped;
use crate::members::RunOf;
use crate::node::Node;
use crate::rpc::Rpc;
use ironfield_core_control::removal::{Archives, Inquiry};
use ironfield_protocol::NodeId;
use ironfield_protocol::api::ProblemCode;
use ironfield_protocol::format::{Format, Needs};
use ironfield_server_archive::Testimony;
use ironfield_server_membership::RunId;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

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
    let inquiry = inquire(node, id).await;
    if !inquiry.case().is_surely_removed() {
        inquiry.objection().map_or(Ok(()), |why| Err(nothing_changed(why)))?;
        node.ensure_same_run(id, run).await?;
        record(node, &inquiry).await?;
    }
    match forget(node, id, run).await {
        // The hosts finish a recorded removal by themselves, and one may have been quicker.
        Err(error) if error.code() == ProblemCode::NotFound => Ok(()),
        outcome => outcome,
    }
}

/// Takes a stopped host, whose removal has been decided, out of the archive's roster and the list of members.
pub async fn forget(node: &Node, id: NodeId, run: RunId) -> Result<()> {
    let is_recorded = node.membership.versions().in_use() > Format::FIRST;
    if is_recorded && !inquire(node, id).await.case().is_recorded() {
        return Err(Error::conflict(format_args!(
            "not every host takes host {id} for removed; give the command again"
        )));
    }
    node.ensure_same_run(id, run).await?;
    node.host()?.archive.custody.forget(id).await.map_err(failed)?;
    node.ensure_same_run(id, run).await?;
    node.membership.update(|view| if is_recorded { view.forget(id) } else { view.remove(id) });
    tracing::info!(host = %id, "a host has been removed");
    Ok(())
}

/// Asks every host what bears on the removal of host `id`.
pub async fn inquire(node: &Node, id: NodeId) -> Inquiry {
    let (mut others, question) = (node.own_hosts(), Testify(id));
    others.retain(|host| host.id != id);
    let (evidence, answers) =
        tokio::join!(node.gather_evidence(), node.call_each(&others, &question));
    let answers = others.iter().zip(answers);
    let said = BTreeMap::from_iter(answers.filter_map(|(host, it)| Some((host.id, it.ok()?))));
    let in_doubt = evidence.cores().filter(|(_, core)| core.is_in_doubt).map(|it| it.0);
    let archives = Archives {
        answered: said.keys().copied().collect(),
        is_any_a_folder: said.values().any(|it| it.is_folder),
        restarted: Testimony::restarted(&said, &Vec::from_iter(in_doubt)),
        last_copies: Testimony::last_copies(&said),
    };
    Inquiry { id, evidence, archives }
}

/// Has the cell's register record the removal. Format 1 has no place for that.
pub async fn record(node: &Node, inquiry: &Inquiry) -> Result<()> {
    // An `accept-loss` whose node died may have told only the hosts' cores.
    node.accept_lost_folder(inquiry.id, false).await?;
    let (case, format) = (inquiry.case(), Needs::met_by(node.membership.versions().in_use()));
    match format.filter(|_| !case.is_recorded()) {
        Some(format) => node.call_hosts(case.call(format), Some(inquiry.id)).await,
        None => Ok(()),
    }
}

/// Asks a host what its archive knows that bears on the removal of another.
#[derive(Clone, Serialize, Deserialize)]
pub struct Testify(NodeId);

impl Rpc for Testify {
    const NAME: &str = "archive-testify";
    type Response = Testimony;

    async fn handle(self, node: &Node) -> Result<Testimony> {
        Ok(node.host()?.archive.custody.testify(node, self.0).await)
    }
}
