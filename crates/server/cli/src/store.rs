//! `ironfield store`: serves one directory as the cluster's archive.

use crate::server::{LogFormat, address, listen, start_log};
use anyhow::{Context, Result};
use ironfield_server_net::Keys;
use ironfield_server_net::keys::{STORE_BUCKET, StoreKey};
use ironfield_server_store::{Access, Directory};
use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::ExitCode;
use tokio::signal::unix::{SignalKind, signal};

#[derive(clap::Args)]
pub struct Args {
    /// A TOML file with any of these settings. Flags win
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,
    /// The directory that holds the objects. It must be on a local disk
    #[arg(long, value_name = "DIR")]
    data: PathBuf,
    /// The directory made by `ironfield keys new`
    #[arg(long, value_name = "DIR")]
    keys: PathBuf,
    /// Where to take requests. Hosts name it as --archive ironfield://ADDR
    #[arg(long, value_name = "ADDR", value_parser = address)]
    listen: SocketAddr,
    /// A further access key, for S3 clients that do not read the keys folder
    #[arg(long, value_name = "ID", env = "IRONFIELD_STORE_ACCESS_KEY", requires = "secret_key")]
    access_key: Option<String>,
    /// Its secret. Prefer the variable, since other users can read a command line
    #[arg(long, env = "IRONFIELD_STORE_SECRET_KEY", hide_env_values = true)]
    #[arg(requires = "access_key", value_parser = clap::builder::NonEmptyStringValueParser::new())]
    secret_key: Option<String>,
    /// Use no TLS. Anyone on the network can then read objects and forge answers, and ironfield:// cannot
    /// reach this store
    // Off by default, for that reason. It lets a test put a proxy between hosts and the store, and gains a
    // running cluster nothing (journal/store.md).
    #[arg(long)]
    plaintext: bool,
    /// The format of the log, which goes to standard error. IRONFIELD_LOG sets its level
    #[arg(long, default_value = "text")]
    log_format: LogFormat,
}

pub fn run(args: Args) -> Result<ExitCode> {
    // SAFETY: no pointer is passed.
    unsafe { libc::umask(0o077) };
    let _flush_on_exit = start_log(args.log_format);
    // The first call raises the limit on descriptors.
    ironfield_server_net::Descriptors::shares();
    let keys =
        Keys::open(&args.keys).context("cannot read the keys (`ironfield keys new` makes them)")?;
    let directory = Directory::open(&args.data, STORE_BUCKET)
        .with_context(|| format!("cannot use --data {}", args.data.display()))?;
    let listener = listen("listen", args.listen)?;
    listener.set_nonblocking(true)?;
    let extra_key =
        args.access_key.zip(args.secret_key).map(|(id, secret)| StoreKey { id, secret });
    let access = Access { keys, extra_key, tls: !args.plaintext };
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
    let served = runtime.block_on(async {
        let (mut terminate, mut interrupt) =
            (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
        tracing::info!(build = crate::BUILD, listen = %args.listen, tls = access.tls, "started");
        tokio::select! {
            served = tokio::spawn(ironfield_server_store::serve(directory, listener.try_into()?, access)) => served?,
            _ = terminate.recv() => {}
            _ = interrupt.recv() => {}
        }
        Ok(ExitCode::SUCCESS)
    });
    // Whatever has been acknowledged is on disk, so nothing is waited for.
    runtime.shutdown_background();
    served
}
