//! The types that pass between the connections to other servers and their owner.

use crate::{Faults, Keys};
use ironfield_prefetch::GROUP;
use ironfield_protocol::format::Format;
use ironfield_protocol::{NodeId, NodeInfo};
use ironfield_server_membership::Membership;
use serde::{Deserialize, Serialize};

/// What a connection is for. Two servers have a separate connection for each purpose.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Purpose {
    /// Between hosts, for the messages that a turn or an election waits for.
    PeerLive,
    /// Between hosts, for checkpoints and segments, which would otherwise delay those messages.
    PeerBulk,
    /// From an edge to a host.
    Edge,
}

/// Names one connection, and is never reused. It is a serial number in the high bits and the
/// connection's slot in the low ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ConnectionId(pub u64);

impl ConnectionId {
    pub(super) const SLOTS: usize = 1 << 16;

    pub(super) fn next(made: &mut u64, slot: usize) -> ConnectionId {
        *made += 1;
        ConnectionId(*made * ConnectionId::SLOTS as u64 + slot as u64)
    }

    pub(super) fn slot(self) -> usize {
        self.0 as usize % ConnectionId::SLOTS
    }
}

/// Whom a thread dials, where it listens, and with which keys.
pub struct PeerConfig {
    pub membership: Membership,
    /// With keys, both ends must show a certificate of the cluster. Without them, connections are
    /// plain TCP.
    pub keys: Option<Keys>,
    pub faults: Faults,
    /// A connection for each of these purposes is kept open to every host. Only `Edge` is also
    /// dialed to this node itself.
    pub dial: Vec<Purpose>,
    pub listener: Option<std::net::TcpListener>,
    /// The first of the [`PeerConnections::TOKENS`] poller tokens that the connections use.
    pub first_token: usize,
}

/// Something that has happened on one connection.
#[derive(Debug)]
pub enum PeerEvent<'a> {
    /// The handshake has finished.
    Up {
        connection: ConnectionId,
        node: &'a NodeInfo,
        purpose: Purpose,
        dialed: bool,
        /// The newest format that both ends speak.
        format: Format,
    },
    /// These messages between an edge and a host are about to be delivered, so their receiver may
    /// prefetch for them. Some may be empty.
    Upcoming { connection: ConnectionId, node: NodeId, bodies: &'a [&'a [u8]; GROUP] },
    /// A message has arrived.
    Frame { connection: ConnectionId, node: NodeId, purpose: Purpose, body: &'a [u8] },
    /// The connection has closed. This follows every `Up` exactly once. What was sent on the
    /// connection may or may not have arrived.
    Down { connection: ConnectionId, node: NodeId, purpose: Purpose, dialed: bool },
}
