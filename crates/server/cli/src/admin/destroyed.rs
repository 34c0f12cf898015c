//! `ironfield admin destroyed`.

use super::decommission::{ASK_EVERY, UNANSWERED_MAX, may_pass};
use super::outcome;
use anyhow::{Context, Result, bail};
use ironfield_protocol::api::{Cluster, Decommission, DecommissionState};
use ironfield_protocol::{CellId, NodeId};
use ironfield_server_api::{Client, ClientError};
use reqwest::Method;
use serde::de::DeserializeOwned;
use std::collections::BTreeMap;
use std::time::{Duration, Instant};

/// The command watches the cell at work for this long. It must end, since the cell may be waiting for the caller's
/// next step: a new machine, or the word that another is destroyed too.
const WATCH_FOR: Duration = Duration::from_secs(20);

pub async fn run(
    client: &Client,
    cell: Option<CellId>,
    nodes: &[NodeId],
    machines: &[String],
    as_json: bool,
) -> Result<()> {
    let cluster: Cluster = ask(client, Method::GET, "/v1/cluster", cell).await?;
    let mut ids = nodes.to_vec();
    for name in machines {
        let on_it = cluster.nodes.iter().filter(|it| it.info.machine == *name);
        if on_it.clone().next().is_none() {
            eprintln!(
                "Cell {} has no node on the machine {name}, or has removed it already.",
                cluster.cell
            );
        }
        ids.extend(on_it.map(|it| it.info.id));
    }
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
    Ok(())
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
