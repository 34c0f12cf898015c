//! The handshakes that a server has answered, until the callers use their keys or give up.
//!
//! Anybody can forge a first packet, so everything here is bounded. Beyond a low bound a caller must
//! first echo a cookie, which shows that it receives at its address.

use crate::cipher::Cipher;
use crate::wire::{Answer, ConnectionId, Opening};
use ironfield_protocol::Time;
use std::collections::{HashMap, VecDeque};
use std::net::SocketAddr;
use std::time::Duration;

/// The most handshakes under way for unverified addresses. With the time for which each is kept,
/// this holds a forger to 43 handshakes a second, which is under 1% of a core.
const UNVERIFIED_MAX: usize = 128;
const KEPT_FOR: Duration = Duration::from_secs(3);

/// The most handshakes that are remembered. This many take over half a second to make.
const KEPT_MAX: usize = 4096;

/// The keys that an answer offered.
pub struct Offer {
    pub cipher: Cipher,
    pub address: SocketAddr,
    pub made: Time,
    is_verified: bool,
}

struct Handshake {
    expires: Time,
    call: (SocketAddr, Opening),
    is_verified: bool,
    /// `None` if the handshake failed.
    id: Option<ConnectionId>,
}

/// Its maps are never iterated, so their order cannot matter.
#[derive(Default)]
pub struct Offers {
    /// The answer to each call, for callers that repeat themselves. It is `None` if the call failed.
    answers: HashMap<(SocketAddr, Opening), Option<Answer>>,
    offers: HashMap<ConnectionId, Offer>,
    oldest_first: VecDeque<Handshake>,
    unverified: usize,
}

impl Offers {
    /// Returns `Some` for a call that has been dealt with already, with its answer if it got one.
    pub fn earlier_answer(&self, call: &(SocketAddr, Opening)) -> Option<Option<Answer>> {
        self.answers.get(call).copied()
    }

    /// Whether so many unverified handshakes are under way that the next caller needs a cookie.
    pub fn needs_cookie(&self) -> bool {
        self.unverified >= UNVERIFIED_MAX
    }

    /// Remembers a handshake. One that failed counts like any other, since it cost nearly as much.
    pub fn record(
        &mut self,
        now: Time,
        call: (SocketAddr, Opening),
        is_verified: bool,
        outcome: Option<(ConnectionId, Cipher, Answer)>,
    ) {
        self.unverified += usize::from(!is_verified);
        self.answers.insert(call, outcome.as_ref().map(|&(_, _, answer)| answer));
        let id = outcome.map(|(id, cipher, _)| {
            self.offers.insert(id, Offer { cipher, address: call.0, made: now, is_verified });
            id
        });
        self.oldest_first.push_back(Handshake { expires: now + KEPT_FOR, call, is_verified, id });
        self.expire(now);
    }

    pub fn get_mut(&mut self, id: ConnectionId) -> Option<&mut Offer> {
        self.offers.get_mut(&id)
    }

    pub fn take(&mut self, id: ConnectionId) -> Option<Offer> {
        self.offers.remove(&id).inspect(|offer| self.unverified -= usize::from(!offer.is_verified))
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
