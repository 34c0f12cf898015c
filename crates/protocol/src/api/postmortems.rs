//! What the HTTP API says of where a match's states diverged.

use crate::parts::Part;
use crate::turn::Divergence;
use crate::{Digest, SeatSet, StateHash, TurnNumber};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use std::cmp::Reverse;

/// A divergence of which the room collects evidence: each side's parts, and each side's state.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Postmortem {
    /// The turn after which the hashes differed. The parts are of this turn.
    pub turn: TurnNumber,
    /// The later turn that the states are of, if the room could ask for any.
    pub state_turn: Option<TurnNumber>,
    /// The largest few sides.
    pub sides: Vec<Side>,
}

/// The seats that gave one hash in a divergence.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Side {
    /// That hash.
    pub hash: StateHash,
    /// The seats whose first report it was.
    pub seats: SeatSet,
}

impl Side {
    /// The sides of a divergence, largest first.
    pub fn all_of(flag: &Divergence) -> Vec<Side> {
        let (mut sides, mut counted) = (Vec::<Side>::new(), SeatSet::EMPTY);
        for &(seat, hash) in &flag.hashes {
            match sides.iter_mut().find(|side| side.hash == hash) {
                _ if counted.contains(seat) => {}
                Some(side) => side.seats.insert(seat),
                None => sides.push(Side { hash, seats: SeatSet::from_iter([seat]) }),
            }
            counted.insert(seat);
        }
        sides.sort_by_key(|side| Reverse(side.seats.len()));
        sides
    }
}

/// A side's parts.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct SideParts {
    /// The seats that gave exactly these. No other list had more.
    pub seats: SeatSet,
    /// The parts, in the game's order.
    pub hashes: Vec<Part>,
}

/// A side's state, which can be downloaded.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct SideState {
    /// The seats of the side that had vouched for it when it was archived.
    pub seats: SeatSet,
    /// The game's hash of it.
    pub hash: StateHash,
    /// The BLAKE3 of its bytes.
    pub digest: Digest,
    /// How many bytes it has.
    pub len: u32,
}

/// One side of a [`DivergenceReport`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct SideReport {
    /// The side's hash.
    pub hash: StateHash,
    /// The seats that gave it.
    pub seats: SeatSet,
    /// Its parts, once they are in the archive.
    pub parts: Option<SideParts>,
    /// Its state, once that is in the archive.
    pub state: Option<SideState>,
}

/// The answer to `GET /v1/matches/{id}/divergences/{turn}`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct DivergenceReport {
    /// The turn after which the hashes differed. The parts are of this turn.
    pub turn: TurnNumber,
    /// The turn that the states are of, if the room asked for any.
    pub state_turn: Option<TurnNumber>,
    /// The first of `differing_parts`.
    pub first_differing_part: Option<String>,
    /// The parts that two sides hash differently, or that one lacks, in the order of the sides' lists.
    pub differing_parts: Vec<String>,
    /// The sides, largest first.
    pub sides: Vec<SideReport>,
}

impl DivergenceReport {
    /// Compares the sides that have given their parts.
    pub fn new(
        turn: TurnNumber,
        state_turn: Option<TurnNumber>,
        mut sides: Vec<SideReport>,
    ) -> DivergenceReport {
        sides.sort_by_key(|side| Reverse(side.seats.len()));
        let lists = || sides.iter().filter_map(|side| Some(&side.parts.as_ref()?.hashes));
        let mut differing_parts = Vec::new();
        for part in lists().flatten() {
            if !lists().all(|list| list.contains(part)) && !differing_parts.contains(&part.name) {
                differing_parts.push(part.name.clone());
            }
        }
        DivergenceReport {
            turn,
            state_turn,
            first_differing_part: differing_parts.first().cloned(),
            differing_parts,
            sides,
        }
    }
}
