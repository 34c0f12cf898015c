//! Saved turns for edges that do not hear the group's leader.
//!
//! Only a [`Group`](crate::group::Group) has relays, so a recovering replica gives nothing (P19), and
//! they draw only on what it has applied, so every turn is saved (P1). A follower hears of that
//! with the leader's next append or heartbeat: a relayed turn is up to 120 ms late.

use crate::EdgeId;
use crate::context::Context;
use crate::group::command::Slot;
use crate::group::state::{SavedTurn, State};
use crate::leader::{FEEDS_PER_ROOM_MAX, turns_in_memory};
use ironfield_protocol::limits::TURN_BYTES_MAX;
use ironfield_protocol::turn::Turn;
use ironfield_protocol::upstream::{FeedId, RELAY_LEASE, ToEdge};
use ironfield_protocol::{MatchId, Time, TurnNumber};
use std::collections::BTreeMap;

/// One edge's wish for one room's turns.
pub struct RelayRequest {
    pub edge: EdgeId,
    pub feed: FeedId,
    pub from: TurnNumber,
}

struct Lease {
    request: RelayRequest,
    until: Time,
}

#[derive(Default)]
pub struct Relays {
    leases: BTreeMap<Slot, Vec<Lease>>,
}

impl Relays {
    /// Sends the turns that are here already, and notes the wish for those to come.
    pub fn grant(&mut self, request: RelayRequest, room: MatchId, state: &State, cx: &mut Context) {
        let Ok((slot, hosted)) = state.find(room) else { return };
        let (leases, until) = (self.leases.entry(slot).or_default(), cx.now + RELAY_LEASE);
        // An edge has one feed for a room, so a wish with another id replaces the last.
        leases.retain(|old| old.request.edge != request.edge || old.request.feed == request.feed);
        if let Some(lease) = leases.iter_mut().find(|lease| lease.request.edge == request.edge) {
            lease.until = until;
        } else if leases.len() < FEEDS_PER_ROOM_MAX
            && let Some(missed) = turns_in_memory(&hosted.history, request.from, TURN_BYTES_MAX)
        {
            for bytes in missed {
                cx.out.edge(request.edge, &ToEdge::Relayed { feed: request.feed, bytes });
            }
            leases.push(Lease { request, until });
        }
    }

    pub fn publish(&self, slot: Slot, turn: &SavedTurn, cx: &mut Context) {
        let Some(leases) = self.leases.get(&slot) else { return };
        let Ok(number) = Turn::parse(turn.bytes()).map(|turn| turn.number()) else { return };
        for Lease { request, .. } in leases {
            // A replica that is catching up has much to apply that the edge has had.
            if number >= request.from && cx.feeds.is_open(request.edge) {
                cx.out.edge(
                    request.edge,
                    &ToEdge::Relayed { feed: request.feed, bytes: turn.bytes() },
                );
            }
        }
    }

    /// The room has gone, and another may take its slot.
    pub fn release(&mut self, slot: Slot) {
        self.leases.remove(&slot);
    }

    pub fn expire(&mut self, now: Time) {
        self.leases.retain(|_, leases| {
            leases.retain(|lease| now < lease.until);
            !leases.is_empty()
        });
    }
}
