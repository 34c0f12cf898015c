//! Has TCP send a peer connection's lost packet again well within a period.
//!
//! By default it waits 200 ms, and twice as long for each further loss, which suits the open Internet.
//! Every match on the peer connection waits too, so two losses in a row would cost them all 600 ms. Both
//! settings are requests: the first takes Linux 6.15, and a peer connection works the same without them.

use mio::net::TcpStream;

#[cfg(target_os = "linux")]
pub fn hasten(tcp: &TcpStream) {
    /// The `libc` crate does not have it yet.
    const TCP_RTO_MIN_US: libc::c_int = 45;
    /// Just over the 40 ms for which the other end may hold its acknowledgement.
    const WAIT_MIN_US: libc::c_int = 50_000;

    for (name, value) in [(TCP_RTO_MIN_US, WAIT_MIN_US), (libc::TCP_THIN_LINEAR_TIMEOUTS, 1)] {
        crate::socket_option::set(tcp, libc::IPPROTO_TCP, name, &value).ok();
    }
}

#[cfg(not(target_os = "linux"))]
pub fn hasten(_: &TcpStream) {}
