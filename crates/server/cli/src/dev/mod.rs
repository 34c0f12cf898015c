//! `ironfield dev`: three real hosts on this machine, a few matches between bots, and the console.

mod bot;
mod proxy;
mod show;

use anyhow::{Context, Result};
use ironfield_loadtest::cluster::{Cluster, Launch};
use ironfield_server_api::Client;
use ironfield_server_net::Keys;
use show::{Dev, EXHIBITIONS};
use std::net::Ipv4Addr;
use std::process::ExitCode;
use std::sync::{Arc, Mutex};
use tokio::net::TcpListener;
use tokio::signal::unix::{SignalKind, signal};

const PORT: u16 = 7400;

#[derive(clap::Args)]
pub struct Args {
    /// For the console and the API [default: 7400, or any free one]
    #[arg(long)]
    port: Option<u16>,
    /// Start no matches between bots
    #[arg(long)]
    no_bots: bool,
}

pub async fn run(args: Args) -> Result<ExitCode> {
    let kinds = [SignalKind::interrupt(), SignalKind::terminate(), SignalKind::hangup()];
    let [interrupt, terminate, hangup] = kinds.map(signal);
    let (mut interrupt, mut terminate, mut hangup) = (interrupt?, terminate?, hangup?);
    let bind = |port| TcpListener::bind((Ipv4Addr::LOCALHOST, port));
    let listener = match bind(args.port.unwrap_or(PORT)).await {
        Err(_) if args.port.is_none() => bind(0).await,
        result => result,
    };
    let listener = listener.context("cannot listen on --port")?;
    let dir = tempfile::Builder::new().prefix("ironfield-dev-").tempdir()?;
    println!("Starting three hosts in {}", dir.path().display());
    let launch = Launch { browsers: true, ..Launch::new(std::env::current_exe()?, dir.path()) };
    let cluster = tokio::task::spawn_blocking(|| Cluster::start(launch)).await??;
    let client = |url: &String| Client::new(url, &cluster.access().key, None);
    let clients = cluster.access().urls.iter().map(client).collect::<Result<_, _>>()?;
    let keys = Keys::open(&dir.path().join("keys"))?;
    let dev = Arc::new(Dev { cluster, clients, keys, bot_matches: Mutex::default() });
    dev.print_welcome(&format!("http://{}", listener.local_addr()?));
    tokio::select! {
        served = axum::serve(listener, proxy::router(dev.clone())) => served?,
        shown = dev.keep_showing(if args.no_bots { &[] } else { &EXHIBITIONS }) => shown?,
        _ = interrupt.recv() => {}
        _ = terminate.recv() => {}
        _ = hangup.recv() => {}
    }
    dev.host_ids().for_each(|id| dev.cluster.kill(id));
    println!("\nStopped. Nothing is left running.");
    Ok(ExitCode::SUCCESS)
}
