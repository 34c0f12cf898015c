//! Packets for which the server has no keys: handshake requests, and packets of unknown
//! connections.
//!
//! A handshake costs as much as a thousand ordinary packets, so the server only notes what each
//! sender wants. The driver decides whom to answer, and when. Only one request is noted for each
//! address and port, so a flood from one socket costs little more than receiving it.

use super::interface::Ends;
use crate::wire::{ConnectionId, HandshakeRequest, KeyHint};
use ironfield_protocol::Time;
use std::collections::hash_map::Entry;
use std::collections::{HashMap, VecDeque};

/// A sender that has no connection. It waits until it is given to [`Server::answer`] or
/// [`Server::ignore`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Caller {
    /// Where its packet came from, and the address that it was sent to.
    pub ends: Ends,
    /// Whether it has echoed a cookie. If not, its address may be forged.
    pub is_verified: bool,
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

pub(super) struct Request {
    pub(super) wanted: Wanted,
    pub(super) since: Time,
}

#[derive(Default)]
pub struct Unauthenticated {
    pub(super) requests: HashMap<Ends, Request>,
    pub(super) unreported: VecDeque<Caller>,
}

impl Unauthenticated {
    /// Notes a sender's newest request. A request that may be forged never replaces a verified one.
    pub fn note(&mut self, now: Time, ends: Ends, request: Wanted) {
        match self.requests.entry(ends) {
            Entry::Occupied(noted)
                if noted.get().wanted.is_verified() && !request.is_verified() => {}
            Entry::Occupied(mut noted) => noted.get_mut().wanted = request,
            Entry::Vacant(place) => {
                self.unreported.push_back(Caller { ends, is_verified: request.is_verified() });
                place.insert(Request { wanted: request, since: now });
            }
        }
    }
}
