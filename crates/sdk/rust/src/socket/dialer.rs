//! Turns an edge's address into a stream. It also holds what all of a thread's sessions share.

use super::fallback::{Fallback, TlsRoute};
use super::network;
use super::resolver::Resolver;
use super::stream::{Stream, Tcp};
use super::tls::Tls;
use super::udp::{Endpoint, Udp};
use super::udp_record::{Plan, UdpRecord};
use super::websocket::WebSocket;
use ironfield_protocol::{EdgeAddress, Time};
use ironfield_transport_tls::trust::Trust;
use mio::net::TcpStream;
use mio::{Interest, Registry, Token};
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::{fmt, io};
use tungstenite::http::Uri;

const READ_BYTES: usize = 64 << 10;

/// How a client connects to an edge.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Transport {
    /// The same as [`Udp`](Self::Udp), except that an edge which offers TCP and not TLS is reached
    /// over TCP.
    #[default]
    Auto,
    /// Unencrypted TCP, for development.
    Tcp,
    /// TLS over TCP.
    Tls,
    /// WebSocket, which is encrypted if the edge's URL begins with `wss:`.
    WebSocket,
    /// Encrypted UDP, with TLS as the fallback where UDP is blocked. It needs the cluster's
    /// `trust.pem`, which has the key for it, and uses only TLS without that.
    Udp,
}

/// One way to reach one edge.
pub(super) struct Target {
    host: String,
    port: u16,
    tls: bool,
    websocket: Option<Uri>,
    udp: Option<UdpTarget>,
    /// What `host` was resolved to.
    pub address: Option<IpAddr>,
}

/// The extra details of a target whose `host` and `port` are for UDP.
struct UdpTarget {
    key: [u8; 32],
    /// TLS at the same edge, if it offers that.
    fallback: Option<Box<Target>>,
}

impl Target {
    /// The target of a URL whose scheme is `scheme`, or that with an `s` for TLS.
    pub fn of_url(uri: &Uri, scheme: &str) -> Option<Target> {
        let suffix = uri.scheme_str()?.strip_prefix(scheme);
        let tls = suffix.filter(|suffix| ["", "s"].contains(suffix))? == "s";
        let (host, port) =
            (bare(uri.host()?), uri.port_u16().unwrap_or(if tls { 443 } else { 80 }));
        Some(Target { host, port, tls, websocket: None, udp: None, address: None })
    }

    pub fn drop_fallback(&mut self) {
        self.udp.iter_mut().for_each(|udp| udp.fallback = None);
    }
}

impl fmt::Display for Target {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}:{}", self.host, self.port)
    }
}

/// What one session's connections have in common.
#[derive(Default)]
pub(super) struct DialContext {
    /// The session's own TLS state, which is created for its first TLS connection.
    trust: Option<Trust>,
    pub udp: UdpRecord,
    /// This machine's address and the edge's, when a UDP connection last stalled.
    pub stalled_path: Option<(Option<IpAddr>, IpAddr)>,
}

impl DialContext {
    /// A cache is no node of the cluster, and has a public certificate as a rule.
    pub fn for_caches(dialer: &Dialer) -> DialContext {
        DialContext {
            trust: Some(dialer.trust.with_public_authorities()),
            ..DialContext::default()
        }
    }

    /// Gives UDP another chance if this machine has left the network on which it stalled.
    pub fn forget_another_network(&mut self, now: Time) {
        let has_changed = |(from, to)| network::source_for(to) != from;
        if self.udp.is_shunned(now) && self.stalled_path.is_some_and(has_changed) {
            self.udp = UdpRecord::default();
        }
    }

    fn trust(&mut self, shared: &Trust) -> &Trust {
        self.trust.get_or_insert_with(|| shared.for_one_client())
    }
}

/// Opens connections for any number of sessions that share one `mio` poll.
pub struct Dialer {
    registry: Arc<Registry>,
    transport: Transport,
    trust: Trust,
    resolver: Resolver,
    loopback_source: Option<Ipv4Addr>,
    /// Room for what is read, and for a packet that is sent. Being shared, they stay in the cache.
    pub(super) buffer: Box<[u8]>,
    pub(super) packet: Vec<u8>,
}

impl Dialer {
    /// Creates a dialer that registers its sockets with `registry`.
    pub fn new(registry: &Registry, transport: Transport, trust: Trust) -> io::Result<Dialer> {
        let (registry, buffer) = (Arc::new(registry.try_clone()?), vec![0; READ_BYTES].into());
        let (resolver, loopback_source, packet) = Default::default();
        Ok(Dialer { registry, transport, trust, resolver, loopback_source, buffer, packet })
    }

    /// Makes connections to this machine come from `source`, an address in 127/8. A load test needs
    /// several, because one address has only about 28,000 ports, and the kernel is slow to find a
    /// free one once half are taken.
    #[cfg(feature = "test-hooks")]
    pub fn set_loopback_source(&mut self, source: Ipv4Addr) {
        self.loopback_source = Some(source);
    }

    pub(super) fn target(&self, edge: &EdgeAddress) -> io::Result<Target> {
        let tls = edge.tls.as_deref().and_then(|address| socket_target(address, true));
        let tcp = || edge.tcp.as_deref().and_then(|address| socket_target(address, false));
        let target = match self.transport {
            Transport::Auto if tls.is_none() && edge.tcp.is_some() => tcp(),
            Transport::Tcp => tcp(),
            Transport::Tls => tls,
            Transport::Auto | Transport::Udp => {
                let udp = edge.udp.as_deref().and_then(|address| socket_target(address, false));
                match udp.zip(self.trust.datagram_key()) {
                    Some((udp, key)) => Some(Target {
                        udp: Some(UdpTarget { key, fallback: tls.map(Box::new) }),
                        ..udp
                    }),
                    None => tls,
                }
            }
            Transport::WebSocket => edge.websocket.as_deref().and_then(websocket_target),
        };
        target.ok_or_else(|| {
            let message = format!("edge {} has no valid {:?} address", edge.node, self.transport);
            io::Error::new(io::ErrorKind::InvalidInput, message)
        })
    }

    /// Opens a stream to `target`. Returns `None` while its name is still being resolved.
    pub(super) fn open(
        &mut self,
        now: Time,
        target: &mut Target,
        token: Token,
        context: &mut DialContext,
    ) -> io::Result<Option<Box<dyn Stream>>> {
        target.address = self.resolver.resolve(now, &target.host)?;
        let Some(address) = target.address else { return Ok(None) };
        if let Some(udp) = &mut target.udp {
            return self.open_udp(now, SocketAddr::new(address, target.port), udp, token, context);
        }
        let mut socket = tcp_connect(SocketAddr::new(address, target.port), self.loopback_source)?;
        self.registry.register(&mut socket, token, Interest::READABLE | Interest::WRITABLE)?;
        let tcp = Tcp::new(socket);
        let mut tls = |tcp| Tls::new(tcp, &target.host, context.trust(&self.trust));
        Ok(Some(match (&target.websocket, target.tls) {
            (Some(url), true) => Box::new(WebSocket::new(tls(tcp)?, url)?),
            (Some(url), false) => Box::new(WebSocket::new(tcp, url)?),
            (None, true) => Box::new(tls(tcp)?),
            (None, false) => Box::new(tcp),
        }))
    }

    fn open_udp(
        &mut self,
        now: Time,
        address: SocketAddr,
        target: &mut UdpTarget,
        token: Token,
        context: &mut DialContext,
    ) -> io::Result<Option<Box<dyn Stream>>> {
        let endpoint = |address| Endpoint {
            registry: self.registry.clone(),
            token,
            address,
            loopback_source: self.loopback_source,
        };
        let udp = || Udp::new(now, endpoint(address), &target.key).map(Box::new);
        let Some(tls) = &mut target.fallback else { return Ok(Some(udp()?)) };
        tls.address = self.resolver.resolve(now, &tls.host)?;
        let Some(tls_address) = tls.address else { return Ok(None) };
        let tls_route = TlsRoute {
            endpoint: endpoint(SocketAddr::new(tls_address, tls.port)),
            host: tls.host.clone(),
            trust: context.trust(&self.trust).clone(),
        };
        let plan = context.udp.plan(now);
        let udp = if plan == Plan::Tls { None } else { udp().ok() };
        Ok(Some(Box::new(Fallback::new(now, plan, udp, tls_route))))
    }

    /// Notes that a connection to `target` was abandoned before the other end accepted it.
    pub(super) fn unanswered(&mut self, target: &Target) {
        if let Some(address) = target.address {
            self.resolver.unanswered(&target.host, address);
        }
        let fallback = target.udp.as_ref().and_then(|udp| udp.fallback.as_deref());
        fallback
            .filter(|tls| tls.host != target.host)
            .into_iter()
            .for_each(|tls| self.unanswered(tls));
    }
}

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

fn bare(host: &str) -> String {
    host.trim_matches(['[', ']']).to_owned()
}

fn socket_target(address: &str, tls: bool) -> Option<Target> {
    let (host, port) = address.rsplit_once(':')?;
    Some(Target {
        host: bare(host),
        port: port.parse().ok()?,
        tls,
        websocket: None,
        udp: None,
        address: None,
    })
}

fn websocket_target(url: &str) -> Option<Target> {
    let uri: Uri = url.parse().ok()?;
    let target = Target::of_url(&uri, "ws")?;
    Some(Target { websocket: Some(uri), ..target })
}

#[test]
fn udp_that_has_stalled_is_shunned_only_on_the_network_where_it_did() {
    let (now, edge) = (Time::ZERO, Ipv4Addr::LOCALHOST.into());
    for (stalled_from, is_shunned) in [(edge, true), ([192, 0, 2, 1].into(), false)] {
        let stalled_path = Some((Some(stalled_from), edge));
        let mut context = DialContext { stalled_path, ..DialContext::default() };
        (0..2).for_each(|_| context.udp.stalled(now, true));
        context.forget_another_network(now);
        assert_eq!(context.udp.is_shunned(now), is_shunned);
    }
}
