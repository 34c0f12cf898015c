//! `ironfield dev`: three real hosts and a store on this machine, a few matches between bots, and the console.

mod bot;
mod proxy;

use anyhow::{Context, Result};
use bot::Bot;
use ironfield_loadtest::cluster::{Cluster, Launch};
use ironfield_loadtest::workload::Transport;
use ironfield_protocol::api::{CreateMatch, Created, MatchPage, Pass};
use ironfield_protocol::turn::Event;
use ironfield_protocol::{MatchId, MatchSpec, NodeId, TurnNumber};
use ironfield_server_api::Client;
use ironfield_server_net::Keys;
use ironfield_server_net::keys::TRUST_FILE;
use std::collections::HashMap;
use std::net::{IpAddr, Ipv4Addr};
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};
use tokio::net::TcpListener;
use tokio::signal::unix::{SignalKind, signal};

const PORT: u16 = 7400;
const SHOW_EVERY: Duration = Duration::from_secs(1);
const RESTART_AFTER: Duration = Duration::from_secs(10);

/// A longer wait than this for a turn is reported on the terminal.
const HITCH: Duration = Duration::from_millis(250);

#[derive(clap::Args)]
pub struct Args {
    /// For the console and the API [default: 7400, or any free one]
    #[arg(long)]
    port: Option<u16>,
    /// This machine's address on your network, at which phones and other machines then join over UDP, TLS or
    /// WebSocket. The API and the WebSockets are not encrypted [default: only this machine, over TCP or WebSocket]
    #[arg(long, value_name = "IP", value_parser = own_address)]
    listen: Option<IpAddr>,
    /// Keep the keys in DIR/keys, so that the API's key and trust.pem stay the same. Matches are never kept
    #[arg(long, value_name = "DIR")]
    data: Option<PathBuf>,
    /// Start no matches between bots
    #[arg(long)]
    no_bots: bool,
}

/// Passes name this address, so it must be one that a client can dial.
fn own_address(text: &str) -> Result<IpAddr, &'static str> {
    let address = text.parse().ok().filter(|it: &IpAddr| !it.is_unspecified());
    address.ok_or("expected the address by which others reach this machine, such as 192.168.1.20")
}

/// Returns the folder of the keys in `data`, and makes them if this is the first run.
fn kept_keys(data: &Path) -> Result<PathBuf> {
    let keys = data.join("keys");
    if keys.exists() { Keys::open(&keys) } else { Keys::generate(&keys, &[]) }?;
    Ok(keys)
}

/// A kind of match that bots play.
struct Preset {
    label: &'static str,
    seats: u8,
    /// How many of the first seats are left for people.
    free_seats: usize,
    turns: TurnNumber,
}

/// The matches that bots always play. One is short, so that there is soon a replay to look at.
static EXHIBITIONS: [Preset; 3] = [
    Preset { label: "siege", seats: 4, free_seats: 0, turns: 36_000 },
    Preset { label: "skirmish", seats: 3, free_seats: 0, turns: 6_000 },
    Preset { label: "duel", seats: 2, free_seats: 0, turns: 600 },
];
static VISITOR: Preset = Preset { label: "visitor", seats: 8, free_seats: 1, turns: 36_000 };

/// A running match, and the bots that play in it.
struct BotMatch {
    id: MatchId,
    label: &'static str,
    bots: Vec<Bot>,
}

struct Dev {
    cluster: Cluster,
    clients: Vec<Client>,
    keys: Keys,
    bot_matches: Mutex<Vec<BotMatch>>,
}

pub async fn run(args: Args) -> Result<ExitCode> {
    let kinds = [SignalKind::interrupt(), SignalKind::terminate(), SignalKind::hangup()];
    let [interrupt, terminate, hangup] = kinds.map(signal);
    let (mut interrupt, mut terminate, mut hangup) = (interrupt?, terminate?, hangup?);
    let listen = args.listen.unwrap_or(Ipv4Addr::LOCALHOST.into());
    let bind = |port| TcpListener::bind((listen, port));
    let listener = match bind(args.port.unwrap_or(PORT)).await {
        Err(_) if args.port.is_none() => bind(0).await,
        result => result,
    };
    let listener = listener
        .with_context(|| format!("cannot listen on {listen}; check --listen and --port"))?;
    let keys = args.data.as_deref().map(kept_keys).transpose()?;
    let dir = tempfile::Builder::new().prefix("ironfield-dev-").tempdir()?;
    println!("Starting a store and three hosts in {}", dir.path().display());
    let mut launch = Launch {
        browsers: true,
        listen,
        keys,
        ..Launch::new(std::env::current_exe()?, dir.path())
    };
    if args.listen.is_some() {
        launch.shape.transport = Transport::Udp;
    }
    let keys_dir = launch.keys.clone().unwrap_or(dir.path().join("keys"));
    let cluster = tokio::task::spawn_blocking(|| Cluster::start(launch)).await??;
    let client = |url: &String| Client::new(url, &cluster.access().key, None);
    let clients = cluster.access().urls.iter().map(client).collect::<Result<_, _>>()?;
    let keys = Keys::open(&keys_dir)?;
    let dev = Arc::new(Dev { cluster, clients, keys, bot_matches: Mutex::default() });
    let trust = args.listen.map(|_| keys_dir.join(TRUST_FILE));
    dev.print_welcome(&format!("http://{}", listener.local_addr()?), trust);
    tokio::select! {
        served = tokio::spawn(proxy::serve(dev.clone(), listener)) => served?,
        shown = dev.keep_showing(if args.no_bots { &[] } else { &EXHIBITIONS }) => shown?,
        _ = interrupt.recv() => {}
        _ = terminate.recv() => {}
        _ = hangup.recv() => {}
    }
    dev.host_ids().for_each(|id| dev.cluster.kill(id));
    dev.cluster.store().kill();
    println!("\nStopped. Nothing is left running.");
    Ok(ExitCode::SUCCESS)
}

impl Dev {
    fn host_ids(&self) -> impl Iterator<Item = NodeId> {
        self.cluster.nodes().iter().map(|node| node.id)
    }

    fn running_hosts(&self) -> Vec<&Client> {
        let hosts = self.host_ids().zip(&self.clients);
        hosts.filter(|(id, _)| self.cluster.is_running(*id)).map(|(_, client)| client).collect()
    }

    fn print_welcome(&self, url: &str, trust: Option<PathBuf>) {
        let key = self.keys.api_key();
        println!("\n  Console   {url}/console/#key={key}");
        if let Some(trust) = trust {
            println!(
                "  Trust     give native games {}, which is also at {url}/{TRUST_FILE}",
                trust.display()
            );
        }
        println!("  API       export IRONFIELD_URL={url} IRONFIELD_KEY={key}\n");
        println!("Kill a host, there or from another terminal, and watch the matches go on:");
        for id in self.host_ids() {
            println!("  host {id}    kill -9 {}", self.cluster.pid(id).unwrap_or_default());
        }
        println!(
            "It is started again after {} s. Ctrl-C stops everything.\n",
            RESTART_AFTER.as_secs()
        );
    }

    /// Creates a match and starts its bots. Returns the passes of the seats that are left free.
    async fn start_bot_match(&self, preset: &Preset) -> Result<Vec<Pass>> {
        let spec = MatchSpec {
            seats: preset.seats,
            seed: fastrand::u32(..).into(),
            setup: ironfield_demo_game::setup(0),
            ..MatchSpec::default()
        };
        let request = CreateMatch { spec, label: preset.label.into(), ..CreateMatch::default() };
        let client = *self.running_hosts().first().context("no host is running")?;
        let Created { status, mut passes } = client.post("/v1/matches", &request).await?;
        let bots = passes
            .drain(preset.free_seats..)
            .map(|pass| Bot::start(pass, self.keys.trust(), preset.turns));
        let bot_match =
            BotMatch { id: status.id, label: preset.label, bots: bots.collect::<Result<_, _>>()? };
        self.bot_matches.lock().unwrap().push(bot_match);
        Ok(passes)
    }

    async fn keep_showing(&self, exhibitions: &[Preset]) -> Result<()> {
        let hosts = async {
            let mut died = HashMap::new();
            loop {
                tokio::time::sleep(Duration::from_millis(100)).await;
                self.restart_dead_hosts(&mut died)?;
                if self.cluster.store().pid().is_none() {
                    println!(">> The store is dead, and is started again.");
                    self.cluster.store().restart()?;
                }
            }
        };
        let matches = async {
            loop {
                for preset in exhibitions {
                    let is_on =
                        self.bot_matches.lock().unwrap().iter().any(|t| t.label == preset.label);
                    if !is_on && let Err(error) = self.start_bot_match(preset).await {
                        println!("Cannot start the {} just now: {error}", preset.label);
                    }
                }
                tokio::time::sleep(SHOW_EVERY).await;
                self.show().await;
            }
        };
        tokio::select! { failed = hosts => failed, never = matches => never }
    }

    fn restart_dead_hosts(&self, died: &mut HashMap<NodeId, Instant>) -> Result<()> {
        for id in self.host_ids() {
            match (self.cluster.pid(id), died.get(&id)) {
                (None, None) => {
                    println!(">> Host {id} is dead.");
                    died.insert(id, Instant::now());
                }
                (None, Some(at)) if at.elapsed() > RESTART_AFTER => self.cluster.restart(id)?,
                (Some(pid), Some(_)) => {
                    println!(
                        ">> Host {id} is back, and catching up. To kill it again: kill -9 {pid}"
                    );
                    died.remove(&id);
                }
                _ => {}
            }
        }
        Ok(())
    }

    async fn show(&self) {
        let page =
            async { self.running_hosts().first()?.get::<MatchPage>("/v1/matches").await.ok() };
        let page = tokio::time::timeout(SHOW_EVERY, page).await.ok().flatten().unwrap_or_default();
        let mut columns = Vec::new();
        self.bot_matches.lock().unwrap().retain(|BotMatch { id, label, bots }| {
            let is_over = bots.iter().all(Bot::is_over);
            let progress = bots.iter().map(Bot::progress).collect::<Vec<_>>().swap_remove(0);
            if progress.longest_wait > HITCH {
                println!(
                    ">> {label} waited {} ms for a turn, and went on.",
                    progress.longest_wait.as_millis()
                );
            }
            let is_notable =
                |event: &&Event| matches!(event, Event::Diverged(_) | Event::Ended { .. });
            for event in progress.events.iter().filter(is_notable) {
                println!(">> {label} {id} {}", crate::replay::describe(event));
            }
            let leader = page.matches.iter().find(|status| status.id == *id).and_then(|s| s.leader);
            let leader = leader.map_or("?".into(), |leader| leader.to_string());
            columns.push(match progress.latest {
                Some((turn, hash)) => format!("{label} host {leader} turn {turn:<5} {hash:.8}"),
                None => format!("{label} waiting"),
            });
            !is_over
        });
        if !columns.is_empty() {
            println!("{}", columns.join(" | "));
        }
    }
}
