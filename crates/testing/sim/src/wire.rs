//! How machines and sockets are named, and how the bytes between them are read.

use ironfield_core_host::PeerChannel;
use ironfield_protocol::{NodeId, frame};

pub fn node(machine: usize) -> NodeId {
    NodeId(machine as u32 + 1)
}

pub fn machine_of(node: NodeId) -> usize {
    node.0 as usize - 1
}

/// The most machines in a run: sixteen hosts and a gateway.
pub const MACHINES_MAX: usize = 17;

/// The place of all the bots, which is treated as one more machine when links are cut.
pub const OUTSIDE: usize = MACHINES_MAX;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Owner {
    /// The host on this machine, as a peer of another.
    Peer(usize, PeerChannel),
    /// The host on this machine, serving an edge.
    Host(usize),
    /// The edge on this machine, towards a host.
    Upstream(usize),
    /// The edge on this machine, serving a client.
    Edge(usize),
    Bot(usize),
}

impl Owner {
    pub fn place(self) -> usize {
        match self {
            Owner::Peer(at, _) | Owner::Host(at) | Owner::Upstream(at) | Owner::Edge(at) => at,
            Owner::Bot(_) => OUTSIDE,
        }
    }
}

/// One end of a connection. The dialler's end has an even number, and the other end has the next.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Socket(pub usize);

impl Socket {
    pub fn peer_socket(self) -> Socket {
        Socket(self.0 ^ 1)
    }

    pub fn is_dialler(self) -> bool {
        self.0.is_multiple_of(2)
    }
}

pub fn frames(bytes: &[u8]) -> impl Iterator<Item = &[u8]> {
    frame::each(bytes).map(|frame| frame.expect("a core writes whole frames"))
}
