//! What a match may keep beside its replay, outside the hash chain.

use ironfield_protocol::{Seat, TurnNumber};
use serde::{Deserialize, Serialize};
use std::fmt;

/// Names one of a match's attachments. The archive never looks into their bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Attachment {
    /// How the seats' connections and the room fared.
    Network,
    /// The named hashes that the seats reported for the divergence at this turn.
    Parts(TurnNumber),
    /// The state that a seat uploaded for the divergence at this turn.
    State(TurnNumber, Seat),
}

impl Attachment {
    /// Reads what `Display` wrote.
    pub fn parse(text: &str) -> Option<Attachment> {
        Some(match Vec::from_iter(text.split('-'))[..] {
            ["network"] => Attachment::Network,
            ["parts", turn] => Attachment::Parts(turn.parse().ok()?),
            ["state", turn, seat] => Attachment::State(turn.parse().ok()?, seat.parse().ok()?),
            _ => return None,
        })
    }
}

impl fmt::Display for Attachment {
    fn fmt(&self, to: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Attachment::Network => write!(to, "network"),
            Attachment::Parts(turn) => write!(to, "parts-{turn}"),
            Attachment::State(turn, seat) => write!(to, "state-{turn}-{seat}"),
        }
    }
}
