//! Relaying saved turns from a follower to an edge that cannot hear the group's leader.
//!
//! Only a [`Group`](crate::group::Group) relays, so a recovering replica sends nothing: P19 (stale
//! nodes wait). It relays only what it has applied, so every turn is saved: P1 (saved before seen).
//! A follower learns that a turn is saved from the leader's next append or heartbeat, so a relayed
//! turn is up to 120 ms late. Such an edge cannot hear of revoked passes or withdrawn snapshots from
//! the leader, so those are relayed too.

use crate::context::Context;
use crate::feeds::{Feed, feeds_max};
use crate::group::command::Slot;
use crate::group::state::{SavedTurn, State};
use crate::ids::EdgeId;
use crate::outbox::EdgeFrames;
use ironfield_core_room::Room;
use ironfield_protocol::limits::TURN_BYTES_MAX;
use ironfield_protocol::turn::Turn;
use ironfield_protocol::upstream::{FeedId, RELAY_LEASE, ToEdge};
use ironfield_protocol::{MatchId, PassGeneration, PerSeat, Seat, Time, TurnNumber};
use std::collections::BTreeMap;

/// An edge's request to be relayed one room's turns, starting with the turn `from`.
pub struct RelayRequest {
    pub edge: EdgeId,
    pub feed: FeedId,
    pub from: TurnNumber,
}

/// A request that is served until `until`, unless the edge renews it.
struct Lease {
    request: RelayRequest,
    until: Time,
    /// For each seat, the generation below which the edge has been told that passes are revoked.
    told: PerSeat<PassGeneration>,
    /// How many of the match's withdrawals it has been told of.
    withdrawals_told: usize,
    is_version_told: bool,
}

impl Lease {
    fn tell_of_revocations(&mut self, room: &Room, cx: &mut Context) {
        let RelayRequest { edge, feed, .. } = self.request;
        if room.has_announcements()
            && !std::mem::replace(&mut self.is_version_told, true)
            && cx.feeds.is_open(edge)
        {
            Feed { edge, id: feed }.tell_of_version(room, cx);
        }
        for seat in (0..room.spec().seats).map(Seat) {
            let below = room.pass_generation(seat);
            if std::mem::replace(&mut self.told[seat], below) < below && cx.feeds.is_open(edge) {
                cx.out.edge(edge, &ToEdge::Revoked { feed, seat, below });
            }
        }
        for withdrawal in room.new_withdrawals(&mut self.withdrawals_told) {
            if cx.feeds.is_open(edge) {
                cx.out.edge(edge, &ToEdge::SnapshotWithdrawn { feed, withdrawal });
            }
        }
    }
}

/// The relay requests that one replica is serving, by room.
#[derive(Default)]
pub struct Relays {
    leases: BTreeMap<Slot, Vec<Lease>>,
}

impl Relays {
    pub fn is_empty(&self) -> bool {
        self.leases.is_empty()
    }

    /// Grants or renews a request. A new one is sent the turns that are saved already, and then
    /// each later turn as it is applied.
    pub fn grant(&mut self, request: RelayRequest, room: MatchId, state: &State, cx: &mut Context) {
        let Ok((slot, hosted)) = state.find(room) else { return };
        if hosted.held.is_some() || hosted.cut_off.is_some() {
            return;
        }
        let (leases, until) = (self.leases.entry(slot).or_default(), cx.now + RELAY_LEASE);
        // An edge has one feed for each room, so a request with another feed id replaces the last
        // one.
        leases.retain(|old| old.request.edge != request.edge || old.request.feed == request.feed);
        if let Some(lease) = leases.iter_mut().find(|lease| lease.request.edge == request.edge) {
            lease.until = until;
        } else if leases.len() < feeds_max(hosted.room.spec())
            && let Some(missed) = state.turns(hosted).if_few_from(request.from, TURN_BYTES_MAX)
        {
            let RelayRequest { edge, feed, .. } = request;
            let mut lease = Lease {
                request,
                until,
                told: Default::default(),
                withdrawals_told: 0,
                is_version_told: false,
            };
            lease.tell_of_revocations(&hosted.room, cx);
            for bytes in missed {
                cx.out.edge(edge, &ToEdge::Relayed { feed, bytes });
            }
            leases.push(lease);
        }
    }

    /// Tells the edges of the passes revoked and the snapshots withdrawn since the last call. An order
    /// has an entry of its own, so a call before each entry comes ahead of every later turn.
    pub fn tell_of_revocations(&mut self, state: &State, cx: &mut Context) {
        for (&slot, leases) in &mut self.leases {
            let Some(hosted) = state.get(slot) else { continue };

            leases.iter_mut().for_each(|lease| lease.tell_of_revocations(&hosted.room, cx));
        }
    }

    /// Sends a turn that has just been applied to every edge that asked for its room.
    pub fn publish(&self, slot: Slot, turn: &SavedTurn, cx: &Context, frames: &mut EdgeFrames) {
        let Some(leases) = self.leases.get(&slot) else { return };
        let Ok(number) = Turn::parse(turn.bytes()).map(|turn| turn.number()) else { return };
        for Lease { request, .. } in leases {
            // A replica that is catching up applies old turns, which the edge already has.
            if number >= request.from && cx.feeds.is_open(request.edge) {
                let relayed = ToEdge::Relayed { feed: request.feed, bytes: turn.bytes() };
                frames.put(request.edge, &relayed, &cx.out);
            }
        }
    }

    /// Drops the requests for a room that has been released, since another room may take its slot.
    pub fn release(&mut self, slot: Slot) {
        self.leases.remove(&slot);
    }

    /// Drops the requests that were not renewed in time.
    pub fn expire(&mut self, now: Time) {
        self.leases.retain(|_, leases| {
            leases.retain(|lease| now < lease.until);
            !leases.is_empty()
        });
    }
}
