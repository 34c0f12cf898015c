//! Chooses among what the archive has of one match: its result, or else its longest cut-off.
//!
//! Each replica of a sealed group stores the turns that it knows to be committed, whenever it turns up. So a
//! match can have prefixes of several lengths, and a result besides. All of them are true, and none is ever
//! replaced. They are ranked when they are read.

use crate::find::are_lost;
use crate::layout::REPLAYS;
use crate::{Archive, Blob, Cell, Keeper, Lookup, Name, Result};
use anyhow::ensure;
use futures_util::future::join_all;
use ironfield_core_archive::COPIES_NEEDED;
use ironfield_protocol::{MatchId, NodeId};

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
pub(crate) struct Listed {
    names: Vec<Name>,
    heard: Vec<NodeId>,
    silent: Vec<NodeId>,
}

impl Listed {
    /// The objects of the longest cut-off that has both.
    pub(crate) fn longest_whole(&self) -> Option<[Name; 2]> {
        let of_cut_off = |name: &Name| Some(Name::of_cut_off(name.match_id()?, name.turns_kept()?));
        let whole = self.names.iter().filter_map(of_cut_off);
        whole.filter(|both| both.iter().all(|name| self.names.contains(name))).max()
    }

    /// The objects of the longest cut-off that has a status.
    pub(crate) fn latest(&self) -> Option<[Name; 2]> {
        let status = Part::Status.of_longest(&self.names)?;
        Some(Name::of_cut_off(status.match_id()?, status.turns_kept()?))
    }

    pub(crate) fn has_heard_all_but(&self, lost: &[NodeId]) -> bool {
        self.silent.iter().all(|host| lost.contains(host))
    }
}

impl Archive {
    /// Finds a match's replay or its status: that of its result, or else that of its longest cut-off.
    pub async fn find_match(&self, cell: &impl Cell, id: MatchId, part: Part) -> Lookup<Blob> {
        self.find_match_without(cell, id, part, &[]).await.unwrap_or(Lookup::Unreadable)
    }

    /// The same, in the way of [`find_safe`](Self::find_safe).
    pub async fn find_safe_match(&self, cell: &impl Cell, id: MatchId, part: Part) -> Lookup<Blob> {
        let spared = self.spared(cell).await;
        self.find_match_without(cell, id, part, &spared).await.unwrap_or(Lookup::Unreadable)
    }

    /// The same, in the way of [`find_without`](Self::find_without).
    pub(crate) async fn find_match_without(
        &self,
        cell: &impl Cell,
        id: MatchId,
        part: Part,
        spared: &[NodeId],
    ) -> Result<Lookup<Blob>> {
        let of_result = self.find_without(cell, part.of_result(id), spared).await?;
        if let Lookup::Found(_) = of_result {
            return Ok(of_result);
        }
        let Listed { names, heard, silent } = self.list_cut_offs(cell, id).await;
        let is_whole = are_dispensable(cell, &silent, spared).await;
        // A result whose turns are lost has no replay, and a prefix would pass for it.
        let has_result = names.contains(&Name::Status(id));
        let Some(name) = part.of_longest(&names).filter(|_| !has_result) else {
            let is_sure = is_whole && !(has_result && part == Part::Status);
            return Ok(if is_sure { of_result } else { Lookup::Unreadable });
        };
        // Whatever outranked it may have been swept while its host was away.
        if self.have_cut_offs_expired(cell, id, &heard).await {
            return Ok(if is_whole { of_result } else { Lookup::Unreadable });
        }
        // A reader that has seen a result, or a longer prefix, must not be given this one after it.
        let are_too_few = silent.len() < COPIES_NEEDED && heard.contains(&cell.me());
        if !are_too_few && !is_whole {
            return Ok(Lookup::Unreadable);
        }
        let found = self.find_without(cell, name, spared).await?.found();
        Ok(found.map_or(Lookup::Unreadable, Lookup::Found))
    }

    /// Whether these hosts' folders are known to have no cut-off of the match that is within its retention.
    async fn have_cut_offs_expired(&self, cell: &impl Cell, id: MatchId, hosts: &[NodeId]) -> bool {
        let (true, Ok(cutoff)) = (self.store.is_folder(), self.cutoff(cell, REPLAYS)) else {
            return false;
        };
        let dates = join_all(hosts.iter().map(|&host| cell.date_of_cut_offs(host, id))).await;
        dates.into_iter().all(|date| date.is_ok_and(|it| it < cutoff))
    }

    /// Whether no host that answers has a result or a cut-off of the match, and some are silent, but too few to have all its copies.
    pub async fn is_unlikely_to_have(&self, cell: &impl Cell, id: MatchId) -> bool {
        let Listed { names, heard, silent } = self.list_cut_offs(cell, id).await;
        names.is_empty() && (1..COPIES_NEEDED).contains(&silent.len()) && heard.contains(&cell.me())
    }

    /// The objects of a match's cut-offs on any host, and the status of its result. It fails if one may be missing.
    pub(crate) async fn endings(
        &self,
        cell: &impl Cell,
        id: MatchId,
        spared: &[NodeId],
    ) -> Result<Vec<Name>> {
        let Listed { names, silent, .. } = self.list_cut_offs(cell, id).await;
        ensure!(are_dispensable(cell, &silent, spared).await, "a part of it is out of reach");
        Ok(names)
    }

    /// Asks each host that has just answered another call. Any other would take a second to fail again.
    pub(crate) async fn list_cut_offs(&self, cell: &impl Cell, id: MatchId) -> Listed {
        let others =
            |is_suspect| self.other_keepers(cell, move |it: &Keeper| it.is_suspect == is_suspect);
        let mut listed = Listed { silent: others(true).collect(), ..Listed::default() };
        let hosts = Vec::from_iter(others(false).chain([cell.me()]));
        let answers = join_all(hosts.iter().map(|&host| cell.cut_offs(host, id))).await;
        for (host, answer) in hosts.into_iter().zip(answers) {
            match answer {
                Ok(names) => {
                    listed.names.extend(names);
                    listed.heard.push(host);
                }
                Err(_) => listed.silent.push(host),
            }
        }
        listed
    }
}

async fn are_dispensable(cell: &impl Cell, silent: &[NodeId], spared: &[NodeId]) -> bool {
    silent.iter().all(|host| spared.contains(host)) || are_lost(cell, silent).await
}
