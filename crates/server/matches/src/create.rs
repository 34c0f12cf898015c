//! Creates a match. [`Creation`] makes the decisions; this module checks the request, carries out
//! each step over the network, and loads the recorded turns if there are any.

pub mod disk_room;
mod introductions;

use crate::matches::Matches;
use crate::passes;
use crate::recorded::{Piece, Recorded};
use crate::saves::rpcs::EnsureUpgraded;
use crate::seed::Seed;
use crate::status::Inspect;
use disk_room::Checks;
use futures_util::future::{BoxFuture, join_all, pending};
use ironfield_core_control::admission::demand::{Demand, RequestId};
use ironfield_core_host::{
    Call, CellState, Creation, KnownCell, LABEL_BYTES_MAX, NewMatch, Recipient, Refusal, Reply,
    Step,
};
use ironfield_protocol::api::{CreateMatch, Created, MatchStatus, Phase, ProblemCode};
use ironfield_protocol::registration::Registration;
use ironfield_protocol::{CellId, Digest, PassGeneration, Seat, SeatSet, frame};
use ironfield_server_membership::{Stage, View};
use ironfield_server_rpc::leader::{AtCore, AtLeader, CoreResult, status_in, unexpected};
use ironfield_server_rpc::{Error, Result, Rpc};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::time::Duration;

/// What becomes of a match's loading once it has its recorded turns.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Loading {
    Ends,
    GoesOn,
}

/// When a match is made, if no earlier request has made it.
pub enum Making {
    Always,

    Never(Error),
}

/// Checks a request, and returns the match that it asks for, with no key.
pub fn new_match(request: &CreateMatch, log: Option<&Recorded>) -> Result<NewMatch> {
    let CreateMatch { spec, label, players, policy, cell, region, .. } = request.clone();
    spec.check().map_err(Error::bad_request)?;
    if label.len() > LABEL_BYTES_MAX {
        return Err(Error::bad_request(format_args!("`label` is over {LABEL_BYTES_MAX} bytes")));
    }
    let players = Registration::players_of(&players).map_err(Error::bad_request)?;
    let mut registration = Registration { players, policy, ..Registration::default() };
    if let Some(log) = log {
        log.heritage.pass_on(&mut registration).map_err(Error::bad_request)?;
    }
    registration.check(&spec).map_err(Error::bad_request)?;
    Ok(NewMatch { spec, label, registration, recorded: log.is_some(), key: None, cell, region })
}

impl Matches {
    /// Creates a match, or finds the one that an earlier request with the same `key` created. `log`
    /// holds the turns to start from, for a match that resumes a replay.
    pub async fn create(
        &self,
        key: Option<&[u8]>,
        request: CreateMatch,
        seed: Seed,
        log: Option<&Recorded>,
    ) -> Result<Created> {
        let mut wanted = new_match(&request, log)?;
        let lifetime = passes::lifetime(request.ticket_ttl_s)?;
        wanted.key = key
            .map(|key| (Digest::of(key), fingerprint(&request, &wanted.registration, seed, log)));
        wanted.spec.seed = seed.choose(wanted.spec.seed);
        let open = wanted.registration.open_seats();
        let status = self.run_creation(wanted, Making::Always).await?;
        let status = self.preload(status, log, Loading::Ends).await?;
        let first = log.map_or(&[][..], |it| &it.heritage.first_passes);
        self.with_first_passes(status, open, first, lifetime).await
    }

    /// Adds the first players' passes. A late retry must not hand one of them a pass for a seat that has
    /// since been reissued or removed.
    pub(crate) async fn with_first_passes(
        &self,
        status: MatchStatus,
        open: SeatSet,
        generations: &[PassGeneration],
        lifetime: Duration,
    ) -> Result<Created> {
        let first = |seat: Seat| (seat, generations.get(seat.index()).copied().unwrap_or_default());
        let seats = (SeatSet::all(status.spec.seats) - open).iter().map(first);
        let passes = self.seat_passes(&status, seats, lifetime).await?;
        Ok(Created { status, passes })
    }

    pub(crate) async fn run_creation(
        &self,
        wanted: NewMatch,
        making: Making,
    ) -> Result<MatchStatus> {
        match wanted.cell {
            Some(cell) => self.ensure_cell_exists(cell)?,
            None if wanted.key.is_some() => self.ensure_homes_of_keys_known()?,
            None if wanted.region.is_some() => self.ensure_cells_known()?,
            None => {}
        }
        let no_such_region = self.check_region(&wanted).await?;
        if wanted.key.is_some() && wanted.cell != Some(self.info.cell) {
            self.ensure_others_know_own_cell()?;
        }
        let (view, mut rng) = (self.membership.view(), fastrand::Rng::new());
        let known = self.known_cells(&view);
        let near = region_for(&wanted, &view, &known);
        let demand = Demand::Match { seats: wanted.spec.seats, turn_hz: wanted.spec.turn_hz };

        let mut admission =
            Admission { demand, decided: BTreeMap::new(), holding: Box::pin(pending()) };
        let (mut creation, mut step) = Creation::begin(wanted, &known, near, self.now(), &mut rng);
        // The cause of the latest refusal, if it did not come from a core. It tells a caller more.
        let mut failure = None;
        loop {
            let (cells, to, call) = match step {
                Step::Ask { after, cell, to, call } => {
                    if !after.is_zero() {
                        tokio::time::sleep(after).await;
                    }
                    (vec![cell], to, call)
                }
                Step::AskEach { cells, call } => (cells, Recipient::Leader, call),
                Step::Created(status) => return Ok(*status),
                Step::Archived(id) => return self.call_cell(id.cell(), &Inspect(id)).await,
                Step::Refused(refusal @ Refusal::Disbanded(id)) => {
                    return self.status_unless_gone(id).await?.ok_or(refusal.into());
                }
                Step::Refused(refusal) => {
                    let cause = failure.or(no_such_region.filter(|_| refusal == Refusal::Full));
                    return Err(cause.unwrap_or_else(|| refusal.into()));
                }
            };
            match (&making, &call) {
                (Making::Never(why), Call::Place) => return Err(why.clone()),
                (Making::Never(why), Call::Create { id, .. }) => {
                    return self.status_if_made(*id).await?.ok_or_else(|| why.clone());
                }
                _ => {}
            }
            // Only a new match is allocated, so a retry gets its match from a full cell too.
            if call == Call::Allocate
                && let Err(no_room) = admission.in_cell(self, cells[0]).await
            {
                let refusal =
                    if is_decision(&no_room) { Refusal::Full } else { Refusal::Unavailable };
                failure = Some(no_room);
                step = creation.on_answer(Err(refusal), self.now());
                continue;
            }
            if matches!(call, Call::Clear(..))
                && self.call_cell(cells[0], &EnsureUpgraded).await.is_err()
            {
                step = creation.on_answer(Err(Refusal::Unavailable), self.now());
                continue;
            }
            let request = Deliver { to, call };
            let answers = tokio::select! {
                biased;
                answers = join_all(cells.iter().map(|&cell| self.deliver(cell, &request))) => answers,
                never = &mut admission.holding => match never {},
            };
            failure = answers.iter().find_map(|answer| match answer {
                Ok(Ok(Reply::UnlistedCells(cells))) => cells.first().map(|&it| unknown_home(it)),
                answer => answer.as_ref().err().cloned(),
            });
            let answers = answers.into_iter().map(|it| it.unwrap_or(Err(Refusal::Unavailable)));
            step = creation.on_answers(answers.collect(), self.now());
        }
    }

    /// Checks the region that a request names. If all of its cells have left it, a retry may still find its
    /// match, and the error for any other request is returned.
    async fn check_region(&self, wanted: &NewMatch) -> Result<Option<Error>> {
        let Some(region) = &wanted.region else { return Ok(None) };
        if wanted.cell.is_some() {
            return Err(Error::bad_request("give a `region` or a `cell`, not both"));
        }
        let has_it = |view: &View| view.cells().iter().any(|&it| view.region(it) == Some(region));
        if has_it(&self.membership.view()) {
            return Ok(None);
        }
        let (refreshed, view) = (self.refresh_cells().await, self.membership.view());
        if has_it(&view) {
            return Ok(None);
        }
        let all = BTreeSet::from_iter(view.cells().into_iter().filter_map(|it| view.region(it)));
        let error = refreshed.err().unwrap_or(Error::bad_request(format_args!(
            "no cell is in that `region`; the regions are {:?}",
            Vec::from_iter(all)
        )));
        let had_it = view.cells().iter().any(|&it| view.regions(it).contains(region));
        if had_it { Ok(Some(error)) } else { Err(error) }
    }

    /// The cells that may hold a match or a key, and those that are retired.
    fn known_cells<'a>(&self, view: &'a View) -> Vec<KnownCell<'a>> {
        let describe = |id| {
            let state = match view.stage(id) {
                _ if view.is_retired(id) => CellState::Retired,
                Stage::Open if self.is_unreachable(view, id) => CellState::Unreachable,
                Stage::Open => CellState::Open,
                _ => CellState::Closed,
            };
            KnownCell { id, regions: view.regions(id), state }
        };
        view.cells_for_matches().into_iter().chain(view.retired_cells()).map(describe).collect()
    }

    async fn deliver(&self, cell: CellId, request: &Deliver) -> Result<CoreResult> {
        let answer = tokio::select! {
            biased;
            answer = self.call_cell(cell, request) => answer,
            error = self.until_unreachable(cell) => Err(error),
        };
        // A node on the way to the leader speaks an older format, so the leader cannot have had the call.
        if let (Call::Create { spec, .. }, Err(why)) = (&request.call, &answer)
            && spec.build.is_some()
            && why.code() == ProblemCode::Conflict
        {
            return Ok(Err(Refusal::NoEffect(format!(
                "no match can name a `build` until this node and every node of cell {cell} are upgraded"
            ))));
        }
        answer.map_err(|why| {
            let is_down = self.is_unreachable(&self.membership.view(), cell);
            let mut error = match request.call {
                Call::Create { .. } => return Error::unavailable(why),
                Call::FindKey(_) if !is_down => no_key_group(cell, &why),
                _ => Error::unavailable(format_args!(
                    "this request needs cell {cell}, and made no match: {why}"
                )),
            };
            error.0.unreachable_cell = Some(cell);
            error
        })
    }

    /// Sends the recorded turns that the match's leader does not have yet, a piece at a time.
    pub(crate) async fn preload(
        &self,
        mut status: MatchStatus,
        log: Option<&Recorded>,
        then: Loading,
    ) -> Result<MatchStatus> {
        let id = status.id;
        let Some(log) = log else { return Ok(status) };
        let (mut pieces, mut left, mut checks) =
            (log.pieces().await?, log.bytes, Checks::default());
        while status.room.phase == Phase::Loading {
            let (Piece { turns, end, is_last }, rest) = pieces.next().await?;
            pieces = rest;
            left = left.saturating_sub(turns.len() as u64);
            if is_last || status.room.turns < end {
                if checks.is_due(left) {
                    self.ensure_disk_room(&status, left + turns.len() as u64).await?;
                }
                let preload =
                    AtLeader(Call::Preload { id, turns, last: is_last && then == Loading::Ends });
                status = status_in(self.call_cell(id.cell(), &preload).await??)?;
            }
            if is_last {
                break;
            }
        }
        Ok(status)
    }
}

/// The region for a match that names none: that of its parent, if it has one, or else this node's.
fn region_for<'a>(wanted: &NewMatch, view: &'a View, known: &[KnownCell]) -> &'a str {
    let live = || known.iter().filter(|it| it.state != CellState::Retired);
    let of_parent =
        wanted.registration.parent.map(|it| view.region(it.id.cell()).unwrap_or_default());
    let of_parent = of_parent.filter(|&region| live().any(|it| it.region() == region));
    of_parent.or(view.region(view.me().info.cell)).unwrap_or_default()
}

fn unknown_home(cell: CellId) -> Error {
    Error::unavailable(format_args!(
        "cell {cell} may hold this Idempotency-Key, and is not known here so far; if that lasts, see \
         `ironfield admin health --all`"
    ))
}

fn no_key_group(cell: CellId, why: &Error) -> Error {
    Error::unavailable(format_args!(
        "cell {cell} cannot look up the Idempotency-Key: {why}. If the cell is new, it takes keys \
         once its two lowest-numbered hosts and all others but one have run: start the absent \
         hosts, or accept their loss with `ironfield admin accept-loss`"
    ))
}

/// The admission of one new match. Each cell decides once, however often allocation is retried.
struct Admission<'a> {
    demand: Demand,
    decided: BTreeMap<CellId, Result<()>>,
    /// Keeps the room that the match was last given.
    holding: BoxFuture<'a, Infallible>,
}

impl<'a> Admission<'a> {
    async fn in_cell(&mut self, node: &'a Matches, cell: CellId) -> Result<()> {
        if let Some(decision) = self.decided.get(&cell) {
            return decision.clone();
        }
        let decision = if *node.membership.view().stage(cell) == Stage::Open {
            node.admit(cell, self.demand, RequestId(fastrand::u64(..))).await
        } else {
            Err(Error::overloaded(format_args!("cell {cell} is closed to new matches")))
        };
        match &decision {
            Ok(()) => self.holding = Box::pin(node.keep_holding(cell, self.demand)),
            Err(error) if !is_decision(error) => return decision,
            Err(_) => {}
        }
        self.decided.entry(cell).or_insert(decision).clone()
    }
}

/// Whether a cell has refused a match, and has not merely failed to answer.
fn is_decision(error: &Error) -> bool {
    error.code() == ProblemCode::Overloaded
}

/// A digest of the request, which tells a retry from a different request with the same idempotency
/// key. It leaves out the lifetime of the tickets, which may differ between retries.
fn fingerprint(
    request: &CreateMatch,
    registration: &Registration,
    seed: Seed,
    log: Option<&Recorded>,
) -> Digest {
    let mut bytes = Vec::new();
    let last_piece = log.map(|log| &log.last_piece).filter(|piece| !piece.is_empty());
    frame::put_value(&mut bytes, &(&request.spec, seed, &request.label, request.cell, last_piece));
    // An older node, which may get the retry, finds no removed seat in a replay that has no turn.
    let removed = last_piece.map(|_| registration.removed).unwrap_or_default();
    let registration = Registration { removed, ..registration.clone() };
    request.spec.oldest_format().scope(|| frame::put_value(&mut bytes, &registration));
    request.region.iter().for_each(|region| frame::put_value(&mut bytes, region));
    Digest::of(&bytes)
}

/// One call of a [`Creation`], for a host of the cell that is asked.
#[derive(Clone, Serialize, Deserialize)]
pub struct Deliver {
    to: Recipient,
    call: Call,
}

impl Rpc for Deliver {
    const NAME: &str = "deliver";
    type Server = Matches;
    type Response = CoreResult;

    fn is_shown(&self) -> bool {
        matches!(self.call, Call::Create { .. })
    }

    fn falls_short(result: &CoreResult) -> bool {
        *result == Err(Refusal::Unavailable)
    }

    async fn handle(self, node: &Matches) -> Result<CoreResult> {
        if matches!(self.call, Call::Allocate) {
            node.ensure_listed()?;
        }
        if matches!(self.call, Call::Allocate | Call::Create { .. })
            && node.host()?.archive.is_removed()
        {
            return Err(Error::unavailable("this host has been removed from its cell"));
        }
        let host = match self.to {
            Recipient::Leader => {
                let result = AtLeader(self.call).handle(node).await?;
                if let Ok(Reply::UnlistedCells(cells)) = &result {
                    node.missed_cells.lock().unwrap().extend(cells);
                }
                return Ok(result);
            }
            Recipient::Any { attempt } => node.next_to_try(attempt as usize),
            Recipient::Host(id) => node.own_host(id).ok_or_else(unexpected)?,
        };
        // If that host does not answer, the creation works around it with a new placement.
        let result =
            node.call_core(&host, &AtCore(self.call)).await.unwrap_or(Err(Refusal::Unavailable));
        if let Ok(Reply::Id(id)) = result {
            node.leaders.remember(id.group(), host.id);
        }
        Ok(result)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_removal_in_a_lobby_leaves_the_fingerprint_that_an_older_node_computes() {
        let of = |removed| {
            let registration = Registration { removed, ..Registration::default() };
            fingerprint(&CreateMatch::default(), &registration, Seed::Given, None)
        };
        assert_eq!(of(SeatSet::all(1)), of(SeatSet::default()));
    }
}
