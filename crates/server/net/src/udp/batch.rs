//! A batch of packets that have been received.

use ironfield_transport_udp::Ends;

/// The most packets in one system call. With this many, the cost of the call itself no longer
/// shows.
pub const BATCH: usize = 64;

/// The size of the buffer for one incoming packet. It is longer than any valid packet, so one that
/// was truncated is never taken for whole. An odd number of cache lines spreads the slots over the cache's sets.
pub const SLOT: usize = 19 * 64;

/// One of the packets in the inbox.
pub struct Incoming {
    pub from: Ends,
    pub slot: usize,
    pub len: usize,
}
