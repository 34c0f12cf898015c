//! The I/O that every Ironfield server shares. The cores do none of their own, so their drivers get
//! clocks, keys and sockets from here. This is also where a fault test cuts a process off.

pub mod addresses;
pub mod clock;
mod descriptors;
pub mod faults;
pub mod keys;
mod lookup;
mod peers;
mod polling;
mod shares;
#[cfg(target_os = "linux")]
mod socket_option;
mod stream;
pub mod text;
mod timer;
mod udp;
mod wire_bytes;

pub use descriptors::Descriptors;
pub use faults::{Faults, SLOW_SYNC, Traffic};
pub use keys::{Keys, KeysError, Trust};
pub use lookup::Lookup;
pub use peers::{
    ConnectionId, LocalHost, LocalListener, PEER_FRAME_MAX, PeerConfig, PeerConnections, PeerEvent,
    Purpose,
};
pub use polling::wait_for_events;
pub use shares::{Share, Shares};
pub use stream::{Stream, listen, round_trip, time_in_backlog};
pub use timer::Timer;
pub use udp::{BATCH as UDP_BATCH, Sender as UdpSender, Steering, UdpSocket};
pub use wire_bytes::of_datagram as datagram_wire_bytes;

use std::net::{IpAddr, Ipv6Addr};
use std::sync::{Mutex, MutexGuard, PoisonError};

/// Locks `mutex` even if it is poisoned. A panic leaves nothing half changed under this crate's
/// locks.
fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

/// Whether `text` has the form of a name in the DNS.
pub fn is_host_name(text: &str) -> bool {
    rustls::pki_types::DnsName::try_from(text).is_ok()
}

/// The address that a caller counts as, when places are shared out. One IPv6 subscriber has a whole
/// /64, so all of that is one.
pub fn subscriber(ip: IpAddr) -> IpAddr {
    match ip.to_canonical() {
        IpAddr::V6(ip) => Ipv6Addr::from_bits(ip.to_bits() >> 64 << 64).into(),
        ip => ip,
    }
}
