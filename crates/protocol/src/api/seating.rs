//! The bodies of the requests that assign a seat, or put the backend's own input in a turn.

use super::{Created, MatchStatus, schema};
use crate::{Pass, PassGeneration, Seat, TurnNumber};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

/// The body of `POST /v1/matches/{id}/seats/{seat}/assign`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct AssignRequest {
    /// The id of the new player. A match that names its players needs one.
    #[schemars(transform = schema::player_id)]
    pub player: Option<String>,
    /// Up to 1,024 bytes that every client gets with `Assigned`, in hexadecimal.
    #[schemars(transform = schema::game_bytes)]
    pub data: Option<String>,
    /// For how many seconds the new pass can be used to connect.
    #[schemars(transform = schema::ticket_ttl)]
    pub ticket_ttl_s: Option<u32>,
    /// If this is given, the order is carried out only while the result shows the same for the seat.
    pub pass_generation: Option<PassGeneration>,
}

/// The answer to an [`AssignRequest`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Assigned {
    /// The match, with the seat's earlier passes revoked.
    pub status: MatchStatus,
    /// The new player's pass.
    pub pass: Pass,
    /// The turn that holds `Assigned`, or will.
    pub turn: TurnNumber,
}

/// The body of `POST /v1/matches/{id}/inputs`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct InputRequest {
    /// Up to 1,024 bytes that every client gets with `BackendInput`, in hexadecimal.
    #[schemars(transform = schema::game_bytes)]
    pub payload: String,
}

/// The answer to an [`InputRequest`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct InputSaved {
    /// The turn that holds the input, or will.
    pub turn: TurnNumber,
}

/// [`Created`] as JSON has it. An open seat's pass is `null`, so that each other is at its seat's index.
#[derive(Serialize, Deserialize, JsonSchema)]
#[schemars(inline)]
pub(super) struct CreatedInJson {
    status: MatchStatus,
    /// One for each seat, in order. An open seat's is `None`.
    passes: Vec<Option<Pass>>,
}

impl From<Created> for CreatedInJson {
    fn from(Created { status, passes }: Created) -> CreatedInJson {
        let mut issued = passes.into_iter().peekable();
        let pass_of = |seat| issued.next_if(|pass| pass.seat == Some(Seat(seat)));
        CreatedInJson { passes: (0..status.spec.seats).map(pass_of).collect(), status }
    }
}

impl From<CreatedInJson> for Created {
    fn from(CreatedInJson { status, passes }: CreatedInJson) -> Created {
        Created { status, passes: passes.into_iter().flatten().collect() }
    }
}
