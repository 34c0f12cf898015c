//! Works on many connections in a row, and loads their memory ahead of that.

use super::interface::{Ends, Handle};
use super::table::Connection;
use super::{Batch, Server};
use crate::wire::Packet;
use ironfield_prefetch::{self as prefetch, Depth};
use ironfield_protocol::Time;

/// A load from memory takes about as long as this many packets do to seal.
const LOOK_AHEAD: usize = 3;

/// Takes clients' bytes straight from their packets.
pub trait Sink {
    /// Starts to load what `offer` will need. The owner may no longer exist.
    fn prefetch(&self, owner: u32, depth: Depth);

    /// As for [`Server::receive_and_offer`].
    fn offer(&mut self, owner: u32, bytes: &[u8]) -> bool;
}

impl Server {
    /// Receives each of these datagrams.
    pub fn receive_each<'a>(
        &mut self,
        now: Time,
        mut datagrams: impl ExactSizeIterator<Item = (Ends, &'a [u8])> + Clone,
        sink: &mut impl Sink,
    ) {
        while datagrams.len() > 0 {
            let mut slots = [None; prefetch::GROUP];
            for (slot, (_, datagram)) in slots.iter_mut().zip(datagrams.clone()) {
                if let Some(Packet::Up { id, .. }) = Packet::parse(datagram) {
                    *slot = self.slots.get(&id).copied();
                }
            }
            slots.iter().flatten().for_each(|&slot| prefetch::value(self.connections.place(slot)));
            prefetch::group(slots.iter().flatten(), |&slot, depth| {
                if depth == Depth::Entry {
                    self.connections[slot].channel.prefetch_for_receiving();
                    self.alarms.prefetch(slot);
                }
                sink.prefetch(self.connections[slot].owner, depth);
            });
            for (from, datagram) in datagrams.by_ref().take(prefetch::GROUP) {
                self.receive_and_offer(now, from, datagram, |owner, bytes| {
                    sink.offer(owner, bytes)
                });
            }
        }
    }

    /// Calls [`send`](Self::send) for each of `writes`, and then `on_sent`, which may empty the batch. `on_short` is given
    /// whatever a connection has no room for.
    pub fn send_each<'a>(
        &mut self,
        now: Time,
        writes: impl Iterator<Item = (Handle, &'a [u8])> + Clone,
        batch: &mut Batch,
        mut on_sent: impl FnMut(&mut Batch),
        mut on_short: impl FnMut(Handle, &'a [u8]),
    ) {
        let (mut far, mut near) = (writes.clone(), writes.clone());
        let mut load = |server: &Server, far_count, near_count| {
            for (handle, _) in far.by_ref().take(far_count) {
                server.prefetch_for_sending(handle, Depth::Child);
            }
            for (handle, _) in near.by_ref().take(near_count) {
                server.prefetch_for_sending(handle, Depth::Grandchild);
            }
        };
        load(self, 2 * LOOK_AHEAD, LOOK_AHEAD);
        for (handle, bytes) in writes {
            load(self, 1, 1);
            let taken = self.send(now, handle, bytes, batch);
            if taken < bytes.len() {
                on_short(handle, &bytes[taken..]);
            }
            on_sent(batch);
        }
    }

    /// Starts to load the connections that are nearing the front of the queue. A timer or the limit has left them cold.
    pub(super) fn prefetch_senders(&self) {
        for (place, depth) in [(2 * LOOK_AHEAD, Depth::Child), (LOOK_AHEAD, Depth::Grandchild)] {
            if let Some(&slot) = self.senders.get(place) {
                self.prefetch_for_sending(Handle(slot), depth);
            }
        }
    }

    /// Starts to load what a [`write`](Self::write) will need. The depth counts from the owner's
    /// entry that holds `handle`.
    #[inline]
    pub fn prefetch_for_sending(&self, handle: Handle, depth: Depth) {
        match depth {
            Depth::Entry => {}
            Depth::Child => {
                prefetch::start_of(
                    self.connections.place(handle.0),
                    std::mem::offset_of!(Connection, id),
                );
                self.alarms.prefetch(handle.0);
            }
            Depth::Grandchild => {
                self.connections[handle.0].channel.prefetch_for_sending();
                self.connections[handle.0].cipher.prefetch_for_sealing();
            }
        }
    }
}
