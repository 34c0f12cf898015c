//! An official's orders: pause or resume a match, remove a player, or reissue a seat.

use crate::leader::{AtLeader, status_in};
use crate::matches::Inspect;
use crate::rpc::Rpc;
use crate::{Error, Node, Result, passes};
use ironfield_core_host::{Call, Order, Refusal};
use ironfield_protocol::api::{MatchStatus, ReissueRequest, Reissued};
use ironfield_protocol::{MatchId, PassGeneration, Seat};
use serde::{Deserialize, Serialize};

/// An order about a match. The answer is the match's status, once the order's effect is saved.
#[derive(Clone, Serialize, Deserialize)]
pub struct Officiate(pub MatchId, pub Order);

impl Rpc for Officiate {
    const NAME: &str = "officiate";
    type Response = MatchStatus;

    async fn handle(self, node: &Node) -> Result<MatchStatus> {
        let Officiate(id, order) = self;
        match AtLeader(Call::Officiate(id, order)).handle(node).await? {
            Ok(reply) => status_in(reply),
            // Its replicas have forgotten it, but the archive may still know that it is over.
            Err(Refusal::NoSuchMatch) => {
                Inspect(id).handle(node).await.and(Err(Refusal::Archived.into()))
            }
            Err(refusal) => Err(refusal.into()),
        }
    }
}

impl Node {
    pub(crate) async fn officiate(&self, id: MatchId, order: Order) -> Result<MatchStatus> {
        self.call_cell(id.cell(), &Officiate(id, order)).await
    }

    /// Revokes a seat's passes, and then issues one of the next generation.
    pub(crate) async fn reissue(
        &self,
        id: MatchId,
        seat: Seat,
        request: ReissueRequest,
    ) -> Result<Reissued> {
        let ReissueRequest { player, ticket_ttl_s } = request;
        let lifetime = passes::lifetime(ticket_ttl_s)?;
        let before = self.call_cell(id.cell(), &Inspect(id)).await?;
        let generation = PassGeneration(passes::generation(&before, seat).0.saturating_add(1));
        let order = Order::Reissue { seat, generation, player: player.clone() };
        let status = self.officiate(id, order).await?;
        let is_ours = passes::seat_result(&status, seat).is_some_and(|now| {
            now.pass_generation == generation
                && !now.removed
                && (player.is_none() || now.player == player)
        });
        if !is_ours {
            return Err(Error::conflict("another order about that seat came at the same time"));
        }
        let pass = self.seat_passes(&status, [(seat, generation)], lifetime).await?.remove(0);
        Ok(Reissued { status, pass })
    }
}
