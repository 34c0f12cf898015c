//! Starts and stops a cluster of real processes on this machine, for the load tester, for
//! `ironfield dev` and for tests. No process that it starts outlives it.

mod child;
mod cores;
mod delay_line;
pub mod disk;
mod launch;
mod markers;
mod node;
mod players_path;
mod ports;
mod stalls;
mod store;

pub use child::ChildGuard;
pub use cores::Cores;
pub use launch::Launch;
pub use markers::Markers;
pub use node::{Node, Role};
pub use ports::Ports;
pub use stalls::StallWatch;
pub use store::Store;

use crate::api::{self, Access, Api};
use crate::lock;
use anyhow::{Context, Result, bail};
use delay_line::DelayLine;
use ironfield_protocol::NodeId;
use ironfield_server_net::{Keys, faults, keys};
use players_path::PathToEdge;
use std::process::Command;
use std::sync::Mutex;
use std::time::{Duration, Instant};

const READY_TIMEOUT: Duration = Duration::from_secs(60);

/// A running local cluster. Dropping it kills its processes.
pub struct Cluster {
    /// This field comes first so that it is dropped first: the processes must be gone before their
    /// ports are released.
    processes: Vec<Mutex<Option<ChildGuard>>>,
    store: Store,
    nodes: Vec<Node>,
    launch: Launch,
    access: Access,
    markers: Markers,
    _delay_lines: Vec<DelayLine>,
    _players_paths: Vec<PathToEdge>,
    _ports: Ports,
    /// The folder of the fault sockets. It is not under `launch.dir`, because a socket's path may
    /// have only about 100 bytes.
    _fault_sockets: tempfile::TempDir,
}

impl Cluster {
    /// Starts every node, and returns once all are ready.
    pub fn start(launch: Launch) -> Result<Cluster> {
        launch.clean()?;
        disk::wipe(&launch.dir.join("logs"))?;
        std::fs::create_dir_all(launch.dir.join("logs"))?;
        let keys_dir = launch.dir.join("keys");
        match &launch.keys {
            Some(kept) => std::os::unix::fs::symlink(kept.canonicalize()?, &keys_dir)?,
            None => drop(Keys::generate(&keys_dir, &[])?),
        }
        let key = Keys::open(&keys_dir)?.api_key();
        let trust_pem = std::fs::read_to_string(keys_dir.join(keys::TRUST_FILE))?;
        let (mut ports, sockets) = (Ports::default(), tempfile::tempdir()?);
        let nodes = node::lay_out(&launch, &mut ports, sockets.path())?;
        let urls = nodes.iter().filter(|it| it.role == Role::Host).map(|it| it.api.clone());
        let one_way = Duration::from_millis(launch.shape.round_trip_ms.into()) / 2;
        let open = |it: &Node| Some(DelayLine::open(it.delay_line?, it.peer_address, one_way));
        let lay =
            |it: &Node| Some(PathToEdge::open(it.players_path?, it.edge, launch.shape.players?));
        let store_log = launch.dir.join("logs/store.log");
        let cluster = Cluster {
            store: Store::new(&launch.binary, &launch.dir, ports.claim()?, store_log),
            _delay_lines: nodes.iter().filter_map(open).collect::<Result<_, _>>()?,
            _players_paths: nodes.iter().filter_map(lay).collect::<Result<_, _>>()?,
            access: Access { urls: urls.collect(), key, trust_pem },
            processes: nodes.iter().map(|_| Mutex::default()).collect(),
            nodes,
            launch,
            markers: Markers::default(),
            _ports: ports,
            _fault_sockets: sockets,
        };
        cluster.store.restart()?;
        cluster.nodes.iter().rev().try_for_each(|node| cluster.restart(node.id))?;
        cluster.servers().try_for_each(|node| cluster.await_ready(node.id))?;
        Ok(cluster)
    }

    /// Returns all nodes in order of id, from 1: hosts, sidecars, gateways and then etcd.
    pub fn nodes(&self) -> &[Node] {
        &self.nodes
    }

    /// Returns every node except etcd.
    pub fn servers(&self) -> impl Iterator<Item = &Node> {
        self.nodes.iter().filter(|node| node.role != Role::Registry)
    }

    pub fn node(&self, id: NodeId) -> &Node {
        &self.nodes[id.0 as usize - 1]
    }

    pub fn store(&self) -> &Store {
        &self.store
    }

    pub fn access(&self) -> &Access {
        &self.access
    }

    fn with_process<T>(&self, id: NodeId, act: impl FnOnce(&mut Option<ChildGuard>) -> T) -> T {
        act(&mut lock(&self.processes[id.0 as usize - 1]))
    }

    pub fn pid(&self, id: NodeId) -> Option<u32> {
        self.with_process(id, |it| it.as_mut().and_then(|it| it.is_running().then(|| it.0.id())))
    }

    pub fn is_running(&self, id: NodeId) -> bool {
        self.pid(id).is_some()
    }

    /// Describes the node's crash, with the end of its log, if it exited by itself with a failure.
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

    /// Kills the node with SIGKILL, and returns once the process is gone.
    pub fn kill(&self, id: NodeId) {
        self.with_process(id, |it| *it = None);
    }

    /// Kills every node and loses its restart marker, as a power cut of all the machines does.
    pub fn cut_power(&self) -> Result<()> {
        self.nodes.iter().for_each(|node| self.kill(node.id));
        Ok(self.markers.lose()?)
    }

    pub fn lose_marker(&self, id: NodeId) -> Result<()> {
        Ok(self.markers.lose_that_of(id)?)
    }

    /// Starts the node on whatever its disk holds, killing it first if it runs.
    pub fn restart(&self, id: NodeId) -> Result<()> {
        self.restart_with(id, |_| {})
    }

    /// Restarts the node as `restart` does, but lets `adjust` change its command for this one
    /// start.
    pub fn restart_with(&self, id: NodeId, adjust: impl FnOnce(&mut Command)) -> Result<()> {
        self.kill(id);
        let (bucket, environment) =
            self.launch.servers.as_ref().map(|_| self.store.as_bucket()).unzip();
        let archive = bucket.unwrap_or_else(|| self.store.url());
        let mut command = self.node(id).command(&self.launch, &self.nodes, &archive)?;
        command.envs(environment.into_iter().flatten());
        self.markers.keep_for(&mut command);
        adjust(&mut command);
        let program = command.get_program().display().to_string();
        let process =
            ChildGuard::spawn(command).with_context(|| format!("cannot run {program}"))?;
        self.with_process(id, |it| *it = Some(process));
        Ok(())
    }

    /// Sends the node a command for its fault switches, such as `isolate on`.
    pub fn switch(&self, id: NodeId, command: &str) -> Result<()> {
        faults::send(&self.node(id).fault_socket, command)
            .with_context(|| format!("node {id} did not take `{command}`"))
    }

    pub fn await_ready(&self, id: NodeId) -> Result<()> {
        let urls = vec![self.node(id).api.clone()];
        let (api, began) = (Api::new(&Access { urls, ..self.access.clone() })?, Instant::now());
        while let Err(error) = api::retry_for(Duration::from_millis(300), || api.ready()) {
            if let Some(crash) = self.nodes.iter().find_map(|node| self.crash(node.id)) {
                bail!(crash);
            }
            if began.elapsed() > READY_TIMEOUT {
                bail!("node {id} is not ready: {error}; see {}", self.node(id).log.display());
            }
        }
        Ok(())
    }
}
