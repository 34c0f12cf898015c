//! The short path between players' sockets and the edge, which nearly all of a live match takes. Over UDP
//! it does not touch a client's slot.

use super::slot::{Client, Slot};
use crate::client_stream::ClientStream;
use crate::datagrams::Sink;
use crate::transport::Transport;
use ironfield_core_edge::{ConnId, Edge, SeatWrite, Upcoming};
use ironfield_prefetch::Depth;
use ironfield_protocol::Time;
use ironfield_transport_udp::Handle;
use std::num::NonZeroU32;
use std::ops::Range;

#[derive(Default)]
pub struct Live {
    /// For each UDP client, one more than its handle. The table is small enough to stay in the cache.
    pub(super) handles: Vec<Option<NonZeroU32>>,
    pub(super) writes: Vec<SeatWrite>,
    pub(super) datagram_writes: Vec<(Handle, Range<usize>)>,
}

impl Live {
    /// One more than the highest id that has been used.
    pub(super) fn span(&self) -> usize {
        self.handles.len()
    }

    /// Takes note of what a new connection's id stands for.
    pub(super) fn note(&mut self, id: ConnId, slot: &Slot) {
        self.handles.resize(self.handles.len().max(id.0 + 1), None);
        self.handles[id.0] = match slot {
            Slot::Open(Client {
                stream: ClientStream { transport: Transport::Datagram(handle), .. },
                ..
            }) => NonZeroU32::new(handle.0 as u32 + 1),
            _ => None,
        };
    }
}

/// Offers the edge the bytes of the packets that are being received.
pub struct Intake<'a> {
    pub now: Time,
    pub edge: &'a mut Edge,
}

impl Sink for Intake<'_> {
    fn prefetch(&self, owner: ConnId, depth: Depth) {
        self.edge.prefetch(Upcoming::Read(owner), depth);
    }

    fn offer(&mut self, owner: ConnId, bytes: &[u8]) -> bool {
        self.edge.offer(self.now, owner, bytes)
    }
}
