//! The yardstick for Ironfield's processor time: a relay that does the work of
//! `workloads/steady.toml` with no replicas, no disk, no encryption and no checks.
//!
//! `scripts/wire` runs it beside the real server. An input is `INPUT_LEN` bytes. A turn is its
//! number in four bytes, its count of inputs in one, and then those inputs.

#![forbid(unsafe_code)]

mod players;
mod relay;
mod shared;

use clap::Parser;
use std::net::SocketAddr;
use std::time::Duration;

/// A bare TCP turn relay, and players for it.
#[derive(Parser)]
enum Command {
    /// Wait for all the rooms' players, and then relay their turns until one of them leaves
    Serve { address: SocketAddr, rooms: usize },
    /// Play in all the rooms, and fail if a turn or an input goes missing
    Play { address: SocketAddr, rooms: usize, seconds: u64 },
}

fn main() -> anyhow::Result<()> {
    rlimit::increase_nofile_limit(u64::MAX)?;
    match Command::parse() {
        Command::Serve { address, rooms } => relay::serve(address, rooms),
        Command::Play { address, rooms, seconds } => {
            players::play(address, rooms, Duration::from_secs(seconds))
        }
    }
}
