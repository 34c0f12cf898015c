//! Finds objects for clients, and chooses among what the archive has of one match: its result, or else its longest cut-off.
//!
//! Each replica of a sealed group stores the turns that it knows to be committed, whenever it turns up. So a
//! match can have prefixes of several lengths, and a result besides. All of them are true, and none is ever
//! replaced. They are ranked when they are read.

use crate::{Archive, Blob, Cell, Lookup, Name, Result};
use ironfield_protocol::MatchId;
use ironfield_protocol::api::Relative;

/// One of the two objects of a match that is over.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Part {
    Replay,
    Status,
}

impl Part {
    fn of_result(self, id: MatchId) -> Name {
        match self {
            Part::Replay => Name::Replay(id),
            Part::Status => Name::Status(id),
        }
    }

    /// This part of the longest of these cut-offs that has it.
    pub(crate) fn of_longest(self, names: &[Name]) -> Option<Name> {
        let is_mine = |name: &Name| match self {
            Part::Replay => matches!(name, Name::Prefix(..)),
            Part::Status => matches!(name, Name::CutOffStatus(..)),
        };
        names.iter().copied().filter(is_mine).max_by_key(|name| name.turns_kept())
    }
}

impl Archive {
    /// Reads an object for a client. It fails only if the store does not answer.
    pub async fn find(&self, cell: &impl Cell, name: Name) -> Result<Lookup<Blob>> {
        self.confirm_absence(cell, self.store.peek(name, self.store.reserve_bytes).await?).await
    }

    /// The same for a match's replay or its status: that of its result, or else that of its longest cut-off.
    pub async fn find_match(
        &self,
        cell: &impl Cell,
        id: MatchId,
        part: Part,
    ) -> Result<Lookup<Blob>> {
        let peek = |name| self.store.peek(name, self.store.reserve_bytes);
        let of_result = peek(part.of_result(id)).await?;
        if !matches!(of_result, Lookup::Absent) {
            return Ok(of_result);
        }
        let longest = match part.of_longest(&self.store.cut_offs(id).await?) {
            // A result whose turns are lost has no replay, and a prefix would pass for it.
            Some(_) if part == Part::Replay && self.has_result(id).await? => None,
            longest => longest,
        };
        // A cut-off is served only if nothing that outranks it can be elsewhere.
        match (self.confirm_absence(cell, of_result).await?, longest) {
            (Lookup::Absent, Some(name)) => {
                Ok(peek(name).await?.found().map_or(Lookup::Unreadable, Lookup::Found))
            }
            (lookup, _) => Ok(lookup),
        }
    }

    /// All the forks of a match.
    pub async fn forks(&self, cell: &impl Cell, id: MatchId) -> Result<Vec<Relative>> {
        let mut forks = self.store.forks(id).await?;
        tokio::try_join!(self.store.ensure_in_place(), self.ensure_has_not_moved(cell))?;
        forks.sort_unstable();
        Ok(forks)
    }

    pub(crate) async fn has_result(&self, id: MatchId) -> Result<bool> {
        self.store.has(crate::layout::path(self.store.cell, Name::Status(id))).await
    }

    /// Lets `Absent` stand only if the store is in its place, and is still the one that the cell uses.
    async fn confirm_absence(&self, cell: &impl Cell, found: Lookup<Blob>) -> Result<Lookup<Blob>> {
        if !matches!(found, Lookup::Absent) {
            return Ok(found);
        }
        let (is_in_place, has_not_moved) =
            tokio::join!(self.store.is_in_place(), self.ensure_has_not_moved(cell));
        Ok(if is_in_place? && has_not_moved.is_ok() { Lookup::Absent } else { Lookup::Unreadable })
    }
}
