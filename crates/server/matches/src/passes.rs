//! Issues passes. A pass is a signed ticket, and the list of edges at which to present it.

use crate::matches::Matches;
use crate::overflow::{Sharing, cells_to_ask};
use crate::status::{Inspect, status_after, unless_cut_off};
use futures_util::future::join_all;
use ironfield_core_control::admission::demand::{RequestId, Watched};
use ironfield_core_control::edge_list::edges;
use ironfield_core_control::live_matches::Watchable;
use ironfield_core_host::{Call, OrderError};
use ironfield_protocol::api::{MatchStatus, Pass, PassRequest, Passes, Phase};
use ironfield_protocol::api::{
    SPECTATORS_PER_REQUEST_MAX, TICKET_TTL_DEFAULT_S, TICKET_TTL_MAX_S, schema,
};
use ironfield_protocol::format::Needs;
use ironfield_protocol::ticket::{Grant, Ticket};
use ironfield_protocol::{EdgeAddress, EdgeOrder, MatchId, PassGeneration, Seat, SeatResult};
use ironfield_server_membership::Stage;
use ironfield_server_net::clock;
use ironfield_server_rpc::{Error, Result};
use schemars::JsonSchema;
use serde::Deserialize;
use std::collections::BTreeSet;
use std::sync::Mutex;
use std::time::Duration;
use tokio::time::timeout;

const CACHES_MAX: usize = 16;
const CACHE_URL_BYTES_MAX: usize = 1024;

/// Another cell that takes longer than this to admit spectators gets none of them.
const OVERFLOW_TIMEOUT: Duration = Duration::from_secs(1);

/// The body of `POST /v1/matches/{id}/broadcast`.
#[derive(Default, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
#[schemars(!default)]
pub struct BroadcastRequest {
    /// The URLs of the caches in front of the API, best first.
    #[schemars(length(min = 1, max = CACHES_MAX), inner(length(max = CACHE_URL_BYTES_MAX)))]
    caches: Vec<String>,
    /// The pass lasts for between three quarters of this many seconds and all of them.
    #[schemars(transform = schema::ticket_ttl)]
    ticket_ttl_s: Option<u32>,
}

/// Checks the `ticket_ttl_s` of a request, and fills in the default.
pub fn lifetime(ticket_ttl_s: Option<u32>) -> Result<Duration> {
    match ticket_ttl_s.unwrap_or(TICKET_TTL_DEFAULT_S) {
        seconds @ 1..=TICKET_TTL_MAX_S => Ok(Duration::from_secs(seconds.into())),
        _ => Err(Error::bad_request(format_args!(
            "`ticket_ttl_s` must be from 1 to {TICKET_TTL_MAX_S}"
        ))),
    }
}

/// Checks a cache's URL, and spells it so that a path can follow.
fn cache_url(text: &str) -> Result<String> {
    let is_usable = |url: &reqwest::Url| {
        ["http", "https"].contains(&url.scheme())
            && url.as_str().len() <= CACHE_URL_BYTES_MAX
            && !url.authority().contains('@')
            && url.query().or(url.fragment()).is_none()
    };
    let url = text.parse().ok().filter(is_usable).ok_or_else(|| {
        Error::bad_request(format_args!(
            "each of `caches` must be a URL like https://cdn.example.com, of up to {CACHE_URL_BYTES_MAX} \
             bytes, with no login, query or fragment"
        ))
    })?;
    Ok(url.as_str().trim_end_matches('/').to_owned())
}

/// A seat's part of a match's result. A status from an older server has none.
pub fn seat_result(status: &MatchStatus, seat: Seat) -> Option<&SeatResult> {
    status.result.as_ref()?.seats.get(seat.index())
}

/// The generation of a seat's valid passes.
pub fn generation(status: &MatchStatus, seat: Seat) -> PassGeneration {
    seat_result(status, seat).map(|it| it.pass_generation).unwrap_or_default()
}

fn ensure_on_replicas(status: &MatchStatus) -> Result<()> {
    if status.replicas.is_empty() {
        return Err(Error::conflict("the match has gone to the archive; fetch its replay"));
    }
    Ok(())
}

/// The generation of a new pass for a seat, or the reason why it can have none.
fn valid_generation(status: &MatchStatus, seat: Seat) -> Result<PassGeneration> {
    // After a power cut, the player would pass for proof that backups have undone the loading.
    if status.room.phase == Phase::Loading {
        return Err(Error::conflict("the match is still loading"));
    }
    ensure_on_replicas(status)?;
    let seats = status.spec.seats;
    match seat_result(status, seat) {
        _ if seat.0 >= seats => {
            Err(Error::bad_request(format_args!("`seat`: the match has {seats} seats, from 0")))
        }
        Some(it) if it.removed => {
            Err(Error::conflict("an official has removed that seat from the match"))
        }
        Some(it) if it.open => Err(Error::conflict(OrderError::SeatOpen(seat))),
        _ => Ok(generation(status, seat)),
    }
}

impl Matches {
    pub async fn passes(&self, id: MatchId, request: PassRequest) -> Result<Passes> {
        let lifetime = lifetime(request.ticket_ttl_s)?;
        if request.spectators > SPECTATORS_PER_REQUEST_MAX {
            let most = SPECTATORS_PER_REQUEST_MAX;
            return Err(Error::bad_request(format_args!("ask for {most} `spectators` at most")));
        }
        if request.seat.is_none() && request.spectators == 0 {
            return Err(Error::bad_request("ask for a `seat`, for `spectators`, or for both"));
        }
        let (mut passes, watchable) = match request.seat {
            Some(seat) => {
                let status = self
                    .call_cell(self.cell_to_read(id), &Inspect(id))
                    .await
                    .and_then(unless_cut_off)?;
                let seats = [(seat, valid_generation(&status, seat)?)];
                (self.seat_passes(&status, seats, lifetime).await?, Watchable::of(&status))
            }
            None => (Vec::new(), self.watchable(id).await?),
        };
        if request.spectators > 0 {
            let issued = self.audiences.of(id).saturating_add(request.spectators);
            let audience = issued.max(request.audience);
            passes.extend(
                self.view_passes(&watchable, request.spectators, audience, lifetime).await?,
            );
            self.audiences.grow(id, request.spectators);
        }
        Ok(Passes { passes })
    }

    /// Fails unless the match takes spectators. Its leader is asked only if that is not known here.
    async fn watchable(&self, id: MatchId) -> Result<Watchable> {
        let (asked_at, view, cell) = (self.now(), self.membership.view(), self.cell_to_read(id));
        if let Some(watchable) = self.live_matches.lock().unwrap().get(asked_at, &view, id) {
            return Ok(watchable);
        }
        let status = match Needs::met_by(self.membership.versions().in_use()) {
            Some(needs) if self.is_host_of(cell) => {
                status_after(self, id, Call::Peek(needs, id)).await?
            }
            _ => self.call_cell(cell, &Inspect(id)).await?,
        };
        let status = unless_cut_off(status)?;
        ensure_on_replicas(&status)?;
        self.live_matches.lock().unwrap().on_status(asked_at, &view, &status);
        Ok(Watchable::of(&status))
    }

    /// The one pass for all viewers of a match's broadcast.
    pub async fn broadcast_pass(
        &self,
        match_id: MatchId,
        request: BroadcastRequest,
    ) -> Result<Pass> {
        let lifetime = lifetime(request.ticket_ttl_s)?;
        if !(1..=CACHES_MAX).contains(&request.caches.len()) {
            return Err(Error::bad_request(format_args!(
                "`caches` must list 1 to {CACHES_MAX} URLs at which viewers reach this API through a cache"
            )));
        }
        let caches = request.caches.iter().map(|it| cache_url(it)).collect::<Result<_>>()?;
        let status = self.call_cell(self.cell_to_read(match_id), &Inspect(match_id)).await?;
        let (keys, build, now) =
            (self.keys.tickets(), status.spec.build.as_deref(), clock::unix_s());
        let ticket = ironfield_core_origin::ticket(&keys, match_id, build, now, lifetime);
        Ok(Pass { match_id, seat: None, occupancy: None, ticket, edges: vec![], caches })
    }

    pub(crate) async fn seat_passes(
        &self,
        status: &MatchStatus,
        seats: impl IntoIterator<Item = (Seat, PassGeneration)>,
        lifetime: Duration,
    ) -> Result<Vec<Pass>> {
        let members = self.members_for_players_of(status).await?;
        let edges = edges(&members, status.leader, EdgeOrder::for_players_of(status.id));
        let watchable = Watchable::of(status);
        let pass = |(seat, generation)| {
            let present = seat_result(status, seat).filter(|it| it.pass_generation == generation);
            let occupancy = present.map(|it| it.occupants.len().saturating_sub(1) as u32);
            let pass =
                self.pass(&watchable, Grant::Seat(seat), generation, lifetime, edges.clone());
            Pass { seat: Some(seat), occupancy, ..pass }
        };
        Ok(seats.into_iter().map(pass).collect())
    }

    async fn view_passes(
        &self,
        watchable: &Watchable,
        count: u32,
        audience: u32,
        lifetime: Duration,
    ) -> Result<Vec<Pass>> {
        let &Watchable { id, packets_per_s, .. } = watchable;
        let members = self.members(self.cell_to_read(id)).await?;
        let others = {
            let view = self.membership.view();
            let mut cells = view.cells();
            cells.retain(|&it| {
                *view.stage(it) == Stage::Open
                    && view.region(it) == view.region(id.cell())
                    && !self.is_unreachable(&view, it)
            });
            cells_to_ask(id, cells, &members, audience)
        };
        self.wanted_cells.want(&others).await;
        let cached = |cell| self.membership.view().members_of_other_cell(cell);
        let others: Vec<_> = others.into_iter().filter_map(cached).collect();
        let mut sharing = Sharing::new(id, &members, &others, audience);
        let (request, asked) = (RequestId(fastrand::u64(..)), Mutex::new(BTreeSet::new()));
        let watched = Watched { id, packets_per_s, lifetime_s: lifetime.as_secs() as u32 };
        let admit = async |cell, count| {
            asked.lock().unwrap().insert(cell);
            let decision = self.admit_spectators(cell, count, watched, request);
            if cell == id.cell() {
                return decision.await;
            }
            timeout(OVERFLOW_TIMEOUT, decision).await.map_err(Error::unavailable)?
        };
        let pass = |edges| {
            let grant = Grant::View { serial: fastrand::u64(..) };
            self.pass(watchable, grant, PassGeneration::default(), lifetime, edges)
        };
        let placed = sharing.place(count, admit).await;
        if placed.is_err() {
            let asked = asked.into_inner().unwrap().into_iter();
            join_all(asked.map(|cell| self.release(cell, request))).await;
        }
        let placed = placed.map_err(|why| {
            Error::overloaded(format_args!(
                "{why}. Any number can watch in chunks through a cache: POST /v1/matches/{id}/broadcast"
            ))
        });
        Ok(placed?.into_iter().map(pass).collect())
    }

    fn pass(
        &self,
        &Watchable { id: match_id, ref build, needs_version_2, .. }: &Watchable,
        grant: Grant,
        generation: PassGeneration,
        lifetime: Duration,
        edges: Vec<EdgeAddress>,
    ) -> Pass {
        let expires_unix_s = clock::unix_s() + lifetime.as_secs();
        let ticket = Ticket { match_id, grant, expires_unix_s, generation };
        let ticket = self.keys.tickets().sign_for(&ticket, needs_version_2, build.as_deref());
        Pass { match_id, seat: None, occupancy: None, ticket, edges, caches: vec![] }
    }
}
