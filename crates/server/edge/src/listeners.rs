//! The TCP ports on which clients connect. Every thread has its own socket on each port, and so its
//! own backlog.

use crate::client_stream::ClientStream;
use crate::config::Config;
use crate::transport::Transport;
use ironfield_protocol::Time;
use ironfield_server_net::{Stream, Traffic, time_in_backlog};
use mio::net::{TcpListener, TcpStream};
use socket2::SockRef;
use std::io;
use std::net::SocketAddr;

/// The most unsent bytes that the kernel queues for one client. Without a limit, it would queue
/// megabytes for each client that has stopped reading.
#[cfg(target_os = "linux")]
const KERNEL_UNSENT_BYTES_MAX: u32 = 128 * 1024;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Addresses {
    pub tcp: Option<SocketAddr>,
    pub tls: Option<SocketAddr>,
    pub websocket: Option<SocketAddr>,
    pub udp: Option<SocketAddr>,
    pub webtransport: Option<SocketAddr>,
}

#[derive(Clone, Copy)]
enum ListenerKind {
    Tcp,
    Tls,
    WebSocket,
}

pub struct Listener {
    pub socket: TcpListener,
    kind: ListenerKind,
    /// The earliest time since which the next caller can have been waiting, if there may be one.
    pub called_at: Option<Time>,
}

impl Listener {
    /// Takes the next caller from the backlog. Returns its socket, its address and when it called.
    pub fn accept(&mut self, now: Time) -> io::Result<(TcpStream, SocketAddr, Time)> {
        let (tcp, address) = self.socket.accept().inspect_err(|error| {
            self.called_at.take_if(|_| error.kind() == io::ErrorKind::WouldBlock);
        })?;
        let arrived = now - time_in_backlog(&tcp);
        self.called_at = Some(arrived);
        Ok((tcp, address, arrived))
    }

    pub fn stream(&self, tcp: TcpStream, config: &Config) -> io::Result<ClientStream> {
        let stream = match (self.kind, config.plaintext) {
            (ListenerKind::Tcp, _) | (ListenerKind::WebSocket, true) => Stream::plain(tcp),
            (ListenerKind::Tls, _) => Stream::tls_server(tcp, config.keys.resumable_tls())?,
            (ListenerKind::WebSocket, false) => Stream::tls_server(tcp, config.keys.public_tls())?,
        };
        let stream = stream.obeying(config.faults.clone(), Traffic::Client);
        Ok(ClientStream::new(
            Transport::Stream(stream),
            matches!(self.kind, ListenerKind::WebSocket),
        ))
    }
}

/// Returns each thread's listeners, and replaces any port 0 in `addresses` with the real one.
pub fn bind(addresses: &mut Addresses, threads: usize) -> io::Result<Vec<Vec<Listener>>> {
    let mut listeners: Vec<Vec<Listener>> = (0..threads).map(|_| Vec::new()).collect();
    let Addresses { tcp, tls, websocket, .. } = addresses;
    for (address, kind) in
        [(tcp, ListenerKind::Tcp), (tls, ListenerKind::Tls), (websocket, ListenerKind::WebSocket)]
    {
        let Some(address) = address else { continue };
        let sockets = bind_shared(address, threads).map_err(|error| {
            io::Error::new(error.kind(), format!("cannot listen on {address}: {error}"))
        })?;
        for (own, socket) in listeners.iter_mut().zip(sockets) {
            own.push(Listener { socket: TcpListener::from_std(socket), kind, called_at: None });
        }
    }
    Ok(listeners)
}

/// Makes the listener through which this process itself watches matches, for its broadcasts.
pub fn bind_local() -> io::Result<Listener> {
    let socket = TcpListener::bind((std::net::Ipv4Addr::LOCALHOST, 0).into())?;
    Ok(Listener { socket, kind: ListenerKind::Tcp, called_at: None })
}

#[cfg(target_os = "linux")]
fn bind_shared(address: &mut SocketAddr, threads: usize) -> io::Result<Vec<std::net::TcpListener>> {
    // The first bind is exclusive, or a second server on this port would quietly take half of our
    // clients where it should fail to start.
    let mut sockets = vec![ironfield_server_net::listen(*address, false)?];
    *address = sockets[0].local_addr()?;
    SockRef::from(&sockets[0]).set_reuse_port(true)?;
    for _ in 1..threads {
        sockets.push(ironfield_server_net::listen(*address, true)?);
    }
    for socket in &sockets {
        SockRef::from(socket).set_tcp_notsent_lowat(KERNEL_UNSENT_BYTES_MAX)?;
        ironfield_transport_tls::suit_thin_streams(socket);
    }
    Ok(sockets)
}

/// Other kernels do not spread connections among sockets, so there all threads accept from one
/// socket.
#[cfg(not(target_os = "linux"))]
fn bind_shared(address: &mut SocketAddr, threads: usize) -> io::Result<Vec<std::net::TcpListener>> {
    let socket = ironfield_server_net::listen(*address, false)?;
    *address = socket.local_addr()?;
    (0..threads).map(|_| SockRef::from(&socket).try_clone().map(Into::into)).collect()
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;
    use ironfield_server_net::clock;
    use std::time::Duration;

    #[test]
    fn each_caller_in_a_backlog_has_its_own_time_of_arrival() {
        let mut addresses =
            Addresses { tcp: Some(([127, 0, 0, 1], 0).into()), ..Addresses::default() };
        let mut listener = bind(&mut addresses, 1).unwrap().remove(0).remove(0);
        let call = || (clock::now(), std::net::TcpStream::connect(addresses.tcp.unwrap()).unwrap());
        let first = call();
        listener.called_at = Some(first.0);
        std::thread::sleep(Duration::from_millis(300));
        let second = call();
        // The kernel counts in ticks of up to 10 ms, and the clock is read before it is asked.
        let mut next = || {
            let before = clock::now();
            let arrived = listener.accept(before).unwrap().2;
            arrived - Duration::from_millis(20)
                ..arrived + (clock::now() - before) + Duration::from_millis(20)
        };
        assert!(next().start < second.0 - Duration::from_millis(200));
        assert!(next().end > second.0);
    }
}
