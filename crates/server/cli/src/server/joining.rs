//! `--join`: a new node gets its id and its cell's settings from the cell, and keeps them in its data directory.

use super::args::{NodeArgs, ReplicaArgs};
use anyhow::{Context, Result, bail, ensure};
use ironfield_protocol::CellId;
use ironfield_protocol::api::{JoinRequest, Joined, ProblemCode};
use ironfield_protocol::format::Stamped;
use ironfield_server_api::{Client, ClientError, Node};
use ironfield_server_net::Keys;
use ironfield_server_storage::{Disk, read_owner};
use reqwest::Method;
use serde::{Deserialize, Serialize};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

const FILE: &str = "joined";
const ASK_EVERY: Duration = Duration::from_secs(1);

/// A host that has not answered by now is passed over. An id that it gives later is never used.
const ANSWER_WITHIN: Duration = Duration::from_secs(15);

/// The content of [`FILE`]. With it a node restarts while the rest of its cell is down.
#[derive(Serialize, Deserialize)]
struct Saved {
    joined: Joined,
    /// The address that answered. The route to it shows which of this machine's addresses the cell can reach.
    through: SocketAddr,
}

/// Fills in the id, and each of the cell's settings that no flag gives. It waits for the cell if this node is new.
pub async fn settle(node: &mut NodeArgs, host: Option<&mut ReplicaArgs>) -> Result<()> {
    node.id = node.given_id.unwrap_or_default();
    if node.join.is_empty() {
        return Ok(());
    }
    ensure!(host.is_none() || node.data.is_some(), "a host needs --data");
    let data = node.data.clone();
    let owner = data.as_deref().map(read_owner).transpose()?.flatten();
    let saved = match (data.as_deref().map(load).transpose()?.flatten(), owner) {
        (Some(saved), _) => saved,
        // It was set up by hand, and so has settings of its own.
        (None, Some(owner)) => {
            (node.id, node.cell) = (node.given_id.or(owner.node).unwrap_or_default(), owner.cell);
            return Ok(());
        }
        (None, None) => {
            let keys = Keys::open(&node.keys).context("cannot read the keys")?;
            // A node that cannot keep its id would ask for another at each start.
            data.iter().try_for_each(|data| save(data, b""))?;
            let saved = ask_until_answered(node, &keys, host.is_some()).await?;
            let bytes = serde_json::to_vec_pretty(&Stamped::new(&saved))?;
            data.iter().try_for_each(|data| save(data, &bytes))?;
            saved
        }
    };
    // The cell's retention is not taken over: a copy would go on deleting replays after the setting was removed.
    let Saved { joined: Joined { id, cell, region, archive, retention_ms: _, etcd }, through } =
        saved;
    ensure!(
        [CellId(0), cell].contains(&node.cell),
        "--cell is {}, but this node has joined cell {cell}",
        node.cell
    );
    (node.id, node.cell) = (node.given_id.unwrap_or(id), cell);
    node.region = node.region.take().or(region);
    if node.etcd.is_empty() {
        node.etcd = etcd.iter().map(|url| url.parse()).collect::<Result<_, _>>()?;
    }
    if let Some(host) = host {
        host.archive.get_or_insert(archive);
    }
    if node.api.ip().is_unspecified() {
        node.advertised.default_to(|| own_address_towards(through))?;
    }
    Ok(())
}

async fn ask_until_answered(node: &NodeArgs, keys: &Keys, is_host: bool) -> Result<Saved> {
    let mut said = String::new();
    for address in node.join.iter().cycle() {
        let client = Client::of_a_node(&node.api_url(address), keys)?;
        let why = match ask(&client, is_host).await {
            Ok(Some(mut saved)) => {
                saved.joined.id = node.given_id.unwrap_or(saved.joined.id);
                return Ok(saved);
            }
            Ok(None) => {
                "its build cannot give out ids; upgrade the cell, or give --id and --peer".into()
            }
            Err(ClientError::Refused(it)) if it.code == ProblemCode::Unauthorized => {
                bail!("the cell at {address} does not accept the keys in {}", node.keys.display())
            }
            Err(error) => format!("{:#}", anyhow::Error::new(error)),
        };
        if why != said {
            tracing::warn!(%address, why, "cannot join the cell yet; trying again");
        }
        said = why;
        tokio::time::sleep(ASK_EVERY).await;
    }
    unreachable!("there is an address")
}

/// It is `None` if the node has no such route.
async fn ask(client: &Client, is_host: bool) -> Result<Option<Saved>, ClientError> {
    let request = client.request(Method::POST, "/v1/nodes/join").json(&JoinRequest { is_host });
    let answer = request.timeout(ANSWER_WITHIN).send().await?;
    let (status, through) = (answer.status(), answer.remote_addr().expect("it came over TCP"));
    let body = answer.bytes().await?;
    match status {
        reqwest::StatusCode::METHOD_NOT_ALLOWED => Ok(None),
        _ if status.is_success() => {
            Ok(Some(Saved { joined: serde_json::from_slice(&body)?, through }))
        }
        _ => Err(ClientError::Refused(serde_json::from_slice(&body)?)),
    }
}

/// Calls the addresses of `--join` until a host of the cell has answered this process. The members that a node remembers
/// may all have been replaced while it was down.
pub async fn find_cell(node: Arc<Node>, urls: Vec<String>) {
    for url in urls.iter().cycle().take_while(|_| !node.membership.view().has_heard_a_host) {
        if let Err(error) = node.membership.introduce(&*node.cell, url).await {
            tracing::info!(%error, "the address of --join does not lead to this node's cell yet");
        }
        tokio::time::sleep(ASK_EVERY).await;
    }
}

fn load(data: &Path) -> Result<Option<Saved>> {
    let path = data.join(FILE);
    let read = || match std::fs::read(&path) {
        Err(error) if error.kind() == std::io::ErrorKind::NotFound => anyhow::Ok(None),
        Ok(bytes) if bytes.is_empty() => Ok(None),
        bytes => Ok(Some(serde_json::from_slice::<Stamped<Saved>>(&bytes?)?.value)),
    };
    read().with_context(|| format!("cannot read {}", path.display()))
}

fn save(data: &Path, bytes: &[u8]) -> Result<()> {
    let written = std::fs::create_dir_all(data)
        .and_then(|()| Disk::default().replace(&data.join(FILE), bytes));
    written.with_context(|| format!("cannot use the data directory {}", data.display()))
}

/// No packet is sent: connecting a UDP socket only looks up the route.
fn own_address_towards(other: SocketAddr) -> Result<IpAddr> {
    let any = if other.is_ipv4() {
        IpAddr::from(Ipv4Addr::UNSPECIFIED)
    } else {
        Ipv6Addr::UNSPECIFIED.into()
    };
    let socket = UdpSocket::bind((any, 0))?;
    socket
        .connect(other)
        .with_context(|| format!("no route leads to {other}; give --advertise"))?;
    Ok(socket.local_addr()?.ip())
}
