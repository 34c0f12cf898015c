//! What a player may add to its messages without knowing whether the edge understands it.
//!
//! An edge closes the connection on a tag that it does not know, and a client cannot ask what an edge
//! knows before its `Hello`. So an aside travels as the piece of an `Upload` for a turn that no match
//! has. Every edge takes that, and one that does not know the aside ignores it.

use super::{Action, ClientMessage, Stall};
use crate::signal::Recipients;
use crate::{InputSeq, Link, StateHash, TurnNumber, frame};
use serde::{Deserialize, Serialize};

/// The turn of an `Upload` that carries an aside.
const ASIDE_TURN: TurnNumber = TurnNumber::MAX;

/// The date of a decision that answers no turn, as when a player leaves while the game is loading.
pub const NO_DATE: TurnNumber = TurnNumber::MAX;

/// A player's message that travels inside an `Upload`, so that an edge which does not know it ignores it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Aside<'a> {
    /// Says which of the seat's games this is: the one whose first `Welcome` had this `first_seq`. It
    /// answers that `Welcome`, and goes in one write with every later `Hello`, which then cannot take
    /// the seat from a game that was started since.
    Login(InputSeq),
    /// Dates the outcome or `Leave` that follows: the game had played this many turns when it decided
    /// on that, or else this is [`NO_DATE`]. An outcome or `Leave` without it is refused.
    Played(TurnNumber),
    /// The link of the last turn that the client has. It goes in one write with a `Hello` that resumes,
    /// so that a held match can tell whether its log has the same turns.
    Link(Link),
    /// A message for the players who now hold some seats. It is in no turn, and is never sent again.
    Signal {
        /// Those seats.
        to: Recipients,
        /// The message, which only the game understands.
        #[serde(with = "serde_bytes")]
        payload: &'a [u8],
    },
    /// Says that the game reports parts, so that this connection may be sent `PartsWanted`.
    HasParts,
    /// The answer to `PartsWanted`.
    Parts {
        /// The turn that was asked for.
        turn: TurnNumber,
        /// The hash of the whole state after it.
        hash: StateHash,
        /// An encoded list of [`Part`](crate::parts::Part)s.
        #[serde(with = "serde_bytes")]
        parts: &'a [u8],
    },
    /// Asks for `Pings`, and says that this client reports its own stalls.
    WantPings,
    /// Reports a stall.
    Stall(Stall),
    /// The game is now this many turns behind those that have come. A connection starts with 0.
    Lag(u16),
}

impl Aside<'_> {
    /// Appends this aside to `out`, as one frame.
    pub fn put(self, out: &mut Vec<u8>) {
        let mut bytes = Vec::new();
        frame::put_value(&mut bytes, &self);
        let upload = Action::Upload { turn: ASIDE_TURN, packed_len: 0, offset: 0, bytes: &bytes };
        frame::put(out, &ClientMessage::Act(upload));
    }

    /// The aside that `message` carries, if it has one that this build knows.
    pub fn of(message: ClientMessage) -> Option<Aside> {
        match message {
            ClientMessage::Act(Action::Upload { turn: ASIDE_TURN, bytes, .. }) => {
                frame::decode(bytes).ok()
            }
            _ => None,
        }
    }
}
