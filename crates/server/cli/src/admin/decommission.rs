//! `ironfield admin decommission`, which waits for the cell to finish.

use super::outcome::IN_DOUBT;
use anyhow::{Context, Result, bail};
use ironfield_protocol::api::{Cluster, Decommission, DecommissionState, ProblemCode};
use ironfield_protocol::{CellId, NodeId};
use ironfield_server_api::{Client, ClientError};
use reqwest::Method;
use std::time::{Duration, Instant};

pub const ASK_EVERY: Duration = Duration::from_millis(500);

/// The command fails when no node has answered for this long. The cell goes on without it.
pub const UNANSWERED_MAX: Duration = Duration::from_secs(60);

pub async fn run(first: Client, cell: Option<CellId>, host: NodeId) -> Result<Decommission> {
    // The node that was named may be the one that leaves, and then stops before it can say so.
    let cluster = first.request(Method::GET, "/v1/cluster").query(&[("cell", cell)]);
    let Cluster { cell, nodes, .. } = Client::json(cluster).await?;
    let others = nodes.iter().filter(|it| it.info.id != host).flat_map(|it| &it.info.api);
    let mut clients = vec![first.clone()];
    clients.extend(others.map(|url| first.at(url)));

    let (path, mut method) = (format!("/v1/nodes/{host}/decommission"), Method::POST);
    let (mut said, mut answered_at) = (None, Instant::now());
    loop {
        let request = clients[0].request(method.clone(), &path).query(&[("cell", cell)]);
        match Client::json::<Decommission>(request).await {
            Ok(done @ Decommission { state: DecommissionState::Removed, .. }) => return Ok(done),
            Ok(Decommission { state: DecommissionState::InService, .. }) => {
                bail!("host {host} has been taken back, or a new host has its id")
            }
            Ok(Decommission { waits_for, .. }) => {
                if let Some(why) = waits_for.as_ref().filter(|_| waits_for != said) {
                    eprintln!("Waiting: {why}.");
                }
                // To ask again would override an operator who takes the host back.
                (method, said, answered_at) = (Method::GET, waits_for, Instant::now());
            }
            Err(error) if !may_pass(&error) => return Err(error.into()),
            Err(error) if answered_at.elapsed() > UNANSWERED_MAX => {
                return Err(error).context(IN_DOUBT);
            }
            Err(_) => clients.rotate_left(1),
        }
        tokio::time::sleep(ASK_EVERY).await;
    }
}

pub fn may_pass(error: &ClientError) -> bool {
    let ClientError::Refused(problem) = error else { return true };
    matches!(problem.code, ProblemCode::Unavailable | ProblemCode::Overloaded)
}
