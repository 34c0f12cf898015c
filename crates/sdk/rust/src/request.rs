//! The requests through which the SDK drives a game.

use ironfield_protocol::short_bytes::ShortBytes;
use ironfield_protocol::turn::Turn;
use ironfield_protocol::{MatchSpec, TurnNumber};

/// Something that the game must do to stay in sync. Requests must be carried out in order.
///
/// The first request is `Begin` or `Restore`. Either may come again if the world turns out to be
/// wrong, and then replaces it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Request {
    /// Make the world from the match's seed and setup.
    Begin {
        /// The match's settings.
        spec: MatchSpec,
    },
    /// Load the world from a snapshot, and answer with `restored`. No request comes until then.
    Restore {
        /// The last turn that the saved world had played.
        turn: TurnNumber,
        /// The bytes that another player's game saved.
        state: Vec<u8>,
    },
    /// Advance the world by this turn.
    Play(SavedTurn),
    /// Answer with `report` and the world's hash.
    Hash {
        /// The turn that the world has just played.
        turn: TurnNumber,
    },
    /// Answer with `save`, the world's hash and its bytes. Equal worlds must give equal bytes.
    Save {
        /// The turn that the world has just played.
        turn: TurnNumber,
    },
}

/// A turn that a majority of the room's replicas has on disk.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SavedTurn(ShortBytes<SHORT_TURN_BYTES>);

/// Most turns are no longer than this, and so need no allocation.
const SHORT_TURN_BYTES: usize = 94;

impl SavedTurn {
    pub(crate) fn new(turn: &Turn) -> SavedTurn {
        SavedTurn(turn.bytes().into())
    }

    /// The turn's number, inputs and events.
    pub fn turn(&self) -> Turn<'_> {
        Turn::parse(self.bytes()).expect("these bytes came from a parsed turn")
    }

    /// The turn's encoded bytes, which are the same for every client.
    pub fn bytes(&self) -> &[u8] {
        &self.0
    }
}
