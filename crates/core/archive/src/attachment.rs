//! What a match may keep beside its replay, outside the hash chain.

use ironfield_protocol::{Digest, StateHash, TurnNumber};
use serde::{Deserialize, Serialize};
use std::fmt;

/// Names one of a match's attachments. The archive never looks into their bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Attachment {
    /// How the seats' connections and the room fared.
    Network,
    /// The parts of the side that had this hash in the divergence at this turn, as JSON.
    Parts(TurnNumber, StateHash),
    /// Which state that side vouched for, as JSON.
    Claim(TurnNumber, StateHash),
    /// The state whose digest begins with these 64 bits, as an LZ4 block.
    State(u64),
}

impl Attachment {
    pub fn state(digest: Digest) -> Attachment {
        Attachment::State(u64::from_be_bytes(digest.0.as_chunks().0[0]))
    }

    /// Reads what `Display` wrote.
    pub fn parse(text: &str) -> Option<Attachment> {
        Some(match Vec::from_iter(text.split('-'))[..] {
            ["network"] => Attachment::Network,
            ["parts", turn, side] => Attachment::Parts(turn.parse().ok()?, side.parse().ok()?),
            ["claim", turn, side] => Attachment::Claim(turn.parse().ok()?, side.parse().ok()?),
            ["state", digest] => Attachment::State(u64::from_str_radix(digest, 16).ok()?),
            _ => return None,
        })
    }
}

impl fmt::Display for Attachment {
    fn fmt(&self, to: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Attachment::Network => write!(to, "network"),
            Attachment::Parts(turn, side) => write!(to, "parts-{turn}-{side}"),
            Attachment::Claim(turn, side) => write!(to, "claim-{turn}-{side}"),
            Attachment::State(digest) => write!(to, "state-{digest:016x}"),
        }
    }
}
