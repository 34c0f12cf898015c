//! Which thread a packet is for.

/// How the kernel chooses among the sockets that share a port. A packet whose first byte is `kind`
/// has its socket's number at `offset`. Other packets are spread by their sender's address.
#[derive(Clone, Copy)]
pub struct Steering {
    pub kind: u8,
    pub offset: usize,
}
