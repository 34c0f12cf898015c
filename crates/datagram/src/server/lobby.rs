//! Callers between their first packet and their first sealed one. Anybody can forge the first, so
//! everything here is bounded, and past a low bound a caller must first echo a cookie.

use crate::cipher::Cipher;
use crate::wire::{Answer, ConnectionId, KeyHint, Opening};
use ironfield_protocol::Time;
use std::collections::{HashMap, VecDeque};
use std::net::SocketAddr;
use std::time::Duration;

/// Handshakes under way for addresses that have proved nothing. With the time that each is kept,
/// this holds a forger to 43 handshakes a second, or under 1% of a core.
const UNPROVEN_MAX: usize = 128;
const ANSWER_KEPT: Duration = Duration::from_secs(3);

/// Each is over half a second of handshakes. A caller that finds no room calls again.
const WAITING_MAX: usize = 4096;
const ANSWERED_MAX: usize = 4096;

pub type Caller = (SocketAddr, Opening);

pub struct Call {
    pub caller: Caller,
    pub hint: KeyHint,
    pub proven: bool,
}

/// The keys that an answer offered, until the caller uses them.
pub struct Offer {
    pub cipher: Cipher,
    pub address: SocketAddr,
    pub made: Time,
    pub proven: bool,
}

/// Its maps are never iterated, so their order cannot matter.
#[derive(Default)]
pub struct Lobby {
    waiting: VecDeque<Call>,
    /// `None` while the call waits, and if it failed.
    answers: HashMap<Caller, Option<Answer>>,
    offers: HashMap<ConnectionId, Offer>,
    /// Oldest first: when to forget each call, and what it came to.
    answered: VecDeque<(Time, Call, Option<ConnectionId>)>,
    unproven: usize,
}

impl Lobby {
    /// `Some` for a caller that is repeating itself, with the answer if there is one.
    pub fn known(&self, caller: &Caller) -> Option<Option<Answer>> {
        self.answers.get(caller).copied()
    }

    pub fn wants_proof(&self) -> bool {
        self.unproven >= UNPROVEN_MAX
    }

    pub fn enter(&mut self, call: Call) {
        if self.waiting.len() < WAITING_MAX {
            self.unproven += usize::from(!call.proven);
            self.answers.insert(call.caller, None);
            self.waiting.push_back(call);
        }
    }

    pub fn has_waiting(&self) -> bool {
        !self.waiting.is_empty()
    }

    /// Must be followed by [`record`](Self::record).
    pub fn next(&mut self) -> Option<Call> {
        self.waiting.pop_front()
    }

    /// A failed handshake counts for as long as any other, since it cost nearly as much.
    pub fn record(
        &mut self,
        now: Time,
        call: Call,
        outcome: Option<(ConnectionId, Cipher, Answer)>,
    ) {
        let id = outcome.map(|(id, cipher, answer)| {
            let offer = Offer { cipher, address: call.caller.0, made: now, proven: call.proven };
            self.offers.insert(id, offer);
            self.answers.insert(call.caller, Some(answer));
            id
        });
        self.answered.push_back((now + ANSWER_KEPT, call, id));
        self.expire(now);
    }

    pub fn offer(&mut self, id: ConnectionId) -> Option<&mut Offer> {
        self.offers.get_mut(&id)
    }

    pub fn take(&mut self, id: ConnectionId) -> Option<Offer> {
        self.offers.remove(&id).inspect(|offer| self.unproven -= usize::from(!offer.proven))
    }

    pub fn deadline(&self) -> Time {
        self.answered.front().map_or(Time::NEVER, |&(until, ..)| until)
    }

    pub fn expire(&mut self, now: Time) {
        while (self.deadline() <= now || self.answered.len() > ANSWERED_MAX)
            && let Some((_, call, id)) = self.answered.pop_front()
        {
            self.answers.remove(&call.caller);
            match id {
                Some(id) => drop(self.take(id)),
                None => self.unproven -= usize::from(!call.proven),
            }
        }
    }
}
