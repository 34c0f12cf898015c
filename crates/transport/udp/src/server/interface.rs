//! The types that pass between a server and its driver.

use std::net::{IpAddr, SocketAddr};

/// The keys and limits of a [`Server`].
pub struct ServerConfig {
    /// The private keys that clients may address. There must be at least one.
    pub secrets: Vec<[u8; 32]>,
    /// A number that differs between servers with the same keys, and stays the same after a
    /// restart.
    pub node: u64,
    /// This server's number, from 0, among the shards that share one port. Each shard must be given
    /// the packets that carry its number: see [`ROUTED_KIND`](crate::ROUTED_KIND).
    pub shard: u8,
    /// How many servers share the port.
    pub shards: u8,
    /// The most connections that this server holds at once.
    pub connections_max: usize,
}

/// The two ends of a packet's path.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Ends {
    /// The client's address and port.
    pub client: SocketAddr,
    /// The address that the client dialled, if the server's socket has several. Answers must leave
    /// from it, since a client or its NAT drops a packet from any other.
    pub server: Option<IpAddr>,
}

impl From<SocketAddr> for Ends {
    fn from(client: SocketAddr) -> Ends {
        Ends { client, server: None }
    }
}

/// Names a connection from [`Event::Opened`] until it is given to [`Server::close`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Handle(pub usize);

/// Something that has happened to one of a server's connections.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Event {
    /// The connection is new. It may have bytes to read already.
    Opened(Handle),
    /// The connection has more to read, or has room again after a short write, or has closed.
    Ready(Handle),
}
