//! Lets a server's owner load several connections' memory at once, before it works on them.

use super::{Handle, Server};
use crate::wire::Packet;
use ironfield_prefetch::{self as prefetch, Depth};

impl Server {
    /// The connection that `datagram` claims to be for. It starts to load that.
    pub fn addressee(&self, datagram: &[u8]) -> Option<Handle> {
        let Packet::Up { id, .. } = Packet::parse(datagram)? else { return None };
        let slot = *self.slots.get(&id)?;
        prefetch::value(self.connections.place(slot));
        Some(Handle(slot))
    }

    /// Starts to load the rest of what [`receive`](Self::receive) will need for an [`addressee`](Self::addressee).
    pub fn prefetch_for_receiving(&self, handle: Handle) {
        self.connections[handle.0].channel.prefetch_for_receiving();
    }

    /// Starts to load what a [`write`](Self::write) will need. The depth counts from the owner's
    /// entry that holds `handle`.
    #[inline]
    pub fn prefetch_for_sending(&self, handle: Handle, depth: Depth) {
        match depth {
            Depth::Entry => {}
            Depth::Child => prefetch::value(self.connections.place(handle.0)),
            Depth::Grandchild => self.connections[handle.0].channel.prefetch_for_sending(),
        }
    }
}
