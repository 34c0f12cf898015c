//! Servers with whatever settings a test needs. Hosts archive to the lab's store, unless a test names
//! another place.

use crate::openapi::Api;
use ironfield_loadtest::cluster::{ChildGuard, Markers, Ports, Store};
use ironfield_protocol::api::{Cluster, NodeState};
use ironfield_server_net::{Keys, faults};
use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::{Command, Output, Stdio};
use std::time::{Duration, Instant};

pub const BINARY: &str = env!("CARGO_BIN_EXE_ironfield");

/// Only so that a broken test ends: nothing here is a check of speed.
const WAIT_TIMEOUT: Duration = Duration::from_secs(60);

/// Without these, a host with an `s3://` archive would ask a cloud's metadata service for a key, and then Amazon.
const NO_CLOUD: [(&str, &str); 3] = [
    ("AWS_ENDPOINT", "https://127.0.0.1:1"),
    ("AWS_ACCESS_KEY_ID", "none"),
    ("AWS_SECRET_ACCESS_KEY", "none"),
];

pub fn root() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../..")
}

pub fn tool(name: &str) -> Command {
    let found =
        Command::new(root().join("scripts/tool")).arg(name).stderr(Stdio::inherit()).output();
    let found = found.unwrap();
    assert!(found.status.success(), "{name} cannot be had");
    Command::new(String::from_utf8(found.stdout).unwrap().trim())
}

pub fn text(output: &Output) -> String {
    String::from_utf8_lossy(&[&output.stdout[..], &output.stderr].concat()).into()
}

#[track_caller]
pub fn until<T>(what: &str, mut attempt: impl FnMut() -> Option<T>) -> T {
    let began = Instant::now();
    loop {
        // One attempt may take the whole wait, and then tells of how things were when it began.
        let is_last = began.elapsed() >= WAIT_TIMEOUT;
        if let Some(found) = attempt() {
            return found;
        }
        assert!(!is_last, "gave up waiting until {what}");
        std::thread::sleep(Duration::from_millis(100));
    }
}

pub struct Server {
    pub api: SocketAddr,
    pub peer_address: SocketAddr,
    pub arguments: Vec<String>,
    pub process: Option<ChildGuard>,
}

pub struct Lab {
    pub servers: BTreeMap<u32, Server>,
    /// It is started when the first host that uses it is planned.
    pub store: Store,
    pub keys: Keys,
    pub ports: Ports,
    pub environment: Vec<(&'static str, String)>,
    pub markers: Markers,
    tls: bool,
    dir: tempfile::TempDir,
}

impl Lab {
    pub fn new(tls: bool) -> Lab {
        let dir = tempfile::tempdir().unwrap();
        let keys = Keys::generate(&dir.path().join("keys"), &[]).unwrap();
        let (mut ports, log) = (Ports::default(), dir.path().join("store.log"));
        Lab {
            servers: BTreeMap::new(),
            store: Store::new(BINARY.as_ref(), dir.path(), ports.claim().unwrap(), log),
            keys,
            ports,
            environment: vec![],
            markers: Markers::default(),
            tls,
            dir,
        }
    }

    /// Hosts 1 to 3, with a static list of peers.
    pub fn with_cell(self, flags: &str) -> Lab {
        self.with_hosts([flags; 3])
    }

    /// The same, with flags of its own for each host.
    pub fn with_hosts(self, flags: [&str; 3]) -> Lab {
        let lab = self.with_unwell_hosts(flags);
        (1..=3).for_each(|id| lab.await_members(id, 3));
        lab
    }

    /// The same, but it waits only until they are ready, and not until `health` passes.
    pub fn with_unwell_hosts(mut self, flags: [&str; 3]) -> Lab {
        self.start_hosts(flags);
        self.await_ready_hosts();
        self
    }

    /// Starts hosts 1 to 3, and waits for nothing.
    pub fn start_hosts(&mut self, flags: [&str; 3]) {
        (1..).zip(flags).for_each(|(id, flags)| self.plan(id, "host", flags));
        let peers: Vec<_> = (1..=3).map(|id| self.as_peer(id)).collect();
        self.servers.values_mut().for_each(|server| server.arguments.extend(peers.clone()));
        (1..=3).for_each(|id| self.start(id));
    }

    pub fn await_ready_hosts(&self) {
        let is_ready = |id| {
            self.api(id).try_send("GET /readyz", None, vec![]).is_some_and(|it| it.status == 200)
        };
        until("the hosts are ready", || (1..=3).all(is_ready).then_some(()));
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.dir.path().join(name)
    }

    pub fn plan(&mut self, id: u32, role: &str, flags: &str) {
        let [api, peer_address, tcp] = [(); 3].map(|()| self.ports.claim().unwrap());
        let mut line = format!("{role} --id {id} --api {api} --tcp {tcp} --threads 1 --keys keys");
        line += &format!(" --data data-{id} --fault-socket faults-{id} {flags}");
        if role == "host" {
            line += &format!(" --peer-address {peer_address}");
        }
        if role == "host" && !flags.contains("--archive") {
            line += &format!(" --archive={}", self.store.url());
            if !self.store.log.exists() {
                self.store.restart().unwrap();
            }
        }
        let arguments = line.split_whitespace().chain((!self.tls).then_some("--plaintext"));
        let arguments = arguments.map(String::from).collect();
        self.servers.insert(id, Server { api, peer_address, arguments, process: None });
    }

    pub fn as_peer(&self, id: u32) -> String {
        format!("--peer={id}@{}@{}", self.servers[&id].peer_address, self.servers[&id].api)
    }

    pub fn spawn(&self, mut command: Command, name: &str) -> ChildGuard {
        let log = self.path(&format!("{name}.log"));
        let log = std::fs::File::options().create(true).append(true).open(log).unwrap();
        self.markers.keep_for(&mut command);
        command.envs(NO_CLOUD);
        command.current_dir(self.dir.path()).envs(self.environment.clone());
        command.stdin(Stdio::null()).stdout(log.try_clone().unwrap()).stderr(log);
        ChildGuard::spawn(command).unwrap()
    }

    pub fn start(&mut self, id: u32) {
        let mut command = Command::new(BINARY);
        command.args(&self.servers[&id].arguments);
        self.server(id).process = Some(self.spawn(command, &format!("node-{id}")));
    }

    /// Builds one of the C files beside this one, for the servers that are started from now on.
    pub fn preload(&mut self, name: &str) {
        let (shim, mut gcc) = (self.path(&format!("{name}.so")), Command::new("gcc"));
        gcc.args(["-shared", "-fPIC", &format!("{name}.c"), "-o"]).arg(&shim);
        assert!(
            gcc.current_dir(root().join("crates/server/cli/tests/control"))
                .status()
                .unwrap()
                .success()
        );
        self.environment.push(("LD_PRELOAD", shim.display().to_string()));
    }

    /// Restarts host `id` on a machine whose wall clock is off.
    pub fn restart_with_wrong_clock(&mut self, id: u32, error_s: i32) {
        self.preload("wrong_clock");
        self.kill(id);
        self.environment.push(("CLOCK_ERROR_S", error_s.to_string()));
        self.start(id);
    }

    pub fn server(&mut self, id: u32) -> &mut Server {
        self.servers.get_mut(&id).unwrap()
    }

    pub fn kill(&mut self, id: u32) {
        self.server(id).process = None;
    }

    pub fn signal(&mut self, id: u32, signal: i32) {
        self.server(id).process.as_mut().unwrap().signal(signal);
    }

    pub fn switch(&self, id: u32, command: &str) {
        faults::send(&self.path(&format!("faults-{id}")), command).unwrap();
    }

    pub fn url(&self, id: u32) -> String {
        format!("{}://{}", if self.tls { "https" } else { "http" }, self.servers[&id].api)
    }

    pub fn api(&self, id: u32) -> Api {
        Api::new(&self.url(id), &self.keys.api_key(), &self.keys.trust())
    }

    /// Waits until node `id` has stopped by itself, and checks that `words` are in its reason.
    #[track_caller]
    pub fn await_error(&mut self, id: u32, words: &str) {
        let process = self.server(id).process.as_mut().unwrap();
        until("the node stops", || (!process.is_running()).then_some(()));
        let log = std::fs::read_to_string(self.path(&format!("node-{id}.log"))).unwrap();
        let error = log.lines().rfind(|line| line.starts_with("error: ")).unwrap_or_default();
        assert!(error.contains(words), "{log}");
    }

    /// Waits until node `id` has logged that many timeouts, as it does once it is cut off.
    pub fn await_timeouts(&self, id: u32, count: usize) {
        until("it has given up on its peers", || {
            let log = std::fs::read_to_string(self.path(&format!("node-{id}.log"))).ok()?;
            (log.matches("timed out").count() >= count).then_some(())
        });
    }

    /// The value of a metric of node `id`. `name` includes the labels, if it has any.
    pub fn metric(&self, id: u32, name: &str) -> Option<f64> {
        let text = String::from_utf8(self.api(id).try_send("GET /metrics", None, vec![])?.body);
        text.unwrap()
            .lines()
            .find_map(|line| line.strip_prefix(name)?.strip_prefix(' ')?.parse().ok())
    }

    /// Until the cell of node `id` has that many members, and nothing is wrong with it.
    #[track_caller]
    pub fn await_members(&self, id: u32, count: usize) {
        let (api, mut said) = (self.api(id), Vec::new());
        until("the cell is well", || {
            let cell: Cluster = api.try_get("/v1/cluster")?;
            if cell.problems != said {
                said.clone_from(&cell.problems);
                eprintln!("node {id}: {said:?}");
            }
            let ready = cell.nodes.iter().filter(|node| node.state == NodeState::Ready).count();
            (ready == count && cell.problems.is_empty()).then_some(())
        });
    }

    /// Until health, at node `id`, has a problem with these words.
    #[track_caller]
    pub fn await_problem(&self, id: u32, words: &str) {
        until(&format!("health says {words:?}"), || {
            let cell: Cluster = self.api(id).try_get("/v1/cluster")?;
            cell.problems.iter().any(|it| it.contains(words)).then_some(())
        });
    }

    /// Runs one of the binary's tools against node `id`.
    pub fn run(&self, id: u32, line: &str) -> Output {
        let mut command = Command::new(BINARY);
        command.args(line.split_whitespace()).current_dir(self.dir.path());
        command.env("IRONFIELD_URL", self.url(id)).env("IRONFIELD_KEYS", "keys").output().unwrap()
    }

    #[track_caller]
    pub fn run_ok(&self, id: u32, line: &str) -> String {
        let output = self.run(id, line);
        assert!(output.status.success(), "{line}: {}", text(&output));
        text(&output)
    }
}

impl Drop for Lab {
    fn drop(&mut self) {
        for id in self.servers.keys().filter(|_| std::thread::panicking()) {
            let log = std::fs::read_to_string(self.path(&format!("node-{id}.log")));
            let log = log.unwrap_or_default();
            let lines: Vec<_> = log.lines().collect();
            eprintln!("-- node {id}\n{}", lines[lines.len().saturating_sub(12)..].join("\n"));
        }
    }
}
