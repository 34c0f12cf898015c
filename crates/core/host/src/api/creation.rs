//! The steps of creating a match, chosen so that a retry at any node gives the same match.
//!
//! The idempotency key is looked up first. If it is new, a match id is allocated, which costs
//! nothing if it is never used. The key is then tied to that id in each cell of its order, from its
//! home down to the match's own (see `idempotency`), and the match is created under whichever id won.
//! This module does no I/O and reads no clock: the HTTP API and the simulator each carry out its [`Step`]s.

mod places;
#[cfg(test)]
mod tests;

use crate::api::call::{Call, Refusal, Reply};
use crate::api::keys::{KeyRequest, KnownCell, OtherKeys};
use crate::group::idempotency;
use fastrand::Rng;
use ironfield_protocol::api::MatchStatus;
use ironfield_protocol::registration::Registration;
use ironfield_protocol::{CellId, Digest, MatchId, MatchSpec, NodeId, Time};
use places::Places;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::time::Duration;

const RETRY_AFTER: Duration = Duration::from_millis(50);

/// Each round of a search asks this many times the cells of the one before. The first, which asks
/// one, nearly always settles it.
const SEARCH_GROWTH: usize = 8;

type Answer = Result<Reply, Refusal>;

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
    /// The region that the caller named, whose cells then hold both.
    pub region: Option<String>,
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
pub enum Step {
    /// Wait for `after`, make the call, and pass the result to [`Creation::on_answer`]. No answer
    /// counts as [`Refusal::Unavailable`].
    Ask {
        after: Duration,
        cell: CellId,
        to: Recipient,
        call: Call,
    },
    /// Make the call to the key groups of all these cells at once, and pass the results to
    /// [`Creation::on_answers`] in this order.
    AskEach {
        cells: Vec<CellId>,
        call: Call,
    },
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
    Search {
        next_width: usize,
    },
    /// Telling the key's home which cells the search has cleared, so that other searches need not ask them.
    Report {
        next_width: usize,
    },
    Place(CellId),
    Allocate,
    /// Tying the key to `id` in some cells of its order, of which the first has the index `from`.
    Tie {
        id: MatchId,
        from: usize,
    },
    Create(MatchId),
}

/// One try at creating one match.
pub struct Creation {
    wanted: NewMatch,
    asking: KeyRequest,
    /// The cells that may hold the key, with its home first.
    order: Vec<CellId>,
    /// Those that the search has yet to rule out, in that order.
    unsettled: Vec<CellId>,
    /// What the others have said of the keys that bypassed the home.
    asked: BTreeMap<CellId, OtherKeys>,
    has_reported: bool,
    places: Places,
    awaiting: Awaiting,
}

impl Creation {
    /// Starts a try, and returns its first step. A match that names neither a cell nor a region
    /// goes to the region `near`.
    pub fn begin(
        wanted: NewMatch,
        known: &[KnownCell],
        near: &str,
        now: Time,
        rng: &mut Rng,
    ) -> (Creation, Step) {
        let mut asking = KeyRequest::introducing(CellId(0), known, wanted.region.as_ref());
        let is_meant = |id| asking.cells.contains(&id) && wanted.cell.is_none_or(|it| it == id);
        let mut cells = Vec::from_iter(known.iter().filter(|it| is_meant(it.id)));
        match wanted.key {
            Some((key, request)) => {
                cells.sort_by_cached_key(|it| idempotency::rank(key, it.id));
                (asking.key, asking.request) = (key, request);
            }
            None => rng.shuffle(&mut cells),
        }
        let of_named_cell = wanted.cell.and(cells.first()).map(|it| it.region());
        let region = of_named_cell.or(wanted.region.as_deref()).unwrap_or(near);
        let places = Places::new(cells.iter().copied(), region, now);
        let order = Vec::from_iter(cells.iter().map(|it| it.id));
        asking.home = order.first().copied().unwrap_or_default();
        let unsettled = if wanted.key.is_some() { order.clone() } else { Vec::new() };
        let (asked, awaiting) = (BTreeMap::new(), Awaiting::Allocate);
        let mut creation = Creation {
            wanted,
            asking,
            order,
            unsettled,
            asked,
            has_reported: false,
            places,
            awaiting,
        };
        let step = creation.search(1, 1, now);
        (creation, step)
    }

    pub fn on_answer(&mut self, answer: Answer, now: Time) -> Step {
        self.on_answers(vec![answer], now)
    }

    pub fn on_answers(&mut self, mut answers: Vec<Answer>, now: Time) -> Step {
        use Awaiting::*;
        match self.awaiting {
            Search { next_width } => self.on_searched(answers, next_width, now),
            // Whatever the answer, the home is searched again, for what others have reported meanwhile.
            Report { next_width } => {
                self.unsettled.insert(0, self.asking.home);
                self.search(1, next_width, now)
            }
            Tie { id, from } => self.on_tied(answers, id, from),
            awaiting => match (awaiting, answers.remove(0)) {
                (Place(cell), Ok(Reply::Host(host))) => {
                    self.awaiting = Allocate;
                    let (after, to) = (Duration::ZERO, Recipient::Host(host));
                    Step::Ask { after, cell, to, call: Call::Allocate }
                }
                (Allocate, Ok(Reply::Id(id))) if self.wanted.key.is_some() => self.tie(id, 0),
                (Allocate, Ok(Reply::Id(id))) => self.create(id),
                (Place(_) | Allocate, Err(refusal)) => {
                    self.places.on_refusal(&refusal, now);
                    self.place(refusal)
                }
                (Create(_), Ok(Reply::Status(status))) => Step::Created(status),
                (Create(id), Err(Refusal::Archived)) => Step::Archived(id),
                (Create(id), Err(Refusal::NoSuchMatch)) => Step::Refused(Refusal::Disbanded(id)),
                (_, answer) => refused(answer),
            },
        }
    }

    /// Asks the first `width` unsettled cells for the key, or goes on if there is none.
    fn search(&mut self, width: usize, next_width: usize, now: Time) -> Step {
        if self.unsettled.is_empty() {
            self.places.began = now;
            return self.place(Refusal::Full);
        }
        self.awaiting = Awaiting::Search { next_width };
        let cells = &self.unsettled[..width.min(self.unsettled.len())];
        ask_leaders(cells, Call::FindKey(self.asking.clone()))
    }

    fn on_searched(&mut self, answers: Vec<Answer>, width: usize, now: Time) -> Step {
        let mut failures = Vec::new();
        let is_at_home = self.unsettled.first() == Some(&self.asking.home);
        let unasked = self.unsettled.len() - answers.len();
        for (cell, answer) in self.unsettled.clone().into_iter().zip(answers) {
            match answer {
                Ok(Reply::Id(id)) if id.cell() == cell => return self.create(id),
                Ok(Reply::Id(id)) => return self.tie(id, 0),
                Err(Refusal::KeyReused) => return Step::Refused(Refusal::KeyReused),
                // A key that is further down, in a cell that this one has cleared, would be here too.
                Ok(Reply::NoKey(others, cleared)) => {
                    self.asked.insert(cell, others);
                    let above = self.order.split(|&it| it == cell).next().unwrap_or_default();
                    let is_ruled_out =
                        |it| it == cell || cleared.contains(&it) && !above.contains(&it);
                    self.unsettled.retain(|&it| !is_ruled_out(it));
                }
                // The other cells do not matter to a key that names its own.
                Ok(Reply::UnlistedCells(_)) if self.wanted.cell.is_some() => self.unsettled.clear(),
                answer => failures.push((cell, answer)),
            }
        }
        match failures.into_iter().find(|(cell, _)| self.unsettled.contains(cell)) {
            Some((_, answer)) => refused(answer),
            // Other searches are under way, so the next cell has probably cleared the rest.
            None if is_at_home && self.unsettled.len() < unasked => {
                self.search(1, SEARCH_GROWTH, now)
            }
            None => {
                self.report(width).unwrap_or_else(|| self.search(width, width * SEARCH_GROWTH, now))
            }
        }
    }

    /// Shares what the search has found, before its first round of many cells.
    fn report(&mut self, next_width: usize) -> Option<Step> {
        if self.has_reported || next_width.min(self.unsettled.len()) <= SEARCH_GROWTH {
            return None;
        }
        let have_none = self.asked.iter().filter(|(_, others)| **others == OtherKeys::HasNone);
        let have_none = have_none.map(|(&cell, _)| cell).collect();
        let call = Call::Clear(self.asking.clone(), have_none);
        (self.has_reported, self.awaiting) = (true, Awaiting::Report { next_width });
        Some(ask_leaders(&[self.asking.home], call))
    }

    fn place(&mut self, otherwise: Refusal) -> Step {
        let Some(cell) = self.places.first() else { return Step::Refused(otherwise) };
        self.awaiting = Awaiting::Place(cell);
        let attempt = self.places.attempt;
        let after = if attempt == 0 { Duration::ZERO } else { RETRY_AFTER };
        Step::Ask { after, cell, to: Recipient::Any { attempt }, call: Call::Place }
    }

    /// Ties the key to `id`, beginning with the cell of its order that has the index `from`. The home
    /// comes first and the match's own cell last. Those between are asked at once.
    fn tie(&mut self, id: MatchId, from: usize) -> Step {
        let Some(own) = self.order.iter().position(|&cell| cell == id.cell()) else {
            let is_gone = self.asking.retired.contains(&id.cell());
            return Step::Refused(if is_gone {
                Refusal::Disbanded(id)
            } else {
                Refusal::Unavailable
            });
        };
        if from > own {
            return self.create(id);
        }
        self.awaiting = Awaiting::Tie { id, from };
        let cells = &self.order[from..if from == 0 { 1 } else { own.max(from + 1) }];
        let (asking, candidate) = (self.asking.clone(), id);
        if self.wanted.cell.is_some() {
            let KeyRequest { key, request, .. } = asking;
            return ask_leaders(cells, Call::Claim { key, request, candidate });
        }
        let mut asked =
            BTreeMap::from_iter(self.order.iter().map(|&it| (it, OtherKeys::MayHaveSome)));
        asked.extend(self.asked.iter().filter(|_| from == 0));
        ask_leaders(cells, Call::ClaimAtHome { asking, candidate, asked })
    }

    fn on_tied(&mut self, answers: Vec<Answer>, id: MatchId, mut next: usize) -> Step {
        for answer in answers {
            next += 1;
            match answer {
                Ok(Reply::Id(winner)) if winner == id => {}
                Ok(Reply::Id(winner)) => return self.tie(winner, next),
                answer => return refused(answer),
            }
        }
        self.tie(id, next)
    }

    fn create(&mut self, id: MatchId) -> Step {
        self.awaiting = Awaiting::Create(id);
        let NewMatch { spec, label, recorded, registration, .. } = self.wanted.clone();
        ask_leaders(&[id.cell()], Call::Create { id, spec, label, recorded, registration })
    }
}

fn ask_leaders(cells: &[CellId], call: Call) -> Step {
    match *cells {
        [cell] => Step::Ask { after: Duration::ZERO, cell, to: Recipient::Leader, call },
        _ => Step::AskEach { cells: cells.into(), call },
    }
}

fn refused(answer: Answer) -> Step {
    Step::Refused(match answer {
        // The caller must not get a final 404.
        Err(Refusal::NoSuchMatch) | Ok(_) => Refusal::Unavailable,
        Err(refusal) => refusal,
    })
}
