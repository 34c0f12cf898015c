//! What a timeline's report needs to know of the match itself.

use ironfield_protocol::{MatchResult, MatchSpec, SeatResult, TurnNumber};
use serde::{Deserialize, Serialize};

/// A match's rate, times and players, when it had this many turns.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Roster {
    pub(super) turns: TurnNumber,
    pub(super) turn_hz: u8,
    pub(super) started_unix_s: Option<u64>,
    pub(super) ended_unix_s: Option<u64>,
    /// For each seat, all who have had it. An open seat has nobody.
    pub(super) seats: Vec<Vec<Member>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Member {
    pub player: Option<String>,
    pub no_show: bool,
}

impl Roster {
    pub fn new(spec: &MatchSpec, turns: TurnNumber, result: MatchResult) -> Roster {
        let members = |seat: SeatResult| {
            if seat.open {
                Vec::new()
            } else if seat.occupants.is_empty() {
                vec![Member { player: seat.player, no_show: seat.no_show }]
            } else {
                let occupants = seat.occupants.into_iter();
                occupants.map(|it| Member { player: it.player, no_show: it.no_show }).collect()
            }
        };
        Roster {
            turns,
            turn_hz: spec.turn_hz,
            started_unix_s: result.started_unix_s,
            ended_unix_s: result.ended_unix_s,
            seats: result.seats.into_iter().map(members).collect(),
        }
    }
}
