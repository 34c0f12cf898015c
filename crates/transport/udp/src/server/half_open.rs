//! The half-open connections: those whose handshake the server has answered, and whose client has
//! not yet used the keys.
//!
//! Anybody can forge a first packet, so everything here is bounded. Beyond a low bound a client
//! must first echo a cookie, which shows that it receives at its address.

use super::interface::Ends;
use crate::cipher::Cipher;
use crate::wire::{ConnectionId, HandshakeRequest, HandshakeResponse};
use ironfield_protocol::Time;
use std::collections::{HashMap, VecDeque};
use std::time::Duration;

/// The most half-open connections for unverified addresses. Each is kept for `KEPT_FOR`, so a
/// forger can cause at most 43 handshakes a second, which is under 1% of a core.
const UNVERIFIED_MAX: usize = 128;
/// The same while a dead machine's clients are expected, for whom a cookie would be one more round trip.
const UNVERIFIED_IN_A_CROWD_MAX: usize = 2048;
const KEPT_FOR: Duration = Duration::from_secs(3);

/// The most handshakes that are remembered. This many take over half a second to make.
const KEPT_MAX: usize = 4096;

/// The keys of one half-open connection.
pub struct HalfOpen {
    pub cipher: Cipher,
    pub ends: Ends,
    pub made: Time,
    is_verified: bool,
}

struct Handshake {
    expires: Time,
    call: (Ends, HandshakeRequest),
    is_verified: bool,
    /// `None` if the handshake failed.
    id: Option<ConnectionId>,
}

/// Every handshake of the last few seconds. The maps are never iterated, so their random order
/// cannot affect behaviour.
#[derive(Default)]
pub struct HalfOpenConnections {
    /// The response to each request, to send again if the request is repeated. It is `None` if the
    /// handshake failed.
    answers: HashMap<(Ends, HandshakeRequest), Option<HandshakeResponse>>,
    half_open: HashMap<ConnectionId, HalfOpen>,
    oldest_first: VecDeque<Handshake>,
    unverified: usize,
    pub expects_a_crowd: bool,
}

impl HalfOpenConnections {
    /// Returns `Some` for a request that has been handled already, with its response if it got one.
    pub fn earlier_response(
        &self,
        call: &(Ends, HandshakeRequest),
    ) -> Option<Option<HandshakeResponse>> {
        self.answers.get(call).copied()
    }

    /// Whether so many unverified handshakes are under way that the next client needs a cookie.
    pub fn needs_cookie(&self) -> bool {
        self.unverified
            >= if self.expects_a_crowd { UNVERIFIED_IN_A_CROWD_MAX } else { UNVERIFIED_MAX }
    }

    /// Remembers a handshake. One that failed counts like any other, since it cost nearly as much.
    pub fn record(
        &mut self,
        now: Time,
        call: (Ends, HandshakeRequest),
        is_verified: bool,
        outcome: Option<(ConnectionId, Cipher, HandshakeResponse)>,
    ) {
        self.unverified += usize::from(!is_verified);
        self.answers.insert(call, outcome.as_ref().map(|&(_, _, answer)| answer));
        let id = outcome.map(|(id, cipher, _)| {
            self.half_open.insert(id, HalfOpen { cipher, ends: call.0, made: now, is_verified });
            id
        });
        self.oldest_first.push_back(Handshake { expires: now + KEPT_FOR, call, is_verified, id });
        self.expire(now);
    }

    pub fn get_mut(&mut self, id: ConnectionId) -> Option<&mut HalfOpen> {
        self.half_open.get_mut(&id)
    }

    pub fn take(&mut self, id: ConnectionId) -> Option<HalfOpen> {
        self.half_open
            .remove(&id)
            .inspect(|pending| self.unverified -= usize::from(!pending.is_verified))
    }

    pub fn deadline(&self) -> Time {
        self.oldest_first.front().map_or(Time::NEVER, |oldest| oldest.expires)
    }

    pub fn expire(&mut self, now: Time) {
        while (self.deadline() <= now || self.oldest_first.len() > KEPT_MAX)
            && let Some(oldest) = self.oldest_first.pop_front()
        {
            self.answers.remove(&oldest.call);
            match oldest.id {
                Some(id) => drop(self.take(id)),
                None => self.unverified -= usize::from(!oldest.is_verified),
            }
        }
    }
}
