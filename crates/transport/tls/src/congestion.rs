//! The congestion control of the TCP connections between games and edges.

use socket2::SockRef;
use std::os::fd::AsFd;

/// Makes a socket, and any that it accepts, use CUBIC whatever the machine's default is.
///
/// BBR keeps about two least round trips of bytes in flight. When somebody else fills a player's uplink, the
/// acknowledgements come late, and it then holds turns back though their own way is clear (`journal/players-networks.md`).
pub fn suit_thin_streams(socket: &impl AsFd) {
    // Linux may keep CUBIC from a process without privileges, but always allows Reno.
    let set = |name: &str| SockRef::from(socket).set_tcp_congestion(name.as_bytes());
    _ = set("cubic").or_else(|_| set("reno"));
}

#[test]
fn an_accepted_connection_has_the_listeners_choice() {
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    suit_thin_streams(&listener);
    let _client = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
    let name = SockRef::from(&listener.accept().unwrap().0).tcp_congestion().unwrap();
    assert!(name.starts_with(b"cubic") || name.starts_with(b"reno"), "{name:?}");
}
