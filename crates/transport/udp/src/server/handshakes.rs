//! Answers the packets that wait in `unauthenticated`.

use crate::cipher::Cipher;
use crate::server::Server;
use crate::server::unauthenticated::{Caller, Wanted};
use crate::wire::{ConnectionId, HandshakeRequest, HandshakeResponse, KeyHint, Packet};
use crate::{cipher, wire};
use ironfield_protocol::Time;
use std::time::Duration;

/// A sender that has waited this long must echo a cookie first, to show that it is still there. UDP
/// does not say when a caller gives up, so a long queue could spend every handshake on one that has.
const WAIT_MAX: Duration = Duration::from_millis(300);

impl Server {
    /// Says whether another machine has just died. Far more callers are then answered without a cookie.
    pub fn set_expects_a_crowd(&mut self, expects_a_crowd: bool) {
        self.half_open.expects_a_crowd = expects_a_crowd;
    }

    /// Takes the next sender that has begun to wait for an answer.
    pub fn next_caller(&mut self) -> Option<Caller> {
        self.callers.unreported.pop_front()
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
