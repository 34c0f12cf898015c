//! The `ironfield` program: the servers, and the tools that go with them.

mod admin;
mod archive;
mod config_file;
#[cfg(feature = "bots")]
mod dev;
mod export;
mod keys;
mod remote;
mod replay;
mod server;
mod store;

use anyhow::Result;
use clap::{CommandFactory, Parser};
use ironfield_server_membership::Ousted;
use std::process::ExitCode;

/// This allocator is faster than glibc's for the buffers of thousands of rooms, which all grow at
/// the same time.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// The package's version and the commit, such as `0.1.0+a3b3c74`.
const BUILD: &str = env!("IRONFIELD_BUILD");

const EXIT_ERROR: u8 = 2;
/// The status of a node that has no place in its cluster. A supervisor should not start it again,
/// or a twin would take the id as soon as the rightful process was restarted.
const EXIT_OUSTED: u8 = 3;

/// A replicated lockstep turn server.
#[cfg_attr(feature = "bots", doc = "Try `ironfield dev` first.")]
#[derive(Parser)]
#[command(name = "ironfield", version = BUILD, args_override_self = true)]
enum Command {
    /// Try it all on this machine: three hosts, a store, some bots and the console
    #[cfg(feature = "bots")]
    Dev(dev::Args),
    /// Run a host: it holds replicas of matches, and takes clients
    Host(Box<server::HostArgs>),
    /// Run a gateway: it only takes clients
    Gateway(Box<server::NodeArgs>),
    /// Run a store: it keeps ended matches in one directory, where there is no S3 bucket
    Store(store::Args),
    /// Make and rotate a cluster's keys
    #[command(subcommand)]
    Keys(keys::Command),
    /// Show a cell's health, and add, drain and remove its nodes
    Admin(admin::Args),
    /// Import the archive folders of an earlier release into a store
    #[command(subcommand)]
    Archive(archive::Command),
    /// Copy every cell's results into PostgreSQL, and keep following them
    Export(export::Args),
    /// Play a workload with bots, inject its faults and check the promises
    #[cfg(feature = "bots")]
    League(Box<ironfield_loadtest::cli::Args>),
    /// Fetch, inspect and verify replays
    #[command(subcommand)]
    Replay(replay::Command),
}

fn main() -> ExitCode {
    run().unwrap_or_else(|error| {
        eprintln!("error: {error:#}");
        ExitCode::from(if error.is::<Ousted>() { EXIT_OUSTED } else { EXIT_ERROR })
    })
}

fn run() -> Result<ExitCode> {
    let arguments = config_file::expand(&Command::command(), std::env::args_os().collect())?;
    match Command::parse_from(arguments) {
        #[cfg(feature = "bots")]
        Command::Dev(args) => runtime()?.block_on(dev::run(args)),
        Command::Host(host) => server::run(host.node, Some(host.host)),
        Command::Gateway(node) => server::run(*node, None),
        Command::Store(args) => store::run(args),
        Command::Keys(command) => keys::run(command),
        Command::Archive(command) => runtime()?.block_on(archive::run(command)),
        Command::Export(args) => runtime()?.block_on(export::run(args)),
        Command::Admin(args) => runtime()?.block_on(admin::run(args)),
        #[cfg(feature = "bots")]
        Command::League(args) => Ok(ironfield_loadtest::cli::run(*args)),
        Command::Replay(command) => runtime()?.block_on(replay::run(command)),
    }
}

fn runtime() -> std::io::Result<tokio::runtime::Runtime> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()
}
