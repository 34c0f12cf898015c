//! `ironfield admin destroyed`.

use super::decommission::{ASK_EVERY, UNANSWERED_MAX, may_pass};
use super::outcome;
use anyhow::{Context, Result, bail, ensure};
use ironfield_core_host::majority_of;
use ironfield_protocol::api::{Cluster, Decommission, DecommissionState, NodeState};
use ironfield_protocol::{CellId, NodeId};
use ironfield_server_api::{Client, ClientError};
use reqwest::Method;
use serde::de::DeserializeOwned;
use std::collections::BTreeMap;
use std::time::{Duration, Instant};

/// The command watches the cell at work for this long. It must end, since the cell may be waiting for the caller's
/// next step: a new machine, or the word that another is destroyed too.
const WATCH_FOR: Duration = Duration::from_secs(20);

/// By this time a node that has just started has heard its cell, if it can.
const HEARD_WITHIN: Duration = Duration::from_secs(15);

pub async fn run(
    client: &Client,
    cell: Option<CellId>,
    nodes: &[NodeId],
    machines: &[String],
    as_json: bool,
) -> Result<()> {
    let (on_machines, unplaced) = nodes_on(client, cell, machines).await?;
    let ids = [nodes, &on_machines].concat();
    let mut states = BTreeMap::<_, Decommission>::new();
    for id in ids {
        let told = ask(client, Method::POST, &format!("/v1/nodes/{id}/destroyed"), cell).await;
        let told = told.map_err(outcome::of_order).with_context(|| match states.len() {
            0 => format!("node {id}"),
            done => format!("the cell has been told of {done} node(s), and the command is safe to repeat; for node {id}"),
        });
        states.insert(id, told?);
    }
    let deadline = Instant::now() + WATCH_FOR;
    for (id, state) in &mut states {
        while state.state == DecommissionState::Leaving && Instant::now() < deadline {
            tokio::time::sleep(ASK_EVERY).await;
            let request = client.request(Method::GET, &format!("/v1/nodes/{id}/decommission"));
            if let Ok(news) = Client::json(request.query(&[("cell", cell)])).await {
                *state = news;
            }
        }
    }
    if as_json {
        println!("{}", serde_json::to_string_pretty(&states)?);
    }
    for (id, Decommission { state, waits_for }) in states.into_iter().filter(|_| !as_json) {
        match (state, waits_for) {
            (DecommissionState::Removed, _) => println!("Node {id} is removed."),
            (DecommissionState::InService, _) => {
                bail!("host {id} is in service: a running host has its id, or it was taken back")
            }
            (_, why) => println!(
                "The loss of host {id} is accepted, and the cell will remove it by itself. It waits: {}.",
                why.as_deref().unwrap_or("the last steps are under way")
            ),
        }
    }
    ensure!(
        unplaced.is_empty(),
        "this node has not heard enough of its cell to tell which nodes were on the machine(s) {}; \
         ask another node, or give those nodes' ids",
        unplaced.join(", ")
    );
    Ok(())
}

/// Returns the nodes on these machines, and the machines of which the asked node cannot tell whether they have any.
async fn nodes_on<'a>(
    client: &Client,
    cell: Option<CellId>,
    machines: &'a [String],
) -> Result<(Vec<NodeId>, Vec<&'a str>)> {
    let deadline = Instant::now() + HEARD_WITHIN;
    loop {
        let cluster: Cluster = ask(client, Method::GET, "/v1/cluster", cell).await?;
        let nodes = || cluster.nodes.iter().map(|it| &it.info);
        let unknown = machines.iter().filter(|&name| nodes().all(|it| it.machine != *name));
        let mut unknown = Vec::from_iter(unknown.map(String::as_str));
        if knows_every_machine(&cluster) {
            for name in unknown.drain(..) {
                eprintln!(
                    "Cell {} has no node on the machine {name}, or has removed it already.",
                    cluster.cell
                );
            }
        }
        if unknown.is_empty() || Instant::now() >= deadline {
            let found = nodes().filter(|it| machines.contains(&it.machine));
            return Ok((found.map(|it| it.id).collect(), unknown));
        }
        tokio::time::sleep(ASK_EVERY).await;
    }
}

/// A node that has just started, or that is cut off, may lack members, or know them only by their addresses.
fn knows_every_machine(cluster: &Cluster) -> bool {
    let hosts = cluster.nodes.iter().filter(|it| it.info.peer_address.is_some());
    let answering = hosts.clone().filter(|it| it.state != NodeState::Unreachable).count();
    answering >= majority_of(hosts.count()).max(2)
        && cluster.nodes.iter().all(|it| !it.info.machine.is_empty())
}

/// A cell that has just lost machines may take a moment to answer.
async fn ask<T: DeserializeOwned>(
    client: &Client,
    method: Method,
    path: &str,
    cell: Option<CellId>,
) -> Result<T, ClientError> {
    let deadline = Instant::now() + UNANSWERED_MAX;
    loop {
        match Client::json(client.request(method.clone(), path).query(&[("cell", cell)])).await {
            Err(error) if may_pass(&error) && Instant::now() < deadline => {}
            answer => return answer,
        }
        tokio::time::sleep(ASK_EVERY).await;
    }
}
