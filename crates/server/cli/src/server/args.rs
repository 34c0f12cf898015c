//! Every setting of a host or a gateway.

use super::advertise::AdvertiseArgs;
use clap::value_parser;
use ironfield_core_host::{FAILURE_TIMEOUT_MAX, FAILURE_TIMEOUT_MIN};
use ironfield_protocol::{CellId, NodeId};
use std::net::SocketAddr;
use std::path::PathBuf;
use std::str::FromStr;
use std::time::Duration;

#[derive(clap::Args)]
pub struct HostArgs {
    #[command(flatten)]
    pub node: NodeArgs,
    #[command(flatten)]
    pub host: ReplicaArgs,
}

#[derive(clap::Args)]
pub struct NodeArgs {
    /// A TOML file with any of these settings, such as `rooms_per_group = 100`. Flags win
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,
    /// This node's id: above 0, below 1000000, and unique in the whole cluster [default: one that the cell of --join gives]
    #[arg(long = "id", value_name = "ID", value_parser = node_id, required_unless_present = "join")]
    pub given_id: Option<NodeId>,
    /// The id that it runs with.
    #[arg(skip)]
    pub id: NodeId,
    /// The directory made by `ironfield keys new`
    #[arg(long, value_name = "DIR")]
    pub keys: PathBuf,
    /// This node's own directory. A gateway keeps only its copy of the cluster's membership there
    #[arg(long, value_name = "DIR")]
    pub data: Option<PathBuf>,
    /// The thousandths of a core that are set aside for it, on a machine that it shares [default: all that it may use]
    #[arg(long, value_parser = value_parser!(u64).range(1..=1_024_000))]
    pub millicores: Option<u64>,
    /// How many threads carry turns [default: one for each of its cores, up to 16]
    #[arg(long, value_parser = value_parser!(u16).range(1..=256))]
    pub threads: Option<u16>,
    /// The format of the log, which goes to standard error. IRONFIELD_LOG sets its level
    #[arg(long, default_value = "text")]
    pub log_format: LogFormat,

    /// Where to serve the HTTP API, health checks and metrics
    #[arg(long, value_name = "ADDR", value_parser = address, help_heading = "Listening")]
    pub api: SocketAddr,
    /// Where to take clients over TLS
    #[arg(long, value_name = "ADDR", value_parser = address, help_heading = "Listening")]
    pub tls: Option<SocketAddr>,
    /// Where to take clients over encrypted UDP
    #[arg(long, value_name = "ADDR", value_parser = address, help_heading = "Listening")]
    pub udp: Option<SocketAddr>,
    /// Where to take browsers, over WebSocket
    #[arg(long, value_name = "ADDR", value_parser = address, help_heading = "Listening")]
    pub websocket: Option<SocketAddr>,
    /// Where browsers also exchange turns and inputs over WebTransport, so that a lost packet delays nothing. It is
    /// a UDP port, which may have the number of --websocket but not that of --udp
    // At 5% loss it cuts a browser's p99 to under a third. Off by default, since it needs a UDP port and
    // triples what a browser costs a node. Turn it on if browsers play over the internet (journal/webtransport.md).
    #[arg(long, value_name = "ADDR", value_parser = address, requires = "websocket", help_heading = "Listening")]
    pub webtransport: Option<SocketAddr>,
    /// Where to take clients over unencrypted TCP: on loopback only, unless --plaintext is given
    // Off by default, since it lets anyone on the path read and forge turns. A full burst took
    // about 3 cores fewer than over TLS (journal/tls.md). Turn it on for tests on one machine.
    #[arg(long, value_name = "ADDR", value_parser = address, help_heading = "Listening")]
    pub tcp: Option<SocketAddr>,
    /// Use no TLS between servers, for the API or for WebSockets. Anyone on the network can then
    /// read and forge that traffic
    // Off by default, for that reason. It spares the certificates and the encryption between
    // servers; that gain was not measured. Turn it on only for tests, or on a network that you
    // trust wholly. journal/tls.md has what TLS costs for clients.
    #[arg(long, help_heading = "Listening")]
    pub plaintext: bool,

    /// The API of a running cell, at any of its nodes; may be repeated. A new node gets its id there, and the
    /// cell's number, region, archive and etcd
    #[arg(long, value_name = "HOST:PORT", value_parser = host_and_port, value_delimiter = ',', help_heading = "Cluster")]
    pub join: Vec<String>,
    /// A host of this cell; repeat it. The list may include this node. One is enough to join
    /// by. For example, 2@10.0.0.2:7001@10.0.0.2:7000
    #[arg(long, value_name = "ID@PEER_ADDRESS@API", help_heading = "Cluster")]
    pub peer: Vec<Peer>,
    /// The endpoints of the etcd through which the cells of a cluster find each other
    #[arg(long, value_name = "URL", value_delimiter = ',', help_heading = "Cluster")]
    pub etcd: Vec<reqwest::Url>,
    /// A PEM file with the authority that certified etcd
    #[arg(long, value_name = "FILE", help_heading = "Cluster")]
    pub etcd_ca: Option<PathBuf>,
    /// A PEM file with the certificate and key to show to etcd
    #[arg(long, value_name = "FILE", help_heading = "Cluster")]
    pub etcd_identity: Option<PathBuf>,
    /// The user as which to log in to etcd
    #[arg(long, value_name = "NAME", requires = "etcd_password", help_heading = "Cluster")]
    pub etcd_user: Option<String>,
    /// Its password. Prefer the variable, since other users can read a command line
    #[arg(long, env = "IRONFIELD_ETCD_PASSWORD", hide_env_values = true, help_heading = "Cluster")]
    pub etcd_password: Option<String>,
    /// The cell that this node belongs to. A cell has from 3 to about 16 hosts, and their gateways
    #[arg(long, default_value = "0", help_heading = "Cluster")]
    pub cell: CellId,
    /// The name of this node's machine. Nodes that fail together must have the same one [default: one
    /// name for all nodes that run on the same kernel]
    #[arg(long, value_name = "NAME", help_heading = "Cluster")]
    pub machine: Option<String>,
    /// The name of this node's availability zone. A group's replicas go to different zones where there
    /// are enough. With three, the cell keeps room to lose one
    #[arg(long, value_name = "NAME", help_heading = "Cluster")]
    pub zone: Option<String>,
    /// The region of this node's cell. A match goes to the region that its create names, or else to that
    /// of the node which was asked
    #[arg(long, value_name = "NAME", help_heading = "Cluster")]
    pub region: Option<String>,

    /// Speak no newer format than this, so that the cell can still be rolled back once every node
    /// has been upgraded [default: the newest of this build]
    #[arg(long, value_name = "FORMAT", help_heading = "Cluster")]
    pub format_max: Option<u8>,

    /// The most client connections that this node takes, besides players' standbys over UDP
    /// [default: 200000]
    #[arg(long, value_parser = value_parser!(u32).range(16..), help_heading = "Tuning")]
    pub connections_max: Option<u32>,
    /// Memory for caches of turns and snapshots, and for bytes that slow clients have yet to take
    /// [default: 512]
    #[arg(long, value_parser = value_parser!(u32).range(16..), help_heading = "Tuning")]
    pub edge_memory_mib: Option<u32>,
    /// How UDP packets leave: socket, packet (AF_PACKET) or raw (AF_XDP where it can). The last two cost less, need
    /// CAP_NET_RAW and bypass this machine's firewall [default: socket]
    // This and the next are off because of those privileges. Turn them on where processor time limits an edge: together
    // they carry 1.2 to 2 times the matches (journal/raw-sender.md, journal/xdp.md).
    #[arg(long, value_name = "KIND", help_heading = "Tuning")]
    pub udp_sender: Option<ironfield_server_net::UdpSender>,
    /// Take players' UDP packets from this network device with XDP; may be repeated. It costs less, needs CAP_BPF and
    /// CAP_NET_ADMIN, and lets connected players bypass this machine's firewall
    #[arg(long, value_name = "DEVICE", requires = "udp", help_heading = "Tuning")]
    pub udp_xdp: Vec<String>,
    /// How often a busy edge thread wakes [default: 4000]
    #[arg(long, value_parser = value_parser!(u64).range(100..=50_000), help_heading = "Tuning")]
    pub edge_tick_us: Option<u64>,
    /// About the longest that an input waits at an edge, which sends them to hosts in batches [default: 7000]
    #[arg(long, value_parser = value_parser!(u64).range(..=50_000), help_heading = "Tuning")]
    pub upstream_batch_us: Option<u64>,

    /// Let catching up compete with live turns, in order to measure what that costs
    // Off by default, since a failure should cost only those whom it hit. Over TLS it brought
    // reconnecting clients back 270 ms sooner, but delayed everyone else's commands from 144 to 240
    // ms; over TCP it changed nothing. Turn it on only to measure (journal/burst.md).
    #[arg(long, help_heading = "Testing")]
    pub no_budgets: bool,
    /// Refuse no match or spectator for lack of room, in order to measure what a cell can carry
    // Off by default, since a cell must keep room to lose a machine. It lets a cell of three take at
    // least half as many matches again. Turn it on only to measure (journal/admission.md).
    #[arg(long, help_heading = "Testing")]
    pub admit_all: bool,
    /// Take commands that inject faults on this Unix socket
    // Off by default, since whoever can write to the socket can make the node lose data. It lets a
    // test cut links and power, and gains a running cluster nothing. Turn it on only in tests; the
    // production build lacks it (journal/build.md).
    #[cfg_attr(
        feature = "fault-switches",
        arg(long, value_name = "PATH", help_heading = "Testing")
    )]
    #[cfg_attr(not(feature = "fault-switches"), arg(skip))]
    pub fault_socket: Option<PathBuf>,

    #[command(flatten)]
    pub advertised: AdvertiseArgs,
}

#[derive(clap::Args)]
pub struct ReplicaArgs {
    /// Where to take connections from other hosts and from gateways
    #[arg(long, value_name = "ADDR", value_parser = address, help_heading = "Listening")]
    pub peer_address: SocketAddr,

    /// Where to keep ended matches: s3://BUCKET/PREFIX with the usual AWS_* variables, or
    /// ironfield://HOST:PORT. It is required, and is the same for every host of a cell
    #[arg(long, value_name = "URL", help_heading = "Storage")]
    pub archive: Option<String>,
    /// Delete archived matches after this long [default: never]
    // Off by default, since a deleted replay cannot be had back. It bounds the archive's size; the
    // saving was not measured. Turn it on when you know how long your league needs its replays.
    // journal/archive-repair.md says how expiry guards against a wrong clock.
    #[arg(long, value_name = "DAYS", value_parser = days, help_heading = "Storage")]
    pub retention_days: Option<Duration>,
    /// The host takes no new matches while its disk has less free space than this
    #[arg(long, help_heading = "Storage")]
    pub disk_reserve_mib: Option<u32>,

    /// How many rooms share one Raft group, and so fail over together [default: 100]
    #[arg(long, value_parser = value_parser!(u32).range(1..=1000), help_heading = "Tuning")]
    pub rooms_per_group: Option<u32>,
    /// Groups close their turns together, which saves CPU, while they have at most this many seats
    /// in all, or fewer on a quiet host, with those on TCP counted twice on a small one; 0 keeps every group apart
    /// [default: 1400 for each four edge threads, or 2500 if a raw UDP sender serves all]
    #[arg(long, help_heading = "Tuning")]
    pub cohort_seats: Option<u32>,
    /// No new match is placed on a host that holds this many replicas [default: 30000, or 15000 for each four edge threads if that is more]
    #[arg(long, value_parser = value_parser!(u32).range(1..), help_heading = "Tuning")]
    pub rooms_max: Option<u32>,
    /// A host that is silent this long loses the groups that it leads: 40 to 400 [default: 100]
    #[arg(long, value_parser = failure_timeout, help_heading = "Tuning")]
    pub failure_timeout_ms: Option<Duration>,
    /// A host that is silent this long has its replicas made elsewhere [default: 60]
    #[arg(long, value_parser = seconds, help_heading = "Tuning")]
    pub replace_after_s: Option<Duration>,
    /// A host that is silent this long is removed from its cell, if it has the last copy of nothing [default: 900]
    #[arg(long, value_parser = seconds, help_heading = "Tuning")]
    pub remove_after_s: Option<Duration>,
    /// Replicas and leaders move once the cell's load has been uneven for this long [default: 10]
    #[arg(long, value_parser = seconds, help_heading = "Tuning")]
    pub balance_after_s: Option<Duration>,
    /// Leave replicas, leaders and players where they are, however uneven the load. Give it to every host of the cell
    #[arg(long, help_heading = "Tuning")]
    pub no_balancing: bool,
    /// How long turns stay in the shared log before they are compacted into segments [default: 30]
    #[arg(long, value_parser = seconds, help_heading = "Tuning")]
    pub compact_every_s: Option<Duration>,
    /// How long an ended match stays on its replicas, unless a client is still catching up [default: 60]
    #[arg(long, value_parser = seconds, help_heading = "Tuning")]
    pub linger_s: Option<Duration>,
    /// How long a group stays empty before it is disbanded; keep it above an hour [default: 7200]
    #[arg(long, value_parser = seconds, help_heading = "Tuning")]
    pub disband_after_s: Option<Duration>,
    /// After a power cut, matches resume by themselves if the store had been down for less than this before it. A longer time lets more backups pass [default: 120]
    #[arg(long, value_parser = seconds, help_heading = "Tuning")]
    pub record_due_within_s: Option<Duration>,
    /// The least time between two syncs of the log [default: 2000]
    #[arg(long, value_parser = value_parser!(u64).range(..=100_000), help_heading = "Tuning")]
    pub sync_batch_us: Option<u64>,
    /// Have every snapshot uploaded, and not only those that a joiner needs
    // It cut a join's p99 from 108 to 67 ms on loopback; the gain on a home connection was not
    // measured. Off by default, since most matches are never watched, and by arithmetic the uploads
    // would be four fifths of what players send. Turn it on if most of your matches are watched
    // (journal/snapshots.md).
    #[arg(long, help_heading = "Tuning")]
    pub periodic_uploads: bool,
    /// Hold replicas, but lead new matches only if no other host can: for a small or distant host
    // It keeps a weak host's delay out of most matches' turns; that gain was not measured, and no
    // journal entry weighs it. Off by default, since the other hosts must then lead this one's
    // share. Turn it on for a host that is smaller or farther away than its peers.
    // journal/bugs/an-unreachable-api-stopped-creates.md has the case in which a host does this by
    // itself.
    #[arg(long, help_heading = "Tuning")]
    pub avoid_leading: bool,
}

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum LogFormat {
    Text,
    Json,
}

#[derive(Clone)]
pub struct Peer {
    pub id: NodeId,
    /// This is `None` for a gateway.
    pub peer_address: Option<String>,
    pub api: String,
}

impl FromStr for Peer {
    type Err = String;

    fn from_str(text: &str) -> Result<Peer, String> {
        match text.split('@').collect::<Vec<_>>()[..] {
            [id, peer_address, api]
                if (peer_address.is_empty() || has_port(peer_address)) && has_port(api) =>
            {
                let peer_address = (!peer_address.is_empty()).then(|| peer_address.into());
                Ok(Peer { id: node_id(id)?, peer_address, api: api.into() })
            }
            _ => {
                Err("expected an id and two addresses, such as 2@10.0.0.2:7001@10.0.0.2:7000"
                    .into())
            }
        }
    }
}

fn has_port(text: &str) -> bool {
    text.rsplit_once(':').is_some_and(|(_, port)| port.parse::<u16>().is_ok())
}

fn host_and_port(text: &str) -> Result<String, String> {
    let is_sound = has_port(text) && !text.contains(['/', '@']);
    is_sound.then(|| text.into()).ok_or("expected a host and a port, such as 10.0.0.1:7000".into())
}

fn node_id(text: &str) -> Result<NodeId, String> {
    text.parse().ok().filter(|&id| id != NodeId(0)).ok_or("an id is a whole number above 0".into())
}

pub fn address(text: &str) -> Result<SocketAddr, String> {
    let address = text.parse::<SocketAddr>().ok().filter(|address| address.port() != 0);
    address.ok_or("expected an IP address and a fixed port, such as 127.0.0.1:7000".into())
}

fn span(text: &str, unit_s: f64) -> Result<Duration, String> {
    let seconds = text.parse::<f64>().ok().map(|count| count * unit_s);
    let seconds = seconds.filter(|seconds| (0.01..1e10).contains(seconds));
    seconds.map(Duration::from_secs_f64).ok_or("expected a number above 0".into())
}

fn seconds(text: &str) -> Result<Duration, String> {
    span(text, 1.0)
}

fn failure_timeout(text: &str) -> Result<Duration, String> {
    let (least, most) = (FAILURE_TIMEOUT_MIN, FAILURE_TIMEOUT_MAX);
    let timeout = text.parse().ok().map(Duration::from_millis);
    timeout.filter(|timeout| (least..=most).contains(timeout)).ok_or_else(|| {
        format!("it must be a whole number from {} to {}", least.as_millis(), most.as_millis())
    })
}

fn days(text: &str) -> Result<Duration, String> {
    span(text, 86_400.0)
}
