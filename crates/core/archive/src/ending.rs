//! Picks the one way in which a match counts as having ended, among all that the archive has of it.
//!
//! Each replica of a sealed group stores the turns that it knows to be committed, and so does a rescue. So a match can
//! have cut-offs of several lengths, and a result besides. All of them are true, and none is ever replaced. Only
//! statuses count: a replay is stored first, and its writer may never get to its status.

use crate::name::Name;
use ironfield_protocol::api::MatchStatus;
use ironfield_protocol::{MatchId, TurnNumber};

/// The greater of two prevails.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Ending {
    CutOff(TurnNumber),
    Result,
}

impl Ending {
    /// That of a match which has these objects.
    pub fn among(stored: &[Name]) -> Option<Ending> {
        let ending = |name: &Name| match *name {
            Name::Status(_) => Some(Ending::Result),
            Name::CutOffStatus(_, turns) => Some(Ending::CutOff(turns)),
            _ => None,
        };
        stored.iter().filter_map(ending).max()
    }

    /// That of a status which is over.
    pub fn of(status: &MatchStatus) -> Ending {
        status.cut_off.as_ref().map_or(Ending::Result, |it| Ending::CutOff(it.turns))
    }

    /// The names of its replay and of its status.
    pub fn names(self, id: MatchId) -> [Name; 2] {
        match self {
            Ending::CutOff(turns) => Name::of_cut_off(id, turns),
            Ending::Result => [Name::Replay(id), Name::Status(id)],
        }
    }

    /// The replay that is served with it. If a cut-off's own turns are lost, that is the longest prefix of them which is
    /// `stored`. No prefix may pass for a result's replay.
    pub fn replay(self, id: MatchId, stored: &[Name]) -> Option<Name> {
        let Ending::CutOff(kept) = self else { return Some(Name::Replay(id)) };
        let is_part = |name: &Name| matches!(*name, Name::Prefix(_, turns) if turns <= kept);
        stored.iter().copied().filter(is_part).max()
    }
}
