//! One client's socket, and its place in a thread's table.

use crate::client_stream::ClientStream;
use crate::pass_shares::Held;
use crate::unsent::Counted;
use ironfield_transport_udp::Caller;

/// What a [`ConnId`] stands for.
pub(super) enum Slot {
    /// A UDP caller that waits for the answer to its first packet. The task that reads it sends
    /// that answer and frees the slot. If the handshake succeeds, the connection gets a new slot
    /// later.
    Calling(Caller),
    Open(Client),
}

pub(super) struct Client {
    pub(super) stream: ClientStream,
    /// Whether it has been sent `Bye`, after which whatever it sends is thrown away.
    pub(super) is_closing: bool,
    /// Whether the edge has been told that the socket is full.
    pub(super) is_blocked: bool,
    /// Its part of `Clients::unsent`.
    pub(super) counted: Counted,
    /// Its pass's share of the node, if it is a spectator or a standby.
    pub(super) held: Option<Box<Held>>,
}

impl Client {
    pub(super) fn slot(stream: ClientStream) -> Slot {
        Slot::Open(Client {
            stream,
            is_closing: false,
            is_blocked: false,
            counted: Counted::default(),
            held: None,
        })
    }
}
