//! Closes the connections whose pass an official has revoked.
//!
//! The leader alone decides who holds a seat, and ignores whatever comes with a revoked pass. The
//! edge's part is to stop sending such a connection turns, and to keep it from displacing the
//! seat's new player here. It learns of a revocation from the leader, from a follower that relays
//! turns, or from a newer ticket: one is signed only after the revocation of those before it is saved.

use crate::Edge;
use crate::client::leaving::Disconnect;
use crate::feed::FeedKey;
use ironfield_protocol::client::CloseReason;
use ironfield_protocol::ticket::Grant;
use ironfield_protocol::{PassGeneration, Seat, Time};

/// What a revoked connection is told. It is `BadTicket` because clients that have already shipped
/// know no other reason that means "get a new pass".
const REVOKED: Disconnect = (CloseReason::BadTicket, "an official has revoked this pass");

impl Edge {
    /// Refuses a ticket that is older than the seat's known generation. A newer ticket revokes the
    /// older ones.
    pub(crate) fn check_generation(
        &mut self,
        now: Time,
        key: FeedKey,
        seat: Seat,
        generation: PassGeneration,
    ) -> Result<(), Disconnect> {
        if generation < self.feeds[key].pass_generations[seat] {
            cov_mark::hit!(edge_refuses_a_revoked_pass);
            return Err(REVOKED);
        }
        self.revoke_below(now, key, seat, generation);
        Ok(())
    }

    /// Takes a host's word that the seat's passes below `generation` are revoked.
    pub(crate) fn on_revoked(
        &mut self,
        now: Time,
        key: FeedKey,
        seat: Seat,
        generation: PassGeneration,
    ) {
        let confirmed = &mut self.feeds[key].confirmed_generations[seat];
        *confirmed = generation.max(*confirmed);
        self.revoke_below(now, key, seat, generation);
    }

    /// Forgets the generations that only a ticket has spoken of, and has those tickets shown again.
    /// Whoever stole a key that is now retired may have signed itself one that is ahead of the next
    /// reissue. An honest client reconnects, unless its pass has gone with that key too.
    pub(crate) fn doubt_unconfirmed_generations(&mut self, now: Time) {
        let mut doubted = Vec::new();
        for (&(match_id, grant, generation), &conn) in &self.standbys.by_pass {
            let Grant::Seat(seat) = grant else { continue };
            let feed = self.feeds.of_match(match_id).map(|key| &self.feeds[key]);
            let confirmed = feed.map(|feed| feed.confirmed_generations[seat]);
            doubted.extend((generation > confirmed.unwrap_or_default()).then_some(conn));
        }
        for key in self.feeds.keys() {
            let feed = &mut self.feeds[key];
            let confirmed = &feed.confirmed_generations;
            let known = std::mem::replace(&mut feed.pass_generations, confirmed.clone());
            let ahead = known.iter().filter(|&(seat, known)| *known > confirmed[seat]);
            doubted.extend(ahead.filter_map(|(seat, _)| feed.player(seat)));
        }
        for conn in doubted {
            self.disconnect(now, conn, CloseReason::Unreachable, "a key has been retired");
        }
    }

    /// Notes that the seat's passes below `generation` are revoked. Whoever is on the feed for that
    /// seat came with a ticket of the generation known until now, and is disconnected.
    fn revoke_below(&mut self, now: Time, key: FeedKey, seat: Seat, generation: PassGeneration) {
        let feed = &mut self.feeds[key];
        if feed.pass_generations[seat] >= generation {
            return;
        }
        feed.pass_generations[seat] = generation;
        for conn in [feed.player(seat), feed.standbys.get(&seat).copied()].into_iter().flatten() {
            cov_mark::hit!(edge_closes_a_revoked_connection);
            self.disconnect(now, conn, REVOKED.0, REVOKED.1);
        }
    }
}
