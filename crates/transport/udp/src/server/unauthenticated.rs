//! Packets for which the server has no keys: handshake requests, and packets of unknown
//! connections.
//!
//! A handshake costs as much as a thousand ordinary packets, so the server only notes what each
//! sender wants. The driver decides whom to answer, and when. Only one request is noted for each
//! address and port, so a flood from one socket costs little more than receiving it.

use super::{Ends, Server};
use crate::cipher::{self, Cipher};
use crate::wire::{self, ConnectionId, HandshakeRequest, HandshakeResponse, KeyHint, Packet};
use ironfield_protocol::Time;
use std::collections::hash_map::Entry;
use std::collections::{HashMap, VecDeque};
use std::time::Duration;

/// A sender that has waited this long must echo a cookie first, to show that it is still there. UDP
/// does not say when a caller gives up, so a long queue could spend every handshake on one that has.
const WAIT_MAX: Duration = Duration::from_millis(300);

/// A sender that has no connection. It waits until it is given to [`Server::answer`] or
/// [`Server::ignore`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Caller {
    /// Where its packet came from, and the address that it was sent to.
    pub ends: Ends,
    /// Whether it has echoed a cookie. If not, its address may be forged.
    pub is_verified: bool,
    /// Whether its packet is an `Init` with no cookie, true or false.
    pub is_new: bool,
}

pub enum Wanted {
    Handshake {
        hint: KeyHint,
        request: HandshakeRequest,
        is_verified: bool,
    },
    /// The sender uses a connection that this server does not know, and is owed a reset.
    UnknownConnection(ConnectionId),
}

impl Wanted {
    fn is_verified(&self) -> bool {
        matches!(self, Wanted::Handshake { is_verified: true, .. })
    }
}

struct Request {
    wanted: Wanted,
    since: Time,
}

#[derive(Default)]
pub struct Unauthenticated {
    requests: HashMap<Ends, Request>,
    /// The requests that the driver has not been asked about. Most of a crowd's get no further.
    arrived: VecDeque<(Caller, Request)>,
    unreported: VecDeque<Caller>,
}

impl Unauthenticated {
    pub fn note(&mut self, now: Time, ends: Ends, is_new: bool, wanted: Wanted) {
        let caller = Caller { ends, is_verified: wanted.is_verified(), is_new };
        self.arrived.push_back((caller, Request { wanted, since: now }));
    }

    /// Keeps a sender's newest request, and returns whether it had none waiting. A request that may be forged never
    /// replaces a verified one.
    fn keep(&mut self, ends: Ends, request: Request) -> bool {
        match self.requests.entry(ends) {
            Entry::Occupied(noted)
                if noted.get().wanted.is_verified() && !request.wanted.is_verified() => {}
            Entry::Occupied(mut noted) => noted.get_mut().wanted = request.wanted,
            Entry::Vacant(place) => {
                place.insert(request);
                return true;
            }
        }
        false
    }
}

impl Server {
    /// Says whether another machine has just died. Far more callers are then answered without a cookie.
    pub fn set_expects_a_crowd(&mut self, expects_a_crowd: bool) {
        self.half_open.expects_a_crowd = expects_a_crowd;
    }

    /// Takes the next sender that has begun to wait for an answer.
    pub fn next_caller(&mut self) -> Option<Caller> {
        while let Some(caller) = self.next_caller_if(|_| true) {
            self.callers.unreported.push_back(caller);
        }
        self.callers.unreported.pop_front()
    }

    /// For a driver that chooses, in place of that. It forgets each sender that `is_wanted` refuses, as if the network
    /// had lost its packet. Take them all before answering any, or a repeated request is answered twice.
    pub fn next_caller_if(&mut self, mut is_wanted: impl FnMut(Caller) -> bool) -> Option<Caller> {
        loop {
            let (caller, request) = self.callers.arrived.pop_front()?;
            if is_wanted(caller) && self.callers.keep(caller.ends, request) {
                return Some(caller);
            }
        }
    }

    /// Forgets a sender, as if the network had lost its packet.
    pub fn ignore(&mut self, caller: Caller) {
        self.callers.requests.remove(&caller.ends);
    }

    /// Answers a sender, and returns whether that took a handshake.
    pub fn answer(&mut self, now: Time, caller: Caller) -> bool {
        let from = caller.ends;
        let request = self.callers.requests.remove(&from);
        let is_stale = request.as_ref().is_some_and(|it| now - it.since > WAIT_MAX);
        match request.map(|it| it.wanted) {
            Some(Wanted::Handshake { hint, request, is_verified }) => {
                if let Some(answer) = self.half_open.earlier_response(&(from, request)) {
                    answer.iter().for_each(|answer| self.reply(from, Packet::Accept(answer)));
                } else if (is_stale || self.half_open.needs_cookie()) && !is_verified {
                    let cookie = self.tokens.cookie(now, from.client, &request);
                    self.reply(from, Packet::Retry { echo: wire::prefix(&request), cookie });
                } else {
                    let outcome = self.handshake(hint, &request);
                    if let Some((_, _, answer)) = &outcome {
                        self.reply(from, Packet::Accept(answer));
                    }
                    self.half_open.record(now, (from, request), is_verified, outcome);
                    return true;
                }
            }
            Some(Wanted::UnknownConnection(id)) => {
                self.reply(from, Packet::Reset(self.tokens.reset(id)));
            }
            None => {}
        }
        false
    }

    fn handshake(
        &mut self,
        hint: KeyHint,
        request: &HandshakeRequest,
    ) -> Option<(ConnectionId, Cipher, HandshakeResponse)> {
        let secret = &self.config.secrets[self.hints.iter().position(|&known| known == hint)?];
        let mut id = [self.config.shard; 8];
        getrandom::fill(&mut id[1..]).ok()?;
        if self.slots.contains_key(&id) || self.half_open.get_mut(id).is_some() {
            return None;
        }
        let (cipher, answer) = cipher::respond(secret, request, id, self.tokens.reset(id))?;
        Some((id, cipher, answer))
    }
}
