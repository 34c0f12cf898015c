//! Deletes objects that have expired. A match's objects have different dates, so an old one is deleted only if
//! nothing that remains of its match [needs](Name::needs) it.

use crate::bookmarks::BOOKMARKS;
use crate::layout::Partition;
use crate::{Archive, Cell, Name, Result, layout};
use futures_util::{StreamExt, stream};
use ironfield_core_archive::Stream;
use ironfield_protocol::MatchId;
use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;

/// A busy cell stores more objects in a second than a bucket deletes one after another.
const DELETES_AT_ONCE: usize = 8;

/// What a sweep may delete.
#[derive(Clone, Copy)]
pub(super) struct Expired {
    /// Both of an object's dates must be before this time.
    pub cutoff: u64,
    /// Whether the statuses of results stay. A late cut-off would pass for its match's end if they went before the store
    /// had recorded how far they have expired.
    pub spares_results: bool,
}

impl Expired {
    pub fn before(cutoff: u64) -> Expired {
        Expired { cutoff, spares_results: false }
    }
}

/// What became of some expired objects.
#[derive(Default)]
pub(super) struct Deletion {
    pub deleted: usize,
    /// The paths of those that are still needed, or could not be deleted.
    pub left: Vec<String>,
    error: Option<anyhow::Error>,
}

impl Deletion {
    /// How many were deleted, or the first error.
    pub fn outcome(self) -> Result<usize> {
        self.error.map_or(Ok(self.deleted), Err)
    }
}

impl Archive {
    /// Takes objects that are old by the store's dates, and deletes those that have expired and are not needed. It goes on
    /// past any that cannot be deleted.
    pub(super) async fn delete_expired(
        &self,
        cell: &impl Cell,
        paths: Vec<String>,
        expired: Expired,
    ) -> Deletion {
        let mut streams = BTreeMap::<Stream, (u64, Vec<String>)>::new();
        let (mut matches, mut others) = (BTreeMap::<MatchId, Vec<Name>>::new(), Vec::new());
        let (count, mut deletion) = (paths.len(), Deletion::default());
        for path in &paths {
            let name = layout::name_at(self.store.cell, path);
            if let Some((id, name)) = name.and_then(Name::match_id).zip(name) {
                matches.entry(id).or_default().push(name);
            } else if let Some((stream, number)) = name.and_then(|it| self.place_in_feed(it)) {
                let (last, batches) = streams.entry(stream).or_default();
                *last = number.max(*last);
                batches.push(path.clone());
            } else {
                others.push(path.clone());
            }
        }
        let cut_off = match self.cut_off_beside(Vec::from_iter(matches.keys().copied())).await {
            Ok(cut_off) => &{ cut_off },
            Err(error) => return Deletion { deleted: 0, left: paths, error: Some(error) },
        };
        if !streams.is_empty() {
            let heads = self.unexpired_heads_of_all(cell).await;
            for (stream, (last, batches)) in streams {
                match self.was_stored_since(stream, last, &heads, expired.cutoff).await {
                    Ok(false) => others.extend(batches),
                    outcome => {
                        deletion.left.extend(batches);
                        deletion.error = deletion.error.or(outcome.err());
                    }
                }
            }
        }
        let matches = stream::iter(matches).map(|(id, mut old)| async move {
            let outcome =
                self.sweep_match(cell, id, &mut old, cut_off.contains(&id), expired).await;
            (Vec::from_iter(old.into_iter().map(|it| layout::path(self.store.cell, it))), outcome)
        });
        let others = stream::iter(others).map(|path| async move {
            let outcome = self.store.delete(path.clone()).await;
            (Vec::from_iter(outcome.is_err().then_some(path)), outcome)
        });
        let mut outcomes = pin!(
            matches
                .buffer_unordered(DELETES_AT_ONCE)
                .chain(others.buffer_unordered(DELETES_AT_ONCE))
        );
        while let Some((left, outcome)) = outcomes.next().await {
            deletion.left.extend(left);
            deletion.error = deletion.error.or(outcome.err());
        }
        Deletion { deleted: count - deletion.left.len(), ..deletion }
    }

    /// The stream and the number of a batch of events. A bookmark is none, and its loss only repeats events.
    fn place_in_feed(&self, name: Name) -> Option<(Stream, u64)> {
        match (Partition::of(self.store.cell, name), name.as_written()) {
            (Partition::Stream(owner, stream), Name::Batch { number, .. })
                if stream != BOOKMARKS =>
            {
                Some(((stream, owner), number))
            }
            _ => None,
        }
    }

    /// The matches with a cut-off in the groups of these matches, which are in order.
    async fn cut_off_beside(&self, mut ids: Vec<MatchId>) -> Result<BTreeSet<MatchId>> {
        ids.dedup_by_key(|id| id.group());
        let mut cut_off = BTreeSet::new();
        for id in ids {
            let names = self.store.names_beside(layout::CUT_OFFS, id).await?;
            cut_off.extend(names.into_iter().filter_map(Name::match_id));
        }
        self.store.ensure_in_place().await.map(|()| cut_off)
    }

    /// Deletes those of a match's `old` objects that are not needed, and leaves the others in that list.
    async fn sweep_match(
        &self,
        cell: &impl Cell,
        id: MatchId,
        old: &mut Vec<Name>,
        is_cut_off: bool,
        expired: Expired,
    ) -> Result<()> {
        if self.has_ended_since(cell, old, expired.cutoff).await? {
            return Ok(());
        }
        // The replicas are asked first, so a match that goes to the archive meanwhile is not missed.
        let has_companion = old.iter().any(|name| name.is_companion());
        let is_live = if has_companion { cell.is_live(id).await } else { Ok(false) };
        let may_go = |name: &Name| match name {
            Name::Status(_) => !expired.spares_results,
            _ => !name.is_companion() || matches!(is_live, Ok(false)),
        };
        while old.iter().any(may_go) {
            let endings = match has_companion || is_cut_off {
                true => self.endings(id).await?,
                false => Vec::new(),
            };
            let is_free = |name: &Name| may_go(name) && !endings.iter().any(|it| it.needs(*name));
            let free = Vec::from_iter(old.iter().copied().filter(is_free));
            if free.is_empty() {
                break;
            }
            for name in free {
                self.store.delete(layout::path(self.store.cell, name)).await?;
                old.retain(|&it| it != name);
            }
        }
        is_live.map(drop)
    }

    /// The objects of a match's cut-offs, and the status of its result.
    async fn endings(&self, id: MatchId) -> Result<Vec<Name>> {
        let (mut names, has_result) =
            tokio::try_join!(self.store.cut_offs(id), self.has_result(id))?;
        names.extend(has_result.then_some(Name::Status(id)));
        self.store.ensure_in_place().await.map(|()| names)
    }
}
