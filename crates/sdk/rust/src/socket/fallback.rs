//! One dial to an edge that offers both UDP and TLS. It keeps whichever finishes its handshake first.

use super::connect::tcp_connect;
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
    udp: Option<Box<Udp>>,
    tls: Option<Box<Tls>>,
    tls_route: TlsRoute,
    began: Time,
    /// When to start TLS. It is `NEVER` while there is no reason to.
    tls_at: Time,
    has_tried_tls: bool,
    tls_error: Option<io::Error>,
    winner: Option<Box<dyn Stream>>,
}

impl Fallback {
    pub fn new(now: Time, plan: Plan, udp: Option<Box<Udp>>, tls_route: TlsRoute) -> Fallback {
        let tls_at = match plan {
            Plan::Udp if udp.is_some() => Time::NEVER,
            Plan::RaceFrom(at) if udp.is_some() => at,
            _ => now,
        };
        Fallback {
            udp,
            tls: None,
            tls_route,
            began: now,
            tls_at,
            has_tried_tls: false,
            tls_error: None,
            winner: None,
        }
    }

    fn race(&mut self, now: Time, packet: &mut Vec<u8>) -> io::Result<()> {
        match self
            .udp
            .as_mut()
            .map(|udp| udp.advance(now, packet).and_then(|()| udp.is_connected()))
        {
            Some(Ok(true)) => {
                self.winner = self.udp.take().map(|udp| udp as _);
                return Ok(());
            }
            Some(Err(error)) if self.tls_error.is_some() => {
                return Err(self.tls_error.take().unwrap_or(error));
            }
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
            Ok(true) => self.winner = self.tls.take().map(|tls| tls as _),
            Ok(false) => {}
            Err(error) if self.udp.is_none() => return Err(error),
            Err(error) => (self.tls, self.tls_error) = (None, Some(error)),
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
}

impl Stream for Fallback {
    fn wake(&mut self, ending: bool) {
        self.udp.iter_mut().for_each(|udp| udp.wake(ending));
        self.tls.iter_mut().for_each(|tls| tls.wake(ending));
    }

    fn is_answered(&self) -> bool {
        self.udp.as_ref().is_some_and(|udp| udp.is_answered())
            || self.tls.as_ref().is_some_and(|tls| tls.is_answered())
    }

    fn is_connected(&mut self) -> io::Result<bool> {
        Ok(false)
    }

    fn take_winner(&mut self) -> Option<Box<dyn Stream>> {
        self.winner.take()
    }

    fn tls_error(&self) -> Option<&io::Error> {
        self.tls_error.as_ref()
    }

    fn advance(&mut self, now: Time, packet: &mut Vec<u8>) -> io::Result<()> {
        self.race(now, packet)
    }

    fn deadline(&self) -> Time {
        self.udp.as_ref().map_or(Time::NEVER, |udp| udp.deadline()).min(self.tls_at)
    }
}

/// The race itself carries no bytes. Its winner does.
impl Read for Fallback {
    fn read(&mut self, _: &mut [u8]) -> io::Result<usize> {
        Err(ErrorKind::NotConnected.into())
    }
}

impl Write for Fallback {
    fn write(&mut self, _: &[u8]) -> io::Result<usize> {
        Err(ErrorKind::NotConnected.into())
    }

    fn flush(&mut self) -> io::Result<()> {
        Err(ErrorKind::NotConnected.into())
    }
}
