//! Callers are senders of packets for which the server has no keys.
//!
//! Answering one may cost as much as a thousand ordinary packets, so the server only notes what
//! each wants. The driver decides whom to answer, and when. A socket has one request noted at a
//! time, so a flood from one socket costs little more than receiving it.

use super::Server;
use crate::cipher::{self, Cipher};
use crate::wire::{self, Answer, ConnectionId, KeyHint, Opening, Packet};
use ironfield_protocol::Time;
use std::collections::hash_map::Entry;
use std::collections::{HashMap, VecDeque};
use std::net::SocketAddr;

/// A socket that waits until it is given to [`Server::answer`] or [`Server::ignore`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Caller {
    /// The address that the handshake came from.
    pub address: SocketAddr,
    /// Whether it has echoed a cookie. If not, its address may be forged.
    pub is_verified: bool,
}

pub enum Request {
    Handshake {
        hint: KeyHint,
        opening: Opening,
        is_verified: bool,
    },
    /// It uses a connection that this server does not know, and is owed a reset.
    UnknownConnection(ConnectionId),
}

impl Request {
    fn is_verified(&self) -> bool {
        matches!(self, Request::Handshake { is_verified: true, .. })
    }
}

#[derive(Default)]
pub struct Callers {
    requests: HashMap<SocketAddr, Request>,
    unreported: VecDeque<Caller>,
}

impl Callers {
    /// Notes a socket's newest request. One that may be forged never replaces one that cannot be.
    pub fn note(&mut self, address: SocketAddr, request: Request) {
        match self.requests.entry(address) {
            Entry::Occupied(noted) if noted.get().is_verified() && !request.is_verified() => {}
            Entry::Occupied(mut noted) => _ = noted.insert(request),
            Entry::Vacant(place) => {
                self.unreported.push_back(Caller { address, is_verified: request.is_verified() });
                place.insert(request);
            }
        }
    }
}

impl Server {
    /// The next socket that has begun to wait for an answer.
    pub fn next_caller(&mut self) -> Option<Caller> {
        self.callers.unreported.pop_front()
    }

    /// Forgets a caller, as if the network had lost its packet.
    pub fn ignore(&mut self, caller: Caller) {
        self.callers.requests.remove(&caller.address);
    }

    /// Answers a caller, and returns whether that took a handshake.
    pub fn answer(&mut self, now: Time, caller: Caller) -> bool {
        let from = caller.address;
        match self.callers.requests.remove(&from) {
            Some(Request::Handshake { hint, opening, is_verified }) => {
                if let Some(answer) = self.offers.earlier_answer(&(from, opening)) {
                    answer.iter().for_each(|answer| self.reply(from, Packet::Accept(answer)));
                } else if self.offers.needs_cookie() && !is_verified {
                    let cookie = self.tokens.cookie(now, from, &opening);
                    self.reply(from, Packet::Retry { echo: wire::prefix(&opening), cookie });
                } else {
                    let outcome = self.handshake(hint, &opening);
                    if let Some((_, _, answer)) = &outcome {
                        self.reply(from, Packet::Accept(answer));
                    }
                    self.offers.record(now, (from, opening), is_verified, outcome);
                    return true;
                }
            }
            Some(Request::UnknownConnection(id)) => {
                self.reply(from, Packet::Reset(self.tokens.reset(id)));
            }
            None => {}
        }
        false
    }

    fn handshake(
        &mut self,
        hint: KeyHint,
        opening: &Opening,
    ) -> Option<(ConnectionId, Cipher, Answer)> {
        let secret = &self.config.secrets[self.hints.iter().position(|&known| known == hint)?];
        let mut id = [self.config.lane; 8];
        getrandom::fill(&mut id[1..]).ok()?;
        if self.slots.contains_key(&id) || self.offers.get_mut(id).is_some() {
            return None;
        }
        let (cipher, answer) = cipher::respond(secret, opening, id, self.tokens.reset(id))?;
        Some((id, cipher, answer))
    }
}
