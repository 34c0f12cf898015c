//! What the HTTP API says of where a match's states diverged.

use crate::parts::Part;
use crate::turn::Divergence;
use crate::{Digest, MatchResult, Seat, SeatSet, StateHash, TurnNumber};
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

/// The player who sent a seat's hash.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Sender {
    /// The seat.
    pub seat: Seat,
    /// The backend's id for the player, if it gave one.
    pub player: Option<String>,
}

/// Who sent the seats' first hashes for a flagged turn. The sender of a seat that is in neither list is not known.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct FlagSenders {
    /// The turn after which the hashes differed.
    pub turn: TurnNumber,
    /// The seats whose hash came from the player who had the seat in that turn.
    pub occupants: SeatSet,
    /// The players who took a seat later, and sent its hash as they caught up.
    pub substitutes: Vec<Sender>,
}

impl FlagSenders {
    /// The known senders of these `seats`, in a match that has this `result`.
    pub fn of(&self, seats: SeatSet, result: &MatchResult) -> Vec<Sender> {
        let occupant = |seat: Seat| {
            let said = result.seats.get(seat.index())?;
            let then = said.occupants.iter().rfind(|it| it.from_turn <= Some(self.turn));
            let player = if said.occupants.is_empty() { &said.player } else { &then?.player };
            Some(Sender { seat, player: player.clone() })
        };
        let sender = |seat| match self.occupants.contains(seat) {
            true => occupant(seat),
            false => self.substitutes.iter().find(|it| it.seat == seat).cloned(),
        };
        seats.iter().filter_map(sender).collect()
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
    /// The players who sent it, as far as the server has recorded that.
    #[serde(default)]
    pub senders: Vec<Sender>,
    /// Its parts, once they are in the archive.
    pub parts: Option<SideParts>,
    /// Its state, once that is in the archive.
    pub state: Option<SideState>,
}

/// The answer to `GET /v1/matches/{id}/divergences/{turn}`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct DivergenceReport {
    /// The turn after which the hashes differed.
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
