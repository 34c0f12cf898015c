//! An official's orders: pause or resume a match, remove a player, or reissue a seat, or end the
//! match.
//!
//! A call between nodes may arrive twice, and one copy long after the other was answered. So the node
//! that takes a request first reads the match's status, and names that state in the order. It refuses
//! an order that is too early by itself: once sent, a copy could arrive when it no longer is.

use crate::matches::Matches;
use crate::passes;
use crate::status::{End, Inspect, unless_cut_off};
use ironfield_core_host::{Call, Order, OrderError, Refusal, Reply};
use ironfield_protocol::api::{
    EndPauseRequest, MatchStatus, PauseRequest, Phase, ReissueRequest, Reissued, RemoveRequest,
};
use ironfield_protocol::{Digest, MatchId, PassGeneration, Seat, frame};
use ironfield_server_rpc::leader::{AtLeader, status_in};
use ironfield_server_rpc::{Error, Result, Rpc};
use serde::{Deserialize, Serialize};

/// An order about a match. The answer is the match's status, once the order's effect is saved.
#[derive(Clone, Serialize, Deserialize)]
pub struct Officiate(pub MatchId, pub Order);

impl Rpc for Officiate {
    const NAME: &str = "officiate";
    type Server = Matches;
    type Response = MatchStatus;

    fn is_shown(&self) -> bool {
        true
    }

    async fn handle(self, node: &Matches) -> Result<MatchStatus> {
        status_in(at_leader(node, self.0, self.1).await?)
    }
}

/// Gives an order to the leader of its match, which is in this node's cell.
pub async fn at_leader(node: &Matches, id: MatchId, order: Order) -> Result<Reply> {
    match AtLeader(Call::Officiate(id, order)).handle(node).await? {
        // Its replicas have forgotten it, but the archive may still know that it is over.
        Err(Refusal::NoSuchMatch | Refusal::NoTrace(_) | Refusal::Sealed | Refusal::MayBeLost) => {
            Inspect(id).handle(node).await.and(Err(Refusal::Archived.into()))
        }
        answer => Ok(answer?),
    }
}

impl Matches {
    pub async fn start_now(&self, id: MatchId) -> Result<MatchStatus> {
        self.status_past(id, &[Phase::Loading]).await?;
        self.officiate(id, Order::Start).await
    }

    pub async fn pause(&self, id: MatchId, request: PauseRequest) -> Result<MatchStatus> {
        let after = self.pause_orders(id, request.pause_orders).await?;
        self.officiate(id, Order::Pause { limit_s: request.limit_s, after }).await
    }

    pub async fn end_pause(&self, id: MatchId, request: EndPauseRequest) -> Result<MatchStatus> {
        let after = self.pause_orders(id, request.pause_orders).await?;
        self.officiate(id, Order::Resume { after }).await
    }

    pub async fn remove_seat(
        &self,
        id: MatchId,
        seat: Seat,
        request: RemoveRequest,
    ) -> Result<MatchStatus> {
        let generation = self.pass_generation(id, seat, request.pass_generation).await?;
        self.officiate(id, Order::Remove(seat, generation)).await
    }

    /// Revokes a seat's passes, and then issues one of the next generation. A request with the same
    /// idempotency `key`, generation and player counts as a copy of this one.
    pub async fn reissue(
        &self,
        id: MatchId,
        seat: Seat,
        key: Option<&[u8]>,
        request: ReissueRequest,
    ) -> Result<Reissued> {
        let ReissueRequest { player, ticket_ttl_s, pass_generation } = request;
        let lifetime = passes::lifetime(ticket_ttl_s)?;
        let before = self.pass_generation(id, seat, pass_generation).await?;
        let generation = PassGeneration(before.0.saturating_add(1));
        let token = token_of(key, &player);
        let order = Order::Reissue { seat, generation, player, token };
        let status = self.officiate(id, order).await?;
        if passes::generation(&status, seat) != generation {
            return Err(Error::conflict("another command about that seat came at the same time"));
        }
        let pass = self.seat_passes(&status, [(seat, generation)], lifetime).await?.remove(0);
        Ok(Reissued { status, pass })
    }

    pub async fn end(&self, id: MatchId) -> Result<MatchStatus> {
        if self.status_past(id, &[]).await?.room.phase == Phase::Loading {
            return Err(Error::conflict("the match is still loading"));
        }
        self.call_cell(self.cell_to_read(id), &End(id)).await.and_then(unless_cut_off)
    }

    async fn officiate(&self, id: MatchId, order: Order) -> Result<MatchStatus> {
        self.call_cell(self.cell_to_read(id), &Officiate(id, order)).await.and_then(unless_cut_off)
    }

    /// The count that an order to pause or resume must name: the caller's, or else the present one.
    async fn pause_orders(&self, id: MatchId, given: Option<u32>) -> Result<u32> {
        let status = self.status_past(id, &[Phase::Loading, Phase::Waiting]).await?;
        ensure_reached(given, status.room.pause_orders)
    }

    /// The same for an order about a seat.
    async fn pass_generation(
        &self,
        id: MatchId,
        seat: Seat,
        given: Option<PassGeneration>,
    ) -> Result<PassGeneration> {
        let status = self.status_past(id, &[Phase::Loading]).await?;
        ensure_reached(given, passes::generation(&status, seat))
    }

    /// The status of a match that is past the phases in which an order would be too early.
    pub(crate) async fn status_past(
        &self,
        id: MatchId,
        too_early: &[Phase],
    ) -> Result<MatchStatus> {
        let status =
            self.call_cell(self.cell_to_read(id), &Inspect(id)).await.and_then(unless_cut_off)?;
        if too_early.contains(&status.room.phase) {
            return Err(Error::conflict(OrderError::NotStarted));
        }
        Ok(status)
    }
}

/// What tells the copies of a request from all others. Without a `key`, only this node can make a copy.
pub fn token_of(key: Option<&[u8]>, player: &Option<String>) -> u64 {
    let Some(key) = key else { return fastrand::u64(1..) };
    let mut bytes = Vec::new();
    frame::put_value(&mut bytes, &(key, player));
    let Digest(digest) = Digest::of(&bytes);
    u64::from_le_bytes(std::array::from_fn(|at| digest[at])).max(1)
}

/// The caller's count if it gave one, or else the present one. The match must have reached it.
pub fn ensure_reached<T: Copy + Ord>(given: Option<T>, present: T) -> Result<T> {
    if given > Some(present) {
        return Err(Error::conflict("the match has not had as many orders as this one names"));
    }
    Ok(given.unwrap_or(present))
}
