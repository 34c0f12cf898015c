//! The kernel's queue of TCP connections that the edge has not accepted yet.

use crate::net::Packet;
use crate::wire::Socket;
use ironfield_protocol::Time;
use std::collections::{BTreeMap, VecDeque};
use std::net::Ipv4Addr;

pub(super) enum Caller {
    Bot(Socket, usize),
    Flood(Ipv4Addr),
}

#[derive(Default)]
pub struct Backlog {
    /// Each caller, and when it called.
    pub(super) callers: VecDeque<(Time, Caller)>,
    /// What the bots among them have sent meanwhile.
    pub(super) sent: BTreeMap<Socket, Vec<Packet>>,
    pub(super) flood_calls: u64,
}

impl Backlog {
    pub fn call(&mut self, now: Time, socket: Socket, bot: usize) {
        self.callers.push_back((now, Caller::Bot(socket, bot)));
        self.sent.insert(socket, Vec::new());
    }

    /// Keeps a packet until its connection is accepted, if that is waiting here.
    pub fn keep(&mut self, socket: Socket, packet: Packet) {
        if let Some(sent) = self.sent.get_mut(&socket) {
            sent.push(packet);
        }
    }
}
