//! Finds objects for clients. Whatever is asked of a match that is over follows its one [`Ending`].

use crate::{Archive, Blob, Cell, Lookup, Name, Result};
use ironfield_core_archive::Ending;
use ironfield_protocol::MatchId;
use ironfield_protocol::api::Relative;

/// One of the two objects of a match that is over.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Part {
    Replay,
    Status,
}

impl Archive {
    /// Reads an object for a client. It fails only if the store does not answer.
    pub async fn find(&self, cell: &impl Cell, name: Name) -> Result<Lookup<Blob>> {
        self.confirm_absence(cell, self.store.peek(name, self.store.reserve_bytes).await?).await
    }

    /// The same for the replay or the status of a match's ending.
    pub async fn find_match(
        &self,
        cell: &impl Cell,
        id: MatchId,
        part: Part,
    ) -> Result<Lookup<Blob>> {
        let peek = |name| self.store.peek(name, self.store.reserve_bytes);
        let stored = match part {
            Part::Replay => self.deciding_objects(id).await?,
            // Most matches have a result, and one request then does.
            Part::Status => match peek(Name::Status(id)).await? {
                Lookup::Absent => self.store.cut_offs(id).await?,
                found => return Ok(found),
            },
        };
        let ending = Ending::among(&stored);
        if ending == Some(Ending::Result) {
            return self.find(cell, Name::Replay(id)).await;
        }
        let name = ending.and_then(|ending| match part {
            Part::Replay => ending.replay(id, &stored),
            Part::Status => Some(ending.names(id)[1]),
        });
        // A cut-off is served only if nothing that outranks it can be elsewhere.
        match (self.confirm_absence(cell, Lookup::Absent).await?, name) {
            (Lookup::Absent, Some(name)) => {
                Ok(peek(name).await?.found().map_or(Lookup::Unreadable, Lookup::Found))
            }
            (lookup, _) => Ok(lookup),
        }
    }

    /// The replay of a match's result, if the store has both. It takes the time of one request.
    pub async fn replay_of_result(&self, id: MatchId) -> Result<Option<Blob>> {
        let replay = self.store.peek(Name::Replay(id), self.store.reserve_bytes);
        let (replay, has_result) = tokio::try_join!(replay, self.has_result(id))?;
        Ok(replay.found().filter(|_| has_result))
    }

    /// The status of a match's result if the store has that, or else the objects of its cut-offs.
    pub(crate) async fn deciding_objects(&self, id: MatchId) -> Result<Vec<Name>> {
        match self.has_result(id).await? {
            true => Ok(vec![Name::Status(id)]),
            false => self.store.cut_offs(id).await,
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
