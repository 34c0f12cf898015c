//! The yardstick for Ironfield's processor time: a relay that does the work of
//! `workloads/steady.toml` with no replicas, no disk, no encryption and no checks.
//!
//! `scripts/wire` runs it beside the real server. An input is `INPUT_LEN` bytes. A turn is its
//! number in four bytes, its count of inputs in one, and then those inputs.

#![forbid(unsafe_code)]

mod players;
mod relay;

use clap::Parser;
use std::net::SocketAddr;
use std::time::Duration;

const PLAYERS_PER_ROOM: usize = 5;
const PERIOD: Duration = Duration::from_millis(100);
const INPUT_LEN: usize = 24;
const TURN_HEADER_LEN: usize = 5;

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

/// Makes a connected socket non-blocking, and registers it under `index`.
fn register(
    socket: std::net::TcpStream,
    index: usize,
    poll: &mio::Poll,
) -> std::io::Result<mio::net::TcpStream> {
    socket.set_nodelay(true)?;
    socket.set_nonblocking(true)?;
    let mut socket = mio::net::TcpStream::from_std(socket);
    poll.registry().register(&mut socket, mio::Token(index), mio::Interest::READABLE)?;
    Ok(socket)
}
