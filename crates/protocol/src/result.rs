//! The result of a match: who played, when, and what each seat says that the outcome was.
//!
//! The server never runs the game, so it cannot know who won. It records what the seats say, and
//! whether they say the same. `docs/backend/disputes.md` explains how a league settles a dispute.

use crate::{Occupant, PassGeneration, Seat, TurnNumber};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

/// What a match's status, the results feed and a replay say about how the match went.
///
/// The times are seconds since 1970, by the clock of the host that led the match at that moment.
// The order of the fields is part of a replay's layout.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "internal", derive(schemars::JsonSchema))]
#[serde(default)]
pub struct MatchResult {
    /// Whether the seats say the same. It is `None` until the match has ended.
    pub agreement: Option<Agreement>,
    /// When the match was created.
    pub created_unix_s: Option<u64>,
    /// When play began.
    pub started_unix_s: Option<u64>,
    /// When play stopped.
    pub ended_unix_s: Option<u64>,
    /// One entry for each seat, in order.
    pub seats: Vec<SeatResult>,
}

/// One seat's part of a [`MatchResult`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "internal", derive(schemars::JsonSchema))]
#[serde(default)]
pub struct SeatResult {
    /// The backend's id for the seat's player, if it gave one.
    #[cfg_attr(feature = "internal", schemars(transform = crate::api::schema::player_id))]
    pub player: Option<String>,
    /// Whether the match has started, and the seat's player has had time to come and has never been in play.
    pub no_show: bool,
    /// Whether the seat has said that the game is over.
    pub finished: bool,
    /// What the seat says that the outcome was.
    pub outcome: Option<Outcome>,
    /// Whether an official removed the seat from the match.
    pub removed: bool,
    /// How many times an official has revoked the seat's passes, by reissuing or removing it.
    pub pass_generation: PassGeneration,
    /// How many turns the match had when the seat gave its outcome. The outcome is true only if
    /// those turns decide the game.
    pub turns_at_outcome: Option<TurnNumber>,
    /// Whether the seat has no player until the backend assigns one.
    #[serde(with = "crate::occupant::added")]
    #[cfg_attr(feature = "internal", schemars(with = "bool"))]
    pub open: bool,
    /// If the seat has been assigned or has had a substitute, everybody who has had it, in order. The
    /// other fields are about the last of them, unless the seat is open.
    #[serde(with = "crate::occupant::added")]
    #[cfg_attr(feature = "internal", schemars(with = "Vec<Occupant>"))]
    pub occupants: Vec<Occupant>,
}

/// What a referee needs to know about a match, and can see in neither its turns nor its result. A replay of version 2 has it too.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "internal", derive(schemars::JsonSchema))]
#[serde(default)]
pub struct Remarks {
    /// For each occupant whose seat was reissued, that seat and how many turns the match had when it last
    /// was. Its hashes of those turns, since the seat was assigned, may be another player's.
    pub reissued_at: Vec<(Seat, TurnNumber)>,
    /// The snapshots that a player may have loaded on others' word alone. Before format 5, only an ended match lists them.
    #[serde(with = "crate::occupant::added")]
    #[cfg_attr(feature = "internal", schemars(with = "Vec<WonSnapshot>"))]
    pub snapshots: Vec<WonSnapshot>,
    /// What is kept of those for which that list had no room.
    #[cfg_attr(feature = "internal", serde(with = "crate::format::OptionalSince::<4>"))]
    #[cfg_attr(feature = "internal", schemars(with = "Option<Box<crate::UnlistedSnapshots>>"))]
    pub unlisted: Option<Box<crate::UnlistedSnapshots>>,
    /// In a match that began with another's turns, the snapshots that the other's players may have loaded.
    #[cfg_attr(feature = "internal", serde(with = "crate::format::OptionalSince::<5>"))]
    #[cfg_attr(feature = "internal", schemars(with = "Vec<WonSnapshot>"))]
    pub recorded_snapshots: Vec<WonSnapshot>,
}

/// A snapshot that has won its vote.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "internal", derive(schemars::JsonSchema))]
pub struct WonSnapshot {
    /// It is the state after this turn.
    pub turn: TurnNumber,
    /// That state's hash.
    pub hash: crate::StateHash,
    /// The seats that vouched for it, or that gave its hash if there is no `digest`.
    pub seats: crate::SeatSet,
    /// The digest of its bytes, which may be false though its hash is true. Older servers kept none.
    #[serde(default)]
    #[cfg_attr(feature = "internal", serde(with = "crate::format::OptionalSince::<3>"))]
    #[cfg_attr(feature = "internal", schemars(with = "Option<crate::Digest>"))]
    pub digest: Option<crate::Digest>,
}

/// Whether the seats of an ended match say the same. If several apply, the first one counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "internal", derive(schemars::JsonSchema))]
#[serde(rename_all = "snake_case")]
pub enum Agreement {
    /// Two seats that played gave different outcomes or final hashes. Or, with no no-show, a seat was outvoted or
    /// any two outcomes differ.
    Disagreed,
    /// Some seat was never in play, and no official had removed it.
    NoShow,
    /// At least two seats gave an outcome that no turn after `Ending` can have led to, and every
    /// seat that was in play at the end gave one too.
    Agreed,
    /// Nobody disputes anything, but too few seats gave an outcome, or some hashes were never compared.
    Unconfirmed,
}

/// A game's own description of how a match ended, such as the winner and the score.
///
/// The server only compares outcomes, so every honest player must produce the same bytes: "seat 1
/// won", and not "I won". It is a hexadecimal string in JSON.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
#[cfg_attr(feature = "internal", derive(schemars::JsonSchema))]
#[cfg_attr(feature = "internal", schemars(with = "String", extend("pattern" = "^([0-9a-f]{2})*$")))]
pub struct Outcome(pub Vec<u8>);

impl Serialize for Outcome {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        match to.is_human_readable() {
            true => to.serialize_str(&hex::encode(&self.0)),
            false => to.serialize_bytes(&self.0),
        }
    }
}

impl<'de> Deserialize<'de> for Outcome {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Outcome, D::Error> {
        match from.is_human_readable() {
            true => hex::decode(String::deserialize(from)?).map(Outcome).map_err(de::Error::custom),
            false => serde_bytes::deserialize(from).map(Outcome),
        }
    }
}
