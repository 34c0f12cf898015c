//! Opens a TCP connection. A load tester may choose its address on loopback, to have enough ports.

use mio::net::TcpStream;
use std::io;
use std::net::{Ipv4Addr, SocketAddr};

#[cfg(all(feature = "test-hooks", target_os = "linux"))]
pub(super) fn tcp_connect(
    address: SocketAddr,
    loopback_source: Option<Ipv4Addr>,
) -> io::Result<TcpStream> {
    use socket2::{Domain, Socket, Type};
    use std::os::fd::AsRawFd;
    let is_local = address.is_ipv4() && address.ip().is_loopback();
    let Some(source) = loopback_source.filter(|_| is_local) else {
        return TcpStream::connect(address);
    };
    let socket = Socket::new(Domain::IPV4, Type::STREAM.nonblocking(), None)?;
    // Leaves the port to `connect`, which may use one again for another destination. If this fails,
    // `bind` picks it, only more slowly.
    let (on, name): (libc::c_int, _) = (1, libc::IP_BIND_ADDRESS_NO_PORT);
    let (value, len) = (std::ptr::from_ref(&on).cast(), size_of_val(&on) as libc::socklen_t);
    // SAFETY: the socket is open, and the pointer is to a live integer of that length.
    unsafe { libc::setsockopt(socket.as_raw_fd(), libc::IPPROTO_IP, name, value, len) };
    socket.bind(&SocketAddr::from((source, 0)).into())?;
    match socket.connect(&address.into()) {
        Err(error) if error.raw_os_error() != Some(libc::EINPROGRESS) => Err(error),
        _ => Ok(TcpStream::from_std(socket.into())),
    }
}

#[cfg(not(all(feature = "test-hooks", target_os = "linux")))]
pub(super) fn tcp_connect(address: SocketAddr, _: Option<Ipv4Addr>) -> io::Result<TcpStream> {
    TcpStream::connect(address)
}
