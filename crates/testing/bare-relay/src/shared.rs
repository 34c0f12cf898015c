//! What the relay and its players have in common.

use std::time::Duration;

pub(crate) const PLAYERS_PER_ROOM: usize = 5;

pub(crate) const PERIOD: Duration = Duration::from_millis(100);

pub(crate) const INPUT_LEN: usize = 24;

pub(crate) const TURN_HEADER_LEN: usize = 5;

/// Makes a connected socket non-blocking, and registers it under `index`.
pub(crate) fn register(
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
