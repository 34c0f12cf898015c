//! `ironfield admin drain --wait`, which a hook runs before a node is stopped.

use super::decommission::{ASK_EVERY, UNANSWERED_MAX, may_pass};
use super::outcome::says_it_is_in_doubt;
use anyhow::Result;
use ironfield_protocol::api::{Cluster, ProblemCode};
use ironfield_protocol::{CellId, NodeId};
use ironfield_server_api::{Client, ClientError};
use reqwest::Method;
use std::time::Instant;

/// Drains the node as soon as its cell can do without it.
pub async fn when_safe(client: &Client, cell: Option<CellId>, node: NodeId) -> Result<()> {
    let path = format!("/v1/nodes/{node}/drain");
    let request = || client.request(Method::POST, &path).query(&[("cell", cell)]);
    let (mut said, mut answered_at) = (String::new(), Instant::now());
    while let Err(error) = Client::json::<Cluster>(request()).await {
        match error {
            // A node says this only after it has found that the cell can do without it.
            ClientError::Refused(why) if why.message.ends_with("is already drained") => break,
            ClientError::Refused(why)
                if why.code == ProblemCode::Conflict || says_it_is_in_doubt(&why) =>
            {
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
