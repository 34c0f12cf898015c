//! Issues passes. A pass is a signed ticket, and the list of edges at which to present it.

use crate::edge_list::edges;
use crate::matches::Inspect;
use crate::rpc::rendezvous;
use crate::{Error, Node, Result};
use futures_util::future::join_all;
use ironfield_protocol::api::{MatchStatus, Pass, PassRequest, Passes};
use ironfield_protocol::ticket::{Grant, Ticket};
use ironfield_protocol::{EdgeAddress, EdgeOrder, MatchId, PassGeneration, Seat, SeatResult};
use ironfield_server_membership::Member;
use ironfield_server_net::clock;
use std::collections::HashMap;
use std::sync::Mutex;
use std::time::Duration;

const LIFETIME_DEFAULT_S: u32 = 12 * 3600;
const LIFETIME_MAX_S: u32 = 7 * 24 * 3600;
const SPECTATORS_PER_REQUEST_MAX: u32 = 1000;

/// How many spectators of one match each edge should get. A larger audience overflows to the
/// gateways of other cells, because the match's own cell has its other matches to carry.
const SPECTATORS_PER_EDGE: u32 = 1000;

/// The limits on that overflow. Each edge thread that serves a match is one more feed for the
/// match's leader to write.
const OVERFLOW_CELLS_MAX: usize = 8;
const OVERFLOW_GATEWAYS_PER_CELL_MAX: usize = 4;

/// The most matches whose audiences one node keeps count of.
const AUDIENCES_MAX: usize = 65_536;

/// How many spectators' passes this node has issued for each match.
#[derive(Default)]
pub struct Audiences(Mutex<HashMap<MatchId, u32>>);

impl Audiences {
    /// Adds to a match's count, and returns the new count.
    fn grow(&self, id: MatchId, by: u32) -> u32 {
        let mut audiences = self.0.lock().unwrap();
        if audiences.len() >= AUDIENCES_MAX {
            // The counts are halved until half of the matches drop out. Only large audiences
            // matter, and they survive that.
            while audiences.len() >= AUDIENCES_MAX / 2 {
                audiences.values_mut().for_each(|count| *count /= 2);
                audiences.retain(|_, count| *count > 0);
            }
        }
        let count = audiences.entry(id).or_default();
        *count = count.saturating_add(by);
        *count
    }
}

/// Checks the `ticket_ttl_s` of a request, and fills in the default.
pub fn lifetime(ticket_ttl_s: Option<u32>) -> Result<Duration> {
    match ticket_ttl_s.unwrap_or(LIFETIME_DEFAULT_S) {
        seconds @ 1..=LIFETIME_MAX_S => Ok(Duration::from_secs(seconds.into())),
        _ => Err(Error::bad_request(format_args!(
            "`ticket_ttl_s` must be from 1 to {LIFETIME_MAX_S}"
        ))),
    }
}

/// A seat's part of a match's result. A status from an older server has none.
pub fn seat_result(status: &MatchStatus, seat: Seat) -> Option<&SeatResult> {
    status.result.as_ref()?.seats.get(seat.index())
}

/// The generation of a seat's valid passes.
pub fn generation(status: &MatchStatus, seat: Seat) -> PassGeneration {
    seat_result(status, seat).map(|it| it.pass_generation).unwrap_or_default()
}

impl Node {
    pub(crate) async fn passes(&self, id: MatchId, request: PassRequest) -> Result<Passes> {
        let lifetime = lifetime(request.ticket_ttl_s)?;
        if request.spectators > SPECTATORS_PER_REQUEST_MAX {
            let most = SPECTATORS_PER_REQUEST_MAX;
            return Err(Error::bad_request(format_args!("ask for {most} spectators at most")));
        }
        if request.seat.is_none() && request.spectators == 0 {
            return Err(Error::bad_request("ask for a `seat`, for `spectators`, or for both"));
        }
        let status = self.call_cell(id.cell(), &Inspect(id)).await?;
        if status.replicas.is_empty() {
            return Err(Error::conflict("the match has gone to the archive; fetch its replay"));
        }
        if request.seat.is_some_and(|seat| seat.0 >= status.spec.seats) {
            let seats = status.spec.seats;
            return Err(Error::bad_request(format_args!("the match has {seats} seats, from 0")));
        }
        if request.seat.and_then(|seat| seat_result(&status, seat)).is_some_and(|it| it.removed) {
            return Err(Error::conflict("an official has removed that seat from the match"));
        }
        let seat = request.seat.map(|seat| (seat, generation(&status, seat)));
        let mut passes = self.seat_passes(&status, seat, lifetime).await?;
        if request.spectators > 0 {
            let audience = self.audiences.grow(id, request.spectators).max(request.audience);
            passes.extend(self.view_passes(id, request.spectators, audience, lifetime).await?);
        }
        Ok(Passes { passes })
    }

    pub(crate) async fn seat_passes(
        &self,
        status: &MatchStatus,
        seats: impl IntoIterator<Item = (Seat, PassGeneration)>,
        lifetime: Duration,
    ) -> Result<Vec<Pass>> {
        let members = self.members_for_players_of(status).await?;
        let edges = edges(&members, status.leader, EdgeOrder::for_players_of(status.id));
        let pass = |(seat, generation)| {
            self.pass(status.id, Grant::Seat(seat), generation, lifetime, edges.clone())
        };
        Ok(seats.into_iter().map(pass).collect())
    }

    async fn view_passes(
        &self,
        id: MatchId,
        count: u32,
        audience: u32,
        lifetime: Duration,
    ) -> Result<Vec<Pass>> {
        let members = self.members(id.cell()).await?;
        let at_home = members.iter().filter(|member| member.status.serving).count();
        let wanted = (audience.div_ceil(SPECTATORS_PER_EDGE) as usize).saturating_sub(at_home);
        let overflow_gateways = self.overflow_gateways(id, wanted).await;
        let pass = |_| {
            // Many spectators on the leader's machine would slow the match, so that machine is not
            // preferred.
            let mut edges = edges(&members, None, EdgeOrder::drawn(fastrand::u128(..)));
            if let Some(gateway) =
                overflow_gateways.get(fastrand::usize(..(overflow_gateways.len() + at_home).max(1)))
            {
                edges.insert(0, gateway.clone());
            }
            let grant = Grant::View { serial: fastrand::u64(..) };
            self.pass(id, grant, PassGeneration::default(), lifetime, edges)
        };
        Ok((0..count).map(pass).collect())
    }

    /// Up to `wanted` gateways of other cells, to share a large audience. Every node picks the same
    /// ones for a match, so their number stays bounded.
    async fn overflow_gateways(&self, id: MatchId, wanted: usize) -> Vec<EdgeAddress> {
        if wanted == 0 {
            return Vec::new();
        }
        let mut cells = self.membership.view().cells();
        cells.retain(|&cell| cell != id.cell());
        cells.sort_by_cached_key(|cell| rendezvous(&id.0, &cell.0.to_be_bytes()));
        cells.truncate(wanted.div_ceil(OVERFLOW_GATEWAYS_PER_CELL_MAX).min(OVERFLOW_CELLS_MAX));
        let cells = join_all(cells.into_iter().map(|cell| self.members(cell))).await;
        let of_cell = |members: &[Member]| {
            let gateways =
                members.iter().filter(|m| m.status.serving && m.info.peer_address.is_none());
            let mut edges: Vec<_> = gateways.map(|member| member.info.edge.clone()).collect();
            edges.sort_by_cached_key(|edge| rendezvous(&id.0, &edge.node.0.to_be_bytes()));
            edges.into_iter().take(OVERFLOW_GATEWAYS_PER_CELL_MAX)
        };
        cells.iter().flatten().flat_map(|members| of_cell(members)).take(wanted).collect()
    }

    fn pass(
        &self,
        id: MatchId,
        grant: Grant,
        generation: PassGeneration,
        lifetime: Duration,
        edges: Vec<EdgeAddress>,
    ) -> Pass {
        let expires_unix_s = clock::unix_s() + lifetime.as_secs();
        let ticket = Ticket { match_id: id, grant, expires_unix_s, generation };
        let seat = match grant {
            Grant::Seat(seat) => Some(seat),
            Grant::View { .. } => None,
        };
        let ticket = self.keys.tickets().sign(&ticket);
        Pass { match_id: id, seat, ticket, edges }
    }
}
