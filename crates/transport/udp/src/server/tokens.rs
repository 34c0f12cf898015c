//! Reset tokens, cookies and address challenges. Each is a keyed BLAKE3 hash, so the server can
//! check one without having stored it.

use crate::wire::{self, ConnectionId, HandshakeRequest, Token};
use ironfield_protocol::Time;
use std::net::{IpAddr, SocketAddr};
use subtle::ConstantTimeEq;

/// A cookie is valid in the period in which it was made, and in the next.
const COOKIE_PERIOD_NANOS: u64 = 5_000_000_000;

pub struct Tokens {
    /// The key of reset tokens. It is the same after a restart. It differs between nodes, or else
    /// any node would hand out the token that ends another's connection.
    lasting: [u8; 32],
    /// The key of cookies and challenges, which is new at every start.
    fresh: [u8; 32],
}

impl Tokens {
    pub fn new(secret: &[u8; 32], node: u64) -> std::io::Result<Tokens> {
        let material = [&secret[..], &node.to_le_bytes()].concat();
        let lasting = blake3::derive_key("ironfield 2027-01 datagram reset tokens", &material);
        let mut fresh = [0; 32];
        getrandom::fill(&mut fresh).map_err(|error| std::io::Error::other(error.to_string()))?;
        Ok(Tokens { lasting, fresh })
    }

    /// The token with which a server that has lost a connection's keys convinces the client that
    /// the connection is gone.
    pub fn reset(&self, id: ConnectionId) -> Token {
        wire::prefix(blake3::keyed_hash(&self.lasting, &id).as_bytes())
    }

    fn for_address(&self, purpose: u8, address: SocketAddr, serial: u64, of: &[u8]) -> Token {
        let ip = match address.ip() {
            IpAddr::V4(ip) => ip.to_ipv6_mapped(),
            IpAddr::V6(ip) => ip,
        };
        let mut hasher = blake3::Hasher::new_keyed(&self.fresh);
        hasher.update(&[purpose]).update(&ip.octets()).update(&address.port().to_le_bytes());
        wire::prefix(hasher.update(&serial.to_le_bytes()).update(of).finalize().as_bytes())
    }

    /// The cookie whose echo proves that the sender of this handshake request receives at `from`.
    pub fn cookie(&self, now: Time, from: SocketAddr, request: &HandshakeRequest) -> Token {
        self.for_address(0, from, now.as_nanos() / COOKIE_PERIOD_NANOS, request)
    }

    pub fn is_cookie(
        &self,
        now: Time,
        from: SocketAddr,
        request: &HandshakeRequest,
        cookie: Token,
    ) -> bool {
        let earlier = Time::from_nanos(now.as_nanos().saturating_sub(COOKIE_PERIOD_NANOS));
        [now, earlier].iter().any(|&made| self.cookie(made, from, request).ct_eq(&cookie).into())
    }

    /// The challenge whose echo proves that a connection, which has changed its address `moves`
    /// times, receives at `to`.
    pub fn challenge(&self, id: ConnectionId, to: SocketAddr, moves: u64) -> [u8; 8] {
        wire::prefix(&self.for_address(1, to, moves, &id))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::collections::BTreeSet;

    #[test]
    fn a_token_depends_on_everything_that_it_vouches_for() {
        let [tokens, restarted, other_node] =
            [1, 1, 2].map(|it| Tokens::new(&[7; 32], it).unwrap());
        let [home, other_ip, other_port] =
            ["10.0.0.1:1", "10.0.0.2:1", "10.0.0.1:2"].map(|it| it.parse().unwrap());
        let (id, request) = ([1; _], &[1; _]);
        let challenges = [
            tokens.challenge(id, home, 0),
            tokens.challenge([2; _], home, 0),
            tokens.challenge(id, other_ip, 0),
            tokens.challenge(id, other_port, 0),
            tokens.challenge(id, home, 1),
            restarted.challenge(id, home, 0),
        ];
        assert_eq!(BTreeSet::from(challenges).len(), challenges.len());

        let cookie = tokens.cookie(Time::ZERO, home, request);
        let accepts = |tokens: &Tokens, periods, from, request| {
            tokens.is_cookie(Time::from_nanos(periods * COOKIE_PERIOD_NANOS), from, request, cookie)
        };
        assert!(accepts(&tokens, 1, home, request) && !accepts(&tokens, 2, home, request));
        assert!(
            !accepts(&tokens, 0, other_ip, request) && !accepts(&tokens, 0, other_port, request)
        );
        assert!(!accepts(&tokens, 0, home, &[2; _]) && !accepts(&restarted, 0, home, request));

        assert_eq!(tokens.reset(id), restarted.reset(id));
        assert!(![other_node.reset(id), tokens.reset([2; _])].contains(&tokens.reset(id)));
    }
}
