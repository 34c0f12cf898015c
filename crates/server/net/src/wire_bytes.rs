//! Counts the bytes that sockets put on the wire, IP headers included, which is what an operator is
//! billed for.

use mio::net::TcpStream;
use std::net::SocketAddr;

const UDP_HEADER: u64 = 8;

/// A TCP header with the timestamp option, which Linux sends by default.
const TCP_HEADER: u64 = 32;

fn ip_header(peer: SocketAddr) -> u8 {
    if peer.ip().to_canonical().is_ipv4() { 20 } else { 40 }
}

pub fn of_datagram(to: SocketAddr, payload_len: usize) -> u64 {
    u64::from(ip_header(to)) + UDP_HEADER + payload_len as u64
}

/// Follows the kernel's totals for one TCP connection, so acknowledgements and retransmissions
/// count too. Only Linux reports them, and elsewhere nothing is counted.
#[derive(Default)]
pub struct TcpCounter {
    pub last: TcpTotals,
    /// It is looked up once, since a connection that has been reset no longer knows its peer.
    ip_header: Option<u8>,
}

impl TcpCounter {
    /// Returns the bytes sent since the last call. It costs a system call.
    pub fn take(&mut self, tcp: &TcpStream) -> u64 {
        let Some(now) = totals(tcp) else { return 0 };
        self.ip_header = self.ip_header.or_else(|| tcp.peer_addr().ok().map(ip_header));
        let headers = u64::from(self.ip_header.unwrap_or(20)) + TCP_HEADER;
        let last = std::mem::replace(&mut self.last, now);
        u64::from(now.packets.wrapping_sub(last.packets)) * headers
            + now.payload_bytes.saturating_sub(last.payload_bytes)
    }
}

/// What the kernel says of a connection, and of all that it has sent.
#[derive(Clone, Copy, Default)]
pub struct TcpTotals {
    packets: u32,
    payload_bytes: u64,
    pub packets_with_data: u32,
    pub retransmissions: u32,
    pub round_trip_us: u32,
}

#[cfg(target_os = "linux")]
fn totals(tcp: &TcpStream) -> Option<TcpTotals> {
    // These are offsets in the kernel's `struct tcp_info`, which not every C library declares
    // whole.
    const RTT: usize = 68;
    const TOTAL_RETRANS: usize = 100;
    const SEGS_OUT: usize = 136;
    const DATA_SEGS_OUT: usize = 156;
    const BYTES_SENT: usize = 200;

    let mut info = [0; BYTES_SENT + 8];
    crate::socket_option::get(tcp, libc::IPPROTO_TCP, libc::TCP_INFO, &mut info).ok()?;
    let field = |at: usize| info[at..].first_chunk().copied().map(u32::from_ne_bytes);
    Some(TcpTotals {
        packets: field(SEGS_OUT)?,
        payload_bytes: u64::from_ne_bytes(*info[BYTES_SENT..].first_chunk()?),
        packets_with_data: field(DATA_SEGS_OUT)?,
        retransmissions: field(TOTAL_RETRANS)?,
        round_trip_us: field(RTT)?,
    })
}

#[cfg(not(target_os = "linux"))]
fn totals(_: &TcpStream) -> Option<TcpTotals> {
    None
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;
    use std::io::{Read, Write};

    #[test]
    fn a_tcp_write_is_counted_once_with_its_headers() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let sender = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let (mut sender, mut counter) = (TcpStream::from_std(sender), TcpCounter::default());
        counter.take(&sender);
        sender.write_all(&[0; 100]).unwrap();
        listener.accept().unwrap().0.read_exact(&mut [0; 100]).unwrap();
        let counted = counter.take(&sender) + counter.take(&sender);
        // The receiver has closed, and the sender may have acknowledged that already.
        assert!([152, 152 + 52].contains(&counted), "{counted}");
    }
}
