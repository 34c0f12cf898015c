//! Chooses among what the archive has of one match: its result, or else its longest cut-off.
//!
//! Each replica of a sealed group stores the turns that it knows to be committed, whenever it turns up. So a
//! match can have prefixes of several lengths, and a result besides. All of them are true, and none is ever
//! replaced. They are ranked when they are read.

use crate::keeper::COPIES_NEEDED;
use crate::lookup::Lookup;
use crate::name::Name;
use ironfield_protocol::{MatchId, NodeId};

/// One of the two objects of a match that is over.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Part {
    Replay,
    Status,
}

impl Part {
    pub fn of_result(self, id: MatchId) -> Name {
        match self {
            Part::Replay => Name::Replay(id),
            Part::Status => Name::Status(id),
        }
    }

    /// This part of the longest of these cut-offs that has it.
    fn of_longest(self, names: &[Name]) -> Option<Name> {
        let is_mine = |name: &Name| match self {
            Part::Replay => matches!(name, Name::Prefix(..)),
            Part::Status => matches!(name, Name::CutOffStatus(..)),
        };
        names.iter().copied().filter(is_mine).max_by_key(|name| name.turns_kept())
    }
}

/// What the hosts have listed of one match's cut-offs.
#[derive(Default)]
pub struct Listed {
    pub names: Vec<Name>,
    pub heard: Vec<NodeId>,
    pub silent: Vec<NodeId>,
}

impl Listed {
    /// The objects of the longest cut-off that has both.
    pub fn longest_whole(&self) -> Option<[Name; 2]> {
        let of_cut_off = |name: &Name| Some(Name::of_cut_off(name.match_id()?, name.turns_kept()?));
        let whole = self.names.iter().filter_map(of_cut_off);
        whole.filter(|both| both.iter().all(|name| self.names.contains(name))).max()
    }

    /// The objects of the longest cut-off that has a status.
    pub fn latest(&self) -> Option<[Name; 2]> {
        let status = Part::Status.of_longest(&self.names)?;
        Some(Name::of_cut_off(status.match_id()?, status.turns_kept()?))
    }

    pub fn has_heard_all_but(&self, lost: &[NodeId]) -> bool {
        self.silent.iter().all(|host| lost.contains(host))
    }

    /// The object that stands in for this part of a result which has not been found.
    pub fn best(&self, id: MatchId, part: Part) -> Lookup<Name> {
        // A result whose turns are lost has no replay, and a prefix would pass for it.
        let has_result = self.names.contains(&Name::Status(id));
        let is_sure = self.silent.is_empty() && !(has_result && part == Part::Status);
        match part.of_longest(&self.names).filter(|_| !has_result) {
            Some(name) => Lookup::Found(name),
            None if is_sure => Lookup::Absent,
            None => Lookup::Unreadable,
        }
    }

    /// Whether the silent hosts can have nothing better. A reader that has seen a result, or a longer prefix, must
    /// not be given this one after it.
    pub fn is_conclusive(&self, me: NodeId, lost: &[NodeId]) -> bool {
        self.silent.len() < COPIES_NEEDED && self.heard.contains(&me)
            || self.has_heard_all_but(lost)
    }
}
