//! Creates a match, so that a retry at any host gives the same match.
//!
//! An id is allocated first and costs nothing if it is never used. The idempotency key is then tied
//! to it in the key's home cell, which every host computes alike, and whichever id won is created.

use crate::leader::{AtCore, AtLeader, status_in, unexpected};
use crate::matches::Inspect;
use crate::question::{PATIENCE, Question, rendezvous};
use crate::recorded::{Piece, Recorded};
use crate::seed::Seed;
use crate::{Error, Node, Result, passes};
use ironfield_protocol::api::{CreateMatch, Created, MatchStatus, Phase, ProblemCode};
use ironfield_protocol::{CellId, Digest, MatchId, Seat, frame};
use ironfield_replica::{Call, LABEL_BYTES_MAX, Refusal, Reply};
use serde::{Deserialize, Serialize};
use std::time::{Duration, Instant};

/// If this many cells are full, so is the cluster, near enough.
const CELLS_TRIED_MAX: usize = 8;

impl Node {
    pub(crate) async fn create(
        &self,
        key: Option<&[u8]>,
        mut request: CreateMatch,
        seed: Seed,
        log: Option<Recorded>,
    ) -> Result<Created> {
        request.spec.check().map_err(Error::bad_request)?;
        if request.label.len() > LABEL_BYTES_MAX {
            return Err(Error::bad_request(format_args!(
                "`label` is over {LABEL_BYTES_MAX} bytes"
            )));
        }
        let lifetime = passes::lifetime(request.ticket_ttl_s)?;
        let key = key.map(Digest::of);
        if key.is_some() && request.cell.is_none() {
            self.ensure_cells_known()?;
        }
        let cells = request.cell.map_or_else(|| self.cells_in_order_for(key), |cell| vec![cell]);
        let mut id = self.allocate(&cells).await?;
        if let Some(key) = key {
            let claim =
                Call::Claim { key, request: fingerprint(&request, seed, &log), candidate: id };
            let Reply::Id(winner) = self.ask_cell(cells[0], &AtLeader(claim)).await?? else {
                return Err(unexpected());
            };
            id = winner;
        }
        request.spec.seed = seed.choose(request.spec.seed);
        let status = self.found(id, request, log).await?;
        let seats = (0..status.spec.seats).map(Seat);
        let passes = self.seat_passes(&status, seats, lifetime).await?;
        Ok(Created { status, passes })
    }

    /// The first is the key's home.
    fn cells_in_order_for(&self, key: Option<Digest>) -> Vec<CellId> {
        let mut cells = self.registry.read(|directory| {
            let (mut cells, own) = (directory.cells(), self.info.cell);
            // A cell that is still too small to be published is no candidate for the others either.
            // Its size tells: the others may have seen it published though this node has yet to.
            if cells.len() > 1 && directory.contacts(own).is_none() && !directory.is_cell_grown() {
                cells.retain(|&cell| cell != own);
            }
            cells
        });
        match key {
            Some(key) => cells.sort_by_cached_key(|cell| rendezvous(&key.0, &cell.0.to_be_bytes())),
            None => fastrand::shuffle(&mut cells),
        }
        cells.truncate(CELLS_TRIED_MAX);
        cells
    }

    async fn allocate(&self, cells: &[CellId]) -> Result<MatchId> {
        let deadline = Instant::now() + 2 * PATIENCE;
        let mut result = self.ask_cell(cells[0], &Allocate).await;
        for &cell in &cells[1..] {
            if result.is_ok() || Instant::now() > deadline {
                break;
            }
            result = self.ask_cell(cell, &Allocate).await;
        }
        result
    }

    async fn found(
        &self,
        id: MatchId,
        request: CreateMatch,
        log: Option<Recorded>,
    ) -> Result<MatchStatus> {
        let (spec, label, recorded) = (request.spec, request.label, log.is_some());
        let create = AtLeader(Call::Create { id, spec, label, recorded });
        let mut status = match self.ask_cell(id.cell(), &create).await? {
            Err(Refusal::Archived) => return self.ask_cell(id.cell(), &Inspect(id)).await,
            // Its group was given up before it had a match. Only a keyless retry can get a new id.
            Err(Refusal::NoSuchMatch) => return Err(Error::unavailable("the group has gone")),
            verdict => status_in(verdict?)?,
        };
        let Some(log) = log else { return Ok(status) };
        let mut pieces = log.pieces().await?;
        while status.room.phase == Phase::Loading
            && let Some((Piece { turns, end, is_last }, rest)) = pieces.next().await?
        {
            pieces = rest;
            if is_last || status.room.turns < end {
                let preload = AtLeader(Call::Preload { id, turns, last: is_last });
                status = status_in(self.ask_cell(id.cell(), &preload).await??)?;
            }
        }
        Ok(status)
    }
}

/// Tells a retry from a different request. A ticket's lifetime may differ between retries.
fn fingerprint(request: &CreateMatch, seed: Seed, log: &Option<Recorded>) -> Digest {
    let mut bytes = Vec::new();
    let last_piece = log.as_ref().map(|log| &log.last_piece);
    frame::put_value(&mut bytes, &(&request.spec, seed, &request.label, request.cell, last_piece));
    Digest::of(&bytes)
}

/// An unused id, in a group of the host that should lead the cell's next match.
#[derive(Clone, Serialize, Deserialize)]
pub struct Allocate;

impl Question for Allocate {
    const NAME: &str = "allocate";
    type Answer = MatchId;

    async fn answer(self, node: &Node) -> Result<MatchId> {
        let deadline = Instant::now() + PATIENCE;
        let mut attempt = 0;
        loop {
            match allocate_once(node, attempt).await {
                Err(error) if Instant::now() < deadline && is_passing(&error, attempt) => {}
                result => return result,
            }
            attempt += 1;
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    }
}

/// One host may have filled up since it last said how full it was.
fn is_passing(error: &Error, attempt: usize) -> bool {
    error.code() == ProblemCode::Unavailable
        || error.code() == ProblemCode::Overloaded && attempt < 2
}

async fn allocate_once(node: &Node, attempt: usize) -> Result<MatchId> {
    let Reply::Host(id) = node.ask(&node.next_to_try(attempt), &AtCore(Call::Place)).await?? else {
        return Err(unexpected());
    };
    let host = node.own_host(id).ok_or_else(unexpected)?;
    let Reply::Id(id) = node.ask(&host, &AtCore(Call::Allocate)).await?? else {
        return Err(unexpected());
    };
    node.leaders.remember(id.group(), host.id);
    Ok(id)
}
