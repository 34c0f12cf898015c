//! The short path between players' sockets and the edge, which nearly all of a live match takes. Over UDP
//! it does not touch a client's slot.

use super::{Client, Clients, Slot};
use crate::client_stream::ClientStream;
use crate::datagrams::Sink;
use crate::transport::Transport;
use ironfield_core_edge::{ConnId, Edge, SeatWrite, Upcoming};
use ironfield_prefetch::{self as prefetch, Depth};
use ironfield_protocol::Time;
use ironfield_transport_udp::Handle;
use std::num::NonZeroU32;
use std::ops::Range;

#[derive(Default)]
pub struct Live {
    /// For each UDP client, one more than its handle. The table is small enough to stay in the cache.
    handles: Vec<Option<NonZeroU32>>,
    writes: Vec<SeatWrite>,
    datagram_writes: Vec<(Handle, Range<usize>)>,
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

impl Clients {
    /// Performs a [`Task::WriteEach`](ironfield_core_edge::Task::WriteEach).
    pub fn write_each(&mut self, now: Time, out: &[u8], edge: &mut Edge) {
        let Live { handles, writes, datagram_writes } = &mut self.live;
        let mut writes = std::mem::take(writes);
        edge.take_seat_writes(&mut writes);
        if let Some(udp) = &mut self.scratch.udp {
            datagram_writes.clear();
            writes.retain(|write| {
                let Some(handle) = handles[write.conn.0] else { return true };
                datagram_writes.push((Handle(handle.get() as usize - 1), write.bytes.clone()));
                false
            });
            let each = datagram_writes.iter().map(|(handle, bytes)| (*handle, &out[bytes.clone()]));
            let mut left_over = Vec::new();
            udp.send_each(now, each, |handle, rest| left_over.push((handle, rest)));
            for (id, rest) in Vec::from_iter(left_over.iter().map(|it| (udp.owner(it.0), it.1))) {
                self.write(now, id, rest, false, edge);
            }
        }
        // Each write is a system call, during which the next ones' sessions arrive. A slot cannot be asked for
        // without waiting for it, so those are all read together first.
        writes.iter().for_each(|it| self.prefetch(Upcoming::Write(it.conn), Depth::Entry));
        for (at, write) in writes.iter().enumerate() {
            prefetch::ahead(&writes, at, |it, depth| {
                self.prefetch(Upcoming::Write(it.conn), depth)
            });
            self.write(now, write.conn, &out[write.bytes.clone()], false, edge);
        }
        self.live.writes = writes;
    }
}
