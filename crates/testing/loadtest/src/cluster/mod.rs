//! A cluster of real processes on this machine, for the league, for `dev` and for tests.
//! Nothing that it starts outlives it.

mod child;
mod cores;
pub mod disk;
mod node;
mod ports;

pub use child::Tethered;
pub use cores::Cores;
pub use node::{Node, Role};
pub use ports::Ports;

use crate::api::{self, Access, Api};
use crate::lock;
use crate::workload::{Shape, Transport};
use anyhow::{Context, Result, bail};
use ironfield_protocol::NodeId;
use ironfield_server_net::{Keys, faults, keys};
use std::path::PathBuf;
use std::process::Command;
use std::sync::Mutex;
use std::time::{Duration, Instant};

const READY_TIME: Duration = Duration::from_secs(60);

#[derive(Clone, Debug)]
pub struct Launch {
    /// The `ironfield` program.
    pub binary: PathBuf,
    /// Gets `keys/`, `data/`, `archive/` and `logs/`. The first three are emptied first.
    pub dir: PathBuf,
    pub shape: Shape,
    /// Whether nodes find each other through an `etcd`, from the `PATH`, instead of a static list.
    pub etcd: bool,
    /// Whether nodes take WebSockets as well, on a port of their own.
    pub browsers: bool,
    pub host_flags: Vec<String>,
    pub gateway_flags: Vec<String>,
    /// Where the servers must run, if not anywhere.
    pub cores: Option<Cores>,
}

pub struct Cluster {
    /// First, so that the processes are gone before their ports are given up.
    processes: Vec<Mutex<Option<Tethered>>>,
    nodes: Vec<Node>,
    launch: Launch,
    access: Access,
    _ports: Ports,
    /// Apart from `launch.dir`, because a socket's path may have only about 100 bytes.
    _fault_sockets: tempfile::TempDir,
}

impl Launch {
    /// Three hosts with a thread each.
    pub fn new(binary: impl Into<PathBuf>, dir: impl Into<PathBuf>) -> Launch {
        let shape = Shape { hosts: 3, threads: 1, ..Shape::default() };
        let (binary, dir) = (binary.into(), dir.into());
        Launch {
            binary,
            dir,
            shape,
            etcd: false,
            browsers: false,
            cores: None,
            host_flags: vec![],
            gateway_flags: vec![],
        }
    }

    fn is_plaintext(&self) -> bool {
        self.shape.transport != Transport::Tls
    }

    /// Removes everything but the logs.
    pub fn clean(&self) -> std::io::Result<()> {
        ["keys", "data", "archive"].iter().try_for_each(|it| disk::wipe(&self.dir.join(it)))
    }
}

impl Cluster {
    /// Returns once every node is ready.
    pub fn start(launch: Launch) -> Result<Cluster> {
        launch.clean()?;
        disk::wipe(&launch.dir.join("logs"))?;
        std::fs::create_dir_all(launch.dir.join("logs"))?;
        let keys_dir = launch.dir.join("keys");
        let key = Keys::generate(&keys_dir, &[])?.api_key();
        let trust_pem = std::fs::read_to_string(keys_dir.join(keys::TRUST_FILE))?;
        let (mut ports, sockets) = (Ports::default(), tempfile::tempdir()?);
        let nodes = node::lay_out(&launch, &mut ports, sockets.path())?;
        let urls = nodes.iter().filter(|it| it.role == Role::Host).map(|it| it.api.clone());
        let cluster = Cluster {
            access: Access { urls: urls.collect(), key, trust_pem },
            processes: nodes.iter().map(|_| Mutex::default()).collect(),
            nodes,
            launch,
            _ports: ports,
            _fault_sockets: sockets,
        };
        cluster.nodes.iter().rev().try_for_each(|node| cluster.restart(node.id))?;
        cluster.servers().try_for_each(|node| cluster.await_ready(node.id))?;
        Ok(cluster)
    }

    /// Hosts, numbered from 1, then sidecars, gateways and the registry.
    pub fn nodes(&self) -> &[Node] {
        &self.nodes
    }

    /// Every node but the registry.
    pub fn servers(&self) -> impl Iterator<Item = &Node> {
        self.nodes.iter().filter(|node| node.role != Role::Registry)
    }

    pub fn node(&self, id: NodeId) -> &Node {
        &self.nodes[id.0 as usize - 1]
    }

    pub fn access(&self) -> &Access {
        &self.access
    }

    fn with_process<T>(&self, id: NodeId, act: impl FnOnce(&mut Option<Tethered>) -> T) -> T {
        act(&mut lock(&self.processes[id.0 as usize - 1]))
    }

    pub fn pid(&self, id: NodeId) -> Option<u32> {
        self.with_process(id, |it| it.as_mut().and_then(|it| it.is_running().then(|| it.0.id())))
    }

    pub fn is_running(&self, id: NodeId) -> bool {
        self.pid(id).is_some()
    }

    /// How the node ended, if it did so by itself and not with success.
    pub fn crash(&self, id: NodeId) -> Option<String> {
        let status = self.with_process(id, |it| it.as_mut()?.0.try_wait().ok()?)?;
        let log = std::fs::read_to_string(&self.node(id).log).unwrap_or_default();
        let tail: Vec<_> = log.lines().rev().take(4).collect();
        let tail: Vec<_> = tail.into_iter().rev().collect();
        (!status.success()).then(|| format!("node {id} ended ({status}): {}", tail.join(" | ")))
    }

    pub fn signal(&self, id: NodeId, signal: libc::c_int) {
        self.with_process(id, |it| it.iter_mut().for_each(|it| it.signal(signal)));
    }

    /// SIGKILL. Returns once the process is gone.
    pub fn kill(&self, id: NodeId) {
        self.with_process(id, |it| *it = None);
    }

    /// Starts the node on whatever its disk holds, killing it first if it runs.
    pub fn restart(&self, id: NodeId) -> Result<()> {
        self.restart_with(id, |_| {})
    }

    /// The same, with a change to its command for this start alone.
    pub fn restart_with(&self, id: NodeId, adjust: impl FnOnce(&mut Command)) -> Result<()> {
        self.kill(id);
        let mut command = self.node(id).command(&self.launch, &self.nodes)?;
        adjust(&mut command);
        let program = command.get_program().display().to_string();
        let process = Tethered::spawn(command).with_context(|| format!("cannot run {program}"))?;
        self.with_process(id, |it| *it = Some(process));
        Ok(())
    }

    /// Throws one of the node's fault switches, such as `isolate on`.
    pub fn switch(&self, id: NodeId, command: &str) -> Result<()> {
        faults::send(&self.node(id).fault_socket, command)
            .with_context(|| format!("node {id} did not take `{command}`"))
    }

    pub fn await_ready(&self, id: NodeId) -> Result<()> {
        let urls = vec![self.node(id).api.clone()];
        let (api, began) = (Api::new(&Access { urls, ..self.access.clone() })?, Instant::now());
        while let Err(error) = api::persist(Duration::from_millis(300), || api.ready()) {
            if let Some(crash) = self.nodes.iter().find_map(|node| self.crash(node.id)) {
                bail!(crash);
            }
            if began.elapsed() > READY_TIME {
                bail!("node {id} is not ready: {error}; see {}", self.node(id).log.display());
            }
        }
        Ok(())
    }
}
