//! A record is what one tick adds to a room: a frame of notes, then the turn if there is one.
//!
//! Notes are saved like turns, so they survive a failover, but no client is ever sent them: a seat
//! that could read another's hash could copy it. **The order of variants is the disk format.**

use crate::life::Roll;
use ironfield_protocol::client::SnapshotClaim;
use ironfield_protocol::format::Format;
use ironfield_protocol::{Seat, SeatSet, StateHash, TurnNumber, frame};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum Note {
    Filed(Filing),
    Vouched(Seat, SnapshotClaim),
    /// Every seat has voted on the snapshot of this turn, or has had ample time to.
    BallotClosed(TurnNumber),
    /// The oldest turn that may still be owed a flag. The next leader judges again from there.
    Unjudged(Option<TurnNumber>),
    Roll(Roll),
    /// This much more time went by with no turns, before the start or in a pause.
    Idled {
        ms: u32,
    },
}

/// What is kept for as long as the match, so that a report can be judged however late it comes.
///
/// Segments hold these with no format tag. So a later format may add a variant, but no field.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum Filing {
    Report { turn: TurnNumber, seat: Seat, hash: StateHash },
    Flagged { turn: TurnNumber, suspects: SeatSet },
}

impl Filing {
    pub fn turn(self) -> TurnNumber {
        match self {
            Filing::Report { turn, .. } | Filing::Flagged { turn, .. } => turn,
        }
    }
}

/// The values that were written to `bytes` one after another.
/// They were read once already, when their record was applied, so all are of a format of this build.
pub(crate) fn values<T: DeserializeOwned>(mut bytes: &[u8]) -> impl Iterator<Item = T> {
    std::iter::from_fn(move || Format::REHEARSAL.scope(|| frame::take_value(&mut bytes).ok()))
}

#[test]
fn layouts_are_as_recorded() {
    ironfield_layout_test::check("room", |layouts| {
        layouts.add::<Note>("note").add::<ironfield_protocol::turn::Item>("item of a turn");
    });
}
