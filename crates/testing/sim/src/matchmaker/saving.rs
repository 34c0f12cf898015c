//! How far a suspension or a rewind has got, and the call that comes next.

use ironfield_core_host::{Call, SaveCall};
use ironfield_protocol::format::{Format, Needs};
use ironfield_protocol::{MatchId, TurnNumber};

/// How a match gets its fork.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Saving {
    Suspend,
    /// The match plays on, and the fork has this many of its turns.
    Rewind(TurnNumber),
}

impl Saving {
    pub(super) fn call(self, id: MatchId) -> Call {
        match self {
            Saving::Suspend => save_call(id, SaveCall::Suspend),
            Saving::Rewind(before) => save_call(id, SaveCall::ArchiveSnapshot { before }),
        }
    }
}

pub(super) fn save_call(id: MatchId, call: SaveCall) -> Call {
    Call::Save(Needs::met_by(Format::NEWEST).expect("this build speaks format 2"), id, call)
}
