//! Assigns a seat, or puts the backend's own input in a turn.

use crate::matches::Matches;
use crate::officials::{at_leader, ensure_reached, token_of};
use crate::passes;
use ironfield_core_host::{Announcement, Order, Reply, Vacancy};
use ironfield_protocol::api::{
    AssignRequest, Assigned, InputRequest, InputSaved, MatchStatus, Phase,
};
use ironfield_protocol::{MatchId, Seat, TurnNumber};
use ironfield_server_rpc::leader::unexpected;
use ironfield_server_rpc::{Error, Result, Rpc};
use serde::{Deserialize, Serialize};

/// An [`Order::Announce`]. The answer is its turn and the match's status, once it is saved.
#[derive(Clone, Serialize, Deserialize)]
pub struct Announce(MatchId, Order);

impl Rpc for Announce {
    const NAME: &str = "announce";
    type Server = Matches;
    type Response = (TurnNumber, MatchStatus);

    fn is_shown(&self) -> bool {
        true
    }

    async fn handle(self, node: &Matches) -> Result<Self::Response> {
        match at_leader(node, self.0, self.1).await? {
            Reply::Announced(turn, status) => Ok((turn, *status)),
            _ => Err(unexpected()),
        }
    }
}

impl Matches {
    pub async fn assign(
        &self,
        id: MatchId,
        seat: Seat,
        key: Option<&[u8]>,
        request: AssignRequest,
    ) -> Result<Assigned> {
        let AssignRequest { player, data, ticket_ttl_s, pass_generation } = request;
        let lifetime = passes::lifetime(ticket_ttl_s)?;
        let data = from_hex("data", &data.unwrap_or_default())?;
        let before = self.status_past(id, &[Phase::Loading]).await?;
        let generation = ensure_reached(pass_generation, passes::generation(&before, seat))?;
        // The seat may be taken by an earlier try of this very request, which only the room can tell.
        let is_vacant = before.room.seats.get(seat.index()).is_some_and(|it| it.vacant);
        let vacancy = is_vacant.then_some(Vacancy { generation, turns: before.room.turns });
        let assignment = Announcement::Assignment { seat, player, data };
        let (turn, status) = self.announce(id, key, assignment, vacancy).await?;
        let issued = [(seat, passes::generation(&status, seat))];
        let pass = self.seat_passes(&status, issued, lifetime).await?.remove(0);
        Ok(Assigned { status, pass, turn })
    }

    pub async fn add_input(
        &self,
        id: MatchId,
        key: Option<&[u8]>,
        request: InputRequest,
    ) -> Result<InputSaved> {
        let input = Announcement::Input(from_hex("payload", &request.payload)?);
        self.status_past(id, &[Phase::Loading]).await?;
        self.announce(id, key, input, None).await.map(|(turn, _)| InputSaved { turn })
    }

    async fn announce(
        &self,
        id: MatchId,
        key: Option<&[u8]>,
        announcement: Announcement,
        vacancy: Option<Vacancy>,
    ) -> Result<(TurnNumber, MatchStatus)> {
        let key = token_of(key, &None);
        let order = Order::Announce { key, announcement, vacancy };
        let outcome = self.call_cell(self.cell_to_read(id), &Announce(id, order)).await;
        // The match now needs version 2 of the protocol, which its tickets should say.
        self.live_matches.lock().unwrap().forget(id);
        outcome
    }
}

fn from_hex(field: &str, text: &str) -> Result<Vec<u8>> {
    hex::decode(text)
        .map_err(|why| Error::bad_request(format_args!("`{field}` must be hexadecimal: {why}")))
}
