//! What is known of a match that was cut off, because it may have lost a saved turn.
//!
//! A cut-off is neither a turn nor a result. The match never closes another turn, and can go on only
//! as a new match, from the turns that were kept.

use crate::{Seat, TurnNumber};
use serde::{Deserialize, Serialize};

/// Where and why a match was cut off. It may have lost a saved turn, so it has stopped for good, with no result. To go
/// on, fork it.
// The order of the fields is part of what servers store.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "internal", derive(schemars::JsonSchema))]
pub struct CutOff {
    /// How many turns were kept. Players may have had more.
    pub turns: TurnNumber,
    /// Why the match could not go on.
    pub reason: CutOffReason,
    /// The seats that claimed to have had more turns than were kept. The server cannot check a claim.
    pub ahead: Vec<Seat>,
    /// The seats that came back at, or just before, the last turn that was kept.
    pub confirming: Vec<Seat>,
    /// Whether the match is so old that it may have had a result, which has since expired. If you have that
    /// result, it stands.
    #[serde(default)]
    #[cfg_attr(feature = "internal", serde(with = "crate::format::OptionalSince::<4>"))]
    #[cfg_attr(feature = "internal", schemars(with = "bool"))]
    pub may_have_had_result: bool,
}

/// Why a match was cut off.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "internal", derive(schemars::JsonSchema))]
#[serde(rename_all = "snake_case")]
pub enum CutOffReason {
    /// An operator gave up disks that may have held later turns.
    Sealed,
    /// While the match was held, a seat or a gateway had more turns than the hosts.
    Ahead,
    /// The match was held for ten minutes, and no seat confirmed its turns.
    Unconfirmed,
}
