//! `ironfield admin drain --wait`, which a hook runs before a node is stopped.

use super::decommission::{ASK_EVERY, UNANSWERED_MAX, may_pass};
use anyhow::Result;
use ironfield_protocol::api::{Cluster, NodeState, ProblemCode};
use ironfield_protocol::{CellId, NodeId};
use ironfield_server_api::{Client, ClientError};
use reqwest::Method;
use std::time::Instant;

/// Drains the node as soon as its cell can do without it.
pub async fn when_safe(client: &Client, cell: Option<CellId>, node: NodeId) -> Result<()> {
    let ask = |method, path: &str| {
        Client::json::<Cluster>(client.request(method, path).query(&[("cell", cell)]))
    };
    let is_drained = |cluster: Cluster| {
        cluster
            .nodes
            .iter()
            .any(|it| it.info.id == node && it.state == NodeState::Draining && it.groups_led == 0)
    };
    let (mut said, mut answered_at) = (String::new(), Instant::now());
    while let Err(error) = ask(Method::POST, &format!("/v1/nodes/{node}/drain")).await {
        match error {
            ClientError::Refused(why) if why.code == ProblemCode::Conflict => {
                if ask(Method::GET, "/v1/cluster").await.is_ok_and(is_drained) {
                    break;
                }
                if why.message != said {
                    eprintln!("Waiting: {}.", why.message);
                }
                (said, answered_at) = (why.message, Instant::now());
            }
            ClientError::Http(error) if error.is_connect() => return Err(error.into()),
            error if may_pass(&error) && answered_at.elapsed() < UNANSWERED_MAX => {}
            error => return Err(error.into()),
        }
        tokio::time::sleep(ASK_EVERY).await;
    }
    Ok(())
}
