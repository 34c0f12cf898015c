//! One dial to an edge that offers both UDP and TLS. It keeps whichever finishes its handshake first.

use super::dialer::tcp_connect;
use super::stream::{Stream, Tcp};
use super::tls::Tls;
use super::udp::{Endpoint, Udp};
use super::udp_record::{PATIENCE_AT_FIRST, Plan};
use ironfield_protocol::Time;
use ironfield_transport_tls::trust::Trust;
use mio::Interest;
use std::io::{self, ErrorKind, Read, Write};

/// How to reach the same edge over TLS.
pub(super) struct TlsRoute {
    pub endpoint: Endpoint,
    pub host: String,
    pub trust: Trust,
}

impl TlsRoute {
    fn open(&self) -> io::Result<Box<Tls>> {
        let Endpoint { registry, token, address, loopback_source } = &self.endpoint;
        let mut socket = tcp_connect(*address, *loopback_source)?;
        registry.register(&mut socket, *token, Interest::READABLE | Interest::WRITABLE)?;
        Tls::new(Tcp::new(socket), &self.host, &self.trust).map(Box::new)
    }
}

pub(super) struct Fallback {
    udp: Option<Udp>,
    tls: Option<Box<Tls>>,
    tls_route: TlsRoute,
    began: Time,
    /// When to start TLS. It is `NEVER` while there is no reason to.
    tls_at: Time,
    has_tried_tls: bool,
    decided: bool,
}

impl Fallback {
    pub fn new(now: Time, plan: Plan, udp: Option<Udp>, tls_route: TlsRoute) -> Fallback {
        let tls_at = if plan == Plan::Udp && udp.is_some() { Time::NEVER } else { now };
        Fallback {
            udp,
            tls: None,
            tls_route,
            began: now,
            tls_at,
            has_tried_tls: false,
            decided: false,
        }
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
            Some(Err(error)) if self.has_tried_tls && self.tls.is_none() => return Err(error),
            Some(Err(_)) if !self.has_tried_tls => (self.udp, self.tls_at) = (None, now),
            Some(Err(_)) => self.udp = None,
            // The edge has asked for a cookie, so the session will wait for this dial and make no
            // other. But its UDP port may be flooded, so TLS must be tried here in the end.
            Some(Ok(false)) if self.is_answered() && !self.has_tried_tls => {
                self.tls_at = self.began + PATIENCE_AT_FIRST;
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
            (self.tls_at, self.has_tried_tls) = (Time::NEVER, true);
            self.tls = Some(self.tls_route.open()?);
        }
        self.tls.as_mut().map_or(Ok(false), |tls| tls.shake_hands())
    }

    fn decide(&mut self, tls_won: bool) {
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

    fn is_udp(&self) -> bool {
        self.decided && self.udp.is_some()
    }

    fn is_congested(&self) -> bool {
        self.udp.as_ref().is_some_and(Udp::is_congested)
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
