//! Lets a server's owner load several connections' memory at once, before it works on them.

use super::{Handle, Server};
use crate::wire::Packet;
use ironfield_prefetch::{self as prefetch, Depth};

impl Server {
    /// Starts to load what [`receive`](Self::receive) will need for `datagram`, and returns the
    /// connection that the datagram claims to be for.
    pub fn prefetch_for_receiving(&self, datagram: &[u8], depth: Depth) -> Option<Handle> {
        let Packet::Up { id, .. } = Packet::parse(datagram)? else { return None };
        let slot = *self.slots.get(&id)?;
        match depth {
            Depth::Entry => {}
            Depth::Child => prefetch::value(&self.connections[slot]),
            Depth::Grandchild => self.connections[slot].channel.prefetch_for_receiving(),
        }
        Some(Handle(slot))
    }

    /// Starts to load what a [`write`](Self::write) will need. The depth counts from the owner's
    /// entry that holds `handle`.
    pub fn prefetch_for_sending(&self, handle: Handle, depth: Depth) {
        match depth {
            Depth::Entry => {}
            Depth::Child => prefetch::value(&self.connections[handle.0]),
            Depth::Grandchild => self.connections[handle.0].channel.prefetch_for_sending(),
        }
    }
}
