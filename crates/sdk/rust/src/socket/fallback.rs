//! Connects over UDP where that works, and over TLS where it does not. A firewall drops packets
//! silently, so the two transports race, and UDP has a head start.

use super::stream::{Stream, Tcp};
use super::tls::Tls;
use super::udp::{Endpoint, Udp};
use ironfield_protocol::Time;
use ironfield_transport_tls::trust::Trust;
use mio::Interest;
use mio::net::TcpStream;
use std::io::{self, ErrorKind, Read, Write};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

/// The head start of UDP. It allows two tries on any path under 100 ms, so that one lost packet
/// does not send a whole match over TLS.
const HEAD_START: Duration = Duration::from_millis(300);

/// The head start once the edge has answered with a cookie. It is then busy, and a second handshake
/// would add to that. But its UDP port may be flooded, so TLS must still be tried in the end.
const HEAD_START_IF_BUSY: Duration = Duration::from_millis(900);

/// How to reach the same edge over TLS.
pub(super) struct TlsRoute {
    pub endpoint: Endpoint,
    pub host: String,
    pub trust: Trust,
    /// Whether TLS won this dialer's last race. If so UDP gets no head start, and a failover on a
    /// network that blocks it loses no time. Needing a round trip less, it still wins if it works.
    pub won_last: Arc<AtomicBool>,
}

impl TlsRoute {
    fn open(&self) -> io::Result<Box<Tls>> {
        let Endpoint { registry, token, address, .. } = &self.endpoint;
        let mut socket = TcpStream::connect(*address)?;
        registry.register(&mut socket, *token, Interest::READABLE | Interest::WRITABLE)?;
        Tls::new(Tcp::new(socket), &self.host, &self.trust).map(Box::new)
    }
}

pub(super) struct Fallback {
    udp: Option<Udp>,
    tls: Option<Box<Tls>>,
    tls_route: TlsRoute,
    began: Time,
    /// When to start TLS. It is `NEVER` once TLS has started, or UDP has won.
    tls_at: Time,
    decided: bool,
}

impl Fallback {
    pub fn new(now: Time, udp: Option<Udp>, tls_route: TlsRoute) -> Fallback {
        let doubted = udp.is_none() || tls_route.won_last.load(Relaxed);
        let tls_at = if doubted { now } else { now + HEAD_START };
        Fallback { udp, tls: None, tls_route, began: now, tls_at, decided: false }
    }

    /// The winner, once there is one.
    fn stream(&mut self) -> io::Result<&mut dyn Stream> {
        match (&mut self.udp, &mut self.tls) {
            (Some(udp), _) if self.decided => Ok(udp),
            (_, Some(tls)) if self.decided => Ok(&mut **tls),
            _ => Err(ErrorKind::WouldBlock.into()),
        }
    }

    fn race(&mut self, now: Time) -> io::Result<()> {
        match self.udp.as_mut().map(|udp| udp.advance(now).and_then(|()| udp.is_connected())) {
            Some(Ok(true)) => {
                self.decide(false);
                return Ok(());
            }
            Some(Err(error)) if self.tls.is_none() && self.tls_at == Time::NEVER => {
                return Err(error);
            }
            Some(Err(_)) if self.tls.is_none() => (self.udp, self.tls_at) = (None, now),
            Some(Err(_)) => self.udp = None,
            Some(Ok(false)) if self.udp.as_ref().is_some_and(Udp::is_answered) => {
                self.tls_at = self.tls_at.max(self.began + HEAD_START_IF_BUSY);
            }
            Some(Ok(false)) | None => {}
        }
        match self.advance_tls(now) {
            Ok(true) => self.decide(true),
            Ok(false) => {}
            Err(error) if self.udp.is_none() => return Err(error),
            Err(_) => self.tls = None,
        }
        Ok(())
    }

    /// TLS has won only when its handshake is done: a frozen edge still accepts connections.
    fn advance_tls(&mut self, now: Time) -> io::Result<bool> {
        if now >= self.tls_at {
            self.tls_at = Time::NEVER;
            self.tls = Some(self.tls_route.open()?);
        }
        self.tls.as_mut().map_or(Ok(false), |tls| tls.shake_hands())
    }

    fn decide(&mut self, tls_won: bool) {
        self.tls_route.won_last.store(tls_won, Relaxed);
        (self.decided, self.tls_at) = (true, Time::NEVER);
        if tls_won { self.udp = None } else { self.tls = None }
    }
}

impl Stream for Fallback {
    fn wake(&mut self, ending: bool) {
        self.udp.iter_mut().for_each(|udp| udp.wake(ending));
        self.tls.iter_mut().for_each(|tls| tls.wake(ending));
    }

    fn is_answered(&self) -> bool {
        self.udp.as_ref().is_some_and(Udp::is_answered)
    }

    fn is_connected(&mut self) -> io::Result<bool> {
        Ok(self.decided)
    }

    fn advance(&mut self, now: Time) -> io::Result<()> {
        if self.decided { self.stream()?.advance(now) } else { self.race(now) }
    }

    fn deadline(&self) -> Time {
        self.udp.as_ref().map_or(Time::NEVER, Udp::deadline).min(self.tls_at)
    }
}

impl Read for Fallback {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.stream()?.read(buffer)
    }
}

impl Write for Fallback {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.stream()?.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.stream()?.flush()
    }
}
