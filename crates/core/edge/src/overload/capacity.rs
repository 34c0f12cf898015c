//! Counts an edge's clients, and decides who must make way when it is full.
//!
//! A player gets in ahead of a spectator, a spectator ahead of a player's standby, and that ahead
//! of a spectator's standby. There are two limits: one on all clients, and a lower one on those that use a socket of their own, since a process has
//! only so many descriptors. UDP clients share one socket, and count only against the first. Their players' standbys
//! have places of their own, so that a full cell fails over as quickly as any. For the same reason, other players'
//! standbys may borrow the sockets that are kept free for a failover, until anybody else needs one.

use crate::{ConnId, Settings};
use std::collections::BTreeMap;

/// Spectators and standbys are refused above this percentage of a limit, which leaves space for
/// players who fail over.
pub const NON_PLAYERS_STOP_AT_PERCENT: usize = 85;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Player,
    Spectator,
    Standby,
    SpectatorStandby,
}

/// The place that one client takes up under the limits.
#[derive(Clone, Copy)]
pub struct Claim {
    pub kind: Kind,
    pub has_socket: bool,
    /// A number that orders clients by arrival, and is never used twice.
    pub serial: u64,
}

impl Claim {
    fn is_udp_standby(self) -> bool {
        self.kind == Kind::Standby && !self.has_socket
    }
}

pub enum Verdict {
    Accept,
    /// The client may come in once the connection named here has been disconnected.
    Replace(ConnId),
    Refuse,
}

/// The clients that count against one limit. Spectators and standbys are kept in order of arrival.
#[derive(Default)]
pub struct Pool {
    max: usize,
    lends_to_standbys: bool,
    pub players: usize,
    pub spectators: BTreeMap<u64, ConnId>,
    standbys: BTreeMap<u64, ConnId>,
    spectator_standbys: BTreeMap<u64, ConnId>,
}

/// The newest client is the one to evict, because it has the least to lose.
fn newest(clients: &BTreeMap<u64, ConnId>) -> Option<ConnId> {
    clients.values().next_back().copied()
}

impl Pool {
    fn len(&self) -> usize {
        self.players + self.spectators.len() + self.standbys.len() + self.spectator_standbys.len()
    }

    fn share(&self) -> usize {
        self.max * NON_PLAYERS_STOP_AT_PERCENT / 100
    }

    fn decide(&self, kind: Kind) -> Verdict {
        let (all, share) = (self.len(), self.share());
        let watching = self.players + self.spectators.len();
        let victim = match kind {
            Kind::Standby if self.lends_to_standbys && all < self.max => return Verdict::Accept,
            Kind::SpectatorStandby if all >= share => None,
            Kind::Standby if all >= share => newest(&self.spectator_standbys),
            Kind::Spectator if watching >= share => None,
            Kind::Spectator | Kind::Player if all >= self.max => {
                [&self.spectator_standbys, &self.standbys, &self.spectators]
                    .into_iter()
                    .find_map(newest)
            }
            _ => return Verdict::Accept,
        };
        victim.map_or(Verdict::Refuse, Verdict::Replace)
    }
}

pub struct Capacity {
    pub all: Pool,
    with_sockets: Pool,
    udp_standbys: Pool,
}

impl Capacity {
    pub fn new(settings: &Settings) -> Capacity {
        Capacity {
            all: Pool { max: settings.clients_max, ..Pool::default() },
            // While a zone is away, the others have a standby for every seat, and not quite evenly.
            udp_standbys: Pool {
                max: settings.clients_max.saturating_mul(3) / 2,
                ..Pool::default()
            },
            with_sockets: Pool {
                max: settings.socket_clients_max,
                lends_to_standbys: true,
                ..Pool::default()
            },
        }
    }

    /// Decides whether a new client fits under both limits, and who must be evicted if it does not.
    pub fn decide(&self, claim @ Claim { kind, has_socket, .. }: Claim) -> Verdict {
        if claim.is_udp_standby() {
            return self.udp_standbys.decide(kind);
        }
        let by_sockets = if has_socket { self.with_sockets.decide(kind) } else { Verdict::Accept };
        match (by_sockets, self.all.decide(kind)) {
            (Verdict::Accept, verdict) | (_, verdict @ Verdict::Refuse) => verdict,
            // Evicting a client that has a socket frees a place under both limits.
            (verdict, _) => verdict,
        }
    }

    /// A standby that has borrowed one of the sockets which are kept free, if any has.
    pub fn borrower(&self) -> Option<ConnId> {
        let pool = &self.with_sockets;
        newest(&pool.spectator_standbys)
            .or(newest(&pool.standbys))
            .filter(|_| pool.len() > pool.share())
    }

    /// How many players and spectators have a socket of their own.
    pub fn socket_clients(&self) -> usize {
        self.with_sockets.players + self.with_sockets.spectators.len()
    }

    pub fn insert(&mut self, claim: Claim, conn: ConnId) {
        for pool in self.pools_of(claim) {
            match claim.kind {
                Kind::Player => pool.players += 1,
                Kind::Spectator => _ = pool.spectators.insert(claim.serial, conn),
                Kind::Standby => _ = pool.standbys.insert(claim.serial, conn),
                Kind::SpectatorStandby => _ = pool.spectator_standbys.insert(claim.serial, conn),
            }
        }
    }

    pub fn remove(&mut self, claim: Claim) {
        for pool in self.pools_of(claim) {
            match claim.kind {
                Kind::Player => pool.players -= 1,
                Kind::Spectator => _ = pool.spectators.remove(&claim.serial),
                Kind::Standby => _ = pool.standbys.remove(&claim.serial),
                Kind::SpectatorStandby => _ = pool.spectator_standbys.remove(&claim.serial),
            }
        }
    }

    fn pools_of(&mut self, claim: Claim) -> impl Iterator<Item = &mut Pool> {
        let first = if claim.is_udp_standby() { &mut self.udp_standbys } else { &mut self.all };
        std::iter::once(first).chain(claim.has_socket.then_some(&mut self.with_sockets))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_edge_that_is_full_of_players_still_takes_their_standbys_over_udp_but_not_without_end() {
        let mut capacity = Capacity::new(&Settings { clients_max: 20, ..Settings::default() });
        let mut accepted = |kind, has_socket| {
            let claims = (0..100).map(|serial| Claim { kind, has_socket, serial });
            let accept = |claim| {
                let fits = matches!(capacity.decide(claim), Verdict::Accept);
                fits.then(|| capacity.insert(claim, ConnId(0)))
            };
            claims.filter_map(accept).count()
        };
        assert_eq!(accepted(Kind::Player, false), 20);
        assert_eq!(accepted(Kind::Standby, true) + accepted(Kind::SpectatorStandby, false), 0);
        assert_eq!(accepted(Kind::Standby, false), 25);
    }
}
