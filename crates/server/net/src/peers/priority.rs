//! Marks the packets that turns and elections wait for, so that a full network can send them first.
//!
//! They are a few in a hundred of a host's packets, but one that is lost delays many matches, and
//! a few in a row start an election. The mark does nothing unless the network honours it.

use super::interface::Purpose;
use mio::net::TcpStream;

#[cfg(target_os = "linux")]
pub fn mark(tcp: &TcpStream, purpose: Purpose) {
    /// DSCP 20 (AF22), which RFC 4594 gives to low-latency data. Linux's `pfifo_fast` and `prio`
    /// queues put it first with no setting, which they do not for AF21 or EF.
    const LOW_LATENCY_DATA: libc::c_int = 20 << 2;

    if purpose == Purpose::PeerBulk {
        return;
    }
    // An IPv6 socket can carry either version, and an IPv4 one refuses the second option.
    for (level, name) in [(libc::IPPROTO_IP, libc::IP_TOS), (libc::IPPROTO_IPV6, libc::IPV6_TCLASS)]
    {
        crate::socket_option::set(tcp, level, name, &LOW_LATENCY_DATA).ok();
    }
}

#[cfg(not(target_os = "linux"))]
pub fn mark(_: &TcpStream, _: Purpose) {}
