//! What the HTTP API says of forks, and of the snapshots that they start from.

use crate::client::SnapshotClaim;
use crate::{Link, MatchId, SeatSet, TurnNumber};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

/// The match that another was forked from, or one that was forked from it.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, JsonSchema,
)]
pub struct Relative {
    /// That match's id.
    pub id: MatchId,
    /// How many turns the two matches share.
    pub turns: TurnNumber,
}

/// The answer to `GET /v1/matches/{id}/forks`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Forks {
    /// The matches that were forked from this one, in the order of their ids.
    pub forks: Vec<Relative>,
}

/// A snapshot whose bytes are in the archive, and which still has its backing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct ArchivedSnapshot {
    /// The claim that won the vote.
    pub claim: SnapshotClaim,
    /// The link of the claim's turn.
    pub link: Link,
    /// The seats that back the claim.
    pub backers: SeatSet,
    /// The seats that count against it.
    pub against: SeatSet,
    /// Those that have vouched for another state, or been outvoted. A fork does not send them the snapshot.
    #[serde(default)]
    pub dissenters: SeatSet,
    /// The backers whose world may have come from an earlier snapshot, on others' word. A fork's referee does not blame them.
    #[serde(default)]
    #[cfg_attr(feature = "internal", serde(with = "crate::format::OptionalSince::<3>"))]
    #[schemars(with = "SeatSet")]
    pub second_hand: SeatSet,
}
