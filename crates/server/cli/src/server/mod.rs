//! `ironfield host` and `ironfield gateway`: starts the parts of a node, and stops them in order.

mod advertise;
mod args;
mod joining;
mod settings;
mod shortage;

pub use args::{HostArgs, LogFormat, NodeArgs, address};

use anyhow::{Context, Result};
use args::ReplicaArgs;
use ironfield_protocol::Identity;
use ironfield_protocol::api::Joined;
use ironfield_server_api::{AUDIT_TARGET, AuditWriter, Host, HostConfig, Metrics, Process};
use ironfield_server_archive::{Archive, Home, Location, Store};
use ironfield_server_edge::Addresses;
use ironfield_server_membership::{Membership, Ousted, Registry};
use ironfield_server_net::text::trim;
use ironfield_server_net::{Faults, Keys, addresses};
use std::net::{Ipv6Addr, SocketAddr, TcpListener};
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;
use std::time::Duration;
use tokio::signal::unix::{SignalKind, signal};
use tracing_appender::non_blocking::{NonBlockingBuilder, WorkerGuard};
use tracing_subscriber::EnvFilter;
use tracing_subscriber::filter::filter_fn;
use tracing_subscriber::fmt::writer::MakeWriterExt;
use tracing_subscriber::layer::SubscriberExt;
use tracing_subscriber::util::SubscriberInitExt;

/// The most blocking threads that the API may have. They read and write the archive, and decompress
/// replays. Disks that hang can hold 20 of them.
const BLOCKING_THREADS_MAX: usize = 32;

/// How much each step lowers a thread's priority. Where cores are short, turns come before the API,
/// and the API comes before its blocking threads.
const NICENESS_STEP: i32 = 5;

/// The lowest priority that there is.
const NICENESS_MAX: i32 = 19;

/// How many ended matches may wait for the archive. Each holds a replay, in a file if that is over
/// 1 MiB. The thread that assembles replays waits when the queue is full.
const ARCHIVE_QUEUE: usize = 16;

const HALT_CHECK_EVERY: Duration = Duration::from_millis(100);

/// How long the last writes are waited for. A host may be killed at any moment, so leaving them is safe.
const STOP_WITHIN: Duration = Duration::from_secs(10);

const SAVE_ADDRESSES_EVERY: Duration = Duration::from_secs(1);

/// A data directory that has this file is that of a removed host. The Helm chart looks for it too.
const REMOVED_FILE: &str = "removed";

const LOG_LINES_QUEUED_MAX: usize = 4096;

pub fn run(node: NodeArgs, host: Option<ReplicaArgs>) -> Result<ExitCode> {
    // Logs and segments hold live turns, which spectators may see only after a delay.
    // SAFETY: no pointer is passed.
    unsafe { libc::umask(0o077) };
    let _flush_on_exit = start_log(node.log_format);
    // The first call raises the limit on descriptors. It is made here, before there is any thread
    // that would have to wait for it.
    ironfield_server_net::Descriptors::shares();
    // Processes and their streams of the feed are named by numbers from this thread's generator.
    fastrand::seed(getrandom::u64().map_err(anyhow::Error::msg)?);
    let runtime = runtime()?;
    let result = runtime.block_on(serve_or_wait(node, host));
    runtime.shutdown_timeout(Duration::from_secs(1));
    result.map(|()| ExitCode::SUCCESS)
}

fn runtime() -> std::io::Result<tokio::runtime::Runtime> {
    tokio::runtime::Builder::new_current_thread()
        .enable_all()
        // A task that another thread has woken is a request in progress. By default those get one
        // turn in 31 while new connections keep this thread busy, so a crowd would starve them.
        .global_queue_interval(1)
        .max_blocking_threads(BLOCKING_THREADS_MAX)
        .thread_name("api-blocking")
        .on_thread_start(lower_priority)
        .build()
}

/// Starts the thread of passes and searches. Its blocking threads inherit its priority.
fn start_background_runtime() -> std::io::Result<tokio::runtime::Handle> {
    let runtime = runtime()?;
    let handle = runtime.handle().clone();
    std::thread::Builder::new().name("api-background".into()).spawn(move || {
        // SAFETY: no pointer is passed. On Linux it concerns only this thread.
        unsafe { libc::nice(NICENESS_MAX) };
        runtime.block_on(std::future::pending::<()>())
    })?;
    Ok(handle)
}

fn lower_priority() {
    // SAFETY: no pointer is passed. On Linux it concerns only this thread, and those that it
    // starts.
    unsafe { libc::nice(NICENESS_STEP) };
}

/// These libraries warn of each connection that breaks their protocol, so anybody could fill the log. `IRONFIELD_LOG` may name them.
const QUIET_LIBRARIES: &str = "h2=error,hyper=error,quinn=error,rustls=error";

/// Starts logging to standard error. A thread of its own writes the lines, and drops some rather
/// than let a blocked pipe stall a turn. Audit lines go past that thread, and are never dropped by it.
pub fn start_log(format: LogFormat) -> WorkerGuard {
    let queue = NonBlockingBuilder::default().buffered_lines_limit(LOG_LINES_QUEUED_MAX);
    let (writer, guard) = queue.thread_name("logger").finish(std::io::stderr());
    let writer = (|| AuditWriter).with_filter(|line| line.target() == AUDIT_TARGET).or_else(writer);
    // No level of the log switches the audit off, since no order is carried out without it.
    let audit = format!("{AUDIT_TARGET}=info");
    let chosen = std::env::var("IRONFIELD_LOG").ok();
    let parse = |levels| EnvFilter::try_new(format!("{QUIET_LIBRARIES},{levels},{audit}")).ok();
    let filter = chosen.and_then(parse).or_else(|| parse("info".into())).expect("that is valid");
    let log = tracing_subscriber::fmt().with_env_filter(filter).with_writer(writer);
    // At no level may `s3s` log. It quotes whole requests, and the signature that a refused one should have had.
    let is_safe = filter_fn(|line| !line.target().starts_with("s3s"));
    match format {
        LogFormat::Text => {
            let has_colour = std::io::IsTerminal::is_terminal(&std::io::stderr());
            log.with_ansi(has_colour).finish().with(is_safe).init()
        }
        LogFormat::Json => log.json().flatten_event(true).finish().with(is_safe).init(),
    }
    guard
}

async fn serve_or_wait(mut args: NodeArgs, mut host_args: Option<ReplicaArgs>) -> Result<()> {
    let (mut terminate, mut interrupt) =
        (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
    let mut stop =
        async || tokio::select! { _ = terminate.recv() => {}, _ = interrupt.recv() => {} };
    let prepare = async {
        shortage::pause_if_replacement().await;
        joining::settle(&mut args, host_args.as_mut()).await
    };
    tokio::select! {
        () = stop() => return Ok(()),
        settled = prepare => settled?,
    }
    match serve(&args, host_args.as_ref(), &mut stop).await {
        Err(error) if shortage::has_caused(&error) => tokio::select! {
            biased;
            () = stop() => {}
            () = shortage::start_again(&error) => {}
        },
        outcome => outcome?,
    }
    Ok(())
}

async fn serve(
    args: &NodeArgs,
    host_args: Option<&ReplicaArgs>,
    mut stop: impl AsyncFnMut(),
) -> Result<()> {
    tracing::info!(build = crate::BUILD, newest_format = %args.format_max(), "starting");
    let (me, etcd) = (args.describe(host_args)?, args.etcd()?);
    let keys =
        Keys::open(&args.keys).context("cannot read the keys (`ironfield keys new` makes them)")?;
    let listener = listen("api", args.api)?;
    // This comes before anything is written, so that the release before this one still starts on the disk.
    host_args.map(ReplicaArgs::archive).transpose()?;
    let metrics = Metrics::install()?;
    let faults = match &args.fault_socket {
        #[cfg(feature = "fault-switches")]
        Some(path) => Faults::listen(path).context("cannot open the fault socket")?,
        _ => Faults::none(),
    };
    let cluster = keys.cluster().context("cannot read the cluster's id")?;
    let opener = Identity { cluster, cell: me.cell, founding: None, node: Some(me.id) };
    let owner = args.data.as_ref().map(|data| ironfield_server_storage::check_owner(data, opener));
    let founding = owner.transpose()?.flatten().and_then(|owner| owner.founding);
    let removed_file = args.data.as_ref().map(|data| data.join(REMOVED_FILE));
    if host_args.is_some() && removed_file.as_ref().is_some_and(|file| file.exists()) {
        return Err(Ousted::Removed(me.id).into());
    }
    let membership =
        Membership::of_process(me, cluster, founding, args.format_max(), etcd.is_some());
    let region = args.region.as_deref().map(trim).filter(|name| !name.is_empty());
    membership.update(|view| {
        view.region_setting = region.map(String::from);
        true
    });
    if let Some(data) = &args.data {
        std::fs::create_dir_all(data).with_context(|| format!("cannot make {}", data.display()))?;
        membership.restore(data);
        addresses::restore(data);
    }
    for seed in args.peers() {
        membership.update(|view| view.add_seed(seed));
    }
    let (host, host_config) = host_args
        .map(|host| start_host(args, host, &membership, &keys, &faults))
        .transpose()?
        .unzip();
    let core = host.as_ref().map(|host| host.core.clone());
    let edge = Arc::new(start_edge(args, host.as_ref(), &membership, &keys, &faults)?);
    if let Some(data) = &args.data {
        // This starts late, so that a host that refuses its data directory writes nothing to it.
        tokio::spawn(membership.clone().keep_saved(data.clone()));
        keep_addresses_saved(data.clone())?;
    }
    let keys_too = keys.clone();
    let registry = Registry::follow(membership.clone(), etcd, move || keys_too.registry_secrets());
    let halt = halted(membership.clone());
    let format_in_use = membership.versions().in_use();
    let (tls, edge_too) = (!args.plaintext, edge.clone());
    let process = Process {
        build: crate::BUILD,
        tls,
        network: Box::new(ironfield_server_api::PeerClient::new(keys.clone())),
        keys,
        faults,
        registry,
        membership,
        edge,
        scratch: args.data.clone().unwrap_or_else(std::env::temp_dir),
        background: start_background_runtime()?,
        host,
    };
    let config = ironfield_server_api::Config {
        process,
        metrics,
        admits_all: args.admit_all,
        cores: args.cores(),
        host: host_config,
    };
    let node = ironfield_server_api::start(config, listener)?;
    tokio::spawn(joining::find_cell(
        node.clone(),
        args.join.iter().map(|it| args.api_url(it)).collect(),
    ));
    lower_priority();
    tracing::info!(id = %args.id, cell = %args.cell, %cluster, api = %args.api, tls, %format_in_use, "started");

    tokio::select! {
        () = stop() => {}
        why = halt => {
            if let (Some(Ousted::Removed(_)), Some(file)) = (why.downcast_ref(), removed_file) {
                // Without it, the next start would run until it heard another host.
                std::fs::write(file, format!("{why}\n")).ok();
            }
            return Err(why);
        }
    }
    tracing::info!("draining; signal again to stop at once");
    tokio::select! {
        drained = node.prepare_to_stop() => if let Err(error) = drained { tracing::warn!(%error, "stopping anyway") },
        () = stop() => {}
    }
    node.leave_if_gateway().await;
    // Stopping blocks, so it is done on another thread. This one must go on taking archive jobs
    // until the host has stopped.
    let stopping = tokio::task::spawn_blocking(move || {
        edge_too.stop();
        core.inspect(|core| core.stop());
    });
    let stopped = tokio::time::timeout(STOP_WITHIN, stopping).await;
    stopped.context("the disk does not answer, so this host stops as if it had been killed")??;
    tracing::info!("stopped");
    Ok(())
}

fn keep_addresses_saved(data: PathBuf) -> std::io::Result<()> {
    let mut saved = String::new();
    let keep_saving = move || {
        loop {
            std::thread::sleep(SAVE_ADDRESSES_EVERY);
            // A disk that fails is reported by those who need it more.
            addresses::save(&data, &mut saved).ok();
        }
    };
    std::thread::Builder::new().name("addresses".into()).spawn(keep_saving).map(drop)
}

/// Waits until this process has met something that it cannot read, or has lost its place.
async fn halted(membership: Membership) -> anyhow::Error {
    loop {
        if let Some(unreadable) = membership.versions().halted() {
            return unreadable.clone().into();
        }
        if let Some(ousted) = membership.ousted() {
            return ousted.into();
        }
        tokio::time::sleep(HALT_CHECK_EVERY).await;
    }
}

pub fn listen(flag: &str, address: SocketAddr) -> Result<TcpListener> {
    ironfield_server_net::listen(address, false)
        .with_context(|| format!("cannot listen on --{flag} {address}"))
}

fn start_host(
    node: &NodeArgs,
    host: &ReplicaArgs,
    membership: &Membership,
    keys: &Keys,
    faults: &Faults,
) -> Result<(Host, HostConfig)> {
    let data = node.data.clone().context("a host needs --data")?;
    // The format is checked before the archive is opened, so that a host that is refused has
    // written nothing.
    ironfield_server_storage::check_format(&data, node.format_max())?;
    let place = host.archive()?;
    ironfield_server_api::install_crypto();
    let location = Location {
        archive: place,
        keys: Some(keys),
        cell: node.cell,
        host: node.id,
        scratch: data.clone(),
    };
    let store = Store::open(location, faults.clone());
    let store = store.with_context(|| format!("cannot use the archive {place}"))?;
    let (cluster, reserve_bytes) =
        (keys.cluster()?.to_string(), host.tuning(node).disk_reserve_bytes);
    let home = Home { cluster, data: data.clone(), reserve_bytes };
    let archive = Arc::new(Archive::new(store, home, host.retention_days));
    let listener = listen("peer-address", host.peer_address)?;
    let has_ipv6 = TcpListener::bind((Ipv6Addr::LOCALHOST, 0)).is_ok();
    let local = advertise::from_this_machine(listener.local_addr()?, has_ipv6);
    membership.update(|view| view.set_local_peer_address(local.to_string()));
    let config = ironfield_server_host::Config {
        replica: host.replica(node),
        data,
        listener,
        membership: membership.clone(),
        keys: (!node.plaintext).then(|| keys.clone()),
        faults: faults.clone(),
        tuning: host.tuning(node),
    };
    let (rooms_max, replace_after) = (config.replica.rooms_max, config.replica.replace_after);
    let linger = config.replica.linger;
    let (jobs, archive_jobs) = tokio::sync::mpsc::channel(ARCHIVE_QUEUE);
    // A job that cannot be sent is dropped, which reports it as failed.
    let core = ironfield_server_host::start(config, move |job| drop(jobs.blocking_send(job)))?;
    let cell_settings = Joined {
        archive: place.into(),
        etcd: node.etcd.iter().map(ToString::to_string).collect(),
        ..Joined::default()
    };
    let remove_after = host.remove_after_s.unwrap_or(ironfield_server_api::REMOVE_AFTER);
    let config = HostConfig { replace_after, remove_after, cell_settings, linger, archive_jobs };
    Ok((Host { core, rooms_max, archive }, config))
}

fn start_edge(
    node: &NodeArgs,
    host: Option<&Host>,
    membership: &Membership,
    keys: &Keys,
    faults: &Faults,
) -> Result<ironfield_server_edge::Handle> {
    let config = ironfield_server_edge::Config {
        membership: membership.clone(),
        keys: keys.clone(),
        faults: faults.clone(),
        own_host: host.map(|host| host.core.local_host.clone()),
        threads: node.edge_threads(host.is_some()),
        listen: Addresses {
            tcp: node.tcp,
            tls: node.tls,
            websocket: node.websocket,
            udp: node.udp,
            webtransport: node.webtransport,
        },
        advertised_webtransport: node.advertised_webtransport()?,
        plaintext: node.plaintext,
        tuning: node.edge_tuning(),
    };
    ironfield_server_edge::start(config).context("cannot listen for clients")
}

#[test]
fn tasks_that_other_threads_wake_do_not_wait_behind_a_crowd_of_local_ones() {
    let (order, done) = std::sync::mpsc::channel();
    let runtime = runtime().unwrap();
    runtime.block_on(async {
        let spawn = |is_remote: bool| {
            let order = order.clone();
            runtime.spawn(async move { order.send(is_remote).unwrap() })
        };
        let crowd: Vec<_> = (0..1000).map(|_| spawn(false)).collect();
        std::thread::scope(|scope| drop(scope.spawn(|| (0..100).for_each(|_| drop(spawn(true))))));
        for task in crowd {
            task.await.unwrap();
        }
    });
    assert_eq!(done.try_iter().take(200).filter(|&is_remote| is_remote).count(), 100);
}
