//! An edge's datagram socket, and a client's connection on it.

use crate::datagram::{Port, SECRET};
use crate::wire::node;
use ironfield_core_edge::ConnId;
use ironfield_protocol::Time;
use ironfield_transport_udp::{Handle, Server, ServerConfig};
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

pub struct Udp {
    pub(super) server: Server,
    pub(super) owners: BTreeMap<Handle, ConnId>,
    pub(super) arrived: VecDeque<(Port, Vec<u8>)>,
    /// The true time at which the driver will be woken for the transport's timers.
    pub(super) alarm_at: Time,
    /// When the thread last had nothing left to do.
    pub(super) caught_up_at: Time,
}

pub struct UdpClient {
    pub(super) handle: Handle,
    pub(super) unsent: Vec<u8>,
    pub(super) is_closing: bool,
    pub(super) is_blocked: bool,
}

impl Udp {
    pub fn path(&self, client: &UdpClient) -> (Duration, u32, u16) {
        self.server.path(client.handle)
    }

    pub fn new(machine: usize) -> Udp {
        let (secrets, node) = (vec![SECRET], node(machine).0.into());
        let config = ServerConfig { secrets, node, shard: 0, shards: 1, connections_max: 10_000 };
        let server = Server::new(config).expect("there is a key");
        Udp {
            server,
            owners: BTreeMap::new(),
            arrived: VecDeque::new(),
            alarm_at: Time::ZERO,
            caught_up_at: Time::NEVER,
        }
    }
}
