//! The steps of creating a match, chosen so that a retry at any node gives the same match.
//!
//! The idempotency key is looked up first. If it is new, a match id is allocated, which costs
//! nothing if it is never used. The key is then tied to that id (see `idempotency`), and the match
//! is created under whichever id won the key. This module does no I/O and reads no clock: the HTTP
//! API and the simulator each carry out its [`Step`]s.

#[cfg(test)]
mod tests;

use crate::api::call::{Call, Refusal, Reply};
use crate::api::keys::{KeyRequest, OtherKeys};
use crate::group::idempotency;
use fastrand::Rng;
use ironfield_protocol::api::MatchStatus;
use ironfield_protocol::registration::Registration;
use ironfield_protocol::{CellId, Digest, MatchId, MatchSpec, NodeId, Time};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// How many cells are tried for a place. If so many are full, the whole cluster nearly is.
const CELLS_TRIED_MAX: usize = 8;

/// How long one cell gets to find a place. A failover takes 2 s at most, and two may follow each
/// other.
const CELL_TIMEOUT: Duration = Duration::from_secs(8);

/// No further cell is tried once allocation has taken this long.
const ALLOCATION_TIMEOUT: Duration = Duration::from_secs(16);

const RETRY_AFTER: Duration = Duration::from_millis(50);

/// How often a cell that says that it is full is asked again. The host that it chose may have
/// filled up since its last status, while others still have room.
const RETRIES_WHEN_FULL: u32 = 2;

/// How often a slow search for a key tells the key's home which cells need not be asked again. A new
/// cluster's first search asks every cell. This way its tries share that work, and an abandoned one
/// loses little.
const REPORT_SEARCH_EVERY: Duration = Duration::from_millis(500);

/// The match that a caller wants.
#[derive(Clone, Debug)]
pub struct NewMatch {
    pub spec: MatchSpec,
    pub label: String,
    pub registration: Registration,
    /// Whether recorded turns will be loaded into it.
    pub recorded: bool,
    /// The digests of the idempotency key and of the request's body.
    pub key: Option<(Digest, Digest)>,
    /// The cell that the caller named, which then holds both the match and its key.
    pub cell: Option<CellId>,
}

/// Which host of a cell a call is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Recipient {
    /// Any host will do. After the first attempt the driver should try different hosts, since one
    /// may be cut off.
    Any {
        attempt: u32,
    },
    Host(NodeId),
    /// The leader of the group that the call is about. The driver follows `NotLeader` hints, and
    /// waits out a failover.
    Leader,
}

/// What the driver must do next.
#[derive(Debug)]
#[expect(
    clippy::large_enum_variant,
    reason = "each step is carried out at once, and none is stored"
)]
pub enum Step {
    /// Wait for `after`, make the call, and pass the result to [`Creation::on_answer`]. No answer
    /// counts as [`Refusal::Unavailable`].
    Ask {
        after: Duration,
        cell: CellId,
        to: Recipient,
        call: Call,
    },
    /// Ask the registry afresh whether this cell is gone, and tell
    /// [`Creation::on_registry_answer`].
    ConfirmRetired(CellId),
    Created(Box<MatchStatus>),
    /// An earlier try created this match, and it has since gone to the archive.
    Archived(MatchId),
    /// The match was not created. After `Unavailable` or `Full` the caller may try again with the
    /// same key.
    Refused(Refusal),
}

/// The call whose answer a [`Creation`] is waiting for.
#[derive(Clone, Copy, Debug)]
enum Awaiting {
    /// Looking for a match that an earlier try made with this key. This comes first so that a retry
    /// needs no new place: it works in a full cell, and founds no group.
    FindEarlierMatch,
    Place,
    Allocate(NodeId),
    ClaimAtHome(MatchId),
    /// Asking whether `cell` has the key.
    FindKey {
        candidate: MatchId,
        cell: CellId,
    },
    ConfirmRetired {
        candidate: MatchId,
        cell: CellId,
    },
    /// Claiming the key in the match's own cell too, so that the key survives if its home cell is
    /// retired. `from` is the cell that tied the key to `id`.
    ClaimBesideMatch {
        id: MatchId,
        from: CellId,
    },
    /// Checking that `from` still answers. If it does, it cannot have retired before the claim
    /// beside the match was there to be found.
    ConfirmClaim {
        id: MatchId,
        from: CellId,
    },
    Create(MatchId),
}

/// One try at creating one match.
pub struct Creation {
    wanted: NewMatch,
    /// The cells in order of preference. If there is a key, the first is its home.
    cells: Vec<CellId>,
    awaiting: Awaiting,
    /// The index in `cells` of the cell that is being asked for a place.
    placing_in: usize,
    attempt: u32,
    began: Time,
    cell_began: Time,
    /// The cells to ask for the key before its home is asked again, and the answers so far.
    to_ask: Vec<CellId>,
    asked: BTreeMap<CellId, OtherKeys>,
    report_search_at: Time,
    retired: BTreeSet<CellId>,
}

impl Creation {
    /// Starts a try, and returns its first step. `cells` are all the cells that can take matches,
    /// and there must be at least one.
    pub fn begin(
        wanted: NewMatch,
        mut cells: Vec<CellId>,
        now: Time,
        rng: &mut Rng,
    ) -> (Creation, Step) {
        match (wanted.cell, wanted.key) {
            (Some(cell), _) => cells = vec![cell],
            (None, Some((key, _))) => cells.sort_by_cached_key(|&c| idempotency::rank(key, c)),
            (None, None) => rng.shuffle(&mut cells),
        }
        let awaiting =
            if wanted.key.is_some() { Awaiting::FindEarlierMatch } else { Awaiting::Place };
        let mut creation = Creation {
            wanted,
            cells,
            awaiting,
            placing_in: 0,
            attempt: 0,
            began: now,
            cell_began: now,
            to_ask: Vec::new(),
            asked: BTreeMap::new(),
            report_search_at: Time::NEVER,
            retired: BTreeSet::new(),
        };
        let step = creation.enter(awaiting);
        (creation, step)
    }

    pub fn on_answer(&mut self, answer: Result<Reply, Refusal>, now: Time) -> Step {
        use Awaiting::*;
        match (self.awaiting, answer) {
            (Place, Ok(Reply::Host(host))) => self.enter(Allocate(host)),
            (Allocate(_), Ok(Reply::Id(id))) => self.on_allocated(id),
            (Place | Allocate(_), Err(refusal)) => self.place_again(refusal, now),
            (ClaimAtHome(_) | FindEarlierMatch, Ok(Reply::Id(id))) => {
                self.on_key_tied(id, self.cells[0])
            }
            (FindEarlierMatch, Ok(_)) => {
                (self.began, self.cell_began) = (now, now);
                self.enter(Place)
            }

            (FindKey { cell, .. }, Ok(Reply::Id(id))) => self.on_key_tied(id, cell),
            (ClaimAtHome(candidate), Ok(Reply::AskFirst(cells))) => {
                (self.to_ask, self.report_search_at) = (cells, now + REPORT_SEARCH_EVERY);
                // Each key has its own order, so that tries ask different cells.
                let key = self.key_request().key;
                self.to_ask.sort_by_cached_key(|&cell| idempotency::rank(key, cell));
                self.ask_next_cell(candidate)
            }
            (FindKey { candidate, cell }, Ok(Reply::NoKey(others))) => {
                self.asked.insert(cell, others);
                if others == OtherKeys::HasNone && now >= self.report_search_at {
                    self.to_ask.clear();
                }
                self.ask_next_cell(candidate)
            }
            // This node's list of cells is out of date, unless the cell in question has retired.
            (FindKey { candidate, cell }, Err(Refusal::Unavailable)) => {
                self.enter(ConfirmRetired { candidate, cell })
            }
            (
                ClaimAtHome(candidate) | FindKey { candidate, .. },
                Ok(Reply::UnlistedCells(cells)),
            ) => match cells.first() {
                Some(&cell) => self.enter(ConfirmRetired { candidate, cell }),
                None => Step::Refused(Refusal::Unavailable),
            },
            (ClaimBesideMatch { from, .. }, Ok(Reply::Id(id))) if self.wanted.cell.is_none() => {
                self.enter(ConfirmClaim { id, from })
            }
            (ClaimBesideMatch { .. }, Ok(Reply::Id(id)))
            | (ConfirmClaim { id, .. }, Ok(Reply::Id(_))) => self.enter(Create(id)),

            (Create(_), Ok(Reply::Status(status))) => Step::Created(status),
            (Create(id), Err(Refusal::Archived)) => Step::Archived(id),
            (Create(id), Err(Refusal::NoSuchMatch)) => Step::Refused(Refusal::Disbanded(id)),
            // The caller must not get a final 404.
            (_, Err(Refusal::NoSuchMatch) | Ok(_)) => Step::Refused(Refusal::Unavailable),
            (_, Err(refusal)) => Step::Refused(refusal),
        }
    }

    /// Takes the answer to [`Step::ConfirmRetired`]. `is_retired` must be false if the registry did
    /// not answer.
    pub fn on_registry_answer(&mut self, is_retired: bool) -> Step {
        match self.awaiting {
            Awaiting::ConfirmRetired { candidate, cell }
                if is_retired && self.retired.insert(cell) =>
            {
                self.cells.retain(|&other| other != cell);
                // The answers so far took no account of keys that the retired cell left behind.
                self.asked.clear();
                self.enter(Awaiting::ClaimAtHome(candidate))
            }
            _ => Step::Refused(Refusal::Unavailable),
        }
    }

    fn on_allocated(&mut self, id: MatchId) -> Step {
        self.enter(match (self.wanted.key, self.wanted.cell) {
            (None, _) => Awaiting::Create(id),
            (Some(_), Some(from)) => Awaiting::ClaimBesideMatch { id, from },
            (Some(_), None) => Awaiting::ClaimAtHome(id),
        })
    }

    /// Goes on after the cell `from` has said that the key is tied to `id`.
    fn on_key_tied(&mut self, id: MatchId, from: CellId) -> Step {
        self.enter(if id.cell() == from {
            Awaiting::Create(id)
        } else {
            Awaiting::ClaimBesideMatch { id, from }
        })
    }

    /// Tries the same cell again if its refusal may pass, and otherwise the next cell.
    fn place_again(&mut self, refusal: Refusal, now: Time) -> Step {
        let may_pass = refusal != Refusal::Full || self.attempt < RETRIES_WHEN_FULL;
        let has_next = self.placing_in + 1 < self.cells.len().min(CELLS_TRIED_MAX);
        if may_pass && now - self.cell_began < CELL_TIMEOUT {
            self.attempt += 1;
        } else if has_next && now - self.began <= ALLOCATION_TIMEOUT {
            (self.placing_in, self.attempt, self.cell_began) = (self.placing_in + 1, 0, now);
        } else {
            return Step::Refused(refusal);
        }
        self.enter(Awaiting::Place)
    }

    fn ask_next_cell(&mut self, candidate: MatchId) -> Step {
        let next = self.to_ask.pop();
        self.enter(
            next.map_or(Awaiting::ClaimAtHome(candidate), |cell| Awaiting::FindKey {
                candidate,
                cell,
            }),
        )
    }

    /// Moves to the state `awaiting`, and returns the call to make in it.
    fn enter(&mut self, awaiting: Awaiting) -> Step {
        self.awaiting = awaiting;
        let ask = |cell, to, call| Step::Ask { after: Duration::ZERO, cell, to, call };
        match awaiting {
            Awaiting::Place => Step::Ask {
                after: if self.attempt == 0 { Duration::ZERO } else { RETRY_AFTER },
                cell: self.cells[self.placing_in],
                to: Recipient::Any { attempt: self.attempt },
                call: Call::Place,
            },
            Awaiting::Allocate(host) => {
                ask(self.cells[self.placing_in], Recipient::Host(host), Call::Allocate)
            }
            Awaiting::ClaimAtHome(candidate) => {
                let (asking, asked) = (self.key_request(), self.asked.clone());
                ask(asking.home, Recipient::Leader, Call::ClaimAtHome { asking, candidate, asked })
            }
            Awaiting::FindEarlierMatch => {
                ask(self.cells[0], Recipient::Leader, Call::FindKey(self.key_request()))
            }
            Awaiting::FindKey { cell, .. } | Awaiting::ConfirmClaim { from: cell, .. } => {
                ask(cell, Recipient::Leader, Call::FindKey(self.key_request()))
            }
            Awaiting::ConfirmRetired { cell, .. } => Step::ConfirmRetired(cell),
            Awaiting::ClaimBesideMatch { id: candidate, .. } => {
                let KeyRequest { key, request, .. } = self.key_request();
                ask(candidate.cell(), Recipient::Leader, Call::Claim { key, request, candidate })
            }
            Awaiting::Create(id) => {
                let NewMatch { spec, label, recorded, registration, .. } = self.wanted.clone();
                ask(
                    id.cell(),
                    Recipient::Leader,
                    Call::Create { id, spec, label, recorded, registration },
                )
            }
        }
    }

    fn key_request(&self) -> KeyRequest {
        let (key, request) = self.wanted.key.expect("only a request with a key claims one");
        let (cells, retired) = (self.cells.iter().copied().collect(), self.retired.clone());
        KeyRequest { key, request, home: self.cells[0], cells, retired }
    }
}
