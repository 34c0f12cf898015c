use crate::{EdgeAddress, MatchId, Seat};
use serde::{Deserialize, Serialize};

/// Everything that a game client needs in order to join a match. The matchmaker hands it to the
/// client unchanged.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "internal", derive(schemars::JsonSchema))]
pub struct Pass {
    /// The match that the pass is for.
    pub match_id: MatchId,
    /// The player's seat, or `None` for a spectator.
    pub seat: Option<Seat>,
    /// How many players had the seat before this one, if the server has said. Each assignment and each substitute adds one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub occupancy: Option<u32>,
    /// The secret that the client shows to an edge.
    pub ticket: String,
    /// The edges to try, best first. Any of them can serve the match.
    pub edges: Vec<EdgeAddress>,
    /// In a pass for a broadcast, which lists no edges, the URLs of the caches to try, best first.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub caches: Vec<String>,
}

impl Pass {
    /// The build of the game that the match needs, if it names one.
    pub fn build(&self) -> Option<&str> {
        crate::build::needed_by(&self.ticket)
    }
}
