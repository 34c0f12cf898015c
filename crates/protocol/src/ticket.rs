//! Tickets. A ticket is a signed statement that its bearer may take one seat of one match, or watch
//! that match, until a set time. A client reads nothing of it but
//! [which version](crate::client::version_for) and [which build](crate::build) the match needs.

use crate::build::MARK;
use crate::client::{CloseReason, VERSION_2_TICKET_PREFIX};
use crate::{MatchId, PassGeneration, Seat, frame};
use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD as BASE64;
use serde::{Deserialize, Serialize};

/// What a ticket says.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ticket {
    /// The match that it admits to.
    pub match_id: MatchId,
    /// What its bearer may do there.
    pub grant: Grant,
    /// The time from which it opens no new connection.
    pub expires_unix_s: u64,
    /// The generation of its seat's passes when it was issued. A spectator's is always 0.
    pub generation: PassGeneration,
}

/// What a ticket allows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Grant {
    /// Playing in this seat.
    Seat(Seat),
    /// Watching the match.
    View {
        /// A number that tells spectators apart. A second connection to an edge with the same
        /// number displaces the first.
        serial: u64,
    },
}

/// The keys that sign and verify tickets. One key signs and several verify, so a key can be rotated
/// while matches run.
#[derive(Clone)]
pub struct TicketKeys {
    signing: [u8; 32],
    also_accepted: Vec<[u8; 32]>,
}

impl TicketKeys {
    /// Keys that sign with `signing`, and accept tickets signed with it or with any of
    /// `also_accepted`.
    pub fn new(signing: [u8; 32], also_accepted: Vec<[u8; 32]>) -> TicketKeys {
        TicketKeys { signing, also_accepted }
    }

    /// The keys for broadcasts' tickets. A whole audience shares one of those, so it must open no edge.
    pub fn for_broadcasts(&self) -> TicketKeys {
        let derive = |key: &[u8; 32]| blake3::derive_key("Ironfield broadcast ticket", key);
        TicketKeys::new(derive(&self.signing), self.also_accepted.iter().map(derive).collect())
    }

    /// Whether these keys accept every ticket that `earlier` did.
    pub fn include(&self, earlier: &TicketKeys) -> bool {
        earlier.accepted().all(|key| self.accepted().any(|it| it == key))
    }

    fn accepted(&self) -> impl Iterator<Item = &[u8; 32]> {
        std::iter::once(&self.signing).chain(&self.also_accepted)
    }

    /// The string for `ticket`, with which a game of any build is admitted.
    pub fn sign(&self, ticket: &Ticket) -> String {
        self.sign_for(ticket, false, None)
    }

    /// The same, marked with what its match needs. The mark of version 2 is not signed: whoever takes it off is
    /// only sent turns that an older client cannot read.
    pub fn sign_for(&self, ticket: &Ticket, needs_version_2: bool, build: Option<&str>) -> String {
        let mut bytes = Vec::new();
        frame::put_value(&mut bytes, ticket);
        let mac = signature(&self.signing, &bytes, build.unwrap_or_default());
        bytes.extend_from_slice(mac.as_bytes());
        let mark = if needs_version_2 { VERSION_2_TICKET_PREFIX } else { "" };
        let build = build.map(|build| format!("{MARK}{build}{MARK}")).unwrap_or_default();
        format!("{mark}{}{build}", BASE64.encode(bytes))
    }

    /// Checks a ticket's signature and its expiry, and returns what it says. The error is
    /// `BadVersion` if its bearer is not of the match's build.
    pub fn verify(&self, text: &str, now_unix_s: u64) -> Result<Ticket, CloseReason> {
        let text = text.strip_prefix(VERSION_2_TICKET_PREFIX).unwrap_or(text);
        let (text, builds) = match text.split_once(MARK) {
            Some((text, builds)) => (text, builds.split_once(MARK).filter(|it| !it.0.is_empty())),
            None => (text, Some(("", ""))),
        };
        let (needed, own) = builds.ok_or(CloseReason::BadTicket)?;
        let bytes = BASE64.decode(text).map_err(|_| CloseReason::BadTicket)?;
        let (claims, mac) = bytes.split_last_chunk::<32>().ok_or(CloseReason::BadTicket)?;
        // Comparing with a `blake3::Hash` takes constant time.
        if !self.accepted().any(|key| signature(key, claims, needed) == *mac) {
            return Err(CloseReason::BadTicket);
        }
        let ticket: Ticket = frame::decode(claims).map_err(|_| CloseReason::BadTicket)?;
        if own != needed {
            Err(CloseReason::BadVersion)
        } else if now_unix_s < ticket.expires_unix_s {
            Ok(ticket)
        } else {
            Err(CloseReason::ExpiredTicket)
        }
    }
}

fn signature(key: &[u8; 32], claims: &[u8], build: &str) -> blake3::Hash {
    blake3::Hasher::new_keyed(key).update(claims).update(build.as_bytes()).finalize()
}

#[cfg(test)]
mod tests {
    use super::*;

    const TICKET: Ticket = Ticket {
        match_id: MatchId([3; 16]),
        grant: Grant::Seat(Seat(1)),
        expires_unix_s: 100,
        generation: PassGeneration(0),
    };

    #[test]
    fn a_ticket_holds_until_it_expires_or_its_key_is_retired() {
        let text = TicketKeys::new([1; 32], vec![]).sign(&TICKET);
        let rotated = TicketKeys::new([2; 32], vec![[1; 32]]);
        assert_eq!(rotated.verify(&text, 99), Ok(TICKET));
        assert_eq!(rotated.verify(&text, 100), Err(CloseReason::ExpiredTicket));
        assert_eq!(TicketKeys::new([2; 32], vec![]).verify(&text, 0), Err(CloseReason::BadTicket));
    }

    #[test]
    fn a_reissued_ticket_keeps_its_generation() {
        let keys = TicketKeys::new([1; 32], vec![]);
        let reissued = Ticket { generation: PassGeneration(3), ..TICKET };
        assert_eq!(keys.verify(&keys.sign(&reissued), 0), Ok(reissued));
    }

    #[test]
    fn a_ticket_admits_only_its_build_and_cannot_be_made_to_name_another() {
        let keys = TicketKeys::new([1; 32], vec![]);
        let text = keys.sign_for(&TICKET, true, Some("1.2"));
        let shown = |own, text: &str| keys.verify(&crate::build::shown_by(own, text.into()), 0);
        assert_eq!(shown(Some("1.2"), &text), Ok(TICKET));
        assert_eq!(shown(Some("1.2"), &keys.sign(&TICKET)), Ok(TICKET));
        for own in [None, Some("1.3"), Some("1.2~1.2")] {
            assert_eq!(shown(own, &text), Err(CloseReason::BadVersion));
        }
        for forged in ["~1.3~", "~~", "~1.2", ""] {
            let text = text.replace("~1.2~", forged);
            assert_eq!(shown(Some("1.3"), &text), Err(CloseReason::BadTicket), "{text}");
        }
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
