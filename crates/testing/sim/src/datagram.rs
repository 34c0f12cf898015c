//! The simulated network's datagrams, which pass between bots and edges. Unlike a connection's bytes,
//! they may be lost, repeated or overtaken, and a cut link drops them.

use std::net::{Ipv4Addr, SocketAddr};

/// The private key of every edge.
pub const SECRET: [u8; 32] = [9; 32];

/// The share of datagrams that are lost during [`Fault::PacketLoss`](crate::Fault::PacketLoss).
pub(crate) const FAULT_LOSS: f64 = 0.4;
pub(crate) const REPEATED_ONE_IN: u32 = 500;

/// What carries the bytes between bots and edges.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Transport {
    /// Connections like TCP's.
    Stream,
    /// The real datagram transport. This share of its packets is lost, while faults may overlap.
    Udp { loss: f64 },
}

/// One of a bot's sockets.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Port {
    pub bot: usize,
    pub number: u16,
}

impl From<Port> for SocketAddr {
    fn from(port: Port) -> SocketAddr {
        SocketAddr::from((Ipv4Addr::from_bits(port.bot as u32 + 1), port.number))
    }
}

impl From<SocketAddr> for Port {
    fn from(address: SocketAddr) -> Port {
        let SocketAddr::V4(address) = address else { unreachable!("every bot has IPv4") };
        Port { bot: address.ip().to_bits() as usize - 1, number: address.port() }
    }
}

#[derive(Clone)]
pub enum Datagram {
    Up(Vec<u8>),
    Down(Vec<u8>),
    /// The machine's word that no process listens there.
    Refused,
}

/// A datagram on its way between a bot's socket and a machine.
#[derive(Clone)]
pub struct InFlight {
    pub port: Port,
    pub machine: usize,
    pub datagram: Datagram,
}
