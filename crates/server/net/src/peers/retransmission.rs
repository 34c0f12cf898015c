//! Makes TCP retransmit a peer connection's lost packet well within one turn's period.
//!
//! By default TCP waits 200 ms, and twice as long after each further loss, which suits the open
//! internet. Every match on the connection waits too, so two losses in a row would cost them all
//! 600 ms. Both settings are best effort: the first needs Linux 6.15, and the connection works
//! without them.

use mio::net::TcpStream;
use std::time::Duration;

/// The kernel's estimate of the round trip. It is zero until TCP has connected, and off Linux.
pub fn round_trip(tcp: &TcpStream) -> Duration {
    /// Where `tcp_info` has it, in microseconds.
    const RTT: usize = 68;
    let mut info = [0; RTT + 4];
    #[cfg(target_os = "linux")]
    crate::socket_option::get(tcp, libc::IPPROTO_TCP, libc::TCP_INFO, &mut info).ok();
    let [.., a, b, c, d] = info;
    Duration::from_micros(u32::from_ne_bytes([a, b, c, d]).into())
}

#[cfg(target_os = "linux")]
pub fn shorten_timeout(tcp: &TcpStream) {
    /// The option that sets the least retransmission timeout. The `libc` crate does not have it
    /// yet.
    const TCP_RTO_MIN_US: libc::c_int = 45;
    /// The timeout is just over the 40 ms for which the other end may delay its acknowledgement.
    const WAIT_MIN_US: libc::c_int = 50_000;

    for (name, value) in [(TCP_RTO_MIN_US, WAIT_MIN_US), (libc::TCP_THIN_LINEAR_TIMEOUTS, 1)] {
        crate::socket_option::set(tcp, libc::IPPROTO_TCP, name, &value).ok();
    }
}

#[cfg(not(target_os = "linux"))]
pub fn shorten_timeout(_: &TcpStream) {}
