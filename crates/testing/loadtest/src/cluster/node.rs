//! One process of a local cluster: its addresses, its folders and its command line.

use super::launch::Launch;
use super::ports::Ports;
use crate::workload::{Transport, word};
use anyhow::Result;
use ironfield_protocol::NodeId;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    Host,
    /// A gateway on a host's machine.
    Sidecar,
    Gateway,
    Registry,
}

#[derive(Clone, Debug)]
pub struct Node {
    pub id: NodeId,
    pub role: Role,
    /// The imitated machine that the node is on, named after its first node. A fault hits all nodes
    /// of a machine together.
    pub machine: NodeId,
    pub zone: Option<u32>,
    /// The base URL of the node's HTTP API.
    pub api: String,
    pub api_address: SocketAddr,
    pub peer_address: SocketAddr,
    /// Where the others reach `peer_address`, if the servers are to seem far apart.
    pub delay_line: Option<SocketAddr>,
    /// Where clients connect, with the cluster's transport.
    pub edge: SocketAddr,
    /// Where they reach `edge`, if they are to seem far away.
    pub players_path: Option<SocketAddr>,
    pub for_browsers: Option<SocketAddr>,
    pub data: PathBuf,
    pub log: PathBuf,
    pub fault_socket: PathBuf,
}

pub fn lay_out(launch: &Launch, ports: &mut Ports, sockets: &Path) -> Result<Vec<Node>> {
    let shape = launch.shape;
    let hosts = (1..=shape.hosts as u32).map(NodeId);
    let roles = (hosts.clone().map(|_| (Role::Host, None)))
        .chain(hosts.flat_map(|host| vec![(Role::Sidecar, Some(host)); shape.sidecars]))
        .chain(vec![(Role::Gateway, None); shape.gateways])
        .chain(launch.etcd.then_some((Role::Registry, None)));
    let node = |((role, machine), id): ((Role, Option<NodeId>), NodeId)| {
        let api_address = ports.claim()?;
        let plain = launch.is_plaintext() || role == Role::Registry;
        let name = format!("{role:?}-{id}").to_lowercase();
        let (machine, is_far) =
            (machine.unwrap_or(id), role == Role::Host && shape.round_trip_ms > 0);
        Ok(Node {
            id,
            role,
            machine,
            zone: machine.0.checked_rem(shape.zones),
            api: format!("{}://{api_address}", if plain { "http" } else { "https" }),
            api_address,
            peer_address: ports.claim()?,
            delay_line: is_far.then(|| ports.claim()).transpose()?,
            edge: ports.claim_at(launch.listen)?,
            players_path: shape.players.map(|_| ports.claim()).transpose()?,
            for_browsers: launch.browsers.then(|| ports.claim_at(launch.listen)).transpose()?,
            data: launch.dir.join("data").join(&name),
            log: launch.dir.join("logs").join(format!("{name}.log")),
            fault_socket: sockets.join(name),
        })
    };
    roles.zip((1..).map(NodeId)).map(node).collect()
}

impl Node {
    pub(super) fn command(
        &self,
        launch: &Launch,
        nodes: &[Node],
        archive: &str,
    ) -> Result<Command> {
        let mut command = match self.role {
            Role::Registry => self.etcd(),
            _ => self.server(launch, nodes, archive)?,
        };
        let log = std::fs::File::options().create(true).append(true).open(&self.log)?;
        command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
        Ok(command)
    }

    fn server(&self, launch: &Launch, nodes: &[Node], archive: &str) -> Result<Command> {
        let mut command = Command::new(launch.servers.as_ref().unwrap_or(&launch.binary));
        if self.role == Role::Host {
            command.args(["host", "--peer-address", &self.peer_address.to_string()]);
            command.arg("--archive").arg(archive);
            command.args(self.delay_line.map(|it| format!("--advertise-peer-address={it}")));
        } else {
            command.arg("gateway");
        }
        command.arg("--data").arg(&self.data).arg("--keys").arg(launch.dir.join("keys"));
        command.arg("--fault-socket").arg(&self.fault_socket);
        command.arg(format!("--id={}", self.id)).arg(format!("--api={}", self.api_address));
        command.arg(format!("--machine=machine-{}", self.machine));
        command.args(self.zone.map(|zone| format!("--zone=zone-{zone}")));
        launch.cores_of(self.machine)?.iter().for_each(|cores| cores.confine(&mut command));
        command.arg(format!("--threads={}", launch.shape.threads));
        command.arg(format!("--{}={}", word(launch.shape.transport), self.edge));
        if let Some(address) = self.players_path {
            command.arg(format!("--advertise-udp={address}"));
        } else if launch.shape.transport == Transport::Udp {
            // The SDK falls back to TLS where datagrams do not get through.
            command.arg(format!("--tls={}", self.edge));
        }
        command.args(self.for_browsers.map(|address| format!("--websocket={address}")));
        command.args(launch.is_plaintext().then_some("--plaintext"));
        command.args(nodes.iter().filter_map(|it| match it.role {
            Role::Registry => Some(format!("--etcd={}", it.api)),
            Role::Host if !launch.etcd => {
                let peer_address = it.delay_line.unwrap_or(it.peer_address);
                Some(format!("--peer={}@{peer_address}@{}", it.id, it.api_address))
            }
            _ => None,
        }));
        let is_host = self.role == Role::Host;
        command.args(if is_host { &launch.host_flags } else { &launch.gateway_flags });
        Ok(command)
    }

    fn etcd(&self) -> Command {
        let peer = format!("http://{}", self.peer_address);
        let mut command = Command::new("etcd");
        command.arg("--data-dir").arg(&self.data);
        command.args(["--listen-client-urls", &self.api, "--advertise-client-urls", &self.api]);
        command.args(["--listen-peer-urls", &peer, "--initial-advertise-peer-urls", &peer]);
        command.args(["--initial-cluster", &format!("default={peer}")]);
        command
    }
}
