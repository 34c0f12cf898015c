//! What a game must do, in order, to stay in step.

use ironfield_protocol::turn::Turn;
use ironfield_protocol::{MatchSpec, TurnNumber};

/// The first request is `Begin` or `Restore`. Either may come again, if a snapshot turns out to be
/// wrong: it replaces the world.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Request {
    /// Make the world from the match's seed and setup.
    Begin { spec: MatchSpec },
    /// Load the world as it was after `turn`, and answer with `restored`. No request comes until then.
    Restore { turn: TurnNumber, state: Vec<u8> },
    /// Advance the world by this turn.
    Play(SavedTurn),
    /// Answer with `report` and the world's hash.
    Hash { turn: TurnNumber },
    /// Answer with `save`, the world's hash and its bytes. Equal worlds must give equal bytes.
    Save { turn: TurnNumber },
}

/// A turn that a majority of the room's replicas has on disk.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SavedTurn(Box<[u8]>);

impl SavedTurn {
    pub(crate) fn new(turn: &Turn) -> SavedTurn {
        SavedTurn(turn.bytes().into())
    }

    pub fn turn(&self) -> Turn<'_> {
        Turn::parse(&self.0).expect("these bytes came from a parsed turn")
    }

    pub fn bytes(&self) -> &[u8] {
        &self.0
    }
}
