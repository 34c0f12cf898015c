//! Tickets: the matchmaker's signed, expiring word that the bearer may have one seat, or one view,
//! of one match. To a client a ticket is an opaque string.

use crate::client::CloseReason;
use crate::{MatchId, Seat, frame};
use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD as BASE64;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ticket {
    pub room: MatchId,
    pub grant: Grant,
    pub expires_unix_s: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Grant {
    Seat(Seat),
    /// `serial` tells views apart: a second connection to an edge with one view displaces the first.
    View {
        serial: u64,
    },
}

/// The first key signs and all of them verify, so a key can be rotated while matches run.
#[derive(Clone)]
pub struct TicketKeys {
    signing: [u8; 32],
    also_accepted: Vec<[u8; 32]>,
}

impl TicketKeys {
    pub fn new(signing: [u8; 32], also_accepted: Vec<[u8; 32]>) -> TicketKeys {
        TicketKeys { signing, also_accepted }
    }

    pub fn sign(&self, ticket: &Ticket) -> String {
        let mut bytes = Vec::new();
        frame::put_value(&mut bytes, ticket);
        let mac = blake3::keyed_hash(&self.signing, &bytes);
        bytes.extend_from_slice(mac.as_bytes());
        BASE64.encode(bytes)
    }

    pub fn verify(&self, text: &str, now_unix_s: u64) -> Result<Ticket, CloseReason> {
        let bytes = BASE64.decode(text).map_err(|_| CloseReason::BadTicket)?;
        let (claims, mac) = bytes.split_last_chunk::<32>().ok_or(CloseReason::BadTicket)?;
        let mut keys = std::iter::once(&self.signing).chain(&self.also_accepted);
        // Comparing with a `blake3::Hash` takes constant time.
        if !keys.any(|key| blake3::keyed_hash(key, claims) == *mac) {
            return Err(CloseReason::BadTicket);
        }
        let ticket: Ticket = frame::decode(claims).map_err(|_| CloseReason::BadTicket)?;
        if now_unix_s < ticket.expires_unix_s {
            Ok(ticket)
        } else {
            Err(CloseReason::ExpiredTicket)
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TICKET: Ticket =
        Ticket { room: MatchId([3; 16]), grant: Grant::Seat(Seat(1)), expires_unix_s: 100 };

    #[test]
    fn a_ticket_holds_until_it_expires_or_its_key_is_retired() {
        let text = TicketKeys::new([1; 32], vec![]).sign(&TICKET);
        let rotated = TicketKeys::new([2; 32], vec![[1; 32]]);
        assert_eq!(rotated.verify(&text, 99), Ok(TICKET));
        assert_eq!(rotated.verify(&text, 100), Err(CloseReason::ExpiredTicket));
        assert_eq!(TicketKeys::new([2; 32], vec![]).verify(&text, 0), Err(CloseReason::BadTicket));
    }

    #[test]
    fn no_byte_of_a_ticket_can_be_changed() {
        let keys = TicketKeys::new([1; 32], vec![]);
        let bytes = BASE64.decode(keys.sign(&TICKET)).unwrap();
        for at in 0..bytes.len() {
            let mut forged = bytes.clone();
            forged[at] ^= 1;
            assert_eq!(keys.verify(&BASE64.encode(forged), 0), Err(CloseReason::BadTicket));
        }
    }
}
