//! What an edge thread keeps for a WebSocket that has asked for WebTransport.

use crate::offers::{Arrival, Offered, Write};
use crate::port::Port;
use ironfield_protocol::Time;
use ironfield_protocol::copies::{COPIED_BYTES_MAX, Merger};
use std::time::Duration;

/// How long a browser has for an offer before it is made another. Each that it does not take up makes the
/// wait four times as long, since UDP is probably blocked.
const OFFER_AGAIN_AFTER: Duration = Duration::from_secs(10);

/// How far copies may get ahead of the WebSocket, by whose bytes a client is metered.
const LEAD_MAX: u64 = 16 << 10;

#[derive(Default)]
pub struct Browser {
    /// What the browser has sent, by either way.
    pub inbound: Merger,
    /// How many packets the WebSocket had sent again, when the kernel was last asked.
    pub retransmissions: u16,
    written: u64,
    session: Option<Offered>,
    next_offer: Time,
    offers_missed: u32,
}

impl Browser {
    fn has_session(&self) -> bool {
        self.open_session().is_some()
    }

    fn open_session(&self) -> Option<(usize, &Offered)> {
        let session = self.session.as_ref().filter(|it| !it.writes.is_closed())?;
        Some((*session.thread.get()?, session))
    }

    /// Takes note of the WebSocket's next bytes, and copies them if it can. It must be shown all of them.
    pub fn copy(&mut self, now: Time, bytes: &[u8], port: &mut Port) {
        if let Some((thread, session)) = self.open_session()
            && (1..=COPIED_BYTES_MAX).contains(&bytes.len())
            && port.can_send()
        {
            let Browser { written: offset, retransmissions, .. } = *self;
            let write = Write { at: now, offset, bytes: bytes.to_vec(), retransmissions };
            port.queue(thread, session, write);
        }
        self.written += bytes.len() as u64;
    }

    /// Returns the text of an offer, if one is due. Ask only for a client whose ticket has been accepted.
    pub fn offer(&mut self, now: Time, owner: usize, port: &Port) -> Option<String> {
        if now < self.next_offer || self.has_session() || !port.can_send() {
            return None;
        }
        let was_missed = self.session.take().is_some_and(|it| it.thread.get().is_none());
        self.offers_missed = if was_missed { self.offers_missed + 1 } else { 0 };
        self.next_offer = now + OFFER_AGAIN_AFTER * 4u32.pow(self.offers_missed.min(4));
        let (session, text) = port.offer(owner)?;
        self.session = Some(session);
        Some(text)
    }

    /// Takes a copy, unless it is of another session. Returns whether there is now something to read.
    pub fn receive(&mut self, arrival: &Arrival) -> bool {
        if self.session.as_ref().is_some_and(|it| it.token == arrival.token) {
            self.inbound.push_copy(arrival.offset, &arrival.data, LEAD_MAX);
        }
        self.inbound.unread_len() > 0
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use ironfield_server_net::Faults;

    fn port() -> Port {
        crate::start(&mut ([127, 0, 0, 1], 0).into(), None, 1, &Faults::none()).unwrap().remove(0)
    }

    #[test]
    fn offers_that_are_not_taken_up_become_rare() {
        let (mut browser, port) = (Browser::default(), port());
        let offers =
            |s: &u64| browser.offer(Time::ZERO + Duration::from_secs(*s), 0, &port).is_some();
        assert_eq!(Vec::from_iter((0..6000).filter(offers)), [0, 10, 50, 210, 850, 3410, 5970]);
    }

    #[test]
    fn a_copy_for_the_last_client_with_this_id_is_dropped() {
        let (mut last, mut next, port) = (Browser::default(), Browser::default(), port());
        let [for_last, for_next] = [&mut last, &mut next].map(|browser| {
            browser.offer(Time::ZERO, 7, &port).unwrap();
            let token = browser.session.as_ref().unwrap().token;
            Arrival { owner: 7, token, offset: 0, data: vec![1] }
        });
        assert!(!next.receive(&for_last) && next.receive(&for_next));
    }
}
